# Studies

## The problem

A pay study of twelve tables was tried under the default rules of bc11aa1. No figure was wrong, and no study could be made. Nine tables needed two signatures each, and ran on eight versions.
On 300 drivers the first approved question used them all up, and the rest came back empty. The example hid this by turning review off.

The tables of one study can share a version if one [audit](overlapping-cells.md) covers them all. The hard part is the standard answers, which go on being given, and can be subtracted from anything.
A lone job keeps clear of them by counting only drivers who are new since the last edition. For a study that would mean an hour's uploads.

## Holding trips out

So a study leaves out a sixteenth of the trips, by a rule that no standard question can state. [privacy.md](../docs/design/privacy.md#why-it-holds) has the argument. It was first tried in a model,
on 31,000 small random histories with a threshold of three, and none leaked. Each part was then left out in turn. Those marked † are from an earlier draft.

| Left out | Histories that leaked |
| --- | --- |
| the audit | 25% |
| using a study's uploads up before the next is admitted | 4% |
| the held-out trip in the same atom | 0.4% |
| the held-out trip; its being in the same upload; its five minutes † | 9; 0.1; 26% |
| barring those who have withdrawn † | 3% |

In that model the holdout moved the typical city's median by 1 to 5 cents, and by 21 at most. Percentiles of two cells that shared one trip singled it out 69% of the time, and deciles 2%, so a study had five quantiles. Referees ask for deciles, so it now has those and the quartiles: eleven, which was not measured again.
`lab/tests/jobs/study_histories.rs` searches the real planner and engine, and gives the analyst every upload's standard sums besides.
It fails if the questions are audited apart, if the held-out trip is not asked for, or if its five minutes are not.

| Set aside | Why |
| --- | --- |
| studies on all trips, with drivers new since the last edition | they showed 38 of 543 cells in the model |
| holding out by `minute % 20` | times that are rounded to five minutes are never held out, so nobody counts. It takes 259 products a trip, where four stored bits take 3 |
| editions every five minutes, or a finer standard grid | the first showed 166 of 512 cities for 506. With one accomplice, the second gave a lone trip's rate 86% of the time |
| standing studies | one can be signed again each month |

## Where it departs from the first design

These were reasoned out, and the first design was never built.

| First design | What was wrong with it | Now |
| --- | --- | --- |
| the atoms are those of all the questions | the last table's keys thin the first, and so do those of figures that are withheld anyway. Thirty thin cities were thirty thin atoms, so a total beside them cost a fat city | a turn's atoms are those of its own figures, and of what has passed. Earlier cells are assumed: a combination that weighs no fat atom must be one of theirs, which passed on coarser atoms |
| a regression runs on its cells that pass | one with no factor has one cell. After any table by city with an empty city, it was refused | it may also take just the trips that an earlier table showed |
| a driver's weight is taken over a whole logbook | a chunk may end inside one. Counting by chunk is safe, but a split partition cuts its rows anew, and would reach other verdicts than those in the log | it is taken over each 256 rows, and no chunk parts those |
| each question is a job, and the log keeps the list | every entry about a job, and every client that reads one, would need to know a part from the whole | a study is one job. The log knows only when to admit it |
| questions may be added later | it needs the fat atoms kept in the state, and a version that an erasure ends within hours | not built |

The home goes through all the turns in its first round, since no amount has a say in them. Power sums add up, so a merged atom costs no pass. But a pair of trips must still agree in all the study's keys,
since the product of two sums does not add. So later keys do thin earlier tables a little. A pass for each question would mend that, at up to 233,000 sums a chunk each time.

One job of forty rounds would be run again from its first by every new home. So its progress says where the present question began, and the rounds before that are let go.

## What it shows

Four real nodes, test builds on four busy cores, the default rules and 32 cities. Each study was asked while drivers were still uploading, and its version had just over 30,000 of them, with 20 trips on average.
Every figure and N that was shown equalled DuckDB's or statsmodels's.

| Study | Took | Table | Shown | Cells with ten drivers |
| --- | --- | --- | --- | --- |
| a median and an average | 37 s | by city; by platform | 32; 6 | 32; 6 |
| | | then by both | 178 | 192 |
| the example | 530 s | gross pay by city and service; net pay | 120; 120 | 128 |
| | | the share under a floor, by the same | **48** | 123, on both sides of the floor |
| | | the take rate; the regression | both periods; all trips | |

The floor does badly. The likely cause is that a driver needs two trips on its rarer side in one upload, one of them held out, and they must agree in the later questions' keys too. That was not taken apart.

`--explain` assumes Zipf's law and uploads of one length. On 2,000 drivers it guessed 45 cells of gross pay, and 31 were shown.

Six tables of margins over 512 cities first ran out of the audit's budget. A total's row is as long as the grid, and each cell under it met that row first. I took the order of the earlier cells for the cause, and sorting them was not enough.
Cells come in the order of their atoms, so it was mended by having the *last* atom lead each row.

## Holes, on paper

| Hole | What was done |
| --- | --- |
| The side of a mark where there is no wait passes because the other is fat. A later `WHERE wait_s = 0` is then already in the span, and reads that one trip | a mark is a cut from the start if any question compares its amount |
| A regression could drop the fat side of a mark for overlapping, and keep the side that it covered | both sides pass or fail together |
| `sum(least(pay, 5000))` needs no key where nothing else reads the pay, but another question can | that is judged over the whole study |
| The surge in one regression, and its square or a condition on it in another question, read the trip with a third value | the check of forms is over the whole study |
| The question with a subquery is audited apart. Its count of drivers on one platform, less another's `count(DISTINCT driver_id)`, is one driver | the other count is withheld unless the two are the same. Refusing would stop a common sort of study |
| A study that is falsely declared standard needs no signature. The home refuses it, but its admission had used up the whole pool | only one that is declared for review is admitted as a study |
| Rules 1 did not keep the last approved job's position | the upgrade follows the common editions back, and takes the first that it cannot show to be common |
| A lone job just after a study had ten drivers since the last edition, and none since the study | it waits for ten more |

Three are left, and are in privacy.md. A count of drivers with a rare kind of trip is nearly a count of such trips, which another table can give for slightly other cells. A standard sum less a study's
has a sixteenth of the trips to hide an odd amount among. And a driver who withdraws, and sends again all but the held-out trip, is one fewer of the ten.

## Small cities

A listed city counts its drivers from one weekly edition to the next. Counting since a city was last *shown* was tried in the model first. It lets every upload tip some city over: 365 uploads placed 25% of pseudonyms in their cities, for 9%.

A logbook's city is secret, so no node can mark its run as old. It is one gate a trip instead, in the same place for tables, subqueries and regressions, and none while the list is empty.
Masking the cities' columns would be free for the median by city. It was left, since it is a second mechanism, and with a summary only new trips take the gate.
