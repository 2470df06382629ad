# PG37 and PG38. Stale notices, receipts and samples

**Status:** fixed

**Found by.** A test of the driver's page.

| Fault | Cause | Fix |
| --- | --- | --- |
| "472 more were not saved" stayed after they were | Only its own button cleared it | A later receipt or a withdrawal does too |
| A check added a card among the receipts | A receipt for nothing new was kept | It can be downloaded, and is not kept |
| A receipt that was fetched on a new phone was forgotten, and had no date | It was held by its card alone | It is stored. The page is not told on what day an upload was saved, so it gives the days of its trips, from their tags, and the day of fetching |
| A sample read "$33.1153846153846" | A formula's value has all its digits | Samples are rounded. What is read is not |
| A template's unused rows "cannot be used" | They were listed with the rest | The page leaves them out |
| In Spanish with large text, a tab ran past its bar | The tabs were one row of a grid | They wrap |

**Test.** `web/test/interrupted.test.ts`, `verdicts.test.ts`, and `browser/{journeys,notes,flows}.ts`.
