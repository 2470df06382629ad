# LG12. A restart stops the log of a stranded network

**Status:** open

**Found by.** A test of the fix for [C1b](C1b-receipts-of-a-stranded-network.md), which caused it.

**How it showed.** Three of the only committee's four members died, and then one councillor of four. Another restarted, and never voted. `exclude --lost` timed out.

**Cause.** A councillor that starts from its disk asks every committee for its height. `are_enough` does without one that is gone only if the whole council answers. A new committee used to sit within seconds, and now the dead one keeps its seat.

**Not chosen.** Undoing C1b's fix, since that lost acknowledged trips. Hearing 2t+1 of the incoming committee instead is unbuilt. It would end the stall, but the old committee may have come back and given receipts while those were away,
and old disks at the council could then drop them. That needs weighing against K47.

**Test.** `the_log_of_a_stranded_network_outlives_a_restart_beside_a_dead_councillor` in `network/decrees.rs` is expected to fail.
