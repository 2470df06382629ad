# K61. Smaller broken promises

**Status:** open

A page saves a long file in uploads of 64 trips, and shows no answer whose question is 1,024 records older.
No fix has been tried. `web/test/open-bugs.test.ts` shows the first, and no test the second.

**Fixed: a job that waited while a city was added could be refused as too heavy.** Its home weighed it with the version's cities, which its analyst could not know. It now also takes the weight with the cities at the request's position.
Such a job may be somewhat heavier than it was charged for. The test is `a_job_is_not_refused_as_too_heavy_for_a_city_that_was_added_while_it_waited`, in `network/cities.rs`.

**Partly fixed: `disk_gb` and `monthly_gb` were no hard caps.** A node at its limit on disk refused uploads, and still took new sharings. It now refuses those too, as one with a full disk does,
so a committee that cannot replace it has one holder fewer. The log still grows. The test is `a_node_that_nobody_can_replace_takes_no_shares_beyond_its_limit`, in `network/volunteering.rs`.
Traffic is left as it was, with a test in `open_bugs` there. No node can stop others from sending to it, and one that stopped at its limit could be switched off by any stranger, with its shares.

**Planted.** The test of the limit on disk fails without the check.
