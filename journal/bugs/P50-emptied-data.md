# P50. A node whose `data` had been emptied stayed down until somebody came

**Status:** fixed

**Found by.** The check of the promises against the documents.

**How it showed.** After `rm -r data/*`, `node run` waited for ever for a disk that was never there.

**Cause.** An empty folder looks just like the mount point of a new disk that is late, and a late mount hides whatever the node has saved.

**What failed.** Starting after 30 s: three disks of four came later than that, and [hid 40 acknowledged trips](../failed-reads.md). No mark in the folder can tell the two apart,
since a volunteer who moves `data` to a new disk leaves just what one who empties it does. `/etc/fstab` knows nothing of mounts made by hand or for a container.

**Fix.** Hiding is harmful only at more than t members of a committee, since at fewer it is an old disk like any other. So after 30 s the node asks the network, as a client and without touching `data`.
It starts once the log grows without it, and 2t+1 other members of each of its committees say that they have shares (`node/src/mount/spared.rs`). Members that are late together keep each other waiting.
A node that has ever run on a disk of its own still waits for that disk.

**Test.** `a_node_whose_data_was_emptied_starts_by_itself_but_not_while_its_committee_lacks_a_quorum` in `crates/cli/tests/network/disks.rs`.

**Cost.** A node whose first mount comes after it has started counts among its committee's t old disks. With more than t members emptied or down, an emptied one still needs a person.
