# RS1 and RS2. Reviewers signed something other than what ran

- **Status.** Unfinished: not yet run on a network.
- **Found by.** A test of the researcher's clients.
- **How it showed.** A study described as "the total of the tip" returned one trip's pay, once a city that it named was added (RS1).
  A bound on `saved_at` was missing from a description whenever there was another condition (RS2).
- **Cause.** A study is described from its lowered plan, where an unknown city's branch is gone, and is planned again with its version's cities.
  `review` did not print a study's text. A filter's sentence overwrote the one before it.
- **Fix.** `review` prints the analyst's words. The home refuses a reviewed job that names a city added since it was asked, or whose lowered plan
  reads differently with it (`Plan::check_meaning`). Each filter has a sentence.
  Reading found more of the kind: `sum(a // 7)` and `sum(a) // 7` had the same words, as did the two variances, and a study left out arithmetic on
  aggregates and all but one of over six classes. Those questions are now also given in full.
- **Not chosen.** Refusing unknown cities misses `city <> 'boise'`. Voiding every held job at an addition stops those that treat all cities alike.
- **Test.** `crates/query/tests/descriptions.rs`, and `checks/tests/test_signatures.py`.
- **Cost.** Such a job must be asked and signed again, even some whose list of cities is only worded anew. If it is signed all the same, it spends its edition.
