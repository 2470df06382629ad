# A prying analyst

**The problem.** Review and the sums test were built to stop an analyst from reading a trip, and only their authors had tested them. `checks/prying` was
written by somebody who built neither. Its author read the code for weak places, but the program knows the system only by its commands.

**How it can fail.** Each attack returns a guess, which is held against a planted trip; one column exactly right counts as recovered. Every attack must
recover its trip on a network with `--reviewers 0 --version-gap 0`. A question that does not parse is an error, so a misspelt attack cannot pass for a stopped one.
The analyst is given the trip's city, platform and day, and is told which cells are empty. New trips arrive whenever it wants, 336 at a time.

## What the rules stop

Four nodes, seed 1. With no rules all 17 attacks recovered their trip, in 127 questions. With the default rules none did, in 2,075 questions, of which 84 were answered.

| Attack | Under the default rules |
| --- | --- |
| one question: by `CASE`, `OR`, a rounded sum, beside a median, `HAVING`, a subquery's `HAVING`, the withheld list, a regressor | held for review |
| trims a second apart; windows a day apart | held for review |
| windows a month apart; a total less its published cells | held: a cell gains no trips |
| all platforms but a small one, by totals and by regressions | answered after new trips; the tip is off by $600 to $700 |
| versions on each side of one upload, alone and with three accomplices of 100 trips | likewise |
| 2,000 random sums and regressions of 40 versions, solved together in fractions | the target is not in their span |

Those errors are raw differences. An analyst who subtracted the new trips' expected total would be off by their spread, which is some $37 here (calculated).

## What they do not

| Attack | Questions | Found |
| --- | --- | --- |
| the hourly pay of a trip alone in its city, platform and day | 2 | exactly |
| of one that is not | 2, after a few to find a crowd of ten drivers | one of 8 exact rates; of 5, given versions ten drivers apart |
| a driver with one trip a day, for a week | 103 | the pay and duration of 6 of 7 trips, exactly |
| with one trip a month | 111 | of 4 of 7 |
| a bonus of 737 cents, where all others are 0 or 300 | 1 | exactly |

**We had guessed** that it takes many questions to narrow down a rate. But accomplices' trips in years when nobody drove let a filter on dates move a median one rank at a time, and `FILTER` puts
29 medians in one question. The rule on a quantile's tails is no help, since the ballast fills the tails.

**We had also guessed** that rates hide amounts, because doubling every trip changes no rate. That is true, and does not protect: rates over drivers tie a driver's trips to one scale, and the
least scale at which all are whole numbers is usually the true one. Solved offline from exact rates, all of a driver's trips came out right for 0 of 40 random drivers with two trips, 3 with three, 18 with five and 23 with seven.

## Narrowing

| Change | Stops | Costs |
| --- | --- | --- |
| rates over drivers only by whole months | the driver with a trip a day, but not the one with a trip a month | the median driver from any date needs review |
| no `FILTER` in rates, and one range of dates with no gaps | reading a day in two questions, and ballast in other years; not ballast in other cities or platforms | little |
| drivers' rates rounded to ten cents or more, before they are ranked | most of what whole numbers give | the median driver is no longer exact |

No count of new trips stops the odd bonus, since the test cannot tell that they all lie on a polynomial.

## Also found, by reading

A held job could go to review untested, if another analyst's rates took every version; and a template covered its own question with the dates made seconds. Both are fixed
([held-jobs.md](held-jobs.md)). Of 41 disguised questions put to `--explain`, none was called standard wrongly.

**Not tried.** Withdrawals, losses, approved templates and hand-made requests were read, and not attacked on a network. Nor was averaging over thousands of answered sums.

**We took the first.** A driver with one trip on some days is common, and one with one trip in some months much less so. It costs researchers something real: the
median driver "from 17 March" waits for review, where "from 1 March" does not. It does not close the class. Only coarser rates would, and then the median driver is not exact.
The attack was not run again afterwards; the planner's test holds that its questions are classed for review.
