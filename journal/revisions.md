# Revising a study

## The problem

A referee asks for a placebo, a control or another breakdown. A study had used up its uploads, so the same file with one question more, a week later, showed 0 of 84 cells.

## The options

The first three were put to the model of histories that [samples](samples.md) came from.

| Option | What came of it |
| --- | --- |
| A second study of the same uploads, audited apart, which holds out more | Two can differ by a driver who is alone in a cell. It leaked |
| Audit all the files afresh, as one | Later keys make finer atoms. A figure that was published can then fail, and drops out of the elimination. It leaked |
| **Assume what has passed, and give turns only to what is new** | None of 80,000 histories leaked. In 204 of them an earlier figure would no longer have passed |

## How a member knows what has passed

| Way | Why, or why not |
| --- | --- |
| The state keeps each study's claims | They are sets of atoms, of a grid that the log cannot plan. Up to 12,288 atoms for each of thousands of claims |
| The state keeps the questions and the tests that were opened | Up to 16 kB, and 3 kB a pass, for every study for ever |
| The home reads them from the public history | Every member of every partition plans the job, and would wait for the keepers of an old volume |
| **The request carries them, and the state keeps their digest** | 153 bytes a study. Planning plays the earlier audits again, on the published tests |

Playing them again gives the same only with the same code, so a switch of rules ends revisions. It is done outside the planner's budget, since the first audit had its own budgets and no other.

A revision names its study's version, as a standard question may name one. So erasures, losses, cities and summaries treat it with no new rule.

## Closing a study

The design had the log keep what a *cancelled* revision had passed. That needs the tests out of an engine's progress, which a decree can drop after they were opened.
Instead admission takes the study out of the state, and only a published answer puts it back. A decree ends all revisions for the same reason, even of a study that is answered after it: the dropped blocks may have had that answer, and a revision.

## What the model did not have

It had only sums of two amounts. These came from reading the audit with a revision in mind, and each has a test.

- **The distance.** A study whose regression reads the distance counts only drivers who have one. If the first file had none, its cells passed on drivers who may all lack it. A later regression on those cells lies in their span, and would pass on one measured trip.
  Refusing that would refuse the commonest control. So there the distance is a key, as the tip is.
- **Regressions and amounts.** In one file a regression goes first in each amount's pass, untested, and tables give way. A table that is published cannot, so a revision's regression takes a turn in each pass.
- **A cell that a regression left out** is known by atoms of the old grid. Each new atom is looked up in that by its keys, and the revision is refused if one lies across two.
- **Medians.** Counts of the trips up to a published median on one platform, and below it on the others, add up to its rank just if its trip is on the first. Each count has drivers enough.
  So no new condition may cut a ranked column. Conditions that the study had are allowed, and so is "above zero", or no logarithm could follow a median.

## Having a figure again

Beside a new key nobody may count any more, so the first file's own table would have been withheld from its revision. A question in the same words now takes the course that it took, and has no part in the audit.
One in other words is audited, and a cell that is the very cell that passed needs no test.

## How it was attacked

The search of histories on shares asks each study's questions one at a time, as revisions. None of 50 leaks, and one does when each file is audited alone.
`checks/prying/revisions.py` has four attacks on real nodes. Each reads its secret where a further file is a study of its own, and none under the default rules.

Two readers who had written none of it then read it for leaks: races between rival revisions, an erasure while one is held, reserving between a study and its revision, and steering by the quantile's fraction. One found this, which is older than revisions.
Errors clustered by driver publish the number of clusters, G. A subquery that counts the drivers whose pay is under some X is audited apart, so G less that could be one. Tables' counts of drivers were withheld beside it, and regressions had been forgotten.
Such a pair is now refused, in one file or across several. A subquery of all the regression's drivers, by city, is still allowed: it is the median driver. G less its counts is then the drivers of the withheld cities, which is no amount.

A third, who had written none of it either, made 41 tries on real nodes under the default rules. None read a trip.

| Tries | Aimed at | What stopped them |
| --- | --- | --- |
| 16 | `--se city`, where one trip of a city has a bonus, a tip, a wait or a surge. That city's score would be its residual. Each was asked alone, in a study, and as a revision of a fit and of a table | The city is a key beside the amount, so the trip's cell is left out, or the question refused |
| 3 | The same, with one trip of a city on some platform, which is a factor, absorbed, or not named | The same. Where it is not named, nothing tells the trip apart |
| 18 | A published median, cut by `least`, `abs`, `nullif`, a division by zero, a remainder, a sum with another column or a product | Refused, but for four roundings to dimes or dollars, which cut everywhere alike |
| 3 | A sample's fit or median, less the day before's with one upload fewer, and then revised by city | No driver counts twice, so the later is withheld, or has only cities with ten fresh drivers |
| 1 | A revision bounded by `saved_at`, `saved` or `sample`, to cut off the last upload | Refused |

One is kept in `checks/prying/revisions.py`: errors by city leave out a thin city that the formula never names, so two fits could differ by its trip.

**A failure.** A file that repeated a question which had been refused was refused whole, since the engine takes a question that is refused in planning for a mistake. The test that showed it had been committed before it was run.

## What remains

Line 5 is about sums. A revision can be aimed at what [remains](../docs/design/privacy.md#what-remains) of any study, such as a cell that is known to have nine drivers.
Any erasure in the pool's past ends a study's revisions, even a sample's that read none of those trips. If 1% of drivers withdraw in a year, that is months for a pool of 300 and under a day for one of 60,000. A large pool takes a new sample.
