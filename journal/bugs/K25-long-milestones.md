# K25. A job that opens over 1 MB repeats its later rounds after each handoff

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** It was read in the code. Such a job never ended if those rounds outlasted a tenure, and the log could not cancel it, since it seemed to be in the middle of opening a round.

**Cause.** The state kept each round's progress, up to 1 MB together. Batons are passed only for rounds that the log has.

**Fix.** Later rounds only add digits to quantiles, so the earlier progress follows from the last (`Job::earlier`). The state keeps only that.

**Test.** `rules/schedule.rs`: `the_log_has_every_round_of_a_job_that_opens_megabytes_and_keeps_only_one`. Every job that is rehearsed in the lab checks what `earlier` gives against the real rounds.

**Cost.** The state's format has changed.

**Second reader.** Followed `floor_after` by hand through joined digits, tiers that end early, signed values and withheld cells.
