# K31, K32, K33, K40. Bulk loads and storms do not always settle

**Status:** open

With 450 drivers waiting at each committee, top-ups fed on themselves (K31). 20 minutes after 100 of 800 nodes died, 23 jobs were open and 16 partitions still moving (K32).
A partition shows no full holder for up to 15 s as a committee sits, and clients blame it (K33). A job that waited on full disks was never traced (K40).
H3 and H4 may be the cause. No fix has been tried, and no test shows it.

K40's other stall, a trial that ended 457 s after its network had healed, is gone: seed 110618 at n = 13 now ends 12 s after. That figure was from before members marked laggards, and the
seed has since been drawn from more kinds of liar, so the very run cannot be repeated. `tests/trials.rs` now holds that seed, and every trial of its four sweeps, to 120 s.
