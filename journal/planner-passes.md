# The planner's passes, and standard questions

**The problem.** The planner read the parser's syntax and wrote the plan in one walk. It found aggregates by catching the error of
planning one as a row, and unknown clauses by printing the query and comparing the text. It planned a nested expression again at each
level, which is one reason [a short question never finished](planning-budget.md). And its rules against disclosure were patterns woven into that
walk: they withheld honest tables, and one question still read a trip.

**Now** there are four passes: `bind` makes a tree of operators, `check` types it, `lower` spells it in sums and filters, and `disclosure` classes it.
Clauses are taken apart with every field named, so a parser that gains one stops the build.

**Disclosure comes last,** though it is usually drawn before lowering. On the tree it would have to know every spelling of a least duration or
of a date, and a spelling that it misread would be a hole. On the lowered plan, a filter is a set of positions and a rate is a quotient of two weighted sums.
It lists what is allowed, and everything else needs review, so a new function is reviewed until somebody says otherwise.

| Choice | Why |
| --- | --- |
| A key, or a quantile's `FILTER`, is standard if each of its levels would be as a `WHERE` | the analyst could ask for them one by one |
| A count by city must be `round(n, -2)`, or `-1` for drivers, and nothing else | `n // 100` beside `round` would break at every 50 |
| Variances and correlations are sums | they open no more than a regression does |
| `hourly_pay` is no plain column | at first it was. One trip of 2 s was planted among 3,023, and one question's sums of products gave its base pay and distance to within 7% |
| Robust errors need review | they open fourth powers, where one outlier stands out, and rounded residuals are not linear in anything |
| Whether the fare is known is a key of a sum that reads it | `sum(tip_cents)` beside `sum(tip_cents + 0 * rider_fare_cents)` differ by the trips without one |
| A template and a description print aliases as what they stand for | `sum(tip_cents) AS hourly_pay` must not fool a reviewer |

**A thin aggregate is withheld alone.** Its test is one more measure of the cell, opened only where the cell has passed, so outputs kept their form. If
the same rows feed every aggregate there is one test, as before, and the main job costs what it did. A row with nothing left to show is withheld.

**Variance** is three sums, finished in the clear. The square of hourly pay is too wide to sum, and splitting it would take a mask a trip. So it is
multiplied in the limbs that are stored for regressions: three gates, and the home carries.

**Calendar keys** have only the periods that `WHERE` allows. A period that is left out goes with its neighbour, since the engine relies on each row having exactly one level.
At first a filter that allowed no year gave a key whose one level was NULL, and the checker caught that.
The planner cannot know which years have trips, so weeks with no bound on `started_at` are still 1,671 cells.
