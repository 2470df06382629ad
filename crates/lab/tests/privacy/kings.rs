//! Products through kings, and the inquest.
//!
//! The corrupt come first in the crew, so they pick every seed that they know. A batch's name is a challenge, so with their
//! coins and the challenges held still their veils are constants, and cannot pass for noise.

use ledgerline_committee::note::Purpose;
use ledgerline_lab::sim::Step;
use ledgerline_sharing::{Field, Fp, Product, Shares};

use crate::elements;
use crate::likeness::Leak;
use crate::scene::{ADD_ONE, Scene, Twist, ZERO, fixed_weight, load_dice};
use crate::view::PADS;

/// Multiplies the input's two halves. Nothing is opened, so any two inputs will do.
const BATCH: Step<Shares, ()> = |input, cx| {
    Box::pin(async move {
        let halves = input.pieces(2);
        cx.multiply_through_kings(&[Product::each(&halves[0], &halves[1])]).await.map(drop)
    })
};

/// Two batches under one proof and one set of seeds. An error in the first is a factor of the second.
const LAYERS: Step<Shares, ()> = |input, cx| {
    Box::pin(async move {
        let halves = input.pieces(2);
        let first = cx.multiply_through_kings(&[Product::each(&halves[0], &halves[1])]).await?;
        cx.multiply_through_kings(&[Product::each(&first[0], &halves[1])]).await.map(drop)
    })
};

/// So many products each.
fn factors(products: usize) -> [Vec<Fp>; 2] {
    [vec![Fp::ZERO; 2 * products], elements(&[2, 3, 5, 7, 11, 13, 17, 19][..2 * products])]
}

#[test]
fn a_king_learns_nothing_from_its_tributes_or_from_the_sums() {
    assert_eq!(Scene::new(4, BATCH).compare(&factors(3)), Ok(()));
}

#[test]
fn two_kings_of_seven_learn_nothing() {
    assert_eq!(Scene::new(7, BATCH).compare(&factors(1)), Ok(()));
}

/// Whether the corrupt learn anything from a lie, the inquest that names them after so many openings, and the retry.
fn after_an_inquest(run: Step<Shares, ()>, lie: &[(Purpose, Twist)], openings: usize) -> Result<(), Leak> {
    let (scene, inputs) = (Scene { lie, ends_in_a_verdict: true, ..Scene::new(4, run) }, factors(1));
    let rehearsal = scene.once(&inputs[1]);
    assert_eq!(rehearsal.opened(Purpose::Finding).len(), 1);
    assert_eq!(rehearsal.opened(Purpose::Discrepancies).len(), openings);
    scene.compare(&inputs)
}

/// The error meets a secret in the second batch, and then every tribute of the first is disclosed.
#[test]
fn a_wrong_sum_teaches_its_king_nothing() {
    assert_eq!(after_an_inquest(LAYERS, &[(Purpose::Sums, ADD_ONE)], 0), Ok(()));
}

#[test]
fn a_wrong_tribute_teaches_nothing_though_all_tributes_are_disclosed_and_the_veils_compared() {
    assert_eq!(after_an_inquest(LAYERS, &[(Purpose::Tributes, ADD_ONE)], 1), Ok(()));
}

/// The liar moves the weight of its error onto its veil with the next of the crew. Challenge 0 is the batch's name.
#[test]
fn lifting_a_veil_shows_nothing() {
    const COVER_UP: Twist = |veils| {
        let weight = fixed_weight(1);
        (veils[2], veils[3]) = (veils[2] + weight.re, veils[3] + weight.im);
    };
    assert_eq!(after_an_inquest(BATCH, &[(Purpose::Tributes, ADD_ONE), (Purpose::Fingerprints, COVER_UP)], 2), Ok(()));
}

/// What comes of it if the honest do this.
fn with(flaw: (Purpose, Twist)) -> Result<(), Leak> {
    Scene { flaw: &[flaw], ..Scene::new(4, BATCH) }.compare(&factors(3))
}

#[test]
fn tributes_without_veils_between_the_honest_are_a_leak() {
    assert_eq!(with((Purpose::Seeds, ZERO)), Err(Leak::Equation(1)));
}

#[test]
fn sums_without_a_random_sharing_are_a_leak() {
    assert_eq!(with((Purpose::Randoms, |randoms| load_dice(randoms, Fp::ZERO))), Err(Leak::Equation(1)));
}

#[test]
fn one_random_sharing_for_two_outputs_is_a_leak() {
    const TWICE: Twist = |randoms| {
        if randoms.len() < PADS {
            randoms[1] = randoms[0];
        }
    };
    assert_eq!(with((Purpose::Randoms, TWICE)), Err(Leak::Equation(1)));
}
