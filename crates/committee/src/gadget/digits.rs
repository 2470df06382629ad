//! Working on the digits of shared integers: splitting, comparing and carrying. All of it is exact.

use ledgerline_sharing::{Fp, Product, Shares};

use super::masks::spell;
use super::{Masks, Place, masks_for};
use crate::{Context, Halt};

/// The most bits that one split takes off. Up to here p is 1 modulo the power of two, which makes a wrap free to undo.
pub const WIDEST_SPLIT: u32 = 32;

/// Splits values below 2^62 into their low `bits` bits and the rest. Spends a mask a value.
pub async fn split(cx: &mut Context, values: &[Fp], bits: u32, masks: &mut Masks) -> Result<[Shares; 2], Halt> {
    assert!((1..=WIDEST_SPLIT).contains(&bits));
    // Doubling brings an odd cut to the edge of a digit.
    let (places, doublings) = (bits.div_ceil(2) as usize, u64::from(bits % 2));
    let masked = masks.hide(cx, &(Shares::from(values) * Fp::new(1 << doublings))).await?;
    let base = 1 << (2 * places);
    let minuends = Shares::from_iter(masked.sums.iter().map(|sum| Fp::new((sum + 1) % base)));
    let difference = minuends - &spell(&masked.digits[..places]);

    let subtraction = masked.subtract(cx, places).await?;
    let borrow = borrow_out(cx, subtraction.borrow.clone(), subtraction.places).await?;
    let low = (difference - &subtraction.borrow + &(borrow * Fp::new(base))) * Fp::HALF.pow(doublings);
    let high = (Shares::from(values) - &low) * Fp::HALF.pow(bits.into());
    Ok([low, high])
}

/// Some neighbouring places of a subtraction.
struct Span {
    generates: Shares,
    propagates: Shares,
}

/// The borrow out of the highest of some places, given the one into the lowest, by merging neighbours level by level.
async fn borrow_out(cx: &mut Context, mut borrow: Shares, places: Vec<Place>) -> Result<Shares, Halt> {
    let span = |Place { differences: [propagates, ..], generates }| Span { generates, propagates };
    let mut spans = Vec::from_iter(places.into_iter().map(span));
    while !spans.is_empty() {
        let (lowest, (pairs, odd)) = (&spans[0], spans[1..].as_chunks::<2>());
        let mut products = vec![Product::each(&lowest.propagates, &borrow)];
        for [low, high] in pairs {
            products.extend([&low.generates, &low.propagates].map(|low| Product::each(&high.propagates, low)));
        }
        let mut made = cx.multiply(&products).await?.into_iter();
        let mut next = || made.next().expect("each product has its outputs");
        borrow = next() + &lowest.generates;
        let mut merged: Vec<_> =
            pairs.iter().map(|[_, high]| Span { generates: next() + &high.generates, propagates: next() }).collect();
        if !odd.is_empty() {
            merged.extend(spans.pop());
        }
        spans = merged;
    }
    Ok(borrow)
}

/// Cuts values below 2^62 into `count` limbs of `width` bits, lowest first; the last takes all that is left.
/// Spends `count - 1` masks a value.
pub async fn limbs(
    cx: &mut Context,
    values: &[Fp],
    width: u32,
    count: usize,
    masks: &mut Masks,
) -> Result<Vec<Shares>, Halt> {
    let mut sums = vec![Shares::zeros(values.len()); count];
    sums[0] = values.into();
    carry(cx, sums, width, masks).await
}

/// Resolves the carries in numbers given as sums of limbs of `width` bits, lowest first, so that every limb but the last
/// is below 2^width. Only then may they be opened. Each sum is below 2^61. Spends a mask for each but the last.
pub async fn carry(
    cx: &mut Context,
    mut sums: Vec<Shares>,
    width: u32,
    masks: &mut Masks,
) -> Result<Vec<Shares>, Halt> {
    for limb in 1..sums.len() {
        let [low, high] = split(cx, &sums[limb - 1], width, masks).await?;
        (sums[limb - 1], sums[limb]) = (low, high + &sums[limb]);
    }
    Ok(sums)
}

/// Shares of whether each value is negative, for values in `-2^bits..2^bits` with `bits` at most 61.
/// One that is not spoils others.
pub async fn is_negative(cx: &mut Context, values: &[Fp], bits: u32, masks: &mut Masks) -> Result<Shares, Halt> {
    assert!(bits <= 61);
    let top = bits.div_ceil(2) as usize;
    let lifted = Shares::constant(Fp::new(1 << (2 * top)), values.len()) + values;
    let mut subtraction = masks.decompose(cx, &[(&lifted, top + 1)]).await?.remove(0);
    let rough = subtraction.rough_shifts().remove(top);
    subtraction.places.pop();
    Ok((rough - &borrow_out(cx, subtraction.borrow, subtraction.places).await?).complement())
}

/// How many masks [`is_negative`] spends on so many values.
pub fn masks_for_signs(count: usize, bits: u32) -> usize {
    masks_for(&[(count, bits.div_ceil(2) as usize + 1)])
}

/// Shares of whether each of `left` is below its `right`, for values below 2^bits.
pub async fn less_than(
    cx: &mut Context,
    left: &[Fp],
    right: &[Fp],
    bits: u32,
    masks: &mut Masks,
) -> Result<Shares, Halt> {
    is_negative(cx, &(Shares::from(left) - right), bits, masks).await
}
