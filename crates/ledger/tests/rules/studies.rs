//! When a study is admitted, and whose uploads count in it and after it.

use ledgerline_ledger::Declaration::{Rates, Review};
use ledgerline_ledger::*;
use ledgerline_query::Question;

use crate::fixture::*;
use crate::holds::founded;
use crate::jobs::weighing;
use crate::upgrades::switch;

impl Log {
    fn try_to_ask_study(&mut self, declaration: Declaration) -> Result<JobId, Rejection> {
        let request =
            JobRequest { declaration, question: Question::Study(Vec::new()), ..weighing(self, 0, None, 1).statement };
        let request = Signed::new(&self.network, &key("analyst", 0), request);
        self.apply(&Entry::Job(request.clone())).map(|_| request.id(&self.network))
    }

    pub fn study(&mut self) -> (JobId, Version) {
        let job = self.try_to_ask_study(Review).unwrap();
        self.approve(0, job).unwrap();
        assert_eq!(self.admitted(job), None);
        let signed = self.approve(1, job).unwrap();
        let version = self.admitted(job).expect("it waits for nothing else");
        assert_eq!(version.position, signed);
        (job, version)
    }
}

#[test]
fn a_study_is_admitted_at_its_last_signature_and_common_editions_ignore_it() {
    let mut log = founded();
    let first = log.ask(0, Rates);
    let edition = log.admitted(first).unwrap();
    log.contribute(8..12);
    let (_, version) = log.study();
    assert_eq!(version.since, Some(Position(0)));
    assert_eq!(log.try_to_ask(1, Rates, Some(version.position)), Err(Rejection::UnknownVersion(version.position)));
    let next = log.ask(0, Rates);
    log.let_pass(61);
    assert_eq!(log.admitted(next).unwrap().since, Some(edition.position));
}

#[test]
fn a_study_uses_up_its_uploads_even_if_it_is_cancelled_and_a_copy_of_the_state_knows_that() {
    let mut log = founded();
    let (job, first) = log.study();
    log.apply(&Entry::Cancel(Signed::new(&log.network, &key("analyst", 0), Cancellation(job)))).unwrap();
    log.state = borsh::from_slice(&borsh::to_vec(&log.state).unwrap()).unwrap();
    assert_eq!(log.study().1.since, Some(first.position));
}

#[test]
fn a_lone_job_waits_for_drivers_who_are_new_since_a_study_and_uses_them_up_in_turn() {
    let mut log = founded();
    let (_, study) = log.study();
    let lone = log.ask_with_approval();
    log.contribute(8..10);
    assert_eq!((log.admitted(lone), log.wait_of(lone).0), (None, 1));
    log.contribute(10..11);
    let edition = log.admitted(lone).unwrap();
    assert_eq!(edition.since, Some(study.position));
    assert_eq!(log.study().1.since, Some(edition.position));
}

#[test]
fn a_study_needs_the_later_rules_and_counts_from_a_job_that_was_approved_under_the_first() {
    for has_lone_job in [false, true] {
        let network = Network::founded_under(charter(4, 3), Rules::FIRST).unwrap().under(Rules::FIRST);
        let mut log = Log { state: State::founding(&network), network, ..Log::empty(4, 3) }.filled();
        log.contribute(0..8);
        let lone = has_lone_job.then(|| log.ask_with_approval());
        let expected = lone.map_or(Position(0), |job| log.admitted(job).unwrap().position);
        log.contribute(8..12);
        let common = log.ask(0, Rates);
        log.let_pass(61);
        assert!(log.admitted(common).is_some());
        assert_eq!(log.try_to_ask_study(Review), Err(Rejection::NeedsUpgrade));
        switch(&mut log);
        assert_eq!(log.study().1.since, Some(expected));
    }
}

#[test]
fn a_study_that_is_declared_standard_uses_nothing_up() {
    let mut log = founded();
    log.try_to_ask_study(Rates).unwrap();
    assert_eq!(log.study().1.since, Some(Position(0)));
}
