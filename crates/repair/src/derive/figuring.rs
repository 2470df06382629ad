//! The parts of one row group's running figures. Each works out those of some logbooks, from all their drivers' earlier ones.

use std::sync::Arc;

use ledgerline_committee::{Context, Halt};
use ledgerline_engine::FigureCircuit;
use ledgerline_ledger::Ranges;
use ledgerline_query::Rate;
use ledgerline_seat::Seat;
use ledgerline_seat::cuts::{Chains, FigurePart, Source, cut_to_figure};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;

use super::read;

pub(super) struct Figuring {
    circuit: FigureCircuit,
    /// How many the row group has.
    logbooks: usize,
    pub(crate) parts: Vec<FigurePart>,
}

impl Figuring {
    /// `readable` are the batches in which its drivers' earlier logbooks are sought. No job reads the figures of a driver who has others.
    pub(crate) fn new(seat: &Seat, rate: Rate, sources: &Ranges, readable: &Ranges) -> Self {
        let (circuit, current, index) =
            (FigureCircuit::new(&seat.format, rate), seat.node.replica().current(), seat.index());
        let read = Vec::from_iter(readable.iter().filter_map(|number| index.borrow().get(number).cloned()));
        let logbooks = read.iter().filter(|saved| sources.contains(saved.number)).map(|saved| saved.runs.len()).sum();
        let parts = cut_to_figure((&read, sources), current.state.exclusions(), &circuit);
        Self { circuit, logbooks, parts }
    }

    pub(crate) fn name(&self) -> Digest {
        let parts =
            Vec::from_iter(self.parts.iter().map(|part| (&part.chains.cut.batches, &part.chains.wanted, &part.places)));
        Digest::of("parts of running figures", &(&self.circuit, parts))
    }

    pub(crate) fn memory(&self, part: usize) -> usize {
        self.parts[part].held * size_of::<u64>()
    }

    pub(crate) async fn compute(
        &self,
        cx: &mut Context,
        seat: &Seat,
        part: usize,
        ids: &[BatchId],
    ) -> Result<Shares, Halt> {
        let chains @ Chains { cut, wanted, .. } = &self.parts[part].chains;
        // A batch that has been packed meanwhile is given as its pack. The next recipe will do without it.
        ids.iter().map(|id| id.sequence).eq(cut.batches.iter()).then_some(()).ok_or(Halt::Abstained)?;
        let source = Source::Batches(ids.into());
        let rows = read(seat, || {
            cut.read(seat, &source, |trip, city| self.circuit.running.load(chains.lengths(), wanted, trip, city))
        })?;
        self.circuit.run(cx, &rows, wanted).await
    }

    /// The batch's columns, one after another. A logbook that is in no part has zeros.
    pub(crate) fn assemble(&self, made: &[Arc<Shares>]) -> Shares {
        let mut columns = Shares::zeros(2 * Rate::COLUMNS * self.logbooks);
        for (FigurePart { places, .. }, made) in self.parts.iter().zip(made) {
            for (column, own) in columns.chunks_mut(self.logbooks).zip(made.chunks(places.len())) {
                places.iter().zip(own).for_each(|(&place, &element)| column[place] = element);
            }
        }
        columns
    }
}
