# N13. One unreadable sector beside a sound copy kept a node down

**Status:** partly fixed

**Found by.** Reading `docs/log-files.md` against the promises.

**How it showed.** The node did not start until somebody deleted the file that it named.

**Cause.** A read that fails must never be taken for damage, since it may fail at every node alike and then pass. That rule was applied to each file, and not to each pair.

**Fix.** One copy of the snapshot, the blocks, the pledge or a council key will do, and both are written anew. The blocks' second file is not synced, so it may be short: the other file counts only if it reaches
what the node has vouched for.

**What failed.** Doing without an unreadable `vouched` if both files of blocks read. It matters just when those are short, and a test of the fix brought C31 back with one failed read. It has no copy, so it still stops the start.

**What is left.** A book with a sector that never reads cannot be opened, and its node keeps its blocks. Taking that for rot would let a passing failure at a whole committee count towards an amendment. That was not tried.

**Test.** `a_node_starts_whole_though_any_one_file_never_reads` and the one after it, in the log's `starts.rs`. Its `open_bugs` has the book.

**Cost.** None.
