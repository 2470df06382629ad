//! The borrows of the subtraction that undoes a mask. Only those that are asked for get gates.
//!
//! A place *generates* a borrow on its own account, or *propagates* one from below. One borrow is made by a shallow tree. A
//! ripple is the cheapest way to all of them, and takes a layer for each.

use std::ops::Range;

use crate::circuit::Circuit;
use crate::digits::Binary;
use crate::wire::{Part, Wire};

/// What is known of a place for nothing. It depends on the mask, so no output may depend on it. It is not zero on padding.
pub(crate) struct Rough {
    /// The digits from this place up, plus the borrow into it.
    pub above: Wire,
    pub generate: Wire,
    pub propagate: Wire,
}

impl Circuit {
    pub fn rough(&mut self, number: &Binary, place: u32) -> Rough {
        let pack = self.pack(number);
        let [above, generate, propagate] =
            [Part::Above, Part::Generates, Part::Difference(0)].map(|it| it.at(pack, place));
        Rough { above, generate, propagate }
    }

    /// Makes the borrows into all the places up to this one, for a gate each.
    pub fn ripple(&mut self, number: &Binary, place: u32) {
        if number.lifted().as_constant().is_none() {
            let pack = self.pack(number);
            (0..place.min(number.digits)).for_each(|below| self.ripple_through(pack, below));
        }
    }

    /// Makes the borrow out of a place from the one into it, unless it has been made.
    pub fn ripple_through(&mut self, pack: usize, place: u32) {
        if !self.packs[pack].borrows.contains_key(&(place + 1)) {
            let borrow = self.passed_on(pack, place) + &Part::Generates.at(pack, place);
            self.packs[pack].borrows.insert(place + 1, borrow);
        }
    }

    /// Whether a place gets a borrow and propagates it.
    pub fn passed_on(&mut self, pack: usize, place: u32) -> Wire {
        let borrow = self.borrow(pack, place);
        self.times(&borrow, &Part::Difference(0).at(pack, place))
    }

    /// Makes the borrows into all places in few layers, for about two gates each. The places are taken in aligned blocks, after
    /// Brent and Kung, so that the trees share their gates.
    pub fn look_ahead(&mut self, number: &Binary) {
        if number.lifted().as_constant().is_none() {
            let pack = self.pack(number);
            (1..number.digits).for_each(|place| _ = self.borrow_from(pack, place & (place - 1), place));
        }
    }

    /// The borrow into a place, by a tree from the nearest one below that has been made.
    pub fn borrow(&mut self, pack: usize, place: u32) -> Wire {
        let nearest = self.packs[pack].borrows.range(..=place).next_back().map_or(0, |(&below, _)| below);
        self.borrow_from(pack, nearest, place)
    }

    fn borrow_from(&mut self, pack: usize, start: u32, place: u32) -> Wire {
        if !self.packs[pack].borrows.contains_key(&place) {
            let below = self.packs[pack].borrows[&start].clone();
            let borrow = self.borrow_out(pack, start..place, Some(below));
            self.packs[pack].borrows.insert(place, borrow);
        }
        self.packs[pack].borrows[&place].clone()
    }

    /// Whether some places borrow on their own account.
    pub fn generates(&mut self, pack: usize, places: Range<u32>) -> Wire {
        self.borrow_out(pack, places, None)
    }

    /// One gate adds up what the lower half, the next quarter and so on give, each times whether all above it propagate.
    fn borrow_out(&mut self, pack: usize, Range { mut start, end }: Range<u32>, mut below: Option<Wire>) -> Wire {
        if start == end {
            return below.unwrap_or_default();
        }
        let mut terms = Vec::new();
        while let count @ 2.. = end - start + u32::from(below.is_some()) {
            let middle = end - count / 2;
            terms.push((self.borrow_out(pack, start..middle, below.take()), self.propagates(pack, middle..end)));
            start = middle;
        }
        self.dot(terms) + &Part::Generates.at(pack, start)
    }

    fn propagates(&mut self, pack: usize, Range { start, end }: Range<u32>) -> Wire {
        if end - start == 1 {
            return Part::Difference(0).at(pack, start);
        }
        let middle = end - (end - start) / 2;
        let [low, high] = [start..middle, middle..end].map(|half| self.propagates(pack, half));
        self.times(&high, &low)
    }
}
