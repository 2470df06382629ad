# OP11. A node whose `data` was emptied while it ran never recovered

**Status:** fixed, but for P50

**Found by.** A test of the operator's tools.

**How it showed.** After `rm -r data/*` the node ran on, and could write nothing. With no spare node, three such wipes lost the trips, however far apart they were.

**Cause.** The node watched only `data` itself. Its handles on `log` and `seats` stayed dead.

**Fix.** It watches those too, and starts again. If only one of them is gone it recovers. If all is, it waits and says what to do, which is [P50](P50-emptied-data.md).

**What failed.** Starting afresh then too, since no disk had come or gone. But `mv data/* NEW_DISK` looks the same, and in a test of the fix the mounts that followed hid 40 acknowledged trips.
Taking a folder with only `council` in it for an empty one left a node of the simulator's `siege` waiting for good, and was undone. [OP16](OP16-deleted-seat.md) has what came of that.

**Test.** `the_data_outlives_the_emptying_of_each_running_member_in_turn` in `network/disks.rs`.

**Cost.** A few more calls to the system each second.
