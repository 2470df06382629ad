# LG12. A restart stops the log of a stranded network

**Status:** fixed

**Found by.** A test of the fix for [C1b](C1b-receipts-of-a-stranded-network.md), which caused it.

**How it showed.** Three of the only committee's four members died, and then one councillor of four. Another restarted, and never voted. `exclude --lost` timed out.

**Cause.** A councillor that starts from its disk asks every committee for its height. `are_enough` does without one that is gone only if the whole council answers. A new committee used to sit within seconds, and now the dead one keeps its seat.

**Fix.** For a committee that the log has found gone, 2t+1 members of its incoming successor will do. Undoing C1b's fix would have lost acknowledged trips.

**Why it is safe.** The worry was that the old committee has come back and given receipts in blocks which the restarting member does not know. A quorum made those blocks, and the member has heard a quorum, so f+1 of those whom it has heard had them.
All of those must lie or have old disks, which is more than f faults and is [K47](C5-K47-old-council-disks.md)'s case. And 2t+1 members of the successor must have missed the blocks too.

**Test.** `the_log_of_a_stranded_network_outlives_a_restart_beside_a_dead_councillor` in `network/decrees.rs`, which was the expected failure. It now waits for the usual 180 s, where 30 were enough to show a stall.

**Cost.** With f+1 old disks at the council, a returned committee's receipts are guarded by its successor and no longer by the last f councillors.
