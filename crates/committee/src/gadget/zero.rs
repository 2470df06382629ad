//! Zero tests.

use std::ops::Range;

use ledgerline_sharing::{Field, Fp, Product, Runs, Shares};

use super::masks::digit;
use super::{Factors, Masks, OneHot};
use crate::{Context, Halt};

/// Some values, each times a random extension element. Opened, they show whether the value is zero, and nothing else.
pub struct Blinded(Vec<Shares>);

impl Blinded {
    /// Blinds them.
    pub async fn new(cx: &mut Context, values: &[Fp]) -> Result<Self, Halt> {
        let blinds = cx.random(2 * values.len()).await?.pieces(2);
        Ok(Self(cx.product(Product::new(vec![values], vec![&blinds[0], &blinds[1]], Runs::Each)).await?.pieces(2)))
    }

    /// Opens whether those in some places are zero.
    pub async fn open(&self, cx: &mut Context, places: Range<usize>) -> Result<Vec<bool>, Halt> {
        if places.is_empty() {
            return Ok(Vec::new());
        }
        let opened = cx.open(&Shares::concat([&self.0[0][places.clone()], &self.0[1][places.clone()]])).await?;
        let (re, im) = opened.split_at(places.len());
        Ok(re.iter().zip(im).map(|(&re, &im)| re == Fp::ZERO && im == Fp::ZERO).collect())
    }
}

/// Opens whether each value is zero, and nothing else.
pub async fn open_is_zero(cx: &mut Context, values: &[Fp]) -> Result<Vec<bool>, Halt> {
    Blinded::new(cx, values).await?.open(cx, 0..values.len()).await
}

/// Bits whose product is whether each value is zero. It is just when the opened sum has the mask's digits. Spends a mask a value.
pub async fn digit_matches(cx: &mut Context, values: &[Fp], masks: &mut Masks) -> Result<Factors, Halt> {
    let masked = masks.hide(cx, values).await?;
    let matches = |(place, digits): (usize, &OneHot)| {
        Shares::from_iter(masked.sums.iter().enumerate().map(|(at, &sum)| digits.at(at)[digit(sum, place)]))
    };
    Ok(Factors(masked.digits.iter().enumerate().map(matches).collect()))
}

/// Shares of whether each value is zero. Spends a mask a value.
pub async fn is_zero(cx: &mut Context, values: &[Fp], masks: &mut Masks) -> Result<Shares, Halt> {
    Ok(digit_matches(cx, values, masks).await?.finish(cx).await?.expect("a mask has digits"))
}
