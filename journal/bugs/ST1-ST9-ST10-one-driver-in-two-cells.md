# ST1, ST9, ST10. One approved question gave the trip of the one driver who was in two cells

- **Status.** Fixed for answers from rules 5 on. Earlier answers stay in the log, and may hold such a trip. [Three narrower leaks](../figures-over-drivers.md#what-is-left) are open.
- **Found by.** A test of studies, on real networks with the default rules.
- **How it showed.** One of sixty Denver drivers made one trip in Seattle, and a fit with errors clustered by driver gave its pay, distance and duration (ST1). So did a fit with `| driver_id`, of the one driver on two platforms
  that a third joined (ST9), and a covariance of drivers' totals (ST10).
- **Cause.** Each publishes sums of products of two trips of one driver. The audit counted the drivers in each atom, and never those in two. [N18](N18-reasoned-leaks.md)'s links protected the coefficients, and not the sums behind them.
- **Fix.** Both kinds of fit test links between kinds of trip (`query/src/audit/links.rs`), and products of totals need drivers who have two trips of every kind, [all at once](PY1-covariance-gives-a-trip.md) (`query/src/audit/totals.rs`). [The decision](../figures-over-drivers.md) has every opened value, the options and the costs.
- **More of the kind,** all closed: two factors that one driver parts, which N18 had left; an absorbed factor whose levels have different platforms; three clustered fits of one study or its revisions; the one newcomer between two approved fits;
  differences of variances; shares; a quantile that arithmetic steers; and products that only one driver has two trips for.
- **Test.** `links.rs` and `products_of_totals.rs` in `crates/lab/tests/jobs`, and the first four attacks of `checks/prying/overlaps.py`. Those read their trips on the release before under the default rules, and on this one without rules.
  A trial build could take out the links of clustered fits, those of driver effects, or the kinds of totals. Under the default rules, each let just its own attack of the first three succeed. Without all three, 15 of the 17 new tests on shares failed.
  One older test wanted ST9's fit answered. It now wants it refused, and answered without that driver.
- **Cost.** A clustered fit takes one more round, and 1 to 22% more bytes, or by the estimate up to 2.3 times as many beside an absorbed factor whose levels differ in their cells. One with `factor(city)` is nearly always refused, and `| city` is answered.
