# K9. A merge on a nearly full disk could fail a batch

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** A merge borrows up to 256 MB for its second copy. A batch that was staged meanwhile found the disk full, and its uploads were refused.

**Cause.** Nothing put a batch before a merge.

**Fix.** A batch that finds the disk full waits for the merges under way in any of the process's stores, keeps new ones back, and is written again.

**Test.** `a_batch_is_not_refused_for_the_room_that_a_merge_has_borrowed` in `crates/store`.

**Cost.** On a disk that is truly full, each batch is tried twice.

**Second reader.** Looked for a deadlock, and found none.
