# P50. A node whose `data` had been emptied stays down until somebody came

**Status:** fixed for a `data` that is wholly empty. One that has lost a part still waits

**Found by.** The check of the promises against the documents.

**How it showed.** After `rm -r data/*`, `node run` waited for ever for a disk that was never there.

**Cause.** An empty folder looks just like the mount point of a new disk that is late, and a late mount hides whatever the node has saved.

**What failed.** Starting after 30 s: three disks of four came later than that, and [hid 40 acknowledged trips](../failed-reads.md). No mark in the folder can tell the two apart,
since a volunteer who moves `data` to a new disk leaves just what one who empties it does. `/etc/fstab` knows nothing of mounts made by hand or for a container.

Then, since hiding harms only at more than t members, the node asked the network, and started once 2t+1 other members of each of its committees had shares. A test of late disks broke that in two ways.
Nodes in reserve have no committee, so any number start together and are drawn later. And members that are late one after another vouch for each other. Three of four then hid every trip of a partition. That is worse than a node that waits, so it was undone.

**Fix.** The node runs in a [second folder](../second-folder.md), `spare/data`, which no mount at `data` hides and no copy into `data` overwrites. It merges that into `data` once anything whole is there, or on `accept-data`.
A backup that has dropped an empty `seats` or `council` is now whole too, since the manifest lists nothing in those.

**What is left.** A `data` that has lost one part waits. In an empty spare the node would disown the parts that it still has. Copying those there would double them, and leave shares in `data` that no Release erases.
Making the part again in place is safe from a mount now, but not from `cp -a DISK/seats data/`, which puts the old store's key over the new one's.

**`local start`.** It gave up whatever a node lacked, unasked. It now refuses, with exit code 3, a disk that is unmounted or stale. It still starts a node whose parts are simply gone, with a warning, since it is documented to start nodes "from whatever their folders hold", and programs that injure a trial network rely on that.
That could hide a node which wrongly waits after a crash, so the network tests' `kill` now asserts that a node which was whole is whole afterwards.

**Tests.** `a_node_whose_data_was_emptied_starts_by_itself_…` and `a_backup_that_has_dropped_empty_folders_is_whole` in `node-core/src/storage/tests/second_folders.rs`, and `members_whose_data_is_empty_serve_beside_it_…` and `local_start_gives_nothing_up_…` in `network/moving.rs`. The expected failure is in `storage/tests.rs`.

**Tests that changed.** Two in `storage/tests.rs` and one of the doctor held that a node waits at an empty `data`. They now hold that it keeps out of it.

**Cost.** Three seconds at each such start. Until somebody fills, deletes or accepts `data`, the shares are on the disk of the keys, which may be the smaller one.
