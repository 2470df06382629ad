# OP11. A node whose `data` was emptied while it ran never recovered

**Status:** fixed

**Found by.** A test of the operator's tools.

**How it showed.** After `rm -r data/*` the node ran on, and could write nothing. With no spare node, three such wipes lost the trips, however far apart they were.

**Cause.** The node watched only `data` itself. Its handles on `log` and `seats` stayed dead.

**Fix.** It watches those too, and starts again. It has seen that no disk came or went, so it leaves a folder behind that keeps the next start from waiting for one.

**Test.** `the_data_outlives_the_emptying_of_each_running_member_in_turn` in `network/disks.rs`.

**Cost.** A few more calls to the system each second.
