# N18. The leaks that had only been reasoned

- **Status.** Two are fixed. The rest are open.
- **Found by.** Reasoning, for "What remains" in `docs/privacy.md`.

## One driver's gap, under `| driver_id`

- **How it showed.** Twelve drivers used only Uber, twelve only Lyft, and one both. An approved `pay ~ platform | driver_id` gave the difference between that driver's two trips.
- **Cause.** Each atom had ten drivers, but a driver's own intercept takes up all that it has at a single level.
- **Fix.** A round after the screening tests each pair of levels for ten drivers who have both (`query/src/audit/links.rs`). The regression is refused if anybody has two levels that such pairs do not join,
  or if under ten drivers, and some, have two trips.
- **Not chosen.** Demanding ten drivers or none of every pair would let one driver refuse any regression on many levels. Testing in the screening itself would count trips that `--thin drop` then leaves out.
- **Test.** `with_driver_effects_no_coefficient_is_a_few_drivers_own_gap`, in `jobs/audited_fits.rs`, and `the_one_driver_on_two_platforms`, in `checks/prying/overlaps.py`.
- **Cost.** One more pass over the trips, and a product for each driver and pair of levels.
- **What is left.** A number that varies within one driver alone, or two factors that change together for all drivers but one. Old drivers count too. An expected failure shows the first, on a real network.

## The others

| Leak | Outcome |
| --- | --- |
| sums to which new trips add nothing | fixed with [D7b](D7b-lone-bonus.md) |
| one median in two tables of a study | shown on a real network, by a test that is expected to fail. Withholding the second would itself say that they are equal. Only refusing all overlapping quantiles would stop it, and with it a median by city beside one by platform |
| a small pool's averages, and withdrawn trips | nothing was built. Both are differences of exact totals that the rules must give, as a large upload's average is (D11). An expected failure reads the average pay of 4,000 withdrawn trips to within 2%, on a real network |
| small counts | nothing was built. Exact counts by platform, and the reasons for refusals, are promised |
