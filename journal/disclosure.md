# Guarding the inside of a cell

The rules on branches, pairs, products and makeweights that this tells of have since given way to [standard questions and review](planner-passes.md).

**The problem.** With `FILTER`, `CASE` and arithmetic, a cell of a thousand drivers can hold an aggregate about one.

| Option | Against it |
| --- | --- |
| refuse conditions inside aggregates | the share under a wage floor is one |
| test every combination of the conditions | exponential, and it withholds an honest table whenever two rare things seldom coincide |
| **test each set, each difference of two sets, and each term that is not linear** | chosen; it is a list of patterns, and [privacy.md](../docs/design/privacy.md) says what gets past it |

The enough-drivers test counts drivers whose *weight* is not zero, and nothing says that a weight must be a count. With a product or a
quotient for the weight, it tests that term with no comparison on any row. A subquery's guards are just more sums by driver.

A branch may be empty, or `CASE` would be useless on clean data. That leaks whether it is, and we say so. All of a cell's tests are
multiplied together in secret, so that one bit is opened. Plain columns are not tested for being mostly zero, nor NULL fares for being
few: both would withhold answers that were published before.

**Quantiles.** Fractions beyond 1% and 99% are refused, but 0.9 of ten rows is as bad. So a quantile must have as many rows on each side
as the median of the smallest cell. Counting drivers on each side would be better, and would have to come after the quantile is opened.
The checker's workload asked for 0.000001 and 0.999999; it now asks for 0.010001 and 0.989999, and its reference has this rule.

## Makeweights

**The problem.** `sum(tip_cents) WHERE` Ana `OR tip_cents = 0` had drivers enough, and was her tip. But a cell with ten drivers is
promised its answer, so a rule must not touch ordinary questions.

| Option | Against it |
| --- | --- |
| every sum needs ten drivers who add something | withholds the total of a rare bonus; and `= 500` beside a count gets past it |
| the same, for every constant | any cell of just ten trips has a value that nine do not have; and the constant is secret |
| each branch of an `OR` is a cell | withholds `platform = 'uber' OR service = 'ride'` in small cities; Ana described twice has no rows of her own |
| **what the question fixes of the very number that it sums does not count** | chosen; it reads the question, so disguise gets past it |

It looks at the pieces that thresholds cut a number into, and not at the comparisons, since `tip >= 499 AND (Ana OR tip <= 501)` has
no narrow one. Each piece is also left out alone, or Ana could be put in a piece of her own. The tests are the usual weights, so the
engine did not change, and a question with no mixed condition on what it sums has the plan that it had.

Of 3,000 questions from the checker's generator, on 60 drivers in cells near the threshold, 16 got a new test and one lost a cell:
`avg(tip_cents)` with `OR hourly_pay IN (1415566800, 0)`.

**What I guessed wrong.** At first a piece counted though the question shut it out, as in `duration_s <> 1`, and four questions lost cells. And
quantiles were tested too, which withheld a harmless median of the random tests. Wide ranges steer a quantile as well as narrow ones, so
that bought nothing. Attacking the rule once it was built found that Ana and the makeweights could be two keys of a subquery, with the `OR`
outside. That is closed too.
