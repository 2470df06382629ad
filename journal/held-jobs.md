# Held jobs, and the sums test

**The problem.** Two honest-looking sums could be subtracted down to one trip: all platforms, and all but one that has a single trip. The planner
could say which questions are standard, but the log ran them all. `review.rs` in the network tests has that pair.

## The log holds a job by what its request declares

The log cannot plan: that takes up to 0.15 s, on every follower. So a request declares its class and template, as it does its weight, and the home
refuses a false one. A signature is one entry, and not a petition passed by hand, so that a held job's approvals are public as they come.

## The test is not the one that was designed

The design: since the last sums job each non-empty cell has gained 200 trips of ten drivers, no upload being over a fifth; and each column is off its default for none
of those drivers, or for ten. Four things changed.

| Designed | Why not | Built |
| --- | --- | --- |
| no upload over a fifth | one large upload would fail everybody's test; and five accomplices could send 195 of the 200 | at most 20 of a driver's trips count |
| a column is off its default for *none* of the new drivers, or ten | if no new trip has a bonus, two answers differ by exactly the old one | none in the whole cell, or ten new |
| test all nine columns, so that a version can be shared | with the stricter rule, one rare column would hold every question | test those that are read; a job that shares a version is tested too, from the same baseline |
| cells are levels and pairs of levels | with three factors, pairs' indicators can cancel on the new trips and not on an old one | all keys crossed |

Products of two columns are tested too: ten drivers may have tips, and ten bonuses, while one trip has both.

Capping each driver takes a comparison for each driver and cell: at 1.1 ms each, 12 minutes of CPU for a day's drivers in one partition and 30 cells (calculated). Weighting a driver's rows by
a public 20/rows is free, but undercounts a long history by the number of cells that it spreads over. So drivers are hashed into 60 buckets, the buckets are summed with public weights, and the home caps
those. It never overcounts. Twelve drivers with 20 trips each pass about nine times in ten (calculated).

## The test is a job of its own

It has its own name, and committees run it as they run any job, so nothing in the node knows about retries. As a job's first round, each retry would have reused the job's name on another version,
and votes and orders of two tries could have met. It costs a second pass over the rows, for which cells and columns are empty; old chunks do only that.

## The line

An admission uses up the new trips, so a fast looping job would starve one that needs 20 s of them. Hence one line, by turns, in which trips collect for the first. The minute is counted from the last admission,
and not for each job, so a burst on a quiet pool goes to review together. A failed test gives its contributors back, so rates lose nothing to it.

A prying reader found two holes. A job could go to review untested if rates jobs took each version the moment that it could be made; it is now tested on theirs. And approving the template of sums by month
approved sums by the second; the class is now in the hash.

## Measured

`crates/lab/examples/held_jobs.py`: four nodes on six busy cores, a test build, 30,000 trips at the start, and 14 contributions of 12 trips a second. Seconds from asking to admission.

| Asked | Jobs | To review | Median | Most |
| --- | --- | --- | --- | --- |
| the first regression | 1 | 0 | 0.3 | 0.3 |
| rates, alone | 5 | 0 | 0.1 | 0.2 |
| regressions with no factor, one straight after another | 6 | 0 | 1.7 | 2.0 |
| regressions by platform, likewise | 4 | 0 | 26.9 | 27.1 |
| regressions, beside an analyst who loops | 3 | 0 | 22.0 | 22.3 |
| rates, beside that | 5 | 0 | 0.1 | 0.3 |
| a regression, behind a burst | 1 | 0 | 19.5 | 19.5 |
| the burst | 10 | 0 | 28.1 | 34.0 |
| rates, beside an analyst who loops on what cannot pass | 5 | 0 | 0.0 | 0.1 |
| the first regression beside that | 1 | 0 | 8.2 | 8.2 |
| later ones | 2 | 0 | 38.4 | 61.4 |
| rates, on a quiet pool | 3 | 0 | 0.1 | 0.1 |
| a burst, on a quiet pool | 10 | 10 | 60.9 | 60.9 |

Regressions are by platform unless it says otherwise. The wait of a minute is the one turn that the hopeless analyst gets before it goes behind.

We had guessed seconds for every regression. That holds if no other sums were just asked. Straight after another, a regression by platform waits for its smallest platform: 7% of 168 trips a second is 17 s for 200. Only a lower
threshold would shorten that.
