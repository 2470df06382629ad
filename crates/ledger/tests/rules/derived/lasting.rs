//! The generations of a summary that count only archived batches: when one is confirmed, and what can and cannot take it away.

use super::retirements::{retired, ripe};
use super::summaries::PAGES;
use super::tables::archiving;
use super::*;
use crate::exclusions::{DAY_MS, driver, withdraw};

impl Log {
    fn confirmed(&self) -> Summary {
        self.first().confirmed_summary().unwrap().clone()
    }

    /// Three members of four sign for a generation of the first four batches.
    fn count_narrowly(&mut self) -> Summary {
        let at = self.state.position();
        (0..PAGES).for_each(|_| _ = self.apply(&self.page_by(&ALL[..3], (0..4).into(), at)).unwrap());
        self.first().lasting_summaries().next().unwrap().clone()
    }

    /// Gives the position that saved the first batch.
    fn first_saved(&self) -> Position {
        self.first().first_saved.unwrap()
    }
}

#[test]
fn a_generation_is_confirmed_once_all_hold_it_or_by_a_release_and_the_last_stays_until_then() {
    for is_topped_up in [true, false] {
        let (mut log, _) = ripe();
        let (first, second) = (log.confirmed(), log.count_narrowly());
        assert_eq!((log.confirmed(), log.first().has_batches(1, &first.numbers())), (first.clone(), true));
        if is_topped_up {
            log.apply(&log.resharing_of(FIRST, [1, 1], second.numbers(), ALL)).unwrap();
        } else {
            log.epoch(0..4);
            log.carry_but(&second.numbers());
            log.apply(&log.resharing_of(FIRST, [1, 2], second.numbers(), &ALL[..3])).unwrap();
            log.take(Stride::Seat).unwrap();
            assert_eq!(log.confirmed(), first);
            log.take(Stride::Release(1)).unwrap();
        }
        assert_eq!(log.confirmed(), second);
        assert!(!log.first().derived_within_reach(log.state.roster()).meets(&first.numbers()));
        assert!(log.state.survives_encoding());
    }
}

#[test]
fn neither_a_working_generation_nor_one_that_few_hold_lets_an_object_be_retired() {
    let mut log = archiving();
    log.archive_until(4);
    log.hand_on();
    log.count(5);
    assert_eq!(log.retire(4), Err(Rejection::Outdated));
    let lasting = log.count_narrowly();
    assert_eq!((log.retire(4), log.summary().unwrap().end()), (Err(Rejection::Outdated), 5));
    log.apply(&log.resharing_of(FIRST, [1, 1], lasting.numbers(), ALL)).unwrap();
    log.retire(4).unwrap();
}

/// The keys go with the erasure, and nothing could be subtracted after that.
#[test]
fn an_erasure_waits_for_both_generations_for_as_long_as_that_takes() {
    let (mut log, _) = ripe();
    log.count(5);
    let saved = log.first_saved();
    withdraw(&mut log, 0, saved);
    let is_erased = |log: &Log| log.state.exclusions().is_erased(u64::MAX, &driver(0), saved);
    (0..3).for_each(|_| log.hand_on());
    assert!(!is_erased(&log) && log.first().is_counted(4));
    log.count(5);
    log.hand_on();
    assert!(!is_erased(&log), "the confirmed generation still counts it");
    log.count_narrowly();
    log.hand_on();
    assert!(!is_erased(&log), "it was kept until that Release");
    log.hand_on();
    assert!(is_erased(&log) && log.first().is_counted(4));
}

#[test]
fn the_loss_of_an_indexed_batch_costs_only_the_working_generation() {
    let (mut log, _) = retired();
    let confirmed = log.confirmed();
    log.count(5);
    lose(&mut log, ALL, (4..5).into());
    let loss = lost(&log, 2, 4..5);
    exclude(&mut log, loss, 3).unwrap();
    assert_eq!((log.summary(), log.confirmed()), (Some(confirmed.clone()), confirmed));
}

#[test]
fn a_release_demands_it_while_it_can_be_rescued_and_its_loss_gives_up_no_trip() {
    for is_lost in [false, true] {
        let (mut log, _) = retired();
        let page = Ranges::from_iter([log.confirmed().page(3).number()]);
        log.epoch(0..4);
        log.carry_but(&page);
        log.take(Stride::Seat).unwrap();
        (0..2).for_each(|seat| _ = log.apply(&log.disclaimer(FIRST, 1, seat, page.clone())).unwrap());
        assert_eq!(log.take(Stride::Release(1)), Err(Rejection::NotReady));
        let next = if is_lost { log.disclaimer(FIRST, 1, 2, page) } else { log.resharing_of(FIRST, [1, 2], page, ALL) };
        log.apply(&next).unwrap();
        log.take(Stride::Release(1)).unwrap();

        let it = log.first();
        assert_eq!([it.confirmed_summary().is_none(), it.summary(log.state.roster()).is_none()], [is_lost; 2]);
        assert_eq!((it.in_doubt(log.state.roster()), it.holders().count()), (Ranges::default(), 4));
        let loss = lost(&log, 2, 0..2);
        assert_eq!(exclude(&mut log, loss, 3), Err(Rejection::NotLost));
        log.retire(4).unwrap();
    }
}

#[test]
fn a_top_up_leaves_none_of_its_holders_out_unless_the_signers_pass_that_over() {
    let (mut log, _) = retired();
    let pages = log.confirmed().numbers();
    log.apply(&log.disclaimer(FIRST, 1, 0, pages.clone())).unwrap();
    let Entry::Resharing(narrow) = log.resharing_of(FIRST, [1, 1], pages, &ALL[..3]) else { unreachable!() };
    assert_eq!(log.apply(&Entry::Resharing(narrow.clone())), Err(Rejection::HolderLeftOut));
    let passing_over = Resharing { passed_over: Seats::default().with(3), ..narrow.statement };
    log.apply(&Entry::Resharing(log.signed(FIRST, 1, &ALL[..3], passing_over))).unwrap();
}

#[test]
fn a_generation_that_is_never_updated_goes_within_a_week_but_not_for_an_outage() {
    let (mut log, _) = retired();
    let saved = log.filed.iter().filter(|it| it.history == History::Partition(FIRST)).nth(4).unwrap().record.position;
    withdraw(&mut log, 4, saved);
    let is_erased = |log: &Log| log.state.exclusions().is_erased(u64::MAX, &driver(4), saved);
    log.hand_on();
    log.wait(30 * DAY_MS);
    (0..3).for_each(|_| log.hand_on());
    assert!(!is_erased(&log) && log.first().confirmed_summary().is_some());
    log.hand_on();
    assert!(is_erased(&log) && log.first().summary_generations().next().is_none());
}

/// Its t+1 holders may be t liars and one honest member.
#[test]
fn a_release_does_without_it_once_three_more_committees_have_failed_to_get_it() {
    let (mut log, _) = retired();
    let page = Ranges::from_iter([log.confirmed().page(3).number()]);
    let released = [(); 4].map(|()| {
        log.wait(DAY_MS);
        log.epoch(0..4);
        log.carry_but(&page);
        log.take(Stride::Seat).unwrap();
        log.take(Stride::Release(1)).is_ok()
    });
    assert_eq!((released, log.first().confirmed_summary()), ([false, false, false, true], None));
}

#[test]
fn a_lost_summary_is_made_again_from_its_first_generation_on_without_a_handoff() {
    let (mut log, _) = retired();
    log.count(5);
    let mut pages = log.summary().unwrap().numbers();
    pages.add(&log.confirmed().numbers());
    (0..3).for_each(|seat| _ = log.apply(&log.disclaimer(FIRST, 1, seat, pages.clone())).unwrap());
    for end in 1..=5 {
        log.count(end);
        assert_eq!(log.summary().map(|it| it.end()), Some(end));
    }
    assert_eq!(log.first().lasting_summary(log.state.roster()), Some(&log.confirmed()));
    log.retire(4).unwrap();
}
