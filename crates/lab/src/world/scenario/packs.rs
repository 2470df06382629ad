//! Scenarios in which old rows are packed, with row groups of a few dozen rows.

use std::time::Duration;

use super::derived::PARTITION_ROWS;
use super::{Dice, HOME_LINE, SECOND, Scenario, Stage, Step, WIDE_LINE};
use crate::corrupt::Kind;
use crate::world::query::Query;

const INDEXED_ROWS: u64 = 16;
const QUERIES: [Query; 6] =
    [Query::Totals, Query::Medians, Query::FilteredMedian, Query::Slope, Query::TakeRate, Query::TipsByDriver];
const STAGES: [Stage; 5] = [Stage::Due, Stage::Made, Stage::Retired, Stage::Drawn, Stage::Succeeded];

impl Scenario {
    /// Faults strike at one stage of packing, amid jobs and contributions. Then packed drivers send their trips again or withdraw,
    /// and the partition may split. In the end the disks must have the trips of the receipts, once each, and no others.
    pub(super) fn packs(liar: Option<Kind>, seats: usize, epoch: Duration, seed: u64, dice: &mut Dice) -> Self {
        // Liars must have seats.
        let (founding_nodes, splits) = (if liar.is_some() { seats } else { seats + 2 }, dice.below(3) == 0);
        let nodes = if splits { 2 * seats + 2 } else { founding_nodes };
        let calm = Self::calm(seats, vec![dice.pick(&[WIDE_LINE, HOME_LINE]); nodes], epoch.max(SECOND * 45));
        let mut scenario = Self { founding_nodes, partition_rows: PARTITION_ROWS, ..calm };
        let mut victims = dice.some(seats / 3, founding_nodes);
        if let Some(kind) = liar {
            scenario.liars.extend(victims.drain(..).map(|node| (node, kind)));
        }
        scenario.load_in_pairs();
        scenario.at(Duration::ZERO, victims.iter().map(|&node| Step::BackUp(node)));
        scenario.at(Duration::ZERO, [Step::Ask(Query::Totals), Step::Settle, Step::IndexRows(INDEXED_ROWS)]);

        // Twenty seeds in a row have each fault at each stage.
        scenario.at(Duration::ZERO, [Step::Ask(dice.pick(&QUERIES)), Step::AwaitStage(STAGES[seed as usize % 5])]);
        scenario.strike(seed / 5 % 4, victims, dice);
        for _ in 0..4 {
            scenario.at(dice.up_to(SECOND * 20), [Step::Contribute { driver: dice.below(10), trips: 7, repeats: 3 }]);
            scenario.at(dice.up_to(SECOND * 20), [Step::Ask(dice.pick(&QUERIES))]);
        }

        let (later, again) = (SECOND * 20, |driver| Step::Contribute { driver, trips: 1, repeats: 3 });
        scenario.at(later, [Step::Settle, Step::Withdraw(0), Step::Withdraw(1), Step::Settle]);
        scenario.at(later, (founding_nodes..nodes).map(Step::Start).chain(splits.then_some(Step::AwaitSplit(2))));
        scenario.at(later, [again(1), again(2), Step::Ask(dice.pick(&QUERIES)), Step::Settle, Step::CheckPacks]);
        scenario.at(later, [Step::Ask(Query::Medians), Step::Ask(dice.pick(&QUERIES))]);
        scenario
    }

    /// Every member loses a pack before its sources are retired, or after, or after a handoff, or loses those sources. Drivers then send all again.
    pub(super) fn lost_packs(seed: u64) -> Self {
        if let 5 | 6 = seed {
            return Self::packs_lost_before_a_release(seed == 5);
        }
        let calm = Self::calm(4, vec![WIDE_LINE; 4], SECOND * 45);
        let mut scenario = Self { partition_rows: PARTITION_ROWS, ..calm };
        scenario.load_in_pairs();
        let (stage, harm): (_, fn(usize) -> Step) = match seed % 5 {
            0 => (Stage::Made, Step::LoseDerived),
            1 => (Stage::Made, Step::LoseSaved),
            2 => (Stage::Retired, Step::LoseDerived),
            3 => (Stage::Retired, Step::LoseSaved),
            _ => (Stage::Succeeded, Step::LoseDerived),
        };
        scenario.at(Duration::ZERO, [Step::IndexRows(INDEXED_ROWS), Step::AwaitStage(stage)]);
        let struck = Duration::from_millis(300);
        scenario.at(struck, (0..4).map(harm).chain((0..4).map(Step::Start)));
        let later = SECOND * 30;
        scenario.at(later, (![0, 2].contains(&(seed % 5))).then_some(Step::GiveUp));
        scenario.at(later, [Step::Ask(Query::Totals), Step::Settle]);
        scenario.at(later, (0..10).map(|driver| Step::Contribute { driver, trips: 1, repeats: 7 }));
        scenario.at(later, [Step::Settle, Step::CheckPacks, Step::Ask(Query::Medians)]);
        scenario
    }

    /// Rows are packed just before a split or just after it, and every member loses the packs at the next Seat.
    fn packs_lost_before_a_release(are_split: bool) -> Self {
        let calm = Self::calm(4, vec![WIDE_LINE; 10], SECOND * 45);
        let mut scenario = Self { founding_nodes: 4, partition_rows: PARTITION_ROWS, ..calm };
        scenario.load_in_pairs();
        scenario
            .at(Duration::ZERO, (4..10).map(Step::Start).chain([Step::AwaitHandoffs(if are_split { 2 } else { 3 })]));
        scenario.at(Duration::ZERO, [Step::IndexRows(INDEXED_ROWS), Step::AwaitStage(Stage::Retired)]);
        scenario.at(Duration::ZERO, [Step::AwaitSplittingBlock, Step::AwaitStage(Stage::Succeeded)]);
        scenario.at(Duration::ZERO, (0..10).map(Step::LoseDerived).chain((0..10).map(Step::Start)));
        scenario.at(SECOND * 30, [Step::Ask(Query::Totals), Step::Settle, Step::CheckPacks]);
        scenario
    }

    /// A partition whose rows are packed grows large enough for a summary, and a driver who withdraws is subtracted from it.
    pub(super) fn packed_summary() -> Self {
        let mut scenario = Self { partition_rows: 3072, ..Self::calm(4, vec![WIDE_LINE; 6], SECOND * 360_000) };
        scenario.load(5, 120);
        let repair = |count| [Step::Phase("repair"), Step::Decimate(1), Step::AwaitHandoffs(count)];
        let ask = |name| [Step::Phase(name), Step::Ask(Query::CountedQuartiles), Step::Settle, Step::Phase("idle")];
        scenario.at(Duration::ZERO, [Step::IndexRows(0), Step::AwaitPacks].into_iter().chain(repair(1)));
        scenario.at(Duration::ZERO, ask("unpacked"));
        scenario.at(Duration::ZERO, (5..8).map(|driver| Step::Contribute { driver, trips: 120, repeats: 0 }));
        scenario.at(SECOND * 90, ask("looked up").into_iter().chain([Step::Withdraw(0), Step::Settle]));
        scenario.at(SECOND * 90, ask("subtracted").into_iter().chain(repair(2)));
        scenario.at(SECOND * 150, ask("handed over"));
        scenario
    }

    /// Ten drivers, in enough batches for two row groups and a few indexed rows.
    fn load_in_pairs(&mut self) {
        let contribute = |driver| Step::Contribute { driver, trips: 7, repeats: 0 };
        self.at(Duration::ZERO, (0..5).flat_map(|pair| [contribute(pair), contribute(pair + 5), Step::Settle]));
    }

    /// On a calm network, a median is taken and a seat is refilled, before and after nearly all rows are packed.
    pub(super) fn packing(seats: usize, trips: usize) -> Self {
        let calm = Self::calm(seats, vec![HOME_LINE; seats + 3], SECOND * 360_000);
        let mut scenario = Self { partition_rows: 4 * trips as u64, ..calm };
        scenario.load(trips / 64, 64);
        let repair = |name, count| [Step::Phase(name), Step::Decimate(1), Step::AwaitHandoffs(count)];
        let median = |name| [Step::Phase(name), Step::Ask(Query::FilteredMedian), Step::Settle];
        scenario.at(Duration::ZERO, median("indexed median").into_iter().chain(repair("indexed repair", 1)));
        scenario.at(Duration::ZERO, [Step::Phase("packing"), Step::IndexRows(0), Step::AwaitPacks]);
        scenario.at(Duration::ZERO, repair("packed repair", 2).into_iter().chain(median("packed median")));
        scenario
    }
}
