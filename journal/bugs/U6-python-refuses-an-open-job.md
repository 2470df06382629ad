# U6. Python refused a job that stayed open, and was then answered

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** With three of four holders down, `job.result()` raised `Refused` and said to ask again. The job was still running, and was answered once they were back. An analyst who did as told paid twice,
and a question that had been refused was published.

**Cause.** That refusal is the client's own. The command cancels its job when it gives it, and the package did not.

**Fix.** The connection that asked cancels the job, and raises `Refused` only once the log has taken that. If the job has ended meanwhile, it reports that end.
A job that is rejoined from another connection just waits, as with `ledgerline result`.

**Test.** `test_a_job_that_is_refused_for_want_of_holders_is_not_answered_when_they_are_back`, in `python/tests`.

**The command too.** A tester of this fix killed three nodes of four. `query` exited with 3 and named no job, and the question was answered later: its request had been waiting in the fourth's queue. The command now
shares the package's rule, from the moment that a request leaves. `a_question_that_is_refused_for_want_of_holders_is_not_answered_when_they_are_back`, in `network/jobs.rs`, shows it.
Another tester found that this first stopped sending a request that the log did not have yet, and so waited for ever. It now goes on sending, and counts the holders again once the log has the job
(`a_question_that_is_sent_while_holders_and_council_are_away_is_answered_when_they_are_back`).

**Cost.** The command exits with 4 where it could not cancel. While the log stands still, or the job's home is opening a round, nothing can be cancelled. Python then waits until its timeout, where it used to refuse.
The refusal cannot wait for a committee to confirm the cancellation, so a decree could still undo it, and the reason says so.
