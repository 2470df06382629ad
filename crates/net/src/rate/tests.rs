//! A sender that always has more for each of 21 peers, behind a line with a queue of a second.

use super::*;

const MS: Duration = Duration::from_millis(1);
const HOME: f64 = USUAL_RATE as f64;
const LIARS: u8 = 7;

/// The part of the line that is used, and the mean wait in its queue, once `settling` has passed. `word` is what a peer says.
fn run(line: f64, settling: Duration, word: impl Fn(u8, Ack) -> Option<Ack>) -> (f64, Duration) {
    send(&mut Estimator::new(LIARS.into()), line, settling, word)
}

fn send(
    estimator: &mut Estimator,
    line: f64,
    settling: Duration,
    word: impl Fn(u8, Ack) -> Option<Ack>,
) -> (f64, Duration) {
    let mut acks = VecDeque::<(Duration, u8, Ack)>::new();
    let (mut now, mut free) = (Duration::ZERO, Duration::ZERO);
    let (mut sent, mut waits) = (0.0, Vec::new());
    let counted = 60_000 * MS;
    for peer in (0..3 * LIARS).cycle() {
        while let Some((came, peer, ack)) = acks.pop_front_if(|(came, ..)| *came <= now) {
            estimator.acknowledge(came, PublicKey([peer; 32]), ack);
        }
        let bytes = chunk_at(estimator.rate()) as f64;
        if now >= settling + counted {
            break;
        } else if now >= settling {
            sent += bytes;
            waits.push(free.saturating_sub(now));
        }
        free = free.max(now) + Duration::from_secs_f64(bytes / line);
        let ack = word(peer, Ack { bytes: bytes as u64, stamp: now, delay: free - now });
        acks.extend(ack.map(|ack| (free + 60 * MS, peer, ack)));
        now += Duration::from_secs_f64(bytes / estimator.rate());
        match free.checked_sub(1000 * MS).filter(|&room| room > now) {
            Some(room) => now = room,
            None => estimator.note_held_back(),
        }
    }
    (sent / line / counted.as_secs_f64(), waits.iter().sum::<Duration>() / waits.len() as u32)
}

fn beside_liars(lie: impl Fn(Ack) -> Option<Ack>) -> (f64, Duration) {
    run(HOME, 1000 * MS, |peer, ack| if peer % 3 == 0 { lie(ack) } else { Some(ack) })
}

#[test]
fn lines_of_any_rate_are_soon_kept_full_with_a_short_queue() {
    for (line, settling_ms, wait_ms) in
        [(HOME, 0, 30), (20.0 * HOME, 10_000, 30), (HOME / 5.0, 10_000, 30), (HOME / 50.0, 60_000, 60)]
    {
        let (used, wait) = run(line, settling_ms * MS, |_, ack| Some(ack));
        assert!(used > 0.85 && wait < wait_ms * MS, "{line}: {used}, {wait:?}");
    }
}

#[test]
fn t_peers_that_say_nothing_or_anything_do_not_empty_the_line() {
    let lies: [fn(Ack) -> Option<Ack>; 5] = [
        |_| None,
        |ack| Some(Ack { delay: Duration::ZERO, ..ack }),
        |ack| Some(Ack { delay: Duration::from_micros(u64::MAX), ..ack }),
        |ack| Some(Ack { delay: 1000 * MS, bytes: 0, ..ack }),
        |ack| Some(Ack { stamp: Duration::from_micros(u64::MAX), delay: 1000 * MS, bytes: ack.bytes / 100 }),
    ];
    for (number, lie) in lies.into_iter().enumerate() {
        let (used, wait) = beside_liars(lie);
        assert!(used > 0.7, "lie {number}: {used}, {wait:?}");
    }
}

#[test]
fn delay_that_the_sender_has_not_caused_does_not_slow_it() {
    let (used, _) = run(HOME, 1000 * MS, |_, ack| Some(Ack { delay: ack.delay + 100 * MS, ..ack }));
    assert!(used > 0.85, "{used}");
}

/// Has so many chunks arrive at a rate, each with the same delay, from some second on.
fn deliver(estimator: &mut Estimator, second: u32, chunks: usize, rate: f64, delay: Duration) {
    let bytes = chunk_at(estimator.rate());
    for (number, peer) in (0..3 * LIARS).cycle().take(chunks).enumerate() {
        let stamp = second * 1000 * MS + Duration::from_secs_f64((number * bytes) as f64 / rate);
        estimator.acknowledge(
            stamp + 60 * MS + delay,
            PublicKey([peer; 32]),
            Ack { bytes: bytes as u64, stamp, delay },
        );
    }
}

#[test]
fn a_line_that_has_become_far_slower_during_a_rest_is_found_out_in_one_round() {
    let mut estimator = Estimator::new(LIARS.into());
    send(&mut estimator, 20.0 * HOME, Duration::ZERO, |_, ack| Some(ack));
    assert!(estimator.rate() > 15.0 * HOME);
    // The modem's queue is full, and TCP lets out only what the line carries.
    deliver(&mut estimator, 70, 30, HOME, 100 * MS);
    assert!((0.8 * HOME..HOME).contains(&estimator.rate()), "{}", estimator.rate());
}

#[test]
fn busy_receivers_after_a_spell_of_light_traffic_do_not_make_a_line_seem_narrow() {
    let mut estimator = Estimator::new(LIARS.into());
    send(&mut estimator, HOME, Duration::ZERO, |_, ack| Some(ack));
    deliver(&mut estimator, 70, 500, HOME / 4.0, Duration::ZERO);
    deliver(&mut estimator, 80, 150, HOME / 4.0, 50 * MS);
    assert!(estimator.rate() > 0.8 * HOME, "{}", estimator.rate());
}

/// As beside a job, whose windows keep every downlink's queue at about that.
#[test]
fn a_sounding_finds_a_recovered_line_in_three_seconds_though_all_peers_report_a_short_queue() {
    let rate_after = |is_sounding| {
        let mut estimator = Estimator { is_sounding, rate: HOME / 5.0, ..Estimator::new(LIARS.into()) };
        let (mut stamp, mut acks) = (Duration::ZERO, VecDeque::<(Duration, u8, Ack)>::new());
        for peer in (0..3 * LIARS).cycle() {
            while let Some((came, peer, ack)) = acks.pop_front_if(|(came, ..)| *came <= stamp) {
                estimator.acknowledge(came, PublicKey([peer; 32]), ack);
            }
            if stamp >= 3000 * MS || estimator.rate() >= HOME {
                break;
            }
            let bytes = chunk_at(estimator.rate());
            acks.push_back((stamp + 85 * MS, peer, Ack { bytes: bytes as u64, stamp, delay: 25 * MS }));
            stamp += Duration::from_secs_f64(bytes as f64 / estimator.rate());
            estimator.note_held_back();
        }
        estimator.rate()
    };
    assert!(rate_after(true) >= HOME && rate_after(false) < HOME / 2.0);
}

mod open_bugs {
    use super::*;

    /// N17. Liars could say the same.
    #[test]
    #[should_panic(expected = "it is left to TCP")]
    fn a_sender_slows_down_for_a_queue_that_only_t_peers_report() {
        let (_, wait) = run(HOME / 5.0, 10_000 * MS, |peer, ack| (peer < LIARS).then_some(ack));
        assert!(wait < 100 * MS, "it is left to TCP, with a queue of {wait:?}");
    }
}
