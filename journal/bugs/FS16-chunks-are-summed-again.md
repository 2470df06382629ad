# FS16. Nearly half of a scan's chunks are summed more than once

**Status:** open. No fix was tried.

**Found by** the third run at full size. [The run](../full-size-third-run.md#what-was-found) has the figures.

**How it showed.** 2,799 chunks took 5,053 attempts, and most repeats in later rounds began afresh.

**Cause.** One is known: members that lose half their time are left out of a crew, and then call rival attempts with themselves in it. Why the others ended is not logged.

**Test.** None. It has not been repeated on one machine. We would first try `slow-members` among 22, with every member short of the processor.
