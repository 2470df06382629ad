# FL28. More rows were saved or dropped unasked

**Status:** fixed

**Found by.** `web/test/layouts.test.ts`, and a second reading of the importers.

**How it showed.** The test found declined offers saved when they happened to alternate with trips and so looked like bands, a total of declined offers saved as a trip, and a true day's total refused after a day that had none. The reading found rows saved under a caption of two cells, rows with another separator passed as empty, a note excused by one word of its heading, a lone shift among trips, Uber's tips with a time of their own dropped, and deliveries paid for the one before if orders are dated late.

**Cause.** Each was an excuse that went ahead unasked.

**Fix.** Bands are no excuse. Sums are looked for among all offers, and a total may begin with a day. Any row of words is a caption. Rows with comments, with no pay or of three hours are asked about. Stray tips, and deliveries whose orders are in doubt, are rows left out. In `load`, one word for a completed trip makes its whole column statuses. No real export is known to have either of Uber's faults.

**Test.** Cases of `crates/trips/tests/exports/tables.json`, which failed first. For the bands and the total of offers, it was `layouts.test.ts` that failed, at other seeds.

**Cost.** Rows that are banded by hand take one answer.
