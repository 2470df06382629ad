//! Scenarios in which questions about all history are asked of a pool that has retired most of it.

use std::time::Duration;

use super::derived::PARTITION_ROWS;
use super::{Dice, KeyStep, Retired, RetiringStep, SECOND, Scenario, Step, WIDE_LINE};
use crate::corrupt::Kind;
use crate::world::query::Query;

/// Their totals take more than one page.
const DRIVERS: usize = 18;
const ASK: Step = Step::Ask(Query::MedianDriver);

fn send(driver: usize, trips: usize) -> [Step; 2] {
    [Step::Contribute { driver, trips, repeats: 0 }, Step::Settle]
}

impl Scenario {
    /// Liars have seats, and other victims may be spared. Gives the latter.
    fn with_liars(&mut self, liar: Option<Kind>, dice: &mut Dice) -> Vec<usize> {
        let mut victims = dice.some(self.committee / 3, self.founding_nodes);
        if let Some(kind) = liar {
            self.liars.extend(victims.drain(..).map(|node| (node, kind)));
        }
        victims
    }

    /// The median driver is asked as retired drivers come back, withdraw and send again, amid faults, handoffs and perhaps a split.
    /// Without that, every fragment is destroyed in the end, and it must still be answered.
    pub(super) fn history(liar: Option<Kind>, seats: usize, seed: u64, dice: &mut Dice) -> Self {
        let (founding_nodes, splits) = (if liar.is_some() { seats } else { seats + 1 }, seed % 3 == 2);
        let nodes = if splits { 2 * seats + 2 } else { founding_nodes };
        let calm = Self::calm(seats, vec![WIDE_LINE; nodes], SECOND * 60);
        let mut scenario = Self { founding_nodes, partition_rows: PARTITION_ROWS, ..calm };
        let victims = scenario.with_liars(liar, dice);
        // With an odd seed there is a summary without totals before anything is archived.
        let first = if seed % 2 == 1 { 44 } else { 4 };
        scenario.at(Duration::ZERO, (0..DRIVERS).flat_map(|driver| send(driver, first)));
        scenario.at(Duration::ZERO, (seed % 2 == 1).then_some(Step::AwaitSummary));
        scenario.at(Duration::ZERO, [Step::Keys(KeyStep::Archive(48, SECOND))]);
        scenario.at(Duration::ZERO, (0..DRIVERS).step_by(2).flat_map(|driver| send(driver, 4)));
        scenario.at(Duration::ZERO, victims.iter().map(|&node| Step::BackUp(node)));
        scenario.at(Duration::ZERO, [Step::Retiring(RetiringStep::Await(Retired::Destroyed)), ASK, Step::Settle]);

        scenario.at(Duration::ZERO, [0, 1, 0, DRIVERS].into_iter().flat_map(|driver| send(driver, 3)).chain([ASK]));
        scenario.strike(seed / 2 % 4, victims, dice);
        let later = SECOND * 10;
        scenario.at(later, [Step::Settle, Step::Withdraw(0), Step::Withdraw(3), Step::Settle, ASK, Step::Settle]);
        scenario.at(later, send(3, 5).into_iter().chain([ASK, Step::AwaitDraw, ASK]));
        scenario
            .at(later, [Step::Settle].into_iter().chain([5, 3, 6, 5].into_iter().flat_map(|driver| send(driver, 8))));
        scenario.at(2 * later, [Step::AskOfLastVersion(Query::MedianDriver), ASK, Step::Settle]);
        scenario.at(2 * later, [Step::AskOfFirstVersion(Query::MedianDriver)]);
        if splits {
            scenario.at(
                2 * later,
                (founding_nodes..nodes).map(Step::Start).chain([Step::AwaitSplit(2), ASK, Step::Settle]),
            );
            scenario.at(6 * later, [Step::Withdraw(1), Step::Settle].into_iter().chain(send(2, 3)).chain([ASK]));
        } else {
            let [check, lose, give_up] =
                [RetiringStep::Check, RetiringStep::LoseFragments, RetiringStep::GiveUpObjects].map(Step::Retiring);
            scenario.at(2 * later, [Step::Settle, check].into_iter().chain(send(7, 2)).chain([lose]));
            scenario.at(3 * later, [ASK, Step::Ask(Query::Medians), Step::Settle, give_up]);
        }
        scenario
    }

    /// The groups turn the archive on over more trips than can be encrypted in an epoch or two. It ends with the first retirement.
    pub(super) fn backlog(trips: usize, kbit: u64) -> Self {
        let mut scenario = Self { partition_rows: 8 * trips as u64, ..Self::calm(4, vec![WIDE_LINE; 4], SECOND * 60) };
        scenario.at(Duration::ZERO, (0..trips / 64).flat_map(|upload| send(upload % DRIVERS, 64)));
        let retired = Step::Retiring(RetiringStep::Await(Retired::Logged));
        let steps = [Step::NarrowNodes(kbit), Step::Keys(KeyStep::Archive(48, SECOND)), retired];
        scenario.at(Duration::ZERO, steps.into_iter().chain([Step::NarrowNodes(1_000_000)]));
        scenario
    }

    /// A job of several rounds scans the retired trips on narrow lines, while one handoff follows another.
    pub(super) fn restoring(liar: Option<Kind>, seats: usize, (trips, kbit): (usize, u64), dice: &mut Dice) -> Self {
        let calm = Self::calm(seats, vec![WIDE_LINE; if liar.is_some() { seats } else { seats + 1 }], SECOND * 60);
        let mut scenario = Self { partition_rows: 8 * trips as u64, ..calm };
        scenario.with_liars(liar, dice);
        scenario.at(Duration::ZERO, (0..DRIVERS).flat_map(|driver| send(driver, trips / DRIVERS)));
        // The job is asked just before the next draw.
        let archive = Step::Keys(KeyStep::Archive(trips as u64 / 4, SECOND));
        scenario.at(
            Duration::ZERO,
            [archive, Step::Retiring(RetiringStep::Check), Step::NarrowNodes(kbit), Step::AwaitDraw],
        );
        scenario.at(
            SECOND * 52 + dice.up_to(SECOND * 5),
            [Step::Ask(Query::FilteredMedian), Step::Settle, Step::NarrowNodes(1_000_000)],
        );
        scenario
    }
}
