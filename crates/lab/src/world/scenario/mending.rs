//! A storm on one committee, seen to its end on volunteers' lines.

use std::time::Duration;

use super::{HOME_LINE, SECOND, Scenario, Step};

/// The trips of each driver. They make batches of a few megabytes.
const TRIPS_EACH: usize = 250;

/// What goes on while a partition is mended.
#[derive(Clone, Copy, Debug)]
pub(in crate::world) struct Bustle {
    /// Two members lose a third of their time, in pauses of up to some seconds.
    pub has_pauses: bool,
    /// Uploads come as often as batches do at a partition's full intake.
    pub has_uploads: bool,
    /// Three scans are always open.
    pub has_jobs: bool,
}

impl Scenario {
    /// The seed's units pick how many are lost: 3, 5 or 8 of 22. Its tens are the sum of 1 for pauses, 2 for uploads and 4 for jobs.
    pub(super) fn mending(seats: usize, trips: usize, seed: u64) -> Self {
        let (t, flags) = (seats / 3, seed / 10 % 10);
        let lost = [t / 2, (2 * t + 1) / 3, t + 1][seed as usize % 10 % 3];
        let bustle = Bustle { has_pauses: flags & 1 > 0, has_uploads: flags & 2 > 0, has_jobs: flags & 4 > 0 };
        // There are so many nodes that the council can do without those who are lost.
        let mut scenario = Self::calm(seats, vec![HOME_LINE; 2 * seats + 1], SECOND * 3600);
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        scenario.at(Duration::ZERO, [Step::AwaitHonestHolders]);
        scenario.at(SECOND * 20, [Step::Phase("draw"), Step::Decimate(lost), Step::SeeStormThrough(bustle)]);
        scenario
    }
}
