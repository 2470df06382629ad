# R2. Stuffed blocks could leave starved nodes behind without bound

**Status:** partly fixed

**How it showed.** The lab's `stuffer` made blocks of forgeries faster than 14 nodes on two cores could check them, and uploads took over 180 s.

**Cause.** The engine never waited for its node.

**Fix.** A member votes for no entries while more than 24 final blocks wait for its node. So the log goes at the pace of a quorum's nodes.

**Test.** `council/tests/council.rs`, `the_log_takes_no_more_entries_while_its_members_nodes_are_far_behind`. The slow `liars::through_handoffs::stuffer`, with 7 nodes and two stuffers on two cores, now passes in three minutes.

**Cost.** While more than f members' nodes are that far behind, entries wait. A node without a seat that is slower than all those can still fall behind, and then jumps to a snapshot.

**Second reading.** The first fix counted blocks that were not final, so 24 of those in a row would have stopped the log for good. Found by reading.

The backlog at first counted blocks that were not final, and 24 of those in a row would have stopped the log for good. `blocks_that_are_not_final_yet_are_no_backlog`, in `council/src/chain.rs`, fails on that rule.

**What is left.** With one stuffer on a council of four, and 14 nodes on three cores, nodes without a seat jumped to a snapshot 156 times, and a census took over 180 s. Nothing was lost.
The log goes at the members' pace, and nothing bounds how often one leader's blocks are full: `open_bugs` in `council/src/chain.rs`.
