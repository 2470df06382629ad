# An announced boundary outlives its object

**Status:** fixed

**Found by.** A review of derived data, by reading. It was then shown on the log's rules alone, and never on real nodes.

**How it showed.** While jobs run, a retirement is first only announced, and later jobs read those rows from the archive. If the object was then spoilt, or its key table forgotten, they were still sent there, though the rows were indexed.

**Cause.** Only a retirement, a split or a boundary that moved back cleared the announcement.

**Fix.** Under rules 5 it is cleared after any entry that leaves it without a sound object. A running job already cuts its rows again when its boundary changes.

**Test.** `rules::derived::retirements::later_jobs_read_the_shares_again_if_an_announced_object_is_spoilt_or_its_table_is_lost`.

**Cost.** None.
