//! Scenarios in which a summary is made, read, updated and handed over, with row groups of a few dozen rows.

use std::time::Duration;

use super::{Dice, HOME_LINE, KeyStep, RetiringStep, SECOND, Scenario, Stage, Step, WIDE_LINE};
use crate::corrupt::Kind;
use crate::world::query::Query;

/// Makes a row group of 48 rows, and a summary from 768 on.
const PARTITION_ROWS: u64 = 3072;
const ASK: Step = Step::Ask(Query::CountedQuartiles);

impl Scenario {
    /// Faults strike while the summary is made or handed over. Then drivers withdraw, one sends again, and the partition may split.
    pub(super) fn summary(liar: Option<Kind>, seats: usize, seed: u64, dice: &mut Dice) -> Self {
        // Liars must have seats.
        let (founding_nodes, splits) = (if liar.is_some() { seats } else { seats + 2 }, seed % 4 == 3);
        let nodes = if splits { 2 * seats + 2 } else { founding_nodes };
        let calm = Self::calm(seats, vec![dice.pick(&[WIDE_LINE, HOME_LINE]); nodes], SECOND * 90);
        let mut scenario = Self { founding_nodes, partition_rows: PARTITION_ROWS, ..calm };
        let mut victims = dice.some(seats / 3, founding_nodes);
        if let Some(kind) = liar {
            scenario.liars.extend(victims.drain(..).map(|node| (node, kind)));
        }
        scenario.load(if splits { 14 } else { 8 }, 120);
        scenario.at(Duration::ZERO, victims.iter().map(|&node| Step::BackUp(node)));

        // Fifteen seeds in a row have each fault at each stage.
        let stage = [Stage::Made, Stage::Drawn, Stage::Seated][seed as usize % 3];
        scenario.at(Duration::ZERO, [ASK, Step::Settle, Step::AwaitStage(stage)]);
        scenario.strike(seed % 5, victims, dice);
        for _ in 0..3 {
            scenario.at(dice.up_to(SECOND * 20), [Step::Contribute { driver: dice.below(5), trips: 30, repeats: 0 }]);
            scenario.at(dice.up_to(SECOND * 20), [ASK]);
        }

        let later = SECOND * 20;
        scenario.at(later, [Step::Settle, Step::CheckSummary, Step::AskOfFirstVersion(Query::CountedQuartiles)]);
        scenario
            .at(later, [Step::Settle, Step::Withdraw(7), Step::Settle, ASK, Step::Ask(Query::Totals), Step::Settle]);
        scenario.at(later, [Step::AwaitStage(Stage::Drawn), Step::Withdraw(6), Step::Settle, ASK]);
        scenario.at(later, [Step::Contribute { driver: 7, trips: 5, repeats: 50 }, Step::Settle, Step::CheckSummary]);
        scenario.at(later, (founding_nodes..nodes).map(Step::Start).chain(splits.then_some(Step::AwaitSplit(2))));
        scenario.at(later, [ASK, Step::AwaitStage(Stage::Drawn), ASK, Step::CheckSummary, ASK]);
        scenario
    }

    /// The same with drivers' totals, which take two pages. No row is old enough to be archived, so all can be counted again.
    pub(super) fn totals(liar: Option<Kind>, seats: usize, seed: u64, dice: &mut Dice) -> Self {
        let mut scenario = Self::summary(liar, seats, seed, dice);
        let others = (20..52).map(|driver| Step::Contribute { driver, trips: 2, repeats: 0 });
        let first = others.chain([Step::Keys(KeyStep::Archive(48, SECOND * 3600))]);
        scenario.steps.splice(..0, first.map(|step| (Duration::ZERO, step)));
        scenario
    }

    /// On a calm network a query is asked before its summary is made, after that, and after a repair that erases a driver.
    pub(super) fn summarising(liar: Option<Kind>, seats: usize, trips: usize) -> Self {
        let calm = Self::calm(seats, vec![HOME_LINE; seats + 1], SECOND * 360_000);
        let mut scenario = Self { partition_rows: 3 * trips as u64, ..calm };
        scenario.liars.extend((0..seats / 3).filter_map(|node| Some((node, liar?))));
        scenario.load(trips / 64, 64);
        let ask = |phase| [Step::Phase(phase), ASK, Step::Settle];
        scenario.at(Duration::ZERO, ask("scanned"));
        scenario.at(Duration::ZERO, [Step::Phase("summarising"), Step::CheckSummary]);
        scenario.at(Duration::ZERO, ask("looked up"));
        scenario.at(Duration::ZERO, [Step::Phase("repair"), Step::Withdraw(0), Step::Settle]);
        scenario.at(Duration::ZERO, [Step::Decimate(1), Step::AwaitHandoffs(1), Step::CheckSummary]);
        scenario.at(Duration::ZERO, ask("handed over"));
        scenario
    }

    /// Making a large partition's summary takes longer than its committee keeps all its members.
    pub(super) fn summary_churn(seats: usize, trips: usize, seed: u64) -> Self {
        let calm = Self::calm(seats, vec![HOME_LINE; seats + 2], SECOND * 360_000);
        let mut scenario = Self { partition_rows: 3 * trips as u64, ..calm };
        scenario.load(trips / 64, 64);
        scenario.at(Duration::ZERO, [ASK, Step::Settle, Step::AwaitSummary, Step::Phase("repair"), Step::Decimate(1)]);
        (0..6).for_each(|driver| scenario.at(SECOND * 5 * driver, [Step::Withdraw(driver as usize)]));
        let (drawn, jobs) = (SECOND * 25, if seed % 2 == 1 { 30 } else { 0 });
        scenario.at(drawn, [Step::AwaitDraw]);
        (0..jobs).for_each(|job| scenario.at(drawn + SECOND * 3 * job, [ASK]));
        scenario.at(drawn + SECOND * 3 * jobs, [Step::InheritSummary]);
        scenario
    }

    /// As many things happen as to one partition in a day at the brief's intake and churn.
    pub(super) fn summary_day(seats: usize, trips: usize, epoch: Duration, dice: &mut Dice) -> Self {
        const DEPARTURES: usize = 26;
        let (founding_nodes, day, drivers) = (2 * seats - 1, 6 * epoch, trips / 64);
        let calm = Self::calm(seats, vec![HOME_LINE; founding_nodes + DEPARTURES], epoch);
        let mut scenario = Self { founding_nodes, partition_rows: 3 * trips as u64, ..calm };
        scenario.load(drivers, 64);
        scenario.at(Duration::ZERO, [ASK, Step::Settle, Step::CheckSummary, Step::Phase("day")]);

        // Departures are spread out, so that no more than t come within one repair.
        let spell = day / DEPARTURES as u32;
        let mut events = Vec::new();
        for nth in 0..DEPARTURES {
            let time = spell * nth as u32 + dice.up_to(spell);
            events.extend([Step::Decimate(1), Step::Start(founding_nodes + nth)].map(|step| (time, step)));
        }
        let uploads = (0..trips / 3 / 12).map(|nth| Step::Contribute { driver: drivers + nth, trips: 12, repeats: 0 });
        let withdrawals = (0..30).map(|nth| Step::Withdraw(drivers + trips + nth));
        (0..30).for_each(|nth| scenario.steps.insert(1, (Duration::ZERO, leaver(drivers + trips + nth))));
        events.extend(uploads.chain(withdrawals).chain([ASK; 300]).map(|step| (dice.up_to(day), step)));
        events.sort_by_key(|event| event.0);
        let mut last = Duration::ZERO;
        for (time, step) in events {
            scenario.at(Duration::ZERO, [Step::WatchSummary(time - std::mem::replace(&mut last, time)), step]);
        }
        scenario.at(Duration::ZERO, [Step::Phase("night"), Step::Settle]);
        scenario
    }

    /// No disk has room for two more copies of its seat. For five minutes two of the four have room for no page, from the middle of one on.
    pub(super) fn cramped_summary() -> Self {
        const TRIPS: usize = 12_288;
        let calm = Self::calm(4, vec![HOME_LINE; 4], SECOND * 360_000);
        let mut scenario = Self { partition_rows: 4 * TRIPS as u64, ..calm };
        scenario.at(Duration::ZERO, [Step::LeaveRoom(0..4, 40)]);
        scenario.load(TRIPS / 256, 256);
        scenario.at(SECOND * 10, [Step::LeaveRoom(0..4, 50), Step::AwaitStage(Stage::Made)]);
        scenario.at(SECOND * 21 / 2, [Step::LeaveRoom(0..2, 40)]);
        scenario.at(SECOND * 60, [Step::Phase("cramped")]);
        scenario.at(SECOND * 300, [Step::Phase("roomy"), Step::LeaveRoom(0..4, 50), Step::CheckSummary]);
        scenario
    }

    /// With an odd seed most rows are retired, and the partition splits, before the jobs begin and the machines slow down.
    pub(super) fn summary_under_jobs(epoch: Duration, slowness: u32, seed: u64) -> Self {
        let archives = seed % 2 == 1;
        let calm = Self::calm(4, vec![if archives { WIDE_LINE } else { HOME_LINE }; 10], epoch);
        let mut scenario = Self { founding_nodes: 5, partition_rows: PARTITION_ROWS, ..calm };
        scenario.at(Duration::ZERO, [Step::Saturate(1)]);
        scenario.load(16, if archives { 24 } else { 48 });
        if archives {
            let retire = [Step::Keys(KeyStep::Archive(48, SECOND)), Step::Retiring(RetiringStep::Check)];
            scenario
                .at(Duration::ZERO, retire.into_iter().chain((5..10).map(Step::Start)).chain([Step::AwaitSplit(2)]));
        }
        scenario.at(
            Duration::ZERO,
            [Step::Saturate(slowness), Step::Phase("jobs"), Step::AskUntilSummarised(Query::FilteredMedian)],
        );
        scenario.at(Duration::ZERO, [Step::Phase("summarised"), Step::Settle, ASK]);
        scenario
    }

    /// The lines are narrow, so that the batches take far longer to rescue than the summary.
    pub(super) fn summary_storm(seats: usize, trips: usize) -> Self {
        let calm = Self::calm(seats, vec![HOME_LINE; seats + seats / 3 + 1], SECOND * 360_000);
        let mut scenario = Self { council: calm.founding_nodes, partition_rows: 3 * trips as u64, ..calm };
        scenario.load(trips / 64, 64);
        scenario.at(Duration::ZERO, [ASK, Step::Settle, Step::CheckSummary, Step::NarrowNodes(2000)]);
        scenario.at(Duration::ZERO, [Step::Phase("storm"), Step::Decimate(seats / 3 + 1), ASK]);
        scenario.at(Duration::ZERO, [Step::AwaitDraw, Step::AwaitResharing, Step::Phase("whole"), Step::Settle]);
        scenario
    }
}

/// One who will withdraw, and takes few trips along.
fn leaver(driver: usize) -> Step {
    Step::Contribute { driver, trips: 8, repeats: 0 }
}
