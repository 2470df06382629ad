//! Members who are slow, and honest. Time is virtual.

use std::time::Duration;

use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::{
    Context, Halt, Input, Place, Program, Slowness, SuspectList, one_of_each, transfer, transfer_through_kings,
};
use ledgerline_lab::sim::{Cast, Script, Step, TIMEOUT};
use ledgerline_sharing::{Digest, Fp, Prg, Shares};

use crate::stage::{SEED, Stage, usual_roll};

const N: usize = 7;

/// A script whose input not all hold.
struct Partly {
    script: Script<Shares, Shares>,
    is_held: bool,
}

impl Program for Partly {
    type Output = Shares;

    fn holdings(&self) -> Vec<Input> {
        Vec::from_iter(self.is_held.then_some(Input { slot: 0, name: Digest::default() }))
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(1, offers, quorum)
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        self.script.run(cx).await
    }
}

/// Two members answer, and have lost their shares.
fn lacking(cast: &Cast, places: [Place; 2], run: Step<Shares, Shares>) -> Stage<Partly> {
    let shares = cast.share(&[Fp::new(3)], &mut Prg::new(&SEED));
    let script = move |place: Place| Script::new(shares[place].clone(), run);
    Stage::of(cast, move |place| Partly { script: script(place), is_held: !places.contains(&place) })
}

async fn forty_steps(input: &Shares, cx: &mut Context) -> Result<Shares, Halt> {
    let mut power = input.clone();
    for _ in 0..40 {
        power = cx.times(&power, input).await?;
    }
    Ok(power)
}

/// A long attempt in which one of the roll is half a timeout late with everything, and soon says that it loses most of its time.
fn beside_a_slow_member(position: usize) -> (Stage, Place) {
    let (cast, suspect_lists) = (Cast::new(N, &SEED), [(); N].map(|()| SuspectList::default()));
    let slow = usual_roll(&cast)[position];
    let mut stage = Stage::new(&cast, &[Fp::new(3)], |input, cx| Box::pin(forty_steps(input, cx)));
    (0..N).for_each(|place| stage.sim.set_suspect_list(place, suspect_lists[place].clone()));
    stage.sim.run_for(TIMEOUT / 50);
    stage.sim.set_delay(slow, TIMEOUT / 2);
    stage.sim.run_for(TIMEOUT);
    assert!(stage.wire.plans().len() == 1 && stage.sim.record.results.iter().all(Vec::is_empty));
    let word = Slowness { paused: 600, behind: 0 };
    suspect_lists.iter().for_each(|list| list.note_slowness(cast.keys[slow].signing.public(), word));
    (stage, slow)
}

#[test]
fn a_member_that_says_it_is_very_slow_is_replaced_in_the_middle_of_an_attempt() {
    let (mut stage, slow) = beside_a_slow_member(3);
    assert!(stage.finishes_despite(&[slow]) && stage.sim.now() < TIMEOUT * 3, "{:?}", stage.sim.now());
}

#[test]
fn nobody_goes_on_serving_a_slow_coordinator_that_has_anothers_result() {
    let (mut stage, slow) = beside_a_slow_member(0);
    let is_anothers_call = |it: &Envelope| it.from != slow && matches!(it.message, Message::Call { .. });
    while !stage.wire.sent().iter().any(is_anothers_call) {
        stage.sim.run_for(Duration::from_micros(100));
    }
    // It is awake for the next roll call.
    stage.sim.set_delay(slow, Duration::ZERO);
    stage.sim.run_for(Duration::from_millis(3));
    stage.sim.set_delay(slow, TIMEOUT / 2);
    stage.sim.run_for(TIMEOUT * 60);
    assert_eq!(Vec::from_iter(stage.sim.record.results.iter().map(Vec::len)), [1; N]);
}

#[test]
fn the_pauses_of_a_member_that_is_needed_end_only_one_attempt() {
    let cast = Cast::new(N, &SEED);
    let (roll, suspect_list) = (usual_roll(&cast), SuspectList::default());
    let mut stage = lacking(&cast, [roll[5], roll[6]], |input, cx| Box::pin(forty_steps(input, cx)));
    suspect_list.note_slowness(cast.keys[roll[1]].signing.public(), Slowness::LEAST);
    stage.sim.set_suspect_list(roll[0], suspect_list.clone());
    let mut plans = 0;
    while stage.sim.record.results[roll[0]].is_empty() {
        stage.sim.run_for(Duration::from_millis(10));
        if std::mem::replace(&mut plans, stage.wire.plans().len()) < plans {
            stage.sim.give_up_at(stage.sim.now(), roll[1]);
        }
        assert!(plans <= 2, "every pause ends an attempt");
    }
    assert_eq!(plans, 2);
}

#[test]
fn a_very_slow_sender_that_is_needed_is_waited_for() {
    let (cast, suspect_list) = (Cast::with_senders(N, N, &SEED), SuspectList::default());
    let mut stage = lacking(&cast, [N + 1, N + 2], |held, cx| Box::pin(transfer_through_kings(cx, 1, Some(held))));
    suspect_list.note_slowness(cast.keys[N].signing.public(), Slowness { paused: 600, behind: 0 });
    (0..N).for_each(|place| stage.sim.set_suspect_list(place, suspect_list.clone()));
    stage.sim.run_for(Duration::from_micros(1));
    stage.sim.set_delay(N, TIMEOUT * 3 / 2);
    assert!(stage.finishes_despite(&[]));
    assert_eq!(stage.wire.plans().len(), 1);
}

#[test]
fn a_transfer_hardly_waits_for_a_sender_that_it_does_not_need() {
    let cast = Cast::with_senders(N, N, &SEED);
    let mut stage = Stage::new(&cast, &[Fp::new(3)], |held, cx| Box::pin(transfer(cx, 1, Some(held))));
    stage.sim.set_delay(N, TIMEOUT);
    assert!(stage.finishes_despite(&[]) && stage.sim.now() < TIMEOUT / 4, "{:?}", stage.sim.now());
}

#[test]
fn a_member_that_has_stalled_earns_its_way_back_and_the_second_time_takes_longer() {
    let (cast, suspect_lists) = (Cast::new(4, &SEED), [(); 4].map(|()| SuspectList::default()));
    let member: Place = usual_roll(&cast)[1];
    let is_in_crew = |stalls: bool| {
        let mut stage = Stage::multiplying(&cast);
        (0..4).for_each(|place| stage.sim.set_suspect_list(place, suspect_lists[place].clone()));
        stage.sim.weather.rushing = vec![member];
        stage.rewrite(member, move |_, word| (!stalls).then_some(word));
        assert!(stage.finishes_despite(&[member]));
        stage.wire.plans()[0].crew(&cast.task).contains(&member)
    };
    let [first, second] = [(); 2].map(|()| {
        assert!(is_in_crew(true));
        (0..1000).position(|_| is_in_crew(false)).expect("it is left out for good")
    });
    assert!(first >= 100 && second >= 3 * first, "{first}, {second}");
}
