# W4, W5, K14. Rounded fits passed for exact ones

**Status:** fixed

**Found by.** The review of answers at db05a7c (W4, W5). The project had already admitted K14.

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

## Standard errors (K14)

- **How it showed.** `against_duckdb REHEARSE 9102 20 effects` gave a clustered error of 4.24466e-7 for a true 4.24605e-7. Errors that are truly zero came out as 5.7e-13.
- **Cause.** Residuals and columns were each cut to 29 bits of their length. Where one trip has nearly all of a column's length, its residual is next to nothing, and so
  mostly rounding, and yet it weighs most in that column's error. Nothing bounded that.
- **Fix.** Both are now in two words (`regression/words.rs`), 49 to 58 bits in all, and so are the scores. With that, nearly collinear columns need no replacing, and that
  mechanism is gone. Every standard error that rests on rounding, classical ones too, has a bound in `se_bound`. One that it leaves under five digits is NULL.
- **Test.** In `rounding.rs`: `a_robust_error_has_five_digits_though_one_trip_outweighs_the_rest`, `an_error_that_is_truly_zero_does_not_come_out_tiny`, and
  `usual_robust_errors_are_still_certain_at_millions_of_trips`. `against_duckdb` holds each error to its bound, and no longer allows a millionth of the classical one.
- **Cost.** The second pass takes two masks a trip for one, HC1 two for each column, and it publishes four times the sums. Answers have a new field. The bound is for
  the worst case, so it leaves out some errors that would have been right: a clustered log-log fit with an R² of 0.92 has them at 10 million trips, and only their upper bounds at 40.
- **Second reader.** Followed the room in the field by hand, and held 96 fits on extreme values to exact fractions. Every error was within its bound.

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

## The bound on a standard error

Let `a = X V_j` be the weights that coefficient j gives the trips, of length `d_j`. Before its correction, a robust error is the length, over clusters, of `<r, a>` within each. By Cauchy and Schwarz
a change `δ` of either vector moves that by at most the other's length times the greatest length of `δ` in one cluster. A classical error is `‖r‖ d_j`, and moves likewise.

*The first pass.* The true residuals differ from `r` by a part that the true columns do not explain, at most `W_e`, and one that they do, at most `(ρ_e ‖r‖ + ρ_m W_m) / (1 − ρ)`. The two are orthogonal.
In the same way the true weights differ from `a` by `d_j ρ_e` and `d_j (ρ_e + ρ_m²) / (1 − ρ)`. The rounded means also lengthen `r` by at most `W_m² / ‖r‖`, and `d_j` by `ρ_m²` of itself. That is `Rounding::drift`.

*The second.* Each of the words' errors is known from the weights: so much on each trip, and so long over all. A cluster has one trip, or at most 262,144. The residuals' error counts `d_j` times.
Each column's counts `|V_jk| ‖r‖` times. So, with `|V_jk|`, do the product of the two low words, which is left out, and the last place of a driver's mean residual. All else is exact.
