//! A number's binary digits. Once it has been opened under a mask, all that costs anything is the borrow into a place of
//! the subtraction that undoes the mask. Only the borrows that are asked for get gates, and an estimate asks for none.

use ledgerline_committee::gadget::{MOST_DIGITS, WIDEST_SPLIT};
use ledgerline_query::Bounds;
use ledgerline_sharing::Fp;

use crate::circuit::Circuit;
use crate::wire::{Part, Source, Wire};

/// A number in two's complement. It is opened under a mask when a digit is first asked for.
#[derive(Clone)]
pub(crate) struct Binary {
    of: Wire,
    /// Its digits, without the sign.
    pub width: u32,
    pub is_signed: bool,
}

/// How many binary digits a number has.
pub(crate) fn width(number: i128) -> u32 {
    number.checked_ilog2().map_or(0, |top| top + 1)
}

pub(crate) fn two_to(exponent: u32) -> Fp {
    Fp::new(2).pow(exponent.into())
}

impl Circuit {
    /// A wire that is within some bounds, or zero.
    pub fn binary(&mut self, of: &Wire, bounds: Bounds) -> Binary {
        let (width, is_signed) = (width(bounds.high.max(!bounds.low)), bounds.low < 0);
        let most = MOST_DIGITS - u32::from(is_signed);
        self.is_too_wide |= width > most;
        Binary { of: of.clone(), width: width.min(most), is_signed }
    }

    /// The number over 2^places, rounded down. A negative count multiplies.
    pub fn shifted(&mut self, number: &Binary, places: i32) -> Wire {
        self.roughly_shifted(number, places, u32::MAX)
    }

    /// The same, but looking at only so many of the digits that are dropped. If those are all ones it may be one too large.
    pub fn roughly_shifted(&mut self, number: &Binary, places: i32, depth: u32) -> Wire {
        let Ok(places @ 1..) = u32::try_from(places) else { return &number.of * two_to(places.unsigned_abs()) };
        if !number.is_signed {
            return self.above(&number.of, number.width, places, depth);
        }
        let (lifted, places) = (Wire::constant(1 << number.width) + &number.of, places.min(number.width));
        self.above(&lifted, number.width + 1, places, depth) - &Wire::constant(1 << (number.width - places))
    }

    pub fn negative(&mut self, number: &Binary) -> Wire {
        if number.is_signed { Wire::ZERO - &self.shifted(number, number.width as i32) } else { Wire::ZERO }
    }

    /// Lowest first, without the sign.
    pub fn bits(&mut self, number: &Binary) -> Vec<Wire> {
        let shifts = Vec::from_iter((0..=number.width).map(|places| self.shifted(number, places as i32)));
        shifts.windows(2).map(|pair| pair[0].clone().plus(-Fp::new(2), &pair[1])).collect()
    }

    /// The digits from `place` up of a wire below 2^width.
    fn above(&mut self, of: &Wire, width: u32, place: u32, depth: u32) -> Wire {
        match of.as_constant() {
            _ if place >= width => return Wire::ZERO,
            _ if place == 0 => return of.clone(),
            Some(value) => return Wire::constant((value.value() >> place).into()),
            None => {}
        }
        let (pack, offset) = self.pack(of, width);
        let rough = |place| Wire::of(Source::Masked(pack, place, Part::Above));
        // A digit that is known to be zero borrows only on its own account. So the numbers of a pack need no common chain.
        let borrow_in = match offset {
            _ if depth < place => Wire::ZERO,
            0 => Wire::of(Source::Masked(pack, 0, Part::Unwrapped)),
            _ => self.borrows(pack, offset - 1, 1),
        };
        let borrow = self.borrow(pack, offset + place.saturating_sub(depth), place.min(depth), borrow_in);
        let (own, end) = (rough(offset + place) - &borrow, offset + width);
        if end + 2 > MOST_DIGITS {
            return own;
        }
        let others = rough(end + 1) - &self.borrows(pack, end, 1);
        own.plus(-two_to(width + 1 - place), &others)
    }

    /// The borrow out of `count` places. They are taken in aligned blocks, after Brent and Kung, so that the borrows into
    /// all places share their gates.
    fn borrow(&mut self, pack: usize, start: u32, count: u32, borrow_in: Wire) -> Wire {
        if count == 0 {
            return borrow_in;
        }
        let block = 1 << count.trailing_zeros();
        let (below, top) = (self.borrow(pack, start, count - block, borrow_in), start + count - block);
        let passes = if below == Wire::ZERO { Wire::ZERO } else { self.passes(pack, top, block) };
        self.times(&passes, &below) + &self.borrows(pack, top, block)
    }

    /// Whether a block of places borrows on its own account.
    fn borrows(&mut self, pack: usize, start: u32, count: u32) -> Wire {
        if count == 1 {
            return Wire::of(Source::Masked(pack, start, Part::Borrows)) - &self.both(pack, start);
        }
        let (half, middle) = (count / 2, start + count / 2);
        let (passes, low) = (self.passes(pack, middle, half), self.borrows(pack, start, half));
        self.times(&passes, &low) + &self.borrows(pack, middle, half)
    }

    /// Whether a block of places passes a borrow on.
    fn passes(&mut self, pack: usize, start: u32, count: u32) -> Wire {
        if count == 1 {
            return Wire::of(Source::Masked(pack, start, Part::Passes)).plus(Fp::new(2), &self.both(pack, start));
        }
        let [high, low] = [start + count / 2, start].map(|start| self.passes(pack, start, count / 2));
        self.times(&high, &low)
    }

    /// The product that a high place still lacks.
    fn both(&mut self, pack: usize, place: u32) -> Wire {
        let [minuend, mask] = [Part::Minuend, Part::Borrows].map(|part| Wire::of(Source::Masked(pack, place, part)));
        if place < WIDEST_SPLIT { Wire::ZERO } else { self.times(&minuend, &mask) }
    }
}
