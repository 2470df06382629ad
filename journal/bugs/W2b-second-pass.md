# W2b. Clustered errors take gigabytes when columns are nearly collinear

**Status:** open

**How it showed.** A regression on `year(started_at)` took 3.6 GB a node, and 247 MB on `I(year(started_at) - 2024)`, which has the same slopes.

**Cause.** Chunks are sized from `Regression::plausible_scores`, which has one mask a trip. The real second pass adds masks for each entangled column.
The later rounds of a quantile are guessed too.

**Fix.** None has been tried. Cut the second pass anew from its real loads.

**Test.** `lab/tests/jobs/effects.rs`, in `open_bugs`: it makes nine times the products that were planned.
