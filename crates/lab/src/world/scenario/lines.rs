//! How work shares home lines, and what a member thinks of its own.

use std::time::Duration;

use super::{HOME_LINE, Query, SECOND, Scenario, Step, WIDE_LINE};

const TRIPS_EACH: usize = 2000;

impl Scenario {
    /// Some work is done by itself, and again from the third second of a handoff on. The seed picks medians with receipts, a
    /// burst of scans, or nothing.
    pub(super) fn shared_lines(seats: usize, trips: usize, seed: u64) -> Self {
        let mut scenario = Self::on_home_lines(seats, 1, trips);
        let work = |scenario: &mut Self, first_driver| match seed % 3 {
            0 => scenario.medians_and_receipts(first_driver),
            1 => {
                scenario.next(Duration::ZERO, [Step::Ask(Query::Sixteenths), Step::Ask(Query::Quartiles), Step::Settle])
            }
            _ => {}
        };
        scenario.next(SECOND * 10, [Step::Phase("calm")]);
        work(&mut scenario, 1000);
        scenario.next(Duration::ZERO, [Step::Phase("draw"), Step::Start(seats), Step::Decimate(1), Step::AwaitDraw]);
        scenario.next(Duration::ZERO, [Step::Phase("start")]);
        scenario.next(SECOND * 3, [Step::Phase("beside")]);
        work(&mut scenario, 2000);
        scenario.next(Duration::ZERO, [Step::Phase("rest"), Step::AwaitResharing]);
        scenario
    }

    /// A member misses a batch in calm. All are then lost that can be while one more is paused, and two others miss a batch each.
    pub(super) fn top_ups_amid_bulk(seats: usize, trips: usize, kbit_s: u64) -> Self {
        let lost = seats / 3 - 1;
        let mut scenario = Self::on_home_lines(seats, lost, trips);
        scenario.next(SECOND * 10, [Step::NarrowNodes(kbit_s)]);
        scenario.miss_a_batch(lost, "calm");
        scenario.next(SECOND, (seats..seats + lost).map(Step::Start).chain([Step::Decimate(lost), Step::AwaitDraw]));
        (lost + 1..lost + 3).for_each(|member| scenario.miss_a_batch(member, "top-up"));
        scenario.next(Duration::ZERO, [Step::Phase("rest"), Step::AwaitResharing]);
        scenario
    }

    /// A third of the lines are narrow for two jobs. With an odd seed they stay so.
    pub(super) fn recovered_lines(seats: usize, trips: usize, kbit_s: u64, seed: u64) -> Self {
        let (mut scenario, slow) = (Self::on_home_lines(seats, 0, trips), 1..1 + seats / 3);
        let jobs = |count| (0..count).flat_map(|_| [Step::Ask(Query::Quartiles), Step::Settle]);
        scenario.next(SECOND * 10, [Step::Phase("calm")].into_iter().chain(jobs(1)));
        scenario.next(SECOND, [Step::Phase("narrow"), Step::Narrow(slow.clone(), kbit_s)].into_iter().chain(jobs(2)));
        let recovery = seed.is_multiple_of(2).then_some(Step::Narrow(slow, HOME_LINE.1 * 1000));
        scenario.next(SECOND, [Step::Phase("later")].into_iter().chain(recovery).chain(jobs(3)));
        scenario
    }

    /// One committee, whose lines are narrowed once every member holds the trips. The spare nodes are not started.
    fn on_home_lines(seats: usize, spares: usize, trips: usize) -> Self {
        let lines = vec![(HOME_LINE.0, WIDE_LINE.1); seats + spares];
        let mut scenario = Self { founding_nodes: seats, ..Self::calm(seats, lines, SECOND * 3600) };
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        scenario.at(Duration::ZERO, [Step::AwaitHonestHolders, Step::NarrowNodes(HOME_LINE.1 * 1000)]);
        scenario
    }

    /// The phase lasts from the member's return until it is topped up.
    fn miss_a_batch(&mut self, member: usize, phase: &'static str) {
        let miss = [Step::Pause(member, true), Step::Contribute { driver: 1000 + member, trips: 100, repeats: 0 }];
        self.next(SECOND * 3, miss.into_iter().chain([Step::Settle, Step::Pause(member, false)]));
        self.next(Duration::ZERO, [Step::Phase(phase), Step::AwaitTopUp(0), Step::Phase("between")]);
    }

    fn medians_and_receipts(&mut self, first_driver: usize) {
        let contribute = |nth| Step::Contribute { driver: first_driver + nth, trips: 12, repeats: 0 };
        for (nth, query) in [Query::Medians, Query::FilteredMedian].into_iter().enumerate() {
            self.next(Duration::ZERO, [Step::Ask(query)]);
            (0..3).for_each(|second| self.next(SECOND, [contribute(3 * nth + second)]));
            self.next(Duration::ZERO, [Step::Settle]);
        }
    }
}
