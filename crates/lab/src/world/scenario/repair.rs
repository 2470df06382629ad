//! Moving a partition over volunteers' lines, to see how much of them that uses.

use std::time::Duration;

use super::{HOME_LINE, SECOND, Scenario, Step};

/// The trips of each driver. They make batches of a few megabytes.
const TRIPS_EACH: usize = 250;
/// What the slow member has, in Mbit/s.
const SLOW_MBIT: u64 = 10;

impl Scenario {
    /// One committee loses some members. The phase "draw" lasts until others are drawn, and "repair" until those hold everything.
    pub(super) fn repair(seats: usize, trips: usize, lost: usize, has_slow_member: bool) -> Self {
        let mut lines = vec![HOME_LINE; seats + lost];
        if has_slow_member {
            lines[1].1 = SLOW_MBIT;
        }
        let mut scenario = Self { founding_nodes: seats, ..Self::calm(seats, lines, SECOND * 3600) };
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        scenario.at(Duration::ZERO, [Step::AwaitHonestHolders]);
        scenario.at(Duration::ZERO, (seats..seats + lost).map(Step::Start));
        let loss = [Step::Phase("draw"), Step::Decimate(lost), Step::AwaitDraw];
        let repair = [Step::Phase("repair"), Step::AwaitResharing, Step::Phase("release"), Step::AwaitHonestHolders];
        scenario.at(SECOND * 20, loss.into_iter().chain(repair));
        scenario
    }
}
