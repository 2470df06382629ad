//! Opening, and multiplying with its proof.

use ledgerline_committee::note::Purpose;
use ledgerline_lab::sim::Step;
use ledgerline_sharing::{Field, Fp, Prg, Product, Runs, Seed, Shares};

use crate::elements;
use crate::likeness::{Leak, Lens};
use crate::scene::{ADD_ONE, Scene, Seated, Twist, ZERO};
use crate::view::PADS;

/// Opens the inner product of the input's two halves.
const INNER_PRODUCT: Step<Shares, ()> = |input, cx| {
    Box::pin(async move {
        let halves = input.pieces(2);
        let sum = cx.product(Product::inner(&halves[0], &halves[1])).await?;
        cx.open(&sum).await.map(drop)
    })
};

/// One product each, and both are zero.
fn factors() -> [Vec<Fp>; 2] {
    [elements(&[0, 0]), elements(&[0, 41])]
}

/// Both inner products are 12, and their proofs take one round.
fn vectors() -> [Vec<Fp>; 2] {
    [elements(&[0, 3, 0, 4]), elements(&[1, 2, 2, 5])]
}

#[test]
fn opening_a_sum_shows_nothing_of_its_terms() {
    for (n, members) in [(4, Seated::First), (4, Seated::Last), (7, Seated::First)] {
        let scene = Scene::new(n, |input, cx| Box::pin(async move { cx.open(&[input[0] + input[1]]).await.map(drop) }));
        assert_eq!(Scene { members, ..scene }.compare(&[elements(&[0, 9]), elements(&[4, 5])]), Ok(()));
    }
}

/// There are enough values to use every row of the matrix that mixes the crew's dealings.
#[test]
fn random_sharings_hide_whatever_they_are_added_to() {
    for n in [4, 7] {
        let scene = Scene::new(n, |input, cx| {
            Box::pin(async move {
                let masks = cx.random(input.len()).await?;
                cx.open(&(masks + input)).await.map(drop)
            })
        });
        assert_eq!(scene.compare(&[vec![Fp::ZERO; 15], Prg::new(&Seed([1; 32])).elements(15)]), Ok(()));
    }
}

#[test]
fn a_product_and_its_proof_show_nothing_to_one_of_the_crew() {
    assert_eq!(Scene { whole: true, ..Scene::new(4, INNER_PRODUCT) }.compare(&vectors()), Ok(()));
}

#[test]
fn a_product_and_its_proof_show_nothing_outside_the_crew() {
    assert_eq!(Scene { members: Seated::Last, ..Scene::new(4, INNER_PRODUCT) }.compare(&vectors()), Ok(()));
}

#[test]
fn a_product_and_its_proof_show_nothing_to_two_of_seven() {
    assert_eq!(Scene::new(7, INNER_PRODUCT).compare(&factors()), Ok(()));
}

/// The end of a proof is the one place where the view of a product is not affine.
#[test]
fn no_quadratic_equation_in_the_end_of_a_proof_tells_inputs_apart() {
    let lens = Lens { degree: 2, on: &[Purpose::ProofCheck] };
    assert_eq!(Scene { lens, ..Scene::new(4, INNER_PRODUCT) }.compare(&factors()), Ok(()));
}

#[test]
#[ignore = "takes about a minute"]
fn no_quadratic_equation_in_the_whole_view_of_a_product_tells_inputs_apart() {
    let lens = Lens { degree: 2, on: &[Purpose::Products, Purpose::Proof, Purpose::ProofCheck, Purpose::Values] };
    assert_eq!(Scene { lens, ..Scene::new(4, INNER_PRODUCT) }.compare(&factors()), Ok(()));
}

#[test]
fn a_proof_long_enough_for_a_shared_round_shows_nothing() {
    const ROWS: usize = (1 << 17) + 1;
    let mut other = Prg::new(&Seed([1; 32])).elements(2 * ROWS);
    (other[0], other[ROWS]) = (Fp::ONE, Fp::ZERO);
    other[ROWS] = -(0..ROWS).map(|row| other[row] * other[ROWS + row]).sum::<Fp>();
    let scene = Scene::new(4, INNER_PRODUCT);
    assert!(!scene.once(&other).view(false).part(&[Purpose::Folding]).is_empty());
    assert_eq!(scene.compare(&[vec![Fp::ZERO; 2 * ROWS], other]), Ok(()));
}

/// Two layers under one proof, with every kind of run. Nothing is opened, so any two inputs will do.
const LAYERS: Step<Shares, ()> = |input, cx| {
    Box::pin(async move {
        let halves = input.pieces(2);
        let each = cx.times(&halves[0], &halves[1]).await?;
        let ragged = Product::new(vec![&each], vec![&halves[0]], Runs::Ragged(&[2, 0]));
        cx.multiply(&[ragged, Product::cross(vec![&each, &halves[1]], Runs::Whole)]).await.map(drop)
    })
};

#[test]
fn layers_of_products_show_nothing() {
    assert_eq!(Scene::new(4, LAYERS).compare(&vectors()), Ok(()));
}

/// The error passes through a second layer before the check, and then a second attempt works on the same inputs.
#[test]
fn a_wrong_product_teaches_its_dealer_nothing_and_nor_does_the_retry() {
    let lie = &[(Purpose::Products, ADD_ONE)];
    assert_eq!(Scene { lie, ends_in_a_verdict: true, ..Scene::new(4, LAYERS) }.compare(&vectors()), Ok(()));
}

#[test]
fn a_false_proof_with_loaded_blinds_teaches_its_dealer_nothing() {
    let lie = &[(Purpose::Randoms, ZERO), (Purpose::Proof, ADD_ONE)];
    assert_eq!(Scene { lie, ends_in_a_verdict: true, ..Scene::new(4, INNER_PRODUCT) }.compare(&factors()), Ok(()));
}

#[test]
fn handovers_and_verdicts_show_a_false_accuser_nothing() {
    let scene =
        Scene { accusing: true, ends_in_a_verdict: true, members: Seated::Last, ..Scene::new(4, INNER_PRODUCT) };
    assert_eq!(scene.compare(&factors()), Ok(()));
}

#[test]
fn a_witness_learns_nothing_by_demanding_the_parcels_of_others() {
    assert_eq!(Scene { demanding: true, ..Scene::new(4, INNER_PRODUCT) }.compare(&factors()), Ok(()));
}

/// What comes of it if the honest do this to their pads and blinds.
fn with_kits(flaw: Twist) -> Result<(), Leak> {
    Scene { flaw: &[(Purpose::Randoms, flaw)], ..Scene::new(4, INNER_PRODUCT) }.compare(&vectors())
}

#[test]
fn statements_without_pads_are_a_leak() {
    assert_eq!(with_kits(|kit| kit[..PADS].fill(Fp::ZERO)), Err(Leak::Equation(1)));
}

#[test]
fn a_proof_without_blinds_is_a_leak() {
    assert_eq!(with_kits(|kit| kit[PADS..].fill(Fp::ZERO)), Err(Leak::Equation(1)));
}

#[test]
fn one_pair_of_blinds_for_two_dealers_is_a_leak() {
    assert_eq!(with_kits(|kit| kit.copy_within(PADS..PADS + 4, PADS + 4)), Err(Leak::Equation(1)));
}

#[test]
fn one_pad_for_both_halves_of_a_statement_is_a_leak() {
    assert_eq!(with_kits(|kit| kit.copy_within(0..2, 2)), Err(Leak::Equation(1)));
}
