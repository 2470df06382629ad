# ST2. An added city ended a series that it did not change

- **Status.** Fixed.
- **Found by.** A test of studies, on real networks.
- **How it showed.** A pool had Austin, Denver and Seattle, and a weekly study asked about `city IN ('denver', 'seattle')`. Once Boise was added, every run was refused: "a city was added after it was asked, which changes what it computes".
- **Cause.** `Plan::check_meaning` compares a question's words before and after, and the words give a set of cities by its complement if that is shorter. So "not austin" became "denver or seattle". Any list of over half the cities was hit.
- **Fix.** A question whose `WHERE` takes no trip of an added city holds, whatever its words. In any other, a set that has no added city is worded as it was when the reviewers read it (`Glossary::for_readers_of`), which covers `FILTER` and `OR`.
- **Not chosen.** Always listing the cities would refuse `city <> 'austin'` in a large pool, where the reviewers read "not austin" and that is still so. Looking only at the old cities would pass a question that names a city before it is added, which is [RS1](RS1-reviewers-sign-other-than-what-runs.md).
- **A wrong guess.** The first form passed `city <> 'tulsa' OR distance_m = 123457`, which holds of every trip until Tulsa is added. It had been refused only by the accident of its words, and was not if as many cities were added as there had been.
  A set that had every city, and lacks an added one, now always differs.
- **Test.** `a_question_that_lists_its_cities_holds_however_many_it_lists_and_however_many_are_added`, in `query/tests/descriptions.rs`. The test before it had a row that demanded this very refusal, which is now turned round, beside a list that names the added city.
- **Cost.** None. A question that reads no added city is planned once, and not twice.
- **Left.** A series whose meaning a city does change is refused at each run until somebody stops it. Those runs give their uploads back.
