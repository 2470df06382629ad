//! Putting batches together from heirs that each have a part of the range, since blocks that a decree dropped had split it.
//!
//! The leader takes them in the order of their ranges, by one salvage after another in the same lane. Every row has its own seal,
//! and every part comes with a sharing of the same key. So the rows of all, with the key of one that has any, are a sharing of the whole.

use ledgerline_client::errands::Errand;
use ledgerline_ledger::{Ranges, Span};
use ledgerline_sharing::{Digest, Shares};

use super::berth::Parts;
use super::cargo::Cargo;
use crate::seat::{Saved, Seat};

/// What a receiver has so far.
pub struct Jigsaw {
    numbers: Ranges,
    pub batches: Vec<Saved>,
    /// How many are stored for those.
    pub elements: usize,
    /// What has come of each range.
    pieces: Vec<(Span, Parts)>,
    /// The tenure that each range is from.
    pub heirs: Vec<u64>,
    /// The range that is on its way, or has just come.
    range: Span,
    /// Where the next must begin, once that has come.
    next: Option<u64>,
}

impl Jigsaw {
    /// `None` unless the range is the first, and the whole batches could have travelled together.
    pub fn new(seat: &Seat, errand: &Errand, range: Span) -> Option<Self> {
        let batches = seat
            .load(&errand.batches)
            .filter(|_| range.first == seat.range.first && !seat.can_remake(&errand.batches))?;
        let elements = Cargo::new(batches.iter().map(|it| seat.shape(it)).collect(), false)?.elements();
        let (numbers, heirs) = (errand.batches.clone(), vec![errand.from]);
        Some(Self { numbers, batches, elements, pieces: Vec::new(), heirs, range, next: None })
    }

    /// `None` unless an errand brings the next range of the same batches.
    pub fn go_on(mut self, errand: &Errand, range: Span) -> Option<Self> {
        self.heirs.push(errand.from);
        (self.next == Some(range.first) && self.numbers == errand.batches).then_some(Self { range, next: None, ..self })
    }

    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    /// Takes the range that has come, and says whether it was the last.
    pub fn add(&mut self, seat: &Seat, parts: Parts) -> bool {
        self.pieces.push((self.range, parts));
        self.next = seat.range.after(self.range);
        self.next.is_none()
    }

    /// The elements of the whole batches, and all the parts' names. This blocks.
    pub fn assemble(self, seat: &Seat) -> Option<(Shares, Vec<Digest>)> {
        let (mut whole, mut all_names) = (Shares::zeros(self.elements), Vec::new());
        for (range, parts) in self.pieces {
            let (elements, names) = parts.assemble()?;
            seat.scatter(&self.batches, range, &elements, &mut whole);
            all_names.extend(names);
        }
        Some((whole, all_names))
    }
}
