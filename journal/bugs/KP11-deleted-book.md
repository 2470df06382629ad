# KP11. A book that is deleted under a running node is not fetched again

**Status:** open, with no attempt and no test yet

**Found by.** A test of the fix of [OP16](OP16-deleted-seat.md).

**How it showed.** `volume-0` was deleted under one node at a time, 30 s apart. After a restart of all, the log had no such job as one that had been answered.

**Cause.** A book is kept open, and its scrub reads through the handle. Only a sync looks for its name. Nothing watches `vouched.copy` either.

**Left to try.** Have the scrub look for the name, and write the file again from the handle, which may be the last copy. Add `vouched.copy` to the files that `mount.rs` watches.
