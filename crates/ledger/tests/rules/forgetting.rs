//! Whose trips count as new, once a decree or a loss has made the log forget something.

use ledgerline_ledger::Declaration::{Rates, Review};
use ledgerline_ledger::*;

use crate::fixture::*;
use crate::heirs::restart;
use crate::holds::founded;
use crate::jobs::weighing;
use crate::schedule::abort_all;
use crate::small_cities::{WEEK_MINUTES, edition_after, list};

/// Does without the committee, which may have answered anything meanwhile. Returns the last position that is kept.
fn decree(log: &mut Log) -> Position {
    let kept = log.state.clone();
    restart(log, &kept, 1);
    kept.position()
}

#[test]
fn after_a_decree_that_may_have_dropped_an_edition_the_next_needs_drivers_of_its_own() {
    for editions_kept in 0..2 {
        let mut log = founded();
        (0..editions_kept).for_each(|_| _ = log.ask(0, Rates));
        log.contribute(8..12);
        let cut = decree(&mut log);
        let job = log.ask(0, Rates);
        log.contribute(12..13);
        log.let_pass(61);
        assert_eq!(log.admitted(job), None);
        log.contribute(13..15);
        assert_eq!(log.admitted(job).unwrap().since, Some(cut));
    }
}

#[test]
fn such_a_decree_uses_up_the_uploads_as_a_study_does() {
    let mut log = founded();
    log.ask(0, Rates);
    let cut = decree(&mut log);
    assert_eq!(log.study().1.since, Some(cut));
}

#[test]
fn no_job_that_such_a_decree_may_have_answered_runs_again_on_its_old_signatures() {
    let mut log = founded();
    log.ask(0, Rates);
    let (waiting, held) = (log.ask_with_approval(), log.ask(0, Review));
    let request = JobRequest { declaration: Review, ..weighing(&log, 0, None, 1).statement };
    let dropped = Entry::Job(Signed::new(&log.network, &key("analyst", 0), request));
    decree(&mut log);
    assert_eq!(abort_all(&mut log), [waiting, held].map(|job| (job, Abort::MayHaveRun)));
    assert_eq!(log.apply(&dropped), Err(Rejection::Barred(Abort::MayHaveRun)));

    let again = log.ask_with_approval();
    log.contribute(8..12);
    log.let_pass(61);
    assert!(log.admitted(again).is_some());
}

#[test]
fn such_a_decree_begins_a_small_citys_week_again() {
    let mut log = founded();
    edition_after(&mut log, 0);
    list(&mut log, 1, &[0]).unwrap();
    let (hourly, _) = edition_after(&mut log, 61);
    decree(&mut log);
    assert_eq!(edition_after(&mut log, WEEK_MINUTES).1, (Some(hourly), hourly));
}

#[test]
fn no_job_waits_for_a_decree_with_every_pledge_or_one_that_follows_no_new_upload() {
    let mut log = founded();
    log.ask(0, Rates);
    decree(&mut log);
    let reprinted = log.ask(0, Rates);
    assert_eq!(log.admitted(reprinted).unwrap().since, Some(Position(0)));

    let mut log = founded();
    let kept = log.state.clone();
    crate::snapshots::restart_from(&mut log, kept);
    let first = log.ask(0, Rates);
    assert_eq!(log.admitted(first).unwrap().since, Some(Position(0)));
}

#[test]
fn the_drivers_of_a_partition_that_has_lost_everything_are_never_new_again() {
    let mut log = founded();
    let first = log.ask(0, Rates);
    let before = log.admitted(first).unwrap().position;
    crate::heirs::own_up_to_empty_disks(&mut log);
    let all = crate::exclusions::lost(&log, 3, 0..1);
    crate::exclusions::exclude(&mut log, all, 3).unwrap();
    log.state = borsh::from_slice(&borsh::to_vec(&log.state).unwrap()).unwrap();
    let (job, _) = crate::exclusions::ask(&mut log, None, true).unwrap();
    log.contribute(0..9);
    log.let_pass(61);
    assert_eq!(log.admitted(job), None);
    log.contribute(9..11);
    let after = log.admitted(job).unwrap().position;
    let asked = [(before, 0), (after, 0), (after, 8)];
    assert_eq!(
        asked.map(|(at, driver)| log.state.may_repeat(at, &key("driver", driver).public())),
        [false, true, false]
    );
}

const LARGE: u32 = 1200;

fn contribute_all(log: &mut Log) {
    (0..LARGE).step_by(60).for_each(|first| _ = log.contribute(first..first + 60));
}

fn under(rules: u16) -> Log {
    let network =
        Network::founded_under(founded().network.charter().clone(), Rules(rules)).unwrap().under(Rules(rules));
    Log { state: State::founding(&network), network, ..Log::empty(4, 0) }.filled()
}

/// One with an edition.
fn large_pool(rules: u16) -> Log {
    let mut log = under(rules);
    contribute_all(&mut log);
    log.ask(0, Rates);
    log
}

fn lose_everything(log: &mut Log) {
    crate::heirs::own_up_to_empty_disks(log);
    let all = log.first().forgotten.count()..log.first().extent.batches;
    crate::exclusions::exclude(log, crate::exclusions::lost(log, 3, all), 3).unwrap();
}

/// Returns a job that waits for more.
fn send_again_beside_one_newcomer(log: &mut Log) -> JobId {
    contribute_all(log);
    log.contribute(2000..2001);
    let (job, _) = crate::exclusions::ask(log, None, true).unwrap();
    log.let_pass(61);
    assert!(log.admitted(job).is_none(), "two editions differ by one driver");
    job
}

fn repeaters(log: &Log, at: Position, drivers: std::ops::Range<u32>) -> usize {
    drivers.filter(|&it| log.state.may_repeat(at, &crate::exclusions::driver(it))).count()
}

#[test]
fn uploads_that_a_large_pool_has_lost_are_not_new_when_they_are_sent_again_and_newcomers_are() {
    let mut log = large_pool(5);
    let before = log.state.position();
    lose_everything(&mut log);
    let job = send_again_beside_one_newcomer(&mut log);
    log.contribute(2001..2005);
    let after = log.admitted(job).unwrap().position;
    assert_eq!([before, after].map(|at| repeaters(&log, at, 0..LARGE)), [0, LARGE as usize]);
    assert!(repeaters(&log, after, 2000..12_000) < 150);

    assert_eq!(repeaters(&log, after, 2000..2005), 0);
    lose_everything(&mut log);
    assert_eq!(repeaters(&log, log.state.position(), 2000..2005), 5);
}

#[test]
fn a_pool_that_grows_large_after_the_switch_remembers_its_earlier_drivers_too() {
    let mut log = under(4);
    log.contribute(5000..5060);
    log.switch_to(5);
    contribute_all(&mut log);
    lose_everything(&mut log);
    assert_eq!(repeaters(&log, log.state.position(), 5000..5060), 60);
}

/// So no rule can tell the resent uploads of the first open bug below from newcomers'.
#[test]
fn a_decree_leaves_the_same_state_whatever_it_has_dropped() {
    let states = [0, 60].map(|dropped| {
        let mut log = founded();
        let kept = log.state.clone();
        log.contribute(8..9 + dropped);
        restart(&mut log, &kept, 1);
        log.state
    });
    assert_eq!(states[0], states[1]);
}

mod open_bugs {
    use super::*;

    /// D13. Nothing that the decree keeps knows of those uploads.
    #[test]
    #[should_panic(expected = "two editions differ by one driver")]
    fn uploads_that_a_decree_dropped_are_not_new_when_they_are_sent_again() {
        let mut log = founded();
        let kept = log.state.clone();
        log.contribute(8..12);
        log.ask(0, Rates);
        restart(&mut log, &kept, 1);
        log.contribute(8..13);
        let job = log.ask(0, Rates);
        log.let_pass(61);
        assert!(log.admitted(job).is_none(), "two editions differ by one driver");
    }

    /// D13. Earlier rules kept no trace of them.
    #[test]
    #[should_panic(expected = "two editions differ by one driver")]
    fn nor_are_those_that_a_large_pool_had_before_rules_5() {
        let mut log = large_pool(4);
        log.switch_to(5);
        lose_everything(&mut log);
        send_again_beside_one_newcomer(&mut log);
    }
}
