# Robust standard errors

**The problem.** They need Σ e²·x·xᵀ, and the residual e depends on coefficients that are fractions of hundreds of digits.

| Option | Why not, or why |
| --- | --- |
| open all fourth moments, and finish exactly | one pass, but ten terms publish about a thousand more sums, which over a small selection give the trips away; and a mask for each pair of columns, on each trip |
| a second pass with rounded coefficients and no mask | rounding them to fit beside a column leaves a bias near 2^-16 (calculated), and far worse with a wide column |
| **a second pass at 2^-60, cut down under one mask** | chosen |

Intervals would leave the residual a few bits. But the first pass has opened the residuals' length and each column's, and by Cauchy and
Schwarz those bound every score, and every driver's sum of scores, whatever the number of rows. So residuals and columns get about 30 bits
each. The sums of products pass 2^128 only through the offset that keeps scores positive, so they are read modulo 2^128.

An absorbed factor is taken out of the columns first, so 512 cities need no scores. Its sums by level are still published: the exact
estimate divides each by its own count, which the field cannot do.

**What failed.** At first long columns kept all their bits and the residual gave way. Against exact rationals, 7 of about 250 random fits
were then off by more than 10^-6, all with a product of two wide columns. Rounding such columns too left one in a rerun of the worst
seed, which had four: a product with hourly pay on 67 trips, off in the sixth digit.

A column longer than 2^40, such as `I(distance_m^2)` with a few very long trips, was refused once the first pass had run. The checker found
that. Now its high digits get a second, finer coefficient, for one more mask, and no length or coefficient can refuse a job that has begun.
With the split at 2^40, one of 177 random fits was off by 1.05 × 10^-5, since a rounded coefficient errs most on the trips with most leverage. It is at 2^32.

Rounding a column is harmless only if the others do not nearly explain it. A random fit with a column of 10^10 less the wait was far off,
and `year + I(year^2)` on a large pool would have been. So a rounded column whose variance is inflated more than 4,096 times is first
replaced by its own residual on the others, for a mask a trip. The weights are exact, and the last step undoes them.

**Since then** a bound on the rounding has shown that 30 bits are too few. Residuals and columns now have two words each, which also made the last two mends needless
in that form: [K14](bugs/W4-W5-K14-rounded-fits.md#standard-errors-k14).

That pass is now only for absorbed factors, and for errors that a [cheaper one](ratios.md#robust-errors-by-limbs) leaves uncertain.
