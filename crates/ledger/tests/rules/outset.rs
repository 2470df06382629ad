//! The days of `saved_at`, when the council's clocks are wrong at a switch from rules 1 or 2, or at the founding.

use ledgerline_ledger::*;
use ledgerline_query::Days;

use self::Step::*;
use crate::fixture::*;
use crate::resolutions::resolve;

const HOUR_MS: i64 = 3_600_000;
/// Day 0 of these tests, which begin at its noon.
const START: i64 = 30_000;

/// Times are in hours.
#[derive(Clone, Copy, Debug)]
enum Step {
    Save,
    Live(i64),
    Outage(i64),
    /// From now on they are so far ahead.
    Clocks(i64),
    Switch(u16),
}

struct Story {
    log: Log,
    true_ms: i64,
    error_ms: i64,
    /// Each batch with its true day.
    saved: Vec<(Position, i64)>,
}

impl Story {
    fn of(rules: u16, steps: &[&[Step]]) -> Self {
        let network = Network::founded_under(charter(4, 0), Rules(rules)).unwrap().under(Rules(rules));
        let steps = steps.concat();
        let (true_ms, error_ms) =
            ((START * 24 + 12) * HOUR_MS, if let Clocks(it) = steps[0] { it * HOUR_MS } else { 0 });
        let now = Moment::default().next(1, (true_ms + error_ms) as u64);
        let log = Log { state: State::founding(&network), network, now, ..Log::empty(4, 0) }.filled();
        let mut story = Self { log, true_ms, error_ms, saved: Vec::new() };
        steps.into_iter().for_each(|step| story.take(step));
        story
    }

    fn take(&mut self, step: Step) {
        match step {
            Save => {
                let driver = self.saved.len() as u32;
                self.saved.push((self.log.save(driver..driver + 1, &[0, 1, 2, 3]), self.today()));
            }
            Live(hours) => (0..hours * 60).for_each(|_| self.pass(HOUR_MS / 60)),
            Outage(hours) => self.true_ms += hours * HOUR_MS,
            Clocks(hours) => self.error_ms = hours * HOUR_MS,
            Switch(rules) => {
                if self.log.state.rules() == Rules::FIRST {
                    let today = self.today();
                    self.saved.iter_mut().for_each(|(_, day)| *day = today);
                }
                resolve(&mut self.log, Resolution::Upgrade { rules: Rules(rules), not_before_ms: 0 }, &[0, 1, 2])
                    .unwrap();
                self.log.network = self.log.network.clone().under(Rules(rules));
            }
        }
        // No block is made in an outage, so the next step may be a part of it.
        if !matches!(step, Outage(_)) {
            self.pass(1000);
            self.pass(1000);
        }
    }

    fn pass(&mut self, ms: i64) {
        self.log.state.end_block(&self.log.network, self.log.now, None);
        self.true_ms += ms;
        self.log.now = self.log.now.next(self.log.now.round, (self.true_ms + self.error_ms) as u64);
    }

    fn today(&self) -> i64 {
        self.true_ms / HOUR_MS / 24 - START
    }

    fn days_in(&self, version: Position) -> Vec<i64> {
        let has = |batch, first| self.log.state.saved_on(Days { first, end: first + 1 }, version)(batch);
        let day = |batch| (-200..200).find(|day| has(batch, (START + day) as u32)).unwrap();
        self.saved.iter().filter(|(batch, _)| *batch <= version).map(|&(batch, _)| day(batch)).collect()
    }
}

#[track_caller]
fn all_days_are_true(rules: u16, steps: &[&[Step]]) {
    let story = Story::of(rules, &[&steps.concat(), &[Live(0), Save]]);
    let truth = Vec::from_iter(story.saved.iter().map(|&(_, day)| day));
    assert_eq!(story.days_in(story.log.state.position()), truth, "under rules {rules}: {steps:?}");
}

/// The same whether this release makes the switch, or the third has made it and kept the log until the end.
#[track_caller]
fn all_days_are_true_by_either_way(rules: u16, before: &[Step], after: &[Step]) {
    all_days_are_true(rules, &[before, &[Switch(4)], after]);
    all_days_are_true(rules, &[before, &[Switch(3)], after, &[Live(0), Switch(4)]]);
    all_days_are_true(rules, &[before, &[Switch(3), Switch(4)], after]);
}

const TWO_DAYS: &[Step] = &[Save, Live(24), Save];

#[test]
fn slow_clocks_at_the_switch_misdate_nothing_once_they_are_put_right() {
    for error in [-24, -13, -30, -48, -960] {
        for (before, after) in [(&[][..], &[][..]), (&[], &[Save]), (&[Save], &[Save])] {
            let before = [TWO_DAYS, &[Clocks(error)], before].concat();
            all_days_are_true_by_either_way(2, &before, &[after, &[Clocks(0)]].concat());
        }
    }
}

#[test]
fn nor_do_they_if_they_are_put_right_late_or_badly_or_in_a_short_outage() {
    let before = [TWO_DAYS, &[Clocks(-24)]].concat();
    for after in [
        &[Save, Live(72), Save, Clocks(0)][..],
        &[Save, Outage(2), Clocks(0)],
        &[Outage(3), Live(1), Save, Clocks(0)],
        &[Save, Clocks(24), Save, Clocks(0)],
        &[Save, Clocks(0), Clocks(-24), Save, Clocks(0)],
        &[Save, Clocks(0), Outage(24), Live(1), Save, Outage(100)],
    ] {
        all_days_are_true_by_either_way(2, &before, after);
    }
}

#[test]
fn nor_do_they_after_an_earlier_error_or_with_no_upload_for_days() {
    let earlier_error = [Save, Clocks(960), Save, Clocks(0), Save, Live(24), Save, Clocks(-24)];
    all_days_are_true_by_either_way(2, &earlier_error, &[Save, Clocks(0)]);
    all_days_are_true_by_either_way(2, &[Save, Live(120), Clocks(-24)], &[Save, Clocks(0)]);
}

#[test]
fn fast_clocks_at_the_switch_misdate_nothing_once_they_are_put_right() {
    for error in [24, 13, 30, 48, 960] {
        all_days_are_true_by_either_way(2, &[TWO_DAYS, &[Clocks(error)]].concat(), &[Save, Clocks(0)]);
    }
    let before = [TWO_DAYS, &[Clocks(960), Save]].concat();
    for after in [
        &[Clocks(0)][..],
        &[Save, Live(48), Save, Clocks(0)],
        &[Save, Clocks(480), Save, Clocks(0)],
        &[Save, Clocks(0), Save, Outage(72), Live(1), Save, Clocks(960), Save, Clocks(0)],
    ] {
        all_days_are_true_by_either_way(2, &before, after);
    }
}

#[test]
fn the_first_releases_batches_get_the_true_day_of_the_switch() {
    for error in [-960, -24, 24, 960] {
        all_days_are_true_by_either_way(1, &[TWO_DAYS, &[Clocks(error)]].concat(), &[Save, Clocks(0)]);
    }
}

#[test]
fn no_later_outage_or_slip_of_the_clocks_undoes_a_day_that_the_switch_has_mended() {
    for (error, outages) in [(24, &[8, 20, 30, 48, 72, 960][..]), (960, &[24, 48, 936, 984, 1080])] {
        for before in [&[Save, Clocks(error), Save, Clocks(0)][..], &[Save, Clocks(error), Save, Clocks(0), Save]] {
            for &hours in outages {
                all_days_are_true_by_either_way(2, before, &[Save, Outage(hours)]);
            }
            for after in [
                &[Clocks(error), Save, Clocks(0)][..],
                &[Clocks(-error), Save, Clocks(0)],
                &[Live(error - 10), Save, Outage(48)],
                &[Outage(error + 48), Live(1), Save, Outage(error)],
                &[Outage(8), Live(1), Save].repeat(4),
            ] {
                all_days_are_true_by_either_way(2, before, after);
            }
        }
    }
}

#[test]
fn clocks_that_go_wrong_just_after_a_right_switch_change_no_earlier_day_even_meanwhile() {
    for error in [-960, -48, -24, 24, 960] {
        let mut story = Story::of(2, &[TWO_DAYS, &[Switch(4), Save, Clocks(error), Save]]);
        assert_eq!(story.days_in(story.log.state.position())[..3], [0, 1, 1], "{error}");
        [Clocks(0), Save].into_iter().for_each(|step| story.take(step));
        assert_eq!(story.days_in(story.log.state.position()), [0, 1, 1, 1, 1], "{error}");
    }
}

#[test]
fn versions_from_before_the_cure_keep_their_days() {
    let steps = [Clocks(-24), Switch(3), Save, Clocks(0), Save, Switch(4), Save];
    let story = Story::of(2, &[TWO_DAYS, &steps]);
    assert_eq!([3, 4].map(|at| story.days_in(story.saved[at].0)), [vec![0, 0, 0, 1], vec![0, 1, 1, 1, 1]]);
    let story = Story::of(2, &[TWO_DAYS, &[Clocks(-24), Switch(4), Save, Clocks(0), Save]]);
    assert_eq!([2, 3].map(|at| story.days_in(story.saved[at].0)), [vec![0, 0, 0], vec![0, 1, 1, 1]]);
}

#[test]
fn clocks_that_were_ahead_from_the_founding_misdate_nothing_once_they_have_been_right_for_a_day() {
    for rules in [3, 4] {
        let switch = Vec::from_iter((rules < 4).then_some(Switch(4)));
        all_days_are_true(rules, &[&[Clocks(960)], TWO_DAYS, &[Clocks(0), Save, Live(48)], &switch]);
    }
    let slip = Story::of(4, &[TWO_DAYS, &[Clocks(-960), Save, Live(23), Save]]);
    assert_eq!(slip.days_in(slip.log.state.position())[..2], [0, 1]);
    all_days_are_true(4, &[TWO_DAYS, &[Clocks(-960), Save, Live(72), Save, Clocks(0)]]);
}

#[test]
fn slow_clocks_at_the_switch_misdate_nothing_if_they_are_put_right_in_steps() {
    for steps in [
        &[Clocks(-24), Switch(5), Save, Clocks(-16), Save, Clocks(-8), Clocks(0)][..],
        &[Clocks(-24), Switch(3), Save, Clocks(-5), Clocks(0), Switch(5)],
        &[Clocks(-960), Save, Switch(4), Save, Clocks(-240), Save, Clocks(0), Switch(5)],
    ] {
        all_days_are_true(2, &[TWO_DAYS, steps]);
    }
}

impl Story {
    /// The days near the first, as bounds, that choose the wrong batches in a version. And those that the state doubts.
    fn wrong_and_doubted(&self, version: Position) -> [Vec<i64>; 2] {
        let given = self.days_in(version);
        let is_wrong = |day: &i64| given.iter().zip(&self.saved).any(|(it, truth)| (it >= day) != (truth.1 >= *day));
        let since = |day: i64| Days { first: (START + day) as u32, end: u32::MAX };
        assert!(!self.log.state.doubts_days(Days { first: 0, end: u32::MAX }, version));
        [
            (-3..6).filter(is_wrong).collect(),
            (-3..6).filter(|&it| self.log.state.doubts_days(since(it), version)).collect(),
        ]
    }
}

#[test]
fn a_bound_that_has_chosen_the_wrong_batches_is_doubted_once_the_clocks_are_right() {
    let histories: [(u16, &[Step]); 7] = [
        (5, &[Clocks(48), Save, Clocks(0)]),
        (5, &[Clocks(-48), Save, Clocks(0)]),
        (2, &[Clocks(-24), Switch(3), Save, Clocks(0), Switch(5)]),
        (2, &[Clocks(-24), Switch(5), Outage(24), Clocks(0), Save]),
        (2, &[Clocks(-24), Switch(5), Save, Clocks(-16), Live(2), Clocks(-8), Live(2), Clocks(0), Save]),
        (2, &[Live(72), Clocks(-24), Switch(5), Save, Outage(24), Clocks(0), Save]),
        (2, &[Clocks(24), Save, Switch(5), Save, Clocks(0), Save]),
    ];
    for (rules, steps) in histories {
        let story = Story::of(rules, &[TWO_DAYS, steps]);
        let [wrong, doubted] = story.wrong_and_doubted(story.saved.last().unwrap().0);
        assert!(!wrong.is_empty() && wrong.iter().all(|it| doubted.contains(it)), "{wrong:?} {doubted:?} {steps:?}");
    }
}

#[test]
fn none_is_doubted_for_outages_alone_or_in_a_version_that_has_the_true_days() {
    let histories: [(u16, &[Step]); 5] = [
        (5, &[Outage(48), Live(1), Save, Outage(20), Live(1)]),
        (2, &[Switch(5), Save, Outage(48), Live(1)]),
        (1, &[Outage(48), Live(1), Switch(5), Save, Outage(48), Live(1)]),
        (5, &[Clocks(48), Save, Clocks(0)]),
        (2, &[Clocks(-24), Switch(5), Save, Clocks(0), Outage(48), Live(1)]),
    ];
    for (rules, steps) in histories {
        let story = Story::of(rules, &[TWO_DAYS, steps, &[Save]]);
        assert_eq!(story.wrong_and_doubted(story.log.state.position()), [[0; 0]; 2], "{steps:?}");
    }
}

mod open_bugs {
    use super::*;

    /// C29. The blocks are the same as after a day of fast clocks, and a later outage.
    #[test]
    #[should_panic(expected = "under rules 2")]
    fn slow_clocks_at_the_switch_misdate_nothing_if_they_are_put_right_in_a_long_outage() {
        all_days_are_true(2, &[TWO_DAYS, &[Clocks(-24), Switch(4), Outage(24), Clocks(0)]]);
    }
}
