# K31, K32, K33, K40. Bulk loads and storms do not always settle

**Status:** fixed, as far as small networks can show. The runs on 800 nodes have not been repeated.

**Found by.** A reading of the project's own documents, tests and history at db05a7c, which already admitted it.

**How it showed.** With 450 drivers waiting at each committee, top-ups fed on themselves, and a trip cost twenty times its bytes (K31). 20 minutes after 100 of 800 nodes died, 23 jobs were open and 16 partitions still moving (K32).
Clients that gave up then were told that a partition had no holder (K33). With t+1 full disks a job waited until there was room, and said only that it was being worked on (K40).

**Cause.** K31 and K32 were on machines whose links ran on their own saturated cores. Slow processors alone, at 60 and 100 times the work, did not reproduce them in the simulator. Full lines do, if timeouts are fixed as they then were ([H3, H4](H4-narrow-rescue.md)):

| Scenario | With fixed timeouts | Now |
| --- | --- | --- |
| `narrow-bulk`: 450 drivers, 7 seats, 2 Mbit/s | all have receipts after 180 s. Ten minutes later a member is still not topped up: 357 MB, 50 attempts at 18 tasks | whole in 57 to 121 s, with 67 to 97 MB (6 seeds) |
| `narrow-storm`: 26 nodes, 1 Mbit/s, one quorum lost under three jobs | no job has ended after ten minutes: 892 MB, 196 attempts at 53 tasks | all ended and whole in 79 to 181 s, with 34 to 93 MB (8 seeds) |

Those are the two bugs' marks, so this is their likely cause. It is not proved of the large runs, and the burst of K32 was also more work than its machines could do in the time.

K33: a committee takes its seat a moment before it has the last batches. K40: if two members have each missed a batch when their disks fill, neither can be topped up, and too few hold everything for a job.
That wait is right, and ends when there is room. But the client asked members only whether they answered.

**Fix.** Timeouts follow the links. A holder counts for a client's reason if it has all that its committee has been given, and a queued job blames a partition only if no committee has a quorum of holders.
`status` was right: a holder has everything, and it says what is still to come. The client says when members answer but lack shares.

**Tests,** in `lab/tests/world.rs`.

- `a_bulk_load_that_fills_every_line_leaves_every_member_a_holder` and `after_a_storm_that_fills_every_line_all_jobs_end_and_all_partitions_are_whole`. The table's middle column is their seed 0, with the clocks made to ignore lags.
- `a_bulk_load_ends_and_no_driver_is_told_that_a_new_committee_has_no_holder`, and its saturated form ([L19](L19-holders-who-are-behind.md)).
- `while_more_than_t_disks_are_full_a_job_is_answered_or_its_analyst_is_told_why_not`. In 9 of its 16 seeds the job waits for room, and all 9 fail if that reason is taken out.
- K40's other stall, a trial that ended 457 s after its network had healed, is gone: seed 110618 at n = 13 now ends 12 s after. That figure was from before members marked laggards, and the
  seed has since been drawn from more kinds of liar, so the very run cannot be repeated. `tests/trials.rs` holds that seed, and every trial of its four sweeps, to 120 s.

**Cost.** None beyond that of H3 and H4.
