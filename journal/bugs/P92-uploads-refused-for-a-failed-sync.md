# P92, FT1. An upload was refused for a failed sync

**Status:** fixed.

**Found by** `make check-ordeal-disks`.

**How it showed.** Every sync failed on 11 nodes of 12. Four `load`s that were under way exited with 3 after the disks were mended: "the disk cannot be written". P92 says that a failed sync costs only time.

**Cause.** A member that failed to write a batch refused its uploads, and remembered that. With t+1 such refusals a client gives up.

**Fix.** That refusal is gone. The member forgets the upload, and its driver offers it again, as after a restart. That holds for the page too. A full disk still refuses, since it does not pass by itself.
A member's answer to a probe says whether its last write failed, so a `load` or `contribute` that runs out of time still names the disks.

**Not chosen.** To refuse once the failures have lasted a grace period. By then the node asks to be replaced, and its successor can save the upload, so waiting is right then too.

**Test.** `a_contribution_waits_for_disks_that_cannot_be_written_and_says_so` in `cli/tests/network/saving.rs`. It replaces a test that demanded the refusal, and keeps its other assertions. The simulator no longer accepts that refusal either.

**Cost.** While disks fail, a driver sends its upload to those members again every few seconds. It learns of the cause at its timeout, where it learnt at once.
