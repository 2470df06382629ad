//! Masks are uniform over the field, and exact in the events that chance brings only every few days, or that a liar brings.

use ledgerline_committee::gadget::{self, DIGITS, Masks, OneHot, capacity};
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Context, Halt, Offence};
use ledgerline_lab::sim::{Cast, calmly};
use ledgerline_sharing::{Field, Fp, Prg, Shares};

use crate::schemer::{err, lie, scheme};
use crate::stage::{SEED, Stage, usual_roll};

const P: u64 = Fp::MODULUS;

/// The one-hot digits of some masks, as [`planted`] reads them.
fn spelt(masks: &[u64]) -> Vec<Fp> {
    let has = |value, place| masks.iter().map(move |mask| Fp::from(mask >> (2 * place) & 3 == value));
    (1..4).flat_map(|value| (0..DIGITS).flat_map(move |place| has(value, place))).collect()
}

async fn planted(cx: &mut Context, spelt: &Shares) -> Result<Masks, Halt> {
    let columns = spelt.pieces(3).try_into().ok().unwrap();
    Masks::from_digits(cx, OneHot(columns).pieces(DIGITS)).await
}

fn reconstructed(cast: &Cast, outputs: Vec<Shares>) -> Vec<Fp> {
    cast.reconstruct(&Vec::from_iter(outputs.into_iter().enumerate())).unwrap()
}

/// A mask whose digits spell p + 5 hides like 5, which makes small masks likelier and a test of its digits wrong.
#[test]
fn digits_that_spell_p_or_more_make_no_mask_and_others_take_their_place() {
    let cast = Cast::new(4, &SEED);
    let digits = spelt(&[P - 2, P, P + 5, 5, P - 1, u64::MAX]);
    let outputs = calmly(&cast, cast.share(&digits, &mut Prg::new(&SEED)), |digits, cx| {
        Box::pin(async move {
            assert_eq!(planted(cx, digits).await?.hide(cx, &[Fp::ZERO; 2]).await?.sums, [P - 2, 5]);
            let mut masks = planted(cx, digits).await?;
            assert_eq!(masks.len(), 2);
            gadget::is_zero(cx, &Shares::zeros(6), &mut masks).await
        })
    });
    assert_eq!(reconstructed(&cast, outputs), [Fp::ONE; 6]);
}

/// Each mask is picked for its sum: one that has wrapped or all but, is under 2^32, or has a run of zeros or of threes.
#[test]
fn numbers_that_share_a_mask_are_exact_whatever_its_sum() {
    let (cast, mut coins) = (Cast::new(4, &SEED), Prg::new(&SEED));
    for digits in [1, 2, 3, 5, 8, 10, 11, 16, 17, 31, 32] {
        let edges = (32..64).flat_map(|place| [(1 << place) - 2, (1 << place) - 1, 1 << place]);
        let sums = Vec::from_iter(edges.chain([0, 1, 77, P - 1, P - 2, (3 << 62) - 1, 3 << 62])).repeat(3);
        let (most, count) = (capacity(digits) - 1, sums.len());
        let draw = |_| [0, most, most, coins.below(most + 1)][coins.below(4) as usize];
        let numbers = Vec::from_iter((0..DIGITS / digits * count).map(draw));
        let mask = |at: usize| {
            let packed: u64 = numbers[at..].iter().step_by(count).zip(0..).map(|(x, k)| x << (2 * digits * k)).sum();
            (Fp::new(sums[at]) - Fp::new(packed)).value().min(P - 2)
        };
        let [masks, shares] =
            [spelt(&Vec::from_iter((0..count).map(mask))), numbers.iter().map(|&x| Fp::new(x)).collect()]
                .map(|secrets| cast.share(&secrets, &mut coins));
        let inputs = masks.into_iter().zip(shares).map(|(masks, shares)| (masks, shares, digits)).collect();
        let outputs = calmly(&cast, inputs, |(masks, numbers, digits), cx| {
            Box::pin(async move {
                let mut masks = planted(cx, masks).await?;
                let subtraction = masks.decompose(cx, &[(numbers, *digits)]).await?.remove(0);
                assert!(masks.is_empty());
                let shifts = subtraction.rough_shifts();
                let places = subtraction.places.iter().zip(&shifts);
                let columns =
                    places.flat_map(|(place, shift)| place.differences.iter().chain([&place.generates, shift]));
                Ok(Shares::concat([&subtraction.borrow].into_iter().chain(columns)))
            })
        });
        let found = reconstructed(&cast, outputs);
        for (row, number) in numbers.iter().enumerate() {
            let own = Vec::from_iter(found[row..].iter().step_by(numbers.len()).map(|it| it.value()));
            let mut borrow = own[0];
            for (place, &[zero, one, two, generates, shift]) in own[1..].as_chunks().0.iter().enumerate() {
                let rough = (number >> (2 * place)) + borrow;
                assert_eq!((shift, [zero, one, two]), (rough, [0, 1, 2].map(|it| u64::from(rough % 4 == it))));
                borrow = generates + zero * borrow;
            }
        }
    }
}

/// Zero has no digit. Only the whole crew could load the dice so.
#[test]
fn a_random_element_that_is_zero_makes_no_digit_and_its_mask_is_made_again() {
    let cast = Cast::new(4, &SEED);
    let mut stage = Stage::new(&cast, &[0, 1, 0].map(Fp::new), |values, cx| {
        Box::pin(async move {
            let mut masks = Masks::new(cx, values.len()).await?;
            let are_zero = gadget::is_zero(cx, values, &mut masks).await?;
            Ok(cx.open(&are_zero).await?.into())
        })
    });
    for place in 0..4 {
        scheme(&mut stage, place, vec![lie(Purpose::Randoms, 0, |_, dice| dice[7] = Fp::ZERO)]);
    }
    assert!(stage.finishes_despite(&[]));
    let opened = stage.wire.opened(Purpose::Values);
    assert_eq!(opened[0].iter().filter(|&&power| power == Fp::ZERO).count(), 2);
    assert_eq!((opened[1].len(), &opened[opened.len() - 1][..]), (DIGITS, &[1, 0, 1].map(Fp::new)[..]));
}

/// With this many, the fourth powers, the test of range and the masked sums are all stated.
const MANY: i64 = 4096;

#[test]
fn a_lie_anywhere_in_making_or_spending_masks_names_the_liar_and_changes_no_sign() {
    let cast = Cast::new(4, &SEED);
    let values = Vec::from_iter((-MANY..MANY).map(|it| Fp::signed(it * 100)));
    // Squares, cubes, fourth powers, the test of range, the masked sums, and the wraps.
    let pieces = (0..6).map(|batch| (Purpose::Pieces, batch));
    let sums = (0..3).flat_map(|batch| [(Purpose::Sums, batch), (Purpose::PublicSums, batch)]);
    for (at, (purpose, batch)) in pieces.chain(sums).enumerate() {
        let mut stage = Stage::new(&cast, &values, |values, cx| {
            Box::pin(async move {
                let mut masks = Masks::new(cx, 0).await?;
                let signs = gadget::is_negative(cx, values, 20, &mut masks).await?;
                let counts = Shares::from_iter(signs.chunks(MANY as usize).map(|half| half.iter().copied().sum()));
                assert_eq!(cx.open(&counts).await?, [MANY, 0].map(Fp::signed));
                Ok(counts)
            })
        });
        let liar = usual_roll(&cast)[at % 3];
        scheme(&mut stage, liar, vec![err(purpose, batch)]);
        assert!(stage.finishes_despite(&[liar]));
        assert_eq!(stage.named(), [(liar, Offence::WrongProduct)], "{purpose:?} {batch}");
    }
}
