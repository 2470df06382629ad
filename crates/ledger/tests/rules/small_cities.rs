//! Whose drivers are new in which edition, once some cities are small.

use ledgerline_ledger::Declaration::{Rates, Sums};
use ledgerline_ledger::*;

use crate::fixture::*;
use crate::holds::founded;
use crate::jobs::outcome;
use crate::resolutions::resolve;
use crate::schedule::cancel;

pub const WEEK_MINUTES: u64 = 7 * 24 * 60;

pub fn list(log: &mut Log, serial: u64, cities: &[u32]) -> Result<(), Rejection> {
    let list = SmallCityList { serial, cities: cities.iter().copied().collect(), week_ms: WEEK_MINUTES * 60_000 };
    resolve(log, Resolution::SmallCities(list), &[0, 1, 2])
}

/// From where the first city's drivers count in a job, if they do; and from where any other's.
fn since(log: &Log, job: JobId) -> (Option<Position>, Position) {
    let (since, small) = log.state.jobs().new_drivers(log.state.jobs().get(&job).unwrap());
    match (small.cities.contains(&0), small.others_since) {
        (true, None) => (None, since.unwrap()),
        (_, others) => (since, others.map(Position).or(since).unwrap()),
    }
}

pub fn edition_after(log: &mut Log, minutes: u64) -> (Position, (Option<Position>, Position)) {
    log.let_pass(minutes);
    log.contribute(0..4);
    let job = log.ask(0, Rates);
    (log.admitted(job).unwrap().position, since(log, job))
}

#[test]
fn a_small_city_counts_from_one_weekly_edition_to_the_next_and_in_no_other() {
    let mut log = founded();
    let (first, _) = edition_after(&mut log, 0);
    list(&mut log, 1, &[0]).unwrap();
    let (hourly, counted) = edition_after(&mut log, 61);
    assert_eq!(counted, (None, first));
    let (weekly, counted) = edition_after(&mut log, WEEK_MINUTES);
    assert_eq!(counted, (Some(first), hourly));
    let sums = log.ask(0, Sums);
    assert_eq!(since(&log, sums), (Some(hourly), hourly));

    log.let_pass(WEEK_MINUTES);
    log.contribute(0..4);
    let lone = log.ask_with_approval();
    assert_eq!(since(&log, lone), (None, weekly));
    assert_eq!(edition_after(&mut log, 61).1, (Some(weekly), log.admitted(lone).unwrap().position));
}

#[test]
fn the_list_changes_only_after_a_weekly_edition_and_no_earlier_version_changes_with_it() {
    let mut log = founded();
    let mut editions = vec![edition_after(&mut log, 0)];
    list(&mut log, 1, &[0]).unwrap();
    editions.push(edition_after(&mut log, 61));
    list(&mut log, 2, &[]).unwrap();
    editions.extend([61, WEEK_MINUTES, 61].map(|minutes| edition_after(&mut log, minutes)));
    let counted = Vec::from_iter(editions.iter().map(|(_, (own, _))| *own));
    assert_eq!(counted, [Some(Position(0)), None, None, Some(editions[0].0), Some(editions[3].0)]);

    log.state = borsh::from_slice(&borsh::to_vec(&log.state).unwrap()).unwrap();
    for (version, counted) in editions {
        let again = log.try_to_ask(1, Rates, Some(version)).unwrap();
        assert_eq!(since(&log, again), counted);
    }
}

#[test]
fn a_list_is_not_replayed_and_has_only_cities_that_there_are() {
    let mut log = founded();
    list(&mut log, 1, &[0]).unwrap();
    assert_eq!(edition_after(&mut log, 0).1, (Some(Position(0)), Position(0)));
    list(&mut log, 2, &[]).unwrap();
    assert_eq!(list(&mut log, 2, &[]), Err(Rejection::Repeated));
    assert_eq!(list(&mut log, 1, &[0]), Err(Rejection::Outdated));
    assert_eq!(list(&mut log, 2, &[0]), Err(Rejection::Outdated));
    assert_eq!(list(&mut log, 3, &[600]), Err(Rejection::Malformed));
}

#[test]
fn whose_drivers_counted_in_an_answer_is_known_after_its_job_is_forgotten() {
    let mut log = founded();
    list(&mut log, 1, &[0]).unwrap();
    let kinds: [fn(&mut Log) -> JobId; 4] =
        [|log| log.ask(0, Rates), Log::ask_with_approval, |log| log.study().0, |log| log.ask(0, Rates)];
    let answered = kinds.map(|ask| {
        log.let_pass(61);
        log.contribute(0..4);
        let job = ask(&mut log);
        let version = log.admitted(job).unwrap();
        let (_, small) = log.state.jobs().new_drivers(log.state.jobs().get(&job).unwrap());
        log.apply(&Entry::Outcome(log.attest(FIRST, &[0, 1], outcome(&log, job)))).unwrap();
        (job, version, small)
    });
    list(&mut log, 2, &[]).unwrap();
    edition_after(&mut log, WEEK_MINUTES);
    for _ in 0..257 {
        let job = log.ask(1, Declaration::Review);
        cancel(&mut log, 1, job).unwrap();
    }
    log.state = borsh::from_slice(&borsh::to_vec(&log.state).unwrap()).unwrap();
    for (job, version, _) in &answered {
        assert_eq!((log.state.jobs().finished(job), log.state.since_of(version.position)), (None, version.since));
    }
    // A study takes no notice of small cities.
    for (_, version, small) in [0, 1, 3].map(|at| &answered[at]) {
        assert_eq!(log.state.jobs().small_cities_in(version.position), *small);
    }
}
