# N13. One unreadable sector beside a sound copy kept a node down

**Status:** fixed

**Found by.** Reading `docs/log-files.md` against the promises.

**How it showed.** The node did not start until somebody deleted the file that it named.

**Cause.** A read that fails must never be taken for damage, since it may fail at every node alike and then pass. That rule was applied to each file, and not to each pair.

**Fix.** One copy of the snapshot, the blocks, the pledge or a council key will do, and both are written anew. The blocks' second file is not synced, so it may be short: the other file counts only if it reaches
what the node has vouched for.

**What failed.** Doing without an unreadable `vouched` if both files of blocks read. It matters just when those are short, and a test of the fix brought C31 back with one failed read.

**Second fix.** `vouched` has a copy, and both are synced before the node vouches. A test of this fix found that a copy which did not open still stopped the start, so that is replaced too.

**Third fix.** That test also found that a copy which took no writes stopped the node's receipts. A new file now takes its place, written and synced under another name first.

A book with a sector that never reads could not be opened, and its node kept all later blocks. Taking that for rot would let a passing failure at a whole committee count towards an amendment.
So the node fetches the whole book, with proofs, into a new file, and only then sets the old one aside (`log/reprints.rs`). If the failure has struck every copy, nobody proves anything and nothing changes.

**Test.** In the log's `starts.rs`: `a_node_starts_whole_though_any_one_file_never_reads` and the one after it, two for `vouched`, and two for the book. For a while the book's had only a file that does not open, where the expected failure before it had one that does not read. It now has both, and checks that the blocks go. `a_book_and_a_copy_of_vouched_that_never_open_are_replaced` is in `network/log_files.rs`.

**Cost.** The receipts of a block wait for one more sync, of 48 bytes in place. It was not timed. A node vouches for nothing while either copy can be neither written nor replaced, or the stale one could later stand in for the other.
