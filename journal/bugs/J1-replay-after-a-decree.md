# J1. After a decree, a stranger could replay a job's old milestones or outcome

**Status:** fixed

**Found by.** The review of jobs at db05a7c.

**How it showed.** A decree dropped a job. A stranger posted its request and milestones again, and the answer left out 700 of 1,700 acknowledged trips.

**Cause.** What committees sign names numbers and positions, and a decree gives those out again.

**Fix.** The digest of every such statement has the era of the last decree: batches, re-sharings, holdings, handovers, openings, milestones, outcomes, alarms and the council's motions.
Milestones that the log already has stay. A client that waits for a job whose admission is dropped says so.

**Tests.** `decrees::a_milestone_from_before_a_decree_does_not_count_for_another_version`. In the ledger's `snapshots.rs`, where a position can be staged exactly:
`an_outcome_from_before_a_decree_does_not_count_for_other_trips_at_the_same_position` and `nothing_that_a_committee_signed_before_a_decree_counts_after_it`.

**Cost.** Those digests have changed.

**Second reading.** A replayed request that names its version gets the new log's version of that position, and an exact answer for it.
