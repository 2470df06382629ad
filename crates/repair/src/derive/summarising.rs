//! The parts of one page of a summary: the page as it was, and what some rows add to it or take from it.

use ledgerline_committee::{Context, Halt};
use ledgerline_engine::SummaryCircuit;
use ledgerline_ledger::{Position, Ranges};
use ledgerline_query::SummaryPage;
use ledgerline_seat::cuts::{Cut, Source, Term, cut_with_packs, name_of_cuts};
use ledgerline_seat::{Difference, NextPage, Seat};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;

use super::read;

pub(super) struct Summarising {
    pub(crate) page: SummaryPage,
    circuit: SummaryCircuit,
    /// One for each part. If the page goes on from an earlier one, the first has that and no rows.
    pub(crate) cuts: Vec<Cut>,
}

impl Summarising {
    pub(crate) fn new(seat: &Seat, NextPage { from, to, packed }: &NextPage) -> Self {
        let page = seat.format.schema().summary_pages()[to.pages];
        let (circuit, current, none) =
            (SummaryCircuit::new(&seat.format, page), seat.node.replica().current(), Ranges::default());
        let before = from.as_ref().map_or((&none, Position(0)), |from| (&from.batches, from.exclusions));
        let counted = [before, (&to.batches, to.exclusions)];
        let Difference { added, subtracted, .. } =
            seat.index().borrow().difference(current.state.exclusions(), counted, |_, _| false);

        let earlier = from.iter().map(|from| Ranges::from_iter([from.page(to.pages).number()]));
        let mut cuts = Vec::from_iter(earlier.map(Cut::without_rows));
        cuts.extend(cut_with_packs((seat, packed), &added, |_, _| true, circuit.limit()));
        cuts.extend(
            cut_with_packs((seat, packed), &subtracted, |_, _| true, circuit.limit())
                .into_iter()
                .map(|it| it.being(Term::Subtracted)),
        );
        Self { page, circuit, cuts }
    }

    pub(crate) fn name(&self) -> Digest {
        Digest::of("page of a summary", &(self.page, name_of_cuts(&self.cuts)))
    }

    pub(crate) fn memory(&self, part: usize) -> usize {
        self.circuit.memory(&self.cuts[part].runs) + self.cuts[part].unpacking.unwrap_or(0)
    }

    pub(crate) async fn compute(
        &self,
        cx: &mut Context,
        seat: &Seat,
        part: usize,
        ids: &[BatchId],
    ) -> Result<Shares, Halt> {
        let cut = &self.cuts[part];
        if cut.runs.is_empty() {
            return read(seat, || seat.page(ids[0]));
        }
        let source = Source::open(cx, (seat, cut), ids, || self.circuit.reads()).await?;
        let rows = read(seat, || cut.read(seat, &source, |trip, city| self.circuit.load(&cut.runs, trip, city)))?;
        Ok(cut.term.of(self.circuit.run(cx, &rows).await?))
    }
}
