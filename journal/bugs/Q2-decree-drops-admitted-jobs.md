# Q2. A decree dropped jobs that their analysts saw admitted

**Status:** fixed

**Found by.** The checker of the promises, with the fault `decree-unseen`.

**How it showed.** In the checker's `decree-unseen` the committees die, the council makes some more blocks, and then its disks are lost. Two strikes dropped six jobs that had printed `admitted`.
They were in no listing (P41), `result` said that the log has no such job (P34), and four had named versions whose positions went to later uploads (P4, P15). None had been answered, and no trip was lost.

**Cause.** A receipt waits until 2t+1 members of a committee have its block on disk, which is what a decree must keep. `admitted` was printed on the council's word alone.

**Fix.** A client tells of an open job's admission, or that it is held, only once 2t+1 members of some committee have the block. If a decree drops it first, the client says so. An answer needs
no such wait: the committees that summed it had its admission, and a job whose outcome was dropped runs again on the same version. Positions that were dropped are not given out again.

**Tests.** `decrees::a_job_is_not_said_to_be_admitted_while_a_decree_can_drop_it`, and `make check-councils`.

**Cost.** A round trip before `admitted`. While no committee at all has a quorum, `--detach` waits for one. One test in `poison.rs` relied on that not being so, and now asks through the client.

**A race in the fix.** That test failed once under load: the job was said to be admitted, and the new log had no such job. The client waits for a decree and for the job's safety at once, and the second wait ends
when the job is no longer open. If it saw the decree first, it took the dropped job for one that had ended. The client now looks at the era again after either. That wait now comes first, so the test takes this path as a rule.
