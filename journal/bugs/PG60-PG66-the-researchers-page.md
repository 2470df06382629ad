# PG60 to PG66. The researcher's page, on series and on jobs that are open

**Status:** fixed. PG65 is with [ST6](ST5-ST6-PG65-studies-that-others-forestall.md).

**Found by.** A test of the pages, in Chromium.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| PG60 | While the last run was under way it said "No further run will begin", and of one that was put off it gave a past date | it read only `next_run` | It says how many are under way, and that one is put off or about to begin |
| PG61 | A second press found the first job, and showed it with the next sample's ranges | the open job was given the new cost | It says that nothing was sent, and shows the job's own frame and no cost |
| PG62 | A mistake removed a waiting standard question, and asking again made a second job | only jobs that need review were kept, or looked for | Any job is kept. A standard one is found while it waits for its version, since both would get the same |
| PG63 | The same file, a week later, became a second series | `from` defaults to today, and frames were compared whole | What the file leaves to the day is not compared: a series' `from` while that series lasts, and a sample's `saved` |
| PG64 | One tap ended an approved study | | A study, or any job that has been approved, takes a second press |
| PG66 | A fit's JSON had no `cov` | members left it out to spare themselves work | They give it within the same budget, and otherwise the fit without it |
| | A series' file had no units, and a week with nothing was a bare gap | | It has both. A refused run has its date too, from its place in the schedule |
| | Runs, and routine questions, were "by researcher" and a key that is everybody's | | They say what they are |
| | "See its cost first" ignored Version | the version was not sent | The cost is that version's, and one that cannot be named is refused |

**Tests.** Three in `web/test/series.test.ts`, "is told what a question waits for" in `web/test/browser/review.ts`, and `cov` among the fields of `agreement.test.ts`.

**Cost.** A standard question takes one more call to the members before it is sent. A fit whose covariance does not fit the budget is worked out twice. The series' file gains the columns `unit(..)` and `no_figure`.
