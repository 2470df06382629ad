//! Standard questions while one of two partitions is rescued, on lines so narrow that this takes many minutes.

use std::time::Duration;

use super::{SECOND, Scenario, Step, WIDE_LINE};
use crate::world::query::Query;

const TRIPS_EACH: usize = 250;
const LOOKUPS: [Step; 2] = [Step::Ask(Query::Medians), Step::Ask(Query::Totals)];

impl Scenario {
    /// The seed chooses what else befalls the partition.
    pub(super) fn answers_amid_rescue(seats: usize, trips: usize, kbit_s: u64, seed: u64) -> Self {
        let calm = Self::calm(seats, vec![WIDE_LINE; 2 * seats + seats / 3 + 3], SECOND * 360_000);
        let mut scenario = Self { council: calm.founding_nodes, partition_rows: trips as u64, ..calm };
        let drivers = trips / TRIPS_EACH;
        scenario.load(drivers, TRIPS_EACH);
        scenario.at(Duration::ZERO, [Step::CheckSummary]);
        // From 6 on the seed counts full uploads, so that what no summary has can be too large for a top-up.
        let (uploads, trips) = if seed < 6 { (8, 3) } else { (seed as usize, TRIPS_EACH) };
        scenario
            .at(Duration::ZERO, (0..uploads).map(|nth| Step::Contribute { driver: drivers + nth, trips, repeats: 0 }));
        scenario.at(Duration::ZERO, [Step::Settle, Step::AwaitHonestHolders, Step::NarrowNodes(kbit_s)]);
        scenario.at(Duration::ZERO, [Step::Phase("calm")].into_iter().chain(LOOKUPS).chain([Step::Settle]));

        let storm = SECOND * if seed < 6 { 60 } else { 150 };
        match seed % 6 {
            // Scans are asked first, and more of them than there are places.
            1 => {
                let scans = (0..6).map(|_| Step::Ask(Query::FilteredMedian));
                scenario.at(storm - SECOND, [Step::Phase("scans")].into_iter().chain(scans));
            }
            // A handoff is under way, and has moved the newest batches.
            2 => scenario.at(Duration::ZERO, [Step::Phase("handoff"), Step::Decimate(1), Step::AwaitDraw]),
            // The new members miss new batches by turns.
            3 => (0..seats).for_each(|seat| scenario.miss_uploads(storm + SECOND * (90 + seat as u32), seat)),
            // Drivers withdraw, whose trips are in the oldest batches.
            4 => scenario.at(storm, (0..3).map(Step::Withdraw)),
            5 => return scenario.seated_late(seats),
            _ => {}
        }
        scenario.at(storm, [Step::Phase("storm"), Step::Decimate(seats / 3 + 1)].into_iter().chain(LOOKUPS));
        scenario.at(storm + SECOND * 120, [Step::Phase("rescue")].into_iter().chain(LOOKUPS));
        scenario.at(storm + SECOND * 120, [Step::AwaitResharing, Step::Phase("whole")]);
        scenario.at(storm + SECOND * 120, [Step::NarrowNodes(1_000_000), Step::Settle]);
        scenario
    }

    /// Questions wait for longer than any job waits for its own partition's summary.
    fn seated_late(mut self, seats: usize) -> Self {
        let storm = [Step::BarHandovers(true), Step::Phase("storm"), Step::Decimate(seats / 3 + 1)];
        self.at(Duration::ZERO, storm.into_iter().chain(LOOKUPS));
        self.at(SECOND * 150, [Step::Phase("waiting")]);
        self.at(SECOND * 210, [Step::Phase("seated"), Step::BarHandovers(false), Step::Settle]);
        self
    }

    /// Of several drivers, some are the first partition's.
    fn miss_uploads(&mut self, time: Duration, seat: usize) {
        self.at(time, [Step::SittingMember(seat, |node| Step::Pause(node, true))]);
        self.at(time, (0..4).map(|nth| upload(1000 + 4 * seat + nth)).chain((0..4).map(|_| Step::AwaitReceipt)));
        self.at(time, [Step::SittingMember(seat, |node| Step::Pause(node, false))]);
    }
}

fn upload(driver: usize) -> Step {
    Step::Contribute { driver, trips: 3, repeats: 0 }
}
