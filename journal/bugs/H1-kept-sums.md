# H1. One standard question takes every node past 4 GB

**Status:** open

**How it showed.** Quartiles by city, week and platform over 100,000 trips passed 4 GB on all four nodes, a fifth of the way through, and grew again after a restart.

**Cause.** A member keeps every chunk's sums of every round until the job ends (`Post::results`). `Job::checked` bounds one chunk's sums, and not their total.
By the code, a round of over 16,384 chunks can also never be sent on.

**Fix.** None has been tried. Refuse such a job where it is planned, or fold finished chunks into a running sum.

**Test.** `engine/src/tests.rs`, in `open_bugs`. It counts what a member would keep, so a fix in the node must replace it with a measurement.
