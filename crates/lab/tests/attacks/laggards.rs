//! t liars who only waste time, through one job after another, while the honest form their opinions. Time is virtual.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Halt, Offence, Place, SuspectList, Task, USUAL_RATE, transfer};
use ledgerline_lab::liar::{Attack, Liar, LyingTap};
use ledgerline_lab::sim::{Cast, Script, Sim, TIMEOUT, Tap};
use ledgerline_sharing::{Digest, Fp, Prg, Shares};

use crate::stage::{SEED, Stage, usual_roll};

const N: usize = 13;
const LIARS: [Place; 4] = [1, 2, 6, 10];
const TASKS_A_JOB: usize = 12;
const JOBS: usize = 6;
/// With a timeout of a second, links take up to 50 ms.
const LAG: Duration = TIMEOUT.checked_div(20).unwrap();

#[derive(Clone, Copy, Debug)]
enum Waster {
    /// Takes one chance in so many.
    Attacking(Attack, u64),
    /// Is late with everything, by so many hundredths of a timeout.
    Late(u32),
    Shirking,
}

struct Shirking;

impl Tap for Shirking {
    fn outgoing(&mut self, envelope: Envelope) -> Vec<Envelope> {
        Vec::from_iter(Some(envelope).filter(|it| !matches!(it.message, Message::Call { .. } | Message::Plan(_))))
    }
}

/// How long the honest take over one task of a few products and an opening. One may be `unready` for its first attempt, as
/// when it has just given its mask batch to another coordinator.
fn task(
    cast: &Cast,
    number: usize,
    benches: &[SuspectList],
    waster: Option<Waster>,
    unready: Option<Place>,
) -> Duration {
    let task = Arc::new(Task { work: Digest::of("task", &number), ..Task::clone(&cast.task) });
    let (cast, seed) = (Cast { task: task.clone(), ..cast.clone() }, SEED.derive(&number));
    let shares = cast.share(&[Fp::new(3)], &mut Prg::new(&seed));
    let mut sim = Sim::new(cast.clone(), &seed, move |place| {
        let state = (shares[place].clone(), AtomicBool::new(unready == Some(place)));
        Script::new(state, |(input, is_unready): &(Shares, AtomicBool), cx| {
            Box::pin(async move {
                if is_unready.swap(false, Relaxed) {
                    return Err(Halt::Abstained);
                }
                let square = cx.times(input, input).await?;
                let cube = cx.times(&square, input).await?;
                cx.open(&cube).await
            })
        })
    });
    sim.weather.lag = LAG;
    let honest = Vec::from_iter((0..N).filter(|place| !LIARS.contains(place)));
    honest.iter().for_each(|&place| sim.set_suspect_list(place, benches[place].clone()));
    for place in LIARS {
        match waster {
            Some(Waster::Attacking(attack, one_in)) => {
                let liar = Liar::new(attack, one_in, seed.derive(&place));
                sim.set_tap(place, LyingTap::new(liar, task.clone(), place, cast.keys[place].clone(), LIARS.into()));
            }
            Some(Waster::Late(hundredths)) => sim.set_delay(place, TIMEOUT * hundredths / 100),
            Some(Waster::Shirking) => sim.set_tap(place, Shirking),
            None => {}
        }
    }
    assert!(sim.finish(&honest, TIMEOUT * 2000));
    assert!(sim.record.verdicts.iter().all(|(_, verdict)| LIARS.contains(&verdict.culprit)));
    sim.now()
}

fn jobs(waster: Option<Waster>, unready: impl Fn(usize) -> Option<Place>) -> Vec<f64> {
    let (cast, benches) = (Cast::new(N, &SEED), [(); N].map(|()| SuspectList::default()));
    let task = |number| task(&cast, number, &benches, waster, unready(number)).as_secs_f64();
    (0..JOBS).map(|job| (0..TASKS_A_JOB).map(|at| task(job * TASKS_A_JOB + at)).sum()).collect()
}

/// Each job's time, over the honest time.
fn slowdowns(waster: Waster, unready: impl Fn(usize) -> Option<Place>) -> Vec<f64> {
    static CALM: std::sync::LazyLock<Vec<f64>> = std::sync::LazyLock::new(|| jobs(None, |_| None));
    let slowdowns = Vec::from_iter(jobs(Some(waster), unready).iter().zip(&*CALM).map(|(slow, calm)| slow / calm));
    println!("{waster:?}: {slowdowns:.1?}, of {:.1} timeouts", CALM[0] / TIMEOUT.as_secs_f64());
    slowdowns
}

/// Holds the later jobs to three times the honest time. The first pays for the learning: see `journal/stallers.md`.
fn slows_jobs_little(waster: Waster) {
    assert!(slowdowns(waster, |_| None)[1..].iter().sum::<f64>() <= 3.0 * (JOBS - 1) as f64);
}

#[test]
fn an_honest_member_that_abstains_now_and_then_does_not_bring_the_stallers_back() {
    let unready = |task| (task >= TASKS_A_JOB && task % 4 == 0).then_some([0, 3, 7][task / 4 % 3]);
    assert!(slowdowns(Waster::Attacking(Attack::Staller, 1), unready)[1..].iter().all(|&slowdown| slowdown <= 3.0));
}

macro_rules! wasters {
    ($($test:ident: $waster:expr;)*) => {$(
        #[test]
        fn $test() {
            slows_jobs_little($waster);
        }
    )*};
}

wasters! {
    stallers_are_soon_worked_around: Waster::Attacking(Attack::Staller, 1);
    so_are_those_who_stall_seldom: Waster::Attacking(Attack::Staller, 20);
    so_are_those_who_withhold_from_some: Waster::Attacking(Attack::Withholder, 1);
    so_are_those_who_wait_for_a_witness: Waster::Attacking(Attack::Grudging, 1);
    so_are_those_who_hand_witnesses_rubbish: Waster::Attacking(Attack::Garbler, 1);
    so_are_those_just_inside_every_timeout: Waster::Late(90);
    so_are_those_always_a_little_late: Waster::Late(20);
    so_are_those_who_let_their_turns_go_by: Waster::Shirking;
}

#[test]
fn a_coordinator_waits_only_a_timeout_or_so_for_a_member_that_never_begins() {
    let cast = Cast::new(N, &SEED);
    let (mut stage, staller) = (Stage::multiplying(&cast), usual_roll(&cast)[3]);
    stage.rewrite(staller, |_, _| None);
    assert!(stage.finishes_despite(&[staller]) && stage.sim.now() < TIMEOUT * 2, "{:?}", stage.sim.now());
}

/// Without the slow senders there are just 2t+1, and one liar among those keeps them from agreeing.
#[test]
fn slow_senders_are_called_on_when_it_takes_them_to_outvote_a_liar() {
    let (cast, input) = (Cast::with_senders(7, 7, &SEED), [Fp::new(3)]);
    let (slow, liar) = ([7, 8], 9);
    let mut stage = Stage::new(&cast, &input, |held, cx| Box::pin(transfer(cx, 1, Some(held))));
    for receiver in 0..7 {
        let bench = SuspectList::default();
        slow.iter().for_each(|&sender| bench.note_rate(cast.keys[sender].signing.public(), Some(USUAL_RATE / 10)));
        stage.sim.set_suspect_list(receiver, bench);
    }
    slow.iter().for_each(|&sender| stage.sim.set_delay(sender, TIMEOUT / 4));
    stage.nudge(liar, &[Purpose::Shares, Purpose::Fingerprints], 0);
    assert!(stage.sim.finish(&cast.members(), TIMEOUT * 10), "the transfer never ends");
    assert_eq!(stage.named(), [(liar, Offence::WrongTransfer)]);
}

mod open_bugs {
    use super::*;

    /// K74.
    #[test]
    #[should_panic(expected = "the first job is slowed")]
    fn the_first_job_that_meets_withholders_takes_at_most_three_times_as_long() {
        let first = slowdowns(Waster::Attacking(Attack::Withholder, 1), |_| None)[0];
        assert!(first <= 3.0, "the first job is slowed {first:.1} times");
    }
}
