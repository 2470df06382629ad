# PB4. A job gave its analyst an answer, and the log had it as cancelled

**Status:** fixed

**Found by.** The check of the promises at db05a7c.

**How it showed.** An analyst cancelled each job at about its end. Of 43 jobs that gave an answer, 21 stood in the log as cancelled, with none.

**Cause.** The home opened a round while the log could still end the job, and the client took the outcome from the home. Mending the client
would not do: a member of the home sees the outcome first, and can tell the analyst. A revocation, an erasure and the deadline raced alike.

**Fix.** Before the home opens a round, t+1 of its members put an `Opening` in the log, and no honest member goes on without it. Until the log has
that round's milestone or the outcome, the job cannot be cancelled or refused, and its deadline is an hour away at least. A job that ends between
rounds leaves its last milestone in the public history. Clients take outcomes only from the log, and members no longer hand them out.

Three things still end a job in the middle of a round: an hour in which its home posts nothing; 30 s of that once t+1 of the home have [given it up](E2-W1-poison-job.md#memory-and-jobs-that-nobody-can-do); and the groups' giving up
batches of its version as lost, after which no sum could be made again. None is within reach of an analyst and t members, unless an honest member is out of the job too.

**Test.** `no_member_has_seen_the_answer_of_a_job_that_is_cancelled` in `scheduling.rs`, which reads the members' own logs, and the ledger's four tests
of openings in `schedule.rs` and `exclusions.rs`.

**Cost.** A job waits for one more block in each round, and one at its end. `cancel` and a revocation wait for a round that is being opened, and
an erasure may wait for one more handoff. The log has a new entry, a vote a new field, and the records of early ends another.

**Second reader.** Found that a revoked job could go on, by giving notice of each round before the last one's milestone. The log now refuses that.
Another read the wait of 30 s. t liars cannot start it, and neither can the word of another committee, or of an earlier tenure. With one honest member that has given up they can, which is [Q9](Q9-liars-alone-see-a-round.md).
