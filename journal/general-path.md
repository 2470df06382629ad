# The general path

**The problem.** Only two columns have an index. A pay study compares, divides and ranks expressions, most of all a driver's pay
over a driver's hours. The way in is to open a number under a mask whose 64 bits are shared, and a mask costs as much as the whole
median does for thirty trips. The median driver's pay was to take at most five times the median trip's wait, at 20 trips a driver.

## One primitive

The planner spells all of SQL with five operators and one kind of choice, and bounds every value. The engine turns that into the same
circuit that the indexed path uses, with one more thing in it: a *pack*, some numbers side by side, opened under one mask. Comparisons,
division, logarithms, histograms, limbs and a quantile's digits are gates after that. So are the home's sums, with cells for rows. And
summing by driver turns a chunk into another chunk, so the query around a subquery is an ordinary one.

| Decision | Instead of | Because |
| --- | --- | --- |
| borrows are gates, made on demand | a gadget that gives all digits (built first) | a sign needs one borrow and an estimate none: 1,914 products a driver became 1,303, and 98 kB a trip 76 |
| a zero digit between packed numbers | a mask each | three 17-bit comparisons share one, and need no common chain |
| a quantile leads with its order of magnitude | descending all of its bits | pay of $20 an hour takes 4 rounds, where its 32-bit bound would take 11 |
| a ratio of a driver's sums is bounded by one trip's | plain intervals | the quotient has 31 bits and not 51, which saves two masks |
| a slot for each logbook, merged in secret | a slot for each city | most drivers have one logbook, which then needs no merging at all |
| whole drivers in a chunk | sums by run, and a second pass over drivers | no new kind of task or input; the price was a limit on one driver's rows, until [pieces](long-drivers.md) |

## Dividing

| Option for the median driver | Masks a driver | |
| --- | --- | --- |
| no division: compare `pay >= q * hours` for each bit of the answer | about 19 | and as many rounds (calculated) |
| long division, a comparison a bit | 31 | (calculated) |
| long division on digits | 2 | but some 3,000 products, hundreds of steps deep (calculated) |
| **a reciprocal from a table, 17 bits an estimate** | 7 | built |
| the same for 16 bits only, and again in full if that overflows | 5 or 6 | a second plan for a third less (estimated) |

The divisor's leading digit brings it into [1, 2). A quadratic around the middle of one of 64 stretches gives its reciprocal to 2^-19:
2^-21 from the cubic term, and 2^-22 and 2^-20 from cutting the distance short in the two terms. A window of the dividend adds 2^-19. So
with 17 bits left an estimate is within 0.48, and rounding it by eight digits keeps it under 1 from the truth. One comparison ends it.
`engine/src/tests.rs` tries this in the clear at the table's edges, beside multiples of the divisor, and under masks that wrap.

## Measured

All on real nodes of the test build, on a machine of 32 cores whose load was between 500 and 1,000. The waits are therefore loose, and CPU is the
better guide. The first three lines are from `ledgerline-lab bench --nodes 15 --rows 150000 --only median,driver-median --runs 2 --contributions 0`.

| | the median trip | the median driver | ratio of waits; of CPU |
| --- | --- | --- | --- |
| 20 trips a driver, all digits made | 4.0 to 4.1 s, 106 µs a trip | 34 to 38 s, 1,243 µs | 8.8; 11.8 |
| the same, borrows on demand | 6.9 to 7.3 s, 143 µs | 34 to 40 s, 1,047 µs | 5.2; 7.3 |
| the same, later, with larger chunks | 4.0 to 6.7 s, 130 µs | 24 to 26 s, 986 µs | 4.7; 7.6 |
| 30 drivers of 2,000 trips | 3.6 s, 99 µs | 5.6 to 6.4 s, 157 µs | 1.7; 1.6 |

**So the target of five is not shown at 20 trips a driver.** The waits straddle it, but CPU is at seven and bytes at sixteen, and on a large pool the median
trip's fixed costs count for less. In the last run a node held 866 MB, far more than two chunks' budgets; that was not traced.

`crates/lab/examples/long_job.py` ran 1.13 × 10^9 products, by the plan's count, on 20 nodes in four committees of 4. It was exact after 563 s,
12 kills and 12 handoffs. No node passed 598 MB, and 49 short jobs meanwhile took 0.6 to 1.5 s.

`--explain`, on six jobs over 60,000 trips, gave bytes within 6% for the three with masks, and 5 MB for a regression's 4. For two medians it gave
1.8 and 2.0 times what was sent, since it counts making the stock. Its waits were from 0.45 to 2 times the real ones, after the price of a mask had
been doubled to fit an earlier run of the same jobs. It has not been tried on an idle machine, or across machines.

It had copied two constants, of which one had drifted, and now reads them. Nine jobs over 60,000 trips then gave these ratios of estimate to truth.

| | Ratio | Against |
| --- | --- | --- |
| bytes | 0.64 to 1.8 | what 15 real nodes sent, until the stock was full again |
| products | 0.86 to 1.26 | the simulator's count, to which `tests/jobs/estimates.rs` holds six jobs |
| masks | 0.90 to 1.17 | the simulator's count, for five of them |
| wait | 0.16 to 6 | the same nodes, under a load of 100 on 32 cores, so it shows nothing |

`against_duckdb` asked 2,000 random questions in the simulator (seeds 31 to 38) and 60 on real nodes. Every row and coefficient agreed, and 38 were
refused as too large. One clustered error was off by 1.07 × 10^-6; the script's bar was 10^-6, and is now the 10^-5 that the docs give.

## What I guessed wrong, and what is left

- I reckoned on 8 ms of CPU a driver, from the prices of products and bits. On real nodes it was 25, and then 17 to 21. No one thing is
  to blame: in a profile, the kernel had 22%, copying and allocating 17%, square roots 10% and signatures 9%.
- Partitions make their masks on the spot. Masks are a third of the products and two fifths of the bytes, so a stock of them is the largest
  saving in sight. It would help only a job that follows a long enough pause.
- A lone narrow comparison spends a whole mask, 115 kB a trip. Three rows could share one.
- A key such as `date_trunc('month', ...)` in a subquery has 384 levels, and each driver pays for all, whatever the filter leaves.
- A quantile of an expression keeps its digits between rounds: some 250 to 700 bytes a row, at each member, until the job ends.
