# RS6, RS7, RS9 and PG14. What was said of earlier editions was untrue

- **Status.** Fixed.
- **Found by.** Tests of the researcher's clients and of the pages.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| RS6 | An interim answer had three rows, and its exhibit one. | It came from any job that had opened the same, whatever its `LIMIT`. | That job's own answer must have every value of every row. |
| RS7 | "As last published" gave 1500, though 2500 had been published since. | A row that `HAVING` left out was taken for a withheld one. | The search goes back only past answers that withhold the city. |
| RS9 | A small city with 30 new drivers had "too few", and the version that was advised gave nothing. | There was one reason for withholding, and the advice went by any query's figures. | `withheld_small` and `weekly_version`. A version is advised only if this question had figures on it, and no erasure bars it. |
| PG14 | "Ask about version N instead" cancelled a job for a refusal that was already shown. | The offer did not look at the interim answer. | It is part of that answer. |

- **Test.** `web/test/agreement.test.ts`. A test in `review.rs` had demanded advice for a question that was never asked of that version, and now demands none.
- **Cost.** An interim answer that the log has only in other units, or in part, takes a second job. A question that is new to the log gets no advice.
- **Later.** [RS13 and RS14](RS13-RS14-false-reasons.md) were more of the kind.
