# U5. `jobs` listed a refused regression as done

**Status:** fixed

**Found by.** A tester of the clients.

**How it showed.** For a regression with a thin level, `regress`, `result` and `verify` said that it was refused. `jobs` said `done`, and `export` wrote a file and exited with 0.

**Cause.** A home publishes outputs, and only finishing them shows whether they make an answer. Those two commands did not finish them.

**Fix.** Both now do, through `Client::refusal`. That covers thin levels, fits that rounding leaves uncertain, and numbers that are too wide. `export` exits with 3 for a job that is refused, and writes nothing.

**Test.** `a_job_whose_outputs_make_no_answer_is_listed_as_refused_and_is_not_exported`.

**Cost.** `jobs` plans and finishes each job that it lists, and `export` takes as long as `result`. A tester of the first fix found that ten wide fits held the list up for 49 s, whatever its timeout.
So each job gets a few steps, and those that need more share two seconds (`wide_fits_do_not_hold_up_the_list_of_jobs`). A fit that is not reached is listed as `done`, with a reason which says that it was not worked out, and that `result` shows its answer or why it has none.
