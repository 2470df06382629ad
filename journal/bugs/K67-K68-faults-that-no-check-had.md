# K67, K68. No fault test had the default rules, and many faults were in none

**Status:** fixed, but for what [the checks](../../docs/reference/promises.md#what-no-check-holds) still leave out

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** By reading. Held jobs, waiting exclusions and the giving up of lost batches had never met a fault (K67). Nor had any check wrong clocks, a decree under load or two kinds of liar at once (K68).

**Cause.** The checker founded its networks without reviewers or a version gap, so that every question was answered at once.

**Fix.** The ordeal has the default rules, and `make check-cases` gives up lost batches under them, amid kills. The checkers now have wrong clocks, decrees with nodes away, two kinds of liar at once, committees of 22, links of 20 Mbit/s,
a storm of 100 nodes, a bound on memory, and a handoff in every epoch. `power-cuts` drops unsynced writes, and `full-size` has a partition's 730,000 trips.

**Tests.** Those. [docs/reliability.md](../earlier-checks.md) says which were seen to catch a bug. `power-cuts` catches a store that never syncs.

**Cost.** None to the system. Some need root.
