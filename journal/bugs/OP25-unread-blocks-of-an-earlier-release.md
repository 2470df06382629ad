# OP25. At its first start, a node replaced the first release's blocks that it could not read

**Status:** fixed. It never was in a release.

**Found by.** A test of upgrades, on the fix of [N13](N13-one-unreadable-copy.md).

**How it showed.** A network of the first release had lost its council. At the new program's first start, `blocks` did not open for five seconds at any node. Each replaced it with an empty file, and a decree then dropped acknowledged trips in silence.

**Cause.** The other copy of the blocks counts if it reaches what the node has vouched for. The first release has neither that copy nor `vouched`, so an empty file reached a mark of 0.

**Fix.** Both files must read if the mark is lost, or the folder's format is still an earlier release's, whose program raises no mark. A start that fails no longer leaves a mark of 0 for the next.

**Test.** `blocks_that_cannot_be_read_are_left_alone_if_nothing_says_how_far_the_node_has_vouched` in the log's `starts.rs`.

**Cost.** Until the switch, one unreadable file of blocks keeps a node down, as it did under the earlier programs.
