# K20, K24. Some jobs cannot outlast their handoffs

**Status:** partly fixed. K24 is fixed, and K20 is open.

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

**Still open.** No baton has what a chunk leaves for the next round, so after a handoff that is worked out again, for every round. The job is slow, and not stuck: every chunk that ends is in the next baton. Only a chunk that outlasts a whole tenure would never end, and a tenure under a long job lasts a handoff and up to a minute, or the epoch.
No run has shown that, and the job's deadline would end it. The test is in that file's `open_bugs`.

**Second reader.** Tried plans that mix batons and pieces on paper, and had two long drivers closed by city through nine handoffs on processes. No liar was run then.
Two long drivers have since been closed through handoffs with a liar that starts attempts without end, and with one that changes values and was named. Both answers were DuckDB's.
