# PB6, PB7. `result` said that an answered job did not exist

**Status:** fixed

**Found by.** The check of the promises at db05a7c.

**How it showed.** It exited with 2 for a job that was an hour and 256 jobs old (PB6), and for one that the only node in reach had missed (PB7).

**Cause.** It looked once, in whatever state it had, and only among the recent jobs.

**Fix.** For a job that it does not know, a client puts a [mark](L11-PB1-E14-stale-receipts.md) through the log, and then reads back through the public history. `export`, `cancel` and Python do likewise.

**Test.** `freshness::a_job_that_is_no_longer_among_the_recent_ones_is_rejoined`, and
`freshness::a_member_that_is_behind_bears_out_no_receipt_no_empty_withdrawal_and_no_missing_job`.

**Cost.** A mistyped name costs a block, and a reading of the whole public history.
