# Guarding the inside of a cell

**The problem.** With `FILTER`, `CASE` and arithmetic, a cell of a thousand drivers can hold an aggregate about one.

| Option | Against it |
| --- | --- |
| refuse conditions inside aggregates | the share under a wage floor is one |
| test every combination of the conditions | exponential, and it withholds an honest table whenever two rare things seldom coincide |
| **test each set, each difference of two sets, and each term that is not linear** | chosen; it is a list of patterns, and [privacy.md](../docs/privacy.md) says what gets past it |

The enough-drivers test counts drivers whose *weight* is not zero, and nothing says that a weight must be a count. With a product or a
quotient for the weight, it tests that term with no comparison on any row. A subquery's guards are just more sums by driver.

A branch may be empty, or `CASE` would be useless on clean data. That leaks whether it is, and we say so. All of a cell's tests are
multiplied together in secret, so that one bit is opened. Plain columns are not tested for being mostly zero, nor NULL fares for being
few: both would withhold answers that were published before.

**Quantiles.** Fractions beyond 1% and 99% are refused, but 0.9 of ten rows is as bad. So a quantile must have as many rows on each side
as the median of the smallest cell. Counting drivers on each side would be better, and would have to come after the quantile is opened.
The checker's workload asked for 0.000001 and 0.999999; it now asks for 0.010001 and 0.989999, and its reference has this rule.
