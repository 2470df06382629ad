# FS18. A total can take 4 to 9 s to go up the tree

**Status:** open. No fix was tried.

**Found by** the third run at full size. [The run](../full-size-third-run.md#what-was-found) has the figures.

**How it showed.** That was so in 7 of 10 short jobs, and was up to three fifths of a regression.

**Cause.** Not known. From one trace we guess that a transfer waits for a sender that pauses, and a job has 32 transfers.

**Test.** None. It has not been repeated on one machine. We would first try over eight partitions, beside members that pause.
