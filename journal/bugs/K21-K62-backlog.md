# K21, K62. A backlog of jobs starves the log

**Status:** fixed, but the hour's soak has not passed since

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** With 52 jobs open on 200 nodes the log fell 10 s behind. The hour's soak was then lightened (K62).

**Cause.** Only five jobs run at once, but a backlog keeps every processor busy for good. Their steps had as many threads as they liked, each equal to one of the log's,
and the log's work shared their pool.

**Fix.** Chunks are summed on eight threads of their own, which give way to all others, and no worker can take the threads that the log needs (`node/src/threads.rs`). The Makefile has the soak's old load again.
A second reader compared its `--pace 4 4 inf` with the old `--pause 4`: the clients, their rests, the faults and the limits are the same.

**Test.** `network/jobs.rs`: `the_threads_that_sum_chunks_give_way_to_those_of_the_log`. It shows the mechanism, and not the log's pace, which depends on the machine.

**The first case again.** [Ten minutes of the hour](../earlier-checks.md#an-hour-on-200-nodes) ran on 18 full cores, with 37 jobs open near its end. Two nodes warned that blocks came 2 s late, and every upload that was demanded had its receipts within 16 s.
But jobs starved instead, and a census took over 180 s ([Q1](Q1-queues-outlast-the-bound.md)).

**Cost.** Jobs also give way to the volunteer's other programs, with a third of their share. Only Linux does this.

**Planted.** The test fails if those threads keep the usual priority.
