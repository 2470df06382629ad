# K2. The log stops when f+1 council disks are lost, and a member that was wiped with them could not pledge

**Status:** the second is fixed. For the first, no fix is possible within the council.

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** The council was wiped, and one member of the committee too. With a second member away, `recover` failed for good: the wiped one had no log, and so gave no pledge.

**Cause.** A node with an empty `data` knows only the charter and its `hints`, and those named only the council. All whom it could ask were as empty as itself.

**Fix.** The hints also name the members of its own committees. A decree needs 2t+1 of those to be up anyway.

**Why the log must stop.** Suppose that 2f members could go on without the other f+1. They cannot tell lost disks from a cut link, so f honest members and f liars could go on too, while the same liars
and the other f+1 honest members make a quorum. That is two logs with no more than f faults. Nor can the key be had again: any copy from which 2f members could restore it would let them sign alone. So somebody
outside the council must say that it is lost, and that is a decree. It loses nothing that was acknowledged. The forecast for needing one is 1% a year, and a larger council makes it rarer.

A second reader could not refute this. The committees could take the groups' place, since their pledges keep what was acknowledged. But that is still a decree, and a stall of the council would then be enough for any nodes to replace it.

**Test.** `decrees::a_member_that_is_wiped_with_the_council_gets_the_log_from_its_fellows_and_pledges`. `open_bugs` in `council/tests/council.rs` shows the stop.

**Cost.** The hints are written again at each handoff.

**Seen on the way.** Recent questions and answers were asked only of the council and of two upstreams. After a decree of wiped members, `export` waited two minutes for other upstreams. Every node is now asked in the end.
