//! The parts of one page of a summary: the page as it was, and what some rows add to it or take from it.

use std::sync::Arc;

use ledgerline_committee::{Context, Halt, PublicKey};
use ledgerline_engine::SummaryCircuit;
use ledgerline_ledger::{Ranges, Summary};
use ledgerline_query::SummaryPage;
use ledgerline_seat::archived::{Archived, Sought};
use ledgerline_seat::cuts::{Cut, Source, Term, cut_archived, cut_with_packs, name_of_cuts};
use ledgerline_seat::{Difference, NextPage, Seat};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::BatchId;
use tokio::sync::Mutex;
use tokio::time::sleep;

use super::read;
use crate::{READYING, blocking};

/// The ciphertext that the last page needed, and the next one will.
pub(super) type Fetched = Mutex<Option<(Sought, Arc<Archived>)>>;

/// It waits for as long as an object is out of reach.
async fn fetch(seat: &Arc<Seat>, sought: Sought, fetched: &Fetched) -> Option<Arc<Archived>> {
    let mut fetched = fetched.lock().await;
    fetched.take_if(|(last, _)| *last != sought);
    while fetched.is_none() && !sought.is_empty() {
        match seat.archived(&sought, usize::MAX).await {
            Ok(archived) => *fetched = Some((sought.clone(), archived)),
            Err(error) => {
                tracing::warn!(tenure = ?seat.tenure, %error, "cannot yet fetch archived rows for the summary");
                sleep(READYING).await;
            }
        }
    }
    fetched.as_ref().map(|(_, archived)| archived.clone())
}

pub(super) struct Summarising {
    pub(crate) page: SummaryPage,
    circuit: SummaryCircuit,
    /// One for each part. If the page goes on from an earlier one, the first has that and no rows.
    pub(crate) cuts: Vec<Cut>,
}

impl Summarising {
    pub(crate) async fn prepare(seat: Arc<Seat>, next: NextPage, fetched: &Fetched) -> Self {
        let sought = next.sought(seat.node.replica().current().state.exclusions(), seat.range);
        let archived = fetch(&seat, sought, fetched).await;
        blocking(move || Self::new(&seat, &next.source(), &next, archived)).await
    }

    fn new(seat: &Seat, from: &Summary, next: &NextPage, archived: Option<Arc<Archived>>) -> Self {
        let (NextPage { to, packed, boundary, .. }, current) = (next, seat.node.replica().current());
        let (page, exclusions) = (seat.format.schema().summary_pages()[to.pages], current.state.exclusions());
        let circuit = SummaryCircuit::new(&seat.format, page);
        let [before, after] = [from, to].map(|it| it.batches.without(&(0..boundary.batches()).into()));
        let counted = [(&before, from.exclusions), (&after, to.exclusions)];
        let Difference { added, subtracted, .. } = seat.index().borrow().difference(exclusions, counted, |_, _| false);

        let earlier = (from.pages > 0).then(|| Ranges::from_iter([from.page(to.pages).number()]));
        let mut cuts = Vec::from_iter(earlier.map(Cut::without_rows));
        for (indexed, counted_by, term) in
            [(added, [false, true], Term::Added), (subtracted, [true, false], Term::Subtracted)]
        {
            let is_chosen = |batch, saved, driver: &PublicKey| {
                [from, to].map(|it| it.counts(exclusions, batch, saved, driver)) == counted_by
            };
            let retired =
                archived.iter().flat_map(|it| cut_archived(seat, &it.choose(is_chosen), |_, _| true, circuit.limit()));
            let all = cut_with_packs((seat, packed), &indexed, |_, _| true, circuit.limit()).into_iter().chain(retired);
            cuts.extend(all.map(|cut| cut.being(term.clone())));
        }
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
