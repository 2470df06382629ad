# ST8. Python answered and exported a study that was refused in full

- **Status.** Fixed.
- **Found by.** A test of the Python package.
- **How it showed.** `result` and `export` ended with 3. Python gave an empty `Study`, and wrote an exhibit that `verify` rejected. Its answers also lacked `again`, which the guide promises.
- **Cause.** The check was in the command, and not in the client that both use.
- **Fix.** `Client::exhibit` refuses, so a series' run does too. `result` raises `Refused`, and answers have `again`.
- **Test.** `test_a_study_that_is_refused_in_full_has_no_answer_and_no_exhibit`, in `python/tests/test_study.py`.
- **Cost.** `export` works the answer out once more, as the command does. A program that read `refused` of such a study must catch the exception.
