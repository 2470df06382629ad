//! Products through kings, and the inquest.
//!
//! The corrupt are kings when they come first in the crew, and it is a king whose pieces depend on the data.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_committee::note::Purpose;
use ledgerline_lab::sim::Step;
use ledgerline_sharing::packing::SEED;
use ledgerline_sharing::{Field, Fp, Product, Shares};

use crate::elements;
use crate::likeness::Leak;
use crate::scene::{ADD_ONE, Scene, Twist, ZERO, fixed_weight};

/// Multiplies the input's two halves. Nothing is opened, so any two inputs will do.
const BATCH: Step<Shares, ()> = |input, cx| {
    Box::pin(async move {
        let halves = input.pieces(2);
        cx.multiply_through_kings(&[Product::each(&halves[0], &halves[1])]).await.map(drop)
    })
};

/// Two batches under one proof. An error in the first is a factor of the second.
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
fn a_king_learns_nothing_from_its_pieces_or_from_the_sums() {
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

/// The error meets a secret in the second batch.
#[test]
fn a_wrong_sum_teaches_its_king_nothing() {
    assert_eq!(after_an_inquest(LAYERS, &[(Purpose::Sums, ADD_ONE)], 1), Ok(()));
}

#[test]
fn a_wrong_piece_teaches_nothing_though_all_accounts_are_compared() {
    assert_eq!(after_an_inquest(LAYERS, &[(Purpose::Pieces, ADD_ONE)], 1), Ok(()));
}

/// The liar, who is the first king, says that its error came in a piece from the next of the crew, and has to show that.
#[test]
fn showing_a_piece_shows_nothing() {
    const COVER_UP: Twist = |account| {
        static IS_RECEIVER: AtomicBool = AtomicBool::new(false);
        // It accounts for what it sent, and then for what it got.
        if IS_RECEIVER.fetch_xor(true, Relaxed) {
            let weight = fixed_weight(0);
            (account[2], account[3]) = (account[2] + weight.re, account[3] + weight.im);
        }
    };
    assert_eq!(after_an_inquest(BATCH, &[(Purpose::Sums, ADD_ONE), (Purpose::Fingerprints, COVER_UP)], 2), Ok(()));
}

/// What comes of it if the honest do this to their seeds.
fn with(n: usize, flaw: Twist) -> Result<(), Leak> {
    Scene { flaw: &[(Purpose::Seeds, flaw)], ..Scene::new(n, BATCH) }.compare(&factors(n / 3 + 1))
}

#[test]
fn pieces_without_streams_are_a_leak() {
    assert_eq!(with(4, ZERO), Err(Leak::Equation(1)));
}

#[test]
fn one_stream_for_two_maskers_is_a_leak() {
    assert_eq!(with(7, |seeds| seeds.copy_within(3 * SEED..4 * SEED, 4 * SEED)), Err(Leak::Equation(1)));
}
