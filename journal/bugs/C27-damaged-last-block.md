# C27. A damaged last block looks torn

**Status:** partly fixed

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

**What is left.** The same block damaged in both files, or in the first before the copy is on disk: after a power cut within about half a minute, or at the first start on a folder of bc11aa1.
A sound block after it is enough for the node to refuse the decree.

**Test.** `node/src/log/tests/starts.rs`, with an expected failure for what is left.

**Cost.** Blocks take twice the writes and the space until the next snapshot, which takes two more syncs. This was not timed.
