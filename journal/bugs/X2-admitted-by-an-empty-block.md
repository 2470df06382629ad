# X2. An admission that an empty block made was not safe from a decree

**Status:** fixed

**Found by.** A tester of the core.

**How it showed.** A job waited for its edition, the committee was killed, the edition fell due, and the council was lost. The client said `admitted`, at version 61 with 36 trips. After a fully pledged decree the log
admitted the job again, and the same client printed `done` with version 61 and a count of 84 (P4, P5, P15).

**Cause.** Members vouch for the log by position, and decrees keep it by position. An edition whose time had come took none, so members that had never seen its block vouched for it. Nor was that block synced, since it had no entry.
The client then printed the version that it had first heard, beside whatever answer came.

**Fix.** Such an admission takes a position of its own, and a node syncs its block before anybody sees it. A client gives an answer only for the version that it has reported, which also covers a decree with `--unpledged`.

**Test.** `an_admission_that_time_alone_makes_is_beyond_whoever_lacks_its_block` in `rules/holds.rs`, and `an_answer_is_not_given_for_another_version_than_its_own` in `network/freshness.rs`. Each fails without its part of the fix.
The first case, rerun, is told `admitted` only after the decree, and its count is then its version's.
Two tests that named such a version's position now name the next. The sync has no test of its own.

**Cost.** One sync for each such block. The log's rules have changed.
