# Q2. A decree drops jobs that their analysts saw admitted

**Status:** open

**How it showed.** In the checker's `decree-unseen` the committees die, the council makes some more blocks, and then its disks are lost. Two strikes dropped six jobs that had printed `admitted`.
They were in no listing (P41), `result` said that the log has no such job (P34), and four had named versions whose positions went to later uploads (P4, P15). None had been answered, and no trip was lost.

**Cause.** A receipt waits until 2t+1 members of a committee have its block on disk, which is what a decree must keep. `admitted` is printed on the council's word alone.

**Fix.** None has been tried. A client could wait for the same confirmation before it prints `admitted` or an answer.

**Test.** `make check-councils`.
