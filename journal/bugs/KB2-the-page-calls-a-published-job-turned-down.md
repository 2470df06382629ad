# KB2. The researcher's page called a published job turned down

- **Status.** Fixed.
- **Found by.** A test that checked clients' records against the promises.
- **How it showed.** The reply to a request was lost. A day and 300 jobs later the page sent it again, and said "It was turned down", with advice to check the clock. The job had been answered.
- **Cause.** [CR4](CR4-away-and-told-refused.md) was mended in the client, and the gateway settles entries by itself. By reading, a cancellation fared the same, and so did a job that the state still had if some other reason came before `Repeated`.
- **Fix.** A gateway passes a refusal on only if the state neither has the job nor may have forgotten it. In the second case it says so, and the page names `ledgerline result JOB`, as it does for any job that is no longer recent.
- **Not chosen.** A search of the history would give the job's fate, but anybody can replay a public request, and so have a gateway read all of it.
- **Test.** `nobody_is_told_refused_of_a_job_that_the_state_has_forgotten` in `network/studies.rs`, and the last of `web/test/following.test.ts`.
- **Cost.** A request that never reached the log, and that is older than one which the state has forgotten, gets the same words. `result` then says that there is no such job.
