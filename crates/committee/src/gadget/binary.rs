//! All the binary digits of shared integers. This is the door to the general path: with digits, anything is a circuit.

use ledgerline_sharing::{Fp, Product, Runs, Shares};

use super::{Masks, WIDEST_SPLIT};
use crate::{Context, Halt};

/// The most digits that a value may have.
pub const MOST_DIGITS: u32 = 62;

/// Shares the binary digits of values below 2^62, lowest first. Place `i` is wanted of the first `wanted[i]` values only,
/// and no place of more values than the one below it. Spends a mask a value, and about three products a digit.
///
/// As in [`split`](super::split), the value is `(c + 1) - r - (1 - wrap) - 2^32·wrap` modulo 2^64. Once every place's
/// borrow is known, its digit is linear.
pub async fn binary_digits(
    cx: &mut Context,
    values: &[Fp],
    wanted: &[usize],
    masks: &mut Masks,
) -> Result<Vec<Shares>, Halt> {
    assert!(wanted.len() <= MOST_DIGITS as usize && wanted.is_sorted_by(|low, high| low >= high));
    let masked = masks.hide(cx, values).await?;
    let wrap = masked.wrap();
    let mask = |place: usize| &masked.bits[place][..wanted[place]];
    let high =
        Vec::from_iter((WIDEST_SPLIT as usize..wanted.len()).map(|at| Product::each(&wrap[..wanted[at]], mask(at))));
    let mut wrapped_masks = if high.is_empty() { Vec::new() } else { cx.multiply(&high).await? }.into_iter();

    let (mut differences, mut borrows, mut passes) = (Vec::new(), vec![wrap.complement()], vec![Shares::default()]);
    for (place, &len) in wanted.iter().enumerate() {
        let digit = |less: u64| {
            Vec::from_iter(masked.sums[..len].iter().map(|sum| Fp::new((sum + 1).wrapping_sub(less) >> place & 1)))
        };
        // The minuend's digit, and its product with the mask's.
        let (mut minuend, mut both) = (Shares::from(digit(0)), Shares::from(mask(place)).times(&digit(0)));
        if place >= WIDEST_SPLIT as usize {
            let change = Shares::from(digit(1 << WIDEST_SPLIT)) - &minuend;
            minuend = minuend + &change.times(&wrap[..len]);
            both = both + &wrapped_masks.next().expect("each high place has one").times(&change);
        }
        passes.push((both.clone() + &both + &minuend.complement()) - mask(place));
        borrows.push(Shares::from(mask(place)) - &both);
        differences.push(minuend - mask(place));
    }
    propagate(cx, &mut borrows, &mut passes).await?;
    let digit = |(difference, borrows): (Shares, &[Shares])| {
        difference - &borrows[0][..borrows[1].len()] + &(borrows[1].clone() * Fp::new(2))
    };
    Ok(differences.into_iter().zip(borrows.windows(2)).map(digit).collect())
}

/// Turns what each place borrows on its own account into what it borrows in all, after Brent and Kung: up a tree of
/// doubling spans, and down again to fill the gaps.
async fn propagate(cx: &mut Context, borrows: &mut [Shares], passes: &mut [Shares]) -> Result<(), Halt> {
    let strides = (0..borrows.len().ilog2()).map(|level| 1usize << level);
    let levels =
        strides.clone().map(|stride| (stride, 2 * stride)).chain(strides.rev().map(|stride| (stride, 3 * stride)));
    for (stride, first) in Vec::from_iter(levels) {
        let places = Vec::from_iter((first - 1..borrows.len()).step_by(2 * stride));
        // A span that reaches the bottom has nothing to pass on.
        let is_open = |at: usize| first == 2 * stride && at >= first;
        let mut products = Vec::new();
        for &at in &places {
            let below = [&borrows[at - stride]].into_iter().chain(is_open(at).then(|| &passes[at - stride]));
            products.push(Product::new(
                vec![&passes[at]],
                below.map(|it| &it[..passes[at].len()]).collect(),
                Runs::Each,
            ));
        }
        let made = if products.is_empty() { Vec::new() } else { cx.multiply(&products).await? };
        for (at, made) in places.into_iter().zip(made) {
            let (borrowed, passed) = made.split_at(borrows[at].len());
            (borrows[at], passes[at]) = (
                Shares::from(borrowed) + &borrows[at],
                if is_open(at) { passed.into() } else { std::mem::take(&mut passes[at]) },
            );
        }
    }
    Ok(())
}
