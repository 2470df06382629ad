//! Scenarios in which drivers' running figures are made, read and handed over, with row groups of a few dozen rows.

use std::time::Duration;

use super::derived::PARTITION_ROWS;
use super::{Dice, HOME_LINE, SECOND, Scenario, Stage, Step, WIDE_LINE};
use crate::corrupt::Kind;
use crate::world::query::Query;

const ASK: Step = Step::Ask(Query::MedianDriver);
const DRIVERS: usize = 10;

impl Scenario {
    /// Faults strike while they are made or handed over. Then drivers withdraw, one sends again, and rows may be packed or split.
    pub(super) fn figures(liar: Option<Kind>, seats: usize, seed: u64, dice: &mut Dice) -> Self {
        // Liars must have seats.
        let (founding_nodes, splits) = (if liar.is_some() { seats } else { seats + 2 }, seed % 4 == 3);
        let nodes = if splits { 2 * seats + 2 } else { founding_nodes };
        let calm = Self::calm(seats, vec![dice.pick(&[WIDE_LINE, HOME_LINE]); nodes], SECOND * 60);
        let mut scenario = Self { founding_nodes, partition_rows: PARTITION_ROWS, ..calm };
        let mut victims = dice.some(seats / 3, founding_nodes);
        if let Some(kind) = liar {
            scenario.liars.extend(victims.drain(..).map(|node| (node, kind)));
        }
        (0..2).for_each(|_| scenario.load(DRIVERS, 3));
        scenario.at(Duration::ZERO, victims.iter().map(|&node| Step::BackUp(node)));

        // Fifteen seeds in a row have each fault at each stage.
        let stage = [Stage::Made, Stage::Drawn, Stage::Seated][seed as usize % 3];
        scenario.at(Duration::ZERO, [ASK, Step::Settle, Step::AwaitStage(stage)]);
        scenario.strike(seed % 5, victims, dice);
        for _ in 0..3 {
            scenario
                .at(dice.up_to(SECOND * 20), [Step::Contribute { driver: dice.below(DRIVERS), trips: 7, repeats: 0 }]);
            scenario.at(dice.up_to(SECOND * 20), [ASK]);
        }

        let later = SECOND * 20;
        scenario.at(later, [Step::Settle, Step::CheckFigures, Step::AskOfFirstVersion(Query::MedianDriver), ASK]);
        scenario.at(later, [Step::Settle, Step::Withdraw(7), Step::Withdraw(8), Step::Settle, ASK, Step::Settle]);
        scenario.at(later, [Step::Contribute { driver: 7, trips: 5, repeats: 3 }, Step::Settle]);
        scenario.at(later, [Step::Contribute { driver: DRIVERS, trips: 32, repeats: 0 }, Step::Settle]);
        scenario.at(later, [Step::CheckFigures, ASK, Step::Settle]);
        scenario.at(later, (founding_nodes..nodes).map(Step::Start).chain(splits.then_some(Step::AwaitSplit(2))));
        scenario.at(later, [ASK, Step::AwaitStage(Stage::Drawn), ASK, Step::Settle, Step::CheckFigures, ASK]);
        if seed % 4 == 1 {
            scenario.at(later, [Step::Settle, Step::IndexRows(128), ASK, Step::AwaitPacks]);
            scenario
                .at(later, [Step::Contribute { driver: 0, trips: 32, repeats: 0 }, Step::Settle, ASK, Step::Settle]);
            scenario.at(later + SECOND * 20, [ASK]);
        }
        scenario
    }

    /// On a calm network the median driver is asked before its figures are made, after that, and after a repair that erases a driver.
    pub(super) fn figuring(seats: usize, trips: usize, seed: u64) -> Self {
        let calm = Self::calm(seats, vec![HOME_LINE; seats + 1], SECOND * 360_000);
        let mut scenario = Self { partition_rows: 4 * trips as u64, ..calm };
        (0..2).for_each(|_| scenario.load(trips / 8, 4));
        let ask = |phase| [Step::Phase(phase), ASK, Step::Settle];
        scenario.at(Duration::ZERO, ask("divided"));
        scenario.at(Duration::ZERO, [Step::Phase("figuring"), Step::CheckFigures]);
        scenario.at(Duration::ZERO, ask("stored"));
        if seed % 2 == 1 {
            let slowly = [Step::DelayOpenings(SECOND * 100)].into_iter().chain(ask("slow"));
            scenario.at(Duration::ZERO, slowly.chain([Step::DelayOpenings(Duration::ZERO)]));
            return scenario;
        }
        scenario.at(Duration::ZERO, [Step::Phase("repair"), Step::Withdraw(0), Step::Settle]);
        scenario.at(Duration::ZERO, [Step::Decimate(1), Step::AwaitHandoffs(1), Step::CheckFigures]);
        // By then the new committee has made its stock of masks, which is no part of the job.
        scenario.at(SECOND * 180, ask("handed over"));
        scenario
    }
}
