# K34. Threads grow towards 512 a node

**Status:** fixed

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** 1,000 nodes on one machine reached 24,200 threads, and were still rising.

**Cause.** Each worker that woke took a thread, up to the runtime's default. A job has a worker for each of its chunks.

**Fix.** A node has at most 48 threads that block, of which workers may take 24, and 8 for chunks (`node/src/threads.rs`).

**Test.** There: `a_thousand_workers_that_wake_at_once_take_only_so_many_threads`.

**Cost.** A step may wait for a thread.

**Planted.** With a thread for each worker the test sees over 500 at once, and fails.
