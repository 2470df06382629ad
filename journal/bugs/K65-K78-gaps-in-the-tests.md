# K65 to K69, K71 to K76, K78. Tests that prove less than they seem to

**Status:** partly fixed

**Mended.**

- K65: 35 slow tests were ignored and in no make target. They are now `make check-slow`. Their first run found R2 again, and Q3.
- K67: the ordeal has the default rules, and `make check-cases` gives up lost batches under them, amid kills.
- K68: the checkers now have wrong clocks, decrees with nodes away, two kinds of liar at once, committees of 22, links of 20 Mbit/s, a storm of 100 nodes, a bound on memory, and a handoff in every epoch.
  `docs/reliability.md` says which of those were seen to catch a bug. `power-cuts` drops unsynced writes, and catches a store that never syncs. `full-size` has a partition's 730,000 trips. Both passed.
- K74: the test of a restarted member retried until a baton came in time. It now restarts the member once, after the others have summed the round, and that member must be handed every chunk.
  That would pass a baton that always came late, so `a_restarted_member_is_handed_every_chunk_before_it_sums_any` in `world.rs` does the same in virtual time, and allows it a second. It fails on a baton that is held back.
- K75: the test of a conductor who keeps a batch with invalid uploads passed with every guard removed, since three times in four an honest member's turn came first. Its liar is now the member that comes first.
  It fails without both the node's rule and the worker's limits on deferring, and passes with either.
- K76: [calls are fuzzed, and bugs were planted under each fuzzer](K76-trials-miss-planted-bugs.md).
- K72: the forecast counted a whole race, with the vacancies of a handoff that has carried on, for every departure. But a handoff that is started over has just one vacancy behind it, and those that carry on take in several departures.
  Lost quorums and partitions are now 1.10 and 1.48 times their simulation, where they were 1.29 and 3.11, so the first bounds of 1.1 and 1.6 hold again. The usual figures barely move.
- K73: a simulated power cut missed two syncs, since later ones covered for them. A test in `keyring.rs` now sees which files are synced, and fails without that of the epoch keys' folder.
  The simulator checks a member's records at the moment when it signs for a handover: without their sync, seven of `blackout`'s eight seeds fail.

**Open.**

- K66: no one commit has passed all of `make check`, the hour and the planted bugs. `docs/reliability.md` has each part's last run, and `open_bugs/test_k66.py` reads that table.
- K75: a handoff that carries on past halfway, the month of exclusions, a job's deadline and the attacks on seats are tested on the ledger's rules alone, and the three attacks on loads on a store alone.
- K78: the container has [never been built](K78-packages.md).

**Planted.** If a waiting offer keeps its parcel open, the member takes 731 MB, and `offers_that_wait_hold_no_more_than_they_have_sent` (K75) fails.

The simulator's `growth` took a withdrawal to cover its driver's later uploads too, and then had only drivers withdraw who sent no more. Its check now counts later uploads, and those drivers come back.
