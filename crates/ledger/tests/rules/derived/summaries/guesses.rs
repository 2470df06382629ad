//! The last answers, from which the same questions start.

use ledgerline_query::{MAX_CITIES, Outputs, Question};

use super::*;
use crate::jobs::{outcome, weighing};

fn ask(log: &mut Log, question: usize) -> JobId {
    let question = Question::Sql(format!("question {question}"));
    let request =
        Signed::new(&log.network, &key("analyst", 0), JobRequest { question, ..weighing(log, 0, None, 1).statement });
    log.apply(&Entry::Job(request.clone())).unwrap();
    request.id(&log.network)
}

fn answer(log: &mut Log, job: JobId, outputs: u8) {
    let outcome = Outcome { answer: Answer::Published(vec![outputs]), ..outcome(log, job) };
    log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], outcome))).unwrap();
}

fn guess(log: &Log, job: JobId) -> Option<u8> {
    log.state.guess_for(log.state.jobs().get(&job).unwrap()).map(|outputs| outputs[0])
}

/// Returns the guess that the job had.
fn run(log: &mut Log, question: usize, outputs: u8) -> Option<u8> {
    let job = ask(log, question);
    let had = guess(log, job);
    answer(log, job, outputs);
    had
}

#[test]
fn a_question_starts_from_its_own_last_answer_until_the_pool_has_changed_too_much() {
    let (mut log, _) = summarised();
    assert_eq!(
        [(0, 1), (1, 2), (0, 3), (0, 4)].map(|(it, outputs)| run(&mut log, it, outputs)),
        [None, None, Some(1), Some(3)]
    );
    log.save(200..250, ALL);
    assert_eq!([5, 6].map(|outputs| run(&mut log, 0, outputs)), [None, Some(5)]);
}

#[test]
fn an_answer_with_a_median_and_a_count_of_every_city_is_kept() {
    let (mut log, _) = summarised();
    let (job, outputs) = (ask(&mut log, 0), Outputs::Cells(vec![Some(vec![2000, 80_000]); MAX_CITIES]));
    let outcome = Outcome { answer: Answer::Published(borsh::to_vec(&outputs).unwrap()), ..outcome(&log, job) };
    log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], outcome))).unwrap();
    assert!(run(&mut log, 0, 1).is_some());
}

#[test]
fn none_is_kept_without_a_summary() {
    let mut log = Log::founded(4, 0);
    log.save(0..50, ALL);
    assert_eq!([1, 2].map(|outputs| run(&mut log, 0, outputs)), [None; 2]);
}

#[test]
fn a_running_job_neither_gains_nor_loses_a_guess() {
    for had in [None, Some(1)] {
        let (mut log, _) = summarised();
        had.map(|outputs| run(&mut log, 0, outputs));
        let long = ask(&mut log, 0);
        for question in 0..20 {
            run(&mut log, question, 2);
            assert_eq!(guess(&log, long), had);
        }
        answer(&mut log, long, 3);
        assert_eq!([0, 19, 1].map(|question| run(&mut log, question, 4)), [Some(3), Some(2), None]);
    }
}
