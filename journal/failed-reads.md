# A read that fails says nothing about its file

**The problem.** The store was written for faults that strike one member at a time. There, throwing a doubtful file away is cheap, since a top-up
brings it back. But a bad package, a run under `sudo` or a restart for an upgrade strikes a whole committee alike. A preloaded library that
fails chosen calls showed what that cost on bc11aa1, with four members and every file sound:

| Fault | What the node did | Cost |
| --- | --- | --- |
| one `EIO` on the store's key | took the key for lost, and erased the store | all trips |
| one `EIO` on a staged top-up | committed it under a wrong name, and deleted the sharing that it replaced | all trips |
| `EIO` for 6 s in a split | copied nothing, and erased the estate | trips were lost, and no job was answered |
| `data` mounted late at three | made an empty store, and then "mended" the real key with the new one | all trips |
| `EACCES` on the epoch keys | took them for half-written, and deleted them | every seat |

Reading every other use of a file found more of the kind. A failed listing made orphans vanish, and let a node say that it could be switched off.
A failed read reset the month's traffic. A commit that failed waited for the next record, while the replaced sharing was forgotten all the same. A deed
whose folder had failed to sync counted as written at the second look.

So files are reached through `crates/disk`, where absent and damaged are values, and an error is never either. Clippy bans `Path::exists` in `node` and `store`.

## Handles on folders

| Option | For | Against |
| --- | --- | --- |
| `openat` on a handle | no race | after a late mount the node goes on saving trips in the covered folder, which the next start cannot see. Tools that fail opens by their paths no longer reach them |
| **open by path, and check before and after that it leads to the handle** | a folder that has moved is unavailable | two `stat` calls an open, not measured. A race can leave an empty file, so nothing is truncated on opening |

Renames and deletions do go by the handle. The first option was not built.

## Wiped, or not mounted yet?

Both are an empty folder, and a wiped node must come back by itself.

- **Refuse to run without a mark in `data`.** Every wiped disk then needs a person.
- **Never wait, and rely on the handles.** That destroys nothing, but trips that more than t members save before the mount are hidden by it.
- **Wait 90 s for any unmarked folder.** This was the first design. It delays every node whose `data` was deleted, and nothing can be mounted on a folder that is not there.
- **Chosen:** note that `data` is on a mount of its own, both in it and beside it, and wait for that disk for ever. A mark from `node init` would not do, since the
  covered folder is usually the one that `init` made. A bind mount has its parent's device, so the mount's id is compared too. An empty folder where no disk was ever seen is waited on too.

With a real bind mount, a node waited, started once it was made, and went back to waiting when it was taken away.
At first an empty folder got only 30 s, so that a node whose files had been deleted would need nobody. A tester then mounted three disks of four later than that: 40 trips
had been acknowledged into the covered folders, and jobs waited. Whoever empties a folder by hand can as well delete it, so the limit went.

## A bad sector is an `EIO` too

Failing every call on the store for it would be simplest. But then one bad sector makes a seat say that it holds nothing, and t+1 of them, in different
batches, stop a partition. So a claim that can be taken back may count the batch as lacking, and a step that cannot be undone needs `Store::list` or
`Store::read_back`. For the same reason a split passes over what it cannot read, and keeps the estate, and does not wait. The price is that such a member keeps its old shares of
both halves until the later of their two Releases.

Reading back doubles what a merge reads, and reads each top-up once more. Both run in the background, and neither was timed.

## Two smaller choices

- **Two files for the key,** and not two sectors of one, since files are also cut short and deleted.
- **An unknown format.** `ledgseg2` and `ledgseg3` differ by one bit, and a flipped bit must not stop a node for ever. The head feeds the cipher, so if the
  directory is authentic under today's format, the number has rotted. If it is not, a later release wrote the file.

## The simulator

`failing-disks` and `failing-split` fail calls through a hook in `crates/disk`, which unit tests use too. A failed sync drops the unsynced bytes at once. Linux
may keep them in its cache for a while, so code that trusts such a read is not caught.

The first sweep failed 10 seeds of 24, all because a driver was refused while disks could not be written. That is allowed, so the driver now sends again, and must get
a receipt in the end. After that, 300 runs of the first scenario and 80 of the second found nothing. That said little until the old bugs were put back:

| Bug put back | Seeds that failed at first | With better aim |
| --- | --- | --- |
| an unavailable key is lost | 0 of 24 | 3 of 24 |
| a top-up is misnamed, and the old sharing goes unchecked | 0 of 24 | 1 of 24 |
| it is only misnamed | 0 of 24 | 0 of 24: the read-back alone saves the trips |
| a split passes over what it cannot read, and erases the estate | 2 of 12 | 2 of 12 |

The wrong guess was that a wide fault includes the narrow ones. It stops the node at an earlier, harmless call: an epoch key is read before the store's, and a
file's length before its bytes. So a third of the faults are aimed at the files that are at stake just then, and let up to two calls through first.
