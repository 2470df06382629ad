//! Review, editions and the sums test.

use std::ops::Range;

use ledgerline_ledger::Declaration::{Rates, Review, Sums};
use ledgerline_ledger::*;

use crate::fixture::*;
use crate::jobs::{outcome, weighing};

const QUORUM: &[u8] = &[0, 1, 2];
const MINUTE_MS: u64 = 60_000;

/// Two analysts, two reviewers, a gap of three drivers, and editions of an hour.
pub fn founded() -> Log {
    let mut charter = charter(4, 3);
    charter.parameters.edition_ms = 60 * MINUTE_MS;
    let mut log = Log::founded_on(charter);
    log.apply(&Entry::Analyst(log.vouch(0, key("analyst", 1).public(), Role::Analyst))).unwrap();
    log.save(0..8, QUORUM);
    log
}

impl Log {
    pub fn try_to_ask(
        &mut self,
        analyst: u32,
        declaration: Declaration,
        version: Option<Position>,
    ) -> Result<JobId, Rejection> {
        let request = JobRequest { declaration, ..weighing(self, analyst, version, 1).statement };
        let request = Signed::new(&self.network, &key("analyst", analyst), request);
        self.apply(&Entry::Job(request.clone())).map(|_| request.id(&self.network))
    }

    pub fn ask(&mut self, analyst: u32, declaration: Declaration) -> JobId {
        self.try_to_ask(analyst, declaration, None).unwrap()
    }

    pub fn approve(&mut self, group: u32, job: JobId) -> Result<Position, Rejection> {
        self.apply(&Entry::Approval(Signed::new(&self.network, &key("group", group), Approval(job))))
    }

    pub fn ask_with_approval(&mut self) -> JobId {
        let job = self.ask(0, Review);
        (0..2).for_each(|group| _ = self.approve(group, job).unwrap());
        job
    }

    pub fn contribute(&mut self, drivers: Range<u32>) -> Position {
        self.save(drivers, QUORUM)
    }

    pub fn let_pass(&mut self, minutes: u64) {
        self.now.time_ms += minutes * MINUTE_MS;
        self.end_block_of(0);
    }

    fn stage(&self, job: JobId) -> Stage {
        self.state.jobs().get(&job).unwrap().stage
    }

    pub fn admitted(&self, job: JobId) -> Option<Version> {
        self.stage(job).version()
    }

    /// How many drivers a waiting job lacks, and in how many minutes its edition is due.
    pub fn wait_of(&self, job: JobId) -> (usize, u64) {
        let jobs = self.state.jobs();
        let wait = jobs.wait(jobs.get(&job).unwrap(), self.network.parameters(), self.now.time_ms).unwrap();
        (wait.lacking, wait.due_ms.saturating_sub(self.now.time_ms) / MINUTE_MS)
    }

    /// The running sums test, and its version.
    fn test(&self) -> Option<(Job, Version)> {
        let mut tests = self.state.jobs().under_way().filter(|(job, ..)| job.is_test);
        let test = tests.next().map(|(job, version, _)| (job.clone(), version));
        assert!(tests.next().is_none(), "one test runs at a time");
        test
    }

    fn conclude(&mut self, has_passed: bool) {
        let (test, version) = self.test().expect("a test is running");
        let answer = if has_passed { Answer::Published(Vec::new()) } else { Answer::Refused("too few".into()) };
        let outcome = Outcome { job: test.id, version: version.position, answer };
        self.apply(&Entry::Outcome(self.attest(FIRST, QUORUM, outcome))).unwrap();
    }

    fn last_event(&self) -> &Event {
        &self.filed.last().unwrap().record.event
    }
}

#[test]
fn clocks_that_were_ahead_for_a_moment_do_not_date_the_later_batches() {
    let mut log = founded();
    let today = (log.now.unix_ms() / 86_400_000) as u32;
    log.let_pass(40 * 24 * 60);
    let misdated = log.contribute(8..9);
    log.now.ahead_ms += 40 * 24 * 60 * MINUTE_MS;
    let (later, days) = (log.contribute(9..10), ledgerline_query::Days { first: today, end: today + 1 });
    assert_eq!([misdated, later].map(|at| log.state.saved_on(days, later)(at)), [false, true]);
}

#[test]
fn a_job_is_charged_and_sized_by_the_days_that_it_declares() {
    let mut log = founded();
    let before = log.state.extent().rows;
    log.let_pass(3 * 24 * 60);
    let (today, first) = ((log.now.unix_ms() / 86_400_000) as u32, log.contribute(8..10));
    log.contribute(10..12);
    let has = |first, end, at| log.state.saved_on(ledgerline_query::Days { first, end }, log.state.position())(at);
    assert!(has(today, today + 1, first) && !has(0, today, first) && has(0, today - 2, Position(first.0 - 1)));

    let [all, recent] = [(0, Review), (1, Declaration::ReviewSince(today))].map(|(analyst, declaration)| {
        let request = JobRequest { declaration, ..weighing(&log, analyst, None, 1 << 20).statement };
        let request = Signed::new(&log.network, &key("analyst", analyst), request);
        log.apply(&Entry::Job(request.clone())).unwrap();
        (request.id(&log.network), 1.0 - log.state.jobs().accounts().left(&request.signer, log.now.time_ms))
    });
    assert!((all.1 / recent.1 - 3.0).abs() < 1e-6);
    (0..2).for_each(|group| _ = log.approve(group, recent.0).unwrap());
    assert_eq!(log.state.jobs().get(&recent.0).unwrap().widest.rows, log.state.extent().rows - before);
}

#[test]
fn anybody_may_ask_the_routine_questions_once_of_each_common_edition_and_nothing_else() {
    let mut log = founded();
    let next = |log: &Log| Routine::next(&log.network, &log.state, log.now.unix_ms());
    let seed = ledgerline_sharing::Seed(ledgerline_sharing::Digest::of("routine analyst", &()).0);
    let known = ledgerline_committee::SigningKey::new(&seed);
    assert!(next(&log).is_none(), "they make no edition");
    for drivers in [8..12, 12..16] {
        let job = log.ask(0, Rates);
        let due = next(&log).unwrap().statement;
        let others = [
            JobRequest { version: None, ..due.clone() },
            JobRequest { weight: 1, ..due.clone() },
            JobRequest { declaration: Sums, ..due.clone() },
            JobRequest { question: ledgerline_query::Question::Sql("SELECT 1".into()), ..due.clone() },
        ];
        for other in others {
            assert_eq!(log.apply(&Entry::Job(Signed::new(&log.network, &known, other))), Err(Rejection::NotDue));
        }
        for _ in Routine::questions() {
            let request = next(&log).unwrap();
            let id = request.id(&log.network);
            log.apply(&Entry::Job(request)).unwrap();
            assert_eq!(log.admitted(id), log.admitted(job));
            let cancellation = Entry::Cancel(Signed::new(&log.network, &known, Cancellation(id)));
            assert_eq!(log.apply(&cancellation), Err(Rejection::NotTheAnalyst));
        }
        let again = JobRequest { made_ms: due.made_ms + 1, ..due };
        assert_eq!(log.apply(&Entry::Job(Signed::new(&log.network, &known, again))), Err(Rejection::NotDue));
        log.ask(1, Rates);
        assert!(next(&log).is_none(), "a reprint is no new edition");
        log.contribute(drivers);
        log.let_pass(61);
    }
}

#[test]
fn an_edition_that_is_made_before_any_entry_after_a_decree_can_be_named() {
    let mut log = founded();
    log.ask(0, Rates);
    log.contribute(8..12);
    let (job, state) = (log.ask(0, Rates), log.state.clone());
    crate::snapshots::restart_from(&mut log, state);
    log.let_pass(61);
    let version = log.stage(job).version().unwrap().position;
    assert_eq!(version.0, log.state.council().restarts()[0].resumed().0 + 1);
    log.try_to_ask(1, Rates, Some(version)).unwrap();
}

/// Members vouch for the log by position, and a decree keeps it by position.
#[test]
fn an_admission_that_time_alone_makes_is_beyond_whoever_lacks_its_block() {
    let mut log = founded();
    log.ask(0, Rates);
    log.contribute(8..12);
    let (job, before) = (log.ask(0, Rates), log.state.position());
    log.let_pass(1);
    assert_eq!((log.admitted(job), log.state.position()), (None, before));
    log.let_pass(60);
    let version = log.admitted(job).unwrap().position;
    assert!(before < version && version == log.state.position());
    log.let_pass(1);
    assert_eq!(log.state.position(), version);
}

#[test]
fn a_job_is_admitted_by_the_second_group_to_sign_and_its_version_is_made_then() {
    let mut log = founded();
    let job = log.ask(0, Review);
    log.approve(0, job).unwrap();
    assert_eq!(log.approve(0, job), Err(Rejection::Repeated));
    assert_eq!(log.approve(9, job), Err(Rejection::UnknownGroup));
    assert_eq!(log.stage(job), Stage::Held);
    log.contribute(8..9);
    let approved = log.approve(1, job).unwrap();
    assert_eq!(log.admitted(job).map(|it| (it.position, it.extent.uploads)), Some((approved, 9)));
}

#[test]
fn an_expelled_groups_signature_counts_no_more() {
    let mut log = founded();
    let job = log.ask(0, Review);
    log.approve(3, job).unwrap();
    let expulsion = Resolved::new(Resolution::Expel(key("group", 3).public()));
    log.apply(&(0..3).fold(expulsion, |it, group| it.signed_by(&log.network, &key("group", group))).into()).unwrap();
    log.approve(0, job).unwrap();
    assert_eq!(log.stage(job), Stage::Held);
}

#[test]
fn a_job_that_nobody_approves_or_that_gets_no_edition_is_refused_after_a_month() {
    let mut log = founded();
    log.ask(0, Rates);
    let jobs = [(log.ask(0, Review), Abort::Unapproved), (log.ask_with_approval(), Abort::NoNewTrips)];
    log.let_pass(30 * 24 * 60 - 1);
    jobs.iter().for_each(|(job, _)| assert_eq!(log.apply(&Entry::Abort(*job)), Err(Rejection::NotDue)));
    log.let_pass(1);
    for (job, why) in jobs {
        log.apply(&Entry::Abort(job)).unwrap();
        assert_eq!(log.last_event(), &Event::Aborted { job, version: None, why, opened: Vec::new() });
    }
}

#[test]
fn an_edition_needs_its_drivers_and_its_time_and_has_all_that_came_meanwhile() {
    let mut log = founded();
    let first = log.ask(0, Rates);
    let first = log.admitted(first).unwrap();
    assert_eq!(first.since, Some(Position(0)));
    log.contribute(8..10);
    let job = log.ask(0, Rates);
    assert_eq!(log.wait_of(job), (1, 60));
    log.let_pass(59);
    let last = log.contribute(10..11);
    assert_eq!(log.wait_of(job), (0, 1));
    log.let_pass(1);
    assert_eq!(log.admitted(job).map(|it| (it.position, it.since)), Some((Position(last.0 + 1), Some(first.position))));

    log.contribute(11..13);
    let job = log.ask(0, Rates);
    log.let_pass(600);
    assert_eq!(log.wait_of(job), (1, 0));
    let enough = log.contribute(13..14);
    assert_eq!(log.admitted(job).map(|it| (it.position, it.since)), Some((enough, Some(Position(last.0 + 1)))));
}

#[test]
fn a_reprint_counts_the_same_drivers_as_new_and_neither_delays_the_next_edition_nor_grows_the_state() {
    let mut log = founded();
    log.ask(0, Rates);
    log.contribute(8..11);
    log.let_pass(60);
    let mut run = |jobs: usize| {
        let versions = (0..jobs).map(|_| {
            log.let_pass(1);
            let job = log.ask(1, Rates);
            let version = log.admitted(job).unwrap();
            log.apply(&Entry::Outcome(log.attest(FIRST, QUORUM, outcome(&log, job)))).unwrap();
            version
        });
        (Vec::from_iter(versions), borsh::object_length(log.state.jobs()).unwrap())
    };
    let ((versions, size), (_, later_size)) = (run(300), run(10));
    assert_eq!(size, later_size);
    assert!(versions[0].since > Some(Position(0)));
    assert!(
        versions.iter().all(|it| it.since == versions[0].since && log.state.jobs().version(it.position) == Some(*it))
    );
    log.contribute(11..14);
    let next = log.ask(0, Rates);
    assert_eq!(log.admitted(next).unwrap().since, Some(versions[0].position));
}

#[test]
fn an_approved_job_shares_its_edition_with_nothing() {
    let mut log = founded();
    let common = log.ask(0, Rates);
    let common = log.admitted(common).unwrap().position;
    assert_eq!(log.try_to_ask(0, Review, Some(common)), Err(Rejection::NotStandard));

    let [first, second] = [(); 2].map(|()| log.ask_with_approval());
    log.let_pass(600);
    assert_eq!(log.wait_of(first).0, 3);
    let own = log.contribute(8..11);
    assert_eq!(log.admitted(first).map(|it| (it.position, it.since)), Some((own, Some(common))));
    assert_eq!(log.try_to_ask(0, Sums, Some(own)), Err(Rejection::UnknownVersion(own)));
    let standard = log.ask(0, Rates);
    log.let_pass(600);
    assert_eq!([second, standard].map(|job| log.stage(job)), [Stage::Waiting; 2]);
    assert_eq!(log.state.jobs().last_version().unwrap().position, common);

    log.contribute(11..14);
    assert_eq!((log.admitted(standard).unwrap().since, log.stage(second)), (Some(own), Stage::Waiting));
}

#[test]
fn a_burst_of_approved_jobs_and_a_looping_analyst_take_turns() {
    let mut log = founded();
    log.ask(1, Rates);
    let burst = Vec::from_iter((0..50).map(|_| log.ask_with_approval()));
    log.contribute(0..3);
    let (mut looping, mut answered, mut approved) = (log.ask(1, Rates), Vec::new(), Vec::new());
    assert_eq!([burst[0], burst[2], looping].map(|job| log.wait_of(job).1), [2, 7, 60]);
    for half_minute in 1..=360 {
        log.now.time_ms += MINUTE_MS / 2;
        log.contribute(0..3);
        if log.admitted(looping).is_some() {
            answered.push(half_minute / 2);
            approved.push(burst.iter().take_while(|&&job| log.admitted(job).is_some()).count());
            log.contribute(0..3);
            looping = log.ask(1, Rates);
        }
    }
    assert_eq!((answered, approved), (vec![60, 120, 180], vec![11, 22, 33]));
}

#[test]
fn a_sums_job_is_admitted_before_its_test_and_runs_only_once_that_has_passed() {
    let mut log = founded();
    let job = log.ask(0, Sums);
    let version = log.admitted(job).expect("what is saved from now on comes after its admission");
    assert_eq!((version.position, log.test().unwrap().1), (log.state.position(), version));
    log.contribute(8..20);
    assert_eq!(log.stage(job), Stage::Queued(version));
    log.conclude(true);
    assert!(log.test().is_none() && matches!(log.stage(job), Stage::Running { version: same, .. } if same == version));
}

#[test]
fn an_outage_takes_nothing_from_a_sums_tests_ten_minutes() {
    let mut log = founded();
    let job = log.ask(0, Sums);
    let refusals = [0, 5, 30, 4, 1].map(|minutes| {
        log.let_pass(minutes);
        log.state.to_abort(log.now)
    });
    assert_eq!(refusals, [None, None, None, None, Some(job)]);
}

#[test]
fn a_job_that_fails_the_test_is_refused_and_its_edition_serves_others() {
    let mut log = founded();
    let job = log.ask(0, Sums);
    let version = log.admitted(job).unwrap();
    log.conclude(false);
    let answer = Answer::Refused("too few".into());
    assert_eq!(log.last_event(), &Event::Answered(Outcome { job, version: version.position, answer }));

    // The next test is ten drivers away, and not one.
    log.contribute(8..9);
    log.let_pass(60);
    let next = log.ask(0, Sums);
    assert!(log.stage(next) == Stage::Waiting && log.test().is_none());
    log.try_to_ask(0, Sums, Some(version.position)).unwrap();
    assert_eq!(log.test().unwrap().1, version);
}

#[test]
fn analysts_take_turns_at_the_test_and_rates_wait_for_none() {
    let mut log = founded();
    (0..50).for_each(|_| _ = log.ask(0, Sums));
    log.ask(1, Sums);
    let rates = log.ask(1, Rates);
    assert!(matches!(log.stage(rates), Stage::Running { .. }));
    log.conclude(false);
    assert_eq!(log.test().unwrap().0.analyst, key("analyst", 1).public());
}

#[test]
fn a_group_has_one_turn_at_the_test_however_many_analysts_it_vouches_for() {
    let mut log = founded();
    let honest = [(); 2].map(|()| log.ask(0, Sums));
    let mut crowd = |analyst| {
        log.apply(&Entry::Analyst(log.vouch(1, key("analyst", analyst).public(), Role::Analyst))).unwrap();
        log.ask(analyst, Sums)
    };
    let crowd = Vec::from_iter((2..6).map(&mut crowd));
    for next in [honest[0], crowd[0], honest[1], crowd[1]] {
        let (test, _) = log.test().unwrap();
        assert_eq!(test.asked, log.state.jobs().get(&next).unwrap().asked);
        (0..2).for_each(|seat| crate::schedule::give_up(&mut log, test.id, seat).unwrap());
        crate::schedule::abort_all(&mut log);
    }
}

#[test]
fn a_test_that_hangs_or_whose_job_is_cancelled_makes_way() {
    let mut log = founded();
    let [hung, cancelled, last] = [(); 3].map(|()| log.ask(0, Sums));
    log.let_pass(10);
    assert_eq!(log.apply(&Entry::Abort(last)), Err(Rejection::NotDue));
    log.apply(&Entry::Abort(hung)).unwrap();
    let (stale, version) = log.test().unwrap();
    log.apply(&Entry::Cancel(Signed::new(&log.network, &key("analyst", 0), Cancellation(cancelled)))).unwrap();
    let late = Outcome { job: stale.id, version: version.position, answer: Answer::Published(Vec::new()) };
    assert_eq!(log.apply(&Entry::Outcome(log.attest(FIRST, QUORUM, late))), Err(Rejection::NotRunning));
    assert!(matches!(log.stage(last), Stage::Queued(_)));
    log.conclude(true);
    assert!(matches!(log.stage(last), Stage::Running { .. }));
}

#[test]
fn a_test_is_bounded_by_its_partitions_size_and_its_job_is_refused_if_it_is_given_up() {
    let mut log = founded();
    let job = log.ask(0, Sums);
    let (test, version) = log.test().unwrap();
    assert!(test.widest == version.extent && test.widest.rows > 0);
    (0..2).for_each(|seat| crate::schedule::give_up(&mut log, test.id, seat).unwrap());
    assert_eq!(crate::schedule::abort_all(&mut log), [(job, Abort::GivenUp(Hindrance::Memory))]);
    assert!(log.test().is_none());
}

#[test]
fn without_reviewers_or_without_a_gap_there_are_no_editions_and_no_tests() {
    for (reviewers, gap) in [(0, 3), (2, 0)] {
        let mut charter = charter(4, gap);
        (charter.parameters.reviewers, charter.parameters.edition_ms) = (reviewers, 60 * MINUTE_MS);
        let mut log = Log::founded_on(charter);
        for _ in 0..2 {
            log.contribute(0..3);
            let sums = log.ask(0, Sums);
            let version = log.admitted(sums).unwrap();
            assert!(version.since.is_none() && log.test().is_none());
            log.try_to_ask(0, Review, Some(version.position)).unwrap();
        }
    }
}

/// D14. These are the letter of the promises, which editions give up for P9.
mod open_bugs {
    use super::*;

    /// P33.
    #[test]
    #[should_panic(expected = "an approved question cannot be asked again of its version")]
    fn any_question_can_name_an_old_version() {
        let mut log = founded();
        let job = log.ask_with_approval();
        let version = log.admitted(job).unwrap().position;
        log.apply(&Entry::Outcome(log.attest(FIRST, QUORUM, outcome(&log, job)))).unwrap();
        let again = log.try_to_ask(0, Review, Some(version));
        assert!(again.is_ok(), "an approved question cannot be asked again of its version");
    }

    /// P37. Drivers enough for a new version have come.
    #[test]
    #[should_panic(expected = "an approved job waits for an edition")]
    fn the_last_signature_makes_an_approved_jobs_version() {
        let mut log = founded();
        log.ask(0, Rates);
        log.contribute(8..20);
        let job = log.ask_with_approval();
        assert!(log.admitted(job).is_some(), "an approved job waits for an edition");
    }

    /// P37 and P39.
    #[test]
    #[should_panic(expected = "a question about rates is held")]
    fn rates_are_admitted_at_once() {
        let mut log = founded();
        log.ask(0, Rates);
        log.contribute(8..20);
        let job = log.ask(1, Rates);
        assert!(log.admitted(job).is_some(), "a question about rates is held");
    }

    /// P39.
    #[test]
    #[should_panic(expected = "a question that fails the sums test is refused")]
    fn sums_that_cannot_run_unreviewed_go_to_review() {
        let mut log = founded();
        let job = log.ask(0, Sums);
        log.conclude(false);
        log.let_pass(2);
        let stage = log.state.jobs().get(&job).map(|job| job.stage);
        assert_eq!(stage, Some(Stage::Held), "a question that fails the sums test is refused");
    }
}
