# K20, K24. Some jobs cannot outlast their handoffs

**Status:** partly fixed. K24 is fixed, and K20 is open.

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** On one core, with epochs of 10 s, the job of `jobs::a_long_drivers_pieces_are_summed_again_by_a_committee_that_takes_over_among_them` never ended: every committee
was handed four chunks, and summed the same four again (K24). Two medians in 768 cells outlasted the checker's 180 s with a handoff every 20 s (K20).

**Cause.** A baton had no subtotals, so all of a driver's pieces had to be summed within one tenure. And since [K58](K58-handoffs-put-off.md), a handoff that fills an epoch is followed
by the next at once. Three chunks that were begun together were then often all undone by the next Seat.

**Fix.** A baton that ends inside a driver carries the total of the subtotals so far, and the closing chunk takes it in place of those pieces. If too few hold it, they are summed again as before.
An heir begins with one chunk at a time. The Seat of a handoff that has filled an epoch waits for running jobs as long again, or half the age of the oldest, and a minute at most.
Without the latter, `a_job_goes_on_through_handoff_after_handoff_from_where_it_was` crawled on one core, where a single chunk outlasted most tenures.

**Tests.** In `node/src/jobs/cover.rs`, `a_handoff_undoes_only_a_few_chunks_however_long_a_driver_is` hands over twice at every pair of chunks, and closes each driver in every way that a conductor could choose.
It replaces an expected failure of that name, which looked only at the cut. The test on processes checks the answer.

**Cost.** A baton's plan has one more input, and the baton one driver's subtotals if the partition has a long driver. The longer wait changes nothing with epochs of eight minutes or more.

**Still open.** A baton carries only chunks that have ended, and nothing carries the home's work on a round. So a job is stuck if a round's transfers and conclusion, or one chunk, do not fit between two Seats.
`world --scenario relay --trips 60 --kbit 300` shows it. Three quartiles by hour take 62 s without handoffs, 21 s a round. With epochs of 30 s the job had not ended after 600 s and 16 to 18 handoffs, in each of four seeds.
With epochs of 5 and 15 s it ended, since handoffs that fill their epochs wait for jobs, and with 60 s it did too. With 200 trips, epochs of 60 s stopped it, and 90 s did not.
Since [X3](X3-decree-beyond-the-records.md) the job on 60 trips ends with epochs of 30 s, in each of eight seeds, for a reason that was not traced. The one on 200 trips with epochs of 60 s is now the test. It stuck in two of eight seeds on one later commit, and in six on another.
Only its deadline, four hours or more, would end a stuck job; no run waited for that. With the usual epoch of four hours, a round that does not fit is about as long as that deadline.

**Tried.** Every Seat waited for half the age of the oldest running job, with no limit. All five stuck runs then ended, in 106 to 120 s and in 201 s, with two or three handoffs. But that is done by skipping epochs, for as long as any analyst keeps
a long job running, which is [K58](K58-handoffs-put-off.md) again. The fourth promise rests on rotation, and a job may be delayed or refused, so it was left out. Any limit on the wait only moves the line at which jobs stick, and letting the old
committee finish its round after the Seat puts off its erasure instead. A fix that keeps both promises would have to hand a conclusion over in mid-attempt, or cut it into parts. That was not built.

Nor does a baton have what a chunk leaves for the next round, so after a handoff that is worked out again. This only slows a job. It is some shares for every row, so carrying it would be a second handoff, and that was not built either.

**Expected failures.** `a_job_outlasts_its_handoffs_though_no_round_of_it_fits_between_two` in `world.rs`, and for the repeated work, the one in `cover.rs`.

**Second reader.** Tried plans that mix batons and pieces on paper, and had two long drivers closed by city through nine handoffs on processes. No liar was run then.
Two long drivers have since been closed through handoffs with a liar that starts attempts without end, and with one that changes values and was named. Both answers were DuckDB's.

## Every new home concluded every round again

**Found by** [the long checks](../third-checks.md#the-failures) `cities` and `withdrawals`, with epochs of 20 s. A median did seven rounds in 18 s, and needed 188 s for the next five.

**Cause.** A round's conclusion takes the secret ranks that the one before left. A new home [could no longer recall those](../paired-counts.md), so it got every round's totals again, and concluded them one by one. By the tenth round that filled a tenure.
It did so even for a regression, whose rounds leave no secret.

**Fix.** From its draw, an incoming home takes the latest ranks from the sitting one, at a baton's pace (`node/src/jobs/ranks.rs`). They are a function of the version, so any sharing will do, and the transfer is the proved one that batons use.
One task serves all rounds, so a home that was itself still catching up passes on how far it had come. A round that takes no secret waits for no earlier one.

A member still joins the earlier rounds for any fellow who asks, and asks itself once the log has gained no round for 20 s. So liars who leave the ranks with too few honest members cost a tenure 20 s, and it then goes as it did before.

| Not built | Why |
| --- | --- |
| Taking the ranks only at Seat | in the simulator the Release came 0.3 s later, and erases the keys |
| Falling back only when a conclusion finds its inputs lacking | members without the ranks do not answer its roll call, so it might never find that |

| `world --scenario relay --trips 200` | Before | After |
| --- | --- | --- |
| `--kbit 1000 --epoch 10`, seeds 0 to 3: rounds concluded again | 8 | 1 |
| `--kbit 1000 --epoch 20`, seeds 0 to 2: wait, s | 79, 33, 86 | 32, 49, 51 |
| `--kbit 300 --epoch 30`, seeds 0 to 2: wait, s | 207, 197, 293 | 116, 116, 121 |

That job has three rounds. In three of 15 such runs with handoffs it took longer. Two of those met one more handoff.
`cities` then passed, once, in the dev profile on four cores that it shared with tests. Of members' 2,026 conclusions, 77 were of rounds that the log had. `withdrawals` passed once too, with the next fix.

**Tests.** `a_new_home_goes_on_from_the_old_ones_ranks_and_does_not_conclude_its_rounds_again` in `world.rs`. `a_job_goes_on_through_handoff_after_handoff_from_where_it_was` demanded that some round was concluded again, and now demands that ranks were handed over.
`a_job_outlives_its_whole_home_and_the_other_partition_goes_on` still demands the former. No test aims at the 20 s.

**Cost.** Up to one transfer a round during a handoff, of an element for each figure, or of a study's audit so far. A new home waits up to 3 s for the last. Tasks are named by the rules, so no earlier release meets this one.

## A restarted home asked for all earlier rounds at once

**Found by** `make check-liars-crashes`, once, on saturated cores. After most nodes had restarted, one began over 50 rounds in a second. No round ended for five minutes, and repairs failed for longer. That they starved for this is inferred from the timing.

**Cause.** The home ordered each logged round's totals without waiting. A job that is budgeted as one round ran as twelve, and each worked its rows out afresh.

**Fix.** It asks for a round when it has concluded the one before (`node/src/jobs/replay.rs`), and never for one on which no ranks depend.

**Test.** `a_job_outlives_its_whole_home_and_the_other_partition_goes_on` now demands that order too. On four nodes that were killed in a fourth round, all four rounds began before any ended, and the first three now go in turn. The check takes 40 minutes, and was not run again.

**Cost.** A lone restarted member fetches its fellows' totals one after another, and so catches up later.
