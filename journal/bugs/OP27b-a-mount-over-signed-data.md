# OP27b. A mount hid what a node had signed for in a copied or moved `data`

**Status:** fixed

**Found by.** The fix of [OP27](OP27-whole-storage.md), which left it.

**How it showed.** Every node's `data` is copied, ten more trips are saved, and the copies are mounted in its place. The nodes restart on old disks, all alike, and the trips are gone.
Or two members of four move `data` away whole, start afresh, sign while a third is down, and then mount what they had moved.

**Cause.** A copy leaves no trace, and a move looks like a deletion, after which a node must start. The earlier fix looked only for ways to see them coming.

**Fix.** They need not be seen coming, since [the mount can be seen](../second-folder.md). A running node merges the covered folder into the disk. A stopped one finds that the new disk is behind, and waits until it has been unmounted, or accepted.
That covers a move beside a damaged manifest, a mount over one part, and a blank disk or an empty bind.

**What is not a mount.** Whoever deletes or overwrites a stopped node's files, or swaps its folder for a copy on the same disk, has given it an old or empty disk. That must start by itself (P94). A folder that was swapped out can be merged from `spare/data`.
Until the switch an earlier program signs, and counts no pulse.

**Tests.** `network/moving.rs` has both cases above. `node-core/src/storage/tests/second_folders.rs` has each part, running and stopped, and a crash at each call of a merge. `log/tests/merges.rs` and `store/src/tests/absorbing.rs` have the log and the store.
The expected failure had the node wait after a move, which nothing can tell from a deletion if it goes to another disk. The second network test takes its place.

**Cost.** Each signature for shares, and each rise of `vouched`, overwrites 40 bytes in about six files, unsynced. A merge reads back the disk's shares before the node starts. A stopped node no longer starts by itself on a stale copy, or a first blank disk, that is mounted over its `data`.

## What a test of this fix found

- **KD6.** `cp -a` brings marks and keys before segments. A node in its spare restarted at the first file, found `data` whole, and never saw the rest: with three members of four, jobs were refused until a restart. Only a node that had *waited* used to wait for `data` to stop growing. Now so does any that has a second folder.
- **KD5.** Moving to the spare deleted the pulse, to let a blank disk follow. Every older copy was then ahead. The pulse now stays, a blank disk is excused by the spare itself, and a merge counts as a signature.
- **KD1.** A blank disk over `seats` or `log` alone, or a copy from before a handoff, lacks parts that the manifest lists, so the node waited. A part that is still there under the mount is now not missed. One that was moved away still is.

Each has a test in `second_folders.rs`, and so has a handle that kept an unmounted disk busy.

**KD8** is only partly mended. A merge that found the disk full ended the node, named the wrong disk, and lost the handles. The node now keeps them, says where it lacks room, and tries again each 30 s. It does not serve meanwhile: on that disk alone it would have an old log,
which is the loss that this entry is about. Going back to the other folder until there is room would serve, and is not built.

A second test of these fixes found three more.

- **KE5, fixed.** A disk was tested for being stale only if nothing else lacked, and a copy from before a handoff lacks a seat. So `local start` accepted it, and on all four nodes 40 trips had no holder.
  Both are now said. `a_stale_disk_is_called_so_though_it_lacks_a_later_seat_too` failed without that.
  That first mend passed its test and not the case itself: the copy's only seat had been released, and so no mark was looked at. A part's first disk now also counts as stale if it lacks anything that is listed.
- **KE6, partly fixed.** Where `log` had a disk of its own, a copy of all `data` that was mounted under the running node was not merged. The node named only `log`, and after `accept-data` on all four a count gave 20 trips for 40.
  By KE5's mend it now says that the disk is stale, and how to mount it. It still does not merge: it lets go of its handles when any disk is unmounted. That has no test of its own.
- **KE4, open.** A node that waits for room keeps that disk busy, and exits if it is detached or covered, since the wait never looks at `data` again. It has no test, and no fix was tried.
