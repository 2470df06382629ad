//! The inputs of a closing chunk: subtotals that together count each of a long driver's pieces exactly once.
//!
//! Each piece has a slot, from 1 on. A [`PartialSum`](super::cover::Partial sum) that ended among the pieces is offered in the slot of each that it
//! reaches, so it is chosen, or passed over, like any result of theirs. Whatever mixture is chosen, the furthest partial sum in it
//! stands for all the pieces that it reaches.

use std::ops::Range;

use ledgerline_committee::Input;
use ledgerline_sharing::Shares;

use super::cover::Sums;

/// How many inputs the partial sums in an offer may come to. The furthest is offered in any case.
const FOR_PARTIAL_SUMS: usize = 4096;

/// The chunks that one closes, if any.
#[derive(Clone)]
pub(super) struct Pieces {
    pub(crate) sums: Sums,
    pub(crate) range: Range<usize>,
}

impl Pieces {
    pub(crate) fn offers(&self) -> Vec<Input> {
        let own = self.sums.chunks[self.range.clone()].iter().zip(1..).flat_map(|(piece, slot)| piece.offers(slot));
        let most = FOR_PARTIAL_SUMS.checked_div(self.range.len()).map_or(0, |most| most.max(1));
        let partial_sums = self.sums.partial_sums_among(self.range.start).into_iter().take(most);
        let carried =
            partial_sums.flat_map(|(name, it)| (1..=self.within(it.reach)).map(move |slot| Input { slot, name }));
        own.chain(carried).collect()
    }

    /// This member's shares of the pieces' `len` subtotals, added up if there are any, if it has what was chosen for every piece. It may block.
    pub(crate) fn chosen(&self, inputs: &[Input], len: usize) -> Option<Option<Shares>> {
        let (partial_sums, mut own, mut named) =
            (self.sums.partial_sums_among(self.range.start), Vec::new(), Vec::new());
        for (piece, slot) in self.sums.chunks[self.range.clone()].iter().zip(1..) {
            let input = inputs.get(slot - 1).filter(|input| input.slot == slot)?;
            match partial_sums
                .iter()
                .find(|(name, partial_sum)| *name == input.name && slot <= self.within(partial_sum.reach))
            {
                Some((_, partial_sum)) => named.push(partial_sum),
                None => own.push((slot, piece.chosen(slot, input)?)),
            }
        }
        let furthest = named.into_iter().max_by_key(|partial_sum| partial_sum.reach);
        let reached = furthest.map_or(0, |partial_sum| self.within(partial_sum.reach));
        let mut total = match furthest {
            Some(partial_sum) => Some(Shares::clone(&*partial_sum.subtotals.fetch()?).resized(len)),
            None => None,
        };
        for (_, piece) in own.iter().filter(|(slot, _)| *slot > reached) {
            let piece = piece.fetch()?;
            total = Some(total.map_or_else(|| piece.subtotals().clone(), |total| total + piece.subtotals()));
        }
        Some(total)
    }

    /// How many of the pieces a partial sum reaches that ended among them, or among their closing chunks.
    fn within(&self, reach: usize) -> usize {
        reach.min(self.range.end) - self.range.start
    }
}
