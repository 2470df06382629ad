# A review of questions, pages and exhibits

Somebody who wrote none of it read the planner, the gadgets, the pages' trust and `verify`, and tried what looked weak on four
real nodes: 40 drivers, 481 trips, a threshold of ten. One trip is *far* (`distance_m > 900000`), with pay 61234 and tip 737.

## Wrong answers, now fixed

A comparison with a fraction skips the divisor's sign if the bounds say that it is positive. They said so wrongly in two ways.

- A quantile was bounded as if each row added to it. So `1 / (median(surge_pct) - count(*)) > 0` was TRUE on the network, for 1/-381.
- A cell was taken to have no more rows than one driver may, 262,144. So `1 / (300000 - count(*)) > 0` was TRUE for 400,000 trips.
  This was shown in the planner only.

Each has a test in `crates/query/tests/plans.rs` that failed before.

A second reader found three more, in the simulator against DuckDB, and each has such a test too.

- A whole number beyond 64 bits is written as a fraction, and became one before sorting, which goes by type first. So `ORDER BY`
  put a sum below -2^63 after all the others, and `LIMIT` kept the wrong rows.
- Of two columns with one name, `HAVING` took the first. DuckDB takes the last, as our `ORDER BY` did.
- A bound for each row that had stuck at 2^127 was divided as if it were true. So a `HAVING` that multiplied a count by 10^57 and divided
  it again was taken to be false, where it should have been refused.

Division held. 540 random quotients and remainders, each on 150 to 250 trips, were all exact: quotients of up to 58 bits, either sign
on either side, exact multiples and their neighbours, and divisors at zero and at the edges of the table. So were 1,541 queries with
arithmetic on aggregates, in `SELECT`, in `HAVING` and by driver. That is a test, and no proof of the error bounds.

### Names, brackets and formulas

A third reader wrote 259 queries and 32 formulas by hand, where the random ones do not go, and ran them in the simulator. Ten things
were read otherwise than DuckDB or R reads them. There was no R to run, so its side is from its documented rules. Each has a test that
failed before.

| Question | Was | Now |
| --- | --- | --- |
| `ORDER BY (2)`, `ORDER BY (alias)` | sorted by a constant, or by the column under the alias | right |
| `count(*) AS city, city ... ORDER BY city` | took the column | refused |
| `surge_pct // 100 AS surge_pct ... HAVING surge_pct // 100 > 1` | took the column | refused |
| a subquery with columns `a`, `a`, `a_1` | DuckDB calls the second `a_1` | refused |
| `p = q IN (...)` or `BETWEEN`, on conditions | bound from the left | refused |
| `SELECT 1 FROM trips GROUP BY ALL` | one row | refused |
| `x:I(x)`, `x + I(x)`, `x - I(x)` | one variable, so no square and nothing aliased | right |
| `x + rider_fare_cents - rider_fare_cents` | kept the trips with no fare | right |
| `I(x^2^3)` | bound from the left | refused |
| `--where "-x^2 > 0"` | bound as in R, though it is SQL | refused, like `^` in any query |

Two differences stay, and `docs/queries.md` now has them. `pow(x, 2) // 7` rounds, where DuckDB divides doubles. And `I(x^2+y)` keeps
its spelling, where R would add spaces. NULLs in conditions and in sorting, the calendar, casts and `LIMIT` agreed or were refused, and
no clause was ignored.

### Careless spelling

The random queries put brackets around everything, and never reused a name. A fourth reader added `careless.py`, which does neither.
Of 8,000 such queries 2,734 were answered by both sides, and two things were read otherwise than DuckDB reads them. Each has a test that
failed before.

- `GROUP BY (city)` took an alias of that name, where `GROUP BY city` took the column.
- `sum(x) ISNULL` was the sum, under the name `ISNULL`. It is refused.

Wider columns in the random formulas found an eighteenth, in [robust errors](robust-errors.md).

Some 5% of the careless queries were answered though DuckDB refuses them. Nothing checks what those mean.

## Leaks in one answer

`sum(tip_cents) WHERE` far is withheld. These were not.

| Question | Gave |
| --- | --- |
| `sum(tip_cents) WHERE` far `OR tip_cents = 0` | 737 |
| the same for 8 o'clock, by day, with the untipped trips spread over the days by `wait_s % 12` | 12 lines: five of one tip, four of two, three of none |
| `sum(x) FILTER (WHERE platform = 'uber')`, where a subquery sums pay if far `OR platform = 'lyft'` | 61234 |
| `(sum(pay * distance_m) - sum(pay * (distance_m % 900000))) // 900000` | 61234 |
| `sum((`far`)::INT)`, by the far trip's hundreds of tip and anything for the others | only 7 is withheld |
| a regression on the far trip's `tip_cents // 32` and `% 32`, as factors | refused, naming levels 23 and 1 |

`docs/privacy.md` admitted most of the families, but said that an analyst must compare answers, or ask twenty times, or know the
padding. None of that is so, and it now says that.

We weighed two more guards. Pairing a subquery's conditions with those outside closes the third line. Testing that a summed column
is not zero for nearly everybody closes the first, but `tip_cents = 100` pads as well, and honest sums of rare bonuses would be
withheld. While the first line stands the others add nothing, so we added neither. Exact answers under free conditions cannot be
made safe by rules like these. That takes noise, or a person who approves each question before it runs.

The first three lines have since been closed: [disclosure.md](disclosure.md) says how.

## Exhibits

None was forged. Of 300 single-bit changes to one, 224 were refused and 76 gave the very same output. But a true exhibit could *show*
something false. Column names and labels reached the terminal with their escape codes, which can overwrite the lines above. And a
question was put on one line, so a `WHERE` after a `--` comment looked like part of the comment. Both are fixed in the commands, with
a test of the table. The page now keeps a question's line ends; no test holds that. A replaced council's key still verifies, which
the researcher's guide now says.

## What held, by reading only

- **Bounds.** Columns are bounded by what their digits can spell, and calendar parts are held to their range. We found no wrap.
- **Masks.** `hide` takes each off the list before it opens, and refuses another attempt's. Every opening in `digits`, `masks`, `zero`
  and `drivers` is masked, blinded or of a fresh random square. Quantile descent opens only comparisons that its answer implies.
  Numbers packed under one mask keep to their widths on NULLs and on empty cells. The error bounds of division were not checked.
- **Pages.** With t members, a gateway gets no false receipt or answer: testimony is bound to the network, the matter and a nonce, and
  is counted over the bulletin's members. It can have a page deal to a committee released within the last epoch. `docs/web.md` has that.

## `web/soak.ts`

It ends on an exact count and sum, but could pass without the faults that it names. Its waits for "1,000 or more saved" also match the
final 5,000, so nothing showed that a kill came before the end. The member that it killed was of the first partition, which need not be
the driver's. And it counted handoffs only after the last query. Now the member is one of the driver's committee, the page must send
parcels after the last kill, and that committee must be redrawn between the first kill and the last. In one run, 137 of 349 parcels
came after the last kill.
