//! A job that waits for a rescue holds no place meanwhile.

use ledgerline_ledger::*;

use crate::exclusions::{driver, withdraw};
use crate::fixture::*;
use crate::schedule::{HEAVY, HOUR_MS, abort_all, ask, open, reach, running};

const ALL: &[u8] = &[0, 1, 2, 3];

impl Log {
    /// Two of the four members vanish, and the next committee sits with nothing.
    fn lose_quorum(&mut self) {
        let lost = [2, 3].map(|seat| self.member(FIRST, seat).public());
        self.wait(GRACE_MS);
        self.apply(&self.alarm(0)).unwrap();
        self.registration_of(0..8, &lost);
        self.apply(&self.handover_in(FIRST, self.first().incoming().unwrap().tenure, Stride::Seat, ALL)).unwrap();
    }

    fn defer(&mut self, job: JobId, seat: u8, first: u64) -> Result<(), Rejection> {
        let word = Deferral { job, partition: FIRST, tenure: self.first().tenure, first };
        self.apply(&Entry::Deferral(Signed::new(&self.network, &self.member(FIRST, seat), word))).map(drop)
    }
}

/// Of three batches.
fn in_a_rescue() -> Log {
    let mut log = Log::founded(8, 0);
    (0..3).for_each(|driver| _ = log.save(driver..driver + 1, ALL));
    log.lose_quorum();
    log
}

#[test]
fn a_job_gives_up_its_place_on_the_word_of_t_and_one_and_goes_on_from_its_last_round_when_the_batches_have_come() {
    let mut log = in_a_rescue();
    let [scan, next] = [(); 2].map(|()| ask(&mut log, 0, HEAVY).unwrap());
    open(&mut log, scan, 0).unwrap();
    reach(&mut log, scan, 0);
    log.defer(scan, 0, 0).unwrap();
    assert_eq!((log.defer(scan, 0, 0), running(&log)), (Err(Rejection::Repeated), vec![scan]));
    assert_eq!(log.defer(next, 0, 0), Err(Rejection::NotRunning));
    // A liar cannot have it begin again with every batch that arrives.
    log.defer(scan, 1, 2).unwrap();
    assert_eq!(running(&log), [next]);

    // This one reads only the last two.
    (0..2).for_each(|seat| log.defer(next, seat, 1).unwrap());
    log.carry_in(FIRST, 1, 2, ALL);
    assert_eq!(running(&log), []);
    log.carry_in(FIRST, 1, 1, ALL);
    assert_eq!((running(&log), log.defer(next, 0, 1)), (vec![next], Err(Rejection::Outdated)));
    crate::schedule::cancel(&mut log, 0, next).unwrap();
    assert_eq!(running(&log), []);
    log.carry_in(FIRST, 1, 0, ALL);
    assert_eq!((running(&log), log.state.jobs().get(&scan).unwrap().milestones), (vec![scan], 1));
}

#[test]
fn a_job_is_not_deferred_while_liars_may_have_seen_a_round_that_the_log_lacks() {
    let mut log = in_a_rescue();
    let job = ask(&mut log, 0, HEAVY).unwrap();
    log.defer(job, 0, 0).unwrap();
    open(&mut log, job, 0).unwrap();
    assert_eq!((log.defer(job, 1, 0), running(&log)), (Err(Rejection::NotDue), vec![job]));
    reach(&mut log, job, 0);
    log.defer(job, 1, 0).unwrap();
    assert_eq!(open(&mut log, job, 1).map(drop), Err(Rejection::NotRunning));
}

#[test]
fn a_deferred_job_outlasts_any_rescue() {
    let mut log = in_a_rescue();
    let job = ask(&mut log, 0, HEAVY).unwrap();
    (0..2).for_each(|seat| log.defer(job, seat, 0).unwrap());
    log.run_for(5 * HOUR_MS);
    log.go_round();
    assert_eq!(abort_all(&mut log), []);
    (0..3).for_each(|batch| log.carry_in(FIRST, 1, batch, ALL));
    assert_eq!(running(&log), [job]);
}

#[test]
fn a_sums_test_that_waits_for_a_rescue_makes_way_for_the_next_and_is_not_refused_for_its_time() {
    let mut charter = charter(8, 3);
    charter.parameters.edition_ms = HOUR_MS;
    let mut log = Log::founded_on(charter);
    log.save(0..8, ALL);
    log.lose_quorum();
    let [scan, lookup] = [(); 2].map(|()| log.ask(0, Declaration::Sums));
    let test = |log: &Log| log.state.jobs().under_way().next().map(|(test, ..)| (test.id, test.asked));
    let asked = |log: &Log, job| log.state.jobs().get(&job).map(|it| it.asked);

    let (first, _) = test(&log).unwrap();
    (0..2).for_each(|seat| log.defer(first, seat, 0).unwrap());
    assert_eq!(test(&log).map(|it| it.1), asked(&log, lookup));
    crate::schedule::cancel(&mut log, 0, lookup).unwrap();
    log.run_for(HOUR_MS);
    assert_eq!((test(&log), abort_all(&mut log)), (None, vec![]));
    log.carry_in(FIRST, 1, 0, ALL);
    assert_eq!(test(&log).map(|it| it.1), asked(&log, scan));
}

#[test]
fn a_deferred_job_puts_an_erasure_off_only_for_as_long_as_it_could_have_run() {
    let mut log = Log::founded(8, 0);
    let saved = log.save(0..1, ALL);
    let job = ask(&mut log, 0, HEAVY).unwrap();
    withdraw(&mut log, 0, saved);
    log.lose_quorum();
    let is_erased_after = |log: &mut Log, hours| {
        (0..2).for_each(|seat| log.defer(job, seat, 0).unwrap());
        log.run_for(hours * HOUR_MS);
        log.wait(GRACE_MS);
        log.chime().unwrap();
        log.registration_of(0..8, &[]);
        let tenure = log.first().incoming().expect("the handoff is stuck").tenure;
        log.apply(&log.handover_in(FIRST, tenure, Stride::Seat, ALL)).unwrap();
        log.state.exclusions().is_erased(tenure, &driver(0), saved)
    };
    assert!(!is_erased_after(&mut log, 3));
    assert!(is_erased_after(&mut log, 2));
    assert_eq!(abort_all(&mut log), [(job, Abort::Erased)]);
}
