//! Which revisions the log admits, and on which trips.

use ledgerline_query::{Outputs, Revision, StudyOutputs};

use super::*;
use crate::exclusions::{driver, withdraw};
use crate::jobs::outcome;

const CLOSED: Rejection = Rejection::Revision(BadRevision::Closed);

impl Log {
    /// Has a study's home publish some tests. Gives the request that revises it.
    fn answered(&mut self, job: JobId, fat: &[bool]) -> JobRequest {
        let outputs = Outputs::Study(StudyOutputs { fat: Some(fat.into()), questions: Vec::new() });
        let (outputs, asked) = (borsh::to_vec(&outputs).unwrap(), self.state.jobs().get(&job).unwrap().request.clone());
        let revision = Revision::after(job.0.0, &asked.question, &outputs).unwrap();
        let outcome = Outcome { answer: Answer::Published(outputs), ..outcome(self, job) };
        let (question, version) = (Question::Revised(Vec::new(), revision.into()), Some(outcome.version));
        self.apply(&Entry::Outcome(self.attest(FIRST, &[0, 1, 2], outcome))).unwrap();
        JobRequest { question, version, ..asked }
    }

    fn send_anew(&mut self, request: &JobRequest) -> Result<JobId, Rejection> {
        let JobRequest { made_ms, seen, nonce, .. } = weighing(self, 0, None, 1).statement;
        self.send(JobRequest { made_ms, seen, nonce, ..request.clone() })
    }

    fn revise(&mut self, request: &JobRequest) -> Result<JobId, Rejection> {
        let job = self.send_anew(request)?;
        assert_eq!(self.admitted(job), None, "it must be signed anew");
        (0..2).try_for_each(|group| self.approve(group, job).map(drop)).map(|()| job)
    }
}

#[test]
fn it_reads_and_counts_just_what_its_study_did_and_uses_nothing_up() {
    type Ask = fn(&mut Log) -> JobId;
    let kinds: [Ask; 3] = [
        |log| log.study().0,
        |log| log.approved(saved(MIDDLE, 1, 3)).unwrap(),
        |log| {
            log.approved(standing::weekly(Some(MIDDLE), 1)).unwrap();
            log.pass_days(8);
            log.run().unwrap()
        },
    ];
    for ask in kinds {
        let (mut log, drivers) = (reserving(), [3, 12, 20, 77].map(one_in));
        let mut uploads = vec![log.upload(drivers)];
        log.pass_days(1);
        let others = [log.study().0, log.approved(saved(HALF, 1, 2)).unwrap()];
        others.into_iter().for_each(|job| _ = log.answered(job, &[]));
        uploads.push(log.upload(drivers));
        log.pass_days(1);
        let study = ask(&mut log);
        uploads.push(log.upload(drivers));
        let treated =
            |log: &Log, job| Vec::from_iter(uploads.iter().map(|&at| drivers.map(|it| log.treats(job)(at, &it))));
        let (expected, version) = (treated(&log, study), log.admitted(study));
        let request = log.answered(study, &[true]);
        let (_, later) = log.study();

        log.state = borsh::from_slice(&borsh::to_vec(&log.state).unwrap()).unwrap();
        let revision = log.revise(&request).unwrap();
        assert_eq!((treated(&log, revision), log.admitted(revision)), (expected, version));
        assert_eq!(log.state.jobs().used_up(), later);
    }
}

#[test]
fn a_study_is_revised_twice_and_each_revision_carries_all_before_it() {
    let mut log = reserving();
    let (study, _) = log.study();
    let first = log.answered(study, &[true, false]);
    let rival = log.send_anew(&first).unwrap();
    let revision = log.revise(&first).unwrap();
    assert_eq!((log.approve(0, rival), log.send_anew(&first)), (Err(CLOSED), Err(CLOSED)));

    let second = log.answered(revision, &[true]);
    let overtaken = Rejection::Revision(BadRevision::Overtaken);
    assert_eq!((log.approve(0, rival), log.send_anew(&first)), (Err(overtaken), Err(overtaken)));
    let revision = log.revise(&second).unwrap();
    let third = log.answered(revision, &[]);
    assert!([first, second, third].iter().all(|request| log.send_anew(request) == Err(CLOSED)));
}

#[test]
fn a_held_revision_is_refused_once_another_is_admitted() {
    let mut log = reserving();
    let (study, _) = log.study();
    let request = log.answered(study, &[true]);
    let rival = log.send_anew(&request).unwrap();
    log.revise(&request).unwrap();
    assert_eq!(crate::schedule::abort_all(&mut log), [(rival, Abort::Overtaken)]);
}

#[test]
fn no_request_can_misstate_its_studys_tests_frame_or_version() {
    let mut log = reserving();
    let study = log.approved(saved(HALF, 0, 1)).unwrap();
    let other_tests =
        Log { network: log.network.clone(), state: log.state.clone(), filed: Vec::new(), objects: Vec::new(), ..log }
            .answered(study, &[false]);
    let request = log.answered(study, &[true]);
    let unframed = Revision { frame: None, ..request.question.revision().unwrap().clone() };
    for question in [other_tests.question, Question::Revised(Vec::new(), unframed.into())] {
        let forged = JobRequest { question, ..request.clone() };
        assert_eq!(log.send_anew(&forged), Err(Rejection::Revision(BadRevision::Overtaken)));
    }
    for forged in [
        JobRequest { version: None, ..request.clone() },
        JobRequest { version: Some(log.state.position()), ..request.clone() },
        JobRequest { declaration: Rates, ..request.clone() },
    ] {
        assert_eq!(log.send_anew(&forged), Err(Rejection::Malformed));
    }
    let unrevised = JobRequest { question: Question::Study(Vec::new()), ..request };
    assert_eq!(log.send_anew(&unrevised), Err(Rejection::NotStandard));
}

#[test]
fn a_revision_that_is_cancelled_once_admitted_is_the_last() {
    let mut log = reserving();
    let (study, _) = log.study();
    let request = log.answered(study, &[true]);
    let cancel = |log: &mut Log, job| {
        log.apply(&Entry::Cancel(Signed::new(&log.network, &key("analyst", 0), Cancellation(job)))).unwrap()
    };
    let unsigned = log.send_anew(&request).unwrap();
    cancel(&mut log, unsigned);
    let admitted = log.revise(&request).unwrap();
    cancel(&mut log, admitted);
    assert_eq!(log.send_anew(&request), Err(CLOSED));
}

#[test]
fn a_decree_ends_the_revisions_even_of_a_study_that_is_answered_after_it() {
    for is_answered_first in [false, true] {
        let mut log = reserving();
        let (study, _) = log.study();
        let early = is_answered_first.then(|| log.answered(study, &[true]));
        let kept = log.state.clone();
        restart(&mut log, &kept, 1);
        let request = early.unwrap_or_else(|| log.answered(study, &[true]));
        assert_eq!(log.send_anew(&request), Err(Rejection::Revision(BadRevision::Lapsed)));
    }
}

#[test]
fn an_erasure_of_its_trips_ends_them_and_waits_for_none() {
    let mut log = Log::founded(4, 1);
    let saved = log.upload([driver(0)]);
    let (study, _) = log.study();
    let request = log.answered(study, &[true]);
    withdraw(&mut log, 0, saved);
    let held = log.send_anew(&request).unwrap();
    log.epoch(0..4);
    assert!(log.state.exclusions().is_erased(log.first().tenure + 1, &driver(0), saved));
    (0..2).for_each(|group| _ = log.approve(group, held));
    assert_eq!((log.admitted(held), log.send_anew(&request)), (None, Err(Rejection::Barred(Abort::Erased))));
}
