# ST5, ST6, PG65. Studies that another had left nothing to

**Status:** fixed, under rules 5

**Found by.** Tests of studies and of the researcher's page.

| Id | How it showed | Cause |
| --- | --- | --- |
| ST5 | A second weekly study of the whole pool was approved, and was blank every week. One that was asked earlier and signed later would have blanked the first | each run uses up all uploads, and only samples had a claim on their days |
| ST6, PG65 | Of two held revisions, the one that lost said for 30 days that it needed two approvals, which the log would not take | the log rejected the signature and kept the job, and the reason for a hold never looked at what `approve` objects to |

**Fix.**

- A standing study of the whole pool claims its periods, as one with a sample claims its ranges. The refusal names the study that has them.
- The signature that releases a study refuses the held ones that could be signed before it and cannot after: revisions, samples and series alike.
- Whatever else stops a signature may pass, or is known only to a planner: uploads that are used up, an added city, a switch of rules, periods that have gone by. The reason for the hold then has the reviewer's objection, and a waiting command prints it when it arises.

**Not chosen.** A check in the client alone would let two last signatures in one block through. Letting both series count the same uploads would need one audit over both, which is what putting their questions in one file gives.

**A wrong guess.** The first form missed a sample that another had used up, since what a sample holds was counted only from the next position on.

**Tests.** `the_whole_pool_has_one_series_in_any_period` and the one after it in `rules/samples/standing.rs`, `a_held_revision_is_refused_once_another_is_admitted` in `revisions.rs` beside it, and the first of `network/studies.rs`.

**Cost.** A signature for a study looks twice through the held jobs. Two series that stood together before the switch go on as they were.
