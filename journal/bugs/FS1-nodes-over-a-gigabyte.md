# FS1. Nodes passed 1 GB in a storm

**Status:** the causes that were found are fixed. The storm has not been run again at full size.

**Found by** the second run at full size, where 42 of 800 nodes passed 1 GB, nearly all in the partitions that were shortest of holders. The test of [LM4](LM1-LM4-slowness-taken-for-lying.md) tripled nodes' memory on one machine, to 777 MB.

**Cause.** Twenty members led at once, and had every sender deal. With one leader the same test stays at 232 MB. Four things let memory grow past the books. They were found by reading, and the old heap was not traced.

- A dealing rescue declared 16 copies of its part, whatever the committee. A receiver among 22 has up to 22, and the result.
- An attempt that failed kept the dealings that it had received, and took in any that came later. Nothing would ever read them.
- A dealer that had met one demand kept all its parcels, 30 MB for a part of 2, and they were not counted.
- What finished attempts keep was charged with no bound, and let go only after four timeouts, which lag stretches.

**Fix.** The declaration follows the committee. An attempt that has ended keeps no dealings. Parcels are counted. While finished attempts hold over 160 MB, the large ones of fellows' repairs go at once.
The simulator now fails any run in which an honest node's books pass 800 MB, and the checker any in which a node passes 1 GB.

**Test.** `what_the_parts_of_a_repair_leave_behind_is_bounded_however_fast_they_end` in `lab/tests/crowding.rs`.

In the simulator, a rescue among 22 that has every sender deal has 190 MB on a node's books at most, 151 of it for running attempts.

**Cost.** Beyond those 160 MB a dealer can no longer hand a parcel to a member that lags, so that one misses the load. Simulated nodes share a process, so there only what a node counts is judged.
