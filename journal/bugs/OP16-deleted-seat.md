# OP16. A running node whose seat was deleted got no shares

**Status:** fixed

**Found by.** A test of the fix of [OP11](OP11-emptied-while-running.md). The second half was found by reading.

**How it showed.** A minute after `rm -r data/seats/*` the node had no shares, and logged that it could not examine its store. With no spare node such losses add up.
And after `mv data/* NEW_DISK` under a running councillor, `data` had a new `council` in it, so the node would start afresh where the mount was to come.

**Cause.** The node watched `data`, `log` and `seats`, and not each store's folder. At a start it waited only if `data` was wholly empty, though it writes there itself.
A move to another disk also takes one folder after another, so a node could start again in the middle of it, and make a new `log`.

**Fix.** It also watches each open store, and the log's files that it syncs by their handles. It makes the folder of bids again if that is gone.
It waits at a `data` that has neither `log`, `seats` nor its owner's mark. If the mark goes while it runs, it notes that beside `data`, and waits whatever is there.

**Not chosen.** Waiting whenever the mark is missing. A backup from an earlier release has none.

**Test.** `running_members_get_their_shares_back_whichever_folder_of_a_seat_is_deleted` in `network/disks.rs`, and one each in `node/src/mount.rs` and `seat/bids.rs`.
The simulator gave a wiped founder a `council` and no `log`, which no real start does. It now makes both.

**Cost.** A few more calls to the system each second.
