# O2. After a decree, trips in one city were counted in another

**Status:** fixed

**Found by.** A tester of the operator's tools.

**How it showed.** With the committee down, the groups added tulsa and akron, and a driver began to send five trips in tulsa. Its laptop slept. A decree dropped the cities, and the groups added them again in the other order.
The driver got a receipt, and its trips were counted in akron (P5).

**Cause.** A list of cities was known by its length, which names it only while the log grows. A client kept its format while the length was the same. And a manifest said only how many cities there were,
so members also took an upload that had been dealt before the decree, from a client or a page that had yet to hear of it.

**Fix.** A manifest has the hash of its cities' names, and a member takes no upload whose places mean other cities in its own log. A client keeps a format only while the names are the same. It deals again in a new era,
as does a page whose list has changed, and both refuse trips in a city that is gone. Waiting until `add-cities` is [safe from decrees](O1-decree-undoes-confirmed-commands.md) would not have done: a driver can see the cities earlier, and `--unpledged` can drop them later.

**Tests.** `hostile::no_logbook_gets_into_a_place_that_its_driver_took_for_another_citys` and `undoing::a_client_forgets_the_cities_that_a_decree_dropped_though_as_many_are_added`. `web/vectors.json` holds the page to the same hash.

**Cost.** A manifest has a new format, 32 bytes longer, and members hash the list of cities for each piece.
