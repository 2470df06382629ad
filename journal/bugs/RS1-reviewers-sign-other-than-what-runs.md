# RS1 and RS2. Reviewers signed something other than what ran

- **Status.** Fixed.
- **Found by.** A test of the researcher's clients.
- **How it showed.** A study described as "the total of the tip" returned one trip's pay, once a city that it named was added (RS1).
  A bound on `saved_at` was missing from a description whenever there was another condition (RS2).
- **Cause.** A study is described from its lowered plan, where an unknown city's branch is gone, and is planned again with its version's cities.
  `review` did not print a study's text. A filter's sentence overwrote the one before it.
- **Fix.** `review` prints the analyst's words. The home refuses a reviewed job whose lowered plan reads differently with the cities
  that were added since it was asked (`Plan::check_meaning`), and its brief says so. Each filter has a sentence.
- **More of the kind.** `sum(a // 7)` and `sum(a) // 7` had the same words, as did the two variances, and a regression with and without an intercept.
  A study left out arithmetic on aggregates, `HAVING`, a term's divisor, and all but one of over six classes. It gave a condition on a subquery's key by the analyst's own label.
  All are now told apart.
- **Not chosen.** Refusing unknown cities misses `city > 'm'`. Voiding every held job at an addition stops those that treat all cities alike.
- **What failed.** A first form added the formula of each question with arithmetic on aggregates. That put formulas in the example study's brief, which a test forbids.
  Such arithmetic now gets letters and sentences, as that on trips does. Only a key of over six classes brings the formula.
- **Test.** `crates/query/tests/descriptions.rs` compares random questions with all that differ from them in one part. `checks/tests/test_signatures.py` mounts the attack.
- **Cost.** Such a job must be asked and signed again, even some whose list of cities is only worded anew. If an earlier program [signs it](RS17-signatures-for-doomed-jobs.md) all the same, it spends its edition.
