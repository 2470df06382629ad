use std::ops::Range;

use ledgerline_ledger::*;

use crate::exclusions::{exclude, lose, lost};
use crate::fixture::*;
use crate::records::other_history;

const ALL: &[u8] = &[0, 1, 2, 3];
const BATCHES: History = History::Partition(FIRST);
/// The holders that a petition asks for, without `--unrescued` and with it.
pub const LOST: usize = 2;
pub const UNRESCUED: usize = 3;

fn amend(log: &mut Log, history: History, replaced: Range<u64>) {
    let (tenure, before) = (log.first().tenure, log.state.history(history).unwrap().clone());
    let amendment =
        Amendment { history, tenure, after: other_history(before.count()), before, replaced: replaced.into() };
    log.apply(&Entry::Amendment(log.signed(FIRST, tenure, ALL, amendment))).unwrap();
}

pub fn give_up(log: &mut Log, needed: usize, batches: Range<u64>) -> Result<Position, Rejection> {
    exclude(log, lost(log, needed, batches), 3)
}

pub fn listed(log: &Log) -> Vec<u64> {
    log.state.lost_throughout(log.first(), Outage::in_state(&log.state, LOST)).iter().collect()
}

fn three_batches() -> Log {
    let mut log = Log::founded(4, 0);
    (0..3).for_each(|_| _ = log.save(0..1, &ALL[..3]));
    log
}

#[test]
fn a_batch_with_a_stand_in_is_not_lost_while_those_that_are_gone_before_or_after_are() {
    let mut log = three_batches();
    lose(&mut log, &ALL[..3], (0..1).into());
    amend(&mut log, BATCHES, 0..2);
    lose(&mut log, ALL, (0..3).into());
    assert_eq!(give_up(&mut log, LOST, 0..3), Err(Rejection::NotLost));
    assert_eq!(listed(&log), [0, 2]);
    give_up(&mut log, LOST, 0..1).unwrap();
    give_up(&mut log, LOST, 2..3).unwrap();
}

#[test]
fn after_a_blank_resharing_no_batch_is_lost_until_it_is_salvaged_or_its_rescues_keep_failing() {
    let mut log = three_batches();
    log.carry_in(FIRST, 0, 2, ALL);
    amend(&mut log, History::Custody(FIRST, 0), 0..1);
    lose(&mut log, ALL, (0..3).into());
    assert_eq!(give_up(&mut log, LOST, 2..3), Err(Rejection::NotLost));

    log.carry_in(FIRST, 0, 0, ALL);
    lose(&mut log, ALL, (0..3).into());
    assert_eq!(listed(&log), [0]);
    give_up(&mut log, UNRESCUED, 1..3).unwrap();
    assert!(log.state.salvaging(FIRST).is_empty());
}

#[test]
fn both_halves_of_a_split_await_the_salvage() {
    let mut log = Log::founded(4, 0);
    log.epochs([0..9, 0..9]);
    log.save(0..7, ALL);
    amend(&mut log, BATCHES, 0..1);
    assert_eq!(log.epoch(0..9), 2);
    assert!(log.state.partitions().all(|half| log.state.salvaging(half.id) == (0..1).into()));
}
