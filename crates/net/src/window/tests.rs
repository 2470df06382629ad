//! Senders that always have more, and meet at one downlink whose queue has no end.

use std::collections::VecDeque;

use ledgerline_sharing::{Prg, Seed};

use super::*;

const MS: Duration = Duration::from_millis(1);
const HOME: f64 = USUAL_RATE as f64;

struct Outcome {
    /// The part of the line that each sender got.
    shares: Vec<f64>,
    /// The wait in the queue that 99% of chunks stayed under.
    wait: Duration,
}

impl Outcome {
    fn used(&self) -> f64 {
        self.shares.iter().sum()
    }
}

/// Counts 20 s, after 5 to settle. `word` is the delay that a sender is told of.
fn meet(classes: &[Class], line: f64, round_trip: Duration, word: impl Fn(usize, Duration) -> Duration) -> Outcome {
    meet_pausing(classes, (line, round_trip), word, |arrives| arrives)
}

/// The same, given when the receiver reads what arrives at some time.
fn meet_pausing(
    classes: &[Class],
    (line, round_trip): (f64, Duration),
    word: impl Fn(usize, Duration) -> Duration,
    read: impl Fn(Duration) -> Duration,
) -> Outcome {
    let mut windows = Vec::from_iter(classes.iter().map(|&class| Window::of(class, 21).unwrap()));
    let (mut acks, mut free) = (VecDeque::<(Duration, usize, Ack)>::new(), Duration::ZERO);
    let (mut shares, mut waits) = (vec![0.0; classes.len()], Vec::new());
    // Each has an uplink like that line, and is a little late now and then.
    let (mut rested, mut coins) = (vec![Duration::ZERO; classes.len()], Prg::new(&Seed([0; 32])));
    for now in (0..250_000).map(|tick| tick * MS / 10) {
        while let Some((_, sender, ack)) = acks.pop_front_if(|(due, ..)| *due <= now) {
            windows[sender].acknowledge(now, ack, ack.bytes as usize);
        }
        // They begin one after another.
        for (sender, window) in windows.iter_mut().enumerate().take(1 + now.as_millis() as usize / 13) {
            let is_awake = coins.below(10) == 0;
            while let bytes @ 1.. = window.room().min(chunk_at(line))
                && is_awake
                && rested[sender] <= now
            {
                rested[sender] =
                    rested[sender].max(now.saturating_sub(3 * MS)) + Duration::from_secs_f64(bytes as f64 / line);
                window.note_written(bytes);
                if now >= 5000 * MS {
                    shares[sender] += bytes as f64 / line / 20.0;
                    waits.push(free.saturating_sub(now));
                }
                free = free.max(now) + Duration::from_secs_f64(bytes as f64 / line);
                let ack = Ack { bytes: bytes as u64, stamp: now, delay: word(sender, read(free) - now) };
                acks.push_back((read(free) + round_trip, sender, ack));
            }
        }
    }
    waits.sort();
    Outcome { shares, wait: waits[waits.len() * 99 / 100] }
}

fn honest(_: usize, delay: Duration) -> Duration {
    delay
}

#[test]
fn any_number_of_repairs_fill_a_downlink_and_keep_its_queue_short() {
    for (senders, line, round_trip) in
        [(21, HOME, 60), (8, HOME, 60), (1, HOME, 60), (21, HOME, 200), (3, 20.0 * HOME, 20)]
    {
        let outcome = meet(&vec![Class::Repair; senders], line, round_trip * MS, honest);
        assert!(outcome.used() > 0.85 && outcome.wait < 35 * MS, "{senders}: {}, {:?}", outcome.used(), outcome.wait);
    }
}

#[test]
fn a_class_gives_way_to_a_more_urgent_one_but_keeps_its_assured_rate() {
    for (urgent, other, assured) in [(Class::Job, Class::Repair, 1.0 / 3.0), (Class::Repair, Class::Background, 0.05)] {
        let outcome = meet(&[urgent, other].repeat(21), HOME, 60 * MS, honest);
        let share: f64 = outcome.shares.iter().skip(1).step_by(2).sum();
        assert!(
            (0.9 * assured..assured + 0.15).contains(&share) && outcome.wait < 50 * MS,
            "{share}, {:?}",
            outcome.wait
        );
    }
}

#[test]
fn delay_that_others_have_caused_leaves_a_repair_a_third_of_the_line() {
    let outcome = meet(&[Class::Repair; 21], HOME, 360 * MS, |_, delay| delay + 300 * MS);
    assert!(outcome.used() > 0.3, "{}", outcome.used());
}

#[test]
fn a_receiver_that_pauses_for_a_third_of_the_time_is_not_taken_for_a_full_line() {
    for (pause_ms, period_ms) in [(15, 47), (40, 110), (100, 410)] {
        let read =
            |arrives: Duration| arrives.max((arrives.as_millis() as u32 / period_ms * period_ms + pause_ms) * MS);
        for (class, least) in [(Class::Job, 0.8), (Class::Repair, 0.45), (Class::Background, 0.4)] {
            let used = meet_pausing(&[class; 21], (HOME, 60 * MS), honest, read).used();
            assert!(used > least, "{class:?} beside pauses of {pause_ms} ms: {used}");
        }
    }
}

#[test]
fn a_link_on_which_delays_are_made_up_leaves_its_room_to_the_others() {
    let lie = |sender, delay| if sender < 7 { Duration::from_micros(u64::MAX) } else { delay };
    let outcome = meet(&[Class::Repair; 21], HOME, 60 * MS, lie);
    let others = &outcome.shares[7..];
    assert!(others.iter().sum::<f64>() > 14.0 / 21.0 && others.iter().all(|&share| share > 0.7 / 21.0), "{others:?}");
}

#[test]
fn uploads_are_never_held_back() {
    assert_eq!(
        Class::ALL.map(|class| Window::of(class, 21).is_some()),
        [false, false, true, true, true, true, true, false]
    );
}

#[test]
fn rescues_fill_a_downlink_without_overflowing_it_and_leave_jobs_only_their_assured_rate() {
    let alone = meet(&[Class::Rescue; 21], HOME, 60 * MS, honest);
    assert!(alone.used() > 0.95 && alone.wait < 80 * MS, "{}, {:?}", alone.used(), alone.wait);
    let beside = meet(&[Class::Rescue, Class::Job].repeat(21), HOME, 60 * MS, honest);
    let share: f64 = beside.shares.iter().step_by(2).sum();
    assert!(share > 0.45 && beside.wait < 80 * MS, "{share}, {:?}", beside.wait);
}
