//! Scenarios in which derived batches are made, handed over, lost and made again, with row groups of a few dozen rows.

use std::time::Duration;

use ledgerline_query::ColumnSet;

use super::{Dice, HOME_LINE, SECOND, Scenario, Step, WIDE_LINE};
use crate::corrupt::Kind;
use crate::world::query::Query;

/// Makes a row group of 32 rows.
pub(super) const PARTITION_ROWS: u64 = 2048;
const QUERIES: [Query; 3] = [Query::Slope, Query::TakeRate, Query::TipsByDriver];
/// What those read.
const SETS: &[ColumnSet] = &[ColumnSet::Products, ColumnSet::Tipped, ColumnSet::TakeRate];

/// A moment in the life of a partition's derived batches.
#[derive(Clone, Copy, Debug)]
pub enum Stage {
    Due,
    /// The log has the first.
    Made,
    /// An incoming committee has the saved batches, and turns to these.
    Drawn,
    /// It sits, and the old one has yet to erase its own.
    Seated,
    /// The log has retired the sources of a pack.
    Retired,
    /// A committee that was drawn after that sits, and the old one has yet to erase them.
    Succeeded,
}

impl Scenario {
    /// Faults strike at one stage, amid jobs and contributions. Then two drivers withdraw, and the partition may split.
    pub(super) fn derived(liar: Option<Kind>, seats: usize, epoch: Duration, seed: u64, dice: &mut Dice) -> Self {
        // Liars must have seats.
        let (founding_nodes, splits) = (if liar.is_some() { seats } else { seats + 2 }, dice.below(3) == 0);
        let nodes = if splits { 2 * seats + 2 } else { founding_nodes };
        let lines = vec![dice.pick(&[WIDE_LINE, HOME_LINE]); nodes];
        let calm = Self::calm(seats, lines, epoch.max(SECOND * 45));
        let mut scenario = Self { founding_nodes, partition_rows: PARTITION_ROWS, ..calm };
        let mut victims = dice.some(seats / 3, founding_nodes);
        if let Some(kind) = liar {
            scenario.liars.extend(victims.drain(..).map(|node| (node, kind)));
        }
        scenario.load(10, 7);
        scenario.at(Duration::ZERO, victims.iter().map(|&node| Step::BackUp(node)));
        scenario.at(Duration::ZERO, QUERIES.map(Step::Ask));

        // Twenty seeds in a row have each fault at each stage.
        let stage = [Stage::Due, Stage::Made, Stage::Drawn, Stage::Seated][seed as usize % 4];
        scenario.at(Duration::ZERO, [Step::Settle, Step::AwaitStage(stage)]);
        scenario.strike(seed / 4 % 5, victims, dice);
        for _ in 0..3 {
            scenario.at(dice.up_to(SECOND * 20), [Step::Contribute { driver: dice.below(8), trips: 7, repeats: 0 }]);
            scenario.at(dice.up_to(SECOND * 20), [Step::Ask(dice.pick(&QUERIES))]);
        }

        let later = SECOND * 20;
        scenario.at(later, [Step::Settle, Step::Withdraw(8), Step::Withdraw(9), Step::Settle]);
        scenario.at(later, [Step::Ask(dice.pick(&QUERIES)), Step::Settle]);
        scenario.at(later, (founding_nodes..nodes).map(Step::Start).chain(splits.then_some(Step::AwaitSplit(2))));
        scenario.at(later, [Step::AwaitStage(Stage::Drawn), Step::CheckDerived(SETS)]);
        scenario.at(later, QUERIES.map(Step::Ask));
        scenario
    }

    /// One of five faults comes within seconds. Only the victims may lose saved batches.
    pub(super) fn strike(&mut self, fault: u64, victims: Vec<usize>, dice: &mut Dice) {
        let (seats, founding_nodes) = (self.committee, self.founding_nodes);
        let (struck, many) = (dice.up_to(SECOND * 2), 1 + dice.below(founding_nodes));
        let (harm, harmed): (fn(usize) -> Step, _) = match fault {
            0 => (Step::Kill, dice.some(many, founding_nodes)),
            1 => (Step::Restore, victims),
            2 => (Step::Renew, victims),
            3 => (Step::CutPower, dice.some(many, founding_nodes)),
            _ => (Step::LoseDerived, dice.some(many.max(seats), founding_nodes)),
        };
        self.at(struck, harmed.iter().copied().map(harm));
        self.at(struck + dice.up_to(SECOND * 5), harmed.into_iter().map(Step::Start));
    }

    /// On a calm network, each query is asked before and after its backfill, and a seat is refilled after each.
    pub(super) fn backfill(seats: usize, trips: usize) -> Self {
        let calm = Self::calm(seats, vec![HOME_LINE; seats + 3], SECOND * 360_000);
        let mut scenario = Self { partition_rows: 16 * trips as u64, ..calm };
        scenario.load(trips / 64, 64);
        let repair = |count| [Step::Phase("repair"), Step::Decimate(1), Step::AwaitHandoffs(count)];
        scenario.at(Duration::ZERO, repair(1));
        for (repairs, (query, sets)) in (2..).zip([(Query::TakeRate, &SETS[1..]), (Query::Slope, SETS)]) {
            scenario.at(Duration::ZERO, [Step::Phase("computed"), Step::Ask(query), Step::Settle]);
            scenario.at(Duration::ZERO, [Step::Phase("backfill"), Step::CheckDerived(sets)]);
            scenario.at(Duration::ZERO, repair(repairs));
            scenario.at(Duration::ZERO, [Step::Phase("stored"), Step::Ask(query), Step::Settle]);
        }
        scenario
    }
}
