# W4, W5, K14. Rounded fits passed for exact ones

**Status:** partly fixed: the coefficients are, but no bound is carried for robust standard errors

- **How it showed.** With `| city` or `| driver_id`, a squared quotient was off by up to 14%, and a real term was dropped as aliased. `log(x) +
  log(x^2)` got coefficients of a million. All were written as exact fractions.
- **Cause.** Means had few binary places if a variable could be large, and logarithms had 16. Nothing carried those errors to the end, and only an
  exact zero was an alias.
- **Fix.** `regression/rounding.rs` bounds what they can have done, and refuses a fit that is not certain to six digits. The answer has floats,
  `rounded` and `coef_bound`. With 16 places no fit could ever have been certain, so a logarithm now has 34, summed in two parts. Variables of wide
  range get second means, so the first cases are answered, and rightly.
- **Test.** `crates/lab/tests/jobs/rounding.rs`, `a_logarithm_is_within_its_last_place_and_null_unless_the_number_is_positive`, and `against_duckdb`,
  which now compares with true logarithms.
- **Cost.** A column with a logarithm counts as two, takes about twenty more products, and two more masks with robust errors. Second means double the
  divisions for each level. Both publish their sums in two parts. A logarithm may no longer be compared or rounded, and leaves a variable 21 bits
  beside it with robust errors. A refusal comes after the sums are published.
- **Second reader.** Followed the derivation, and held three fits to their bounds against true logarithms.

## What is left of K14

`against_duckdb REHEARSE 9102 20 effects` fails on one question: `I(base_pay_cents // 1000) ~ I((rider_fare_cents // duration_s) ** 2) + I(surge_pct / 1000) | driver_id`,
with clustered errors. The squared quotient's error comes out as 4.24466e-7. statsmodels, and a reckoning in fractions, give 4.24605e-7. The coefficients are right.
Which rounding does it has not been traced, and no fix has been tried. The second pass needs a bound like the one below, and a refusal beyond it.

## The bound

Let each computed column be the true one plus `Δ`, from logarithms, plus `μ`, from means, of lengths at most `e` and `m`. `μ` is constant in each level, so
it is orthogonal to every true column. Let `b` be the computed coefficients, `r` their residuals, and `d_k` the root of column k's unit variance. Put
`W_e = e_y + Σ |b_k| e_k` and `ρ_e = Σ d_k e_k`, the same with `m`, and `ρ = ρ_e + ρ_m`.

Any weights `z` have `|z_k| ≤ d_k ‖Xz‖`, so rounding changes `‖Xz‖` by at most `ρ` of itself, and a true `d` is at most `d / (1 − ρ)`. The true coefficients less `b` are the
true fit of the true residuals of `b`. Since `r` is orthogonal to the computed columns, coefficient j is off by at most `d_j (W_e + ρ_e ‖r‖ + ρ_m W_m) / (1 − ρ)²`.
That is loose for a weak term that has nothing to do with the logarithms. So the main part of `d_j ρ_e` is taken as `Σ |V_jk| e_k`, with the computed covariances, which are
within `d_j d_k (1 / (1 − ρ)² − 1)` of the true ones.
If `ρ < 1`, no column can be a combination of others, so the slow search for aliases is needed only otherwise.

A coefficient that is truly zero has no six digits, so it is measured by its standard error. That shrinks with the trips, and a bound for the worst case does not.
So it is taken at no more than 1,000 trips; at 40 million the bound may be 2 × 10^-4 of the real error.
