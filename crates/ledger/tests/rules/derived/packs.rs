mod model;

use super::*;
use crate::exclusions::ask;
use crate::schedule::cancel;

impl Log {
    fn indexing(&self, rows: Option<u64>) -> Entry {
        let resolution = Resolution::IndexRows { after: self.state.indexed_rows_changes(), rows };
        (0..3).fold(Resolved::new(resolution), |it, group| it.signed_by(&self.network, &key("group", group))).into()
    }

    fn pack(&mut self, group: u32, sources: Range<u64>, seats: &[u8]) -> Result<Position, Rejection> {
        self.apply(&self.derivation(FIRST, Derived::pack(group), sources.into(), seats))
    }

    fn confirmation(&self, partition: PartitionId, group: u32, seats: &[u8]) -> Entry {
        let (it, made_ms, batch) = (self.state.partition(partition).unwrap(), self.now.time_ms, Derived::pack(group));
        let word = Confirmation {
            partition,
            tenure: it.tenure,
            made_ms,
            batch,
            reshared: it.derived.reshared,
            packed_rows: 16,
        };
        Entry::Confirmation(self.attest(partition, seats, word))
    }

    fn confirm(&mut self, group: u32) -> Result<Position, Rejection> {
        self.apply(&self.confirmation(FIRST, group, ALL)).inspect(|_| self.wait(1))
    }
}

fn pack(group: u32) -> Ranges {
    Ranges::from_iter([Derived::pack(group).number()])
}

/// Five batches with their products, of which the first two are in a pack as well.
fn with_a_pack() -> Log {
    let mut log = with_products();
    log.apply(&log.indexing(Some(8))).unwrap();
    log.pack(0, 0..2, ALL).unwrap();
    log
}

#[test]
fn nothing_is_packed_or_retired_unless_the_groups_have_last_said_so() {
    let mut log = with_products();
    assert_eq!(log.pack(0, 0..2, ALL), Err(Rejection::Outdated));
    let first = log.indexing(Some(8));
    log.apply(&first).unwrap();
    assert_eq!(log.apply(&first), Err(Rejection::Repeated));
    log.pack(0, 0..2, ALL).unwrap();
    for rows in [None, Some(40)] {
        log.apply(&log.indexing(rows)).unwrap();
        assert_eq!([log.confirm(0), log.pack(1, 2..4, ALL), log.apply(&first)], [Err(Rejection::Outdated); 3]);
    }
}

#[test]
fn a_handoff_demands_the_pack_in_place_of_its_sources_however_long_that_takes() {
    let mut log = with_a_pack();
    log.confirm(0).unwrap();
    assert_eq!((log.first().packed_rows(), log.first().derived_within_reach(log.state.roster())), (16, products(1..2)));
    log.epoch(0..4);
    log.apply(&log.resharing_of(FIRST, [0, 1], (0..5).into(), ALL)).unwrap();
    log.wait(10 * PATIENCE_MS);
    assert_eq!(log.stride(Stride::Seat), Err(Rejection::NotReady));
    lose(&mut log, &[0, 1], (4..5).into());
    assert_eq!(log.stride(Stride::Seat), Err(Rejection::NotReady), "they have only to catch up");
    // Packed batches weigh little, so three of five are no longer most.
    lose(&mut log, &[0, 1], (3..5).into());
    log.stride(Stride::Seat).unwrap();
    log.wait(10 * PATIENCE_MS);
    assert_eq!(log.stride(Stride::Release(0)), Err(Rejection::NotReady));
    log.apply(&log.resharing_of(FIRST, [0, 1], pack(0), ALL)).unwrap();
    log.wait(PATIENCE_MS);
    log.stride(Stride::Release(0)).unwrap();
}

#[test]
fn overlapping_jobs_put_a_retirement_off_only_until_those_from_before_the_confirmation_have_ended() {
    let mut log = with_a_pack();
    let (earlier, _) = ask(&mut log, None, false).unwrap();
    log.confirm(0).unwrap();
    ask(&mut log, None, false).unwrap();
    let read = Vec::from_iter(log.state.jobs().under_way().map(|(job, ..)| log.first().packed_for(job.began_ms)));
    assert_eq!((read, log.confirm(0)), (vec![Ranges::default(), (0..2).into()], Err(Rejection::Outdated)));
    cancel(&mut log, 0, earlier).unwrap();
    log.confirm(0).unwrap();
    assert_eq!(*log.first().retired.batches(), (0..2).into());
}

#[test]
fn a_member_that_lacks_the_pack_lacks_its_sources_whatever_it_said_of_them_before() {
    let mut log = with_a_pack();
    log.apply(&log.disclaimer(FIRST, 0, 0, pack(0))).unwrap();
    let claim =
        Holding { partition: FIRST, tenure: 0, as_of: log.state.position(), batches: 5, missing: Ranges::default() };
    assert_eq!(log.apply(&log.confirmation(FIRST, 0, &ALL[..3])), Err(Rejection::NotReady));
    log.confirm(0).unwrap();
    assert_eq!(
        log.apply(&Entry::Holding(Signed::new(&log.network, &log.member(FIRST, 0), claim))),
        Err(Rejection::Outdated)
    );
    assert_eq!(log.first().lacked(0), Some((0..2).into()));
}

#[test]
fn a_liar_cannot_leave_a_member_out_of_a_pack_on_either_side_of_its_confirmation() {
    for is_confirmed_first in [false, true] {
        let mut log = with_a_pack();
        log.apply(&log.disclaimer(FIRST, 0, 3, pack(0))).unwrap();
        let Entry::Resharing(signed) = log.resharing_of(FIRST, [0, 0], pack(0), ALL) else { unreachable!() };
        let thin = Resharing { passed_over: [2].into_iter().collect(), ..signed.statement };
        let mut entries = [Entry::Resharing(log.signed(FIRST, 0, &[0, 1, 3], thin)), log.confirmation(FIRST, 0, ALL)];
        entries.rotate_left(is_confirmed_first.into());
        log.apply(&entries[0]).unwrap();
        assert_eq!(log.apply(&entries[1]), Err(Rejection::Outdated));
    }
}

#[test]
fn a_batch_is_not_lost_while_its_pack_is_held_and_a_pack_is_lost_whole() {
    let mut log = with_a_pack();
    let give_up = |log: &mut Log, batches| exclude(log, lost(log, 2, batches), 3);
    lose(&mut log, ALL, (0..1).into());
    assert_eq!(give_up(&mut log, 0..1), Err(Rejection::NotLost));
    log.confirm(0).unwrap();
    assert_eq!(log.first().holders().count(), 4);

    lose(&mut log, &[0, 1], (0..2).into());
    lose(&mut log, &[2], (0..1).into());
    assert_eq!(give_up(&mut log, 0..1), Err(Rejection::NotLost));
    give_up(&mut log, 0..2).unwrap();
    assert!(log.first().retired.packs().is_empty() && log.first().holders().count() == 4);
}

#[test]
fn a_retired_pack_is_made_again_only_once_it_cannot_be_rescued() {
    let mut log = with_a_pack();
    log.confirm(0).unwrap();
    lose(&mut log, &[0, 1], (0..2).into());
    assert_eq!(log.pack(0, 0..2, ALL), Err(Rejection::Outdated));
    lose(&mut log, &[2], (0..2).into());
    log.pack(0, 0..2, &[0, 1, 2]).unwrap();
    assert_eq!(Vec::from_iter(log.first().holders().iter()), [0, 1, 2]);
}

#[test]
fn the_outgoing_committee_makes_a_pack_again_that_is_lost_after_a_seat() {
    let mut log = with_a_pack();
    log.confirm(0).unwrap();
    let Entry::Derivation(again) = log.derivation(FIRST, Derived::pack(0), (0..2).into(), ALL) else { panic!() };
    log.epoch(0..4);
    for batches in [(2..5).into(), pack(0)] {
        log.apply(&log.resharing_of(FIRST, [0, 1], batches, ALL)).unwrap();
    }
    lose(&mut log, ALL, (0..2).into());
    log.stride(Stride::Seat).unwrap();
    let again = |log: &mut Log| {
        let derivation = Derivation { made_ms: log.now.time_ms, ..again.statement.clone() };
        log.apply(&Entry::Derivation(log.signed(FIRST, 0, ALL, derivation)))
    };
    assert_eq!(again(&mut log), Err(Rejection::Outdated));
    lose(&mut log, ALL, (0..2).into());
    again(&mut log).unwrap();
    let loss = lost(&log, 2, 0..2);
    assert_eq!(exclude(&mut log, loss, 3), Err(Rejection::NotLost));
    log.wait(PATIENCE_MS);
    assert_eq!(log.stride(Stride::Release(0)), Err(Rejection::NotReady));
    log.apply(&log.resharing_of(FIRST, [0, 1], pack(0), ALL)).unwrap();
    log.wait(PATIENCE_MS);
    log.stride(Stride::Release(0)).unwrap();
}

/// The first pack is due, and a draw overtakes it.
fn overtaken() -> Log {
    let mut log = with_products();
    log.apply(&log.indexing(Some(8))).unwrap();
    assert!(log.due().contains(&Derived::pack(0)));
    log.epoch(0..4);
    log.apply(&log.resharing_of(FIRST, [0, 1], (0..5).into(), ALL)).unwrap();
    log
}

#[test]
fn a_pack_that_was_begun_before_a_draw_can_be_finished_and_is_handed_on() {
    let mut log = overtaken();
    assert_eq!(log.due(), []);
    log.pack(0, 0..2, ALL).expect("the draw has ended it");
    log.confirm(0).unwrap();
    log.wait(10 * PATIENCE_MS);
    assert_eq!(log.stride(Stride::Seat), Err(Rejection::NotReady));
    log.apply(&log.resharing_of(FIRST, [0, 1], pack(0), ALL)).unwrap();
    log.wait(PATIENCE_MS);
    log.stride(Stride::Seat).unwrap();
    assert_eq!((log.first().retired.batches(), log.first().holders().count()), (&(0..2).into(), 4));
}

mod open_bugs {
    use super::*;

    /// K83. Its parts are only in the memory of the committee that began it.
    #[test]
    #[should_panic(expected = "Seat has ended it")]
    fn a_pack_that_takes_longer_than_its_committee_sits_can_be_finished() {
        let mut log = overtaken();
        log.wait(PATIENCE_MS);
        log.stride(Stride::Seat).unwrap();
        assert!(log.state.may_finish(log.first(), 0, Derived::pack(0)), "Seat has ended it");
    }
}

#[test]
fn a_pack_that_is_all_that_is_left_of_a_batch_takes_its_place_whatever_the_groups_say_meanwhile() {
    for rows in [None, Some(16), Some(40)] {
        let mut log = with_a_pack();
        lose(&mut log, ALL, (1..2).into());
        log.apply(&log.indexing(rows)).unwrap();
        log.confirm(0).unwrap();
        assert_eq!((log.first().retired.batches(), log.first().holders().count()), (&(0..2).into(), 4));
    }
}
