//! Two numbers in one element, which halves what partitions multiply and send for a quantile. `journal/paired-counts.md` has the gain.
//!
//! The home opens the element under one mask. Half by half, the opened sum less the mask is the number, but for two carries: one if the
//! sum wrapped, and one out of the low half. Each number has two spare bits below it, so those never change its sign. It has one above
//! it, so they are linear in the mask's digits, and the two numbers are parted without a product.

use ledgerline_committee::gadget::{DIGITS, Layered, Masked, Masks, OneHot, side_by_side};
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Field, Fp, Product, Shares};

/// The high number is worth 2^this.
pub(crate) const HALF: u32 = 32;
/// The most bits that a number may have, beside its sign.
pub(crate) const MOST_BITS: u32 = HALF - SLACK - 2;
const SLACK: u32 = 2;

/// Numbers that have been opened under masks, and whose signs are still to be worked out.
pub(crate) struct Signs {
    /// Whether each is negative, less the borrow into its sign.
    rough: Vec<Fp>,
    /// The digits below the sign, lowest first.
    digits: Vec<Borrows>,
}

/// Whether some neighbouring digits of each subtraction generate a borrow, and whether they propagate one.
#[derive(Clone, Default)]
struct Borrows {
    generate: Vec<Fp>,
    propagate: Vec<Fp>,
}

/// One half of an opened sum, and of its mask.
struct Half<'a> {
    sum: u64,
    /// The digits of all masks, and which is its own.
    masks: &'a [OneHot],
    at: usize,
}

impl<'a> Half<'a> {
    fn of(masked: &'a Masked, at: usize, half: usize) -> Self {
        let sum = (masked.sums[at] >> (half as u32 * HALF)) % (1 << HALF);
        Self { sum, masks: &masked.digits[half * DIGITS / 2..][..DIGITS / 2], at }
    }

    /// What was added has no top bit. So there was a carry out just if the mask has one, and the sum has not.
    fn carry(&self) -> Fp {
        let [.., two, three] = self.masks[DIGITS / 2 - 1].at(self.at);
        (two + three) * Fp::from(self.sum >> (HALF - 1) == 0)
    }

    /// The sum less the mask from one digit up, plus the borrow into that digit.
    fn difference(&self, from: usize) -> Fp {
        let mask = self.masks[from..].iter().rfold(Fp::ZERO - self.carry(), |high, digit| {
            let [_, one, two, three] = digit.at(self.at);
            high * Fp::new(4) + three * Fp::new(3) + two + two + one
        });
        Fp::new(self.sum >> (2 * from)) - mask
    }

    /// Whether the mask's digit is above the sum's, and whether they are equal.
    fn compare(&self, digit: usize) -> [Fp; 2] {
        let (mask, sum) = (self.masks[digit].at(self.at), (self.sum >> (2 * digit)) as usize % 4);
        [mask[sum + 1..].iter().copied().sum(), mask[sum]]
    }
}

impl Signs {
    /// For numbers in `-2^bits..2^bits`.
    pub fn new(bits: u32) -> Self {
        assert!(bits <= MOST_BITS);
        Self { rough: Vec::new(), digits: vec![Borrows::default(); (bits + SLACK).div_ceil(2) as usize] }
    }

    /// Spends a mask on each element, and returns shares of its low number, and then of its high one if it says that it has one.
    pub async fn part(&mut self, cx: &mut Context, pairs: &[(Fp, bool)], masks: &mut Masks) -> Result<Shares, Halt> {
        let (scale, lift) = (Fp::new(1 << SLACK), Fp::new((1 << (2 * self.digits.len())) + 1));
        let lifted = pairs.iter().map(|&(pair, _)| pair * scale + lift * Fp::new(1 + (1 << HALF)));
        let lifted = Shares::from_iter(lifted);
        let masked = masks.hide(cx, &lifted).await?;

        let [unscale, unshift] = [SLACK, HALF].map(|bits| Fp::HALF.pow(bits.into()));
        let mut numbers = Vec::new();
        for (at, &(_, has_high)) in pairs.iter().enumerate() {
            let halves = [0, 1].map(|half| Half::of(&masked, at, half));
            // A sum that wrapped has lost p, which is 1 in the low half.
            let low = halves[0].difference(0) + halves[1].carry();
            let high = (lifted[at] - low) * unshift;
            for (half, number) in halves.iter().zip([low, high]).take(1 + usize::from(has_high)) {
                numbers.push((number - lift) * unscale);
                self.push(half);
            }
        }
        Ok(numbers.into())
    }

    fn push(&mut self, half: &Half) {
        self.rough.push(Fp::ONE - half.difference(self.digits.len()));
        for (digit, borrows) in self.digits.iter_mut().enumerate() {
            let [generate, propagate] = half.compare(digit);
            borrows.generate.push(generate);
            borrows.propagate.push(propagate);
        }
    }

    /// Shares of whether each number so far is negative.
    pub async fn negative(mut self, cx: &mut Context) -> Result<Shares, Halt> {
        side_by_side(cx, &mut [&mut self]).await?;
        Ok(Shares::from(self.rough) + &self.digits[0].generate)
    }
}

/// Neighbouring digits are merged level by level. No number may be added once that has begun.
impl Layered for Signs {
    fn products(&self) -> Vec<Product<'_>> {
        let neighbours = self.digits.as_chunks::<2>().0;
        let passed_on = neighbours.iter().map(|[low, high]| Product::each(&high.propagate, &low.generate));
        // Nothing is borrowed from below the lowest.
        let through = neighbours.iter().skip(1).map(|[low, high]| Product::each(&high.propagate, &low.propagate));
        passed_on.chain(through).collect()
    }

    fn advance(&mut self, mut passed_on: Vec<Shares>) {
        let (neighbours, odd) = self.digits.as_chunks::<2>();
        let through = [Shares::default()].into_iter().chain(passed_on.split_off(neighbours.len()));
        let merge = |(([_, high], passed_on), through): ((&[Borrows; 2], Shares), Shares)| Borrows {
            generate: (passed_on + &high.generate).into_vec(),
            propagate: through.into_vec(),
        };
        self.digits = neighbours.iter().zip(passed_on).zip(through).map(merge).chain(odd.iter().cloned()).collect();
    }
}
