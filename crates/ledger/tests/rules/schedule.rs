use ledgerline_ledger::*;

use crate::fixture::*;
use crate::jobs::{outcome, weighing};
use crate::resolutions::resolve;

pub const HEAVY: u32 = 100;
pub const HOUR_MS: u64 = 3_600_000;

fn with_two_analysts() -> Log {
    let mut log = Log::founded(4, 0);
    log.apply(&Entry::Analyst(log.vouch(0, key("analyst", 1).public(), Role::Analyst))).unwrap();
    log
}

pub fn ask(log: &mut Log, analyst: u32, weight: u32) -> Result<JobId, Rejection> {
    let request = weighing(log, analyst, None, weight);
    log.apply(&Entry::Job(request.clone())).map(|_| request.id(&log.network))
}

pub fn cancel(log: &mut Log, analyst: u32, job: JobId) -> Result<(), Rejection> {
    log.apply(&Entry::Cancel(Signed::new(&log.network, &key("analyst", analyst), Cancellation(job)))).map(drop)
}

pub fn running(log: &Log) -> Vec<JobId> {
    let open = log.state.jobs().open().iter();
    open.filter(|job| matches!(job.stage, Stage::Running { .. })).map(|job| job.id).collect()
}

#[test]
fn a_light_job_begins_at_once_however_many_heavier_ones_wait() {
    let mut log = with_two_analysts();
    let heavier = [HEAVY, HEAVY, 10, 10, 10].map(|weight| ask(&mut log, 0, weight).unwrap());
    let light = ask(&mut log, 0, 1).unwrap();
    assert_eq!(running(&log), [heavier[0], heavier[2], heavier[3], light]);
    let early = Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, heavier[1])));
    assert_eq!(log.apply(&early), Err(Rejection::NotRunning));
}

#[test]
fn analysts_take_turns_in_a_lane() {
    let mut log = with_two_analysts();
    let jobs = [0, 0, 0, 0, 1, 1].map(|analyst| ask(&mut log, analyst, HEAVY).unwrap());
    for next in [0, 4, 1, 5, 2, 3] {
        assert_eq!(running(&log), [jobs[next]]);
        log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, jobs[next])))).unwrap();
    }
}

#[test]
fn a_group_has_one_turn_however_many_analysts_it_vouches_for() {
    let mut log = with_two_analysts();
    let honest = [(); 3].map(|()| ask(&mut log, 0, HEAVY).unwrap());
    let mut crowd = |analyst| {
        log.apply(&Entry::Analyst(log.vouch(1, key("analyst", analyst).public(), Role::Analyst))).unwrap();
        ask(&mut log, analyst, HEAVY).unwrap()
    };
    let crowd = Vec::from_iter((2..20).map(&mut crowd));
    for next in [honest[0], crowd[0], honest[1], crowd[1], honest[2], crowd[2], crowd[3]] {
        assert_eq!(running(&log), [next]);
        log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, next)))).unwrap();
    }
}

/// Q1. Neither a job's rounds nor its drivers' logbooks are known from its weight, and a handoff may hold it up.
#[test]
fn two_jobs_that_outlast_their_charges_do_not_hold_up_their_lane() {
    let mut log = with_two_analysts();
    let jobs = [0, 1, 0, 1, 0, 1].map(|analyst| ask(&mut log, analyst, 10).unwrap());
    let after = |log: &mut Log, ms| {
        log.now.time_ms += ms;
        log.end_block_of(0);
        running(log)
    };
    assert_eq!(after(&mut log, 4_999), jobs[..2]);
    assert_eq!(after(&mut log, 1), jobs[..4]);
    assert_eq!(after(&mut log, 60_000), jobs[..4], "there is no end to the jobs that run at once");
    for job in &jobs[..2] {
        cancel(&mut log, u32::from(*job == jobs[1]), *job).unwrap();
    }
    assert_eq!(running(&log), jobs[2..]);
}

#[test]
fn a_job_keeps_its_place_for_as_long_as_it_is_charged() {
    let mut log = with_two_analysts();
    (0..400).for_each(|batch| _ = log.save(16 * batch..16 * (batch + 1), &[0, 1, 2]));
    let charge_ms = 96 * log.state.extent().rows / 128;
    assert!(charge_ms > 10_000);
    let jobs = [(); 3].map(|()| ask(&mut log, 0, 96).unwrap());
    for (ms, count) in [(charge_ms - 1, 2), (1, 3)] {
        log.now.time_ms += ms;
        log.end_block_of(0);
        assert_eq!(running(&log), jobs[..count]);
    }
}

#[test]
fn an_analysts_cheaper_job_goes_first_but_not_for_ever() {
    let mut log = with_two_analysts();
    log.save(0..16, &[0, 1, 2]);
    let [begun, dear, cheap] = [HEAVY, 10 * HEAVY, HEAVY].map(|weight| ask(&mut log, 0, weight).unwrap());
    log.now.time_ms += 60_000;
    let late = ask(&mut log, 0, HEAVY).unwrap();
    for next in [begun, cheap, dear, late] {
        assert_eq!(running(&log), [next]);
        cancel(&mut log, 0, next).unwrap();
    }
}

#[test]
fn a_spent_budget_stops_only_its_analyst_and_comes_back_with_time() {
    let mut log = with_two_analysts();
    log.save(0..16, &[0, 1, 2]);
    // On these 128 rows, a weight is a millisecond of budget.
    let ten_hours = 36_000_000;
    assert_eq!(ask(&mut log, 0, 3 * ten_hours), Err(Rejection::TooCostly));
    let [begun, queued] = [(); 2].map(|()| ask(&mut log, 0, ten_hours).unwrap());
    assert_eq!(ask(&mut log, 0, ten_hours), Err(Rejection::OverBudget { minutes: 360 }));
    ask(&mut log, 1, ten_hours).unwrap();

    cancel(&mut log, 0, queued).unwrap();
    ask(&mut log, 0, ten_hours).unwrap();
    cancel(&mut log, 0, begun).unwrap();
    assert_eq!(ask(&mut log, 0, ten_hours), Err(Rejection::OverBudget { minutes: 360 }));
    log.now.time_ms += 360 * 60_000;
    ask(&mut log, 0, ten_hours).unwrap();
}

#[test]
fn a_charge_that_time_has_given_back_is_not_refunded_too() {
    let mut log = with_two_analysts();
    log.save(0..16, &[0, 1, 2]);
    let twenty_hours = 72_000_000;
    ask(&mut log, 1, HEAVY).unwrap();
    let parked = ask(&mut log, 0, twenty_hours).unwrap();
    log.now.time_ms += 24 * HOUR_MS;
    ask(&mut log, 0, twenty_hours).unwrap();
    cancel(&mut log, 0, parked).unwrap();
    assert_eq!(ask(&mut log, 0, twenty_hours), Err(Rejection::OverBudget { minutes: 16 * 60 }));
}

#[test]
fn only_its_analyst_cancels_a_job_which_frees_its_place_and_stays_in_the_history() {
    let mut log = with_two_analysts();
    let [first, second] = [0, 1].map(|analyst| ask(&mut log, analyst, HEAVY).unwrap());
    let late = Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, first)));
    assert_eq!(cancel(&mut log, 1, first), Err(Rejection::NotTheAnalyst));
    cancel(&mut log, 0, first).unwrap();
    assert_eq!(running(&log), [second]);
    assert_eq!((cancel(&mut log, 0, first), log.apply(&late)), (Err(Rejection::Repeated), Err(Rejection::Repeated)));
    assert!(matches!(log.filed[0].record.event, Event::Asked(_)));
    assert_eq!(
        log.filed[2].record.event,
        Event::Cancelled { job: first, version: Some(log.filed[0].record.position), opened: Vec::new() }
    );
}

#[test]
fn milestones_count_in_order_and_only_from_the_home() {
    let mut log = with_two_analysts();
    let job = ask(&mut log, 0, 1).unwrap();
    let mut post = |seats: &[u8], round, bytes| {
        let milestone = Milestone { job, round, progress: vec![7; bytes] };
        log.apply(&Entry::Milestone(log.attest(FIRST, seats, milestone))).map(drop)
    };
    assert_eq!(post(&[0], 0, 1), Err(Rejection::TooFewSignatures { given: 1, needed: 2 }));
    assert_eq!(post(&[0, 1], 1, 1), Err(Rejection::Premature));
    post(&[0, 1], 0, 1).unwrap();
    assert_eq!(post(&[0, 1], 0, 2), Err(Rejection::Repeated));
    assert_eq!(post(&[0, 1], 1, (1 << 20) + 1), Err(Rejection::TooLarge));
    assert_eq!(*log.state.jobs().get(&job).unwrap().progress, [7]);
}

#[test]
fn the_log_has_every_round_of_a_job_that_opens_megabytes_and_keeps_only_one() {
    let mut log = with_two_analysts();
    let job = ask(&mut log, 0, 1).unwrap();
    for round in 0..8 {
        let milestone = Milestone { job, round, progress: vec![7; 500_000] };
        log.apply(&Entry::Milestone(log.attest(FIRST, &[0, 1], milestone))).unwrap();
    }
    assert!(borsh::object_length(log.state.jobs()).unwrap() < 1 << 20);
}

/// Posts what the council would, and returns each job that it ends with the reason.
pub fn abort_all(log: &mut Log) -> Vec<(JobId, Abort)> {
    let earlier = log.filed.len();
    while let Some(job) = log.state.to_abort(log.now) {
        log.apply(&Entry::Abort(job)).unwrap();
    }
    let refusal = |filed: &Filed| {
        let Event::Aborted { job, why, .. } = filed.record.event else { panic!() };
        (job, why)
    };
    log.filed[earlier..].iter().map(refusal).collect()
}

#[test]
fn a_revoked_analysts_jobs_end_and_give_their_lanes_to_others() {
    let mut log = with_two_analysts();
    let [begun, queued, other] = [0, 0, 1].map(|analyst| ask(&mut log, analyst, HEAVY).unwrap());
    let late = Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, begun)));
    resolve(&mut log, Resolution::Withdraw(key("analyst", 0).public()), &[1]).unwrap();
    assert_eq!(log.apply(&Entry::Abort(begun)), Err(Rejection::NotDue), "that group never vouched");

    resolve(&mut log, Resolution::Withdraw(key("analyst", 0).public()), &[0]).unwrap();
    assert_eq!((log.apply(&late), log.state.jobs().under_way().count()), (Err(Rejection::NotRunning), 0));
    assert_eq!(abort_all(&mut log), [(begun, Abort::Revoked), (queued, Abort::Revoked)]);
    assert_eq!(running(&log), [other]);
}

#[test]
fn a_job_that_never_ends_is_refused_at_its_deadline_which_runs_from_when_it_began() {
    let mut log = with_two_analysts();
    let jobs = [0, 1, 0].map(|analyst| ask(&mut log, analyst, HEAVY).unwrap());
    for job in jobs {
        log.now.time_ms += 4 * HOUR_MS - 1;
        assert_eq!((running(&log), log.apply(&Entry::Abort(job))), (vec![job], Err(Rejection::NotDue)));
        log.now.time_ms += 1;
        assert_eq!(abort_all(&mut log), [(job, Abort::Overdue)]);
    }
}

#[test]
fn a_dearer_job_has_longer() {
    let mut log = with_two_analysts();
    log.save(0..16, &[0, 1, 2]);
    let job = ask(&mut log, 0, HOUR_MS as u32).unwrap();
    assert_eq!(log.state.jobs().get(&job).unwrap().deadline_ms, Some(log.now.time_ms + 6 * HOUR_MS));
}

/// Has the home give notice that it opens a round.
pub fn open(log: &mut Log, job: JobId, round: u32) -> Result<(), Rejection> {
    log.apply(&Entry::Opening(log.attest(FIRST, &[0, 1], Opening { job, round }))).map(drop)
}

pub fn reach(log: &mut Log, job: JobId, round: u32) {
    log.apply(&Entry::Milestone(log.attest(FIRST, &[0, 1], Milestone { job, round, progress: vec![7] }))).unwrap();
}

#[test]
fn a_job_that_is_being_opened_is_cancelled_only_once_the_log_has_what_came_out() {
    let mut log = with_two_analysts();
    let [answered, cancelled] = [(); 2].map(|()| ask(&mut log, 0, 1).unwrap());
    let alone = Entry::Opening(log.attest(FIRST, &[0], Opening { job: answered, round: 0 }));
    assert_eq!(log.apply(&alone), Err(Rejection::TooFewSignatures { given: 1, needed: 2 }));
    for job in [answered, cancelled] {
        open(&mut log, job, 0).unwrap();
        assert_eq!(cancel(&mut log, 0, job), Err(Rejection::BeingOpened));
    }

    // The next round's notice may overtake a milestone.
    open(&mut log, answered, 1).unwrap();
    reach(&mut log, answered, 0);
    assert_eq!(cancel(&mut log, 0, answered), Err(Rejection::BeingOpened));
    log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, answered)))).unwrap();

    reach(&mut log, cancelled, 0);
    assert_eq!(open(&mut log, cancelled, 0), Err(Rejection::Repeated));
    cancel(&mut log, 0, cancelled).unwrap();
    assert!(matches!(&log.filed.last().unwrap().record.event, Event::Cancelled { opened, .. } if *opened == [7]));
    assert_eq!(open(&mut log, cancelled, 1), Err(Rejection::Repeated));
}

#[test]
fn neither_a_revocation_nor_a_deadline_keeps_what_is_being_opened_out_of_the_log() {
    let mut log = with_two_analysts();
    let [answered, refused] = [(); 2].map(|()| ask(&mut log, 0, 1).unwrap());
    log.now.time_ms += 4 * HOUR_MS - 1;
    [answered, refused].into_iter().for_each(|job| open(&mut log, job, 0).unwrap());
    log.now.time_ms += HOUR_MS - 1;
    resolve(&mut log, Resolution::Withdraw(key("analyst", 0).public()), &[0]).unwrap();
    assert_eq!((abort_all(&mut log), log.state.jobs().under_way().count()), (vec![], 2));

    log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, answered)))).unwrap();
    assert_eq!(open(&mut log, refused, 1), Err(Rejection::NotRunning));
    reach(&mut log, refused, 0);
    assert_eq!(open(&mut log, refused, 1), Err(Rejection::NotRunning));
    assert_eq!(abort_all(&mut log), [(refused, Abort::Revoked)]);
    assert!(matches!(&log.filed.last().unwrap().record.event, Event::Aborted { opened, .. } if *opened == [7]));
}

pub fn give_up(log: &mut Log, job: JobId, seat: u8) -> Result<(), Rejection> {
    let word = Inability { job, partition: FIRST, tenure: log.first().tenure, hindrance: Hindrance::Memory };
    log.apply(&Entry::Inability(Signed::new(&log.network, &log.member(FIRST, seat), word))).map(drop)
}

#[test]
fn a_job_is_refused_once_more_than_t_members_of_a_committee_have_given_it_up_and_not_before() {
    let mut log = with_two_analysts();
    let [job, next, light] = [HEAVY, HEAVY, 1].map(|weight| ask(&mut log, 0, weight).unwrap());
    assert_eq!([0, 0].map(|seat| give_up(&mut log, job, seat)), [Ok(()), Err(Rejection::Repeated)]);
    assert_eq!([next, light].map(|job| give_up(&mut log, job, 1)), [Err(Rejection::NotRunning), Ok(())]);
    let word = Inability { job, partition: FIRST, tenure: 0, hindrance: Hindrance::Bug };
    let [stranger, member] = [key("node", 9), log.member(FIRST, 1)].map(|key| Signed::new(&log.network, &key, word));
    let forged = Signed { signer: member.signer, ..stranger.clone() };
    let early = Signed::new(&log.network, &log.member(FIRST, 1), Inability { tenure: 1, ..word });
    assert_eq!(
        [stranger, forged, early].map(|word| log.apply(&Entry::Inability(word)).unwrap_err()),
        [Rejection::NotAMember, Rejection::BadSignature, Rejection::Outdated]
    );
    assert_eq!((abort_all(&mut log), running(&log)), (vec![], vec![job, light]));

    give_up(&mut log, job, 3).unwrap();
    assert_eq!(abort_all(&mut log), [(job, Abort::GivenUp(Hindrance::Memory))]);
    assert_eq!(running(&log), [next, light]);
}

#[test]
fn a_refusal_has_the_honest_members_reason_whether_the_liar_speaks_first_or_last() {
    for hindrances in [[Hindrance::Messages, Hindrance::Memory], [Hindrance::Memory, Hindrance::Messages]] {
        let mut log = with_two_analysts();
        let job = ask(&mut log, 0, 1).unwrap();
        for (seat, hindrance) in (0..).zip(hindrances) {
            let word = Inability { job, partition: FIRST, tenure: 0, hindrance };
            log.apply(&Entry::Inability(Signed::new(&log.network, &log.member(FIRST, seat), word))).unwrap();
        }
        let reason = abort_all(&mut log)[0].1.to_string();
        assert!(hindrances.iter().all(|it| reason.contains(&it.to_string())) && !reason.contains("bug"), "{reason}");
    }
}

#[test]
fn under_rules_1_a_job_that_is_given_up_while_it_is_being_opened_waits_but_only_briefly_if_its_home_gave_it_up() {
    let network = Network::founded_under(charter(14, 0), Rules::FIRST).unwrap().under(Rules::FIRST);
    let mut log = Log { state: State::founding(&network), network, ..Log::empty(14, 0) }.filled();
    let jobs = [1, 1, 10].map(|weight| ask(&mut log, 0, weight).unwrap());
    let [at_home, answered, refused] = jobs;
    let homes = Vec::from_iter(log.state.jobs().under_way().map(|(.., home)| home));
    assert!(homes[0] == FIRST && homes[1] != FIRST && homes[2] != FIRST);
    for (job, &home) in jobs.into_iter().zip(&homes) {
        log.apply(&Entry::Opening(log.attest(home, &[0, 1], Opening { job, round: 0 }))).unwrap();
        (0..2).for_each(|seat| give_up(&mut log, job, seat).unwrap());
    }
    log.now.time_ms += 29_999;
    assert_eq!(abort_all(&mut log), []);
    log.now.time_ms += 1;
    assert_eq!(abort_all(&mut log), [(at_home, Abort::GivenUp(Hindrance::Memory))]);
    log.now.time_ms += HOUR_MS - 30_001;
    assert_eq!(abort_all(&mut log), []);
    log.apply(&Entry::Outcome(log.attest(homes[1], &[0, 1], outcome(&log, answered)))).unwrap();
    log.now.time_ms += 1;
    assert_eq!(abort_all(&mut log), [(refused, Abort::GivenUp(Hindrance::Memory))]);
}

mod open_bugs {
    use super::*;

    /// Q1. Each job takes ten seconds, and none fails.
    #[test]
    #[should_panic(expected = "it was admitted, and still waits for its turn")]
    fn a_job_that_is_admitted_begins_within_three_minutes() {
        let mut log = with_two_analysts();
        let jobs = Vec::from_iter((0..20).map_while(|_| ask(&mut log, 0, HEAVY).ok()));
        for _ in 0..18 {
            log.now.time_ms += 10_000;
            let Some(&job) = running(&log).first() else { return };
            log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, job)))).unwrap();
        }
        let waits = |job| log.state.jobs().get(job).is_some_and(|it| matches!(it.stage, Stage::Queued(_)));
        assert!(!jobs.iter().any(waits), "it was admitted, and still waits for its turn");
    }
}

#[test]
fn a_partition_that_is_being_handed_over_is_home_only_if_all_are() {
    let homes = |log: &mut Log| {
        std::collections::BTreeSet::from_iter((0..6).map(|_| {
            let job = ask(log, 0, 1).unwrap();
            let (.., home) = log.state.jobs().under_way().next().unwrap();
            cancel(log, 0, job).unwrap();
            home
        }))
    };
    let mut log = Log::founded(14, 0);
    let all = homes(&mut log);
    assert!(all.len() > 1);
    log.epoch(0..14);
    assert_eq!(homes(&mut log), all);
    for stride in [Stride::Seat, Stride::Release(0)] {
        assert_eq!(homes(&mut log), all);
        log.apply(&log.handover_in(FIRST, 1, stride, &[0, 1, 2, 3])).unwrap();
    }
    assert_eq!(homes(&mut log), [FIRST].into());
}
