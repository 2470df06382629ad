# AR11. A partition that turned the archive on retired nothing until its whole backlog was in objects

**Status:** fixed

**Found by.** [A check of an upgrade](../fourth-checks.md), which made 65 objects through 13 handoffs and retired none.

**Cause.** An object is retired only once the summary counts it. But a key table always came before a page, so that summaries could not starve the archive, and with a backlog a table is always due.

**Fix.** Pages come first for as long as settled objects wait for nothing else. That ends with the generation that counts them, and begins again only at a Release, when no table is half made.

**Test.** `a_partition_with_a_backlog_retires_the_objects_of_its_first_epoch_before_it_makes_more`, in `lab/tests/history.rs`. With twenty objects on 4 Mbit/s the first retirement came after 114 s, for 180 without the fix.

**Cost.** While a backlog lasts, each epoch begins with a generation of the summary. With epochs of a minute and 512 cities, real nodes retired about 12,000 rows a minute, for 16,000. Those were single runs of unlike builds. The first retirement still takes a handoff and a summary.
