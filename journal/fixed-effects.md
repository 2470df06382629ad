# Fixed effects whose levels stay secret

**The problem.** `| driver_id` was refused, and so was `| city` as soon as one city had a few drivers. The exact within estimator divides each
level's sums by its count, so it had to open them.

| Option | Against it |
| --- | --- |
| subtract the means on each trip | the engine has no way from a driver's sums, or the home's, back to the rows; and it is a product for each column of each trip |
| open the large levels, and only pool the thin ones | totals less the large levels give the thin ones away |
| add up `sum_a * mean_b`, with the mean rounded | the error is of the first order, and grows with a column's distance from zero |
| **add up what subtracting the rounded means would take away** | chosen: the error is the product of two roundings, and the fit is exactly that of a data set that can be written down |

It costs a division for each column of each level, at the partitions for drivers and at the home for a factor. A factor whose levels all have enough
drivers is still absorbed exactly; the home decides that in the same round.

Rounding breaks exact collinearity. So a column counts as aliased if what the earlier ones leave of it is no more than the rounding could be.

**Clustered errors** with driver effects need one more division for each driver: the mean of their residuals. Errors that are robust by trip would need
that mean on each trip, and are inconsistent with short panels anyway (Stock and Watson, 2008). With secret means by city neither kind can be had,
since only the home holds those. The refusal then offers to pool or drop the thin cities.

**Pooling and dropping** ask a second question, of the same version. Which levels are thin is public once the first is refused, so the second is an
ordinary one that a reviewer can read, and no job changes its plan half way.

**What I guessed wrong.** One of the first 150 fits differed from statsmodels in the fifth digit of a clustered error, with a column of nine million plus the surge.
The fault was in its floats: with the columns centred first, it agrees.

Two later ones were ours. Means had 16 binary places, and an indicator beside its product with that same column has its rounding magnified nine million
times: one fit was off, and the other lost two terms as aliased. `year * platform` would have been off in the third digit (calculated). Means now have up to 32.
