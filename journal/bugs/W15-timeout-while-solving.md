# W15. `--timeout` was not kept while a regression was solved

**Status:** fixed

**Found by.** The review of answers at db05a7c.

- **How it showed.** With 512 absorbed cities, `regress --timeout 20s` returned after 62 s, with exit code 0.
- **Cause.** The fit was solved on the task that the timer was on. It also found a variance for each absorbed level, which is never reported.
- **Fix.** It is planned and solved on another thread, and without those variances.
- **Test.** `a_fit_is_not_solved_on_the_task_that_waits_for_it`.
- **Cost.** None.
- **Second reader.** Read the change and its tests.
