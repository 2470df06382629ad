//! Zero tests.

use ledgerline_sharing::{Field, Fp, Product, Runs, Shares};

use super::masks::digit;
use super::{Masks, OneHot};
use crate::{Context, Halt};

/// Opens whether each value is zero, and nothing else: the value times a random extension element.
pub async fn open_is_zero(cx: &mut Context, values: &[Fp]) -> Result<Vec<bool>, Halt> {
    let blinds = cx.random(2 * values.len()).await?.pieces(2);
    let blinded = cx.product(Product::new(vec![values], vec![&blinds[0], &blinds[1]], Runs::Each)).await?;
    let opened = cx.open(&blinded).await?;
    let (re, im) = opened.split_at(values.len());
    Ok(re.iter().zip(im).map(|(&re, &im)| re == Fp::ZERO && im == Fp::ZERO).collect())
}

/// Shares of whether each value is zero. It is just when the opened sum has the mask's digits. Spends a mask a value.
pub async fn is_zero(cx: &mut Context, values: &[Fp], masks: &mut Masks) -> Result<Shares, Halt> {
    let masked = masks.hide(cx, values).await?;
    let matches = |(place, digits): (usize, &OneHot)| {
        Shares::from_iter(masked.sums.iter().enumerate().map(|(at, &sum)| digits.at(at)[digit(sum, place)]))
    };
    let mut all = Shares::concat(masked.digits.iter().enumerate().map(matches));
    while all.len() > values.len() {
        let (low, high) = all.split_at(all.len() / 2);
        all = cx.times(low, high).await?;
    }
    Ok(all)
}
