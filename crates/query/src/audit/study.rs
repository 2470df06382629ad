//! The audit of a study. All its questions share one grid, and take their turns in one elimination for sums and one for quantiles.
//! `journal/studies.md` has the argument, and the options.
//!
//! This lays out what there is to decide. [`auditor`] decides it, on atoms that [`merged`] makes no finer than they have to be.

mod auditor;
mod guess;
mod merged;
mod revision;
mod words;

use std::sync::Arc;

pub use self::auditor::Auditor;
pub use self::guess::NewLogbooks;
use self::revision::Assumed;
pub(crate) use self::revision::Past;
pub(crate) use self::words::Glossary;
use super::amounts::{self, Use, Verdict};
use super::figure::{Figure, Values, spelt_out};
use super::keys::{Source, Subject, conditions, grouped};
use super::regression::Clustered;
use super::span::Cell;
use super::table::Kinds;
use super::{Grid, Links, aiming, clusters, forms};
use crate::filter::conjuncts;
use crate::linear::Linear;
use crate::{Analysis, Attribute, Expr, Filter, Refusal, Regression, Schema, Table};

/// What passes or fails as a whole: a table's figure in one of its groups, or one cell of a regression.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Claim {
    is_quantile: bool,
    /// Its atoms, cut by the figure's cuts and not yet by its marks. A regression must not drop the side of a mark that covers the other.
    parts: Vec<Cell>,
    /// Which of the grid's marks the figure has.
    marks: u64,
}

/// Some claims of one question, which are decided together.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Turn {
    question: usize,
    /// Each with its group and its figure. A regression has a group for each cell, and one figure.
    claims: Vec<([usize; 2], Claim)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Shape {
    Table {
        groups: usize,
        /// Its figures' places among all the study's.
        first: usize,
        figures: usize,
    },
    Regression {
        figure: usize,
    },
    /// It has a subquery.
    Apart,
}

/// What the audit makes of one question.
pub(crate) enum Decision {
    /// For each group of a table, each figure's verdict; and the totals that those speak of.
    Figures(Vec<Vec<Verdict>>, Vec<Expr>),
    /// Those that a regression may run on; the same as conditions in SQL, unless it is all of them; and what its links are made of.
    Trips(Filter, Vec<String>, Option<Box<Clustered>>),
    /// Nothing: its rows are drivers, and it has an audit of its own.
    Apart,
}

/// The audit of a study.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StudyAudit {
    /// That of all its figures.
    pub grid: Grid,
    /// A driver counts in a combination of the grid's keys by a new logbook with two such trips there, of one platform and service,
    /// of which just one is held out.
    pub counted: Filter,
    /// This must be above zero on both.
    pub weight: Expr,
    amounts: Vec<Expr>,
    uses: Vec<Use>,
    schema: Schema,
    shapes: Vec<Shape>,
    turns: Vec<Turn>,
    /// All its questions', each as if its question had no `WHERE`.
    figures: Vec<Figure>,
    /// Those of its questions whose errors are clustered by driver, by their numbers.
    clustered: Vec<(usize, Arc<Regression>)>,
    /// Whether any has robust errors beside a surge or a bonus.
    has_round_amounts: bool,
    /// How many questions the study's first file has.
    first: usize,
    /// In a revision, what has passed of the earlier files' questions. They come first, and have no turns.
    earlier: Vec<Assumed>,
}

impl StudyAudit {
    /// Also gives each table the audit's tests, in place of its own. If it is `revising`, the first questions are those of
    /// that past, and the others have those names.
    pub(crate) fn new(
        schema: &Schema,
        analyses: &mut [&mut Analysis],
        revising: Option<(&Past, &[&str])>,
    ) -> Result<Self, Refusal> {
        let asked = Vec::from_iter(analyses.iter().map(|it| Analysis::clone(it)));
        forms::check_together(&asked)?;
        clusters::check(&asked)?;
        let selections = Vec::from_iter(asked.iter().map(selection));
        let (scope, shared) = scope(&Vec::from_iter(selections.iter().flatten()));
        let values = [false, true].map(|ranked| Values { all: values(&asked, ranked), totals: &[] });
        let (mut figures, mut owners, mut weight) = (Vec::new(), Vec::<(usize, Kinds)>::new(), Expr::ONE);
        let (past, mut own_rows) = (revising.map(|(past, _)| past), Vec::new());
        // What has passed rests on the drivers who counted then.
        let may_weigh = past.is_none_or(|past| past.audit.weight != Expr::ONE);
        for (question, (analysis, selection)) in analyses.iter_mut().zip(&selections).enumerate() {
            let Some(selection) = selection else { continue };
            let own = match &mut **analysis {
                Analysis::Table(table) => {
                    let own = table.own_figures(&values)?;
                    Arc::make_mut(table).test_by(own, true)?
                }
                Analysis::Regression(regression) => {
                    let (figure, reads_distance) = regression.figure(&values[0], may_weigh)?;
                    weight = if reads_distance { Attribute::Distance.expr() } else { weight };
                    vec![([true, false], figure)]
                }
                Analysis::Study(_) => unreachable!("studies do not nest"),
            };
            for (kinds, mut figure) in own {
                let unshared = conjuncts(selection).iter().filter(|it| !shared.contains(it));
                own_rows.push(figure.rows.clone());
                figure.rows = Filter::all(unshared.cloned().chain([figure.rows]));
                owners.push((question, kinds));
                figures.push(figure);
            }
        }
        cut_by_compared_marks(&mut figures, &scope);
        let first = past.map_or(asked.len(), |past| past.audit.first);
        if let Some((past, names)) = revising {
            let (earlier, further) = asked.split_at(past.passed.len());
            let of =
                |question| owners.iter().zip(&figures).filter(move |(owner, _)| owner.0 == question).map(|it| it.1);
            let filters =
                past.audit.figures.iter().flat_map(Figure::filters).chain(selections[..earlier.len()].iter().flatten());
            let known = Vec::from_iter(filters.flat_map(conditions).map(Subject::of));
            for ((analysis, name), question) in further.iter().zip(names).zip(earlier.len()..) {
                let own = Vec::from_iter(of(question));
                aiming::check(analysis, &own, (earlier, first), &known).map_err(|why| why.of(name))?;
            }
        }
        let grid = Grid::of_study(Source { schema, subquery: None }, &scope, &figures)?;

        let (mut shapes, mut turns) = (vec![Shape::Apart; asked.len()], Vec::new());
        for own in grouped(owners.iter().zip(&figures).map(|(owner, figure)| (owner.0, (owner, figure)))) {
            let (&(question, _), figure) = own[0];
            let first = owners.partition_point(|owner| owner.0 < question);
            if let Analysis::Table(table) = &asked[question] {
                shapes[question] = Shape::Table { groups: table.grouping.cells(), first, figures: own.len() };
                let claims = claims_of_table(&grid, table, own.iter().map(|((_, kinds), figure)| (kinds[1], *figure)));
                turns.extend(claims.map(|claims| Turn { question, claims }));
            } else {
                shapes[question] = Shape::Regression { figure: first };
                let claim = |(at, part)| {
                    ([at, 0], Claim { is_quantile: false, parts: vec![part], marks: grid.marks_of(figure) })
                };
                turns.push(Turn { question, claims: grid.parts(figure).into_iter().enumerate().map(claim).collect() });
            }
        }
        turns.retain(|turn| !turn.claims.is_empty());
        let counted = Filter::all([scope, Filter::untrimmed()]);
        let is_of_table = |figure: usize| matches!(asked[owners[figure].0], Analysis::Table(_));
        let (amounts, uses) = amounts::find(&values[0], &grid, &figures, is_of_table);
        let figures = figures.into_iter().zip(own_rows).map(|(figure, rows)| Figure { rows, ..figure }).collect();
        let (schema, earlier) = (schema.clone(), Vec::new());
        let is_round = |it: &Analysis| matches!(it, Analysis::Regression(it) if forms::round_amounts(it).is_ok_and(|all| !all.is_empty()));
        let has_round_amounts = asked.iter().any(is_round);
        let clustered = asked.into_iter().enumerate().filter_map(|(question, analysis)| match analysis {
            Analysis::Regression(it) if it.pairs_trips() => Some((question, it)),
            _ => None,
        });
        let clustered = clustered.collect();
        let mut audit = Self {
            grid,
            counted,
            weight,
            amounts,
            uses,
            schema,
            shapes,
            turns,
            figures,
            clustered,
            has_round_amounts,
            first,
            earlier,
        };
        past.map_or(Ok(()), |past| past.continue_in(&mut audit))?;
        Ok(audit)
    }

    /// For each pass of the audit, what must not be zero on the trip that is held out, and on the other. The first needs the amount
    /// only if a standard answer can sum that.
    pub fn passes(&self) -> impl Iterator<Item = [&Expr; 2]> {
        use Attribute::{Bonus, RiderFare, Tip};
        let is_standard = |of| {
            Linear::of(of).is_some_and(|sum| [Tip, Bonus, RiderFare].iter().all(|it| !sum.weights.contains_key(it)))
        };
        static ONE: Expr = Expr::ONE;
        [&ONE].into_iter().chain(&self.amounts).map(move |of| [if is_standard(of) { of } else { &ONE }, of])
    }

    /// Begins it.
    pub fn auditor(&self) -> Auditor<'_> {
        Auditor::new(self)
    }

    /// Goes through all of it. There is a decision for each question but those of earlier files.
    ///
    /// After its tests, `is_fat` is asked of no trips once for each regression with links, in order, and says whether that was refused.
    pub(crate) fn decide(
        &self,
        mut is_fat: impl FnMut(&[usize]) -> bool,
    ) -> (Vec<Result<Decision, Refusal>>, Auditor<'_>) {
        let mut auditor = self.auditor();
        while let Some(due) = auditor.due() {
            auditor.take(&Vec::from_iter(due.iter().map(|combinations| is_fat(combinations))));
        }
        (auditor.decisions(|| is_fat(&[])), auditor)
    }

    fn source(&self) -> Source<'_> {
        Source { schema: &self.schema, subquery: None }
    }

    /// What it publishes and withholds, a sentence or two a line.
    pub(crate) fn description(&self, glossary: &mut Glossary) -> Vec<String> {
        let keys = Vec::from_iter(self.grid.groupings()[1].keys().iter().map(|key| glossary.key(key)));
        let grid = match keys.is_empty() {
            true => "Its questions about trips treat all of them alike.".into(),
            false => format!("Between them, its questions tell trips apart by {}.", keys.join("; by ")),
        };
        let rules = [
            "Every question leaves out the same sixteenth of the trips, chosen by the second at which they began, so that no \
             standard answer can be subtracted from it.",
            "The questions take their turns in order. A figure is withheld if, with those before it, it would give a figure of \
             too few drivers, and a regression leaves such trips out. Which sets of trips have enough drivers is published.",
        ];
        let amounts = (!self.amounts.is_empty()).then(|| amounts::RULE.into());
        let links = (!self.clustered.is_empty()).then(|| Links::OF_CLUSTERS.into());
        let round = self.has_round_amounts.then(|| Links::OF_ROUND_AMOUNTS.into());
        [grid].into_iter().chain(rules.map(String::from)).chain(amounts).chain(links).chain(round).collect()
    }
}

/// The trips that all of a question's figures are of, unless it is audited apart.
pub(super) fn selection(analysis: &Analysis) -> Option<Filter> {
    match analysis {
        Analysis::Table(table) if table.subquery.is_none() => {
            Some(spelt_out(&Filter::all([table.filter.clone(), table.guard.clone()])))
        }
        Analysis::Regression(regression) => Some(spelt_out(&regression.filter)),
        _ => None,
    }
}

/// The trips that are in any of some selections, and the conditions that all those have. Such a one is no key.
fn scope(selections: &[&Filter]) -> (Filter, Vec<Filter>) {
    let mut shared = selections.first().map_or(Vec::new(), |first| conjuncts(first).to_vec());
    shared.retain(|condition| selections.iter().all(|own| conjuncts(own).contains(condition)));
    let rest = |own: &&Filter| Filter::all(conjuncts(own).iter().filter(|it| !shared.contains(it)).cloned());
    let any = Filter::any(selections.iter().map(rest));
    (Filter::all(shared.iter().cloned().chain([any])), shared)
}

/// All that the questions about trips sum, or all that they rank.
fn values(analyses: &[Analysis], ranked: bool) -> Vec<&Expr> {
    let mut all = Vec::new();
    for analysis in analyses {
        match analysis {
            Analysis::Table(table) if table.subquery.is_none() => all.extend(table.values(ranked)),
            Analysis::Regression(regression) if !ranked => all.extend(&regression.numbers),
            _ => {}
        }
    }
    all
}

/// One side of a mark covers the other only while no figure takes that alone. An earlier question cannot wait to see whether a later
/// one does, so a mark becomes a cut if any condition is about the same amount.
fn cut_by_compared_marks(figures: &mut [Figure], scope: &Filter) {
    let subjects = |filter: &Filter| Vec::from_iter(conditions(filter).into_iter().map(|it| Subject::of(it).0));
    // A condition that all the trips meet sets none apart.
    let alternatives = conjuncts(scope).iter().filter(|it| matches!(it, Filter::Any(_)));
    let cuts = figures.iter().flat_map(|figure| figure.cuts.iter().flatten().chain([&figure.rows]));
    let mut compared = Vec::new();
    let mut found = Vec::from_iter(alternatives.chain(cuts).flat_map(subjects));
    while let Some(subject) = found.pop() {
        if compared.contains(&subject) {
            continue;
        }
        for figure in figures.iter_mut() {
            for mark in figure.marks.extract_if(.., |mark| subjects(mark).contains(&subject)) {
                found.extend(subjects(&mark));
                figure.cuts.push(vec![mark]);
            }
        }
        compared.push(subject);
    }
}

/// Those of the figures that treat all of a group's trips alike, and then the others. So no condition withholds a total.
fn claims_of_table<'a>(
    grid: &Grid,
    table: &Table,
    figures: impl Iterator<Item = (bool, &'a Figure)>,
) -> [Vec<([usize; 2], Claim)>; 2] {
    let (group_of, mut claims) = (grid.groups(&table.grouping), Vec::new());
    let mut is_read = vec![false; group_of.len()];
    for (at, (is_quantile, figure)) in figures.enumerate() {
        // Every row has a group, so an atom with none has no rows.
        let parts = grid.parts(figure).into_iter().filter_map(|part| Some((group_of[part[0]]?, part)));
        for parts in grouped(parts) {
            parts.iter().flatten().for_each(|&atom| is_read[atom] = true);
            let place = [group_of[parts[0][0]].expect("it has a group"), at];
            claims.push((place, Claim { is_quantile, parts, marks: grid.marks_of(figure) }));
        }
    }
    let mut sizes = vec![0; table.grouping.cells()];
    group_of.iter().zip(is_read).filter_map(|(group, is_read)| group.filter(|_| is_read)).for_each(|it| sizes[it] += 1);
    let is_total =
        |([group, _], claim): &([usize; 2], Claim)| claim.marks == 0 && claim.parts[0].len() == sizes[*group];
    let (totals, others) = claims.into_iter().partition(is_total);
    [totals, others]
}
