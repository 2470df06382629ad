//! Products through kings, and their accounts.
//!
//! The corrupt are kings when they come first in the crew, and it is a king whose pieces depend on the data.

use ledgerline_committee::note::Purpose;
use ledgerline_lab::sim::Step;
use ledgerline_sharing::packing::SEED;
use ledgerline_sharing::{Field, Fp, Product, Shares};

use crate::elements;
use crate::likeness::Leak;
use crate::scene::{ADD_ONE, Scene, Seated, Twist, ZERO};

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
    assert_eq!(Scene::new(7, BATCH).compare(&factors(3)), Ok(()));
}

#[test]
fn maskers_learn_nothing_with_kings_or_without() {
    for (n, corrupt) in [(4, &[2][..]), (7, &[2, 3])] {
        assert_eq!(Scene { members: Seated::At(corrupt), ..Scene::new(n, BATCH) }.compare(&factors(3)), Ok(()));
    }
}

/// Whether the corrupt learn anything from a lie, the verdict that shows so many pieces, and the retry.
fn after_an_inquest(run: Step<Shares, ()>, lie: &[(Purpose, Twist)], shown: usize) -> Result<(), Leak> {
    let (scene, inputs) = (Scene { lie, ends_in_a_verdict: true, ..Scene::new(4, run) }, factors(1));
    assert_eq!(scene.once(&inputs[1]).pieces_shown(), shown);
    scene.compare(&inputs)
}

/// The error meets a secret in the second batch.
#[test]
fn a_wrong_sum_teaches_its_king_nothing() {
    assert_eq!(after_an_inquest(LAYERS, &[(Purpose::Sums, ADD_ONE)], 0), Ok(()));
}

#[test]
fn a_wrong_piece_teaches_nothing_though_all_accounts_are_compared() {
    assert_eq!(after_an_inquest(LAYERS, &[(Purpose::Pieces, ADD_ONE)], 0), Ok(()));
}

/// The second king errs, and gives a false account of its piece for the first, who shows that.
const COVER_UP: &[(Purpose, Twist)] = &[(Purpose::Pieces, ADD_ONE), (Purpose::Accounts, ADD_ONE)];

#[test]
fn showing_a_piece_shows_nothing() {
    assert_eq!(covering_up(4, &[1]), Ok(()));
}

fn covering_up(n: usize, corrupt: &'static [usize]) -> Result<(), Leak> {
    let scene = Scene { members: Seated::At(corrupt), liar: Some(1), ..Scene::new(n, BATCH) };
    let scene = Scene { lie: COVER_UP, ends_in_a_verdict: true, ..scene };
    assert_eq!(scene.once(&factors(1)[1]).pieces_shown(), 1);
    scene.compare(&factors(1))
}

#[test]
#[ignore = "takes a minute"]
fn showing_a_piece_shows_nothing_to_its_king_and_a_masker() {
    assert_eq!(covering_up(7, &[1, 4]), Ok(()));
}

/// It is all that maskers lack.
#[test]
fn showing_maskers_a_piece_between_two_others_is_a_leak() {
    assert_eq!(covering_up(4, &[2]), Err(Leak::Equation(1)));
}

/// What comes of it if the honest do this to their seeds.
fn with(n: usize, corrupt: &'static [usize], flaw: Twist) -> Result<(), Leak> {
    let scene = Scene { members: Seated::At(corrupt), ..Scene::new(n, BATCH) };
    Scene { flaw: &[(Purpose::Seeds, flaw)], ..scene }.compare(&factors(n / 3 + 1))
}

/// In a committee of seven.
pub const ONE_STREAM: Twist = |seeds| seeds.copy_within(3 * SEED..4 * SEED, 4 * SEED);

#[test]
fn pieces_without_streams_are_a_leak() {
    assert_eq!(with(4, &[0], ZERO), Err(Leak::Equation(1)));
}

/// An account of a king's piece is then an equation in what the maskers lack.
#[test]
fn accounts_without_pads_are_a_leak() {
    assert_eq!(with(4, &[2], |seeds| seeds[..2 * SEED].fill(Fp::ZERO)), Err(Leak::Equation(1)));
}

#[test]
fn one_stream_for_two_maskers_is_a_leak() {
    assert_eq!(with(7, &[0, 1], ONE_STREAM), Err(Leak::Equation(1)));
    assert_eq!(with(7, &[2, 3], ONE_STREAM), Err(Leak::Equation(1)));
}
