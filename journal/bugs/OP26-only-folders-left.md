# OP26. A node started on a `data` that had only empty folders left

**Status:** fixed

**Found by.** A test of the operator's tools.

**How it showed.** Two stopped members' files were moved to new disks, as `rsync --remove-source-files` does. They were started before those were mounted, and signed a receipt. The mounts then hid its trips.

**Cause.** A folder called `log` or `seats` was enough to pass for the node's own. An empty `log` was also how a start noted that it had accepted a deleted `data`.

**Fix.** It takes a file in one of them. A start that begins afresh leaves the file `begun-afresh`.

**Test.** `folders_whose_files_have_all_been_moved_away_may_be_waiting_for_a_disk_too` in `node/src/mount.rs`.

**Cost.** One more way to empty `data` that needs a person ([P50](P50-emptied-data.md)).

**The simulator** then failed `siege` and `failing-disks`. It makes a wiped founder's folders in the node's stead, so the node found only empty ones, and waited. It now leaves the node's mark as well.
