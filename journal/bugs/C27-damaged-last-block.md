# C27. A damaged last block looks torn

**Status:** fixed

**Found by.** Reading the log's files for [faults that strike every node](../log-files.md).

**How it showed.** One bit is flipped in the last frame of `blocks`. The node starts a block lower, and pledges itself to a decree from there. If its fellows do so too and the council is lost, receipts are void.

**Cause.** Nothing on disk says that a frame was ever synced, and a torn one must be cut.

**Fix.** Each block is also appended to `blocks.copy`, and a start takes the sound blocks of both.

| Option | Outcome |
| --- | --- |
| Call a frame of whole length damaged unless it ends in zeros | Not built. It misses a blank last sector and a shortened file, and a power cut can tear a frame in the middle. It also only detects: the groups would have to decree with `--unpledged`, and the block is lost all the same. |
| A mark after each sync | Not built. It too only detects, and mostly shares the block's sector. |
| The last block twice in one file | Not built. A small block shares a sector with its twin. |
| A second file, synced | Not built. Every receipt would wait for two syncs. |
| A second file, left to the kernel | **Chosen.** It gives the block back, after a flipped bit, a blank stretch or an emptied file. |

That left the same block damaged in both files, or in the first before the copy is on disk.

**Second fix.** The objections to a mark fall if it has a file of its own, and is written only when it matters. Before a node vouches for a position, it writes that to `vouched`, and syncs it. After a restart it pledges itself to no decree
that starts below. Detecting is enough: any node that has the block can give it back, and if none has, the groups must decree with `--unpledged`, so that every later answer declares the loss.

Two other ways were thought through, and not built. A mark of the last block's height could reach the disk before an empty block does, and a node would then refuse sound decrees after a plain power cut.
Writing the copy only after the first file's sync would make any trace in it a proof, but misses files that are cut short, and the doubt would need a file anyway to outlast the next start.

**Third fix.** A folder of an earlier release has no mark, and nor has one that lost both copies. It stayed unguarded until its next vouch. Such a start now sets the mark to all that the node has.

**Fourth fix.** That left both files and both [copies](N13-one-unreadable-copy.md) of the mark losing the block between two starts. This entry said that such a disk is the same as one that never had the block. That was wrong:
from rules 3 on, such a disk has a sound mark. So a node that has some log, no mark, and a file of blocks that is empty or ends in damage knows that it cannot tell. It pledges itself to no decree until it has a block that was made since
(`log/doubt.rs`). If over t members of a committee are in that state, the groups need `--unpledged`, and the answers declare it.

| Option | Why not |
| --- | --- |
| Doubt whenever the mark is lost | It would also cover a clean cut. But one slip that deletes `vouched*` everywhere would cost a decree all its pledges, though nothing was lost. |
| A third copy of the mark, beside the keys | A third sync for each receipt. And members with old or empty disks would refuse to pledge for the sake of a block that nobody acknowledged, which a decree with t more silent cannot afford. |

**Fifth fix.** That left a lost mark beside files that are cut exactly between two blocks, or emptied before there is a snapshot. The first option above was built after all, by deleting the test for damage: a node that has run, and has no mark, doubts.
The objection weighed a loss that nobody is told of against a decree that must say `--unpledged`. And the second takes the slip at over t members *and* the loss of the council before one more block, since a new block ends the doubt.

A log that is deleted whole, or put back from a copy with its mark, is an empty or old disk, and counts among the t. So does one that lost a block before the switch to rules 3.

**Test.** `node-core/src/log/tests/starts.rs` has four harms to both files, with and without a vouch. With the mark lost it has the clean cut too, which was the expected failure, and emptied files without a snapshot.
The test of a mark that is made again now deletes `doubt` first, so that it still shows the mark alone.

**Cost.** Blocks take twice the writes and the space until the next snapshot, which takes two more syncs. A receipt waits for one more sync, of 48 bytes in place, which all receipts of that block share. Neither was timed.
