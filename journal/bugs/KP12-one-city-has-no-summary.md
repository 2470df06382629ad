# KP12. With one city, a median by city reads no summary

**Status:** open

**Found by.** A test of keeping on 49f3c0c, which saw it without a control.

**How it showed.** In a pool with one city, `median(hourly_pay)` is looked up in the summary, and the same with `GROUP BY city` scans. The answer is right.

**Cause.** By reading: `Expr::case` folds a column with one value into a constant, so `Key::cities` does not know it for the city.

**Left to try.** Having `cities_of_cells` take a key with one level for none. It was not built, since it gains only speed.

**Test.** `open_bugs` in `lab/tests/jobs/summaries.rs`, which has the control too.
