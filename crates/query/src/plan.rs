//! From a question to a plan, and from a plan's outputs to the answer.

mod framing;
mod guess;
mod revising;
mod study;

use std::sync::Arc;

pub use self::guess::Guess;
pub use self::study::{Course, Study};
use crate::audit::{Kept, Omission};
use crate::budget::{FOR_A_GRID, FOR_A_PLAN, metered};
use crate::formula::Formula;
use crate::lower::Counts;
use crate::regression::Wording;
use crate::{
    Answer, Class, Days, Filter, Fit, Frame, Links, Measure, Outputs, Question, Refusal, Regression, RegressionAudit,
    Rows, Schema, SmallCities, Table, Unit, When,
};
use crate::{bind, check, disclosure, explain, lower, sql, unit};

/// Enough to list every city.
const MAX_TEXT_BYTES: usize = 16 << 10;
/// The parser copies and drops parts of a tree before its depth is known. But a level takes a byte of the text at least,
/// and far less than this of the stack. Only what is used of that takes memory.
const STACK_A_BYTE: usize = 16 << 10;
/// For the passes that follow, whose depth is bounded.
const STACK: usize = 4 << 20;

/// What a job computes. It depends on the schema and the question alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    analysis: Analysis,
    days: Days,
    class: Class,
    template: String,
    /// What the question asks, in words.
    asks: Vec<String>,
    /// A regression's.
    wording: Wording,
    /// Those of a query's columns.
    units: Vec<Option<Unit>>,
    /// What it was made for.
    schema: Schema,
    finishing: Finishing,
}

/// How outputs are made an answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Finishing {
    is_unchecked: bool,
    has_covariance: bool,
    is_full: bool,
}

/// The kinds of plan.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Analysis {
    /// Aggregates by cell.
    Table(Arc<Table>),
    /// Least squares.
    Regression(Arc<Regression>),
    /// Some of those, one after another.
    Study(Arc<Study>),
}

impl Plan {
    /// Plans a question, or says why not. That is enough to class it, and to [finish](Self::finish) any outputs that it has ever had.
    pub fn new(schema: &Schema, question: &Question) -> Result<Self, Refusal> {
        Self::to_run(schema, question, 0)
    }

    /// Plans it as a network with so many reviewers runs it. What they review is audited, as is a regression that drops thin cells.
    pub fn to_run(schema: &Schema, question: &Question, reviewers: u32) -> Result<Self, Refusal> {
        if question.is_study() {
            return Self::of_study(schema, question, reviewers);
        }
        let mut plan = Self::bounded(question, || Self::unmetered(schema, question, Counts::Asked))?;
        // This is no part of the audit, which also finishes the answers that were published before it came.
        if reviewers > 0 {
            Self::bounded(question, || crate::audit::plain::check(&plan.analysis))?;
        }
        if reviewers > 0 || matches!(&plan.analysis, Analysis::Regression(it) if it.drops_thin) {
            plan.analysis = plan.audited()?;
        }
        Ok(plan)
    }

    /// The same on an edition that has small cities.
    #[must_use]
    pub fn with_small_cities(mut self, cities: SmallCities) -> Self {
        match &mut self.analysis {
            Analysis::Table(table) => Arc::make_mut(table).small_cities = cities,
            Analysis::Regression(regression) => Arc::make_mut(regression).small_cities = cities,
            Analysis::Study(_) => {}
        }
        self
    }

    /// The same, but that it gives a [confounded](Refusal::Confounded) fit as releases before rules 4 did. That is only to show
    /// where a figure in an old exhibit came from.
    #[must_use]
    pub fn unchecked(mut self) -> Self {
        self.finishing.is_unchecked = true;
        self
    }

    /// The same, but that a fit has its covariance. That can cost as much again.
    #[must_use]
    pub fn with_covariance(mut self) -> Self {
        self.finishing.has_covariance = true;
        self
    }

    /// Likewise, and a table has the rows of its withheld cells.
    #[must_use]
    pub fn in_full(mut self) -> Self {
        self.finishing.is_full = true;
        self.with_covariance()
    }

    /// The analysis with its audit, unless it is a standard one. That has a budget of its own.
    fn audited(&self) -> Result<Analysis, Refusal> {
        let (schema, Class::Review(_)) = (&self.schema, &self.class) else { return Ok(self.analysis.clone()) };
        let audited = || match &self.analysis {
            Analysis::Table(table) => Ok(Analysis::Table(table.audited(schema)?.into())),
            Analysis::Regression(regression) => {
                let audit = Some(RegressionAudit::new(schema, regression)?.into());
                Ok(Analysis::Regression(Regression { audit, ..Regression::clone(regression) }.into()))
            }
            Analysis::Study(_) => Ok(self.analysis.clone()),
        };
        stacker::grow(STACK, || metered(FOR_A_GRID, audited))
    }

    /// Refuses a question that names a city, a platform or a service which is all but one of the `latest` schema's. That is no
    /// part of its plan: a version has only the cities of its time, and a later one matches nothing there.
    pub fn proofread(latest: &Schema, question: &Question) -> Result<(), Refusal> {
        Self::bounded(question, || match question {
            Question::Sql(text) => check::tree(Some(latest), &bind::query(latest, &*sql::query(text)?)?),
            Question::Regression { formula, filter, errors } => {
                Formula::new(latest, Some(latest), formula, filter.as_deref(), *errors).map(drop)
            }
            Question::Study(questions) | Question::Framed(questions, _) | Question::Revised(questions, _) => questions
                .iter()
                .try_for_each(|it| Self::proofread(latest, &it.question).map_err(|why| why.of(&it.name))),
        })
    }

    /// Works on a question within the limits on its length, its steps and its stack.
    fn bounded<T>(question: &Question, work: impl FnOnce() -> Result<T, Refusal>) -> Result<T, Refusal> {
        let bytes = match question {
            Question::Sql(text) => text.len(),
            Question::Regression { formula, filter, .. } => formula.len() + filter.as_ref().map_or(0, String::len),
            Question::Study(questions) | Question::Framed(questions, _) | Question::Revised(questions, _) => {
                return study::bounded(questions, work);
            }
        };
        Refusal::at_most(MAX_TEXT_BYTES, bytes, "bytes")?;
        stacker::grow(STACK + STACK_A_BYTE * bytes, || metered(FOR_A_PLAN, work))
    }

    fn unmetered(schema: &Schema, question: &Question, counts: Counts) -> Result<Self, Refusal> {
        let mut units = Vec::new();
        let days;
        let (analysis, template, asks, wording) = match question {
            Question::Sql(text) => {
                let tree = bind::query(schema, &*sql::query(text)?)?;
                check::tree(None, &tree)?;
                let table = lower::table(schema, &tree, counts)?;
                (units, days) = (unit::of_columns(&tree), tree.days);
                (Analysis::Table(table.into()), tree.template(), explain::query(&tree), Wording::default())
            }
            Question::Regression { formula, filter, errors } => {
                let formula = Formula::new(schema, None, formula, filter.as_deref(), *errors)?;
                let (regression, wording) = lower::regression(schema, &formula)?;
                days = formula.selection.days;
                (Analysis::Regression(regression.into()), formula.template(), explain::formula(&formula), wording)
            }
            Question::Study(_) | Question::Framed(..) | Question::Revised(..) => {
                unreachable!("a study has a plan of its own, and none within it")
            }
        };
        let class = disclosure::classify(schema, &analysis).on(days);
        Ok(Self {
            analysis,
            days,
            class,
            template,
            asks,
            wording,
            units,
            schema: schema.clone(),
            finishing: Finishing::default(),
        })
    }

    /// Whether the question is a standard one, or needs review.
    pub fn class(&self) -> &Class {
        &self.class
    }

    /// The question with its constants taken out, a clause a line. Two questions have the same one if they differ only in
    /// their constants, aliases, spacing and the like, and agree in how precise each time is. Reviewers are shown the
    /// earlier questions whose templates are nearest.
    pub fn template(&self) -> &str {
        &self.template
    }

    /// What the question asks and would publish, in plain words, a sentence a line.
    pub fn description(&self) -> Vec<String> {
        [self.asks.clone(), explain::outputs(&self.analysis)].concat()
    }

    /// The description, and then the class.
    pub fn explain(&self) -> Vec<String> {
        self.description().into_iter().chain([self.class.to_string()]).collect()
    }

    /// It reads only the batches that were saved on these.
    pub fn days(&self) -> Days {
        self.days
    }

    /// A study's, if it has one.
    pub fn frame(&self) -> Option<Frame> {
        if let Analysis::Study(study) = &self.analysis { study.frame } else { None }
    }

    /// What it continues, if it is a revision's.
    pub fn revision(&self) -> Option<&crate::Revision> {
        if let Analysis::Study(study) = &self.analysis { study.revision.as_ref() } else { None }
    }

    /// It reads only the drivers whose pseudonyms have these sample hashes.
    pub fn sample(&self) -> std::ops::RangeInclusive<u64> {
        self.frame().and_then(|frame| frame.sample).map_or(0..=u64::MAX, |sample| sample.hashes())
    }

    /// A day before which none of its trips can have been saved, if it bounds `started_at`. A local date may be ahead of the log's.
    pub fn first_day_saved(&self) -> Option<u32> {
        if let Analysis::Study(study) = &self.analysis {
            return study.plans.iter().map(Self::first_day_saved).min()?;
        }
        let day = lower::first_day(self.filter()?)?.pred_opt()?;
        (day - chrono::NaiveDate::default()).num_days().try_into().ok()
    }

    /// What its analyst must write for it to read nothing that was saved before some day. `None` if its days are not theirs to choose.
    pub fn how_to_begin_on(&self, day: u32) -> Option<String> {
        let day = crate::date_of(day);
        match (self.frame().map(|frame| frame.when), &self.analysis) {
            _ if self.revision().is_some() => None,
            (Some(When::Saved(_)), _) => Some(format!("give {day} as the first day of saved")),
            (Some(_), _) => None,
            (None, Analysis::Study(_)) => Some(format!("add saved_at >= '{day}' to each question's WHERE")),
            (None, _) => Some(format!("add saved_at >= '{day}' to its WHERE")),
        }
    }

    /// The trips that it takes, unless it is a study's.
    fn filter(&self) -> Option<&Filter> {
        match &self.analysis {
            Analysis::Table(table) => Some(table.subquery.as_ref().map_or(&table.filter, |subquery| &subquery.filter)),
            Analysis::Regression(regression) => Some(&regression.filter),
            Analysis::Study(_) => None,
        }
    }

    /// What there is to compute.
    pub fn analysis(&self) -> &Analysis {
        &self.analysis
    }

    /// Whether it is a regression's.
    pub fn is_regression(&self) -> bool {
        matches!(self.analysis, Analysis::Regression(_))
    }

    /// Whether both are standard, and would open the same outputs on any version. Each can then finish the other's, though they
    /// name, order or limit what they show differently.
    pub fn opens_the_same(&self, other: &Self) -> bool {
        let is_same = match (&self.analysis, &other.analysis) {
            (Analysis::Table(ours), Analysis::Table(theirs)) => ours.bare() == theirs.bare(),
            (ours, theirs) => ours == theirs,
        };
        is_same && self.class == other.class && !matches!(self.class, Class::Review(_))
    }

    /// Whether any part of it takes all of a driver's rows together.
    pub fn sums_by_driver(&self) -> bool {
        match &self.analysis {
            Analysis::Table(table) => {
                table.subquery.is_some() || table.measures.iter().any(|measure| matches!(measure, Measure::Drivers(_)))
            }
            Analysis::Regression(regression) => regression.pairs_trips(),
            Analysis::Study(_) => false,
        }
    }

    /// The answer that some outputs amount to. A regression on too few drivers is refused here.
    pub fn finish(&self, outputs: &Outputs) -> Result<Answer, Refusal> {
        match (&self.analysis, outputs) {
            (Analysis::Table(table), Outputs::Cells(cells)) => {
                table.finish(cells, &self.units, self.finishing.is_full).map(Answer::Rows)
            }
            (Analysis::Table(table), Outputs::PartlyBeyond { cells, beyond }) => {
                let finish = |cells: &[_]| table.finish(cells, &self.units, self.finishing.is_full);
                table.finish_without((cells, beyond), finish).map(Answer::Rows)
            }
            (Analysis::Table(table), Outputs::AuditedPartlyBeyond { cells, beyond, .. }) => {
                let finish = |cells: &[_]| table.rows(cells, &self.units, self.finishing.is_full);
                Ok(Answer::Rows(Rows { audited: true, ..table.finish_without((cells, beyond), finish)? }))
            }
            (Analysis::Regression(regression), Outputs::CrossProducts(sums)) => {
                self.fit(regression, (sums, false), None).map(Answer::Fit)
            }
            (Analysis::Regression(regression), Outputs::Within(sums)) => {
                self.fit(regression, (sums, true), None).map(Answer::Fit)
            }
            (Analysis::Regression(regression), Outputs::Thin(cells)) => {
                Err(Refusal::TooFewDrivers(regression.thin(&self.wording, cells)))
            }
            (Analysis::Table(table), Outputs::AuditedCells { cells, .. }) => {
                Ok(Answer::Rows(Rows { audited: true, ..table.rows(cells, &self.units, self.finishing.is_full)? }))
            }
            (Analysis::Regression(_), Outputs::AuditedSums { fat, sums }) => {
                self.finish_audited(fat, sums.as_deref()).map(Answer::Fit)
            }
            (Analysis::Study(study), Outputs::Study(outputs)) => {
                study.finish(outputs, self.finishing).map(Answer::Study)
            }
            _ => Err(Refusal::ForeignOutputs),
        }
    }

    fn finish_audited(&self, fat: &[bool], sums: Option<&[u128]>) -> Result<Fit, Refusal> {
        let Analysis::Regression(regression) = self.audited()? else { return Err(Refusal::ForeignOutputs) };
        let audit = regression.audit.as_ref().ok_or(Refusal::ForeignOutputs)?;
        let (fat, of_links) = fat.split_at_checked(audit.grid.atoms().len()).ok_or(Refusal::ForeignOutputs)?;
        let sums = match of_links.len() {
            0 => sums.ok_or_else(|| {
                let (cities, small) = (regression.filter.cities(), regression.small_cities.uncounted());
                let mut thin = audit.refusal(&regression, &self.wording, fat);
                thin.is_partly_small = small.is_some_and(|it| it.iter().any(|&city| cities.contains(city as u64)));
                Refusal::TooFewDrivers(thin)
            })?,
            _ if regression.has_links() => sums.ok_or_else(|| Links::refusal(&regression, of_links))?,
            _ => return Err(Refusal::ForeignOutputs),
        };
        let cells = if regression.drops_thin { self.wording.within(&audit.cells(fat)) } else { Vec::new() };
        let kept = regression.drops_thin.then(|| Kept::Atoms(audit.passing(fat)));
        Ok(Fit { cells, ..self.fit(&regression, (sums, regression.absorbs_drivers), kept)? })
    }

    /// `kept` is there if an audit has left cells out. The question's own filter may have, too.
    fn fit(&self, regression: &Regression, sums: (&[u128], bool), kept: Option<Kept>) -> Result<Fit, Refusal> {
        let first =
            self.wording.undropped().filter(|_| kept.is_none()).and_then(|it| Self::new(&self.schema, &it).ok());
        let (asked, kept) = first.as_ref().map_or((self, kept), |first| (first, Some(Kept::Filtered)));
        let (Analysis::Regression(whole), Some(kept), false) = (&asked.analysis, kept, self.finishing.is_unchecked)
        else {
            return regression.finish(sums, None, self.finishing.has_covariance);
        };
        let omission = Omission { schema: &self.schema, scope: &whole.filter, text: asked.wording.text(), kept };
        stacker::grow(STACK, || regression.finish(sums, Some(&omission), self.finishing.has_covariance))
    }
}
