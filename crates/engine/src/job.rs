//! A job, and which round follows some progress.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::budget::{FOR_CIRCUITS, metered};
use ledgerline_query::{
    Analysis, Class, Expr, Filter, Format, Measure, Op, Outputs, PageKind, Plan, Refusal, Regression, Schema,
    SecondPass, SummaryPage, Table, cell_bytes,
};
use ledgerline_sharing::{Digest, Shares};

use crate::circuit::Subject;
use crate::cost::Loads;
use crate::figures::OnFigures;
use crate::gain::GainRound;
use crate::limits::{MAX_SUMS, ROOM_BYTES, check_kept, too_large};
use crate::linking::Linking;
use crate::probing::ALL_AT_ONCE;
use crate::reading::Reading;
use crate::regression::{RegressionRound, sums_so_far};
use crate::robust::RobustRound;
use crate::round::{Home, Round};
use crate::screening::Screening;
use crate::study::{AuditRound, StudyJob, StudyProgress};
use crate::table::{Abandoned, Cells, Leading, Query, TableRound};
use crate::{ChunkLimit, Cost};

/// The most rows that a version may have.
pub const MAX_ROWS: u64 = 1 << 40;
/// The most of those that a job may read, if a summary counts the rest. Any one column can be summed over so many without wrapping.
pub const MAX_SCANNED: u64 = 1 << 32;
/// How many times its limit of runs a chunk may have, where one driver's cannot be parted.
const MOST_OVERFILL: usize = 4;

/// What the log fixes about a job, besides its question.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// How many distinct drivers a published cell must have.
    pub min_drivers: usize,
    /// At least the number of rows in the version, over all partitions and with their padding. Exactness rests on it.
    pub rows: u64,
    /// Gives each driver a point for the enough-drivers test. Whoever knows it before the version is fixed could, with
    /// much work, have a cell withheld.
    pub seed: Digest,
}

/// All that a job has opened so far. It is public, and part of the answer. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub(crate) round: u32,
    /// The outputs, with the least that it can be in place of each quantile.
    #[borsh(serialize_with = "cell_bytes::write", deserialize_with = "cell_bytes::read")]
    pub(crate) cells: Cells,
    /// If the question is audited, whether each atom has enough drivers.
    pub(crate) fat: Vec<bool>,
    /// If the job has begun again, the same two from its [clamped](crate::clamp) round. That is not counted in `round`.
    pub(crate) abandoned: Option<Abandoned>,
    /// If some quantile was outside its [window](crate::guess), which part each was in.
    pub(crate) missed: Vec<u8>,
    /// The cells whose quantiles are [sought no further](Job::within_summary).
    pub(crate) beyond: BTreeSet<u32>,
    /// Of a study, this and the number of the round are all that there is.
    pub(crate) study: Option<Box<StudyProgress>>,
}

impl Progress {
    /// How many rounds are done.
    pub fn rounds_done(&self) -> u32 {
        self.round.saturating_add(self.abandoned.is_some().into())
    }

    /// The first round that the next may depend on. Once the log has this progress, no earlier one is of any use.
    pub fn first_needed(&self) -> u32 {
        self.study.as_ref().map_or(0, |study| study.began)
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
    pub(crate) format: Arc<Format>,
    plan: Arc<Plan>,
    /// If the plan is a table's.
    pub(crate) query: Option<Arc<Query>>,
    /// If this is the plan's sums test, how many drivers each cell must have gained.
    gain: Option<usize>,
    /// If its quotients are [clamped](crate::clamp), the job that takes over where a quantile is out of their reach.
    whole: Option<Arc<Job>>,
    /// If it is a study, the jobs that all its rounds are those of.
    pub(crate) study: Option<Arc<StudyJob>>,
    limit: Arc<OnceLock<ChunkLimit>>,
    on_figures: Arc<OnceLock<Option<Arc<OnFigures>>>>,
    pub(crate) terms: Terms,
}

impl Job {
    /// The plan must have been made for the format's schema.
    pub fn new(format: Arc<Format>, plan: Plan, terms: Terms) -> Result<Self, Refusal> {
        if let Analysis::Study(study) = plan.analysis() {
            return Self::of_study(format, &plan, study, terms);
        }
        let whole = metered(FOR_CIRCUITS, || Self::checked(format.clone(), plan.into(), terms, None, false))?;
        let is_a_ratio =
            |it: &Measure| matches!(it, Measure::Quantile(it) if matches!(it.of, Expr::Binary(Op::Divide, _)));
        // A job that begins again keeps what it had opened, and the log must have room for both.
        let may_clamp =
            |table: &Table| table.measures.iter().any(is_a_ratio) && 2 * cell_bytes::most(table) <= ROOM_BYTES;
        if !whole.query.as_ref().is_some_and(|query| may_clamp(&query.table)) {
            return Ok(whole);
        }
        let products = |job: &Self| {
            let pass = job.round(&Progress::default()).ok()?.pass;
            Some((pass.preparation.circuit.load() + pass.derived().preparation.load(false)).products)
        };
        Ok(match metered(FOR_CIRCUITS / 4, || Self::checked(format, whole.plan.clone(), terms, None, true)) {
            Ok(clamped) if products(&clamped) < products(&whole) => Self { whole: Some(whole.into()), ..clamped },
            _ => whole,
        })
    }

    /// The sums test of a standard question about sums: whether its cells have gained the trips of so many drivers.
    pub fn sums_test(format: Arc<Format>, plan: Plan, terms: Terms, drivers: usize) -> Result<Self, Refusal> {
        matches!(plan.class(), Class::Sums(_)).then_some(()).ok_or(Refusal::ForeignOutputs)?;
        metered(FOR_CIRCUITS, || Self::checked(format, plan.into(), terms, Some(drivers), false))
    }

    /// The same job, which looks [near an earlier answer](crate::guess) to its question first. `None` unless a summary serves that,
    /// since it would more than double a scan.
    pub fn near(&self, earlier: Outputs) -> Option<Self> {
        let (Outputs::Cells(cells), Query { table, terms, ceiling, .. }) = (earlier, &**self.query.as_ref()?) else {
            return None;
        };
        let fits =
            cells.len() == table.grouping.cells() && cells.iter().flatten().all(|it| it.len() == table.measures.len());
        (fits && table.audit.is_none() && self.whole.is_none()).then_some(())?;
        let reading = Reading::new(self.trips(), table, terms.rows, false);
        let query = Query { table: table.clone(), reading, terms: *terms, guess: Some(cells), ceiling: *ceiling };
        let job = Self { query: Some(query.into()), ..self.clone() };
        let first = job.round(&Progress::default()).ok()?;
        let has_windows = matches!(&first.home, Home::Table(round) if !round.windows.is_empty());
        (has_windows && first.check().is_ok() && first.lookup().is_some()).then_some(job)
    }

    /// A study on the same terms.
    pub(crate) fn standing_for(self, plan: Plan, study: StudyJob) -> Self {
        Self { plan: plan.into(), query: None, whole: None, study: Some(study.into()), limit: Arc::default(), ..self }
    }

    /// The same job, for a pool that is too large to scan. A cell with a quantile that the summary has only a range for is then withheld,
    /// and the others are answered. `None` unless a summary serves its quantiles.
    pub fn within_summary(&self) -> Option<Self> {
        let Query { table, terms, guess, .. } = &**self.query.as_ref()?;
        let first = self.round(&Progress::default()).ok()?;
        let has_quantiles = matches!(&first.home, Home::Table(round) if !round.searches.is_empty());
        let of_drivers = first.lookup_of_drivers().is_some();
        (of_drivers || has_quantiles && table.audit.is_none() && self.whole.is_none() && first.lookup().is_some())
            .then_some(())?;
        let pages = self.format.schema().summary_pages();
        let cents: usize = pages.iter().filter(|it| matches!(it.kind, PageKind::Cents(_))).map(|it| it.width).sum();
        let reading = Reading::new(self.trips(), table, terms.rows, of_drivers);
        let ceiling = Some(if of_drivers { SummaryPage::MOST_RATE + 1 } else { cents } as i128);
        let query = Query { table: table.clone(), reading, terms: *terms, guess: guess.clone(), ceiling };
        Some(Self { query: Some(query.into()), on_figures: Arc::default(), ..self.clone() })
    }

    /// The same job, whose rows are read in another way.
    pub(crate) fn with_query(&self, query: Query) -> Self {
        let (limit, on_figures) = (Arc::default(), Arc::new(None.into()));
        Self { query: Some(query.into()), whole: None, limit, on_figures, ..self.clone() }
    }

    /// The same job on [figures](crate::figures), if there is one.
    pub(crate) fn on_figures(&self) -> Option<&Arc<OnFigures>> {
        self.on_figures.get_or_init(|| self.find_figures().map(Arc::new)).as_ref()
    }

    pub(crate) fn checked(
        format: Arc<Format>,
        plan: Arc<Plan>,
        terms: Terms,
        gain: Option<usize>,
        clamps: bool,
    ) -> Result<Self, Refusal> {
        too_large("rows in a version", terms.rows as usize, MAX_ROWS as usize)?;
        too_large("drivers to tell apart in a cell", terms.min_drivers.max(gain.unwrap_or(0)), MAX_SUMS.isqrt())?;
        let query =
            if let (Analysis::Table(table), None) = (plan.analysis(), gain) { Some(table.clone()) } else { None }.map(
                |table| {
                    let reading =
                        Reading::new(Subject { format: format.clone(), cells: None }, &table, terms.rows, clamps);
                    Arc::new(Query { table, reading, terms, guess: None, ceiling: None })
                },
            );
        let (limit, on_figures) = Default::default();
        let job = Self { format, plan, query, gain, whole: None, study: None, limit, on_figures, terms };
        let first = job.round(&Progress::default()).expect("every job has a first round");
        first.check()?;
        if let Home::Screening(_) = &first.home {
            job.own_rounds(Leading::Low).skip(1).take(job.screenings() as usize).try_for_each(|round| round.check())?;
        } else if let Home::Audit(AuditRound { next: Some(_), .. }) = &first.home {
            job.own_rounds(Leading::Low).skip(1).try_for_each(|round| round.check())?;
        }
        // Finding the limit works out every round, so none of them is left to take for ever later.
        let limit = job.limit();
        if !limit.closes_in_parts && first.pass.rollups().any(|rollup| rollup.by_city) {
            too_large("cities to count one driver across", limit.cities, MOST_OVERFILL * limit.runs)?;
        }
        Ok(job)
    }

    /// Refuses it if it might read more than [`MAX_SCANNED`] rows, of so many partitions with at most so many each.
    pub fn can_scan(&self, partitions: usize, rows: u64) -> Result<(), Refusal> {
        let scanned = self.terms.rows.min(rows.saturating_mul(partitions as u64));
        too_large("rows to read", scanned as usize, MAX_SCANNED as usize)
    }

    /// Refuses it if a member could not keep what it makes of a partition with so many rows and logbooks.
    pub fn fits(&self, rows: u64, logbooks: u64) -> Result<(), Refusal> {
        if let Some(study) = &self.study {
            return study.parts().try_for_each(|part| part.fits(rows, logbooks));
        }
        self.whole.iter().try_for_each(|whole| whole.fits(rows, logbooks))?;
        let (size, limit) = ([rows as usize, logbooks as usize], self.limit());
        let kept =
            self.rounds(Leading::Scattered).map(|round| round.pass.kept(!round.resumes(), limit, size[0], size[1]));
        let kept = Vec::from_iter(kept);
        check_kept(kept.iter().sum(), kept.len(), limit, size)
    }

    /// That of its version.
    pub fn schema(&self) -> &Schema {
        self.format.schema()
    }

    /// The plan, which finishes the outputs.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// Works out the round that follows some progress.
    pub fn round(&self, progress: &Progress) -> Result<Round, ForeignProgress> {
        if let Some(study) = &self.study {
            return study.round(progress);
        } else if progress.abandoned.is_some() {
            let mut round =
                self.whole.as_ref().ok_or(ForeignProgress)?.round(&Progress { abandoned: None, ..progress.clone() })?;
            round.progress.clone_from(progress);
            return Ok(round);
        }
        let (pass, home) = match (&self.query, self.plan.analysis()) {
            _ if let Some(drivers) = self.gain => {
                (*progress == Progress::default()).then_some(()).ok_or(ForeignProgress)?;
                let Class::Sums(sums) = self.plan.class() else { return Err(ForeignProgress) };
                let (pass, home) = GainRound::new(self.trips(), sums, drivers, self.terms.rows);
                (pass, Home::Gain(home.into()))
            }
            (Some(query), _) => {
                let ((pass, home), query) = (TableRound::new(query, progress)?, query.clone());
                let round = Round::new(self.clone(), pass, Home::Table(home.into()), progress.clone());
                return Ok(if round.resumes() { round } else { round.or_by(move || query.with_derived()) });
            }
            (_, Analysis::Regression(regression))
                if let Some(audit) = &regression.audit
                    && *progress == Progress::default() =>
            {
                let (pass, home) = Screening::new(self.trips(), regression, audit, self.terms);
                (pass, Home::Screening(home.into()))
            }
            (_, Analysis::Regression(regression))
                if let Some(audit) = regression.audit.as_ref().filter(|_| regression.has_links())
                    && progress.round == 1 =>
            {
                let links = audit.links(&*screened(regression, progress)?, &progress.fat, self.terms.seed);
                let (pass, home) = Linking::new(self.trips(), regression, links, self.terms);
                (pass, Home::Linking(home.into()))
            }
            (_, Analysis::Regression(regression))
                if progress.round == self.screenings() && progress.cells.is_empty() =>
            {
                let regression = screened(regression, progress)?;
                let (pass, home) = RegressionRound::first(self.trips(), &regression, self.terms);
                let round = Round::new(self.clone(), pass, Home::Regression(home.into()), progress.clone());
                let (trips, regression, terms) = (self.trips(), regression.into_owned(), self.terms);
                return Ok(round.or_by(move || RegressionRound::by_stored_products(trips, &regression, terms)));
            }
            (_, Analysis::Regression(regression))
                if progress.round == self.screenings() + progress.cells.len() as u32 =>
            {
                let regression = screened(regression, progress)?;
                let second = regression.next_pass(&sums_so_far(progress)).ok_or(ForeignProgress)?;
                return Ok(self.second(&regression, &second, progress.clone()));
            }
            (_, Analysis::Study(study)) if let Some(audit) = &study.audit => {
                let (pass, home) =
                    AuditRound::new(self.trips(), audit, self.terms, progress.round).ok_or(ForeignProgress)?;
                (pass, Home::Audit(home))
            }
            _ => return Err(ForeignProgress),
        };
        Ok(Round::new(self.clone(), pass, home, progress.clone()))
    }

    /// How many rounds come before the first that sums anything of the answer.
    fn screenings(&self) -> u32 {
        match self.plan.analysis() {
            Analysis::Regression(it) if it.audit.is_some() => 1 + u32::from(it.has_links()),
            _ => 0,
        }
    }

    pub(crate) fn trips(&self) -> Subject {
        Subject { format: self.format.clone(), cells: None }
    }

    fn second(&self, regression: &Regression, second: &SecondPass, progress: Progress) -> Round {
        let (pass, home) = RobustRound::new(self.trips(), regression, second, self.terms.rows);
        Round::new(self.clone(), pass, Home::Robust(home.into()), progress)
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
            _ if let Some(study) = &self.study => study.earlier(later, rounds),
            _ if let abandoned @ Some(_) = later.abandoned.clone() => Some(Progress {
                abandoned,
                ..self.whole.as_ref()?.earlier(Progress { abandoned: None, ..later }, rounds - 1)?
            }),
            _ if rounds < later.round && self.query.is_none() => {
                let Analysis::Regression(regression) = self.plan.analysis() else {
                    return Some(Progress { round: rounds, ..later });
                };
                let cells = later.cells.get(..rounds.saturating_sub(self.screenings()) as usize)?.to_vec();
                let fat = if rounds > 1 { later.fat.clone() } else { later.fat.get(..atoms(regression))?.to_vec() };
                Some(Progress { round: rounds, cells, fat, ..later })
            }
            _ if rounds < later.round => self.query.as_ref()?.earlier(&later, rounds),
            _ => (rounds == later.round).then_some(later),
        }
    }

    /// Counts the cost.
    pub fn cost(&self) -> Cost {
        let mut cost = Cost::default();
        for round in self.plausible_rounds() {
            let Loads { row, run, driver, .. } = round.pass.loads_of_any(!round.resumes()) + round.loads_of_lacking();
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
        self.parts().flat_map(move |part| part.own_rounds(leading))
    }

    /// The jobs of a study, or else itself.
    pub(crate) fn parts(&self) -> impl Iterator<Item = &Self> {
        self.study.iter().flat_map(|study| study.parts()).chain(self.study.is_none().then_some(self))
    }

    fn own_rounds(&self, leading: Leading) -> impl Iterator<Item = Round> {
        std::iter::successors(self.round(&Progress::default()).ok(), move |round| {
            match (&round.home, self.plan.analysis()) {
                (Home::Table(table), _) => self.round(&table.plausible_progress(leading)).ok(),
                (Home::Screening(screening), _) => self.round(&screening.plausible_progress()).ok(),
                (Home::Audit(audit), _) => self.round(audit.next.as_ref()?).ok(),
                (Home::Linking(_), _) => self.round(&Linking::plausible_progress(&round.progress)).ok(),
                (Home::Regression(_), Analysis::Regression(regression))
                    if round.progress.round == self.screenings() =>
                {
                    let regression = screened(regression, &round.progress).ok()?;
                    let progress =
                        Progress { round: round.progress.round + 1, cells: vec![None], ..round.progress.clone() };
                    Some(self.second(&regression, &regression.plausible_pass()?, progress))
                }
                _ => None,
            }
        })
    }
}

/// How many tests a regression's screening opens. Those of its links follow them.
fn atoms(regression: &Regression) -> usize {
    regression.audit.as_ref().map_or(0, |audit| audit.grid.atoms().len())
}

/// A regression on the trips that its screening has left it, if it has one.
fn screened<'a>(regression: &'a Regression, progress: &Progress) -> Result<Cow<'a, Regression>, ForeignProgress> {
    let (fat, of_links) = progress.fat.split_at_checked(atoms(regression)).ok_or(ForeignProgress)?;
    match &regression.audit {
        Some(_) if of_links.is_empty() == (regression.has_links() && progress.round > 1) => Err(ForeignProgress),
        Some(audit) if regression.drops_thin => {
            let mut narrowed = regression.clone();
            narrowed.filter = Filter::all([narrowed.filter, audit.trips(fat)]);
            Ok(Cow::Owned(narrowed))
        }
        _ => Ok(Cow::Borrowed(regression)),
    }
}

/// How many masks are enough for the home in one round of a quantile by city: two goes of two masks find any usual digit.
/// The first may have a third go, for its [windows](crate::guess). Where only a few cells are published, one go of twelve does.
pub fn masks_a_round(format: &Format, round: usize) -> usize {
    let cities = format.schema().places();
    (12 * cities).min(ALL_AT_ONCE).max(if round == 0 { 6 } else { 4 } * cities)
}
