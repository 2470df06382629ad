# One wrong bit in a node's key, or in a council share

**How they were found.** Each of 32 kinds of file in a node's folder was damaged in six ways, at all four members of a stopped network. The nodes
were started, and the files were put back if no answer came.

**The identity key** is 64 hex digits with no checksum, so most flipped bits give another valid key. The node started as a stranger, found that it
kept no partition, and deleted `history-partition-0` before the roster turned it away. All four did. The charter has no checksum either.

The vouch is a signature over both, so a node now checks it before it opens its log. A checksum in the key's file would not have covered the folders that exist,
nor another node's key put there by mistake. A damaged vouch now stops a node too, where it used to start, but its group can give it another.

**The council's share** was in one file. One bit at two members of four stopped the log, since too few were left to deal it again. One bit in `bar` did the same
at all four, and not at two. Both files are now kept twice. The copy is written first, so that it is never the older one, which matters for a bar. The share had
also become readable by other users when it was moved onto `Dir::replace`, and no test had looked.

**An archive's metadata.** With 100 zeros after every council file at all four, the log stopped. An archive whose metadata was damaged would not open, so none of its
sound blocks was copied back. It is now opened without.

**A wrong guess.** Damage to every member's epoch key looked like a loss, with no answer in 55 s. It is a rescue, which took between 60 and 80 s.

**Left as it is.** If the last votes of all four members rot, the log waits for a decree. None of them can tell what it has signed.

That is UL14, with an expected failure in `council/tests/council/damage.rs`. A second copy of the journal was thought through, and not built. Left to the kernel, it may lag after a power cut, which is just when every member's file is damaged together, and a quorum that resumed from it could sign twice.
Synced, it doubles the syncs of every view. A note of the last vote alone is too little, since the members could then neither finish that view nor leave it.
