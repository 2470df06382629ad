# S1. A power cut just after a split lost both halves

**Status:** fixed

**Found by.** The review of saving and splitting at db05a7c.

**How it showed.** Every node lost power in the seconds after a split. All disks were intact and `status` showed four holders of each
half, but no seat could read its history again.

**Cause.** Each node copied the book of the committee's re-sharings for each half, and deleted the original at once. The copies were not
synced, and a copy that had failed was not noticed. The blocks that the records came from were behind a snapshot by then.

**Fix.** `Histories::keep_only` keeps a book that was forked until each heir has all that they have in common, and has been synced. That
covers the upper half's copy of the batches' records too. The sync before a snapshot now includes the books' names.

**Test.** `receipts_outlive_a_power_cut_at_every_node_just_after_a_split` in `crates/lab/tests/world.rs`. Without the fix 5 of its first
24 seeds fail.

**Cost.** A few syncs at each split, and one more for each snapshot that follows new records.

**Second reader.** Read it against partial copies, restarts, and appends during the sweep, and found nothing.

**Its class.** Every other deletion was read. An estate, a merge's inputs, a trimmed book, an old volume, a released seat and a past term each go only after
their copies are synced. Petitions, a decree's drafts and exhibits are replaced without a sync, and can be made again.
