# OP27. A node signed on what was left of `data`, and a late mount hid the trips

**Status:** fixed. The moves that leave no trace (below) were [mended later](OP27b-a-mount-over-signed-data.md)

**Found by.** A test of operators' steps, on the fix of [OP26](OP26-only-folders-left.md).

**How it showed.** Two of four members moved their folders to new disks, and left `owner-*`. They started afresh, and signed for 100 trips while a third was down. Once the disks were mounted, `count(*)` had no answer.
A running node did the same when `log` went six seconds before `seats`: it restarted in between, made a new `log`, and so had files of its own when `seats` went.

**Cause.** A start made whatever was missing, unless one of seven guesses said that a disk might be coming. Each was about one way of moving files
([OP11](OP11-emptied-while-running.md), [OP16](OP16-deleted-seat.md), [OP21](OP21-late-disk-under-the-previous-program.md), [OP22](OP22-own-disk-emptied.md), OP26).
None could be right, since `rm -r data/seats` and `mv data/seats DISK` leave the same bytes, and the node wanted to carry on after the first.

**Fix.** A node never makes a missing part again. `data/manifest` lists the parts: the log, each term, each seat and its store. The node waits until all are there, or until a person gives them up,
by deleting `data`, by mounting a new disk, or with `node accept-data`. The notes `data-was-emptied`, `begun-afresh` and `data-is-mounted`, the search for hollow folders and the seats' own watch are gone.

## Options

None but the last was built.

| Option | Why not |
| --- | --- |
| Ask for files in `log` and `seats`, and note the going of either | It mends the two cases. A stopped node whose `seats` alone has moved is the next. |
| Make `log` and `council` again, and wait only for shares | Two members whose votes and blocks are then hidden are f+1 old council disks, and a decree could drop what they had vouched for. |
| A random name for each part, recorded beside the keys | An old copy lacks the seats that were drawn since, so it would look like half a move, and an old disk must start by itself. A list that travels with `data` tells them apart. Names add nothing to it: parts of two copies, each whole, are an old disk. |
| One empty file for each entry of the list | It cannot rot, and needs no room. But `mv data/[!o]* DISK` takes the entries along with their parts. |
| List every file | A lost segment would then need a person, and each batch another sync. |
| Tell a move from a deletion by the open folder's count of links | A move to another file system is a copy and a deletion. |
| Start in a second folder that no mount at `data` hides, and merge when the disk comes | It alone would need no person. But stores, logs and votes would each need a merge. A node whose disk is never coming would stay on the small disk of its keys for good, and a reboot with late disks would count as the loss of the council's. |
| **A manifest in `data`, and the mounts beside the keys** | Chosen. |

## Details that took a second thought

- **Marks in `seats` and `council`** were planned, and dropped. Tools list those folders, and the parts in them show them anyway. A store is shown by its key, since a start amid a copy that had the segments and not yet the key would set the store aside.
- **A running node does not stop for the log's mark or a store's key.** It writes them again, as it does the log's files: to restart would close the last copies ([KP11](KP11-deleted-book.md)).
- **The manifest is overwritten where it lies.** A seat leaves the list before it is erased, and a full disk has no room for a draft. So it can be torn, and a damaged one asks for nothing. That is no sign of a move.
- **A new disk** is told from one that was emptied by the inode and time of birth of its root. OP22 had wanted the device's number, which a reboot can change. This also covers a disk that is emptied while the node is stopped, which OP22 did not.
- **A waiting node waits three seconds more** after `data` last grew. It looks each second, and so would always start amid the copy that brings its files back.
- **A deleted `data`** is made under another name, with its manifest, and renamed. Otherwise a crash would leave an empty folder to wait at.
- **A backup from an earlier release** has no manifest. Nor has a folder whose files were all taken while the node wrote its log again. The backup has its owner's mark, or a log from before the switch.

## What is left

- A whole copy that is mounted over the original later is an old disk, and so is `data` that was moved away whole, since a deleted one must start by itself.
- A folder of an earlier release is taken with whatever it has beside its log. Until the switch that release's program runs, and may make `seats` again in the second before this one ends it. Telling that it has made a deleted `data` again still goes by times of birth.
- A later release that runs this one as its child must leave the manifest to it.

**Tests.** `network/moving.rs` has both cases, and `seats` before `log`. `node-core/src/storage/tests.rs` has every subset of `data`, each part gone, emptied or behind a link, a crash at each write, and the migration.
Its test of real mounts needs `unshare -rm`, and is not in CI.

**Fault tests that changed.** Two in `network/disks.rs` delete a part under a running node, and the checker's `erase` deletes one of a stopped node. They held that the node carries on by itself, which is the bug.
They now run `node accept-data`, and demand the same recovery. The two also demand that it waits first. Two tests of the old notes, in `network/mistakes.rs`, gave way to ones of the manifest and of real mounts.

**Cost.** A volunteer who loses a part of `data`, and not all of it, must run one command. Each second a node lists `seats` and `council` and reads three small files. Each sharing that it stages takes about four `stat` calls for each part, and each seat or term a few more syncs. None was timed.
