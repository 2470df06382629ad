# C25. An heir from a rival decree's log could give a batch another's seal key

**Status:** fixed

**Found by.** Somebody who attacked the later fixes to decrees, by reading.

**How it showed.** By reading, and then in a unit test. It was not staged on processes. Let a decree start from an earlier block than the one that outranks it, and let both logs that are dropped have split the partition.
The rival has given some kept batch's number to another batch. If neither of the two has a driver in the upper half, the rival's upper heir passes for a holder of the kept one. The batch would be put together
with its own rows and the other's key. Its answers would be right, but its seals would fail when it next had to be rescued.

**Cause.** An heir's sharing is told by its papers, and an empty half has none. The log bounds an heir's batches by what its own decree kept, which is too many for such a rival. And a batch took the key of the last range.

**Fix.** A batch takes its key only from a range that has some of its uploads, and so its papers.

**Test.** `a_half_that_has_nothing_of_a_batch_does_not_give_it_its_key` in `node/src/seat/contents.rs`.

**Cost.** None.

**Second reading.** It read the fix, and found nothing.
