//! Scenarios in which objects are retired, with one for each row group of a few dozen rows.

use std::ops::Range;
use std::time::Duration;

use ledgerline_ledger::{Derived, Kind as Holds};

use super::derived::PARTITION_ROWS;
use super::keys::send;
use super::{Dice, HOME_LINE, KeyStep, SECOND, Scenario, Step, WIDE_LINE};
use crate::corrupt::Kind;
use crate::world::query::Query;

const INDEXED_ROWS: u64 = 16;
const QUERIES: [Query; 4] = [Query::Totals, Query::Medians, Query::FilteredMedian, Query::TipsByDriver];
const STAGES: [Retired; 5] = [Retired::Settled, Retired::Due, Retired::Logged, Retired::Succeeded, Retired::Destroyed];

/// A moment in the retirement of a partition's first object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retired {
    /// Its table has been through a Release.
    Settled,
    /// The summary counts it too, and it is being restored.
    Due,
    Logged,
    /// The next committee sits, and the last has yet to erase the shares.
    Succeeded,
    Destroyed,
}

/// What is done about retirements.
#[derive(Clone, Debug)]
pub enum RetiringStep {
    /// Later steps are put off until then.
    Await(Retired),
    /// They are put off until all that is due has been retired, and no disk has those shares or records.
    Check,
    /// The first object must be found spoilt, and not be retired.
    Deny,
    /// Every node is restarted without its files of the batches with some numbers.
    Lose(Vec<Range<u64>>),
    /// Likewise without its fragments.
    LoseFragments,
    /// Likewise with a sharing of other values for every batch of a kind.
    Alter(Holds),
    /// The groups give up every retired object.
    GiveUpObjects,
    /// Later steps are put off until the window begins with some batch.
    AwaitBoundary(u64),
    /// They are put off until so many batches are in confirmed objects.
    AwaitObjects(u64),
    /// Every node is restarted without its shares of just these batches.
    LoseShares(Range<u64>),
    /// Likewise without its fragments of the objects that have these.
    LoseObjects(Range<u64>),
    /// The groups give those up.
    GiveUpSome(Range<u64>),
    /// The first object must be made again by a later committee, with other nonces.
    CheckRemaking,
    /// These drivers and no others of the first ten must be known to have lost trips.
    CheckBereft(Vec<usize>),
    /// A driver who has no trips withdraws, which saves an empty upload.
    SendNothing(usize),
    /// The groups let a partition hold so many rows.
    RaiseBound(u64),
}

fn step(step: RetiringStep) -> Step {
    Step::Retiring(step)
}

pub(super) fn all_of(kind: Holds) -> Range<u64> {
    Derived { kind, index: 0 }.number()..Derived { kind, index: u32::MAX }.number()
}

impl Scenario {
    /// Faults strike at one stage of retirement, amid jobs and contributions. Then retired drivers send their trips again or withdraw,
    /// and the partition may split. In the end the disks must yield the trips of the receipts, once each, and no others.
    pub(super) fn retirement(liar: Option<Kind>, seats: usize, seed: u64, dice: &mut Dice) -> Self {
        let (mut scenario, victims, growth) = Self::to_archive(liar, seats, dice);
        scenario.archive_ten_drivers();
        scenario.at(Duration::ZERO, victims.iter().map(|&node| Step::BackUp(node)));

        // Twenty seeds in a row have each fault at each stage.
        let stage = RetiringStep::Await(STAGES[seed as usize % 5]);
        scenario.at(Duration::ZERO, [step(RetiringStep::Await(Retired::Settled)), Step::Ask(dice.pick(&QUERIES))]);
        scenario.at(Duration::ZERO, [step(stage)]);
        scenario.strike(seed / 5 % 4, victims, dice);
        for _ in 0..3 {
            scenario.at(dice.up_to(SECOND * 20), [Step::Contribute { driver: dice.below(10), trips: 7, repeats: 3 }]);
            scenario.at(dice.up_to(SECOND * 20), [Step::Ask(dice.pick(&QUERIES))]);
        }

        let later = SECOND * 20;
        scenario.at(later, [Step::Settle, step(RetiringStep::Await(Retired::Destroyed))]);
        scenario.at(later, [Step::Withdraw(0), Step::Withdraw(1), Step::Settle, Step::Ask(dice.pick(&QUERIES))]);
        scenario.at(later, growth);
        scenario.at(later, [send(1, 30, 3), send(2, 30, 3), send(3, 30, 7)].into_iter().flatten());
        scenario.at(later, [step(RetiringStep::Check), Step::Keys(KeyStep::Check)]);
        scenario.at(later, [Step::Ask(Query::Medians), Step::Ask(dice.pick(&QUERIES))]);
        scenario
    }

    /// Every node loses or spoils the same thing, on a network that is otherwise calm. Drivers then send all their trips again.
    pub(super) fn archive_losses(seed: u64) -> Self {
        use RetiringStep::{Alter, Await, Check, Deny, GiveUpObjects, Lose, LoseFragments};
        let mut scenario = Self { partition_rows: PARTITION_ROWS, ..Self::calm(4, vec![WIDE_LINE; 4], SECOND * 60) };
        scenario.archive_ten_drivers();
        let (shares, destroyed) = (0..Derived::SERIES, step(Await(Retired::Destroyed)));
        let confirmed = Step::Keys(KeyStep::Await(super::KeyStage::Confirmed));
        let (first, then) = match seed % 8 {
            // The object decays, or is not of the packs, or the table has other keys. It must be made again.
            0 => ([step(Await(Retired::Settled)), step(LoseFragments)], step(Deny)),
            1 => ([step(Await(Retired::Settled)), step(Alter(Holds::Pack))], step(Deny)),
            2 => ([step(Await(Retired::Settled)), step(Alter(Holds::Table))], step(Deny)),
            // Shares are lost, with or without their packs. Only those that are in no object may be given up.
            3 => ([confirmed, step(Lose(vec![shares, all_of(Holds::Pack)]))], Step::GiveUp),
            4 => ([confirmed, step(Lose(vec![shares]))], Step::GiveUp),
            // No trip stands on the summary.
            5 => ([destroyed, step(Lose(vec![all_of(Holds::Summary)]))], step(Check)),
            6 => ([destroyed, step(LoseFragments)], step(GiveUpObjects)),
            _ => ([destroyed, step(Lose(vec![all_of(Holds::Table)]))], Step::GiveUp),
        };
        scenario.at(Duration::ZERO, first);
        let later = SECOND * 30;
        // An object is made again within seconds, but a loss must first reach the log.
        scenario.at(if seed % 8 < 3 { Duration::ZERO } else { later }, [then, Step::Ask(Query::Medians), Step::Settle]);
        scenario.at(later, (0..10).flat_map(|driver| send(driver, 1, 7)));
        scenario.at(later, [Step::Ask(Query::Medians), Step::Ask(Query::Totals), Step::Settle]);
        scenario.at(later, [step(Check), Step::Ask(Query::Medians)]);
        scenario
    }

    /// Something is lost at every node, and the groups give up no more than they must. Drivers then send all their trips again.
    pub(super) fn archive_rescues(seed: u64) -> Self {
        use RetiringStep::*;
        let mut scenario = Self { partition_rows: PARTITION_ROWS, ..Self::calm(4, vec![WIDE_LINE; 4], SECOND * 60) };
        // Each of these uploads is an object, and fills the window.
        let sends = |drivers: &[usize]| Vec::from_iter(drivers.iter().flat_map(|&driver| send(driver, 32, 0)));
        let steps = |steps: &[RetiringStep]| Vec::from_iter(steps.iter().cloned().map(step));
        let (lose_tables, second_pack) = (Lose(vec![all_of(Holds::Table)]), Derived::pack(1).number());
        let lose_second = steps(&[LoseShares(1..2), LoseShares(second_pack..second_pack + 1)]);
        let (first, then) = match seed % 8 {
            // The retired shares are still there, with the sitting committee or with the last.
            0 => (vec![steps(&[Await(Retired::Logged), lose_tables])], vec![]),
            1 => (vec![steps(&[Await(Retired::Succeeded), lose_tables])], vec![]),
            // Only those of the last retirement are.
            2 => {
                let destroyed = steps(&[AwaitBoundary(2), Await(Retired::Destroyed)]);
                let lost = steps(&[AwaitBoundary(3), lose_tables, AwaitBoundary(2)]);
                (vec![destroyed, sends(&[0]), lost], vec![vec![Step::GiveUp]])
            }
            // The second object is all that is left of its trips, and the first must be made again.
            3 => (vec![steps(&[Await(Retired::Settled), LoseObjects(0..1)]), lose_second], vec![]),
            4 => (
                vec![steps(&[Await(Retired::Settled), Alter(Holds::Pack)]), lose_second, steps(&[CheckRemaking])],
                vec![],
            ),
            // Objects are lost with a middle upload of driver 0, the last of driver 1, and the first of driver 3.
            5 => {
                let lost = steps(&[AwaitBoundary(8), Await(Retired::Destroyed), LoseObjects(3..6)]);
                let withdrawn = vec![step(GiveUpSome(3..6)), Step::Withdraw(0), Step::Settle];
                (vec![sends(&[0, 1, 3, 0, 3, 2]), lost], vec![withdrawn])
            }
            // A batch that was given up passes behind the boundary.
            6 => {
                let retired = steps(&[AwaitBoundary(5), CheckBereft(vec![3])]);
                (
                    vec![send(3, 3, 0).into(), steps(&[LoseShares(3..4)])],
                    vec![vec![Step::GiveUp], sends(&[0, 1]), retired],
                )
            }
            // Uploads without trips fill two objects by themselves.
            _ => {
                let empty = (10..74).flat_map(|driver| [step(SendNothing(driver)), Step::Settle]).collect();
                (vec![empty], vec![sends(&[0]), steps(&[AwaitBoundary(67)])])
            }
        };
        let later = SECOND * 30;
        scenario.at(Duration::ZERO, sends(&[0, 1, 2]));
        scenario.at(Duration::ZERO, [Step::Keys(KeyStep::Archive(INDEXED_ROWS, SECOND))]);
        scenario.at(Duration::ZERO, first.concat());
        scenario.at(later, then.concat().into_iter().chain([Step::Ask(Query::TipsByDriver), Step::Settle]));
        scenario.at(later, (0..4).flat_map(|driver| send(driver, 1, usize::MAX)));
        scenario.at(later, [Step::Ask(Query::Medians), Step::Settle, step(Check), Step::Ask(Query::TipsByDriver)]);
        scenario.at(later, (seed % 8 == 5).then_some(Step::Keys(KeyStep::Check)));
        scenario
    }

    /// A job has begun, and may have summed some rounds, when every node loses the shares of the first object that is not retired.
    pub(super) fn forced_retirement(seed: u64, dice: &mut Dice) -> Self {
        use RetiringStep::{AwaitBoundary, AwaitObjects, LoseShares};
        let mut scenario = Self { partition_rows: PARTITION_ROWS, ..Self::calm(4, vec![HOME_LINE; 4], SECOND * 300) };
        // Each of these uploads is an object, and fills the window.
        let (retired, query) = (seed % 2, [Query::FilteredMedian, Query::CountedQuartiles, Query::MedianDriver]);
        scenario.at(Duration::ZERO, (0..2).flat_map(|driver| send(driver, 32, 0)));
        scenario.at(Duration::ZERO, [Step::Keys(KeyStep::Archive(INDEXED_ROWS, SECOND)), step(AwaitBoundary(retired))]);
        scenario.at(Duration::ZERO, (2..4).flat_map(|driver| send(driver, 32, 0)));
        let ask = [step(AwaitObjects(2)), Step::Phase("forced"), Step::Ask(query[seed as usize / 2 % 3])];
        scenario.at(Duration::ZERO, ask);
        let pack = Derived::pack(retired as u32).number();
        let losses = [LoseShares(retired..retired + 1), LoseShares(pack..pack + 1), AwaitBoundary(retired + 1)];
        scenario.at(SECOND / 2 + dice.up_to(SECOND), losses.map(step).into_iter().chain([Step::Settle]));
        scenario
    }

    /// With so small a charter, a summary has room for the totals of 808 drivers.
    pub(super) fn many_drivers() -> Self {
        let mut scenario = Self { partition_rows: 1500, ..Self::calm(4, vec![WIDE_LINE; 4], SECOND * 60) };
        scenario.at(Duration::ZERO, [step(RetiringStep::RaiseBound(6000))]);
        scenario.load(820, 1);
        let archive = Step::Keys(KeyStep::Archive(INDEXED_ROWS, SECOND));
        scenario.at(Duration::ZERO, [archive, step(RetiringStep::Await(Retired::Logged)), Step::Ask(Query::Medians)]);
        scenario
    }

    /// Their trips make two objects, and a few indexed rows.
    fn archive_ten_drivers(&mut self) {
        self.at(Duration::ZERO, (0..10).flat_map(|driver| send(driver, 7, 0)));
        self.at(Duration::ZERO, [Step::Keys(KeyStep::Archive(INDEXED_ROWS, SECOND))]);
    }
}
