# OP22. A node did not wait when a disk of its own was emptied under it

**Status:** fixed

**Found by.** A test of the operator's tools, on the fix of [OP11](OP11-emptied-while-running.md).

**How it showed.** Two members' files were moved to larger disks while they ran. Each started afresh on the old disk, and signed a receipt. The new mounts then hid those trips, and every question was refused.

**Cause.** A mount point was taken for a new, empty disk before the note that `data` had been emptied was looked at.

**Fix.** With that note, a node that was on a disk of its own waits until `data` has its owner's mark again.

**Not chosen.** Noting the device that was emptied. Its number can change at a reboot.

**Test.** `a_node_waits_at_a_disk_of_its_own_that_was_emptied_under_it_and_not_at_its_first_or_one_with_its_files` in `network/mistakes.rs`. The mark `data-is-mounted` stands in for a mount.

**Cost.** A volunteer who empties such a disk under a running node on purpose must delete the note, as with a plain folder ([P50](P50-emptied-data.md)).
