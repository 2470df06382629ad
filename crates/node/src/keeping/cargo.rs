//! What an errand carries, cut into parts that each fit one attempt.

use std::ops::Range;

use ledgerline_committee::{Committee, one_of_each, rescue, transfer};
use ledgerline_committee::{Context, Halt, Input, Place, Program, SealKey, SealedTable};
use ledgerline_ledger::{Ranges, Resharing};
use ledgerline_sharing::{Digest, Fp, Shares};

use crate::seat::{Saved, Seat, Shape};

/// About the most elements in one attempt. A dealer has 2t+1 times as many in memory.
pub const PART: usize = 1 << 18;

/// Small batches that fit one part together, or one batch of any size.
pub struct Cargo {
    pub batches: Vec<Saved>,
    pub shapes: Vec<Shape>,
}

impl Cargo {
    /// `None` unless the seat knows all of these batches, and they may travel together.
    pub fn new(seat: &Seat, numbers: &Ranges) -> Option<Self> {
        let index = seat.index();
        let saved = |number| index.borrow().batches.get(number as usize).cloned();
        let batches: Vec<_> =
            Resharing::may_cover(numbers).then(|| numbers.iter().map(saved).collect::<Option<_>>())??;
        let cargo = Self { shapes: batches.iter().map(|saved| seat.shape(saved)).collect(), batches };
        (cargo.batches.len() == 1 || cargo.parts() == 1).then_some(cargo)
    }

    pub fn parts(&self) -> usize {
        self.shapes.iter().map(Shape::flat_len).sum::<usize>().div_ceil(PART)
    }

    /// The width and the rows of each table in a part.
    pub fn tables(&self, part: usize) -> Vec<(usize, usize)> {
        self.shapes.iter().map(|shape| (shape.width, rows(shape, part, self.parts()).len())).collect()
    }

    /// Takes one part out of the batches' flat forms.
    pub fn cut(&self, part: usize, flats: &[Shares]) -> Shares {
        Shares::concat(self.spans(part).map(|(batch, span)| &flats[batch][span]))
    }

    /// Puts one part in its place. Each has another sharing of the key, and every member keeps the last.
    pub fn paste(&self, part: usize, mut elements: &[Fp], flats: &mut [Shares]) {
        for (batch, span) in self.spans(part) {
            let piece;
            (piece, elements) = elements.split_at(span.len());
            flats[batch][span].copy_from_slice(piece);
        }
    }

    /// A part has each batch's key and some of its rows, so it is made of sealed tables and can be rescued alone.
    fn spans(&self, part: usize) -> impl Iterator<Item = (usize, Range<usize>)> {
        let parts = self.parts();
        self.shapes.iter().enumerate().flat_map(move |(batch, shape)| {
            let (key, rows) = (SealKey::stored_len(shape.width), rows(shape, part, parts));
            let columns = (0..=shape.width).map(move |column| key + column * shape.sealed_rows());
            let columns = columns.map(move |start| start + rows.start..start + rows.end);
            std::iter::once(0..key).chain(columns).map(move |span| (batch, span))
        })
    }
}

fn rows(shape: &Shape, part: usize, parts: usize) -> Range<usize> {
    shape.sealed_rows() * part / parts..shape.sealed_rows() * (part + 1) / parts
}

/// Moves one part.
pub struct Carry {
    pub tables: Vec<(usize, usize)>,
    pub rescue: bool,
    /// The only conductor. What a leader learns of who takes part is worth nothing if another chose the plan.
    pub leader: Place,
    /// A sender's shares, with the hash of their sharings' names.
    pub held: Option<(Digest, Shares)>,
}

impl Program for Carry {
    type Output = Shares;

    fn holdings(&self) -> Vec<Input> {
        self.held.iter().map(|&(name, _)| Input { slot: 0, name }).collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(1, offers, quorum)
    }

    fn fewest_holders(&self, source: &Committee) -> usize {
        fewest_senders(source, self.rescue)
    }

    fn sole_conductor(&self) -> Option<Place> {
        Some(self.leader)
    }

    async fn run(&self, cx: &mut Context) -> Result<Shares, Halt> {
        let held = self.held.as_ref().filter(|_| cx.inputs() == self.holdings()).map(|(_, shares)| &shares[..]);
        if self.rescue {
            Ok(Shares::concat(rescue(cx, &self.tables, held).await?.iter().map(SealedTable::flatten)))
        } else {
            let len = self.tables.iter().map(|&(width, rows)| SealedTable::flat_len(width, rows)).sum();
            transfer(cx, len, held).await
        }
    }
}

/// How many holders a rescue or a transfer needs.
pub fn fewest_senders(source: &Committee, rescue: bool) -> usize {
    if rescue { source.t() + 1 } else { source.quorum() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_large_batch_are_sealed_tables_that_add_up_to_it() {
        let shape = Shape { width: 100, cities: 7, rows: 8192, logbooks: 3 };
        let cargo = Cargo { batches: Vec::new(), shapes: vec![shape] };
        let whole = [(0..shape.flat_len() as u64).map(Fp::new).collect::<Shares>()];
        let mut again = [Shares::zeros(shape.flat_len())];
        assert_eq!(cargo.parts(), 4);
        for part in 0..cargo.parts() {
            let (piece, (width, rows)) = (cargo.cut(part, &whole), cargo.tables(part)[0]);
            assert_eq!(piece.len(), SealedTable::flat_len(width, rows));
            cargo.paste(part, &piece, &mut again);
        }
        assert!(again[0][..] == whole[0][..]);
    }
}
