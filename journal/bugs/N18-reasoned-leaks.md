# N18. The leaks that had only been reasoned

- **Status.** Three are fixed. The rest were shown on real networks, and are open, but for two factors that one driver parts. [Later links](../figures-over-drivers.md) closed that, and replaced those below.
- **Found by.** Reasoning, for "What remains" in `docs/privacy.md`.

## One driver's gap, under `| driver_id`

- **How it showed.** Twelve drivers used only Uber, twelve only Lyft, and one both. An approved `pay ~ platform | driver_id` gave the difference between that driver's two trips.
- **Cause.** Each atom had ten drivers, but a driver's own intercept takes up all that it has at a single level.
- **Fix.** A round after the screening tests each pair of levels for ten drivers who have both (`query/src/audit/links.rs`). The regression is refused if anybody has two levels that such pairs do not join,
  or if under ten drivers, and some, have two trips.
- **Not chosen.** Demanding ten drivers or none of every pair would let one driver refuse any regression on many levels. Testing in the screening itself would count trips that `--thin drop` then leaves out.
- **Test.** `with_driver_effects_no_coefficient_is_a_few_drivers_own_gap`, in `jobs/audited_fits.rs`, and `the_one_driver_on_two_platforms`, in `checks/prying/overlaps.py`.
- **Cost.** One more pass over the trips, and a product for each driver and pair of levels.
- **What is left.** Terms that change together for all drivers but one. Old drivers count too.

## One driver's slope, under `| driver_id`

- **How it showed.** Twelve drivers never had a surge, twelve always had, and one had a trip of each kind. On a real network, an approved `pay ~ surge_pct | driver_id` gave the difference in those two trips' pay, to the cent.
- **Cause.** The links were of factors alone.
- **Fix.** The response and each numeric column are links too. A driver weighs n Σx² − (Σx)² in one, which is zero just if its trips are alike in x. Ten drivers must have it, or none.
- **Test.** `with_driver_effects_no_slope_is_a_few_drivers_own`, and `the_one_driver_whose_surge_varies`, in the same files.
- **Cost.** That pass now works out each number, logarithms too, and squares it. Four ordinary fits of 1,800 trips had the same coefficients as before, and took 33 s in all against 31, in one run each on a busy machine.

## The others

| Leak | Outcome |
| --- | --- |
| sums to which new trips add nothing | fixed with [D7b](D7b-lone-bonus.md) |
| one median in two tables of a study | shown on a real network, by a test that is expected to fail. Withholding the second would itself say that they are equal. Only refusing all overlapping quantiles would stop it, and with it a median by city beside one by platform |

## Shown, and still open

Each was done on four nodes with the default rules, by an analyst with no accomplice. They are in `checks/prying/pseudonyms.py`, and `checks/tests/open_bugs/test_n18.py` is expected to fail for each.

The rules below were not built on shares. As for D11, each was tried by a script that knew the trips, and gave a real network only the uploads and questions that the rule allows. Each ran once.

| What was found | The rule that was tried | What came of it |
| --- | --- | --- |
| **A small pool.** Fifteen of twenty drivers sent fifty trips for each of fifty editions. The estimates of their averages had a correlation above 0.9 with the truth. | No sums until all twenty have uploaded again | Some have then uploaded more often than others, which the log shows. 36 answers gave a correlation of 0.82, and errors of 16%. One idle driver would stop all sums. |
| | No sums that, with the earlier ones, determine one driver's part | The twentieth answer did, so twenty drivers would get nineteen such answers in all. |
| **Withdrawn trips.** Ten drivers withdrew, one of them 4,000 trips. Two totals gave that driver's average within 2%. | No sums until ten times as many new trips have come | After 40,000, the driver's $7.99 was found as $8.07, where the others had $10.05. |
| **Counts.** Two counts by platform placed an upload of 1,000 trips. | Round counts to hundreds | Lyft went from 400 to 1,700, and Uber to 700. The sums of durations said the same with no count at all. |
| **Refusals.** The count of an unused platform was answered twice, and refused once a newcomer had one trip there. That reads the verdict alone, so naming no pairs would not help. | Refuse a question that reads only empty pairs too | The count of Uber and Lyft together turned from answered to refused just the same. Refusing whatever reads any empty pair would refuse every question without a `WHERE`. |
| **The median driver,** approved eleven times, gave one pseudonym's exact hourly pay. | Answer again only after ten drivers' first uploads | It stops that attack: the median moved in 13 of 15 editions, and was nobody's for more than two in a row. But a cooperative that has stopped growing would never get a second answer, so it was not kept. Reviewers remain the guard. |
| **Two factors** that only one driver parts, beside `\| driver_id`, gave the gap between its two trips to the cent. | The sum and the difference of each two levels must vary within ten drivers, or none | It passed a pool with two services on each platform, where the gap of $3.80 was still read. |
| | Link combinations of levels, and refuse any link that those of ten drivers do not span | That refuses the same pool. It also refuses platform and weekday for forty drivers with eight random trips each, which is answered now. A test that refuses only real leaks must find the direction in which fewest drivers vary, and we know no cheap way to do that on shares. |

**The rule of ten first uploads, tried again.** It does not close the leak either. On a real network with the default rules, 30 drivers began, and each of seven further editions had ten newcomers and half of the others.
One approved query listed 31 quantiles of drivers' rates. A value that recurs belongs to a driver who has not uploaded in between, and in one of four runs that left one pseudonym, rightly. So the rule makes the attack rarer, and costs a pool that has stopped growing every second answer. It is still not kept.
A first try in whole cents tied seven values in three runs, all wrongly, which I put down to two drivers having one rate. A finer rate, which any quantile may have, tied none wrongly.

**What gave nothing.** A driver withdrew one trip, beside nine who withdrew and sent theirs again. The next job waited, with none of its ten drivers, and the next answer differed by 359 trips.
No run showed a small count itself, since a pair with under 200 new trips is refused. Neither counts nor refusals gave an amount.

**Not run.** What a city's outer quantiles, or an approved regression's refusal, tell.
