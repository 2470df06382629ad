//! Working on the binary digits of shared integers: splitting, comparing and carrying. All of it is exact.

use ledgerline_sharing::{Fp, Product, Shares};

use super::Masks;
use super::masks::spell;
use crate::{Context, Halt};

/// The most bits that one split takes off. Up to here p is 1 modulo the power of two, which makes a wrap cheap to undo.
pub const WIDEST_SPLIT: u32 = 32;

/// Splits values below 2^62 into their low `bits` bits and the rest. Spends a mask a value.
///
/// With mask r and opened sum c, the value is `c - r + p·wrap`. The sum wrapped just if r has its top bit and c has not,
/// which is linear in r's digits. So the low bits are those of `(c + 1) - r - (1 - wrap)`: one subtraction, whose borrow
/// takes a tree of products.
pub async fn split(cx: &mut Context, values: &[Fp], bits: u32, masks: &mut Masks) -> Result<[Shares; 2], Halt> {
    assert!((1..=WIDEST_SPLIT).contains(&bits));
    let (masked, places) = (masks.hide(cx, values).await?, bits as usize);
    let borrow_in = masked.wrap(0..values.len()).complement();
    let minuends: Vec<_> = masked.sums.iter().map(|sum| (sum + 1) % (1 << bits)).collect();

    let digit = |place: usize| {
        let clear: Vec<_> = minuends.iter().map(|minuend| Fp::from(minuend >> place & 1 == 0)).collect();
        Span { borrows: masked.bits[place].times(&clear), passes: masked.matches(place, &minuends) }
    };
    let borrow = borrow_out(cx, borrow_in.clone(), (0..places).map(digit).collect()).await?;

    let (base, minuends) = (Fp::new(1 << bits), Shares::from_iter(minuends.into_iter().map(Fp::new)));
    let low = minuends - &spell(&masked.bits[..places]) - &borrow_in + &(borrow * base);
    let high = (Shares::from(values) - &low) * Fp::HALF.pow(bits.into());
    Ok([low, high])
}

/// Some neighbouring digits of a subtraction.
struct Span {
    /// Whether they borrow from above on their own account.
    borrows: Shares,
    /// Whether they pass on a borrow from below.
    passes: Shares,
}

/// The borrow out of the highest of `spans`, given the one into the lowest, by merging neighbours level by level.
async fn borrow_out(cx: &mut Context, mut borrow: Shares, mut spans: Vec<Span>) -> Result<Shares, Halt> {
    while !spans.is_empty() {
        let (lowest, (pairs, odd)) = (&spans[0], spans[1..].as_chunks::<2>());
        let mut products = vec![Product::each(&lowest.passes, &borrow)];
        for [low, high] in pairs {
            products.extend([Product::each(&high.passes, &low.borrows), Product::each(&high.passes, &low.passes)]);
        }
        let mut made = cx.multiply(&products).await?.into_iter();
        let mut next = || made.next().expect("each product has its outputs");
        borrow = next() + &lowest.borrows;
        let mut merged: Vec<_> =
            pairs.iter().map(|[_, high]| Span { borrows: next() + &high.borrows, passes: next() }).collect();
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
/// Spends a mask a value, or two if `bits` is over [`WIDEST_SPLIT`].
pub async fn is_negative(cx: &mut Context, values: &[Fp], mut bits: u32, masks: &mut Masks) -> Result<Shares, Halt> {
    assert!(bits <= 61);
    let mut rest = Shares::constant(Fp::new(1 << bits), values.len()) + values;
    while bits > 0 {
        let width = bits.min(WIDEST_SPLIT);
        [_, rest] = split(cx, &rest, width, masks).await?;
        bits -= width;
    }
    Ok(rest.complement())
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
