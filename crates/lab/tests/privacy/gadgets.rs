//! The gadgets that open something on the way to their answer.

use ledgerline_committee::gadget::{self, Masks, Rules};
use ledgerline_committee::note::Purpose;
use ledgerline_lab::sim::Step;
use ledgerline_sharing::{Field, Fp, Prg, Seed, Shares};

use crate::elements;
use crate::likeness::{Leak, Lens};
use crate::scene::{Scene, Seated, ZERO, load_dice};

const ZERO_TEST: Step<Shares, ()> = |values, cx| Box::pin(async { gadget::open_is_zero(cx, values).await.map(drop) });

fn nonzero_pairs() -> [Vec<Fp>; 2] {
    [elements(&[1, 1]), elements(&[7, 1 << 50])]
}

#[test]
fn a_zero_test_shows_nothing_more_even_with_loaded_dice() {
    let scene = Scene { lie: &[(Purpose::Randoms, ZERO)], lens: Lens::CUBIC_IN_OPENINGS, ..Scene::new(4, ZERO_TEST) };
    assert_eq!(scene.compare(&nonzero_pairs()), Ok(()));
}

#[test]
fn a_zero_test_shows_nothing_more_to_two_of_seven() {
    let scene = Scene { lens: Lens::CUBIC_IN_OPENINGS, ..Scene::new(7, ZERO_TEST) };
    assert_eq!(scene.compare(&[elements(&[1]), elements(&[7])]), Ok(()));
}

#[test]
fn one_blind_for_two_zero_tests_is_a_leak() {
    let scene = Scene::new(4, |values, cx| {
        Box::pin(async move {
            let blind = cx.random(1).await?[0];
            let blinded = cx.times(values, &[blind; 2]).await?;
            cx.open(&blinded).await.map(drop)
        })
    });
    assert_eq!(scene.compare(&nonzero_pairs()), Err(Leak::Equation(1)));
}

/// With r² open, as it is for a random bit, x·r gives away x². No linear equation says so.
#[test]
fn a_blind_whose_square_was_opened_is_a_leak_that_only_a_lens_finds() {
    let scene = Scene::new(4, |values, cx| {
        Box::pin(async move {
            let blind = cx.random(1).await?[0];
            let blinded = cx.times(&[values[0], blind], &[blind; 2]).await?;
            cx.open(&blinded).await.map(drop)
        })
    });
    assert_eq!(scene.compare(&nonzero_pairs()), Ok(()));
    assert_eq!(Scene { lens: Lens::CUBIC_IN_OPENINGS, ..scene }.compare(&nonzero_pairs()), Err(Leak::Equation(3)));
}

#[test]
fn validating_an_upload_shows_nothing_of_it() {
    let scene = Scene::new(4, |rows, cx| {
        Box::pin(async move {
            let one_hot = vec![(1, Fp::ONE), (2, Fp::ONE), (0, -Fp::ONE)];
            let products = vec![[vec![(1, Fp::ONE)], vec![(3, Fp::ONE)], Vec::new()]];
            let rules = Rules { width: 4, present: 0, zeros: vec![one_hot], products };
            assert_eq!(gadget::validate(cx, &[vec![(&rules, rows)]]).await?, [true]);
            Ok(())
        })
    });
    assert_eq!(scene.compare(&[elements(&[0, 0, 0, 0]), elements(&[1, 0, 1, 1])]), Ok(()));
}

/// The power sums for a threshold of three, of two cells in which each driver has so many rows.
fn power_sums(cells: [&[u64]; 2]) -> Vec<Fp> {
    let points = Prg::new(&Seed([4; 32])).elements(8);
    let sum = |power, rows: &[u64]| rows.iter().zip(&points).map(|(&rows, x)| Fp::new(rows) * x.pow(power)).sum::<Fp>();
    (0..gadget::power_sums_needed(3) as u64).flat_map(|power| cells.map(|rows| sum(power, rows))).collect()
}

#[test]
fn the_driver_test_shows_neither_how_few_nor_how_many() {
    let scene = Scene::new(4, |sums, cx| {
        Box::pin(async move {
            assert_eq!(gadget::enough_drivers(cx, &sums.pieces(5)).await?, [false, true]);
            Ok(())
        })
    });
    let scene = Scene { lens: Lens { degree: 2, on: &[Purpose::Values] }, members: Seated::Last, ..scene };
    assert_eq!(scene.compare(&[power_sums([&[], &[1, 1, 1]]), power_sums([&[40, 3], &[9, 1, 200, 4, 4]])]), Ok(()));
}

/// A random bit is the sign of a root, which no equation of low degree in the view would give away. So here the root is
/// the secret: the crew's dice are loaded to give r in one scene and -r in the other.
fn signs_are_alike(run: Step<Shares, ()>) -> Result<(), Leak> {
    let scene = Scene { lie: &[(Purpose::Randoms, ZERO)], ..Scene::new(4, run) };
    let plus = Scene { flaw: &[(Purpose::Randoms, |dice| load_dice(dice, Fp::HALF))], ..scene };
    let minus = Scene { flaw: &[(Purpose::Randoms, |dice| load_dice(dice, -Fp::HALF))], ..scene };
    plus.compare_with(&minus, &Default::default())
}

#[test]
fn making_a_random_bit_does_not_show_which_it_is() {
    assert_eq!(signs_are_alike(|_, cx| Box::pin(async { gadget::random_bits(cx, 1).await.map(drop) })), Ok(()));
}

#[test]
fn a_square_that_kings_state_does_not_show_which_root_it_has() {
    assert_eq!(signs_are_alike(|_, cx| Box::pin(async { cx.random_with_squares(1).await.map(drop) })), Ok(()));
}

#[test]
fn an_opened_root_is_a_leak() {
    let leak = signs_are_alike(|_, cx| {
        Box::pin(async move {
            let root = cx.random(1).await?;
            cx.open(&root).await.map(drop)
        })
    });
    assert_eq!(leak, Err(Leak::Equation(1)));
}

/// Given that masks are uniform and unseen, the opened sum is as likely for one pair as for another. So each pair comes
/// with the mask that gives one and the same sum, which makes all that follows affine.
#[test]
fn a_comparison_shows_nothing_beyond_its_masked_sum() {
    let scene = Scene::new(4, |input, cx| {
        Box::pin(async move {
            let mut masks = Masks::from_bits(cx, Shares::from(&input[2..]).pieces(64)).await?;
            gadget::less_than(cx, &input[..1], &input[1..2], 2, &mut masks).await.map(drop)
        })
    });
    // Only the second subtraction borrows, and the masks differ in every bit but one.
    let masked = |left: u64, right: u64| {
        let mask = (1 << 63) + 1 + right - left;
        elements(&Vec::from_iter([left, right].into_iter().chain((0..64).map(|place| mask >> place & 1))))
    };
    assert_eq!(scene.compare(&[masked(0, 0), masked(3, 1)]), Ok(()));
}

#[test]
#[ignore = "takes about half a minute, and the two tests above say more"]
fn a_comparison_from_end_to_end_shows_nothing_but_its_answer() {
    let scene = Scene::new(4, |pair, cx| {
        Box::pin(async move {
            let mut masks = Masks::new(cx, 1).await?;
            let less = gadget::less_than(cx, &pair[..1], &pair[1..], 2, &mut masks).await?;
            cx.open(&less).await.map(drop)
        })
    });
    assert_eq!(scene.compare(&[elements(&[0, 0]), elements(&[3, 1])]), Ok(()));
}

#[test]
fn one_mask_for_two_values_is_a_leak() {
    let scene = Scene::new(4, |values, cx| {
        Box::pin(async move {
            let mask = cx.random(1).await?[0];
            cx.open(&[values[0] + mask, values[1] + mask]).await.map(drop)
        })
    });
    assert_eq!(scene.compare(&nonzero_pairs()), Err(Leak::Equation(1)));
}

#[test]
fn a_mask_of_two_bits_is_a_leak_that_no_linear_equation_shows() {
    let scene = Scene::new(4, |values, cx| {
        Box::pin(async move {
            let bits = gadget::random_bits(cx, 2).await?;
            cx.open(&[values[0] + bits[0] + bits[1] + bits[1]]).await.map(drop)
        })
    });
    assert_eq!(scene.compare(&nonzero_pairs()), Err(Leak::Narrow));
}

#[test]
fn work_that_depends_on_a_secret_is_a_leak() {
    let scene = Scene::new(4, |values, cx| {
        Box::pin(async move {
            let equal = gadget::open_is_zero(cx, &[values[0] - values[1]]).await?[0];
            cx.random(if equal { 2 } else { 4 }).await.map(drop)
        })
    });
    assert_eq!(scene.compare(&nonzero_pairs()), Err(Leak::Traffic));
}
