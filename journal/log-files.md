# The log's files under faults that strike every node

## The problem

The log's files were written on one belief: all that is in them can be had from other nodes. So any error meant "cut here, and fetch".
That holds for one bad disk, and fails for a bad package, a wrong owner after a restore, or a restart for an upgrade.

Eight faults were injected into all four members of a committee of bc11aa1, through a preloaded library, each beside a control.

| Fault | What happened | Why |
| --- | --- | --- |
| no right to read `pledge` | an answer counted 120 of 160 acknowledged trips | it was taken for no pledge |
| no right to read `snapshot`, then a decree | 120 of 123 | it was taken for none, and the blocks were then emptied |
| the same, long after a decree | all lost | the old decree was obeyed again, and cut every book |
| one bit in another record at each member | all lost | the book was cut at the frame |
| one `ENOMEM` | all lost | it was cut at any error |
| `ENOSPC` on the books | all lost | the error was ignored, and the blocks went |
| one failed sync, then a reboot | all lost | it only synced again, and Linux had marked the pages clean |
| one bit in each last copy of a volume | old jobs gone | a volume with a hole was deleted as spare |

## A damaged record at a start

Skipping the frame is the easy half. A proof needs every leaf, so four books with four different holes can prove nothing to each other.

| Option | Outcome |
| --- | --- |
| Try every bit until the checksum fits | Not built. It hashes 8n² bytes, which is 80 GB for a record of 100 kB, and does nothing for a sector. |
| A second file of leaves and offsets, as TigerBeetle keeps headers apart | Not built. Folders of bc11aa1 have none at the very restart that matters, so another way is needed beside it. |
| Frames that carry their index | Not built. It is a new format, and old books would still need the old way. |
| Ask for the record without its proof | **Chosen.** The frame's checksum says which reply is right, so one copy is enough. Where that is gone too, t+1 members of a committee must agree. |

A value in Borsh tells its own length, so a damaged length is mended with no help. A damaged checksum is too, if 24 of its 32 bytes are right.
The first idea there was to take a fetched record that equals the frame's body. A liar who guesses the flipped bit would pass that test.

A blank sector hides how many frames it held. Searching byte by byte for the next frame was rejected for books: it gives no index, and a question
can hold bytes that look like a frame. The book just ends there for now. Fetched records overwrite the stretch exactly, and the rest is then read on.
Blocks do get the search, since each has its height and its certificate.

## Writes and syncs

A record stays in memory until a sync has succeeded after its write, and no snapshot is saved before that. Syncs of books take turns, since the kernel
tells only one caller of an error.

The first design held snapshots back for records beyond a gap too. A gap that nobody can fill would then have stopped them for good, and deeds and the
erasure of old terms with them. Those records go to a second file instead. Another plan was to stop the node when 4 MB were unwritten. It only notes
the index, since the blocks still have them.

## A decree cuts once

The plan was a file that records the era. It would be one more thing to damage, and old folders lack it. But the log already skips a billion positions at a
decree, so a record's position tells its era. Books now lose exactly the skipped positions, whenever they come upon them. That can be repeated, and also
catches dropped records behind a damaged stretch. Only after a rival decree, which may have used the same positions, is everything later cut.

## The snapshot and the pledge

One bit in each node's snapshot left nobody with the state, and a bit in a pledge silently changed the promise. Each now has a second copy with a checksum.
The first file is as it was, so bc11aa1 can still run on the folder. That doubles the bytes written for a snapshot. Keeping the previous snapshot and its
blocks would cost none, but leaves no fallback just after a jump or a decree.

A wrong guess: at first the second copy bound a node whose `pledge` was gone. The manual tells a volunteer to delete that file when a decree is given up.

A pledge of bc11aa1 has neither checksum nor signature, so a second reader went through its fields. A node takes blocks by the pledge's height and vouches by its position, so either
makes up for the other, and with a wrong `ended` it takes none. Only the decree's own era could free the node, by falling below the present one, which takes an earlier decree. It then also
falls below `ended`, and is now refused. A test flips every bit. The copy was also written only with the next pledge, and is now written at the start.

The blocks got [a copy too](bugs/C27-damaged-last-block.md).

## Found by reading the rest

- If a trimmed book could not be opened again, later records went to the deleted file.
- A failed `exists` let a split's parent book go before its heirs had it.
- A failed listing told a leaver that it kept no volume.
- A reader that met a failed read slept until the next new record, if a scrub was first to read it again.
- A snapshot that the disk refused was not tried again while the log stood still.
- A book that contradicted the state was emptied. It is set aside.

## Costs

A leaver that has part of a volume which nobody has whole is never told that it may go. The tests are in `node/src/log/tests`, `network/log_files.rs` and
`network/volumes.rs`.
