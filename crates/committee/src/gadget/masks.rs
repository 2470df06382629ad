//! Random bits, and random field elements whose bits are shared.

use std::ops::Range;

use ledgerline_sharing::{Digest, Field, Fp, Shares, inverse_square_roots};

use super::open_is_zero;
use crate::{Context, Halt, WORTH_KINGS};

const BITS: usize = 64;

/// Shares `count` uniform bits. The square of a random element is opened; which root that element was is the bit.
pub async fn random_bits(cx: &mut Context, count: usize) -> Result<Shares, Halt> {
    let mut bits = Vec::with_capacity(count);
    while bits.len() < count {
        let wanted = count - bits.len();
        let (roots, squares) = if wanted >= WORTH_KINGS {
            cx.random_with_squares(wanted).await?
        } else {
            let roots = cx.random(wanted).await?;
            let squares = cx.times(&roots, &roots).await?;
            (roots, cx.open(&squares).await?)
        };
        let inverses = inverse_square_roots(&squares);
        let signs = roots.iter().zip(inverses).filter_map(|(&root, inverse)| Some(root * inverse?));
        bits.extend(signs.map(|sign| (sign + Fp::ONE) * Fp::HALF));
    }
    Ok(bits.into())
}

/// Uniform field elements with their binary digits shared. Use consumes them, and they serve only the attempt that made
/// them or took them from [`Stock`]. Making many at once saves steps.
pub struct Masks {
    attempt: Digest,
    /// For each binary place, lowest first, that digit of every mask.
    bits: Vec<Vec<Fp>>,
}

/// Masks that one attempt has made ahead of time, and that are its result. They cannot be copied or stored, so each member
/// brings them to one later attempt at most, and none after a restart. Two crews always share an honest member, so no two
/// attempts can both get as far as opening anything under them.
pub struct Stock(Vec<Vec<Fp>>);

impl Stock {
    /// Makes `count` masks.
    pub async fn new(cx: &mut Context, count: usize) -> Result<Self, Halt> {
        Ok(Self(Masks::new(cx, count).await?.bits))
    }
}

/// Values that have been hidden under masks and opened.
pub struct Masked {
    /// Each value plus its mask, modulo p.
    pub sums: Vec<u64>,
    /// For each binary place, lowest first, that digit of every mask.
    pub bits: Vec<Shares>,
}

impl Masks {
    /// Makes `count` masks.
    pub async fn new(cx: &mut Context, count: usize) -> Result<Self, Halt> {
        let mut masks = Self::from_stock(cx, None);
        masks.top_up(cx, count).await?;
        Ok(masks)
    }

    /// Starts with a stock, if there is one. The attempt's inputs must name it.
    pub fn from_stock(cx: &Context, stock: Option<Stock>) -> Self {
        Self { attempt: cx.attempt(), bits: stock.map_or_else(|| vec![Vec::new(); BITS], |stock| stock.0) }
    }

    /// Makes more, in one batch, if fewer than `count` are left.
    pub async fn top_up(&mut self, cx: &mut Context, count: usize) -> Result<(), Halt> {
        while self.len() < count {
            let bits = random_bits(cx, BITS * (count - self.len())).await?;
            self.append(Self::from_bits(cx, bits.pieces(BITS)).await?);
        }
        Ok(())
    }

    /// Makes masks of 64 columns of uniform bits that serve nothing else, and throws away those that spell p - 1 or more.
    ///
    /// These are the ones whose high half is all ones. What is left is within 1/p of uniform over the field.
    pub async fn from_bits(cx: &mut Context, bits: Vec<Shares>) -> Result<Self, Halt> {
        assert_eq!(bits.len(), BITS);
        let high_ones = Shares::combine(&[Fp::ONE; BITS / 2], &bits[BITS / 2..]);
        let full = Shares::constant(Fp::new(BITS as u64 / 2), high_ones.len());
        let too_large = open_is_zero(cx, &(high_ones - &full)).await?;
        let kept = |column: &Shares| column.iter().zip(&too_large).filter(|bit| !bit.1).map(|bit| *bit.0).collect();
        Ok(Self { attempt: cx.attempt(), bits: bits.iter().map(kept).collect() })
    }

    /// How many are left.
    pub fn len(&self) -> usize {
        self.bits[0].len()
    }

    /// Whether none are left.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Spends a mask on each value, and opens the sums. If too few are left, more are made first.
    pub async fn hide(&mut self, cx: &mut Context, values: &[Fp]) -> Result<Masked, Halt> {
        if self.attempt != cx.attempt() {
            // Other members may have spent these in an attempt that this one never saw fail.
            return Err(Halt::Abstained);
        }
        self.top_up(cx, values.len()).await?;
        let rest = self.len() - values.len();
        let bits: Vec<Shares> = self.bits.iter_mut().map(|column| column.split_off(rest).into()).collect();
        let sums = cx.open(&(spell(&bits) + values)).await?;
        Ok(Masked { sums: sums.into_iter().map(Fp::value).collect(), bits })
    }

    fn append(&mut self, more: Self) {
        self.bits.iter_mut().zip(more.bits).for_each(|(column, more)| column.extend(more));
    }
}

impl Masked {
    /// For values below 2^62, whether each sum wrapped: it did just if the mask has its top bit and the sum has not.
    pub fn wrap(&self, values: Range<usize>) -> Shares {
        let top_clear = Vec::from_iter(self.sums[values.clone()].iter().map(|sum| Fp::from(sum >> (BITS - 1) == 0)));
        Shares::from(&self.bits[BITS - 1][values]).times(&top_clear)
    }

    /// For each value, whether the mask's digit at `place` equals that digit of `public`.
    pub(super) fn matches(&self, place: usize, public: &[u64]) -> Shares {
        let digits = self.bits[place].iter().zip(public);
        digits.map(|(&bit, number)| if number >> place & 1 == 1 { bit } else { Fp::ONE - bit }).collect()
    }
}

/// The numbers that columns of binary digits spell.
pub(super) fn spell(bits: &[Shares]) -> Shares {
    Shares::combine(&Vec::from_iter((0..bits.len()).map(|place| Fp::new(1 << place))), bits)
}
