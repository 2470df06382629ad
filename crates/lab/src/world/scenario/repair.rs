//! Moving a partition over volunteers' lines, to see how much of them that uses.

use std::time::Duration;

use super::{Dice, HOME_LINE, Query, SECOND, Scenario, Step};

/// The trips of each driver. They make batches of a few megabytes.
const TRIPS_EACH: usize = 250;
/// What the slow member has, in Mbit/s.
const SLOW_MBIT: u64 = 10;

impl Scenario {
    pub(super) fn repair(seats: usize, trips: usize, has_slow_member: bool) -> Self {
        let mut lines = vec![HOME_LINE; seats + 1];
        if has_slow_member {
            lines[1].1 = SLOW_MBIT;
        }
        let mut scenario = Self { founding_nodes: seats, ..Self::calm(seats, lines, SECOND * 3600) };
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        scenario.at(Duration::ZERO, [Step::AwaitHonestHolders]);
        scenario.at(Duration::ZERO, [Step::Start(seats)]);
        scenario.lose(1)
    }

    pub(super) fn interrupted_repair(seats: usize, trips: usize) -> Self {
        let mut scenario = Self::repair(seats, trips, false);
        let wait = scenario.steps.iter().position(|it| matches!(it.1, Step::AwaitResharing)).expect("a repair has one");
        scenario.steps.insert(wait, (scenario.steps[wait].0, Step::CutCoordinator(6, SECOND * 38)));
        scenario
    }

    pub(super) fn repair_under_jobs(seats: usize, trips: usize) -> Self {
        let mut scenario = Self::repair(seats, trips, false);
        let wait = scenario.steps.iter_mut().find(|it| matches!(it.1, Step::AwaitResharing)).expect("a repair has one");
        wait.1 = Step::AskUntilReshared;
        scenario
    }

    pub(super) fn top_up_amid_repair(seats: usize, trips: usize, kbit_s: u64) -> Self {
        let mut scenario = Self::calm(seats, vec![HOME_LINE; seats + 1], SECOND * 3600);
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        let loss = [Step::AwaitHonestHolders, Step::NarrowNodes(kbit_s), Step::Decimate(1), Step::AwaitDraw];
        scenario.at(SECOND * 20, loss);
        let miss = [
            Step::FirstMembers(3..4, |node| Step::Pause(node, true)),
            Step::Contribute { driver: 1000, trips: 12, repeats: 0 },
            Step::Settle,
            Step::FirstMembers(3..4, |node| Step::Pause(node, false)),
        ];
        scenario.at(SECOND * 50, miss);
        scenario
            .at(SECOND * 50, [Step::Phase("top-up"), Step::AwaitTopUp(0), Step::Phase("rest"), Step::AwaitResharing]);
        scenario
    }

    pub(super) fn top_ups_amid_jobs(seats: usize, trips: usize, kbit_s: u64) -> Self {
        let mut scenario = Self::calm(seats, vec![HOME_LINE; seats + 1], SECOND * 3600);
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        let loss = [Step::AwaitHonestHolders, Step::NarrowNodes(kbit_s), Step::Decimate(1), Step::AwaitDraw];
        scenario.at(SECOND * 20, loss.into_iter().chain((0..6).map(|_| Step::Ask(Query::FilteredMedian))));
        for turn in 0..2 * seats {
            let member = turn % seats..turn % seats + 1;
            let miss = [
                Step::FirstMembers(member.clone(), |node| Step::Pause(node, true)),
                Step::Contribute { driver: 1000 + turn, trips: 12, repeats: 0 },
                Step::AwaitReceipt,
                Step::FirstMembers(member, |node| Step::Pause(node, false)),
            ];
            scenario.at(SECOND * (80 + 3 * turn as u32), miss);
        }
        let end = [Step::Phase("top-up"), Step::AwaitTopUp(0), Step::Phase("rest"), Step::NarrowNodes(1_000_000)];
        scenario.at(SECOND * (80 + 6 * seats as u32), end);
        scenario
    }

    pub(super) fn top_up_amid_refill(seats: usize, trips: usize, kbit_s: u64) -> Self {
        let mut scenario = Self::calm(seats, vec![HOME_LINE; seats], SECOND * 3600);
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        let loss = [Step::AwaitHonestHolders, Step::NarrowNodes(kbit_s), Step::LoseSaved(1), Step::Start(1)];
        scenario.at(SECOND * 20, loss);
        let miss = [
            Step::Pause(3, true),
            Step::Contribute { driver: 1000, trips: 12, repeats: 0 },
            Step::Settle,
            Step::Pause(3, false),
        ];
        scenario.at(SECOND * 60, miss);
        let end = [Step::Phase("top-up"), Step::AwaitTopUp(1), Step::Phase("rest"), Step::AwaitTopUp(0)];
        scenario.at(SECOND * 60, end);
        scenario
    }

    /// At the draw, t members lack one batch of many, so that no job can run.
    pub(super) fn loss_amid_top_up(seats: usize, trips: usize, kbit_s: u64) -> Self {
        let mut scenario = Self::calm(seats, vec![HOME_LINE; seats + 1], SECOND * 3600);
        let contribute = |driver, trips| [Step::Contribute { driver, trips, repeats: 0 }, Step::Settle];
        let (laggards, now) = (1..1 + seats / 3, Duration::ZERO);
        scenario.at(now, (0..trips.div_ceil(TRIPS_EACH)).flat_map(|driver| contribute(driver, TRIPS_EACH)));
        scenario.at(now, [Step::AwaitHonestHolders, Step::FirstMembers(laggards.clone(), |it| Step::Pause(it, true))]);
        scenario.at(now, contribute(1000, 4 * TRIPS_EACH));
        let back = Step::FirstMembers(laggards, |it| Step::Pause(it, false));
        scenario.at(now, [Step::NarrowNodes(kbit_s), Step::FirstMembers(0..1, Step::Vanish), back, Step::AwaitDraw]);
        scenario.at(now, (1001..1011).flat_map(|driver| contribute(driver, 1)));
        scenario.at(now, [Step::AwaitSeat(4), Step::NarrowNodes(1_000_000)]);
        scenario
    }

    /// There are so many nodes that the council can do without those who are lost.
    pub(super) fn rescue(seats: usize, trips: usize) -> Self {
        let mut scenario = Self::calm(seats, vec![HOME_LINE; 2 * seats + 1], SECOND * 3600);
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        scenario.at(Duration::ZERO, [Step::AwaitHonestHolders]);
        scenario.lose(seats / 3 + 1)
    }

    pub(super) fn receipts_amid_rescue(seats: usize, trips: usize) -> Self {
        let mut scenario = Self::rescue(seats, trips);
        let wait = scenario.steps.iter().position(|it| matches!(it.1, Step::AwaitResharing)).expect("a repair has one");
        let contribute = |driver| [Step::Contribute { driver, trips: 12, repeats: 0 }, Step::AwaitReceipt];
        scenario.steps.splice(wait..wait, (1000..1012).flat_map(contribute).map(|step| (SECOND * 20, step)));
        scenario
    }

    /// Only the one member is lost, so any further handoff has undone work.
    pub(super) fn late_log(seats: usize, trips: usize, (least, most): (u64, u64), dice: &mut Dice) -> Self {
        let mut scenario = Self::calm(seats, vec![HOME_LINE; seats + 3], SECOND * 3600);
        scenario.load(trips.div_ceil(TRIPS_EACH), TRIPS_EACH);
        let (loss, contribute) =
            (SECOND * 40 + dice.up_to(SECOND * 80), Step::Contribute { driver: 1000, trips: 12, repeats: 0 });
        scenario.at(SECOND, [Step::DelayBlocks(least, most)]);
        scenario.at(loss, [Step::Phase("repair"), Step::Decimate(1), Step::AwaitDraw, Step::AwaitResharing]);
        scenario.at(loss, [Step::Phase("work"), contribute, Step::Ask(Query::Totals), Step::Settle]);
        scenario
    }

    /// The committee loses some members. The phase "draw" lasts until others are drawn, and "repair" until those hold everything.
    fn lose(mut self, lost: usize) -> Self {
        let loss = [Step::Phase("draw"), Step::Decimate(lost), Step::AwaitDraw];
        let repair = [Step::Phase("repair"), Step::AwaitResharing, Step::Phase("release"), Step::AwaitHonestHolders];
        self.at(SECOND * 20, loss.into_iter().chain(repair));
        self
    }
}
