//! Which exclusions count towards the number that take effect together.

use ledgerline_ledger::*;

use crate::exclusions::{ask, driver, exclude, give_up, is_excluded, lose, withdraw};
use crate::fixture::*;
use crate::resolutions::resolve;

const ALL: &[u8] = &[0, 1, 2, 3];

type Exclude = fn(&mut Log, u32, Position);
const REVOKE: Exclude = |log, who, _| _ = exclude(log, Target::Driver(driver(who)), 3).unwrap();
const WITHDRAW: Exclude = |log, who, saved| _ = withdraw(log, who, saved);

/// Three drivers hide each other, and there are no editions.
fn founded_under(rules: u16) -> Log {
    let mut charter = charter(4, 3);
    charter.parameters.reviewers = 0;
    let network = Network::founded_under(charter, Rules(rules)).unwrap().under(Rules(rules));
    Log { state: State::founding(&network), network, ..Log::empty(4, 0) }.filled()
}

fn lose_the_first_batch(log: &mut Log) {
    lose(log, &[0, 1, 2], (0..1).into());
    give_up(log, 0..1).unwrap();
}

/// Drivers 3 to 5 withdraw in turn, and must take effect with the last of them.
#[track_caller]
fn three_more_are_needed(log: &mut Log, kept: Position) {
    for who in 3..6 {
        assert_eq!(log.state.crowd(&log.network), who as usize - 3);
        assert!(!is_excluded(log, 3, kept), "two versions differ by too few drivers");
        withdraw(log, who, kept);
    }
    assert!(is_excluded(log, 3, kept) && log.state.exclusions().pending().is_empty());
}

#[test]
fn drivers_whose_trips_are_lost_before_or_after_their_exclusion_are_no_cover() {
    for (exclude, is_lost_first) in [(WITHDRAW, true), (WITHDRAW, false), (REVOKE, true), (REVOKE, false)] {
        let mut log = founded_under(4);
        let (gone, kept) = (log.save(0..3, ALL), log.save(3..9, ALL));
        is_lost_first.then(|| lose_the_first_batch(&mut log));
        (0..2).for_each(|who| exclude(&mut log, who, gone));
        (!is_lost_first).then(|| lose_the_first_batch(&mut log));
        three_more_are_needed(&mut log, kept);
    }
}

#[test]
fn drivers_who_saved_no_trips_are_no_cover() {
    for (exclude, drivers) in [(WITHDRAW, 0..2), (REVOKE, 0..2), (REVOKE, 50..60)] {
        let mut log = founded_under(4);
        let (kept, mut empty) = (log.save(3..9, ALL), log.batch(0..2));
        empty.uploads.iter_mut().for_each(|upload| upload.runs.clear());
        let empty = log.apply(&Entry::Batch(log.date(FIRST, ALL, empty))).unwrap();
        drivers.for_each(|who| exclude(&mut log, who, empty));
        three_more_are_needed(&mut log, kept);
    }
}

#[test]
fn drivers_who_have_saved_again_since_a_loss_are_cover() {
    for exclude in [WITHDRAW, REVOKE] {
        let mut log = founded_under(4);
        log.save(0..3, ALL);
        let again = log.save(0..3, ALL);
        lose_the_first_batch(&mut log);
        (0..3).for_each(|who| exclude(&mut log, who, again));
        assert!(is_excluded(&log, 0, again));
    }
}

#[test]
fn exclusions_and_trips_from_before_the_switch_are_cover_until_they_are_lost() {
    for is_lost in [false, true] {
        let mut log = founded_under(3);
        let old = log.save(0..3, ALL);
        withdraw(&mut log, 0, old);
        resolve(&mut log, Resolution::Upgrade { rules: Rules(4), not_before_ms: 0 }, &[0, 1, 2]).unwrap();
        log.network = log.network.clone().under(Rules(4));
        let kept = log.save(3..9, ALL);
        REVOKE(&mut log, 1, old);
        assert_eq!(log.state.crowd(&log.network), 2);
        if is_lost {
            lose_the_first_batch(&mut log);
            three_more_are_needed(&mut log, kept);
        }
    }
}

fn large_pool() -> (Log, Position) {
    let mut log = founded_under(5);
    let saved = Vec::from_iter((0..17).map(|batch| log.save(64 * batch..64 * (batch + 1), ALL)));
    (log, saved[0])
}

#[test]
fn revocations_take_effect_in_a_pool_that_is_too_large_to_know_its_drivers() {
    let (mut log, saved) = large_pool();
    (0..3).for_each(|who| REVOKE(&mut log, who, saved));
    assert!(is_excluded(&log, 0, saved));
}

/// Pools whose state does not know who has trips, each with an answered version, and drivers 0 to 8 in one batch that is kept.
fn unknowing_pools() -> [(Log, Position); 3] {
    let (mut large_with_a_loss, saved) = large_pool();
    lose(&mut large_with_a_loss, &[0, 1, 2], (1..17).into());
    give_up(&mut large_with_a_loss, 1..17).unwrap();
    let mut upgraded = founded_under(3);
    let old = upgraded.save(0..9, ALL);
    upgraded.switch_to(5);
    [large_pool(), (large_with_a_loss, saved), (upgraded, old)].map(|(mut log, saved)| {
        ask(&mut log, None, true).unwrap();
        (log, saved)
    })
}

#[test]
fn revoked_drivers_who_may_have_no_trips_are_no_cover() {
    for (mut log, saved) in unknowing_pools() {
        [100, 5000].into_iter().for_each(|who| REVOKE(&mut log, who, saved));
        three_more_are_needed(&mut log, saved);
    }
}

#[test]
fn nor_is_the_withdrawal_of_an_empty_upload_that_waited_at_the_switch() {
    let mut log = founded_under(3);
    let (kept, mut empty) = (log.save(3..9, ALL), log.batch(0..2));
    empty.uploads.iter_mut().for_each(|upload| upload.runs.clear());
    let empty = log.apply(&Entry::Batch(log.date(FIRST, ALL, empty))).unwrap();
    ask(&mut log, None, false).unwrap();
    (0..2).for_each(|who| WITHDRAW(&mut log, who, empty));
    log.switch_to(5);
    three_more_are_needed(&mut log, kept);
}

#[test]
fn they_take_effect_in_the_first_version_that_has_enough_other_drivers_uploads() {
    for (mut log, saved) in unknowing_pools() {
        log.save(6000..6001, ALL);
        let (job, _) = ask(&mut log, None, true).unwrap();
        (0..3).for_each(|who| REVOKE(&mut log, who, saved));
        log.save(6001..6002, ALL);
        assert!(!is_excluded(&log, 0, saved));
        log.save(6002..6003, ALL);
        let version = log.admitted(job).unwrap().position;
        assert!(log.state.exclusions().excludes(version, &driver(0), saved));
    }
}

#[test]
fn uploads_of_the_drivers_who_wait_are_not_among_those() {
    for (mut log, saved) in unknowing_pools() {
        log.save(6000..6001, ALL);
        (5000..5002).for_each(|who| REVOKE(&mut log, who, saved));
        withdraw(&mut log, 0, saved);
        log.save(6001..6002, ALL);
        log.save(0..1, ALL);
        assert!(!is_excluded(&log, 0, saved));
    }
}

mod open_bugs {
    use super::*;

    /// D15.
    #[test]
    #[should_panic(expected = "two versions differ by two drivers")]
    fn drivers_whose_trips_no_version_has_had_are_no_cover() {
        let mut log = founded_under(5);
        let old = log.save(0..9, ALL);
        ask(&mut log, None, false).unwrap();
        let new = log.save(10..13, ALL);
        (10..12).for_each(|who| WITHDRAW(&mut log, who, new));
        withdraw(&mut log, 0, old);
        let (job, _) = ask(&mut log, None, false).unwrap();
        assert!(log.admitted(job).is_none() || !is_excluded(&log, 0, old), "two versions differ by two drivers");
    }
}
