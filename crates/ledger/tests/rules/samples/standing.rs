//! When a standing study runs, and who can end it.

use ledgerline_query::{Every, Schedule};

use super::*;
use crate::schedule::abort_all;

pub fn weekly(sample: Option<Sample>, runs: u8) -> Frame {
    Frame { sample, when: When::Every(Schedule { every: Every::Week, first: START, runs }) }
}

impl Log {
    /// Posts the run that is due, if one is.
    pub(super) fn run(&mut self) -> Option<JobId> {
        let request = self.state.next_run(&self.network, self.now)?;
        self.apply(&Entry::Job(request.clone())).unwrap();
        Some(request.id(&self.network))
    }

    fn stop(&mut self, kind: &str, index: u32, job: JobId) -> Result<Position, Rejection> {
        self.apply(&Entry::Cancel(Signed::new(&self.network, &key(kind, index), Cancellation(job))))
    }
}

#[test]
fn each_period_is_run_once_three_days_after_it_and_the_runs_are_kept() {
    let (mut log, driver) = (reserving(), one_in(3));
    let standing = log.approved(weekly(Some(HALF), 2)).unwrap();
    let (mut uploads, mut runs) = (Vec::new(), Vec::new());
    for day in 1..30 {
        runs.extend(log.run().map(|job| (day, job)));
        assert_eq!(log.run(), None);
        uploads.push((day, log.upload([driver])));
        log.pass_days(1);
    }
    let [(10, first), (17, second)] = runs[..] else { panic!("{runs:?}") };
    let days_when = |job, treated| {
        Vec::from_iter(uploads.iter().filter(|(_, saved)| log.treats(job)(*saved, &driver) == treated).map(|it| it.0))
    };
    assert_eq!(days_when(first, COUNTS), Vec::from_iter(1..10));
    assert_eq!((days_when(second, ONLY_READS), days_when(second, COUNTS)), (vec![], Vec::from_iter(7..17)));
    let frame = log.state.jobs().get(&second).unwrap().request.question.frame().unwrap();
    assert_eq!(frame.when, When::SampledRun { series: standing.0.0, period: days(7, 14), day: START + 17 });

    assert_eq!(abort_all(&mut log), [(standing, Abort::LastRun)]);
    log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], crate::jobs::outcome(&log, first)))).unwrap();
    let kept = Vec::from_iter(log.state.series(&standing).unwrap().runs.iter().map(|run| (run.job, run.record)));
    assert_eq!(kept, [(first, Some(log.state.public().count() - 1)), (second, None)]);
}

#[test]
fn runs_that_are_late_read_and_count_all_that_was_saved_before_them_and_hold_it_against_others() {
    let (mut log, driver, mut uploads) = (reserving(), one_in(10), Vec::new());
    for _ in 0..4 {
        log.pass_days(7);
        uploads.push(log.upload([driver]));
    }
    log.approved(weekly(Some(HALF), 2)).unwrap();
    for run in [log.run().unwrap(), log.run().unwrap()] {
        assert!(uploads.iter().all(|&saved| log.treats(run)(saved, &driver) == COUNTS));
    }
    log.pass_days(1);
    let other = log.approved(saved(MIDDLE, 0, 30)).unwrap();
    assert!(uploads.iter().all(|&saved| log.treats(other)(saved, &driver) == ONLY_READS));
}

#[test]
fn a_series_of_the_past_takes_no_ranges_that_another_is_to_have() {
    let mut log = reserving();
    log.pass_days(22);
    let later =
        Frame { sample: Some(HALF), when: When::Every(Schedule { every: Every::Week, first: START + 21, runs: 4 }) };
    log.approved(later).unwrap();
    assert_eq!(log.approved(weekly(Some(MIDDLE), 1)), Err(Rejection::Sample(BadSample::Claimed)));
    log.approved(weekly(Some(OTHER_HALF), 1)).unwrap();
}

mod open_bugs {
    use super::*;

    /// UL9. A run's answer is of its version, and a period has one run.
    #[test]
    #[should_panic(expected = "no run of its week has it")]
    fn a_trip_that_is_saved_after_its_weeks_run_is_in_the_series() {
        let (mut log, driver) = (reserving(), one_in(3));
        log.approved(weekly(Some(HALF), 1)).unwrap();
        log.pass_days(9);
        let mut runs = Vec::from_iter(log.run());
        let late = log.upload([driver]);
        log.pass_days(30);
        runs.extend(log.run());
        assert!(runs.iter().any(|&run| log.treats(run)(late, &driver)[0]), "no run of its week has it");
    }
}

#[test]
fn nobody_gets_a_run_that_is_early_altered_repeated_or_unsigned_for() {
    let mut log = reserving();
    let held = log.send(log.framed(weekly(None, 2))).unwrap();
    log.approve(0, held).unwrap();
    log.pass_days(9);
    assert_eq!(log.run(), None);
    log.approve(1, held).unwrap();

    let due = log.state.next_run(&log.network, log.now).unwrap();
    let everybodys =
        ledgerline_committee::SigningKey::new(&ledgerline_sharing::Digest::of("routine analyst", &()).into());
    let of = |sample, period| Frame { sample, when: When::Run { series: held.0.0, period } };
    let other = ledgerline_query::NamedQuestion { name: "n".into(), question: Question::Sql("SELECT 1".into()) };
    let forged = [
        Question::Framed(Vec::new(), of(None, days(7, 14))),
        Question::Framed(Vec::new(), of(None, days(0, 1))),
        Question::Framed(Vec::new(), of(Some(HALF), days(0, 7))),
        Question::Framed(vec![other], of(None, days(0, 7))),
        Question::Framed(Vec::new(), weekly(None, 2)),
    ];
    for question in forged {
        let request = Signed::new(&log.network, &everybodys, JobRequest { question, ..due.statement.clone() });
        assert_eq!(log.apply(&Entry::Job(request)), Err(Rejection::NotDue));
    }
    assert_eq!(log.send(due.statement.clone()), Err(Rejection::NotDue));
    let again = Signed::new(
        &log.network,
        &everybodys,
        JobRequest { made_ms: due.statement.made_ms + 1, ..due.statement.clone() },
    );
    log.apply(&Entry::Job(due.clone())).unwrap();
    assert_eq!([due, again].map(|it| log.apply(&Entry::Job(it))), [Err(Rejection::Repeated), Err(Rejection::NotDue)]);
}

#[test]
fn a_run_on_the_whole_pool_uses_up_its_uploads_and_the_approval_uses_up_none() {
    let mut log = reserving();
    log.approved(weekly(None, 2)).unwrap();
    assert_eq!(log.state.jobs().used_up().position, Position(0));
    log.pass_days(9);
    let run = log.run().unwrap();
    assert_eq!(log.study().1.since, Some(log.admitted(run).unwrap().position));
}

#[test]
fn the_whole_pool_has_one_series_in_any_period() {
    let mut log = reserving();
    let from = |every, first, runs| Frame { sample: None, when: When::Every(Schedule { every, first, runs }) };
    let asked_earlier = log.send(log.framed(weekly(None, 52))).unwrap();
    let standing = log.approved(weekly(None, 3)).unwrap();
    let taken = Err(Rejection::Sample(BadSample::PoolClaimed(standing)));
    for frame in [weekly(None, 1), from(Every::Week, START + 14, 9), from(Every::Month, Every::Month.start(START), 2)] {
        assert_eq!(log.approved(frame), taken);
    }
    assert_eq!(log.approve(0, asked_earlier).err(), taken.err());
    assert_eq!(abort_all(&mut log), [(asked_earlier, Abort::Overtaken)]);
    log.approved(from(Every::Week, START + 21, 1)).unwrap();
    log.approved(weekly(Some(HALF), 3)).unwrap();
    log.stop("analyst", 0, standing).unwrap();
    log.approved(weekly(None, 3)).unwrap();
}

#[test]
fn a_held_sample_is_refused_once_another_has_taken_its_ranges() {
    for taker in [weekly(Some(HALF), 2), saved(HALF, 0, 1)] {
        let mut log = reserving();
        let [rival, other] = [HALF, OTHER_HALF].map(|it| log.send(log.framed(saved(it, 0, 1))).unwrap());
        let taker = log.send(log.framed(taker)).unwrap();
        log.approve(0, taker).unwrap();
        assert_eq!(abort_all(&mut log), []);
        log.approve(1, taker).unwrap();
        assert_eq!(abort_all(&mut log), [(rival, Abort::Overtaken)]);
        (0..2).for_each(|group| _ = log.approve(group, other).unwrap());
    }
}

#[test]
fn its_ranges_are_nobody_elses_until_its_analyst_or_a_signer_stops_it() {
    for (kind, index) in [("analyst", 0), ("group", 0), ("group", 1)] {
        let mut log = reserving();
        let standing = log.approved(weekly(Some(HALF), 52)).unwrap();
        for frame in [saved(MIDDLE, 0, 1), weekly(Some(MIDDLE), 1)] {
            assert_eq!(log.approved(frame), Err(Rejection::Sample(BadSample::Claimed)));
        }
        log.approved(saved(OTHER_HALF, 0, 1)).unwrap();
        assert_eq!(log.stop("group", 2, standing), Err(Rejection::NotTheAnalyst));
        log.stop(kind, index, standing).unwrap();
        let sample = log.approved(saved(MIDDLE, 0, 1)).unwrap();
        assert_eq!(log.stop("group", 0, sample), Err(Rejection::NotTheAnalyst));
        log.pass_days(20);
        assert_eq!(log.run(), None);
    }
}

#[test]
fn clocks_that_leap_spend_no_period_unless_they_stay_there_for_a_day() {
    let mut log = reserving();
    log.approved(weekly(None, 52)).unwrap();
    log.jump(400);
    assert_eq!(log.run(), None);
    log.jump(-400);
    log.pass_days(2);
    log.jump(7);
    assert_eq!(log.run(), None);
    log.run_for(DAY_MS);
    assert!(log.run().is_some() && log.run().is_none());
}

#[test]
fn it_outlasts_a_months_hold_and_ends_with_its_analysts_vouch_or_a_decree() {
    for why in [Abort::Revoked, Abort::MayHaveRun] {
        let mut log = reserving();
        let standing = log.approved(weekly(None, 52)).unwrap();
        log.pass_days(40);
        assert_eq!(abort_all(&mut log), []);
        let kept = log.state.clone();
        match why {
            Abort::Revoked => resolve(&mut log, Resolution::Withdraw(key("analyst", 0).public()), &[0]).unwrap(),
            _ => _ = restart(&mut log, &kept, 1),
        }
        assert_eq!((log.run(), abort_all(&mut log)), (None, vec![(standing, why)]));
    }
}
