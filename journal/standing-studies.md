# Standing studies

## The problem

A weekly series needed two signatures each week. And a table by week showed only its newest week, since the earlier weeks' uploads were used up. The [first design of studies](studies.md) had set standing ones aside,
because "one can be signed again each month". Nobody who tried it would have done that for a year.

## A run is an ordinary study

So nothing new had to be proved about sums. Each run takes the trips that began in its period, and counts only uploads that are its own: those since the last approved job, or those of its [sample](samples.md).
Figures over drivers are outside that proof, and a series would follow the same drivers from week to week, so it has none. The design named subqueries and counts. I added clustered errors, which the privacy page lists with those.

| Choice | Other options |
| --- | --- |
| A node asks for each run, with the key of the routine questions, and the log takes only the request that is due | The log could make the job itself, as it makes editions. The history would then have no request for it, and exhibits, lists and pages all begin from one |
| The standing study stays an open job | A table of its own would have needed its own cancellation, revocation, room and listing. As a job it has them all, and a decree ends it as it ends any that is unadmitted |
| The state lists each run's records for good, 49 bytes a run | A year's series lies among some 35,000 records of routine questions, and a page may search only the last 1,024 |
| The period's condition is planned by itself, and joined to each question's filter | Pasting it into the text lets `true) OR (true` or a comment escape it |
| A run with a sample reads from its period's start until three days after its end | The first three of those days were the run before's, so it counts by seven. Reading only those seven would lose trips that are saved on the day that they are made |

`from` was not in the design. With a sample nothing forbids beginning in the past, and the runs then follow each other at once. On the whole pool the first would use up the rest, so the client refuses that.

## Wrong clocks

A period is run once. A council whose clocks are a year fast would spend all 52 in a minute, on weeks that have no trips yet.

I first meant to run at once, and to run again if the date came back. Then clocks that are wrongly *slow* undo good runs, and a period has two answers of which a reader must be told the right one.
The log already doubts its date for a day after a leap of two days, for withdrawals and holds, so runs use that. The price is a day's delay after a long outage, and `series` says so.

## Passing weeks in a test

libfaketime is not among what `make test` needs, and the one earlier shim had a fixed offset, which takes a restart to change. `examples/raise/clock.c` reads the date from a file's *length*.
That changes in one step for all running programs, with no race on a half-written number. A week passes in two steps, the last of one day, so that the log believes it.

The tutorial's own commands are its test. On four busy cores, with 1,200 drivers, four weeks, 57,600 trips and four nodes, it takes about 37 s. All eight medians of the series, the four means and the regression with
clustered errors equal DuckDB's and statsmodels'. Its first draft had `factor(city)`, and was refused for 64 coefficients: the charter has 32 cities, whatever the `WHERE` says.

## What remains

A trip that is saved after its run is in no period. On the whole pool, any other approved job thins the next run.
A run's weight changes with its period, so no home can check the analyst's word for it. Every run therefore queues as a heavy job, and is charged to nobody.
