//! The way to a number's digits: a masked opening, laid out as the subtraction that undoes the mask.
//!
//! With mask r and opened sum c, what was hidden is `m - r - (1 - wrap)`, where the *minuend* m is `c + p` if the sum
//! wrapped, and otherwise `c + 1`. It wrapped just if r's top digit exceeds c's. The two minuends differ in one or two digits as
//! a rule, which are picked by products. After that, all that is not linear is the borrow into each place.

use std::ops::Range;

use ledgerline_sharing::{Field, Fp, Product, Runs, Shares};

use super::layout::{Layout, Strip};
use super::masks::{Masked, digit};
use super::{DIGITS, Masks};
use crate::{Context, Halt};

/// p is 1 modulo 4^this, so below this place the two minuends are alike.
const ALIKE: usize = DIGITS / 2;

/// One place of the subtraction, for some numbers.
pub struct Place {
    /// Whether the minuend's digit less the mask's is 0, 1 and 2, modulo 4. With 0 it *propagates* a borrow.
    pub differences: [Shares; 3],
    /// Whether that difference is negative, so that it *generates* a borrow.
    pub generates: Shares,
}

/// The subtraction that gives some numbers.
pub struct Subtraction {
    /// The borrow into the lowest place.
    pub borrow: Shares,
    /// Lowest first.
    pub places: Vec<Place>,
}

impl Subtraction {
    /// For each place, the number's digits from there up, plus the borrow into it.
    pub fn rough_shifts(&self) -> Vec<Shares> {
        let (ones, mut shifts) = (Shares::constant(Fp::ONE, self.borrow.len()), Vec::new());
        for Place { differences: [zero, one, two], generates } in self.places.iter().rev() {
            // The top digit is not 3, so it propagates nothing.
            let above = shifts.last().unwrap_or(generates);
            let weights = [4, 3, -3, -2, -1, -4].map(Fp::signed);
            shifts.push(Shares::combine(&weights, &[above, &ones, zero, one, two, generates]));
        }
        shifts.reverse();
        shifts
    }

    /// One column's part of a subtraction of whole masks.
    fn gather(&self, strips: &[&Strip], digits: usize) -> Self {
        let borrow = |strip: &&Strip| {
            let below = strip.places.start.checked_sub(1);
            &below.map_or(&self.borrow, |below| &self.places[below].generates)[strip.masks.clone()]
        };
        let place = |at: usize| {
            let column = |of: &dyn Fn(&Place) -> &Shares| {
                Shares::concat(strips.iter().map(|it| &of(&self.places[it.places.start + at])[it.masks.clone()]))
            };
            Place {
                differences: [0, 1, 2].map(|value| column(&|place| &place.differences[value])),
                generates: column(&|place| &place.generates),
            }
        };
        Self { borrow: Shares::concat(strips.iter().map(borrow)), places: (0..digits).map(place).collect() }
    }
}

impl Masks {
    /// Opens some columns under [as few masks](super::masks_for) as have room for them. Each comes with its count of digits.
    ///
    /// **Every number must be below the [`capacity`](super::capacity) of that count,** or it spoils others too.
    pub async fn decompose(&mut self, cx: &mut Context, columns: &[(&[Fp], usize)]) -> Result<Vec<Subtraction>, Halt> {
        let layout = Layout::new(&Vec::from_iter(columns.iter().map(|(values, digits)| (values.len(), *digits))));
        let (mut packed, mut strips) = (Shares::zeros(layout.masks), vec![Vec::new(); columns.len()]);
        for strip in &layout.strips {
            let (values, weight) =
                (&columns[strip.column].0[strip.rows.clone()], Fp::new(1 << (2 * strip.places.start)));
            packed[strip.masks.clone()].iter_mut().zip(values).for_each(|(sum, &value)| *sum += weight * value);
            strips[strip.column].push(strip);
        }
        let taken = layout.strips.iter().map(|strip| strip.places.end).max().unwrap_or(0);
        let whole = self.hide(cx, &packed).await?.subtract(cx, taken).await?;
        Ok(strips.iter().zip(columns).map(|(strips, (_, digits))| whole.gather(strips, *digits)).collect())
    }
}

/// The minuend if the sum did not wrap, and if it did.
fn minuends(sum: u64) -> [u64; 2] {
    [1, Fp::MODULUS].map(|more| sum.wrapping_add(more))
}

/// Whether a public digit less a shared one is 0, 1 and 2, modulo 4.
fn differences(minuend: usize, one_hot: [Fp; 4]) -> [Fp; 3] {
    [0, 1, 2].map(|value| one_hot[(minuend + 4 - value) % 4])
}

impl Masked {
    /// The lowest `count` places, for values below p - 2^62. Up to 16 they take no step.
    pub(super) async fn subtract(self, cx: &mut Context, count: usize) -> Result<Subtraction, Halt> {
        let wraps = self.place(DIGITS - 1, |sum| sum).generates;
        let mut places = Vec::from_iter((0..count).map(|place| self.place(place, |sum| minuends(sum)[0])));
        if count > ALIKE {
            self.unwrap(cx, &wraps, &mut places).await?;
        }
        Ok(Subtraction { borrow: wraps.complement(), places })
    }

    fn place(&self, place: usize, minuend: impl Fn(u64) -> u64) -> Place {
        let [mut zero, mut one, mut two, mut generates] = [(); 4].map(|()| Shares::zeros(self.sums.len()));
        for (at, &sum) in self.sums.iter().enumerate() {
            let (minuend, has) = (digit(minuend(sum), place), self.digits[place].at(at));
            [zero[at], one[at], two[at]] = differences(minuend, has);
            generates[at] = [Fp::ONE - has[0], has[2] + has[3], has[3], Fp::ZERO][minuend];
        }
        Place { differences: [zero, one, two], generates }
    }

    /// Changes the places in which the two minuends differ, where the sum wrapped.
    async fn unwrap(&self, cx: &mut Context, wraps: &[Fp], places: &mut [Place]) -> Result<(), Halt> {
        let (mut spots, mut flags, mut changes) = (Vec::new(), Vec::new(), [const { Vec::new() }; 3]);
        for (at, &sum) in self.sums.iter().enumerate() {
            for place in in_doubt(sum).take_while(|&place| place < places.len()) {
                let [plain, wrapped] = minuends(sum).map(|minuend| digit(minuend, place));
                let [before, after] = [plain, wrapped].map(|it| differences(it, self.digits[place].at(at)));
                (0..3).for_each(|value| changes[value].push(after[value] - before[value]));
                flags.push(wraps[at]);
                spots.push((at, place, Fp::signed(plain as i64 - wrapped as i64)));
            }
        }
        // A mask has one such place on average. With six deviations to spare, the traffic is all but always the same.
        let len = spots.len().max(self.sums.len() + 5 * self.sums.len().isqrt() + ALIKE);
        let (flags, changes) = (Shares::from(flags).resized(len), changes.map(|it| Shares::from(it).resized(len)));
        let made =
            cx.product(Product::new(vec![&flags], changes.iter().map(AsRef::as_ref).collect(), Runs::Each)).await?;
        for (spot, (at, place, fall)) in spots.into_iter().enumerate() {
            let (Place { differences, generates }, made) =
                (&mut places[place], [0, 1, 2].map(|it| made[it * len + spot]));
            differences.iter_mut().zip(made).for_each(|(column, change)| column[at] += change);
            // The difference modulo 4, less the difference itself, is four times what is generated.
            let rise = -(made[0] * Fp::new(3) + made[1] * Fp::new(2) + made[2]);
            generates[at] += (rise + fall * wraps[at]) * Fp::HALF * Fp::HALF;
        }
        Ok(())
    }
}

/// The places in which the two minuends differ. A sum whose top digit is 3 has not wrapped.
fn in_doubt(sum: u64) -> Range<usize> {
    let [plain, wrapped] = minuends(sum);
    ALIKE..if digit(sum, DIGITS - 1) == 3 { ALIKE } else { (plain ^ wrapped).ilog2() as usize / 2 + 1 }
}
