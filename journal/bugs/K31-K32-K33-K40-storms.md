# K31, K32, K33, K40. Bulk loads and storms do not always settle

**Status:** K33 is fixed, and the rest are open

**K33.** A committee takes its seat a moment before it has the last batches. Clients that gave up then were told that it had no holders, or that their queued job waited for a rescue. A holder now
counts for that if it has all that its committee has been given, and a queued job blames a partition only if no committee has a quorum of holders. `status` was right, and says what is still to
come. A job is cancelled only if none of the partition's committees has enough holders. The test is `world::a_bulk_load_ends_and_no_driver_is_told_that_a_new_committee_has_no_holder`.

**The rest.** With 450 drivers waiting at each committee, top-ups fed on themselves (K31). 20 minutes after 100 of 800 nodes died, 23 jobs were open and 16 partitions still moving (K32).
A job that waited on full disks was never traced (K40). The first two were on machines whose processors were saturated, which the simulator does not model: its `bulk` and `storm` end. H3 and H4 may have been the cause.
Those runs have not been repeated, and no test of CI's size shows it.

The simulator now has `--slowness`. With all work 60 times slower, `bulk` ends at 4 and 13 seats and `storm` ends, with a repair and three jobs in 74 s. So they were not reproduced, which does not show that they are gone:
those networks had fifty times the nodes. `world::a_bulk_load_and_its_handoff_end_though_all_work_takes_a_hundred_times_as_long` is a guard. [H10](H10-rescue-carried-twice.md)'s causes would have made both worse.

K40's other stall, a trial that ended 457 s after its network had healed, is gone: seed 110618 at n = 13 now ends 12 s after. That figure was from before members marked laggards, and the
seed has since been drawn from more kinds of liar, so the very run cannot be repeated. `tests/trials.rs` now holds that seed, and every trial of its four sweeps, to 120 s.
