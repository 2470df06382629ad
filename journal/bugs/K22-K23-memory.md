# K22, K23. A node's memory has no bound

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**K23.** A driver with a logbook in each of 512 cities made an attempt of 200,000 rows. That is [H2](H2-W2a-many-logbooks.md), whose fix closes a driver's slots a few at a time. Its tests have fewer cities.

**How it showed.** In K22, at full size two committees reached 2 GB. That run has not been traced or repeated. [H1](H1-kept-sums.md), H2 and [W2b](W2b-second-pass.md) were three causes.

**Cause.** The bound on a job counts one result of each task. But any conductor can have a task done again, and a member keeps two of each conductor's results, since it cannot tell a liar's from one that a fellow needs.
That is up to 27 times the bound with 13 members, for each job and each seat. And nothing looked at the node as a whole.

**Fix.** All of a node's chunks, totals and batons share an eighth of its memory. The rest go to a file without a name, each under a key that is only in memory, and with a hash, so that a bad disk gets nobody named
(`jobs/attic.rs`). Nothing is dropped, so no argument about liars changes. Whatever else grows meets the limit of [E2](E2-W1-poison-job.md).

**Test.** `chunks_that_are_summed_again_take_no_more_memory` in `jobs/slot.rs` was the expected failure. It now counts bytes in memory, and reads all 27 results back. The tests of `jobs/cover.rs` keep every sum on disk, and so does one on processes in `network/memory.rs`.

**Cost.** Liars can now take disk instead: a gigabyte each for the widest job, and never over half of what is free. If the disk has no room, sums stay in memory, and the job may be given up.

**Second reader.** Found no fault in the keys or the hashes. A result that the disk has lost is still offered, so that member abstains and counts among the t.
With every sum on disk, a soak with kills, handoffs and two liars had no violation in 36 jobs.
