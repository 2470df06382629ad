# Quotients, logarithms and their quantiles

**The problem.** With 22 seats on home links the median driver took 25 minutes, and each member sent 3.9 GB. Nearly all of it was one division for each
logbook: 859 gates and 7 masks. A mask in radix 4 costs about 140 products, and a number of more than 16 digits takes a whole one.

## One estimate for a whole quotient

Long division found 17 bits for two masks. Now the reciprocal is a series that is as precise as the quotient needs, and each limb of the dividend meets a
reciprocal of its own scale, so 32 bits take one estimate. The code chooses the terms of each series, by adding up a bound on what it leaves out and rounds.

| Tried | Result |
| --- | --- |
| an equal share of the tolerance for each limb, cut from the lowest | no series was good enough for net pay's highest limb |
| limbs cut from the highest, with shares that grow as the root of their place | **chosen**: about 100 gates for net pay, where we had guessed 55 |
| limbs of three or five digits | within 3% of four |
| a table of 768 entries | about 25 gates fewer in 700, and four times the planning (calculated) |
| a coarse estimate first, with no mask of its own | saves 117 products and costs 133, for opening the remainder. It is kept for quotients over 32 bits |
| the estimate's own digits, less the correction, in place of opening the quotient | about 25 products fewer (calculated) |

Constant factors go into the table. A divisor to which every trip adds also tells whether a driver has any trip, which saves a third of a mask.
Logarithms use the same table. With 20 guard bits their series took 21 terms, so they have 24.

## Floors, months and FILTER

These are shortcuts of the engine, and not rewrites of the plan, so the class and the audit of every question stay as they were. In kB a trip, by `--explain`
for 22 seats and 19 trips a logbook, each with nothing else changed:

| Change | Before | After |
| --- | --- | --- |
| `a // b < k` as `a < k * b`, with its common factor taken out | 221 | 30.5 |
| that factor alone, where the analyst has multiplied out: 16 digits share a mask, and 18 do not | 55 | 30.5 |
| one city's twelve months, with the stored month as one side of the matrix product | 6.6 | 2.2 |
| all 384 months | 140 | 20 |
| city by service with `FILTER (WHERE tip_cents > 0)`: a zero test for a sign, and the lane inside each logbook's inner product | 21.4 | 18.1 |

Months go by stretches of twelve from the first, and not by years, so any twelve in a row are free. Beside another key than the city, years would multiply its lanes:
month by platform would have gone from 400 products to 750 (calculated), so it keeps the old way. A quotient that is needed anyway is compared by its own digits.

## Clamped quotients, and short drivers

We first meant to rank whole quotients always, with no second try and one circuit for every driver, and guessed that this would cost a quarter more. We had counted masks
by the digit. But a driver's sums have 18 to 25 digits, so that each took a whole mask, and it cost two thirds more.

| The median driver, for each logbook | Gates | Masks | kB a trip |
| --- | --- | --- | --- |
| long division, on bits | 859 | 7 | 36.6 |
| one estimate, in radix 4 | 360 | 4.5 | 17.5 |
| clamped, with its own circuit for drivers of up to 1,024 rows | 225 | 2.5 | 10.5 |

A longer driver's dividend is too wide to be multiplied as it is, so it is opened and moved first: 4.5 masks, and about 25 gates more. Such drivers have chunks of their own.
Net pay by trip went from 583 kB to 239 and then 174, and the median take rate from 563 to 212 and 171. The mean take rate went from 405 to 143.

A quantile outside the span makes the whole job begin again, and one small cell can force that. It then costs about 28 kB, which is still less than it did. We did not work out the lower
digits lazily instead, since every later round would open the quotient again. The span starts at 0 where it can, because the median of a tip rate is often just that.

## Robust errors by limbs

| Nine terms, in kB a trip | On bits | In radix 4 | By limbs |
| --- | --- | --- | --- |
| HC1 | 1,999 | 1,160 | 76 |
| clustered | 257 | 166 | 63 |
| clustered, with three logarithms, which are now kept between the passes | 1,809 | 1,116 | 412 |

**The bound.** Let B be the inverse of XᵀX, and w = X·B_j the weights that coefficient j gives the trips, so that ‖w‖² = B_jj. Before its correction, its error is the length over clusters g of ⟨w_g, e_g⟩.
If the residuals are off by δ, that length moves by at most that of ⟨w_g, δ_g⟩, which is at most ‖w‖ · max ‖δ_g‖. Here δ is the sum of each limb times what its weight lost, and for HC1 half
a last place. A limb's length over a cluster is at most its length over all trips, and at most its largest value times the root of the cluster's rows, 1 or 2^18. The columns are exact. A driver's score is
rounded once for each word, by half a unit u_a, which adds Σ_a |B_ja| · words · u_a/2 · √n. What logarithms add is as before.

- Limbs lose their means beside an intercept. Otherwise a driver's sum of two logarithms' limbs takes 58 bits, and leaves a word two.
- Words are shifted side by side, and not carried one into the next, so a pass has two openings in a row and not ten.
- Cutting words by each chunk's longest driver would save about 30% of the masks (calculated), and only where drivers are many and short. We left it.
- We meant to choose between the old pass and the new beforehand, by the classical error. But one trip that pays $4.7 million an hour makes that a poor guess, and errors that used to be given
  would have been NULL. So the old pass follows the new one where an error is uncertain. How many sums there are tells which passes made them, so old answers read as they did.

**What failed.** Sums of centred columns can be negative, and the home read them as positive. All but one of 47 tests passed, because the nonsense was uncertain and the third pass mended it. The tests now count rounds.

## What a node keeps

With 1.77 million trips in a partition the median driver was refused, for needing 513 MB of sums where 512 were allowed. So were the median take rate and net pay, at 1.3 to 2.2 GB. That bound
was for memory, but sums already go to disk when memory is short. So it is now 8 GB, and what does stay in memory, each chunk's task, has a bound of its own. Folding chunks as they finish
would not have done: for a ratio most of it is each row's digits, which later rounds read.

Subqueries by driver and by any week or month now run on about 16 times as many logbooks, but are slow: by week, 1,000 trips took 35 million products. A driver has no more periods than trips, so the first trip of each
could stand for it, found by comparing the driver's trips in pairs. That would be 10 to 20 times cheaper for short drivers (calculated). It does nothing for long ones by city, and weeks would still be refused at full size, for the
2,000 gates a trip that tell them apart. We left it: the right way is an oblivious sort.

## Measured

The figures above are `--explain`'s. These ran in the simulator, with 22 seats and four cities, and count the making of masks. They have the masks in radix 4 and the cheaper steps too. The answers agreed with the old engine's, robust errors to ten digits.

| Question | Trips | MB of the partition, before and after | Seconds of CPU, over all |
| --- | --- | --- | --- |
| the median driver since a date, with a floor | 20,000 | 978, 303 | 28.3, 9.2 |
| the mean take rate, with no derived column | 3,000 | 1,374, 483 | 27.8, 8.8 |
| clustered errors | 8,000 | 2,233, 328 | 44.4, 7.1 |
| HC1 | 2,000 | 4,269, 189 | 79.7, 6.6 |
