# RS15. Ordinary logarithms and rates were refused by their spelling, and two reasons were false

- **Status.** Fixed.
- **Found by.** A test of the fixes of [D7c](D7c-rounding-for-a-condition.md) and [RS14](RS13-RS14-false-reasons.md).
- **How it showed.** `log(1 + tip_cents + bonus_cents)` was refused, and `log(tip_cents + bonus_cents + 1)` taken. So were `log1p(least(tip_cents, 2000))`, miles an hour, and net pay at a cost a mile refused.
  `WHERE city = 'nowhere' GROUP BY city` said that a city of 24 drivers had too few. `review` called the request of an honest question false, if 49f3c0c had taken it and D7c's fix refuses it.
- **Cause.** The list of forms looked for a logarithm's constant only at the top of its sum, knew a cost only by the kilometre, and changed the units of only one side of a rate.
  A filter that nothing meets is written as no alternatives, and the reasons passed over all alternatives. The brief threw away why a plan had failed.
- **Fix.** Constants are gathered from the whole sum, and go into each arm of a choice, which the analyst could have written out anyway. Both sides of a rate may change their units.
  That adds the factors 2.2, 2.7, 3.7 and 4.5, times powers of ten, and no number that the analyst chooses. The brief has the refusal.
- **Test.** The last two of `crates/lab/tests/jobs/amounts.rs`, `a_cell_that_where_rules_out_is_not_withheld_for_want_of_drivers`, and `reviewers_are_told_why_a_question_that_an_earlier_release_took_would_be_refused`.
- **Cost.** None. `42 * distance_m // 1000`, a divisor of `greatest(distance_m, 100)` and `log1p(surge_pct - 100)` stay refused, since each has a free number to aim with.
