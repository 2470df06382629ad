# Exact sums

## The problem

The field has 64 bits, and a version up to 2^32 rows. Any one column sums safely. Products do not: the square of a distance
has 40 bits, and that of an hourly pay 62. A sum kept in limbs must not be opened limb by limb, because the subtotals tell
apart data sets that have the same sum.

## Options

| option | cost |
| --- | --- |
| store every number in limbs of 16 bits | 5 more elements a trip, which do not fit; and always carrying |
| split every sum of every chunk | a mask, about 160 kB, for each sum of each chunk |
| **decide for each sum, from the public number of rows** | nothing for most sums |

The last is built. Only hourly pay is stored in two limbs. For each pair of numbers:

1. If the bound on the whole sum is below p, it is one element, and is opened as it is.
2. Otherwise it travels in places of 16 bits, and the home carries before opening.
3. If one place could pass 2^60, it travels in *stripes*: the rows are shared out evenly among so many sums that none can
   pass 2^62. The home splits each, and sends the high part on to the next place.

Squared distance reaches the third case at about 2^24 rows, and products of two amounts of pay at about 2^30. The number of
rows is therefore something that exactness rests on: the host must never understate it.

## Who splits

At first each chunk split its own sum. That is a mask and dozens of steps, which no benchmark below 2^24 rows could show, and
which at full size were most of a regression's packets.

| option | cost |
| --- | --- |
| each chunk splits | 127 kB a small chunk in a committee of four, against 26 kB without |
| each partition splits once | the same steps once more on the way to the home, a new task, and a bound on a partition's rows |
| a second limb for the distance | the 129th element; and at 2^27 rows the distance times a pay needs it all again |
| each chunk adds to one of several sums, picked by lot | some 600 sums at full size, to make an overflow unlikely enough |
| **each chunk gives every one of several sums its share of rows** | 27 kB for that chunk; 32 sums and 32 masks at full size, and 2,048 for that square at 2^32 rows |

A chunk knows how many rows its partition's earlier chunks have, and shares its own out as if the stripes took one each in turn.
So a stripe gets at most one row too many from each partition, however they are cut, and nobody needs to know another's size. The
stripes are a second product, of only the limbs that need them: one more term a row in the proof, and no step.

## Measured

In the simulator, with n = 13, a million synthetic trips and ten terms (four numbers and six platforms). The bytes leave
out TLS, the log, and the transfers to the home.

| response | masks | partitions | home | bytes a trip |
| --- | --- | --- | --- | --- |
| `base_pay_cents` | 0 | 8.5 MB | 2.2 MB | 11 |
| `hourly_pay` | 8 | 9.1 MB | 6.0 MB | 15 |

Each took 9 to 10 µs of one core a trip, on a shared and busy Xeon, with the rehearsal's own dealing of the columns.

**A filter ends that.** A filtered sum of products has three secret factors, so each limb must first be multiplied by the
filter, at one product a row. A nullable term is a filter too. Indicators need no such product, since they stay on the other
side of the matrix. [What else we considered](regression-speed.md#a-filter).

## Solving

Eliminating in R's order fills the matrix in at the intercept, which for `factor(city)` is 10^7 operations on long fractions.
So the sparsest columns go first, and R's aliased terms are read off the null space: a column is aliased just when some
null vector ends at it. Aliasing is exact here, where R uses a tolerance.

## What is opened

An average opens its sum and its count. The ratio in the field does not determine the fraction at these sizes, and the
fraction in lowest terms all but gives the count away. A regression that is refused has opened, for each level and pair of
levels, whether it is empty, thin or has enough drivers. `explain` says both.

## Checks

`crates/lab/examples/against_duckdb.py` asked 2,000 random questions (seeds 1 to 4), each answered on shares by four
workers. All agreed with DuckDB 2.0.1 or with exact least squares: 992 tables with rows, 309 wholly withheld, 544 fits, of
which 32 had aliased terms, and 155 refusals for too few drivers.

Each of these faults was planted in the engine once, and `crates/lab/tests/jobs` went red:

| fault | caught by |
| --- | --- |
| opening without carrying | `a_regression_shows_no_subtotal_of_a_limb` alone: the answer stays right |
| too few stripes; no places at all | `sums_of_products_are_exact_past_two_to_the_64` |
| comparisons of 32 bits at most | `four_billion_rows_wrap_nothing` |
| the upper median | four tests |
| opening the cells' counts | `a_withheld_cell_shows_nothing`, and the test for medians |
| counting logbooks as drivers | three tests |
| counting drivers whose fares are all NULL | one test of random queries |

The tests for billions of rows count each chunk millions of times. They reach the sums of such a version, not its running time.
Copies fill the stripes evenly only if the stripes divide the rows, so that test pads its rows to 2,048.
