//! No trip is given up while its shares are left, or its object and its key.

use super::retirements::{retired, ripe};
use super::tables::numbers;
use super::*;

fn is_givable(log: &Log, batch: u64) -> bool {
    log.state.lost_throughout(log.first(), Outage::in_state(&log.state, 2)).contains(batch)
}

#[test]
fn a_retirement_is_undone_if_the_table_is_lost_before_the_shares_are_destroyed() {
    let (mut log, table) = ripe();
    log.apply(&log.derivation(FIRST, Derived::pack(0), (0..2).into(), ALL)).unwrap();
    log.retire(2).unwrap();
    lose(&mut log, &ALL[..2], (0..2).into());
    let begun = lost(&log, 3, 0..2);
    lose(&mut log, &ALL[2..3], (0..2).into());
    let it = log.first();
    assert_eq!((it.boundary().batches(), it.archived_rows(), &it.row_groups()[0]), (0, 0, &(0..2).into()));
    assert_eq!((it.archive().table(), it.holders_of(0).count()), (Some(&table), 0), "nobody has shown the shares");
    assert_eq!(exclude(&mut log, begun, 3), Err(Rejection::NotLost));
    assert!(log.state.survives_encoding());

    lose(&mut log, ALL, Ranges::default());
    assert_eq!((log.first().archive().kept().count(), log.first().holders().count()), (0, 4));
    log.carry_but(&Ranges::default());
    [Stride::Seat, Stride::Release(1)].into_iter().for_each(|stride| _ = log.take(stride).unwrap());
    assert_eq!(log.archive_until(2).last.scope.batches, 0..2);
}

#[test]
fn only_what_was_retired_before_the_last_release_goes_with_a_lost_table() {
    let (mut log, _) = retired();
    log.hand_on();
    log.retire(4).unwrap();
    lose(&mut log, &ALL[..3], (0..4).into());
    lose(&mut log, ALL, (0..2).into());
    assert_eq!([0, 1, 2, 3].map(|batch| is_givable(&log, batch)), [true, true, false, false]);
    let loss = lost(&log, 2, 0..2);
    exclude(&mut log, loss, 3).unwrap();
    assert_eq!((log.first().archive().end(), log.first().holders().count()), (2, 4));
}

#[test]
fn a_table_that_few_hold_is_not_forgotten_while_it_is_all_that_is_left_of_some_batch() {
    let (mut log, table) = ripe();
    lose(&mut log, ALL, (1..2).into());
    (0..3).for_each(|seat| _ = log.apply(&log.disclaimer(FIRST, 1, seat, numbers(&table))).unwrap());
    assert_eq!(log.first().archive().table(), Some(&table));
    let loss = lost(&log, 2, 1..2);
    exclude(&mut log, loss, 3).unwrap();
    assert_eq!(log.first().archive().table(), None);
}

#[test]
fn giving_up_every_retired_object_does_not_take_the_key_of_one_that_is_all_that_is_left_of_its_batches() {
    let (mut log, table) = retired();
    lose(&mut log, ALL, (3..4).into());
    let unreadable = Target::Unreadable { partition: FIRST, begun_ms: log.now.time_ms, batches: (0..2).into() };
    assert_eq!(exclude(&mut log, unreadable.clone(), 3), Err(Rejection::LastCopy));
    log.retire(4).unwrap();
    exclude(&mut log, unreadable, 3).unwrap();
    assert_eq!((log.first().standing_table(), log.first().archived_batches()), (Some(&table), (2..4).into()));
}

#[test]
fn an_object_that_is_to_be_made_again_stands_for_its_lost_shares_unless_it_differed() {
    for differs in [false, true] {
        let (mut log, _) = ripe();
        log.spoil_as(differs, 0, ALL).unwrap();
        lose(&mut log, ALL, Ranges::from_iter([1, 3]));
        assert_eq!([1, 3].map(|batch| is_givable(&log, batch)), [differs, false]);
        assert_eq!((log.retire(4).is_ok(), log.first().archive().spoilt().is_some()), (!differs, differs));
    }
}

#[test]
fn an_object_is_made_again_in_a_handoff_that_waits_for_the_lost_shares_of_a_later_one() {
    let (mut log, _) = ripe();
    lose(&mut log, ALL, (3..4).into());
    log.epoch(0..4);
    log.carry_but(&(3..4).into());
    log.take(Stride::Seat).unwrap();
    assert!(!log.state.may_draft(log.first()) && log.due().is_empty());
    log.spoil_as(false, 0, ALL).unwrap();
    assert_eq!((log.state.may_draft(log.first()), log.due()), (true, vec![Derived::pack(0)]));
}

/// Its owners may have come back since.
#[test]
fn signatures_for_an_unreadable_object_lapse_and_cannot_be_dated_ahead() {
    let (mut log, _) = retired();
    let begun_at = |begun_ms| Target::Unreadable { partition: FIRST, begun_ms, batches: (0..2).into() };
    let first_ms = log.now.time_ms;
    log.wait(4 * crate::exclusions::DAY_MS);
    let now_ms = log.now.time_ms;
    assert_eq!([first_ms, now_ms + 1].map(|ms| exclude(&mut log, begun_at(ms), 3)), [Err(Rejection::Expired); 2]);
    exclude(&mut log, begun_at(now_ms - crate::exclusions::DAY_MS), 3).unwrap();
}
