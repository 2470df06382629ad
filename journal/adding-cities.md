# Adding cities

**The problem.** A logbook's header is its city, one-hot, so the list of cities is the width of every stored header. It was fixed
by the charter, and the guide told founders to list every city that they might ever need.

| Option | For | Against |
| --- | --- | --- |
| list all that may be needed, as before | nothing to build | names must be guessed, and jobs read every column: at 512 that is a third of a median |
| headers that grow, each batch with its own width | no limit but the planner's 512 | the store, seals, errands and chunks would all meet mixed widths, in networks that never add a city too |
| **spare places, which a resolution names** | nothing stored ever changes, and jobs read only named places | the founders fix how many |

The default is no spare place, so a network that asks for none has the columns that it had. `charter draft` says so in plain
words. A spare place costs a member one element a logbook, and the home four more masks in each stocked lot. We counted that and
did not time it.

**A version has its own list.** The log keeps each added city with its position, and every planner takes the list as it was at
the version. With today's list an old question would gain withheld cells, and its published outputs would no longer fit its plan,
so old exhibits would not verify.

**Spare places must be empty.** We first took this to be harmless, since a driver can lie about their city anyway. But a logbook in
an unnamed place counts in `count(*)` and in no city, the planner takes each row to have exactly one, and it would move into
whichever city was added next. So the validity test has one more form that must be zero: the sum of the unnamed places.

**The upload says how many are named.** Members see the resolution at different moments, and must run one test. Had each used its own
list, a committee that was a block behind would have refused exactly the uploads from the new city, and so learnt who drives there.
So the manifest has the count, a member waits until its log has as many, and clients always give the latest that they know, whatever
their trips. What is left is timing, which [privacy.md](../docs/design/privacy.md) states.

**A page takes the list from the bulletin,** under the council's signature. From `charter.json` it would need the site to be
published again. From a gateway's word, one city's trips could be steered into another's place.

**Limits.** Places cannot be added, nor cities renamed. A job is weighed when it is asked.
