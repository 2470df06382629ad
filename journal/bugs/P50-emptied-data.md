# P50. A node whose `data` had been emptied stays down until somebody came

**Status:** open

**Found by.** The check of the promises against the documents.

**How it showed.** After `rm -r data/*`, `node run` waited for ever for a disk that was never there.

**Cause.** An empty folder looks just like the mount point of a new disk that is late, and a late mount hides whatever the node has saved.

**What failed.** Starting after 30 s: three disks of four came later than that, and [hid 40 acknowledged trips](../failed-reads.md). No mark in the folder can tell the two apart,
since a volunteer who moves `data` to a new disk leaves just what one who empties it does. `/etc/fstab` knows nothing of mounts made by hand or for a container.

Then, since hiding harms only at more than t members, the node asked the network, and started once 2t+1 other members of each of its committees had shares. A test of late disks broke that in two ways.
Nodes in reserve have no committee, so any number start together and are drawn later. And members that are late one after another vouch for each other. Three of four then hid every trip of a partition. That is worse than a node that waits, so it was undone.

**Left to try.** Starting in a second folder that no mount at `data` hides. The node would then have two, either of which may hold shares. [OP27](OP27-whole-storage.md) says why that was not built, and has the node wait for any missing part.

**Test.** `open_bugs` in `node-core/src/storage/tests.rs`.
