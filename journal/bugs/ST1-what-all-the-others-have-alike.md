# ST1, continued, and KD9. What all the other drivers have alike

**Status:** two of three are fixed. [Counts of drivers](../figures-over-drivers.md#what-is-left) stay open.

**Found by.** Going through every value that a job opens, for [the first mend](ST1-ST9-ST10-one-driver-in-two-cells.md). Both were then done on real networks.

Both have one cause. The audit takes an amount to differ from driver to driver. A count of trips, or a surge, may not, and a polynomial in it is then zero for all but one.

## A count that all drivers but one share

**How it showed.** Twelve drivers had two trips and one had three. `sum(n * pay) - 2 * sum(pay)` was that driver's total. It needs no odd pool: `WHERE n IN (2, 150)` makes one, and the log shows who has uploaded much.

**Fix.** A figure that mixes an amount with counts is cut by their remainders, by a prime above the table's degree in counts (`audit/totals/counts.rs`). Each remainder needs ten drivers. For a covariance that is odd and even.

**A wrong guess (KD9).** The first form took a total for a count only if it read no amount. A test of the fix wrote `sum(base_pay_cents + 1)`, and read the same driver's total from a covariance less a variance.
Now only a weighted sum of amounts that can be zero is taken to hold no count. Any other total is cut by the count of its trips, arm by arm of a `CASE`. `nor_does_a_count_that_is_hidden_in_a_total` tests that.

**That is not the end of it (KE1, open).** A second test wrote `sum(2 * CASE WHEN platform = 'uber' THEN 1 ELSE 0 END)`, and `sum(surge_pct - 100)` where there is one surge. Each counts some trips, and is cut by the count of all.
`counted` would have to follow every `CASE` inside a total, and take the surged trips for a set. That was not built. `nor_does_a_count_of_some_trips_that_is_hidden_in_a_total` is expected to fail.

| Option | Verdict |
| --- | --- |
| odd and even alone | on paper: `(n - 2) * (n - 3) * pay` passes, as does `pay // n` beside `n * pay` |
| ten with each remainder, or none | on paper: counts of 2 and one of 4 have no odd one |
| **ten with each remainder** | chosen. Where all drivers have the very same count the figure is withheld, though it is then only a multiple of a plain sum |

## A third surge under robust errors

**How it showed.** Surges were 100 or 150, and one was 180. Robust errors publish squared residuals times the surge's square, which gave that trip's pay.

**Fix.** The round of links, which `hc1` now has too if it reads a surge or a bonus as a number, tests each slope of that amount. Ten drivers must have two different values above the least, or all those values must be alike.

| Option | Verdict |
| --- | --- |
| refuse robust errors beside the surge, as its square is refused | the usual fit of pay has the surge |
| cut the grid into low and high surges | a lone fit's outputs are read by its grid, so old answers would not open. And the odd one may fall in the fat band |
| ten drivers in each of two bands, in the round of links | a comparison for each trip, and a band can be empty in an honest pool |
| **ten drivers whose own surges differ, or no variance at all** | chosen: four products a trip |

By reasoning, it misses a fit that has no trip without a surge, and one whose cities each have one surge of their own while ten drivers cross them.

## Tests

`no_product_with_a_count_gives_the_total_..` in `jobs/products_of_totals.rs`, and `robust_errors_need_enough_drivers_with_two_surges_or_that_all_are_alike` in `jobs/links.rs`. Both attacks have moved from the tests that are expected to fail to `checks/prying/overlaps.py`.
The older tests of products had pools in which all drivers had one count. Where they want a figure shown, their pools now have several counts.

## Cost

`synth --rows 40000 --seed 7` on four nodes. Bytes are `--explain`'s count. Each was answered before and after, and the tables' figures are the same.

| Question | MB before | After |
| --- | --- | --- |
| `~ distance_m + surge_pct`, hc1 | 443 | 503, and a fourth round |
| the same in one city of 347 trips | 451 | 521, likewise |
| with `bonus_cents`, and `\| city` | 2,551 | 2,725, likewise |
| with `surge_pct * platform` | 591 | 703, likewise |
| with `service`, clustered | 421 | 427 |
| `corr(n, pay)` | 22 | 23 |
| the covariance of Uber trips and DoorDash pay | 41 | 42 |
| `avg(pay), avg(pay // n), stddev(pay // n)` | 43 | 48 |

A pool in which few drivers have two surges now has such a fit refused. `I(surge_pct > 100)` is answered there.
