//! What liars may have seen of a round reaches the log, however late.

use ledgerline_ledger::*;

use crate::exclusions::{driver, withdraw};
use crate::fixture::*;
use crate::jobs::outcome;
use crate::schedule::{HEAVY, HOUR_MS, abort_all, ask, cancel, give_up, open, reach, running};

/// Seat 0 is honest, and has given the job up. Seat 1 lies, and has the others' shares of the round.
fn seen_by_liars_alone(log: &mut Log) -> JobId {
    let job = ask(log, 0, HEAVY).unwrap();
    give_up(log, job, 0).unwrap();
    log.apply(&Entry::Opening(log.attest(FIRST, &[2, 3], Opening { job, round: 0 }))).unwrap();
    give_up(log, job, 1).unwrap();
    job
}

/// Lets time pass, and returns the jobs that are refused then.
fn pass(log: &mut Log, ms: u64) -> Vec<(JobId, Abort)> {
    log.run_for(ms);
    log.go_round();
    abort_all(log)
}

#[test]
fn a_job_that_is_being_opened_is_not_refused_on_the_word_of_t_liars_and_one_honest_member() {
    let mut log = Log::founded(4, 0);
    let job = seen_by_liars_alone(&mut log);
    let next = ask(&mut log, 0, HEAVY).unwrap();
    assert_eq!(pass(&mut log, 180_000), [], "liars have seen an answer that the log will never have");
    assert_eq!((running(&log), cancel(&mut log, 0, job)), (vec![next], Err(Rejection::BeingOpened)));
    assert_eq!(log.apply(&Entry::Abort(job)), Err(Rejection::NotDue));

    cancel(&mut log, 0, next).unwrap();
    assert_eq!((pass(&mut log, 59_999), running(&log)), (vec![], vec![]));
    assert_eq!((pass(&mut log, 1), running(&log)), (vec![], vec![job]));
    // The honest member's old word no longer counts.
    give_up(&mut log, job, 1).unwrap();
    assert_eq!((pass(&mut log, HOUR_MS), running(&log)), (vec![], vec![job]));
    log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 2], outcome(&log, job)))).unwrap();
}

#[test]
fn a_job_that_was_given_up_ends_once_the_log_has_its_round() {
    let mut log = Log::founded(4, 0);
    let job = seen_by_liars_alone(&mut log);
    assert_eq!([30_000, 60_000].map(|ms| pass(&mut log, ms)), [[], []]);
    reach(&mut log, job, 0);
    assert_eq!(abort_all(&mut log), [(job, Abort::GivenUp(Hindrance::Memory))]);
    assert!(matches!(&log.filed.last().unwrap().record.event, Event::Aborted { opened, .. } if *opened == [7]));
}

#[test]
fn a_round_that_liars_sit_on_while_a_member_is_down_is_tried_for_a_month_and_mostly_leaves_its_lane_free() {
    let mut log = Log::founded(4, 0);
    let job = ask(&mut log, 0, HEAVY).unwrap();
    open(&mut log, job, 0).unwrap();
    let hour = |_| pass(&mut log, HOUR_MS).is_empty().then(|| running(&log).len());
    let hours = Vec::from_iter((0..40 * 24).map_while(hour));
    assert!((30 * 24..32 * 24).contains(&hours.len()) && hours.iter().sum::<usize>() < hours.len() / 5);
    assert!(matches!(log.filed.last().unwrap().record.event, Event::Aborted { why: Abort::Overdue, .. }));
}

#[test]
fn a_job_that_more_than_t_honest_members_cannot_do_is_not_tried_again() {
    let mut log = Log::founded(4, 0);
    let job = seen_by_liars_alone(&mut log);
    give_up(&mut log, job, 2).unwrap();
    assert_eq!(pass(&mut log, 30_000), [(job, Abort::GivenUp(Hindrance::Memory))]);
}

#[test]
fn a_postponed_job_puts_an_erasure_off_for_one_more_try() {
    let mut log = Log::founded(4, 0);
    let saved = log.save(0..1, &[0, 1, 2, 3]);
    let job = seen_by_liars_alone(&mut log);
    assert_eq!(pass(&mut log, 30_000), []);
    withdraw(&mut log, 0, saved);
    let is_erased_at_a_draw = |log: &mut Log| {
        log.epochs(Some(0..4));
        log.state.exclusions().is_erased(log.first().tenure, &driver(0), saved)
    };
    assert!(!is_erased_at_a_draw(&mut log));
    assert_eq!((pass(&mut log, 60_000), running(&log)), (vec![], vec![job]));
    assert_eq!(pass(&mut log, 5 * HOUR_MS).len(), 1);
    assert!(is_erased_at_a_draw(&mut log));
}

#[test]
fn messages_that_are_too_long_end_a_job_only_if_all_who_gave_it_up_say_so() {
    for (first, refusals) in [(Hindrance::Messages, 1), (Hindrance::Memory, 0)] {
        let mut log = Log::founded(4, 0);
        let job = ask(&mut log, 0, HEAVY).unwrap();
        open(&mut log, job, 0).unwrap();
        for (seat, hindrance) in [(0, first), (1, Hindrance::Messages)] {
            let word = Inability { job, partition: FIRST, tenure: 0, hindrance };
            log.apply(&Entry::Inability(Signed::new(&log.network, &log.member(FIRST, seat), word))).unwrap();
        }
        assert_eq!(pass(&mut log, 30_000).len(), refusals);
    }
}

#[test]
fn an_analyst_has_only_two_jobs_postponed_at_once() {
    let mut log = Log::founded(4, 0);
    let fail = |()| {
        seen_by_liars_alone(&mut log);
        pass(&mut log, 30_000).len()
    };
    assert_eq!([(); 3].map(fail), [0, 0, 1]);
}

#[test]
fn what_postponed_jobs_have_opened_does_not_fill_the_state() {
    let mut log = Log::founded(4, 0);
    let refusals = [1, 2, 3].map(|analyst| {
        log.apply(&Entry::Analyst(log.vouch(0, key("analyst", analyst).public(), Role::Analyst))).unwrap();
        let job = ask(&mut log, analyst, HEAVY).unwrap();
        open(&mut log, job, 0).unwrap();
        let milestone = Milestone { job, round: 0, progress: vec![7; 900_000] };
        log.apply(&Entry::Milestone(log.attest(FIRST, &[0, 1], milestone))).unwrap();
        open(&mut log, job, 1).unwrap();
        [0, 1].into_iter().for_each(|seat| give_up(&mut log, job, seat).unwrap());
        pass(&mut log, 30_000).len()
    });
    assert_eq!(refusals, [0, 0, 1]);
}

#[test]
fn a_postponed_job_that_gets_no_turn_does_not_hold_an_erasure_up() {
    let mut log = Log::founded(4, 0);
    let saved = log.save(0..1, &[0, 1, 2, 3]);
    let job = seen_by_liars_alone(&mut log);
    assert_eq!(pass(&mut log, 30_000), []);
    withdraw(&mut log, 0, saved);
    // These have a version without the trips, and their turns come first.
    for analyst in 1..9 {
        log.apply(&Entry::Analyst(log.vouch(0, key("analyst", analyst).public(), Role::Analyst))).unwrap();
        ask(&mut log, analyst, HEAVY).unwrap();
    }
    log.epochs(Some(0..4));
    assert!(pass(&mut log, 4 * HOUR_MS).iter().any(|refused| refused.0 == job));
    log.epochs(Some(0..4));
    assert!(log.state.exclusions().is_erased(log.first().tenure, &driver(0), saved));
}

#[test]
fn a_job_that_is_given_up_at_every_try_ends_within_a_day_unless_liars_alone_give_it_up() {
    for (seats, ends) in [(0..2, true), (1..2, false)] {
        let mut log = Log::founded(4, 0);
        let job = seen_by_liars_alone(&mut log);
        for _ in 0..24 {
            pass(&mut log, HOUR_MS);
            seats.clone().for_each(|seat| _ = give_up(&mut log, job, seat));
        }
        assert_eq!(log.state.jobs().get(&job).is_none(), ends);
    }
}

mod open_bugs {
    use super::*;

    /// Q9. The log cannot tell two honest members that are short of memory from one and a liar.
    #[test]
    #[should_panic(expected = "liars have seen a round that the log will never have")]
    fn a_round_that_liars_have_seen_reaches_the_log_though_every_try_is_given_up() {
        let mut log = Log::founded(4, 0);
        let job = seen_by_liars_alone(&mut log);
        for _ in 0..40 * 24 {
            assert_eq!(pass(&mut log, HOUR_MS), [], "liars have seen a round that the log will never have");
            (0..2).for_each(|seat| _ = give_up(&mut log, job, seat));
        }
    }
}
