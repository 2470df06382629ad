# C36. Clocks that were ahead for a moment, or a night's outage, ended every running job

- **Status.** Fixed.
- **Found by.** `make check-clocks` on 3c62f0e6, and separately a test of the core with shifted clocks.
- **How it showed.** The council was a day ahead for ten seconds, and a job that had just been admitted "ran past its deadline". So did an approved study after an outage of five hours. It had used up its trips, so asking again gave no rows.
- **Cause.** A deadline is a time on the log's clock, which counts a jump of the date. [C29](C29-wrong-clocks-last.md) had spared only held and postponed jobs. A sums test has just ten minutes.
- **Fix.** When two blocks are ten minutes or more apart, the deadline of every admitted job moves by as much as the log's clock did, and none is overdue in the second block. None gets more than a new job has, since it may have begun in that block.
- **Not chosen.** Sparing only jumps of over four hours would have changed no test. But one of 3.9 hours would have left a job six minutes, and a sums test none.
- **Left.** A jump of under ten minutes still counts, so it can shorten a sums test. A job still ends if the log goes on for four hours while its committee is away, as P86 says.
- **Tests.** In the ledger, `a_running_job_has_its_four_hours_however_the_date_jumps`, `a_job_that_begins_as_the_date_jumps_gains_no_time` and `an_outage_takes_nothing_from_a_sums_tests_ten_minutes`.
  On real nodes the case `job_amid_a_jump` failed before the fix and passed after it. The study was then answered too, under both faults.
- **Tests that were changed.** The case `overdue_job` and the ledger's `postponing.rs` let hours pass by one jump, which is this very fault. They now take steps of under ten minutes to the same times, and assert the same. The new case passes on the old program too.
- **Cost.** No state. A job that can never end keeps its lane for as much longer as the log was stopped.
