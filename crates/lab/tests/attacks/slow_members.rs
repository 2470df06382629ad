//! Members who are slow, and honest. Time is virtual.

use std::time::Duration;

use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::{Context, Halt, Place, Slowness, SuspectList, transfer};
use ledgerline_lab::sim::{Cast, TIMEOUT};
use ledgerline_sharing::{Fp, Shares};

use crate::stage::{SEED, Stage, usual_roll};

const N: usize = 7;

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
