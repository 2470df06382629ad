# C14. One group of five can stop all draws in a network that has shrunk

**Status:** fixed

**Found by.** The review of the council at db05a7c.

**How it showed.** Four groups had slowly gone from 120 nodes to 40, under ten partitions. The fifth answered one muster with 50 nodes and fell silent. No draw followed in twenty epochs.

**Cause.** `State::seatable` counts a group up to its cap in every partition, and partitions never merge. The quorum falls only at a draw that is made.

**Fix.** In raising the quorum, a group counts for no more than its cap's part of what the others bring (`Census::dependable`). In meeting it, every
seatable node counts as before: with the limit on both, a group's leaving would lower the count of the largest one that stayed.

**Test.** `minorities::nor_in_a_network_that_has_shrunk_since_its_partitions_were_made`.

**Cost.** Where one group is far larger than the others in a network that has shrunk, the quorum is lower than it was. It is never lower than if that group
had stayed away. Several groups together can still raise it (K36).

**Second reader.** Checked, by reading, that the quorum can never be above the old one, and the case of a single group.
