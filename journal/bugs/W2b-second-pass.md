# W2b. Clustered errors take gigabytes when columns are nearly collinear

**Status:** partly fixed

**How it showed.** A regression on `year(started_at)` took 3.6 GB a node, and 247 MB on `I(year(started_at) - 2024)`, which has the same slopes.

**Cause.** Chunks were sized from `Regression::plausible_scores`, which has one mask a trip. The real second pass adds masks for each entangled column.

**Fix.** The second pass keeps nothing of the first, so it is cut anew for its real loads (`Round::limit`). A member holds a cut for each limit, and results by round and cut.

**Test.** `lab/tests/jobs/effects.rs`: `clustered_errors_make_no_attempt_too_large_though_columns_are_nearly_collinear` counts the products of each attempt. The expected failure, which
compares all products with the plan's, stays. `network/effects.rs`: `a_second_pass_that_is_cut_anew_counts_every_trip_once`.

**Cost.** More chunks in such a pass. A member keeps its list of the version's batches until the job ends.

**Still open.** Such a job's weight and `--explain` are too low. The chunks of a quantile's later rounds are still sized for leading digits that are low: a median by 6,144 cells,
made to lie in 32 octaves, took 2.6 GB. `lab/tests/jobs/effects.rs`, `open_bugs`, shows the first; the second has no test yet.
