# Two folders that a node has signed in

**The problem.** A node cannot see that `data` has been copied, nor tell a move from a deletion, nor an emptied folder from a mount point. It signed on, and a later mount hid that ([OP27b](bugs/OP27b-a-mount-over-signed-data.md)), or it waited for a person ([P50](bugs/P50-emptied-data.md)).
A merge had been turned down unbuilt, since "stores, logs and votes would each need one". They do, and they came to about 200 lines.

## Reaching what a mount covers

| Option | Outcome |
| --- | --- |
| Always run in a second folder after a deletion | Not built. It does nothing for a copy, and `data` would no longer be where the files are after the most common repair. |
| Make `data` a link to the true folder | Not built. A mount follows the link. |
| A hard link to every file, beside the keys | Not built. It alone would serve a stopped node too, and the count of links tells hidden from deleted. But every rename and erasure would need its twin, a link changes the stamps by which the log watches its files, and it fails once `data` has a disk of its own. |
| Rename the covered folder's parts out from under the mount, by its handle | Not built. It fails across file systems, and would gut a folder that a person has only moved. |
| **Keep the handles open through `exec`, and read by `/proc/self/fd`** | Chosen. The node holds every part open already. |

A stopped node has no handle. So it must at least know that something is hidden. A hard link to one file would show that the old folder lives, but also when a person has swapped in a backup on purpose, and that must start.
So the rule is narrower: a part is on a *mount* that is not on record, and its mark's count of signatures is behind the one beside the keys. A count that rose each second was thought of first. It would call a copy stale that lacks nothing, and miss a signature in the last second.
The cure is the running node's: unmount, let it start, mount again.

## An empty `data`

With mounts made harmless, a node could start in it. That was not built, since files also come back by `cp`, and the old store's key would overwrite the new one's. So it runs in `spare/data`, and the same merge ends that.

## The merge

The other folder is always the one that the node ran on last, but it may have begun empty. So neither side can simply win.

| Part | Rule | Why |
| --- | --- | --- |
| a store | every sound sharing that does not read back here is written anew, staged ones too | the two may have different keys. The seat forgets those that the log has replaced, as on any old disk |
| the log | the later state, with its mark | |
| its books | gaps are filled from the other side | a fresh node may lack early records that only the old disk has |
| a term | the other side's whole, if it has a share | two journals cannot be joined, and the later stands for the earlier |
| anything else | files that are missing are copied | fragments, deeds and bids check themselves |

A merge can be repeated, and the disk goes on record only after it. So a crash amid it leaves a node that merges again, or waits at a stale disk. The spare is erased afterwards. A covered folder is not, since the node cannot tell it from one that a person has moved and wants to keep.
