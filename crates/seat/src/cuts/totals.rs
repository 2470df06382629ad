//! Cutting the logbooks in which a version and a summary differ into chunks, which work their figures out from the drivers' totals.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ledgerline_committee::{Context, Halt, PublicKey};
use ledgerline_engine::{ChangeCircuit, ChunkLimit, Figures, PackLimit, Run};
use ledgerline_ledger::{Ranges, Summary};
use ledgerline_query::Rate;
use ledgerline_sharing::{Digest, Fp, Shares};
use ledgerline_store::BatchId;

use super::{Cut, Scattered, Source, Term, cut_with_packs};
use crate::{Columns, Difference, Roll, Seat, Selection};

/// What one chunk's figures are worked out from.
pub struct Change {
    pub(super) circuit: Arc<ChangeCircuit>,
    columns: Columns,
    /// The logbooks that are added or subtracted. Without any, the figures are all that those columns have.
    logbooks: Option<Cut>,
    /// How many figures that makes, and of how many drivers.
    pub(super) figures: usize,
    pub(super) drivers: usize,
}

/// Cuts one round's changes.
pub struct Changing {
    circuit: Arc<ChangeCircuit>,
    limit: ChunkLimit,
    figures: Arc<Figures>,
    roll: Roll,
    summary: Summary,
}

impl Change {
    pub(super) fn name(&self, is_before: bool) -> &'static str {
        match (self.logbooks.as_ref().map(|cut| matches!(cut.term, Term::Added)), is_before) {
            (Some(true), false) => "figures after adding",
            (Some(true), true) => "figures before adding",
            (Some(false), false) => "figures after subtracting",
            (Some(false), true) => "figures before subtracting",
            (None, _) => "all figures",
        }
    }

    /// Works out one column after another of the figures, and then of their headers.
    pub async fn work_out(
        &self,
        cx: &mut Context,
        seat: &Seat,
        ids: &[BatchId],
        is_before: bool,
    ) -> Result<Shares, Halt> {
        let totals = self.columns.open(cx, (seat, &self.circuit), ids).await?;
        let Some(cut) = &self.logbooks else { return self.circuit.all_figures(cx, &totals).await };
        let source = Source::open_among(cx, (seat, cut), ids, || self.circuit.reads()).await?;
        let runs = (&cut.runs[..], matches!(cut.term, Term::Added));
        let changes = cut.read(seat, &source, |trip, city| self.circuit.load(runs, trip, city));
        self.circuit.figures(cx, (changes.map_err(|error| cut.abstain(seat, &error))?, totals), is_before).await
    }

    /// Has the chunk read those.
    pub fn source(&self, seat: &Seat, columns: &[Fp]) -> Source {
        let wanted = [Rate::COLUMNS, seat.format.schema().places()].map(|count| (0..count).collect());
        Source::of_columns(columns, wanted, [self.figures; 2])
    }
}

impl Source {
    /// The same as [`Self::open`], where some of the sharings are of a summary's pages.
    pub async fn open_among(
        cx: &mut Context,
        of: (&Seat, &Cut),
        ids: &[BatchId],
        wanted: impl FnOnce() -> [BTreeSet<usize>; 2],
    ) -> Result<Self, Halt> {
        let others = Vec::from_iter(ids.iter().copied().filter(|id| Summary::numbered(id.sequence).is_none()));
        Self::open(cx, of, &others, wanted).await
    }
}

impl Changing {
    /// The summary must have totals. This blocks.
    pub fn new(seat: &Seat, figures: Arc<Figures>, roll: Roll, summary: Summary) -> Self {
        let circuit = Arc::new(ChangeCircuit::new(&seat.format));
        let (limit, most) = (circuit.limit(true), figures.most_rows());
        let limit = limit.min(ChunkLimit { runs: most, short_runs: most, ..limit });
        Self { circuit, limit, figures, roll, summary }
    }

    /// The drivers whose changes are too many for a chunk, or go both ways.
    pub fn unserved(&self, seat: &Seat, Difference { added, subtracted, .. }: &Difference) -> BTreeSet<PublicKey> {
        let mut sizes = BTreeMap::<_, [[usize; 2]; 2]>::new();
        for (side, Selection { batches, excluded, .. }) in [added, subtracted].into_iter().enumerate() {
            for saved in batches {
                for &(driver, own) in saved.runs.iter().filter(|run| !excluded.contains(&(saved.number, run.0))) {
                    let [rows, runs] = &mut sizes.entry(driver).or_default()[side];
                    (*rows, *runs) = (*rows + own, *runs + 1);
                }
            }
        }
        let most = PackLimit::new(seat.format.pack()).narrow(self.limit);
        let is_served = |sides: &[[usize; 2]; 2]| {
            sides.contains(&[0; 2]) && sides.iter().all(|&[rows, runs]| rows <= most.rows && runs <= most.runs)
        };
        sizes.into_iter().filter(|(_, sides)| !is_served(sides)).map(|it| it.0).collect()
    }

    /// The chunks that add some logbooks, or subtract them. None is of a driver who is [unserved](Self::unserved).
    pub fn cut(&self, packs: (&Seat, &Ranges), logbooks: &Selection, term: Term) -> Vec<Cut> {
        let both = |cut: Cut| {
            let (drivers, unpacking) = (Vec::from_iter(cut.runs.iter().map(|run| run.driver)), cut.unpacking);
            let change = self.change(&drivers, Some(cut.being(term.clone())));
            [false, true].map(|is_before| Cut { unpacking, ..self.chunk(&change, &drivers, is_before) })
        };
        cut_with_packs(packs, logbooks, |_, _| true, self.limit).into_iter().flat_map(both).collect()
    }

    /// Those that subtract all the figures that the summary has of some drivers, in so many places.
    pub fn cut_without(&self, drivers: &BTreeSet<PublicKey>, places: usize) -> Vec<Cut> {
        let has_any = |&driver: &Digest| self.roll.columns(&self.summary, [driver].into_iter()).count() > 0;
        let drivers = Vec::from_iter(drivers.iter().map(|driver| Digest(driver.0)).filter(has_any));
        let chunk = |some: &[Digest]| {
            let drivers = Vec::from_iter(some.iter().flat_map(|&driver| std::iter::repeat_n(driver, places)));
            self.chunk(&self.change(&drivers, None), &drivers, true)
        };
        drivers.chunks((self.limit.runs / places).max(1)).map(chunk).collect()
    }

    /// `drivers` has each figure's.
    fn change(&self, drivers: &[Digest], logbooks: Option<Cut>) -> Arc<Change> {
        let columns = self.roll.columns(&self.summary, drivers.iter().copied());
        let (figures, drivers) = (drivers.len(), BTreeSet::from_iter(drivers).len());
        Arc::new(Change { circuit: self.circuit.clone(), columns, logbooks, figures, drivers })
    }

    fn chunk(&self, change: &Arc<Change>, drivers: &[Digest], is_before: bool) -> Cut {
        let mut batches = change.columns.pages();
        change.logbooks.iter().for_each(|cut| batches.add(&cut.batches));
        Cut {
            rows: Scattered::new(std::iter::once(0..drivers.len())),
            runs: drivers.iter().map(|&driver| Run { rows: 1, driver, is_old: true, saved: 0 }).collect(),
            term: Term::Changed { of: self.figures.clone(), change: change.clone(), is_before },
            ..Cut::without_rows(batches)
        }
    }
}
