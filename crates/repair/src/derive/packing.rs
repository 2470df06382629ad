//! The parts of one pack. Each packs some rows, unpacks them again and compares.

use std::sync::Arc;

use ledgerline_committee::{Context, Halt};
use ledgerline_engine::{PackLimit, pack};
use ledgerline_ledger::Ranges;
use ledgerline_query::PackFormat;
use ledgerline_seat::cuts::{Cut, Source, cut, name_of_cuts};
use ledgerline_seat::{Seat, Selection};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::{BatchId, Error};

use super::read;

pub(super) struct Packing {
    limit: PackLimit,
    /// Of a packed row.
    elements: usize,
    /// One for each part, in the order of the rows.
    pub(crate) cuts: Vec<Cut>,
}

impl Packing {
    pub(crate) fn new(seat: &Seat, sources: &Ranges) -> Self {
        let (format, index) = (seat.format.pack(), seat.index());
        let batches = sources.iter().filter_map(|number| index.borrow().get(number).cloned()).collect();
        let limit = PackLimit::new(format);
        let cuts = cut(&Selection { batches, ..Selection::default() }, |_, _| true, limit.chunks());
        Self { limit, elements: format.bits.len(), cuts }
    }

    pub(crate) fn name(&self) -> Digest {
        Digest::of("parts of a pack", &name_of_cuts(&self.cuts))
    }

    pub(crate) fn memory(&self, part: usize) -> usize {
        self.limit.memory(&self.cuts[part].runs)
    }

    /// Gives the elements of one packed row after another.
    pub(crate) async fn compute(
        &self,
        cx: &mut Context,
        seat: &Seat,
        part: usize,
        ids: &[BatchId],
    ) -> Result<Shares, Halt> {
        let (cut, format) = (&self.cuts[part], &seat.format);
        let all = |width, column: &mut dyn FnMut(usize) -> Result<Shares, Error>| {
            (0..width).map(|at| Ok((at, column(at)?))).collect::<Result<_, Error>>()
        };
        let [trips, headers] = [format.trips(), format.headers()].map(|it| it.stored_width());
        let stored = read(seat, || {
            cut.read(seat, &Source::Batches(ids.into()), |trip, city| Ok((all(trips, trip)?, all(headers, city)?)))
        })?;
        let Some(elements) =
            pack(cx, format.pack(), &Vec::from_iter(cut.runs.iter().map(|run| run.rows)), stored).await?
        else {
            tracing::error!(tenure = ?seat.tenure, batches = ?cut.batches, "rows do not come back from a pack, and are not packed");
            return Err(Halt::Abstained);
        };
        Ok((0..elements[0].len()).flat_map(|row| elements.iter().map(move |column| column[row])).collect())
    }

    /// The pack's columns, one after another.
    pub(crate) fn assemble(&self, parts: &[Arc<Shares>]) -> Shares {
        let (by_row, width) =
            (Shares::concat(parts.iter().map(|part| &part[..])), PackFormat::TRIPS_A_SEAL * self.elements);
        (0..width).flat_map(|column| by_row.iter().skip(column).step_by(width).copied()).collect()
    }
}
