# C22. After the clocks are put back, jobs that have ended take no room

**Status:** open

**How it shows.** It was found by reading, where the fixes of [C6](C6-H5-state-without-bound.md) and [C12](C12-clocks-ahead.md) meet. After the council's clocks have been over an hour ahead,
an analyst can ask and cancel without limit, and the state remembers each job for an hour.

**Cause.** A job takes room until an hour after its request's date. That is compared with the log's own clock, which stays ahead, and not with the block's date.

**Fix.** None has been tried.

**Test.** In the ledger's `jobs.rs`: `open_bugs::cancelled_jobs_take_up_room_after_the_clocks_are_put_back_too`.
