//! Two numbers in one element, which halves what partitions multiply and send for a quantile. `journal/paired-counts.md` has the gain.
//!
//! The home opens the element under one mask. Half by half, the opened sum less the mask is the number, but for two carries: one if the
//! sum wrapped, and one out of the low half. Each number has two spare bits below it, so those never change its sign. It has one above
//! it, so they are linear in the mask's digits, and the two numbers are parted without a product.

use ledgerline_committee::gadget::{DIGITS, Layered, Masked, Masks, OneHot, side_by_side};
use ledgerline_committee::{Context, Halt};
use ledgerline_sharing::{Factor, Field, Fp, Product, Runs, Shares, vector};

/// The high number is worth 2^this.
pub(crate) const HALF: u32 = 32;
/// The most bits that a number may have, beside its sign.
pub(crate) const MOST_BITS: u32 = HALF - SLACK - 2;
const SLACK: u32 = 2;

/// Numbers that have been opened under masks, and whose signs are still to be worked out.
pub(crate) struct Signs {
    /// Whether each is negative, less the borrow into its sign.
    rough: Vec<Fp>,
    /// The digits below the sign, lowest first: whether each generates a borrow, and whether it propagates one.
    digits: Vec<[Vec<Fp>; 2]>,
    /// How many numbers are counted together, again and again.
    lengths: Vec<usize>,
    /// What is left of those digits to merge.
    spans: Vec<Span>,
    /// Once they are merged, how many numbers of each count borrow from their signs.
    borrows: Shares,
}

/// A bit of each number, as a sum of products that has not been made.
type Terms = Vec<[Shares; 2]>;

/// Whether some neighbouring digits of each subtraction generate a borrow, and whether they propagate one.
struct Span {
    generate: Terms,
    propagate: Terms,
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
        let (rough, lengths, spans, borrows) = Default::default();
        Self { rough, digits: vec![Default::default(); (bits + SLACK).div_ceil(2) as usize], lengths, spans, borrows }
    }

    /// Spends a mask on each element, and returns shares of its low number, and then of its high one if it says that it has one.
    /// Those are counted so many at a time.
    pub async fn part(
        &mut self,
        cx: &mut Context,
        pairs: &[(Fp, bool)],
        lengths: &[usize],
        masks: &mut Masks,
    ) -> Result<Shares, Halt> {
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
        self.lengths.extend(lengths);
        self.spans = self.digits.chunks(2).map(Span::of).collect();
        Ok(numbers.into())
    }

    fn push(&mut self, half: &Half) {
        self.rough.push(Fp::ONE - half.difference(self.digits.len()));
        for (digit, columns) in self.digits.iter_mut().enumerate() {
            columns.iter_mut().zip(half.compare(digit)).for_each(|(column, bit)| column.push(bit));
        }
    }

    /// Shares of how many numbers of each count are negative.
    pub async fn negative(mut self, cx: &mut Context) -> Result<Shares, Halt> {
        side_by_side(cx, &mut [&mut self]).await?;
        Ok(self.borrows + &vector::sum_runs(&self.rough, &self.lengths))
    }
}

impl Span {
    /// Of one digit, or two.
    fn of(digits: &[[Vec<Fp>; 2]]) -> Self {
        let term = |a: &[Fp], b: &[Fp]| [a.into(), b.into()];
        let ([generate, propagate], ones) = (&digits[digits.len() - 1], &vec![Fp::ONE; digits[0][0].len()]);
        match digits {
            [low, _] => Self {
                generate: vec![term(generate, ones), term(propagate, &low[0])],
                propagate: vec![term(propagate, &low[1])],
            },
            _ => Self { generate: vec![term(generate, ones)], propagate: vec![term(propagate, ones)] },
        }
    }
}

/// Neighbouring spans are merged level by level. No number may be added once that has begun.
///
/// As in a [conjunction](crate::conjunction), two bits need not be made to be multiplied. Their sum s is, and both are set if s(s - 1)/2 is.
impl Layered for Signs {
    fn products(&self) -> Vec<Product<'_>> {
        if let [all] = &self.spans[..] {
            let ([a, b], more) = all.generate.split_first().expect("a span has a digit");
            let first = Product::new(vec![a], vec![b], Runs::Ragged(&self.lengths));
            return vec![more.iter().fold(first, |sum, [a, b]| sum.plus(vec![a], vec![b]))];
        }
        let mut sums = Vec::new();
        for (at, [low, high]) in self.spans.as_chunks().0.iter().enumerate() {
            // Nothing is borrowed from below the lowest, so it does not matter what that propagates.
            for bit in [&low.generate].into_iter().chain((at > 0).then_some(&low.propagate)) {
                sums.push(Product::sum_each(high.propagate.iter().chain(bit).map(|[a, b]| (&a[..], Factor::ByRow(b)))));
            }
        }
        sums
    }

    fn advance(&mut self, mut made: Vec<Shares>) {
        let mut spans = std::mem::take(&mut self.spans).into_iter();
        if spans.len() == 1 {
            return self.borrows = made.remove(0);
        }
        let mut both = made.into_iter().map(|sum| [sum.complement() * -Fp::HALF, sum]);
        while let Some(mut span) = spans.next() {
            if let Some(Span { mut generate, .. }) = spans.next() {
                generate.extend(both.next());
                span = Span { generate, propagate: both.by_ref().take(self.spans.len().min(1)).collect() };
            }
            self.spans.push(span);
        }
    }
}
