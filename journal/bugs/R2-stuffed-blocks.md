# R2. Stuffed blocks could leave starved nodes behind without bound

**Status:** fixed

**How it showed.** The lab's `stuffer` made blocks of forgeries faster than 14 nodes on two cores could check them, and uploads took over 180 s.

**Cause.** The engine never waited for its node.

**Fix.** A member votes for no block with entries that is more than 24 beyond those that its node has been handed. So the log goes at the pace of a quorum's nodes.

**Test.** `council/tests/council.rs`, `the_log_takes_no_more_entries_while_its_members_nodes_are_far_behind`.

**Cost.** While more than f members' nodes are that far behind, entries wait. A node without a seat that is slower than all those can still fall behind, and then jumps to a snapshot.
