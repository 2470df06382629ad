# D8, PB3. A question about sums was admitted on a version that lacked acknowledged trips

**Status:** fixed

**Found by.** The review of disclosure (D8) and the check of the promises (PB3), at db05a7c.

**How it showed.** Receipts were in hand while `jobs` still listed the question as held. It was then admitted at an earlier version, and its count lacked those trips. On a live pool that was nearly every regression.

**Cause.** The log admitted the job when its sums test passed, at the version on which the test had begun. The checker held a version only to the receipts from before the job was *asked*, and its networks had no reviewers.

**Fix.** A job is admitted in the very step that makes its version. The test comes afterwards, and a failure refuses the job. It is a part of [editions](D1-editions.md).
The checker now also holds a version to all that the log had at any position where the job was seen to wait, and has a soak under the default rules.

**Tests.** `test_a_question_about_sums_counts_all_that_was_saved_before_its_admission` in `checks/tests/test_prying.py`;
`a_sums_job_is_admitted_before_its_test_and_runs_only_once_that_has_passed` in the ledger's rules; `checks/tests/test_editions.py`.
The script that first showed PB3 takes its census by a template, and so has no verdict now. `stale_sums_version` in `checks/checker/ordeal/cases.py` stands for it:
it passes, and on db05a7c fails with none of 37 trips counted that came before the admission.

**Cost.** A question that fails the test must be asked again. `jobs --json` has a new field, `as_of`.

**The second reader** read it with the rest of editions, and found no other way to admission.
