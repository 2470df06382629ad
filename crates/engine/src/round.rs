//! One of a job's rounds: a partition's part in it, and the home's.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock, OnceLock};

use ledgerline_committee::gadget::{DIGITS, Masks, Stock};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Analysis, ColumnSet, Refusal};
use ledgerline_sharing::{Digest, Shares};

use crate::chunk::Left;
use crate::circuit::MOST_GATES;
use crate::cost::Loads;
use crate::gain::GainRound;
use crate::gather::are_short;
use crate::holdout::STRETCH;
use crate::job::{Conclusion, Job, Progress};
use crate::limits::{MAX_GATES, MAX_SUMS, check_kept, too_large};
use crate::linking::Linking;
use crate::pass::Pass;
use crate::regression::{RegressionRound, after};
use crate::robust::RobustRound;
use crate::screening::Screening;
use crate::study::{AuditRound, StudyJob};
use crate::table::TableRound;
use crate::tally::Tallies;
use crate::values::Rows;
use crate::{Chunk, ChunkLimit, DerivedCircuit, Figures, Lookup, Reader, Run, Summed};

/// The products for one driver, and those of the home's arithmetic on all its cells, must each fit in one attempt.
const MAX_IN_ONE_PIECE: usize = 1 << 22;
/// A chunk's derived columns can be worked out in so many attempts. A handoff undoes those of a chunk that is not summed yet.
const MOST_SLICES: usize = 12;

/// One pass over the rows, and what the home makes of it.
pub struct Round {
    pub(crate) job: Job,
    pub(crate) pass: Pass,
    pub(crate) home: Home,
    pub(crate) progress: Progress,
    /// The study that its job is part of, if any, and how far that had come.
    pub(crate) of_study: Option<(Arc<StudyJob>, Progress)>,
    /// The circuits of the earlier rounds, for a chunk that has lost what they kept.
    recap: OnceLock<Vec<Tallies>>,
    loads: OnceLock<Loads>,
    sparse_loads: OnceLock<Option<Loads>>,
    /// Of other drivers, and of sparse ones.
    loads_afresh: [OnceLock<Loads>; 2],
    pub(crate) suits_crew_only: OnceLock<bool>,
    /// A pass with the same sums, for a chunk that has stored products on every row. Planning need not work it out.
    shortcut: LazyLock<Option<Pass>, Box<dyn FnOnce() -> Option<Pass> + Send>>,
    derived_sets: OnceLock<BTreeSet<ColumnSet>>,
    lookup: OnceLock<Option<Arc<Lookup>>>,
    figures: OnceLock<Option<Arc<Figures>>>,
}

pub(crate) enum Home {
    Table(Box<TableRound>),
    Regression(Box<RegressionRound>),
    Robust(Box<RobustRound>),
    Screening(Box<Screening>),
    Linking(Box<Linking>),
    Gain(Box<GainRound>),
    Audit(AuditRound),
}

impl Round {
    pub(crate) fn new(job: Job, pass: Pass, home: Home, progress: Progress) -> Self {
        let (of_study, recap, loads, derived_sets, lookup) = Default::default();
        Self {
            job,
            pass,
            home,
            progress,
            of_study,
            recap,
            loads,
            sparse_loads: OnceLock::new(),
            loads_afresh: Default::default(),
            suits_crew_only: OnceLock::new(),
            shortcut: LazyLock::new(Box::new(|| None)),
            derived_sets,
            lookup,
            figures: OnceLock::new(),
        }
    }

    /// Gives it a shortcut, if that takes fewer products.
    pub(crate) fn or_by(self, shortcut: impl FnOnce() -> Option<Pass> + Send + 'static) -> Self {
        let products = |pass: &Pass| (pass.preparation.circuit.load() + pass.tallies.circuit.load()).products;
        let own = products(&self.pass);
        let shortcut = move || shortcut().filter(|pass| products(pass) < own);
        Self { shortcut: LazyLock::new(Box::new(shortcut)), ..self }
    }

    /// The derived columns that would save it work.
    pub fn derived_sets(&self) -> &BTreeSet<ColumnSet> {
        let passes = [&self.pass].into_iter().chain(&*self.shortcut);
        self.derived_sets.get_or_init(|| passes.flat_map(Pass::derived_sets).collect())
    }

    /// How it reads a summary, if it can.
    pub fn lookup(&self) -> Option<&Arc<Lookup>> {
        self.lookup.get_or_init(|| Lookup::new(self).map(Arc::new)).as_ref()
    }

    /// How it reads drivers' running figures, if it can.
    pub fn figures(&self) -> Option<&Arc<Figures>> {
        self.figures.get_or_init(|| Figures::new(self).map(Arc::new)).as_ref()
    }

    /// The circuit for the rows that lack derived columns, if a chunk cannot do without those. One that `resumes` has
    /// what the round before left.
    pub fn derived_circuit(&self, resumes: bool) -> Option<&DerivedCircuit> {
        let reads_any = || self.pass.reads(None)[0].iter().any(|&at| self.job.format.derived().get(at).is_some());
        Some(self.pass.derived()).filter(|circuit| circuit.width() > 0 && (!resumes || reads_any()))
    }

    pub(crate) fn pass_over(&self, has_derived: bool) -> &Pass {
        self.shortcut.as_ref().filter(|_| has_derived).unwrap_or(&self.pass)
    }

    /// Refuses one that is too large to run, or could not be exact.
    pub(crate) fn check(&self) -> Result<(), Refusal> {
        let at_home =
            if let Home::Table(round) = &self.home { round.first.as_ref().map(|it| &it.1.circuit) } else { None };
        if self.pass.circuits().chain(at_home).any(|circuit| circuit.is_too_wide) {
            return Err(Refusal::TooWide);
        }
        let gates = self.pass.circuits().chain(at_home).map(|circuit| circuit.gates.len()).max();
        // After a screening the real circuit depends on which atoms are fat, and must not be hopeless whichever are.
        let room = if self.progress.fat.is_empty() { MOST_GATES } else { MOST_GATES / 4 };
        too_large("products or more to make on a row", gates.unwrap_or(0), room)?;
        let Loads { row, run, driver, .. } = self.loads() + self.loads_of_lacking();
        too_large("sums to take in one round", self.sums(), MAX_SUMS)?;
        too_large("sums to keep for its audit", self.kept(), 4 * MAX_SUMS)?;
        let most = if row.masks > 0.0 { MOST_GATES } else { MAX_GATES };
        too_large("products a trip to make in one round", row.products, most)?;
        too_large("products a driver", (run + driver).products, MAX_IN_ONE_PIECE)?;
        let cells = self.job.query.as_ref().map_or(0, |query| query.table.grouping.cells());
        too_large(
            "products to make on aggregates",
            cells * at_home.map_or(0, |it| it.load().products),
            MAX_IN_ONE_PIECE,
        )?;
        too_large("products to sort one driver's sums by city", self.pass.products_to_sort(), MAX_IN_ONE_PIECE)
    }

    /// About how many masks the home spends, if no cell is withheld.
    pub fn masks(&self) -> usize {
        match &self.home {
            Home::Table(round) => round.masks(),
            Home::Regression(round) => round.masks(),
            Home::Robust(round) => round.masks(),
            Home::Screening(_) | Home::Linking(_) | Home::Audit(_) => 0,
            Home::Gain(round) => round.masks(),
        }
    }

    /// About how many masks a chunk with these runs spends, and no fewer unless it has lost what the round before left.
    pub fn masks_of(&self, runs: &[Run]) -> usize {
        let Loads { row, run, driver } =
            if are_short(runs) { self.loads_of(runs) } else { self.pass.loads(!self.resumes(), false) };
        let (rows, drivers) =
            (runs.iter().map(|run| run.rows).sum(), runs.chunk_by(|a, b| a.driver == b.driver).count());
        let parts = [(row, rows), (run, runs.len()), (driver, drivers)];
        // The last mask of a column may be part empty.
        parts.map(|(load, count)| (load.masks * (count + DIGITS) as f64) as usize).iter().sum()
    }

    /// Whether a chunk needs some though all its rows have their derived columns.
    pub fn always_needs_masks(&self) -> bool {
        let Loads { row, run, driver } = self.pass_over(true).loads(!self.resumes(), true);
        (row + run + driver).masks > 0.0
    }

    /// Whether a chunk may need masks, if only because it has lost what the earlier rounds left.
    pub(crate) fn chunks_need_masks(&self) -> bool {
        let earlier = self.recap().iter().map(|tallies| &tallies.circuit);
        self.pass.circuits().chain(earlier).any(|circuit| circuit.load().masks > Default::default())
    }

    /// The hash of its circuits, and of where each sum lies. Builds that differ in those would add unlike sums up, to a wrong answer.
    pub fn layout(&self) -> Digest {
        Digest::of("layout of a round", &(&self.pass, self.pass.derived(), &*self.shortcut))
    }

    /// How many sums each chunk gives.
    pub fn sums(&self) -> usize {
        self.pass.len()
    }

    /// How many secrets the home's last round has left for this one.
    pub fn kept(&self) -> usize {
        match &self.home {
            Home::Table(round) => round.kept(),
            Home::Audit(round) => round.kept,
            _ => 0,
        }
    }

    /// Whether it is likely to leave any for the next. Only those who have concluded it can then conclude that.
    pub fn may_keep(&self) -> bool {
        match &self.home {
            Home::Table(round) => round.may_go_on(),
            Home::Audit(_) => true,
            _ => false,
        }
    }

    /// How many subtotals a piece leaves, if its driver has so many runs.
    pub fn subtotals(&self, runs: usize) -> usize {
        self.pass.rollups().next().map_or(0, |rollup| rollup.subtotals_of(runs))
    }

    /// How large its chunks may be. A later round depends on what was opened, and may take far more than was planned, as where
    /// quantiles lie far apart. It is then cut for what it really takes, and so are those after it, which may have to repeat it.
    pub fn limit(&self) -> ChunkLimit {
        if !self.resumes() {
            return self.job.limit().min(self.own_limit());
        }
        let limits = self.earlier().map(|round| round.own_limit()).chain([self.own_limit()]);
        limits.fold(self.job.limit(), ChunkLimit::followed_by)
    }

    /// About how many bytes an attempt at a chunk of these runs holds.
    pub fn memory(&self, runs: &[Run]) -> usize {
        self.memory_under(self.loads_of(runs), runs)
    }

    /// The same for a chunk that lacks what the round before left, and so prepares its rows and goes through the earlier rounds again.
    pub fn memory_afresh(&self, runs: &[Run]) -> usize {
        let is_sparse = self.are_sparse(runs);
        let afresh = || {
            let first =
                self.pass.sparse_loads(true).filter(|_| is_sparse).unwrap_or_else(|| self.pass.loads(true, true));
            self.earlier().fold(first, |loads, round| loads + round.loads_of(runs))
        };
        self.memory_under(*self.loads_afresh[usize::from(is_sparse)].get_or_init(afresh), runs)
    }

    fn memory_under(&self, Loads { row, run, driver }: Loads, runs: &[Run]) -> usize {
        let rows: usize = runs.iter().map(|run| run.rows).sum();
        let drivers = runs.chunk_by(|one, next| one.driver == next.driver).count();
        let sums = self.sums() * crate::cost::HELD_FOR_AN_OUTPUT;
        let [[row, of_a_row], [run, of_a_run], [driver, of_a_driver]] = [row, run, driver]
            .map(|load| [load.held_by(are_short(runs)), load.read.min(load.held_by(are_short(runs)))]);
        let never_at_once = (rows * of_a_row).min(runs.len() * of_a_run + drivers * of_a_driver);
        (rows * row + runs.len() * run + drivers * driver + sums - never_at_once) * size_of::<u64>()
    }

    /// [`Job::fits`] again, for the rounds so far as they were really cut.
    pub fn fits(&self, rows: u64, logbooks: u64) -> Result<(), Refusal> {
        let ([rows, runs], mut limit, last) = ([rows as usize, logbooks as usize], self.job.limit(), self.limit());
        if last == limit {
            return Ok(());
        }
        let mut kept: usize =
            self.job.plausible_rounds().take(1).map(|first| first.pass.kept(true, limit, rows, runs)).sum();
        for round in self.earlier() {
            let before = limit;
            limit = limit.followed_by(round.own_limit());
            kept += round.pass.kept(limit != before, limit, rows, runs);
        }
        kept += self.pass.kept(last != limit, last, rows, runs);
        check_kept(kept, 1 + self.progress.round as usize, last, [rows, runs])
    }

    /// How large its chunks could be, if no other round had to go on from them.
    pub fn own_limit(&self) -> ChunkLimit {
        let limit = self.loads().limit(self.job.plan().sums_by_driver(), self.job.format.schema().cities().len());
        let rows = limit.rows.min(MOST_SLICES * self.pass.derived().most_rows());
        let stretch = if let Home::Audit(_) = self.home { STRETCH } else { 1 };
        let sparse = self.pass.sparse().zip(self.sparse_loads());
        let sparse_rows = sparse.map_or([0; 2], |(rollup, loads)| [rollup.sparse_rows, loads.most_sparse_rows()]);
        ChunkLimit { rows, sparse_rows, closes_in_parts: self.pass.closes_in_parts(), stretch, ..limit }
    }

    /// Whether it goes on from what the round before left.
    pub fn resumes(&self) -> bool {
        !self.progress.cells.is_empty()
    }

    pub(crate) fn loads(&self) -> Loads {
        *self.loads.get_or_init(|| self.pass.loads(!self.resumes(), true))
    }

    fn sparse_loads(&self) -> Option<Loads> {
        *self.sparse_loads.get_or_init(|| self.pass.sparse_loads(!self.resumes()))
    }

    fn are_sparse(&self, runs: &[Run]) -> bool {
        self.pass.sparse().is_some_and(|rollup| rollup.are_sparse(runs))
    }

    fn loads_of(&self, runs: &[Run]) -> Loads {
        self.sparse_loads().filter(|_| self.are_sparse(runs)).unwrap_or_else(|| self.loads())
    }

    /// What it takes besides, if no row has its derived columns.
    pub(crate) fn loads_of_lacking(&self) -> Loads {
        let row = self.derived_circuit(self.resumes()).map(|circuit| circuit.load).unwrap_or_default();
        Loads { row, ..Loads::default() }
    }

    /// The columns of a trip's own, and the cities, that it may read of a chunk, which `has_before` what the last round made of it or not.
    pub fn reads(&self, has_before: bool) -> [BTreeSet<usize>; 2] {
        let recap = (!has_before || !self.resumes()).then(|| self.recap());
        let [mut columns, mut cities] = self.pass.reads(recap);
        let [by_shortcut, its_cities] = self.pass_over(true).reads(recap);
        let own = self.job.format.trips().stored_width();
        if columns.last().is_some_and(|&last| last >= own) {
            columns.extend(self.pass.derived().reads());
        }
        cities.extend(its_cities);
        [columns.into_iter().chain(by_shortcut).filter(|&at| at < own).collect(), cities]
    }

    /// Loads what this round holds of a chunk: `column` gives a stored column of its trips, and `city` one of the
    /// headers, with an element for each run. `before` is what the last round made of the same chunk; without it, the rows
    /// in play are worked out from the start. `first` is how many rows the partition's earlier chunks have, and
    /// exactness rests on it.
    ///
    /// `column` is also asked for those of its [derived sets](Self::derived_sets), and may give anything on the rows that are `lacking` them.
    ///
    /// # Panics
    /// If a column has the wrong length.
    pub fn chunk<E>(
        &self,
        (first, runs): (usize, Vec<Run>),
        before: Option<&Summed>,
        lacking: Vec<usize>,
        mut column: impl FnMut(usize) -> Result<Shares, E>,
        mut city: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<Chunk, E> {
        let (rows, left) =
            (runs.iter().map(|run| run.rows).sum(), before.filter(|_| self.resumes()).map(|it| it.left.clone()));
        let has_derived = lacking.is_empty() && rows > 0;
        let (pass, recap) = (self.pass_over(has_derived), left.is_none().then(|| self.recap()));
        let [mut columns, mut cities] = pass.reads(recap);
        let lacking = self.pass.lacking(&columns, lacking, &mut column)?;
        // A rollup reads the trips itself, and lets go of them once they are summed.
        if (pass.reads_late() || pass.preparation.rollup.is_some()) && rows > 0 {
            columns.retain(|&at| lacking.is_some() && self.job.format.derived().get(at).is_some());
            cities.retain(|_| !pass.reads_late());
        }
        let load = |all: BTreeSet<usize>, read: &mut dyn FnMut(usize) -> Result<Shares, E>| {
            all.into_iter().map(|at| Ok((at, read(at)?))).collect::<Result<_, E>>()
        };
        let chunk = Chunk {
            runs,
            first,
            has_derived,
            lacking,
            columns: if rows == 0 {
                columns.into_iter().map(|at| (at, Shares::default())).collect()
            } else {
                load(columns, &mut column)?
            },
            cities: load(cities, &mut city)?.into(),
            left,
            ..Chunk::default()
        };
        assert!(chunk.columns.values().all(|column| column.len() == rows), "a column has an element for each row");
        assert!(chunk.cities.values().all(|city| city.len() == chunk.runs.len()), "a city has an element for each run");
        Ok(chunk)
    }

    /// A partition's part. The round's total is the sum of this over every chunk of every partition.
    pub async fn sum_chunk(&self, cx: &mut Context, chunk: &Chunk, reader: Reader<'_>) -> Result<Summed, Halt> {
        let reads_old = !matches!(self.home, Home::Audit(_));
        if !chunk.runs.iter().any(|run| reads_old || !run.is_old) {
            return Ok(Summed { sums: Shares::zeros(self.sums()), left: Left::default() });
        }
        if let Home::Gain(round) = &self.home
            && chunk.runs.iter().all(|run| run.is_old)
        {
            return Ok(Summed {
                sums: round.sum_old(cx, Rows { reader, ..chunk.into() }, self.sums()).await?,
                left: Left::default(),
            });
        }
        self.pass_over(chunk.has_derived)
            .run(cx, self.job.terms.seed, (chunk, reader), if chunk.left.is_some() { &[] } else { self.recap() })
            .await
    }

    /// The home's part. `kept` is what its last round left, and empty in the first. It abstains if that or the total has
    /// the wrong length. Masks that `stock` lacks are made on the spot.
    pub async fn conclude(
        &self,
        cx: &mut Context,
        total: &Shares,
        kept: &Shares,
        stock: Option<Stock>,
    ) -> Result<Conclusion, Halt> {
        cx.hurry(1);
        let masks = &mut Masks::from_stock(cx, stock);
        if total.len() != self.sums() || kept.len() != self.kept() {
            return Err(Halt::Abstained);
        }
        let mut conclusion = match (&self.home, self.job.plan().analysis()) {
            (Home::Table(round), _) => round.conclude(cx, total, kept, masks).await,
            (Home::Regression(round), Analysis::Regression(regression)) => {
                round.conclude(cx, (regression, &self.progress), total, masks).await
            }
            (Home::Robust(round), Analysis::Regression(regression)) => {
                Ok(after(regression, &self.progress, round.open(cx, total, masks).await?, false))
            }
            (Home::Screening(round), _) => round.conclude(cx, total).await,
            (Home::Linking(round), _) => round.conclude(cx, &self.progress, total).await,
            (Home::Gain(round), _) => round.conclude(cx, total, masks).await.map(Conclusion::Done),
            (Home::Audit(round), Analysis::Study(study)) if let Some(audit) = &study.audit => {
                round.conclude(cx, audit, total, kept).await
            }
            _ => Err(Halt::Abstained),
        }?;
        if let (Conclusion::Next { progress, .. }, Some(_)) = (&mut conclusion, &self.progress.abandoned) {
            progress.abandoned.clone_from(&self.progress.abandoned);
        }
        Ok(match &self.of_study {
            Some((study, progress)) => study.after(progress, conclusion),
            None => conclusion,
        })
    }

    /// The rounds between the first and this. Each of a query's matches only the digits that were open by then, so today's progress
    /// serves to rebuild it.
    fn earlier(&self) -> impl Iterator<Item = Round> {
        let cells = if self.resumes() { &self.progress.cells[..] } else { &[] };
        let progress =
            |round| Progress { round, cells: cells.to_vec(), fat: self.progress.fat.clone(), ..Progress::default() };
        let rounds = if self.job.query.is_some() { self.progress.round } else { 0 };
        (1..rounds).map(move |round| self.job.round(&progress(round)).expect("this round came after it"))
    }

    fn recap(&self) -> &[Tallies] {
        let circuit = |round: Round| Tallies { list: Vec::new(), len: 0, ..round.pass.tallies };
        self.recap.get_or_init(|| if self.resumes() { self.earlier().map(circuit).collect() } else { Vec::new() })
    }
}
