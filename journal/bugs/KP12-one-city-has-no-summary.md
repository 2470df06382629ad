# KP12. With one city, a median by city reads no summary

**Status:** fixed

**Found by.** A test of keeping on 49f3c0c, which saw it without a control.

**How it showed.** In a pool with one city, `median(hourly_pay)` is looked up in the summary, and the same with `GROUP BY city` scans. The answer is right.

**Cause.** By reading: `Expr::case` folds a column with one value into a constant, so `Key::cities` does not know it for the city.

**Fix.** `cities_of_cells` passes over any key whose one level has every row.

**Cost.** None.

**Test.** `a_median_by_city_is_looked_up_though_there_is_only_one` in `lab/tests/jobs/summaries.rs`, which was the expected failure. It holds each total against a scan's, also where the summary has a city that the version lacks.
