//! The gadgets that open something on the way to their answer.

use ledgerline_committee::gadget::{self, Masks, OneHot, Rules};
use ledgerline_committee::note::Purpose;
use ledgerline_lab::sim::Step;
use ledgerline_sharing::{Field, Fp, Prg, Product, Seed, Shares};

use crate::elements;
use crate::likeness::{Leak, Lens};
use crate::scene::{Scene, Seated, Twist, ZERO, load_dice};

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

/// With r² open, as r⁴ is for a random digit, x·r gives away x². No linear equation says so.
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

/// A random digit is which of four roots r is, which no equation of low degree in the view would give away. So here the root is
/// the secret: the crew's dice are loaded to give r in one scene, and each other root in another.
fn roots_are_alike(run: Step<Shares, ()>) -> Result<(), Leak> {
    const I: Fp = Fp::new(1 << 48);
    let scene = Scene { lie: &[(Purpose::Randoms, ZERO)], ..Scene::new(4, run) };
    let first = Scene { flaw: &[(Purpose::Randoms, |dice| load_dice(dice, Fp::HALF))], ..scene };
    let others: [Twist; 3] = [
        |dice| load_dice(dice, -Fp::HALF),
        |dice| load_dice(dice, I * Fp::HALF),
        |dice| load_dice(dice, -I * Fp::HALF),
    ];
    let compare =
        |other| first.compare_with(&Scene { flaw: &[(Purpose::Randoms, other)], ..scene }, &Default::default());
    others.into_iter().try_for_each(compare)
}

#[test]
fn making_a_random_digit_does_not_show_which_it_is() {
    assert_eq!(roots_are_alike(|_, cx| Box::pin(async { gadget::random_digits(cx, 1).await.map(drop) })), Ok(()));
}

#[test]
fn a_fourth_power_that_kings_state_does_not_show_which_root_it_has() {
    let alike = roots_are_alike(|_, cx| {
        Box::pin(async {
            let root = cx.random(1).await?;
            let square = cx.times(&root, &root).await?;
            cx.open_products(&[Product::each(&square, &square)]).await.map(drop)
        })
    });
    assert_eq!(alike, Ok(()));
}

#[test]
fn an_opened_root_is_a_leak() {
    let leak = roots_are_alike(|_, cx| {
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
            let digits = OneHot([0, 1, 2].map(|value| input[4 + 32 * value..][..32].into()));
            let mut masks = Masks::from_digits(cx, digits.pieces(32)).await?;
            gadget::less_than(cx, &input[..2], &input[2..4], 2, &mut masks).await.map(drop)
        })
    });
    // Two pairs share the mask. Only the second subtraction borrows, and the masks differ in every digit, and in their threes.
    let masked = |left: [u64; 2], right: [u64; 2]| {
        let mask = (1 << 63) + 1 + (right[0] + 16 * right[1]) - (left[0] + 16 * left[1]);
        let digits = (1..4).flat_map(|value| (0..32).map(move |place| u64::from(mask >> (2 * place) & 3 == value)));
        elements(&Vec::from_iter(left.into_iter().chain(right).chain(digits)))
    };
    assert_eq!(scene.compare(&[masked([0, 0], [0, 0]), masked([3, 2], [1, 0])]), Ok(()));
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
            let digit = gadget::random_digits(cx, 1).await?.values();
            cx.open(&[values[0] + digit[0]]).await.map(drop)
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
