# JB6. A short outage made the command cancel a study that could not be asked again

- **Status.** Fixed.
- **Found by.** A test of the core, which stopped three of a committee's four members for 45 s.
- **How it showed.** The waiting `study` exited with 3, and said to ask again. The same study, approved again, had no rows.
- **Cause.** A client cancels its job when the trips are out of reach, so that its refusal is the job's one fate. But admission had used up every upload.
- **Fix.** With editions, neither the command nor Python cancels a job that needs review. A held one is spared too, since its last signature could cross the cancellation.
- **Not taken.** To give the uploads back if nothing was opened. A study opens its audit first, so that would seldom help.
- **Test.** `a_client_that_meets_an_outage_cancels_no_job_that_could_not_be_asked_again`.
- **Cost.** If the trips are really lost, such a job waits like a detached one, until the groups give them up or its deadline comes.
