//! Jobs and their rounds.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::gadget::{Masks, Stock};
use ledgerline_committee::{Context, Halt};
use ledgerline_query::budget::{FOR_CIRCUITS, metered};
use ledgerline_query::{Analysis, Class, Filter, Format, Outputs, Plan, Refusal, Regression, Scores};
use ledgerline_sharing::{Digest, Fp, Shares};

use crate::chunk::Left;
use crate::circuit::{MOST_GATES, Subject};
use crate::cost::Loads;
use crate::gain::GainRound;
use crate::pass::Pass;
use crate::reading::Reading;
use crate::regression::{RegressionRound, first_sums};
use crate::screening::Screening;
use crate::table::{Leading, Query, TableRound};
use crate::tally::Tallies;
use crate::{Chunk, ChunkLimit, Cost, Run, Summed};

/// The most rows that a version may have. Any one column can be summed over so many without wrapping.
pub const MAX_ROWS: u64 = 1 << 32;
/// A round's sums are the outputs of one step, and one transfer.
const MAX_SUMS: usize = 1 << 20;
/// Beyond this, a chunk without masks would have only a few dozen rows.
const MAX_GATES: usize = 4096;
/// The products for one driver, and those of the home's arithmetic on all its cells, must each fit in one attempt.
const MAX_IN_ONE_PIECE: usize = 1 << 22;
/// How many times its limit of runs a chunk may have, where one driver's cannot be parted.
const MOST_OVERFILL: usize = 4;
/// What a job may leave with a member until it ends, if no chunk is summed twice. What its memory has no room for goes to its disk.
const MAX_KEPT_MB: usize = 512;
/// A transfer names each chunk, among 16,384 inputs at most. Some room is left for those that were summed again.
const MAX_CHUNKS: usize = 15_000;

fn too_large(what: &'static str, found: usize, max: usize) -> Result<(), Refusal> {
    if found > max { Err(Refusal::TooLarge { what, found, max }) } else { Ok(()) }
}

/// `limit` is the tightest of any round.
fn check_kept(elements: usize, limit: ChunkLimit, [rows, runs]: [usize; 2]) -> Result<(), Refusal> {
    let megabytes = (elements * size_of::<Fp>()) >> 20;
    too_large("megabytes for a node to keep, with this many cells and trips", megabytes, MAX_KEPT_MB)?;
    too_large("chunks to sum in one partition", limit.most_chunks(rows, runs), MAX_CHUNKS)
}

/// What the log fixes about a job, besides its question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// How many distinct drivers a published cell must have.
    pub min_drivers: usize,
    /// At least the number of rows in the version, over all partitions and with their padding. Exactness rests on it.
    pub rows: u64,
    /// Gives each driver a point for the enough-drivers test. Nobody may know it before the version is fixed.
    pub seed: Digest,
}

/// All that a job has opened so far. It is public, and part of the answer. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub(crate) round: u32,
    /// The outputs, with the least that it can be in place of each quantile.
    pub(crate) cells: Vec<Option<Vec<i128>>>,
    /// If the question is audited, whether each atom has enough drivers.
    pub(crate) fat: Vec<bool>,
}

impl Progress {
    /// How many rounds are done.
    pub fn rounds_done(&self) -> u32 {
        self.round
    }
}

/// No round of this job leaves that progress.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the progress is not this job's")]
pub struct ForeignProgress;

/// What the home is left with after a round.
pub enum Conclusion {
    /// There is another round.
    Next {
        /// For the partitions, and for the home's next round.
        progress: Progress,
        /// Secret, for the home's next round.
        kept: Shares,
    },
    /// The job is over.
    Done(Outputs),
}

/// A plan that has been admitted. It is cheap to clone.
#[derive(Clone)]
pub struct Job {
    format: Arc<Format>,
    plan: Arc<Plan>,
    /// If the plan is a table's.
    query: Option<Arc<Query>>,
    /// If this is the plan's sums test, how many drivers each cell must have gained.
    gain: Option<usize>,
    limit: Arc<OnceLock<ChunkLimit>>,
    pub(crate) terms: Terms,
}

impl Job {
    /// The plan must have been made for the format's schema.
    pub fn new(format: Arc<Format>, plan: Plan, terms: Terms) -> Result<Self, Refusal> {
        metered(FOR_CIRCUITS, || Self::checked(format, plan, terms, None))
    }

    /// The sums test of a standard question about sums: whether its cells have gained the trips of so many drivers.
    pub fn sums_test(format: Arc<Format>, plan: Plan, terms: Terms, drivers: usize) -> Result<Self, Refusal> {
        matches!(plan.class(), Class::Sums(_)).then_some(()).ok_or(Refusal::ForeignOutputs)?;
        metered(FOR_CIRCUITS, || Self::checked(format, plan, terms, Some(drivers)))
    }

    fn checked(format: Arc<Format>, plan: Plan, terms: Terms, gain: Option<usize>) -> Result<Self, Refusal> {
        too_large("rows to read", terms.rows as usize, MAX_ROWS as usize)?;
        too_large("drivers to tell apart in a cell", terms.min_drivers.max(gain.unwrap_or(0)), MAX_SUMS.isqrt())?;
        let query =
            if let (Analysis::Table(table), None) = (plan.analysis(), gain) { Some(table.clone()) } else { None }.map(
                |table| {
                    let reading = Reading::new(Subject { format: format.clone(), cells: None }, &table, terms.rows);
                    Arc::new(Query { table, reading, terms })
                },
            );
        let job = Self { format, plan: plan.into(), query, gain, limit: Arc::default(), terms };
        let first = job.round(&Progress::default()).expect("every job has a first round");
        first.check()?;
        if let Home::Screening(screening) = &first.home {
            job.round(&screening.plausible_progress()).expect("a round follows a screening").check()?;
        }
        // Finding the limit works out every round, so none of them is left to take for ever later.
        let limit = job.limit();
        if !limit.closes_in_parts && first.pass.rollups().any(|rollup| rollup.by_city) {
            too_large("cities to count one driver across", limit.cities, MOST_OVERFILL * limit.runs)?;
        }
        Ok(job)
    }

    /// Refuses it if a member could not keep what it makes of a partition with so many rows and logbooks.
    pub fn fits(&self, rows: u64, logbooks: u64) -> Result<(), Refusal> {
        let (size, limit) = ([rows as usize, logbooks as usize], self.limit());
        let kept =
            self.rounds(Leading::Scattered).map(|round| round.pass.kept(!round.resumes(), limit, size[0], size[1]));
        check_kept(kept.sum(), limit, size)
    }

    /// The plan, which finishes the outputs.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Works out the round that follows some progress.
    pub fn round(&self, progress: &Progress) -> Result<Round, ForeignProgress> {
        let (pass, home) = match (&self.query, self.plan.analysis()) {
            _ if let Some(drivers) = self.gain => {
                (*progress == Progress::default()).then_some(()).ok_or(ForeignProgress)?;
                let Class::Sums(sums) = self.plan.class() else { return Err(ForeignProgress) };
                let (pass, home) = GainRound::new(self.trips(), sums, drivers, self.terms.rows);
                (pass, Home::Gain(home.into()))
            }
            (Some(query), _) => {
                TableRound::new(query, progress).map(|(pass, home)| (pass, Home::Table(home.into())))?
            }
            (_, Analysis::Regression(regression))
                if let Some(audit) = &regression.audit
                    && *progress == Progress::default() =>
            {
                let (pass, home) = Screening::new(self.trips(), regression, audit, self.terms);
                (pass, Home::Screening(home.into()))
            }
            (_, Analysis::Regression(regression))
                if progress.round == self.screenings() && progress.cells.is_empty() =>
            {
                let (pass, home) = RegressionRound::first(self.trips(), &*screened(regression, progress)?, self.terms);
                (pass, Home::Regression(home.into()))
            }
            (_, Analysis::Regression(regression)) if progress.round == self.screenings() + 1 => {
                let scores = screened(regression, progress)?.scores(&first_sums(progress)).ok_or(ForeignProgress)?;
                return Ok(self.second(&scores, progress.clone()));
            }
            _ => return Err(ForeignProgress),
        };
        Ok(Round {
            job: self.clone(),
            pass,
            home,
            progress: progress.clone(),
            recap: OnceLock::new(),
            loads: OnceLock::new(),
        })
    }

    /// How many rounds come before the first that sums anything of the answer.
    fn screenings(&self) -> u32 {
        matches!(self.plan.analysis(), Analysis::Regression(it) if it.audit.is_some()).into()
    }

    fn trips(&self) -> Subject {
        Subject { format: self.format.clone(), cells: None }
    }

    fn second(&self, scores: &Scores, progress: Progress) -> Round {
        let (pass, home) = RegressionRound::second(self.trips(), scores, self.terms);
        Round {
            job: self.clone(),
            pass,
            home: Home::Regression(home.into()),
            progress,
            recap: OnceLock::new(),
            loads: OnceLock::new(),
        }
    }

    /// How large a chunk may be. As a rule it is the same in all of a query's rounds, so that each can use what the last kept.
    pub fn limit(&self) -> ChunkLimit {
        *self.limit.get_or_init(|| {
            self.plausible_rounds()
                .map(|round| round.own_limit())
                .reduce(ChunkLimit::min)
                .expect("every job has a first round")
        })
    }

    /// The progress after so many rounds, given that after as many or more. Later rounds only add sums, or digits to quantiles.
    pub fn earlier(&self, later: Progress, rounds: u32) -> Option<Progress> {
        match rounds {
            0 => Some(Progress::default()),
            _ if rounds < later.round && rounds == self.screenings() => {
                Some(Progress { round: rounds, cells: Vec::new(), ..later })
            }
            _ if rounds < later.round => self.query.as_ref()?.earlier(&later, rounds),
            _ => (rounds == later.round).then_some(later),
        }
    }

    /// Counts the cost.
    pub fn cost(&self) -> Cost {
        let mut cost = Cost::default();
        for round in self.plausible_rounds() {
            let Loads { row, run, driver, .. } = round.loads();
            cost.rounds += 1;
            cost.products_per_row += row.products;
            cost.products_per_run += (run + driver).products;
            cost.masks_per_row += row.masks;
            cost.masks_per_run += (run + driver).masks;
            cost.sums += round.sums();
            cost.comparisons += round.masks();
        }
        cost
    }

    /// The rounds, worked out for made-up digits and coefficients.
    pub(crate) fn plausible_rounds(&self) -> impl Iterator<Item = Round> {
        self.rounds(Leading::Low)
    }

    pub(crate) fn rounds(&self, leading: Leading) -> impl Iterator<Item = Round> {
        std::iter::successors(self.round(&Progress::default()).ok(), move |round| {
            match (&round.home, self.plan.analysis()) {
                (Home::Table(table), _) => self.round(&table.plausible_progress(leading)).ok(),
                (Home::Screening(screening), _) => self.round(&screening.plausible_progress()).ok(),
                (Home::Regression(_), Analysis::Regression(regression))
                    if round.progress.round == self.screenings() =>
                {
                    let scores = screened(regression, &round.progress).ok()?.plausible_scores()?;
                    Some(self.second(&scores, Progress { round: round.progress.round + 1, ..round.progress.clone() }))
                }
                _ => None,
            }
        })
    }
}

/// A regression on the trips that its screening has left it, if it has one.
fn screened<'a>(regression: &'a Regression, progress: &Progress) -> Result<Cow<'a, Regression>, ForeignProgress> {
    match &regression.audit {
        Some(audit) if audit.grid.atoms().len() != progress.fat.len() => Err(ForeignProgress),
        Some(audit) if regression.drops_thin => {
            let mut narrowed = regression.clone();
            narrowed.filter = Filter::all([narrowed.filter, audit.trips(&progress.fat)]);
            Ok(Cow::Owned(narrowed))
        }
        _ => Ok(Cow::Borrowed(regression)),
    }
}

/// How many masks are enough for the home in one round of a quantile by city: two goes of two masks find any digit.
pub fn masks_a_round(format: &Format) -> usize {
    4 * format.schema().places()
}

/// One pass over the rows, and what the home makes of it.
pub struct Round {
    job: Job,
    pub(crate) pass: Pass,
    home: Home,
    progress: Progress,
    /// The circuits of the earlier rounds, for a chunk that has lost what they kept.
    recap: OnceLock<Vec<Tallies>>,
    loads: OnceLock<Loads>,
}

enum Home {
    Table(Box<TableRound>),
    Regression(Box<RegressionRound>),
    Screening(Box<Screening>),
    Gain(Box<GainRound>),
}

impl Round {
    /// Refuses one that is too large to run, or could not be exact.
    fn check(&self) -> Result<(), Refusal> {
        let at_home =
            if let Home::Table(round) = &self.home { round.first.as_ref().map(|it| &it.1.circuit) } else { None };
        if self.pass.circuits().chain(at_home).any(|circuit| circuit.is_too_wide) {
            return Err(Refusal::TooWide);
        }
        let gates = self.pass.circuits().chain(at_home).map(|circuit| circuit.gates.len()).max();
        // After a screening the real circuit depends on which atoms are fat, and must not be hopeless whichever are.
        let room = if self.progress.fat.is_empty() { MOST_GATES } else { MOST_GATES / 4 };
        too_large("products or more to make on a row", gates.unwrap_or(0), room)?;
        let Loads { row, run, driver, .. } = self.loads();
        too_large("sums to take in one round", self.sums(), MAX_SUMS)?;
        let most = if row.masks > 0 { MOST_GATES } else { MAX_GATES };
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

    /// The fewest masks that the home spends, if no cell is withheld.
    pub fn masks(&self) -> usize {
        match &self.home {
            Home::Table(round) => round.masks(),
            Home::Regression(round) => round.masks(),
            Home::Screening(_) => 0,
            Home::Gain(round) => round.masks(),
        }
    }

    /// The hash of its circuits, and of where each sum lies. Builds that differ in those would add unlike sums up, to a wrong answer.
    pub fn layout(&self) -> Digest {
        Digest::of("layout of a round", &self.pass)
    }

    /// How many sums each chunk gives.
    pub fn sums(&self) -> usize {
        self.pass.len()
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
        check_kept(self.pass.kept(last != limit, last, rows, runs) + kept, last, [rows, runs])
    }

    fn own_limit(&self) -> ChunkLimit {
        let limit = self.loads().limit(self.job.plan.sums_by_driver(), self.job.format.schema().cities().len());
        ChunkLimit { closes_in_parts: self.pass.closes_in_parts(), ..limit }
    }

    /// Whether it goes on from what the round before left.
    pub(crate) fn resumes(&self) -> bool {
        self.progress.round > 0 && self.job.query.is_some()
    }

    pub(crate) fn loads(&self) -> Loads {
        *self.loads.get_or_init(|| self.pass.loads(!self.resumes()))
    }

    /// Loads what this round reads of a chunk: `column` gives a stored column of its trips, and `city` one of the
    /// headers, with an element for each run. `before` is what the last round made of the same chunk; without it, the rows
    /// in play are worked out from the start. `first` is how many rows the partition's earlier chunks have, and
    /// exactness rests on it.
    ///
    /// # Panics
    /// If a column has the wrong length.
    pub fn chunk<E>(
        &self,
        (first, runs): (usize, Vec<Run>),
        before: Option<&Summed>,
        mut column: impl FnMut(usize) -> Result<Shares, E>,
        mut city: impl FnMut(usize) -> Result<Shares, E>,
    ) -> Result<Chunk, E> {
        let (rows, left) =
            (runs.iter().map(|run| run.rows).sum(), before.filter(|_| self.resumes()).map(|it| it.left.clone()));
        let [columns, cities] = self.pass.reads(left.is_none().then(|| self.recap()));
        let load = |all: BTreeSet<usize>, read: &mut dyn FnMut(usize) -> Result<Shares, E>| {
            all.into_iter().map(|at| Ok((at, read(at)?))).collect::<Result<_, E>>()
        };
        let chunk = Chunk {
            runs,
            first,
            columns: if rows == 0 {
                columns.into_iter().map(|at| (at, Shares::default())).collect()
            } else {
                load(columns, &mut column)?
            },
            cities: load(cities, &mut city)?,
            left,
            ..Chunk::default()
        };
        assert!(chunk.columns.values().all(|column| column.len() == rows), "a column has an element for each row");
        assert!(chunk.cities.values().all(|city| city.len() == chunk.runs.len()), "a city has an element for each run");
        Ok(chunk)
    }

    /// A partition's part. The round's total is the sum of this over every chunk of every partition.
    pub async fn sum_chunk(&self, cx: &mut Context, chunk: &Chunk) -> Result<Summed, Halt> {
        if chunk.runs.is_empty() {
            return Ok(Summed { sums: Shares::zeros(self.sums()), left: Left::default() });
        }
        if let Home::Gain(round) = &self.home
            && chunk.runs.iter().all(|run| run.is_old)
        {
            return Ok(Summed { sums: round.sum_old(cx, chunk, self.sums()).await?, left: Left::default() });
        }
        self.pass.run(cx, self.job.terms.seed, chunk, if chunk.left.is_some() { &[] } else { self.recap() }).await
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
        let masks = &mut Masks::from_stock(cx, stock);
        if total.len() != self.sums() {
            return Err(Halt::Abstained);
        }
        match (&self.home, self.job.plan.analysis()) {
            (Home::Table(round), _) if kept.len() == round.kept() => round.conclude(cx, total, kept, masks).await,
            (Home::Regression(round), Analysis::Regression(regression)) => {
                round.conclude(cx, (regression, &self.progress), total, masks).await
            }
            (Home::Screening(round), _) => round.conclude(cx, total).await,
            (Home::Gain(round), _) => round.conclude(cx, total, masks).await.map(Conclusion::Done),
            _ => Err(Halt::Abstained),
        }
    }

    /// What [`conclude`](Self::conclude) would keep, given the progress that it is known to lead to. It takes no step, so a
    /// new home soon gets back to where the last was. `None` if the round has to be concluded again.
    pub fn recall(&self, total: &Shares, kept: &Shares, next: &Progress) -> Option<Shares> {
        match &self.home {
            Home::Table(round) if (total.len(), kept.len()) == (self.sums(), round.kept()) => {
                round.recall(total, kept, next)
            }
            _ => None,
        }
    }

    /// The rounds between the first and this. Each of a query's matches only the digits that were open by then, so today's progress
    /// serves to rebuild it.
    fn earlier(&self) -> impl Iterator<Item = Round> {
        let cells = if self.resumes() { &self.progress.cells[..] } else { &[] };
        let progress = |round| Progress { round, cells: cells.to_vec(), fat: self.progress.fat.clone() };
        (1..self.progress.round).map(move |round| self.job.round(&progress(round)).expect("this round came after it"))
    }

    fn recap(&self) -> &[Tallies] {
        let circuit = |round: Round| Tallies { list: Vec::new(), len: 0, ..round.pass.tallies };
        self.recap.get_or_init(|| if self.resumes() { self.earlier().map(circuit).collect() } else { Vec::new() })
    }
}
