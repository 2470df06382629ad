# OP12. A start that was refused on another node's disk left the node waiting for that disk

**Status:** fixed

**Found by.** A test of the fix for OP9.

**How it showed.** With its own data back, the node waited for "the disk that `data` was on". `node doctor` had seen nothing wrong.

**Cause.** The marks of a mount were written before the owner was checked.

**Fix.** The check comes first, in `node run` and `local start`. The doctor makes it too.

**Test.** `another_nodes_disk_is_refused_by_the_doctor_and_leaves_no_mark` in `network/mistakes.rs`.

**Cost.** None.
