//! Random field elements whose digits in radix 4 are shared.

use ledgerline_sharing::{Digest, Field, Fp, Product, Shares};

use super::{OneHot, random_digits};
use crate::{Context, Halt};

/// The digits of a mask.
pub const DIGITS: usize = 32;
/// So many masks' digits are made between two proofs, which bounds the memory that they wait in.
const SLICE: usize = 1 << 12;

/// Uniform field elements with their digits shared. Use consumes them, and they serve only the attempt that made
/// them or took them from [`Stock`]. Making many at once saves steps.
pub struct Masks {
    attempt: Digest,
    left: Stock,
}

/// Masks that one attempt has made ahead of time, and that are its result. Each member brings them to one later attempt at
/// most, and to none after a restart. Two crews always share an honest member, so no two attempts can both get as far as
/// opening anything under them.
#[derive(Default)]
pub struct Stock {
    /// Each has a digit of its masks for each place, lowest first.
    batches: Vec<Vec<OneHot>>,
}

impl Stock {
    /// What a member's shares of a mask take.
    pub const BYTES_A_MASK: usize = 3 * DIGITS * size_of::<Fp>();

    /// Makes `count` masks.
    pub async fn new(cx: &mut Context, count: usize) -> Result<Self, Halt> {
        Ok(Masks::new(cx, count).await?.left)
    }

    /// Cuts them into mask batches of so many masks, to be stored. **Whoever does that must let each be collected only once.**
    pub fn into_mask_batches(mut self, masks: usize) -> Vec<Shares> {
        let count = self.len() / masks;
        let places = self.take(count * masks);
        let columns = || (0..3).flat_map(|value| places.iter().map(move |place| &place.0[value]));
        (0..count)
            .map(|mask_batch| Shares::concat(columns().map(|column| &column[mask_batch * masks..][..masks])))
            .collect()
    }

    fn len(&self) -> usize {
        self.batches.iter().map(|batch| batch[0].len()).sum()
    }

    /// Takes out the last `count`.
    fn take(&mut self, count: usize) -> Vec<OneHot> {
        let (mut taken, mut len) = (Vec::new(), 0);
        while len < count {
            let batch = self.batches.pop().expect("there are enough");
            len += batch[0].len();
            taken.insert(0, batch);
        }
        let (mut rest, mut places) = (Vec::new(), Vec::new());
        for place in 0..DIGITS {
            let digits = Vec::from_iter(taken.iter_mut().map(|batch| std::mem::take(&mut batch[place])));
            let joined = [0, 1, 2].map(|value| Shares::concat(digits.iter().map(|digit| &digit.0[value])));
            rest.push(OneHot(joined.each_ref().map(|column| column[count..].into())));
            places.push(OneHot(joined.map(|column| column.resized(count))));
        }
        self.batches.extend((len > count).then_some(rest));
        places
    }

    /// Throws away those that spell p - 1 or more: the ones whose high half is all threes. What is left is within 1/p of uniform.
    async fn in_range(mut self, cx: &mut Context) -> Result<Self, Halt> {
        let threes = |batch: &Vec<OneHot>| Shares::sum(&Vec::from_iter(batch[DIGITS / 2..].iter().map(|it| &it.0[2])));
        let others =
            Shares::constant(Fp::new(DIGITS as u64 / 2), self.len()) - &Shares::concat(self.batches.iter().map(threes));
        let blinds = cx.random(others.len()).await?;
        let blinded = cx.open_harmless(Product::each(&others, &blinds)).await?;
        let mut rest = &blinded[..];
        for batch in &mut self.batches {
            let own = rest.split_off(..batch[0].len()).expect("each mask was tested");
            for column in batch.iter_mut().flat_map(|digit| &mut digit.0).take_while(|_| own.contains(&Fp::ZERO)) {
                *column = column.iter().zip(own).filter(|it| *it.1 != Fp::ZERO).map(|it| *it.0).collect();
            }
        }
        Ok(self)
    }
}

impl FromIterator<Shares> for Stock {
    /// Puts [mask batches](Self::into_lots) together again.
    fn from_iter<I: IntoIterator<Item = Shares>>(mask_batches: I) -> Self {
        let batch = |mask_batch: Shares| {
            let len = mask_batch.len() / 3;
            OneHot([0, 1, 2].map(|value| mask_batch[value * len..][..len].into())).pieces(DIGITS)
        };
        Self { batches: mask_batches.into_iter().map(batch).collect() }
    }
}

impl Context {
    /// Has all [`Masks`] of this attempt draw on a stock before they make any. The attempt's inputs must name it.
    pub fn bring(&mut self, stock: Stock) {
        self.stock = stock;
    }
}

/// Values that have been hidden under masks and opened.
pub struct Masked {
    /// Each value plus its mask, modulo p.
    pub sums: Vec<u64>,
    /// For each place, lowest first, that digit of every mask.
    pub digits: Vec<OneHot>,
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
        Self { attempt: cx.attempt(), left: stock.unwrap_or_default() }
    }

    /// Makes masks of 32 columns of uniform digits that serve nothing else, and throws away those that spell p - 1 or more.
    pub async fn from_digits(cx: &mut Context, digits: Vec<OneHot>) -> Result<Self, Halt> {
        assert_eq!(digits.len(), DIGITS);
        Ok(Self { attempt: cx.attempt(), left: Stock { batches: vec![digits] }.in_range(cx).await? })
    }

    /// Makes more, all together, if fewer than `count` are left.
    pub async fn top_up(&mut self, cx: &mut Context, count: usize) -> Result<(), Halt> {
        let drawn = count.saturating_sub(self.len()).min(cx.stock.len());
        self.left.batches.extend((drawn > 0).then(|| cx.stock.take(drawn)));
        while self.len() < count {
            let (mut made, lacking) = (Stock::default(), count - self.len());
            let slice = lacking.div_ceil(lacking.div_ceil(SLICE));
            while made.len() < lacking {
                let digits = random_digits(cx, DIGITS * slice.min(lacking - made.len())).await?;
                made.batches.push(digits.pieces(DIGITS));
            }
            self.left.batches.extend(made.in_range(cx).await?.batches);
        }
        Ok(())
    }

    /// How many are left.
    pub fn len(&self) -> usize {
        self.left.len()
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
        let digits = self.left.take(values.len());
        let sums = cx.open(&(spell(&digits) + values)).await?;
        Ok(Masked { sums: sums.into_iter().map(Fp::value).collect(), digits })
    }
}

/// The numbers that columns of digits spell.
pub(super) fn spell(digits: &[OneHot]) -> Shares {
    let weights = Vec::from_iter((0..digits.len()).flat_map(|place| [1, 2, 3].map(|it| Fp::new(it << (2 * place)))));
    Shares::combine(&weights, &Vec::from_iter(digits.iter().flat_map(|digit| &digit.0)))
}

/// One digit of a public number.
pub(super) fn digit(number: u64, place: usize) -> usize {
    (number >> (2 * place)) as usize & 3
}
