use std::ops::Range;

use ledgerline_ledger::*;
use ledgerline_query::{Outputs, Plan, Question};
use ledgerline_sharing::Digest;

use crate::fixture::*;
use crate::jobs::weighing;

const QUORUM: &[u8] = &[0, 1, 2];
const SUMS: Class = Class::Sums(Digest([1; 32]));
const OTHER_SUMS: Class = Class::Sums(Digest([2; 32]));
const TEMPLATE: Digest = Digest([7; 32]);
const IN_REVIEW: Stage = Stage::Held(Hold::Review);
const IN_LINE: Stage = Stage::Held(Hold::NewTrips);

/// Two analysts, two reviewers and a gap of three drivers. A cell must gain 60 trips, which is eight uploads.
fn founded() -> Log {
    let mut log = Log::founded(4, 3);
    log.apply(&Entry::Analyst(log.vouch(0, key("analyst", 1).public(), Role::Analyst))).unwrap();
    log.save(0..8, QUORUM);
    log
}

impl Log {
    fn ask(&mut self, analyst: u32, class: Class, version: Option<Position>) -> JobId {
        let declaration = Declaration { class, template: TEMPLATE };
        let request = JobRequest { declaration, ..weighing(self, analyst, version, 1).statement };
        let request = Signed::new(&self.network, &key("analyst", analyst), request);
        self.apply(&Entry::Job(request.clone())).unwrap();
        self.end_block_of(0);
        request.id(&self.network)
    }

    fn approve(&mut self, group: u32, approval: Approval) -> Result<Position, Rejection> {
        let position = self.apply(&Entry::Approval(Signed::new(&self.network, &key("group", group), approval)));
        self.end_block_of(0);
        position
    }

    fn contribute(&mut self, drivers: Range<u32>) {
        self.save(drivers, QUORUM);
        self.let_pass(0);
    }

    fn let_pass(&mut self, seconds: u64) {
        self.now.time_ms += 1000 * seconds;
        self.end_block_of(0);
    }

    fn stage(&self, job: JobId) -> Stage {
        self.state.jobs().get(&job).unwrap().stage
    }

    fn admitted(&self, job: JobId) -> Option<Position> {
        self.stage(job).version().map(|version| version.position)
    }

    /// The running sums test, and its version.
    fn test(&self) -> Option<(Job, Position)> {
        let test = self.state.jobs().under_way().find(|(job, ..)| job.tests_gain_since.is_some())?;
        Some((test.0.clone(), test.1.position))
    }

    fn answer_test(&mut self, answer: Answer) -> Position {
        let (test, version) = self.test().expect("a test is running");
        self.apply(&Entry::Outcome(self.attest(FIRST, QUORUM, Outcome { job: test.id, version, answer }))).unwrap();
        self.end_block_of(0);
        version
    }

    fn conclude(&mut self, is_enough: bool) -> Position {
        self.answer_test(Answer::Published(borsh::to_vec(&Outputs::Gain { is_enough, occupied: vec![] }).unwrap()))
    }
}

#[test]
fn a_job_is_admitted_by_the_second_group_to_sign_and_its_version_is_made_then() {
    let mut log = founded();
    let job = log.ask(0, Class::Review, None);
    log.approve(0, Approval::Job(job)).unwrap();
    assert_eq!(log.approve(0, Approval::Job(job)), Err(Rejection::Repeated));
    assert_eq!(log.approve(9, Approval::Job(job)), Err(Rejection::UnknownGroup));
    log.approve(0, Approval::Template(TEMPLATE)).unwrap();
    assert_eq!(log.stage(job), IN_REVIEW);
    log.contribute(8..9);
    let approved = log.approve(1, Approval::Job(job)).unwrap();
    assert_eq!((log.admitted(job), log.stage(job).version().unwrap().extent.uploads), (Some(approved), 9));
}

#[test]
fn a_template_lets_its_questions_through_until_it_is_retracted_for_good() {
    let mut log = founded();
    let early = log.ask(0, Class::Review, None);
    (0..2).for_each(|group| _ = log.approve(group, Approval::Template(TEMPLATE)).unwrap());
    let late = log.ask(1, Class::Review, None);
    assert!(log.admitted(early).is_some() && log.admitted(late).is_some());
    log.approve(1, Approval::Retraction(TEMPLATE)).unwrap();
    assert_eq!(log.approve(1, Approval::Template(TEMPLATE)), Err(Rejection::Retracted));
    let after = log.ask(1, Class::Review, None);
    assert_eq!(log.stage(after), IN_REVIEW);
}

#[test]
fn an_expelled_groups_signature_counts_no_more() {
    let mut log = founded();
    let job = log.ask(0, Class::Review, None);
    log.approve(3, Approval::Job(job)).unwrap();
    let expulsion = Resolved::new(Resolution::Expel(key("group", 3).public()));
    log.apply(&(0..3).fold(expulsion, |it, group| it.signed_by(&log.network, &key("group", group))).into()).unwrap();
    log.approve(0, Approval::Job(job)).unwrap();
    assert_eq!(log.stage(job), IN_REVIEW);
}

#[test]
fn a_job_that_nobody_approves_is_refused_after_a_month() {
    let mut log = founded();
    let job = log.ask(0, Class::Review, None);
    assert_eq!(log.apply(&Entry::Abort(job)), Err(Rejection::NotDue));
    log.now.time_ms += 30 * 86_400_000;
    log.apply(&Entry::Abort(job)).unwrap();
    assert_eq!(
        log.filed.last().unwrap().record.event,
        Event::Aborted { job, version: None, why: Abort::Unapproved, opened: Vec::new() }
    );
}

#[test]
fn a_sums_job_is_admitted_at_the_version_that_passes_which_is_the_next_ones_baseline() {
    let mut log = founded();
    let first = log.ask(0, SUMS, None);
    let failed = log.conclude(false);
    assert!(log.test().is_none() && log.state.jobs().version(failed).is_none());
    log.contribute(8..11);
    log.contribute(11..20);
    let passed = log.conclude(true);
    assert_eq!((log.admitted(first), log.stage(first).version().unwrap().extent.uploads), (Some(passed), 11));
    log.ask(0, OTHER_SUMS, None);
    assert_eq!(log.test().unwrap().0.tests_gain_since, Some(passed));
}

#[test]
fn only_the_same_cells_share_a_version_and_they_are_tested_from_the_same_baseline() {
    let mut log = founded();
    log.ask(0, SUMS, None);
    let first = log.conclude(true);
    log.contribute(8..16);
    log.ask(0, SUMS, None);
    let second = log.conclude(true);
    for version in [first, second] {
        let other = log.ask(0, OTHER_SUMS, Some(version));
        assert_eq!(log.stage(other), IN_REVIEW);
    }
    let again = log.ask(1, SUMS, Some(second));
    assert_eq!(log.test().unwrap().0.tests_gain_since, Some(first));
    log.conclude(true);
    assert_eq!(log.admitted(again), Some(second));
    let of_a_rare_column = log.ask(1, SUMS, Some(second));
    log.conclude(false);
    assert_eq!(log.stage(of_a_rare_column), IN_REVIEW);
}

#[test]
fn an_approved_job_uses_up_the_new_trips_even_of_a_test_that_is_running() {
    let mut log = founded();
    let (approved, sums) = (log.ask(0, Class::Review, None), log.ask(1, SUMS, None));
    assert!(log.test().is_some());
    (0..2).for_each(|group| _ = log.approve(group, Approval::Job(approved)).unwrap());
    assert!(log.test().is_none() && log.stage(sums) == IN_LINE);
    log.contribute(8..16);
    assert_eq!(log.test().unwrap().0.tests_gain_since, log.admitted(approved));
}

#[test]
fn rates_wait_for_no_held_job_and_lose_no_contributors_to_a_test_that_fails() {
    let mut log = founded();
    log.ask(0, Class::Rates, None);
    log.contribute(8..11);
    let held = [log.ask(0, Class::Review, None), log.ask(0, SUMS, None)];
    log.save(11..12, QUORUM);
    log.now.time_ms += 1000;
    let (test, version) = log.test().unwrap();
    let answer = Answer::Published(Vec::new());
    log.apply(&Entry::Outcome(log.attest(FIRST, QUORUM, Outcome { job: test.id, version, answer }))).unwrap();
    let rates = log.ask(0, Class::Rates, None);
    assert!(log.admitted(rates).is_some() && held.iter().all(|&job| log.admitted(job).is_none()));
}

#[test]
fn on_a_quiet_pool_a_whole_burst_goes_to_review_after_one_minute() {
    let mut log = founded();
    let burst = Vec::from_iter((0..20).map(|index| log.ask(index % 2, SUMS, None)));
    log.conclude(true);
    log.let_pass(59);
    assert!(burst[1..].iter().all(|&job| log.stage(job) == IN_LINE));
    log.let_pass(1);
    assert!(burst[1..].iter().all(|&job| log.stage(job) == IN_REVIEW));
}

#[test]
fn new_trips_collect_for_a_slow_job_while_another_analysts_burst_waits_its_turn() {
    let mut log = founded();
    let burst = Vec::from_iter((0..50).map(|_| log.ask(0, SUMS, None)));
    let slow = log.ask(1, OTHER_SUMS, None);
    let baseline = log.conclude(true);
    for second in 1..=50 {
        log.contribute(8 * second..8 * second + 8);
        if let Some((test, _)) = log.test() {
            assert_eq!((test.analyst, test.tests_gain_since), (key("analyst", 1).public(), Some(baseline)));
            log.conclude(false);
        }
        log.let_pass(1);
    }
    log.save(500..508, QUORUM);
    log.let_pass(10);
    log.conclude(true);
    assert!(log.admitted(slow).is_some());
    log.let_pass(30);
    assert!(burst[1..].iter().all(|&job| log.stage(job) == IN_LINE));
}

#[test]
fn an_analyst_whose_jobs_never_pass_holds_the_others_up_only_once() {
    for cancels in [false, true] {
        let mut log = founded();
        let (hopeless, other) = (log.ask(0, SUMS, None), log.ask(1, OTHER_SUMS, None));
        log.conclude(false);
        log.let_pass(59);
        if cancels {
            log.apply(&Entry::Cancel(Signed::new(&log.network, &key("analyst", 0), Cancellation(hopeless)))).unwrap();
        }
        log.let_pass(1);
        log.conclude(true);
        assert!(log.admitted(other).is_some());
        for round in 1..20 {
            log.contribute(8 * round..8 * round + 8);
            log.ask(0, SUMS, None);
            let other = log.ask(1, OTHER_SUMS, None);
            log.conclude(false);
            log.conclude(true);
            assert!(log.admitted(other).is_some());
            log.let_pass(5);
        }
    }
}

#[test]
fn a_job_is_tested_before_it_goes_to_review_though_others_take_every_new_version() {
    let mut log = founded();
    let (_hopeless, job) = (log.ask(0, SUMS, None), log.ask(1, OTHER_SUMS, None));
    log.conclude(false);
    let rates = log.ask(0, Class::Rates, None);
    log.contribute(8..9);
    log.let_pass(60);
    log.conclude(true);
    assert!(log.admitted(job).is_some() && log.admitted(job) == log.admitted(rates));
    assert_eq!(log.state.jobs().contributors(), 1);
}

#[test]
fn the_template_of_a_standard_question_is_not_that_of_a_finer_one() {
    let schema = charter(4, 0).schema;
    let since = |time: &str| {
        let question = Question::Sql(format!("SELECT sum(tip_cents) FROM trips WHERE started_at >= '{time}'"));
        Declaration::of(&Plan::new(&schema, &question).unwrap()).template
    };
    assert_eq!(since("2024-03-01"), since("2024-04-01"));
    assert_ne!(since("2024-03-01"), since("2024-03-05 10:59:57"));
}

#[test]
fn a_job_whose_test_the_home_refuses_is_refused_and_leaves_no_version() {
    let mut log = founded();
    let job = log.ask(0, SUMS, None);
    log.answer_test(Answer::Refused("it lied".into()));
    assert_eq!((log.state.jobs().finished(&job).unwrap().version, log.state.jobs().last_version()), (None, None));
}
