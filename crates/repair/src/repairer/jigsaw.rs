//! Putting batches together from heirs that each have a part of the range, since blocks that a decree dropped had split it.
//!
//! The leader takes them in the order of their ranges, by one salvage after another in the same lane. Every row has its own seal,
//! and every part comes with a sharing of the same key. So the rows of all, with the key of one that has any, are a sharing of the whole.
//!
//! If any heir has only packs, that key is gone. A new one then comes first, and every range is [sealed again](super::unpacking).

use std::sync::Arc;

use ledgerline_ledger::{Derived, Ranges, Span};
use ledgerline_messages::repair_sessions::{Content, RepairSession};
use ledgerline_seat::{Saved, Seat};
use ledgerline_sharing::{Digest, Shares};

use super::parts::Parts;
use super::payload::Payload;
use super::unpacking::Unsealed;

/// What a receiver has so far.
pub struct Jigsaw {
    numbers: Ranges,
    pub(crate) batches: Vec<Saved>,
    /// How many are stored for those.
    pub(crate) elements: usize,
    /// What has come of each range.
    pieces: Vec<(Span, Parts)>,
    /// The tenure that each range is from.
    pub(crate) heirs: Vec<u64>,
    /// Those of every part that has come.
    names: Vec<Digest>,
    /// What is on its way.
    awaited: Option<(Span, Content)>,
    /// Where the first range that is lacking begins.
    next: Option<u64>,
    key: Option<Arc<Parts>>,
    /// That range's rows, from when they have come until they are sealed.
    pub(crate) unsealed: Option<Arc<Unsealed>>,
}

impl Jigsaw {
    /// `None` unless the repair session may come first, and the whole batches could have travelled together.
    pub(crate) fn new(seat: &Seat, repair_session: &RepairSession, range: Span) -> Option<Self> {
        // Each half has zeros for the other's keys, and nothing in a table's shape says which those are.
        (!repair_session.batches.iter().any(Derived::is_table)).then_some(())?;
        let batches = seat.load(&repair_session.batches).filter(|_| !seat.can_remake(&repair_session.batches))?;
        let elements = Payload::new(batches.iter().map(|it| seat.shape(it)).collect(), false)?.elements();
        let (numbers, next) = (repair_session.batches.clone(), Some(seat.range.first));
        let (pieces, heirs, names, awaited, key, unsealed) = Default::default();
        Self { numbers, batches, elements, pieces, heirs, names, awaited, next, key, unsealed }
            .go_on(repair_session, range)
    }

    /// `None` unless a repair session brings what is next of the same batches. So no leader can mix seals under different keys.
    pub(crate) fn go_on(mut self, repair_session: &RepairSession, range: Span) -> Option<Self> {
        let is_due = match repair_session.content {
            Content::Stored => self.key.is_none(),
            Content::Key => self.is_empty(),
            Content::Rows { .. } => self.key.is_some() && self.unsealed.is_none(),
            Content::Sealed => self.unsealed.is_some() && self.heirs.last() == Some(&repair_session.from),
        };
        self.heirs.extend(repair_session.content.is_sent().then_some(repair_session.from));
        let is_free = self.awaited.replace((range, repair_session.content)).is_none();
        (is_due && is_free && self.next == Some(range.first) && self.numbers == repair_session.batches).then_some(self)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.names.is_empty()
    }

    /// Takes what has come, and says whether it was the last.
    pub(crate) fn add(&mut self, seat: &Seat, parts: Parts) -> bool {
        let Some((range, content)) = self.awaited.take() else { return false };
        self.names.extend(parts.names());
        match content {
            Content::Key => self.key = Some(parts.into()),
            Content::Rows { is_packed } => {
                self.unsealed = self.key.clone().map(|key| Unsealed { key, rows: parts, is_packed }.into());
            }
            Content::Stored | Content::Sealed => {
                self.pieces.push((range, parts));
                (self.next, self.unsealed) = (seat.range.after(range), None);
            }
        }
        self.next.is_none()
    }

    /// The elements of the whole batches, and all the parts' names. This blocks.
    pub(crate) fn assemble(self, seat: &Seat) -> Option<(Shares, Vec<Digest>)> {
        let mut whole = Shares::zeros(self.elements);
        for (range, parts) in self.pieces {
            seat.scatter(&self.batches, range, &parts.assemble()?.0, &mut whole);
        }
        Some((whole, self.names))
    }
}
