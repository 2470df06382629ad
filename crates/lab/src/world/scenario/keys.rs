//! Scenarios in which rows become confirmed ciphertext, with an object for each row group of a few dozen rows.

use std::time::Duration;

use super::derived::PARTITION_ROWS;
use super::{Dice, HOME_LINE, SECOND, Scenario, Step, WIDE_LINE};
use crate::corrupt::Kind;
use crate::world::query::Query;

const STAGES: [KeyStage; 5] =
    [KeyStage::Packed, KeyStage::Keyed, KeyStage::Drafted, KeyStage::Confirmed, KeyStage::HandedOver];

/// A moment in the life of a partition's first object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyStage {
    Packed,
    /// The log has its keys, and its rows are being encrypted.
    Keyed,
    Drafted,
    Confirmed,
    /// The next committee sits, and the last has yet to erase its table.
    HandedOver,
}

/// What is done about the archive's keys.
#[derive(Clone, Copy, Debug)]
pub enum KeyStep {
    /// The groups resolve to archive all but so many rows, once they are so old.
    Archive(u64, Duration),
    /// Later steps are put off until then.
    Await(KeyStage),
    /// No partition may have made a key yet.
    DenyKeys,
    /// None may have made more than the two tables of one object.
    DenySetbacks,
    /// They are put off until all that is due is archived and settled. All the disks together must then yield the trips of the
    /// receipts, once each, and no others.
    Check,
}

pub(super) fn send(driver: usize, trips: usize, repeats: usize) -> [Step; 2] {
    [Step::Contribute { driver, trips, repeats }, Step::Settle]
}

impl Scenario {
    /// A small network with t liars, or else t members for faults to strike. Returns those, and any steps by which it grows and splits.
    pub(super) fn to_archive(liar: Option<Kind>, seats: usize, dice: &mut Dice) -> (Self, Vec<usize>, Vec<Step>) {
        // Liars must have seats.
        let (founding_nodes, splits) = (if liar.is_some() { seats } else { seats + 2 }, dice.below(3) == 0);
        let nodes = if splits { 2 * seats + 2 } else { founding_nodes };
        let (line, epoch) = dice.pick(&[(WIDE_LINE, SECOND * 45), (HOME_LINE, SECOND * 120)]);
        let mut scenario =
            Self { founding_nodes, partition_rows: PARTITION_ROWS, ..Self::calm(seats, vec![line; nodes], epoch) };
        let mut victims = dice.some(seats / 3, founding_nodes);
        if let Some(kind) = liar {
            scenario.liars.extend(victims.drain(..).map(|node| (node, kind)));
        }
        let growth = (founding_nodes..nodes).map(Step::Start).chain(splits.then_some(Step::AwaitSplit(2)));
        (scenario, victims, growth.collect())
    }

    /// Faults strike at one stage of archiving, amid jobs and contributions. Then archived drivers withdraw and send trips again, and
    /// the partition may split.
    pub(super) fn keys(liar: Option<Kind>, seats: usize, seed: u64, dice: &mut Dice) -> Self {
        let (mut scenario, victims, growth) = Self::to_archive(liar, seats, dice);
        scenario.at(Duration::ZERO, (0..8).flat_map(|driver| send(driver, 7, 0)));
        scenario.at(Duration::ZERO, victims.iter().map(|&node| Step::BackUp(node)));

        // Twenty-five seeds in a row have each fault at each stage. But a table that every member loses may be all that there is by the last.
        let stage = STAGES[seed as usize % 5];
        let steps = [KeyStep::Archive(16, SECOND), KeyStep::Await(stage)].map(Step::Keys);
        scenario.at(Duration::ZERO, [Step::Ask(Query::Totals)].into_iter().chain(steps));
        scenario.strike(seed / 5 % if stage == KeyStage::HandedOver { 4 } else { 5 }, victims, dice);
        for _ in 0..3 {
            scenario.at(dice.up_to(SECOND * 20), [Step::Contribute { driver: dice.below(8), trips: 7, repeats: 3 }]);
        }
        scenario.at(dice.up_to(SECOND * 20), [Step::Ask(Query::Totals)]);

        let later = SECOND * 20;
        scenario.at(later, [Step::Settle, Step::Withdraw(0), Step::Withdraw(1), Step::Settle]);
        scenario.at(later, growth);
        scenario.at(later, [send(1, 30, 3), send(2, 30, 3)].into_iter().flatten());
        scenario.at(later, [Step::Keys(KeyStep::Check), Step::Ask(Query::Medians)]);
        scenario
    }

    /// One of a few attacks on the keys, on a network that is otherwise calm.
    pub(super) fn key_attacks(seed: u64) -> Self {
        let mut scenario = Self { partition_rows: PARTITION_ROWS, ..Self::calm(4, vec![WIDE_LINE; 4], SECOND * 200) };
        let archive = |rows, after| Step::Keys(KeyStep::Archive(rows, SECOND * after));
        let (wait, withdraw) = (|stage| Step::Keys(KeyStep::Await(stage)), [Step::Withdraw(0), Step::Settle]);
        let (mut steps, mut then) = (Vec::from(send(0, 7, 0)), Vec::new());
        match seed % 7 {
            // A corrected file is in one object with the withdrawn one.
            0 => steps.extend([withdraw, send(0, 30, 6)].into_iter().flatten().chain([archive(16, 1)])),
            // It is in the next.
            1 => {
                steps.extend(send(1, 30, 0).into_iter().chain([archive(16, 1), wait(KeyStage::Confirmed)]));
                steps.extend([withdraw, send(0, 30, 6)].into_iter().flatten());
            }
            // A member sends no fragments, and takes none.
            2 => {
                steps.extend(send(1, 30, 0).into_iter().chain([archive(16, 1), wait(KeyStage::Keyed)]));
                steps.extend([Step::Pause(3, true), wait(KeyStage::Confirmed), Step::Pause(3, false)]);
                steps.push(Step::Keys(KeyStep::DenySetbacks));
            }
            // The rows are too young, so a withdrawal of some could still be on its way.
            3 => {
                steps.extend(send(1, 30, 0).into_iter().chain([archive(16, 150)]));
                then.push(Step::Keys(KeyStep::DenyKeys));
            }
            // The rows are left only in packs.
            4 => {
                steps.extend(send(1, 30, 0).into_iter().chain([Step::IndexRows(0), Step::AwaitPacks]));
                steps.extend([Step::AwaitHandoffs(1), archive(16, 1)].into_iter().chain(withdraw));
            }
            // Every signer loses power before it has sent a fragment.
            5 => {
                steps.extend(send(1, 30, 0).into_iter().chain([archive(16, 1), wait(KeyStage::Drafted)]));
                steps.extend((0..4).map(Step::CutPower).chain((0..4).map(Step::Start)));
                steps.extend([wait(KeyStage::Confirmed), Step::Keys(KeyStep::DenySetbacks)]);
            }
            // The partition is within its window.
            _ => {
                steps.extend(send(1, 30, 0).into_iter().chain([archive(100, 1)]));
                then.extend([Step::Keys(KeyStep::DenyKeys)].into_iter().chain(send(2, 70, 0)));
            }
        }
        scenario.at(Duration::ZERO, steps);
        scenario.at(SECOND * 100, then.into_iter().chain([Step::Keys(KeyStep::Check)]));
        scenario
    }

    /// One object of so many trips is made on volunteers' lines. With the second of three seeds, jobs run meanwhile. With the third, a seat is vacant.
    pub(super) fn encrypting(seats: usize, trips: usize, seed: u64) -> Self {
        let mut scenario = Self::calm(seats, vec![HOME_LINE; seats], SECOND * 360_000);
        scenario.load(trips / 12, 12);
        // A partition goes on archiving once it has outgrown any window, and an object is a quarter of the present one.
        let terms = [0, 3 * trips as u64].map(|rows| Step::Keys(KeyStep::Archive(rows, SECOND)));
        scenario.at(Duration::ZERO, (seed % 3 == 2).then_some(Step::Vanish(seats - 1)).into_iter().chain(terms));
        let stages =
            [("packing", KeyStage::Keyed), ("encrypting", KeyStage::Drafted), ("spreading", KeyStage::Confirmed)];
        for (name, stage) in stages {
            let job = (seed % 3 == 1).then_some(Step::Ask(Query::FilteredMedian));
            scenario.at(
                Duration::ZERO,
                [Step::Phase(name)].into_iter().chain(job).chain([Step::Keys(KeyStep::Await(stage))]),
            );
        }
        scenario
    }
}
