//! The days of `saved_at`, and the month-long waits, when the council's clocks go wrong.

use ledgerline_ledger::*;
use ledgerline_query::Days;

use crate::exclusions::{is_excluded, withdraw};
use crate::fixture::*;
use crate::jobs::weighing;
use crate::resolutions::resolve;
use crate::schedule::{HEAVY, HOUR_MS, abort_all, ask};
use crate::upgrades::{old_log, switch};

const DAY_MS: u64 = 86_400_000;
/// Day 0 of these tests.
const START: i64 = 30_000;

/// Makes blocks with some dates, too close for a jump.
fn live(log: &mut Log, dates_ms: std::ops::Range<u64>) {
    for ms in dates_ms.step_by(500_000) {
        log.now = log.now.next(log.now.round, ms);
        log.state.end_block(&log.network, log.now, None);
    }
}

/// A log that saves a batch on each of some days by its own clocks, a minute later in the day each time.
fn saving_on(days: &[i64]) -> (Log, Vec<Position>) {
    save_on(Log::founded(4, 0), days)
}

fn save_on(mut log: Log, days: &[i64]) -> (Log, Vec<Position>) {
    // Two months without an outage, in which no wrong date can seem right.
    live(&mut log, (START - 60) as u64 * DAY_MS..START as u64 * DAY_MS);
    let save = |(minute, day): (u32, &i64)| {
        log.now = log.now.next(log.now.round, (START + day) as u64 * DAY_MS + u64::from(minute) * 60_000);
        let saved = log.save(minute..minute + 1, &[0, 1, 2, 3]);
        log.end_block_of(0);
        saved
    };
    let saved = (0..).zip(days).map(save).collect();
    (log, saved)
}

fn day_in(log: &Log, version: Position, batch: Position) -> i64 {
    let has = |first| log.state.saved_on(Days { first, end: first + 1 }, version)(batch);
    (-100..100).find(|day| has((START + day) as u32)).unwrap()
}

fn dated(days: &[i64]) -> Vec<i64> {
    let (log, saved) = saving_on(days);
    saved.iter().map(|&batch| day_in(&log, log.state.position(), batch)).collect()
}

#[test]
fn a_batch_gets_its_true_day_once_clocks_that_were_ahead_or_behind_are_put_right() {
    for wrong in
        [&[40][..], &[1], &[-1], &[-40], &[40, 50], &[40, 20], &[40, -40], &[-40, 40], &[-40, -20], &[40, 0, 40]]
    {
        let days = [&[0], wrong, &[0]].concat();
        assert_eq!(dated(&days), vec![0; days.len()], "{days:?}");
    }
}

#[test]
fn the_days_of_a_long_spell_of_wrong_clocks_stay_apart() {
    assert_eq!(dated(&[0, 40, 41, 42, 2]), [0, 0, 1, 2, 2]);
    assert_eq!(dated(&[0, -40, -39, -38, 2]), [0, 0, 1, 2, 2]);
}

#[test]
fn an_outage_changes_no_day_and_nor_do_clocks_that_go_wrong_afterwards() {
    assert_eq!(dated(&[0, 3, 50]), [0, 3, 50]);
    assert_eq!(dated(&[0, 3, -40])[..2], [0, 3]);
    assert_eq!(dated(&[0, 3, 1, 3]), [0, 3, 3, 3]);
    assert_eq!(dated(&[0, 40, 0, 3]), [0, 0, 0, 3]);
    assert_eq!(dated(&[0, -40, 0, 3]), [0, 0, 0, 3]);
}

#[test]
fn an_outage_that_passes_a_date_which_wrong_clocks_once_showed_changes_no_day() {
    // In hours: the jumps of the clocks, the time that then passes, and the outage.
    let cases = [(&[6, -6][..], 1, 24), (&[960, -960], 950, 48), (&[960, -961, 1], 950, 48), (&[6, -3, -3], 1, 24)];
    for (jumps, lived, outage) in
        cases.into_iter().chain([(&[-960][..], 950, 48), (&[6, -6, 1], 1, 24), (&[30, -6], 1, 24)])
    {
        let (mut log, _) = saving_on(&[0]);
        let go = |log: &mut Log, jump: i64, hours: u64| {
            let from_ms = log.now.unix_ms().strict_add_signed(jump * 3_600_000);
            live(log, from_ms..from_ms + hours * 3_600_000 + 1);
        };
        jumps.iter().for_each(|&jump| go(&mut log, jump, 0));
        let (saved, day) = (log.save(1..2, &[0, 1, 2, 3]), (log.now.unix_ms() / DAY_MS) as i64 - START);
        go(&mut log, 0, lived);
        go(&mut log, outage, 0);
        let version = log.save(2..3, &[0, 1, 2, 3]);
        assert_eq!(day_in(&log, version, saved), day, "{jumps:?}");
    }
}

#[test]
fn a_batch_gets_its_true_day_though_the_clocks_were_a_little_out_before_they_went_far_wrong() {
    // In minutes from the truth.
    for errors in [&[16, -90 * 1440][..], &[-60, 31 * 1440, -120]] {
        let (mut log, _) = saving_on(&[0]);
        let (began_ms, noon_ms) = (log.now.unix_ms(), START as u64 * DAY_MS + DAY_MS / 2);
        live(&mut log, began_ms..noon_ms);
        let mut saved = Vec::new();
        for (turn, error) in (1..).zip(errors.iter().chain(&[0])) {
            let from_ms = noon_ms.strict_add_signed((25 * i64::from(turn - 1) + error) * 60_000);
            live(&mut log, from_ms..from_ms + 25 * 60_000 + 1);
            saved.push(log.save(turn..turn + 1, &[0, 1, 2, 3]));
            log.end_block_of(0);
        }
        saved.iter().for_each(|&batch| assert_eq!(day_in(&log, log.state.position(), batch), 0, "{errors:?}"));
    }
}

/// The days of batches that are saved so many minutes from midnight, under clocks that are out by so many, and are put right in an outage.
fn dated_around_midnight<const N: usize>(minutes: [i64; N], error: i64, outage: i64) -> [i64; N] {
    let (mut log, _) = saving_on(&[0]);
    let at = |minute: i64| ((START + 1) as u64 * DAY_MS).strict_add_signed(minute * 60_000);
    let go = |log: &mut Log, from: i64, to: i64| {
        live(log, at(from)..at(to));
        live(log, at(to)..at(to) + 1);
    };
    let mut now = minutes[0];
    go(&mut log, -1440, now);
    let saved = minutes.map(|minute| {
        go(&mut log, now + error, minute + error);
        now = minute;
        let driver = log.first().extent.batches as u32;
        log.save(driver..driver + 1, &[0, 1, 2, 3])
    });
    log.end_block_of(0);
    go(&mut log, now + outage, now + outage);
    let version = log.save(99..100, &[0, 1, 2, 3]);
    saved.map(|batch| day_in(&log, version, batch))
}

#[test]
fn midnight_falls_in_its_true_place_though_clocks_were_out_by_part_of_a_day() {
    for error in [300, -300, 345, -720, 840, 40 * 1440 + 431, -90 * 1440 - 1001] {
        assert_eq!(dated_around_midnight([-100, -9, 9, 100], error, 0), [0, 0, 1, 1], "{error}");
    }
    assert_eq!(dated_around_midnight([-1, 1], 330, 0), [0, 1]);
    assert_eq!(dated_around_midnight([-100, -1, 1], 40 * 1440, 300), [0, 0, 1]);
}

/// The days of batches that rules 2 saved, after a switch on some day. Earlier versions must keep theirs.
fn dated_after_a_switch(days: &[i64], day: i64) -> Vec<i64> {
    let mut log = old_log();
    switch(&mut log);
    let (mut log, saved) = save_on(log, days);
    let earlier = log.state.position();
    log.now = log.now.next(log.now.round, (START + day) as u64 * DAY_MS + HOUR_MS);
    resolve(&mut log, Resolution::Upgrade { rules: Rules(3), not_before_ms: 0 }, &[0, 1, 2]).unwrap();
    let later = log.save(99..100, &[0, 1, 2, 3]);
    let days_in = |version| Vec::from_iter(saved.iter().map(|&batch| day_in(&log, version, batch)));
    assert_eq!(days_in(earlier), days);
    days_in(later)
}

#[test]
fn the_switch_mends_a_lone_day_of_rules_2_that_is_still_to_come_and_none_that_may_be_right() {
    assert_eq!(dated_after_a_switch(&[0, 40, 0, 1], 5), [0, 0, 0, 1]);
    assert_eq!(dated_after_a_switch(&[0, 40, 41, 2, 42, 43], 5)[3], 2);
    assert_eq!(dated_after_a_switch(&[0, 40], 0), [0, 0]);
    for kept in [&[0, 3, 50][..], &[0, 10, 5, 12], &[0, 1, 0, 1], &[0, 3, 1, 2, 4]] {
        assert_eq!(dated_after_a_switch(kept, 50), kept);
    }
}

/// Each jump of the clocks is followed by a batch, and by some time, both in hours. Gives the batches' days.
fn dated_after_jumps<const N: usize>(steps: [(i64, u64); N]) -> [i64; N] {
    let (mut log, _) = saving_on(&[0]);
    let saved = steps.map(|(jump, lived)| {
        let from_ms = log.now.unix_ms().strict_add_signed(jump * HOUR_MS as i64 + 60_000);
        live(&mut log, from_ms..from_ms + 1);
        let driver = log.first().extent.batches as u32;
        let saved = log.save(driver..driver + 1, &[0, 1, 2, 3]);
        log.run_for(lived * HOUR_MS);
        log.end_block_of(0);
        saved
    });
    saved.map(|batch| day_in(&log, log.state.position(), batch))
}

#[test]
fn a_batch_gets_its_true_day_though_the_clocks_were_wrong_for_longer_than_they_were_wrong_by() {
    assert_eq!(dated_after_jumps([(24, 72), (-24, 0)]), [0, 3]);
    assert_eq!(dated_after_jumps([(-24, 72), (24, 0)]), [0, 3]);
    assert_eq!(dated_after_jumps([(960, 720), (48, 1200), (-960, 0)]), [0, 32, 82]);
}

#[test]
fn an_outage_that_is_as_long_as_an_error_of_the_clocks_changes_no_day() {
    assert_eq!(dated_after_jumps([(24, 72), (-24, 1), (24, 0)]), [1, 4, 4]);
    assert_eq!(dated_after_jumps([(24, 1), (-24, 72), (24, 0)]), [0, 0, 4]);
    assert_eq!(dated_after_jumps([(24, 72), (-24, 72), (24, 0)]), [0, 3, 7]);
}

#[test]
fn a_version_keeps_the_days_that_it_was_made_with() {
    let (log, saved) = saving_on(&[0, 40, 0]);
    assert_eq!([saved[1], saved[2]].map(|version| day_in(&log, version, saved[1])), [40, 0]);
}

#[test]
fn an_edition_has_its_true_date_whatever_the_clocks_do_before_and_after() {
    let mut log = crate::holds::founded();
    let go_to = |log: &mut Log, hours: u64| {
        let date_ms = START as u64 * DAY_MS + hours * 3_600_000;
        live(log, date_ms..date_ms + 1);
    };
    let hours = |log: &Log| (log.state.last_edition_date_ms(log.now).unwrap() / 3_600_000) as i64 - START * 24;
    // When it is made by the clocks, what they show next, and the truth. Making one takes 61 minutes.
    for (made, next, truth) in [(0, &[960, 2][..], 1), (2, &[8], 3), (968, &[9], 9), (33, &[21], 21)] {
        go_to(&mut log, made);
        crate::small_cities::edition_after(&mut log, 61);
        log.end_block_of(0);
        next.iter().for_each(|&later| go_to(&mut log, later));
        assert_eq!(hours(&log), truth, "{made}");
    }
}

/// A log with a lone withdrawal and a held job.
struct Waiting {
    log: Log,
    saved: Position,
}

/// Whether the withdrawal is in effect, and whether the job is refused.
type Ended = (bool, bool);

impl Waiting {
    fn new() -> Self {
        let mut log = Log::founded(4, 10);
        log.now = log.now.next(log.now.round, START as u64 * DAY_MS);
        let saved = log.save(0..1, &[0, 1, 2, 3]);
        withdraw(&mut log, 0, saved);
        let request = JobRequest { declaration: Declaration::Review, ..weighing(&log, 0, None, 1).statement };
        log.apply(&Entry::Job(Signed::new(&log.network, &key("analyst", 0), request))).unwrap();
        log.go_round();
        Self { log, saved }
    }

    /// Moves the date by so many hours and a second, and does all that is then due. Under a month forward is time that the log lives through.
    fn after(&mut self, hours: i64) -> Ended {
        self.step(hours, (0..30 * 24).contains(&hours))
    }

    /// The same, when no time passes.
    fn jump(&mut self, hours: i64) -> Ended {
        self.step(hours, false)
    }

    fn step(&mut self, hours: i64, is_lived: bool) -> Ended {
        let log = &mut self.log;
        let unix_ms = log.now.unix_ms().strict_add_signed(hours * 3_600_000 + 1000);
        if is_lived {
            log.now.time_ms += hours as u64 * 3_600_000;
        }
        log.now = log.now.next(log.now.round + 1, unix_ms);
        // Anybody may ask for a refusal, even in the block that jumps.
        for job in log.state.jobs().open().to_vec() {
            _ = log.apply(&Entry::Abort(job.id));
        }
        log.go_round();
        if log.chime().is_some() {
            (0..4).for_each(|node| _ = log.apply(&log.join(node, log.state.position().0)).unwrap());
            log.apply(&reveal(log.state.draw().awaited_round().unwrap())).unwrap();
        }
        abort_all(log);
        (is_excluded(log, 0, self.saved), log.state.jobs().open().is_empty())
    }
}

/// Both waits must end at the last of some jumps, and no sooner.
fn waits_end_after(hours: &[i64]) {
    let mut waiting = Waiting::new();
    let (last, earlier) = hours.split_last().unwrap();
    earlier.iter().for_each(|&jump| assert_eq!(waiting.after(jump), (false, false), "too soon in {hours:?}"));
    assert_eq!(waiting.after(*last), (true, true), "{hours:?}");
}

#[test]
fn clocks_that_are_a_month_ahead_for_hours_settle_no_lone_withdrawal_and_refuse_no_held_job() {
    for wrong in [31 * 24, 3650 * 24] {
        waits_end_after(&[20 * 24, wrong, 23, -wrong, 1, 8 * 24, 23, 2]);
    }
}

#[test]
fn clocks_that_are_put_right_in_two_steps_end_no_wait() {
    let day = 24;
    for jumps in [[31 * day, -31 * day - 1, 1], [31, -20, -11].map(|it| it * day), [-40, 80, -40].map(|it| it * day)] {
        let mut waiting = Waiting::new();
        let began_ms = waiting.log.now.unix_ms();
        live(&mut waiting.log, began_ms..began_ms + 20 * DAY_MS);
        assert_eq!(jumps.map(|hours| waiting.jump(hours)), [(false, false); 3]);
        assert_eq!([47; 5].map(|hours| waiting.after(hours)), [(false, false); 5], "{jumps:?}");
        assert_eq!(waiting.after(6), (true, true), "{jumps:?}");
    }
}

#[test]
fn clocks_that_go_ahead_again_and_again_make_no_wait_longer() {
    waits_end_after(&[&[20 * 24][..], &[31 * 24, -31 * 24].repeat(3), &[9 * 24, 23, 2]].concat());
}

#[test]
fn clocks_that_fall_behind_for_a_moment_make_no_wait_longer() {
    waits_end_after(&[20 * 24, -40 * 24, 40 * 24, 9 * 24, 23, 2]);
}

#[test]
fn waits_that_run_out_in_an_outage_end_a_day_after_it() {
    waits_end_after(&[31 * 24, 23, 2]);
}

#[test]
fn a_running_job_has_its_four_hours_however_the_date_jumps() {
    for jumps in [&[24, -24][..], &[3, -3], &[-24, 24], &[31 * 24, -31 * 24], &[24, -24, 48, -48], &[5]] {
        let (mut log, _) = saving_on(&[0]);
        let job = ask(&mut log, 0, HEAVY).unwrap();
        log.run_for(2 * HOUR_MS);
        log.go_round();
        for hours in jumps {
            log.now = log.now.next(log.now.round, log.now.unix_ms().strict_add_signed(hours * 3_600_000));
            assert_eq!(log.apply(&Entry::Abort(job)), Err(Rejection::NotDue), "{jumps:?}");
            log.go_round();
        }
        log.run_for(2 * HOUR_MS - 300_000);
        assert_eq!(abort_all(&mut log), [], "{jumps:?}");
        log.run_for(600_000);
        assert_eq!(abort_all(&mut log), [(job, Abort::Overdue)], "{jumps:?}");
    }
}

#[test]
fn a_job_that_begins_as_the_date_jumps_gains_no_time() {
    let (mut log, _) = saving_on(&[0]);
    log.now.time_ms += DAY_MS;
    let job = ask(&mut log, 0, HEAVY).unwrap();
    log.run_for(4 * HOUR_MS + 300_000);
    assert_eq!(abort_all(&mut log), [(job, Abort::Overdue)]);
}

mod open_bugs {
    /// C29. The blocks are the same as after an outage.
    #[test]
    #[should_panic(expected = "too soon")]
    fn clocks_that_stay_a_month_ahead_for_over_a_day_end_no_wait() {
        super::waits_end_after(&[31 * 24, 25, -31 * 24, 28 * 24, 25]);
    }

    /// C29. For a day, the blocks are the same as if right clocks had just fallen behind.
    #[test]
    #[should_panic(expected = "it keeps its day")]
    fn a_batch_gets_its_true_day_after_clocks_were_forty_days_ahead_from_the_founding() {
        assert_eq!(super::dated(&[0, -40]), [-40, -40], "it keeps its day");
    }
}
