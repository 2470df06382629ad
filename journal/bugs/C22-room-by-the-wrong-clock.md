# C22. After the clocks were put back, jobs that had ended took no room

**Status:** fixed

**Found by.** Two readers of the fixes of C6 and C12.

**How it showed.** Two readers found it, where the fixes of [C6](C6-H5-state-without-bound.md) and [C12](C12-clocks-ahead.md) meet. After the council's clocks had been over an hour ahead,
an analyst could ask and cancel without limit, and the state remembered each job for an hour.

**Cause.** A job takes room until an hour after its request's date. That was compared with the log's own clock, which stays ahead, and not with the block's date.

**Fix.** It is compared with the date. One function now says both whether a job takes room and whether it must be remembered.

**Test.** In the ledger's `jobs.rs`: `and_so_they_do_after_the_councils_clocks_have_been_a_day_ahead`. Before the fix, 17,000 such jobs met no refusal.

**Cost.** None.
