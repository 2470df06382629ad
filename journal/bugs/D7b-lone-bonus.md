# D7b. An approved sum gave away a lone bonus

- **Status.** Fixed for an amount that is zero on nearly every trip. One that is merely round, or constant, is still [D7](../../docs/design/privacy.md#what-remains).
- **Found by.** Reasoning, when the audit was written. It had no test.
- **How it showed.** Among twelve drivers with no bonus, an approved `sum(bonus_cents)` was the thirteenth's 737. So was pay with bonuses less pay without.
  `sum(pay // (1 + 200000 * pow(distance_m - 123457, 2)))` was one trip's pay, and so was a table's pay times the surge, less 150 times pay.
- **Cause.** The audit counted every driver who had a trip in an atom, though that trip added nothing to the sum. The check of forms left lone tables out.
- **Fix.** Sums that pass the audit go through it again for each amount in them, with each driver's power sums weighted by that amount (`query/src/audit/amounts.rs`).
  One that fails is shown only if the amount's total, over old trips too, is zero. The home opens that one bit, and only of a sum that would have been shown before. Tables of products get the check of forms.
- **Test.** `crates/lab/tests/jobs/amounts.rs`, alone and in studies, and four attacks in `checks/prying/overlaps.py`.
- **Cost.** Each amount takes as many power sums and tests again as the audit did. A study works out its summed quotients in the audit's round too, on the new trips.
  A sum of bonuses is withheld where some trip has one, and under ten new drivers do.
  The random search in `study_histories.rs` has trips with no distance. Its 40 histories now show 75 figures, where it wants over 80, so it searches 50.

These were set aside on paper.

| Option | Why not |
| --- | --- |
| one more test for each sum | all bonuses, less those on Uber, could still be the one on Lyft |
| a key for each amount | each takes a comparison a trip, doubles the grid, and thins every other figure's atoms |
| ten drivers, with no exception for none | a pool with no bonuses would lose hourly pay with tips beside that without |
| every column an amount of its own | a city with three bonuses would lose its total pay. Columns that are everywhere added in one proportion are taken together |
