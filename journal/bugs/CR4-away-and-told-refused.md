# CR4. A `query` that had been away was told "refused" of a job that was published

**Status:** fixed

**Found by.** A test of clients that are cut off.

**How it showed.** A laptop lost its signal as its request left. A day and 520 jobs later it said that the request was too old, and exited with 3. The job had been answered.

**Cause.** A client that jumps to a snapshot learns an entry's fate by trying it on that state. The state had forgotten the job, and so said `Expired`. Other reasons come before `Repeated` too, such as a loss or a revoked analyst. `cancel` was told `NotRunning` of its own cancellation.

**Fix.** A refusal is believed only if the state lacks the job, and the history too if the state may have forgotten it. `cancel` reads the history likewise, and [`withdraw`](CR2-withdrawal-runs-twice.md) goes by the exclusions, which are never forgotten.
The groups' resolutions and exclusions are `Repeated` while they are in force. `group approve` believes a refusal only if the history lacks its signature, which it reads back to the job's request.

**Test.** `a_request_and_its_cancellation_still_count_once_the_state_has_forgotten_their_job` in `network/rejoining.rs`. It fails without the look at the history, as `nobody_is_told_refused_of_a_job_that_the_state_has_forgotten` in `network/studies.rs` does.

**Cost.** An ordinary refusal of a question reads no more than it did. `approve` of a mistyped name reads the whole history, as `result` does.
