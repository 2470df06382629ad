//! The plan of a study, which has one for each of its questions.

use std::collections::HashSet;
use std::sync::Arc;

use super::revising::Earlier;
use super::{Analysis, Finishing, MAX_TEXT_BYTES, Plan, STACK};
use crate::audit::{Decision, Glossary, Kept};
use crate::budget::{FOR_A_STUDY, metered};
use crate::disclosure::classify;
use crate::guard::MAX_TESTS;
use crate::lower::Counts;
use crate::regression::Wording;
use crate::{
    Answer, Class, Expr, Filter, Fit, Frame, Grouping, HELD_OUT, Links, Measure, NamedAnswer, NamedQuestion, Outputs,
    Quantile, Question, QuestionOutputs, Refusal, Regression, RegressionAudit, Review, Revision, Schema,
    StandardErrors, StudyAnswer, StudyAudit, StudyOutputs, Table, TableAudit, Verdict,
};

pub(super) const MAX_QUESTIONS: usize = 32;
const MAX_NAME_CHARACTERS: usize = 120;

/// The plan of a study.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Study {
    schema: Schema,
    names: Vec<String>,
    pub(super) plans: Vec<Plan>,
    pub(super) frame: Option<Frame>,
    pub(super) revision: Option<Revision>,
    /// For each question that an earlier file of the study had, the course that it took then. It has no part in this audit.
    pub(super) repeats: Vec<Option<Course>>,
    /// Where there are reviewers, what decides which figures are shown. Some trips are then [held out](HELD_OUT).
    pub audit: Option<StudyAudit>,
}

/// What is left to do about one question, once the audit has decided.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Course {
    /// It is to be computed.
    Run {
        /// It tests no drivers, if the audit has.
        plan: Box<Plan>,
        /// If it is a regression that leaves some trips out, those that it takes, as conditions in SQL.
        cells: Vec<String>,
    },
    /// Every cell is withheld, so these are its outputs.
    Withheld(Outputs),
    /// It has no answer.
    Refused(Refusal),
}

impl Course {
    /// In how many cells every figure has passed, unless an audit of its own is still to come. A regression has one cell.
    pub fn whole_cells(&self) -> Option<usize> {
        match self {
            Self::Run { plan, .. } if let Analysis::Table(table) = &plan.analysis => Some(
                verdicts(table)?
                    .iter()
                    .filter(|figures| figures.iter().all(|it| it.as_ref().is_some_and(Vec::is_empty)))
                    .count(),
            ),
            Self::Run { .. } => Some(1),
            Self::Withheld(_) | Self::Refused(_) => Some(0),
        }
    }

    /// Whether it is a regression whose [links](crate::Links) are to be tested.
    pub fn has_links(&self) -> bool {
        matches!(self, Self::Run { plan, .. } if matches!(&plan.analysis, Analysis::Regression(it) if it.has_links() && it.pairs_trips()))
    }

    /// No fewer bytes than the log must hold of it at any time.
    pub fn most_bytes(&self) -> usize {
        const A_VALUE: usize = 1 + size_of::<i128>();
        /// The sums of the later passes, over the most columns that robust errors or driver effects allow.
        const LATER_SUMS: usize = 10_000;
        let (plan, cells) = match self {
            Self::Run { plan, cells } => (plan, cells),
            Self::Withheld(outputs) => return borsh::object_length(outputs).unwrap_or(0),
            Self::Refused(_) => return 0,
        };
        let own = match &plan.analysis {
            Analysis::Table(table) => {
                let all = table.grouping.cells();
                let shown = verdicts(table)
                    .map_or(all, |it| it.iter().filter(|figures| figures.iter().any(Option::is_some)).count());
                // The search for a quotient's quantile may begin again, and keep what it had opened.
                let is_wide = |it: &Measure| matches!(it, Measure::Quantile(it) if matches!(it.of, Expr::Binary(..)));
                let copies = 1 + usize::from(table.measures.iter().any(is_wide));
                let tests = table.audit.as_ref().map_or(0, |audit| audit.tested().len());
                copies * (all + tests + shown * A_VALUE * (1 + table.measures.len()))
            }
            Analysis::Regression(it) => {
                let by_cell: usize = it.groupings.iter().map(|own| own.cells() * (1 + it.summed_by(own))).sum();
                let has_later = it.errors != StandardErrors::Classical || it.between().is_some();
                let links = usize::from(it.has_links()) * (2 * MAX_TESTS + 3 * it.numbers.len() + 3);
                let tests = it.audit.as_ref().map_or(0, |audit| audit.grid.atoms().len()) + links;
                let by_city = it.clusters.map_or(0, |factor| it.factor(factor).levels.len() * 2 * it.most_columns());
                tests + A_VALUE * (by_cell + it.numbers.len().pow(2) + by_city.max(LATER_SUMS * usize::from(has_later)))
            }
            Analysis::Study(_) => unreachable!("studies do not nest"),
        };
        own + borsh::object_length(cells).unwrap_or(0)
    }
}

fn verdicts(table: &Table) -> Option<&[Vec<Verdict>]> {
    table.audit.as_ref()?.decided.as_deref()
}

impl Plan {
    pub(super) fn of_study(schema: &Schema, question: &Question, reviewers: u32) -> Result<Self, Refusal> {
        let (asks, study) = bounded(question.named_questions(), || {
            Study::new(schema, question, reviewers).map(|study| (study.description(), study))
        })?;
        let template = Vec::from_iter(study.plans.iter().map(Self::template)).join("\n");
        let days = study.plans[0].days;
        let analysis = Analysis::Study(study.into());
        Ok(Self {
            days,
            class: classify(schema, &analysis),
            template,
            analysis,
            asks,
            wording: Wording::default(),
            units: Vec::new(),
            schema: schema.clone(),
            finishing: Finishing::default(),
        })
    }

    /// Refuses a question that was put to reviewers with the cities of `asked`, if it means something else with those of `now`:
    /// if it reads an added city's trips, and what it computes would be put in other words. One that treats all cities alike goes on
    /// doing so.
    pub fn check_meaning(asked: &Schema, now: &Schema, question: &Question) -> Result<(), Refusal> {
        if asked.cities() == now.cities() {
            return Ok(());
        } else if question.is_study() {
            return question.named_questions().iter().try_for_each(|it| Self::check_meaning(asked, now, &it.question));
        }
        let plan = Self::new(now, question)?;
        if !plan.filter().is_some_and(|it| it.cities().meets(asked.cities().len() as u64, now.cities().len() as u64)) {
            return Ok(());
        }
        let read = |plan: Self| {
            let words = || {
                let mut glossary = Glossary::for_readers_of(asked, &plan.schema);
                let words = glossary.question(&plan.analysis);
                Ok(Vec::from_iter(glossary.definitions().chain([words])))
            };
            stacker::grow(STACK, || metered(FOR_A_STUDY, words))
        };
        (read(Self::new(asked, question)?)? == read(plan)?).then_some(()).ok_or(Refusal::CityAdded)
    }

    fn finish_in_study(&self, own: &QuestionOutputs, is_audited: bool) -> Result<Answer, Refusal> {
        let (QuestionOutputs { outputs, cells }, Analysis::Regression(regression), true) =
            (own, &self.analysis, is_audited)
        else {
            return self.finish(&own.outputs);
        };
        let sums = match outputs {
            Outputs::CrossProducts(sums) => sums,
            Outputs::AuditedSums { sums, fat } => {
                sums.as_ref().ok_or_else(|| Links::refusal(regression, fat.get(1..).unwrap_or_default()))?
            }
            _ => return Err(Refusal::ForeignOutputs),
        };
        let fit = self.fit(regression, (sums, false), (!cells.is_empty()).then_some(Kept::Untold))?;
        let cells = if cells.is_empty() { Vec::new() } else { self.wording.within(cells) };
        Ok(Answer::Fit(Fit { cells, ..fit }))
    }

    fn with(&self, analysis: Analysis) -> Self {
        Self { analysis, ..self.clone() }
    }
}

/// Works on a study within its limits.
pub(super) fn bounded<T>(questions: &[NamedQuestion], work: impl FnOnce() -> Result<T, Refusal>) -> Result<T, Refusal> {
    if questions.is_empty() {
        return Err(Refusal::Study("a study needs at least one [[question]]"));
    }
    Refusal::at_most(MAX_QUESTIONS, questions.len(), "tables and regressions in one study")?;
    let mut seen = HashSet::new();
    for NamedQuestion { name, question } in questions {
        Refusal::at_most(MAX_NAME_CHARACTERS, name.chars().count(), "characters in one name")?;
        if name.trim().is_empty() || !seen.insert(name) {
            return Err(Refusal::Study("each question needs a name of its own").of(name));
        } else if question.is_study() {
            return Err(Refusal::Study("a study may not have another within it").of(name));
        }
    }
    // The log counts the kind's byte too, and no frame.
    Refusal::at_most(MAX_TEXT_BYTES, borsh::object_length(&(0_u8, questions)).unwrap_or(usize::MAX), "bytes")?;
    stacker::grow(STACK, || metered(FOR_A_STUDY, work))
}

impl Study {
    fn new(schema: &Schema, study: &Question, reviewers: u32) -> Result<Self, Refusal> {
        let (frame, revision) = (study.trips_frame(), study.revision());
        frame.iter().try_for_each(Frame::check)?;
        let mut earlier = Earlier::default();
        for file in revision.iter().flat_map(|it| &it.earlier).filter(|_| reviewers > 0) {
            let planned = Self::of_file(schema, (&file.questions, frame), reviewers, &mut earlier)?;
            earlier.conclude(&planned, file)?;
        }
        let planned = Self::of_file(schema, (study.named_questions(), frame), reviewers, &mut earlier)?;
        Ok(Self { revision: revision.cloned(), ..planned })
    }

    /// Plans one file's questions, and adds them to the `earlier` ones.
    fn of_file(
        schema: &Schema,
        (questions, frame): (&[NamedQuestion], Option<Frame>),
        reviewers: u32,
        earlier: &mut Earlier,
    ) -> Result<Self, Refusal> {
        let (mut plans, mut subqueries) = (Vec::new(), 0);
        for NamedQuestion { name, question } in questions {
            let mut plan = || {
                let mut plan = Plan::bounded(question, || Plan::unmetered(schema, question, Counts::Added))?;
                frame.iter().try_for_each(|frame| plan.confine_to(frame))?;
                let drops_thin = matches!(&plan.analysis, Analysis::Regression(it) if it.drops_thin);
                if reviewers > 0 {
                    // None is standard without the trips that are held out.
                    plan.class = Class::Review(Review { reason: "it is in a study".into(), rewording: String::new() });
                    subqueries += usize::from(has_subquery(&plan));
                    check_reviewed(&plan.analysis, subqueries)?;
                    crate::audit::plain::check(&plan.analysis)?;
                }
                let is_audited_apart = if reviewers > 0 { has_subquery(&plan) } else { drops_thin };
                if is_audited_apart {
                    plan.analysis = plan.audited()?;
                }
                Ok(plan)
            };
            plans.push(plan().map_err(|why: Refusal| why.of(name))?);
            if plans.iter().any(|plan| plan.days != *earlier.days.get_or_insert(plans[0].days)) {
                return Err(Refusal::Study("every question of a study needs the same bounds on saved_at").of(name));
            }
        }
        if reviewers > 0 {
            withhold_rival_counts(&mut plans);
        }
        let repeats = Vec::from_iter(questions.iter().map(|it| earlier.course_of(&it.question)));
        let fresh = questions.iter().zip(&mut plans).zip(&repeats).filter(|(_, repeat)| repeat.is_none());
        let fresh = fresh.map(|((it, plan), _)| (it.name.as_str(), &mut plan.analysis));
        let audit = (reviewers > 0).then(|| earlier.audit_with(schema, fresh.collect())).transpose()?;
        let names = questions.iter().map(|it| it.name.clone()).collect();
        Ok(Self { schema: schema.clone(), names, plans, frame, revision: None, repeats, audit })
    }

    /// Those of its questions, in order.
    pub fn names(&self) -> &[String] {
        &self.names
    }

    /// Whether one of them is an earlier file's, and takes the course that it took then.
    pub fn repeats(&self, question: usize) -> bool {
        self.repeats[question].is_some()
    }

    /// How many cells each has. A regression has one.
    pub fn cells(&self) -> impl Iterator<Item = usize> {
        self.plans
            .iter()
            .map(|plan| if let Analysis::Table(table) = &plan.analysis { table.grouping.cells() } else { 1 })
    }

    /// Each question's course. `is_fat` says of each thing that the audit [tests](crate::Auditor::due) whether it has enough drivers.
    pub fn courses(&self, is_fat: impl FnMut(&[usize]) -> bool) -> Vec<Course> {
        let Some(audit) = &self.audit else {
            return self
                .plans
                .iter()
                .map(|plan| Course::Run { plan: plan.clone().into(), cells: Vec::new() })
                .collect();
        };
        stacker::grow(STACK, || self.courses_by(audit.decide(is_fat).0))
    }

    /// The same, given what the audit has made of each question that it had.
    pub(super) fn courses_by(&self, decisions: Vec<Result<Decision, Refusal>>) -> Vec<Course> {
        let mut decisions = decisions.into_iter();
        let mut decided = |plan| {
            let decision = decisions.next().expect("each question is a repeat, or is audited");
            course(&self.schema, plan, decision).unwrap_or_else(Course::Refused)
        };
        self.plans
            .iter()
            .zip(&self.repeats)
            .map(|(plan, repeat)| repeat.clone().unwrap_or_else(|| decided(plan)))
            .collect()
    }

    /// What it asks and would publish, a sentence or two a line.
    fn description(&self) -> Vec<String> {
        let mut glossary = Glossary::new(&self.schema);
        let unframed = Frame { sample: None, when: crate::When::Saved(self.plans[0].days) };
        let mut lines = Vec::from_iter(self.revision.iter().map(Revision::description));
        lines.extend(self.frame.unwrap_or(unframed).description());
        for ((name, plan), number) in self.names.iter().zip(&self.plans).zip(1..) {
            lines.push(format!("Question {number}, named {name:?}. {}", glossary.question(&plan.analysis)));
            lines.extend(glossary.is_abridged.then(|| format!("Question {number} in full: {}", plan.asks.join(" "))));
        }
        let audit = self.audit.as_ref().map(|audit| audit.description(&mut glossary));
        lines.into_iter().chain(glossary.definitions()).chain(audit.into_iter().flatten()).collect()
    }

    pub(super) fn finish(&self, outputs: &StudyOutputs, finishing: Finishing) -> Result<StudyAnswer, Refusal> {
        (outputs.questions.len() == self.plans.len()).then_some(()).ok_or(Refusal::ForeignOutputs)?;
        let mut questions = Vec::new();
        for ((name, plan), own) in self.names.iter().zip(&self.plans).zip(&outputs.questions) {
            let answer = match own {
                Err(reason) => Err(reason.clone()),
                Ok(own) => match (Plan { finishing, ..plan.clone() }).finish_in_study(own, outputs.fat.is_some()) {
                    // That is the caller's budget, and says nothing of the question.
                    Err(Refusal::TooIntricate) => return Err(Refusal::TooIntricate),
                    answer => answer.map_err(|why| why.to_string()),
                },
            };
            questions.push(NamedAnswer { name: name.clone(), answer });
        }
        Ok(StudyAnswer { held_out: outputs.fat.is_some().then_some(HELD_OUT), questions })
    }
}

fn has_subquery(plan: &Plan) -> bool {
    matches!(&plan.analysis, Analysis::Table(table) if table.subquery.is_some())
}

/// The question with a subquery is audited apart. So another may count drivers only as that one does, or the two could differ by one.
fn withhold_rival_counts(plans: &mut [Plan]) {
    let (mut apart, mut others) = (None, Vec::new());
    for plan in plans {
        match &mut plan.analysis {
            Analysis::Table(table) if table.subquery.is_some() => apart = Some(table.clone()),
            Analysis::Table(table) => others.push(table),
            _ => {}
        }
    }
    let Some(Table { subquery: Some(subquery), filter, guard, grouping, measures, .. }) = apart.as_deref() else {
        return;
    };
    let counts_all = *filter == Expr::Total(0, [1, 1]).positive()
        && *guard == Filter::EVERYTHING
        && measures.contains(&Measure::Sum(Expr::ONE));
    let levels = |grouping: &Grouping| Vec::from_iter(grouping.keys().iter().map(|key| key.levels.clone()));
    for table in others.into_iter().map(Arc::make_mut) {
        let (by_city, inner, outer) = table.grouping.by_driver();
        let is_alike = (by_city, levels(&inner), levels(&outer), &table.filter)
            == (subquery.by_city, levels(&subquery.grouping), levels(grouping), &subquery.filter);
        for measure in &mut table.measures {
            if let Measure::Drivers(rows) = measure
                && !(counts_all && is_alike && *rows == Filter::EVERYTHING)
            {
                // A figure with no rows never passes.
                *rows = Filter::NOTHING;
            }
        }
    }
}

/// Refuses what the audit could not keep apart from the other questions. `subqueries` counts this one's too.
fn check_reviewed(analysis: &Analysis, subqueries: usize) -> Result<(), Refusal> {
    // With finer ones, a trip that is in two cells would often turn up in both.
    let is_coarse = |it: &Quantile| [4, 10].iter().any(|parts| (parts * it.numerator).is_multiple_of(it.denominator));
    let is_unusual = |it: &Measure| matches!(it, Measure::Quantile(it) if !is_coarse(it));
    Err(Refusal::Study(match analysis {
        Analysis::Regression(it) if it.absorbs_drivers => {
            "a reviewed study may have no `| driver_id`; cluster the errors instead, or ask it by itself"
        }
        Analysis::Table(it) if it.measures.iter().any(is_unusual) => {
            "a reviewed study may have only the quantiles that are quartiles or deciles"
        }
        Analysis::Table(it) if it.measures.is_empty() => "a table of a reviewed study needs an aggregate; add count(*)",
        _ if subqueries > 1 => {
            "only one question of a reviewed study may have a subquery; put all its figures over drivers in that one"
        }
        Analysis::Table(it) if it.subquery.is_some() && it.measures.iter().any(Measure::sums_an_amount) => {
            "over a subquery, a reviewed study may have only counts, arithmetic on counts, and quantiles"
        }
        _ => return Ok(()),
    }))
}

fn course(schema: &Schema, plan: &Plan, decision: Result<Decision, Refusal>) -> Result<Course, Refusal> {
    let (analysis, cells) = match (&plan.analysis, decision?) {
        (Analysis::Table(_), Decision::Figures(passes, _)) if passes.iter().flatten().all(Option::is_none) => {
            return Ok(Course::Withheld(Outputs::AuditedCells { fat: Vec::new(), cells: vec![None; passes.len()] }));
        }
        (Analysis::Table(table), Decision::Figures(passes, totals)) => {
            let (filter, audit) = (table.filter.without_held_out(), Some(TableAudit::decided(schema, passes, totals)?));
            (Analysis::Table(Table { filter, audit, ..Table::clone(table) }.into()), Vec::new())
        }
        (Analysis::Table(table), Decision::Apart) if let Some(subquery) = &table.subquery => {
            let subquery = Some(crate::Subquery { filter: subquery.filter.without_held_out(), ..subquery.clone() });
            (Analysis::Table(Table { subquery, ..Table::clone(table) }.into()), Vec::new())
        }
        (Analysis::Regression(regression), Decision::Trips(trips, cells, clustered)) => {
            let filter = Filter::all([regression.filter.without_held_out(), trips]);
            let audit = Some(Arc::new(RegressionAudit::decided(schema, regression, clustered.map(|it| *it))?));
            let narrowed = Regression { filter, audit, drops_thin: false, ..Regression::clone(regression) };
            (Analysis::Regression(narrowed.into()), cells)
        }
        _ => unreachable!("each kind of question gets its own kind of decision"),
    };
    Ok(Course::Run { plan: plan.with(analysis).into(), cells })
}
