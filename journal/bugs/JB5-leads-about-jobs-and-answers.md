# JB5. The leads that tests of jobs, answers and research left

- **Status.** Three were bugs, and are fixed.
- **Found by.** Reading, during those tests.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In the ledger's rules, an analyst left a job of twenty hours' budget queued for a day, cancelled it, and spent forty at once. | Time had given the charge back, and the cancellation gave it again. | Under rules 3 a job that is a day old gets no refund. | `rules/schedule.rs` |
| `approve` of a cancelled job said that it had 2 signatures of 2, with exit 0. | Any job that was not held was taken for approved. | It exits with 3 if the job ended without a version. | `network/review.rs` |
| `--explain --version` gave 96 rows for a version of 48. | It ignored the option. | It takes that version's rows and cities, and refuses one that cannot be named. | `network/review.rs` |

- **Cost.** None. A younger job's refund can still overlap what time has given, by at most a day's budget.

| The other leads | What came of them |
| --- | --- |
| `cancel` may seldom find a study between two rounds | Eight studies of twelve medians were cancelled midway on a busy machine, in 0.2 to 3.9 s. |
| A study without reviewers may be refused for room that it does not need | Four tables of 7,200 cells were answered in one study, as were two of which one had three quartiles. Larger ones were not tried. |
| The page lists only the oldest 20 held jobs | By reading, it lists them all, 20 at a time. |
| One caller can fill the file of cities that drivers ask for | [JB7](JB7-one-caller-fills-the-cities.md) |
| A reviewed regression of 50,000 trips may stall | The example study has one, and [ended on 400,000 trips](AN2-AN3-undeclared-memory.md). |
| Postponed jobs and lost batches may give a trip away | No leak was found. `rules/retries.rs` takes 3,000 random steps of uploads, withdrawals, losses, draws and failed tries in one partition. 116 postponed jobs ran again, each on the very same uploads, and 18 were refused first. No old upload became new. On a real network, an answered batch of one trip was given up: its version was refused, and the next waited for ten drivers and differed by 359 trips. No job was postponed there. |
| `since` is forgotten; routine questions after a loss; milestones that are too long; robust passes; a brief's hidden classes; twenty contributors | [RS14](RS13-RS14-false-reasons.md), [its own file](routine-questions-after-a-loss.md), [AN4](JB1-AN4-tables-too-long-for-the-log.md), [its own file](robust-passes-unchecked.md), [RS1](RS1-reviewers-sign-other-than-what-runs.md) and [JB3](JB3-withdrawals-block-an-edition.md) |
