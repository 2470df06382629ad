# W2b. Clustered errors take gigabytes when columns are nearly collinear

**Status:** fixed

**Found by.** The review of answers at db05a7c.

**How it showed.** A regression on `year(started_at)` took 3.6 GB a node, and 247 MB on `I(year(started_at) - 2024)`, which has the same slopes.

**Cause.** Chunks were sized from `Regression::plausible_scores`, which has one mask a trip. The real second pass adds masks for each entangled column.

**Fix.** The second pass keeps nothing of the first, so it is cut anew for its real loads (`Round::limit`). A member holds a cut for each limit, and results by round and cut.

**Test.** `lab/tests/jobs/effects.rs`: `clustered_errors_make_no_attempt_too_large_though_columns_are_nearly_collinear` counts the products of each attempt. The expected failure, which
compares all products with the plan's, stays. `network/effects.rs`: `a_second_pass_that_is_cut_anew_counts_every_trip_once`.

**Cost.** More chunks in such a pass. A member keeps its list of the version's batches until the job ends.

**Its weight.** The masks for entangled columns are gone with the mend of [K14](W4-W5-K14-rounded-fits.md#standard-errors-k14), and a column that one trip can make long is planned as long.
`clustered_errors_cost_what_was_planned_though_columns_are_nearly_collinear` saw 8.9 times the planned products before.

**Quantiles that lie far apart.** A median by 6,144 cells, made to lie in 32 octaves, took 2.6 GB, since later rounds were cut for leading digits that are low. A round that would take over three times its room is now cut anew too,
and so are those after it. Such a round is held to the bound of [H1](H1-kept-sums.md) again, with its real chunks, and the home refuses the job there if it does not fit. What was opened until then is in the log.
The tests are `quantiles_that_lie_far_apart_get_smaller_chunks_or_a_refusal_and_the_main_job_neither` in the engine, and `medians_that_lie_far_apart_are_found_exactly_in_rounds_that_are_cut_anew` in `network/effects.rs`.
A new cut repeats the earlier rounds' comparisons, and is not in the job's weight.
On four nodes, the median of a product by 256 cities and 24 hours, in 24 octaves, took 2,418 MB a node before and 826 MB after, and about twice as long on busy cores. The refusal has since been run on four nodes: 512 cities, 24 hours and 110,592 trips were admitted, and refused with the reason after eleven rounds, at under 1 GB a node. The next job ran.

**Second reader.** Found medians over 37 octaves exact, and that the refusal could wait for ever for a milestone that is too long for the log. That was mended.
