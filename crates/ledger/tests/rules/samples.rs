//! Reserved drivers, samples of them, and standing studies.

mod histories;
mod returns;
mod revisions;
mod standing;

use std::sync::LazyLock;

use ledgerline_committee::PublicKey;
use ledgerline_ledger::Declaration::{Rates, Sums};
use ledgerline_ledger::*;
use ledgerline_query::{Days, Frame, Question, Sample, StandardErrors, When};

use crate::fixture::*;
use crate::heirs::restart;
use crate::jobs::weighing;
use crate::resolutions::resolve;

const DAY_MS: u64 = 86_400_000;
/// A Monday, in 2024.
const START: u32 = 19_730;
const HALF: Sample = Sample { first: 0, count: 16 };
const OTHER_HALF: Sample = Sample { first: 16, count: 16 };
const MIDDLE: Sample = Sample { first: 8, count: 16 };

/// Some 125 of them are in any sixteen ranges.
static DRIVERS: LazyLock<Vec<PublicKey>> = LazyLock::new(|| (0..1000).map(|it| key("driver", it).public()).collect());

fn drivers_in(ranges: std::ops::Range<u8>) -> impl Iterator<Item = PublicKey> {
    DRIVERS.iter().copied().filter(move |driver| ranges.contains(&sample_range(driver)))
}

/// Days from the start.
fn days(first: u32, end: u32) -> Days {
    Days { first: START + first, end: START + end }
}

fn saved(sample: Sample, first: u32, end: u32) -> Frame {
    Frame { sample: Some(sample), when: When::Saved(days(first, end)) }
}

/// All the drivers who can be reserved have uploaded on the first day, which has ended.
fn crowded(version_gap: u32) -> Log {
    let now = Moment::default().next(1, u64::from(START) * DAY_MS + DAY_MS / 2);
    let mut log = Log { now, ..Log::empty(4, version_gap) }.filled();
    log.upload(drivers_in(0..32));
    log.pass_days(1);
    log
}

fn reserving() -> Log {
    let mut log = crowded(3);
    log.reserve().unwrap();
    log
}

impl Log {
    fn reserve(&mut self) -> Result<(), Rejection> {
        resolve(self, Resolution::Reserve, &[0, 1, 2])
    }

    fn upload(&mut self, drivers: impl IntoIterator<Item = PublicKey>) -> Position {
        let upload = |driver| Upload { driver, sequence: 0, digest: Default::default(), runs: vec![8] };
        let batch = Batch { uploads: drivers.into_iter().map(upload).collect(), ..self.batch(0..0) };
        self.apply(&Entry::Batch(self.date(FIRST, &[0, 1, 2], batch))).unwrap()
    }

    /// Moves the council's clocks at once.
    fn jump(&mut self, days: i64) {
        self.end_block_of(0);
        self.now = self.now.next(self.now.round, self.now.unix_ms().strict_add_signed(days * DAY_MS as i64));
        self.end_block_of(0);
    }

    fn pass_days(&mut self, days: u32) {
        (0..days).for_each(|_| self.jump(1));
    }

    fn framed(&self, frame: Frame) -> JobRequest {
        let (question, declaration) = (Question::Framed(Vec::new(), frame), Declaration::of_frame(frame));
        JobRequest { question, declaration, ..weighing(self, 0, None, 1).statement }
    }

    fn send(&mut self, request: JobRequest) -> Result<JobId, Rejection> {
        let request = Signed::new(&self.network, &key("analyst", 0), request);
        self.apply(&Entry::Job(request.clone())).map(|_| request.id(&self.network))
    }

    fn approved(&mut self, frame: Frame) -> Result<JobId, Rejection> {
        let job = self.send(self.framed(frame))?;
        (0..2).try_for_each(|group| self.approve(group, job).map(drop)).map(|()| job)
    }

    /// Whether an admitted job reads an upload, and whether its driver counts by that, as a committee works those out.
    fn treats(&self, job: JobId) -> impl Fn(Position, &PublicKey) -> [bool; 2] {
        let job = self.state.jobs().get(&job).unwrap();
        let (version, sampling) = (job.stage.version().unwrap().position, self.state.sampling(&self.network, job));
        let is_on_its_days =
            self.state.saved_on(job.request.question.trips_frame().map_or(Days::ALL, |it| it.saved()), version);
        let since = self.state.jobs().new_drivers(job).0.unwrap();
        move |saved, driver| {
            let reads = saved <= version && is_on_its_days(saved) && sampling.reads(saved, driver);
            [reads, reads && saved > since && !sampling.is_anothers(saved, driver)]
        }
    }
}

const COUNTS: [bool; 2] = [true, true];
const ONLY_READS: [bool; 2] = [true, false];
const SKIPS: [bool; 2] = [false, false];

fn one_in(range: u8) -> PublicKey {
    drivers_in(range..range + 1).next().unwrap()
}

#[test]
fn only_standard_rates_count_reserved_drivers_and_only_from_the_resolution_on() {
    let mut log = crowded(3);
    let ([reserved, other], crowd) = ([5, 77].map(one_in), || drivers_in(100..110).take(3));
    let early = log.upload([reserved, other]);
    let (before, _) = log.study();
    assert_eq!(
        resolve(&mut log, Resolution::Reserve, &[0, 1]),
        Err(Rejection::TooFewSignatures { given: 2, needed: 3 })
    );
    log.reserve().unwrap();
    assert_eq!(log.reserve(), Err(Rejection::Repeated));
    assert_eq!(log.treats(before)(early, &reserved), COUNTS);

    type Ask = fn(&mut Log) -> JobId;
    let kinds: [(Ask, _); 4] = [
        (|log| log.study().0, ONLY_READS),
        (Log::ask_with_approval, ONLY_READS),
        (|log| log.ask(0, Sums), ONLY_READS),
        (|log| log.ask(0, Rates), COUNTS),
    ];
    for (ask, expected) in kinds {
        let saved = log.upload(crowd().chain([reserved, other]));
        let job = ask(&mut log);
        assert_eq!([reserved, other].map(|driver| log.treats(job)(saved, &driver)), [expected, COUNTS]);
    }
}

#[test]
fn a_lone_job_waits_for_drivers_who_are_not_reserved() {
    let mut log = reserving();
    log.ask(0, Rates);
    let lone = log.ask_with_approval();
    log.upload(drivers_in(0..32).take(4).chain(drivers_in(32..128).take(2)));
    assert_eq!((log.admitted(lone), log.wait_of(lone).0), (None, 1));
    log.upload(drivers_in(32..128).take(3));
    assert!(log.admitted(lone).is_some());
}

#[test]
fn common_editions_do_not_keep_it_waiting_for_those_nor_do_reserved_drivers_keep_them() {
    for others in [32..128, 0..32] {
        let (mut log, mut drivers) = (reserving(), drivers_in(others.clone()).zip(drivers_in(0..32).skip(100)));
        log.ask(0, Rates);
        let (lone, mut waves) = (log.ask_with_approval(), 0);
        let mut common = None;
        while log.admitted(lone).is_none() {
            log.upload(drivers.by_ref().take(2).flat_map(<[_; 2]>::from));
            common = common.filter(|&job| log.admitted(job).is_none()).or_else(|| Some(log.ask(0, Rates)));
            log.let_pass(61);
            waves += 1;
            assert!(waves <= 3, "with ranges {others:?}");
        }
        log.upload(drivers.take(2).flat_map(<[_; 2]>::from));
        log.let_pass(61);
        assert!(log.admitted(common.unwrap()).is_some());
    }
}

#[test]
fn a_lone_job_that_never_gets_its_drivers_holds_common_editions_up_only_for_a_while() {
    let mut log = reserving();
    log.ask(0, Rates);
    let lone = log.ask_with_approval();
    let regulars = Vec::from_iter(drivers_in(0..32).take(4));
    for _ in 0..2 {
        log.upload(regulars.clone());
        let common = log.ask(0, Rates);
        log.let_pass(61);
        assert_eq!(log.admitted(common), None);
        log.let_pass(6 * 3600);
        assert!(log.admitted(common).is_some() && log.admitted(lone).is_none());
    }
}

#[test]
fn a_sample_counts_only_its_own_uploads_and_leaves_the_whole_pools_alone() {
    let mut log = reserving();
    let drivers = [3, 12, 20, 77].map(one_in);
    let [first, second, third] = [(); 3].map(|()| (log.upload(drivers), log.pass_days(1)).0);
    let (whole, _) = log.study();
    let earlier = log.approved(saved(HALF, 1, 3)).unwrap();
    log.apply(&Entry::Cancel(Signed::new(&log.network, &key("analyst", 0), Cancellation(earlier)))).unwrap();
    let later = log.approved(saved(MIDDLE, 2, 4)).unwrap();
    let treated = |saved| drivers.map(|driver| log.treats(later)(saved, &driver));
    assert_eq!(treated(first), [SKIPS; 4]);
    assert_eq!(treated(second), [SKIPS, ONLY_READS, COUNTS, SKIPS]);
    assert_eq!(treated(third), [SKIPS, COUNTS, COUNTS, SKIPS]);
    assert_eq!(log.study().1.since, Some(log.admitted(whole).unwrap().position));
}

#[test]
fn an_upload_whose_day_is_corrected_does_not_count_in_a_second_sample() {
    let mut log = reserving();
    let (driver, other) = (one_in(3), one_in(4));
    log.pass_days(1);
    log.jump(40);
    let misdated = log.upload([driver]);
    log.pass_days(1);
    let first = log.approved(saved(HALF, 42, 43)).unwrap();
    log.jump(-40);
    let true_one = log.upload([other]);
    log.pass_days(1);
    let second = log.approved(saved(HALF, 2, 4)).unwrap();
    assert_eq!([first, second].map(|job| log.treats(job)(misdated, &driver)), [COUNTS, ONLY_READS]);
    assert_eq!(log.treats(second)(true_one, &other), COUNTS);
}

#[test]
fn the_log_refuses_a_sample_that_is_unreserved_small_unended_or_used_up() {
    let (mut log, refused) = (crowded(3), |why| Err(Rejection::Sample(why)));
    assert_eq!(log.approved(saved(HALF, 0, 1)), refused(BadSample::NoReserve));
    log.reserve().unwrap();
    let few = drivers_in(0..4).count() as u8;
    assert_eq!(log.approved(saved(Sample { first: 0, count: 4 }, 0, 1)), refused(BadSample::TooFew(few)));
    assert_eq!(log.approved(saved(HALF, 0, 2)), refused(BadSample::NotEnded));
    for frame in
        [saved(Sample { first: 17, count: 16 }, 0, 1), saved(Sample { first: 255, count: 16 }, 0, 1), saved(HALF, 1, 1)]
    {
        assert_eq!(log.approved(frame), Err(Rejection::Malformed));
    }
    assert_eq!(log.send(JobRequest { declaration: Rates, ..log.framed(saved(HALF, 0, 1)) }), Err(Rejection::Malformed));

    let rival = log.send(log.framed(saved(HALF, 0, 1))).unwrap();
    log.approve(0, rival).unwrap();
    log.approved(saved(HALF, 0, 1)).unwrap();
    assert_eq!(log.approve(1, rival), Err(Rejection::Sample(BadSample::UsedUp)));
    log.approved(saved(OTHER_HALF, 0, 1)).unwrap();
    assert_eq!(log.approved(saved(MIDDLE, 0, 1)), refused(BadSample::UsedUp));
}

#[test]
fn no_sample_counts_what_was_read_before_the_resolution_or_saved_before_a_decree() {
    for is_decreed in [false, true] {
        let (mut log, driver) = (crowded(3), one_in(3));
        let spent = log.upload([driver]);
        if is_decreed {
            log.reserve().unwrap();
            let kept = log.state.clone();
            restart(&mut log, &kept, 1);
        } else {
            log.study();
            log.reserve().unwrap();
        }
        log.pass_days(1);
        assert_eq!(log.approved(saved(HALF, 0, 2)), Err(Rejection::Sample(BadSample::UsedUp)));
        let own = log.upload([driver]);
        log.pass_days(1);
        let job = log.approved(saved(HALF, 0, 3)).unwrap();
        assert_eq!([spent, own].map(|saved| log.treats(job)(saved, &driver)), [ONLY_READS, COUNTS]);
    }
}

#[test]
fn earlier_rules_take_a_frame_for_rubbish_by_its_first_bytes() {
    let log = reserving();
    let request = Signed::new(&log.network, &key("analyst", 0), log.framed(saved(HALF, 0, 1)));
    let bytes = borsh::to_vec(&Item::Entry(Entry::Job(request))).unwrap();
    let endless = [&bytes[..3], &u32::MAX.to_le_bytes(), &[0; 1 << 17]].concat();
    let by_city = Question::Regression { formula: "y".into(), filter: None, errors: StandardErrors::City };
    let among_many =
        [&[0, 6, 2, 9, 0, 0, 0][..], &borsh::to_vec(&("", by_city)).unwrap(), &u32::MAX.to_le_bytes(), &[0; 1 << 17]];
    for entry in [bytes, endless, among_many.concat()] {
        assert!(is_rubbish(&log.network.clone().under(Rules(3)), &entry) && !is_rubbish(&log.network, &entry));
    }
}

mod open_bugs {
    use super::*;

    /// P63. The approved job keeps its turn, since only reserved drivers upload.
    #[test]
    #[should_panic(expected = "it waits for six hours")]
    fn a_standard_job_waits_one_and_a_half_periods_at_most_beside_a_lone_job_that_lacks_drivers() {
        let mut log = reserving();
        log.ask(0, Rates);
        log.ask_with_approval();
        log.upload(drivers_in(0..32).take(4));
        let common = log.ask(0, Rates);
        [61, 61].into_iter().for_each(|seconds| log.let_pass(seconds));
        assert!(log.admitted(common).is_some(), "it waits for six hours");
    }
}
