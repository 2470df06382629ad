//! Whether a fit that leaves out thin cells still estimates what its formula says. `journal/bugs/TC1-thin-cell-changes-a-term.md`
//! has the options. All of it is worked out from the published sums and the question, so it tells nothing more of any trip.
//!
//! R drops a column that is a combination of earlier ones, and those then take over its effect. That is harmless if the
//! combination holds in every cell, as the treated cities' indicator is a sum of cities' own. If it fails in a cell that was left
//! out, only that cell told the terms apart, and the fit is refused. Whether it fails is tried on made-up trips.

use std::collections::{BTreeMap, BTreeSet};

use super::design::{Block, Column, Part};
use super::moments::Variable;
use super::rounding::float;
use super::{Solved, listed};
use crate::audit::{Omission, Probes};
use crate::budget::spend;
use crate::{Attribute, Expr, Refusal, Regression, Scale, Value, least_squares};

/// What is under this part of its terms' sizes is zero, as in R.
const TOLERANCE: f64 = 1e-7;
/// How many of the other terms a refusal names.
const SHOWN: usize = 4;

/// What a reader needs to know of a fit that leaves out cells.
#[derive(Default)]
pub(super) struct Losses {
    /// The terms that have no trips.
    pub absent: Vec<String>,
    /// Each factor's reference level.
    pub references: Vec<(String, Value)>,
}

/// A weighted sum of columns that is zero on the fitted trips, or constant in each level that stays secret. The aliased one is last.
type Dependency<'a> = Vec<(&'a Column, f64)>;

impl Regression {
    /// Refuses a fit in which a term means something else than it would with all its cells.
    pub(super) fn check_meaning(&self, solved: &Solved, omission: &Omission) -> Result<Losses, Refusal> {
        let possible = Vec::from_iter((0..self.factors()).map(|factor| omission.possible(self.factor(factor))));
        let is_present = |factor, level| solved.has_trips(Variable::Level(factor, level));
        let mut losses = Losses::default();
        for block in &self.blocks {
            let Some(factor) = block.factor else { continue };
            let asked = block.own_levels(&|level| possible[factor][level]);
            let present = block.own_levels(&|level| is_present(factor, level));
            for ((part, asked), present) in block.parts.iter().zip(asked).zip(present) {
                let Some(labels) = part.labels.as_ref().filter(|_| part.has_reference) else { continue };
                let (Some(&asked), Some(&present)) = (asked.first(), present.first()) else { continue };
                check_reference(part, [&labels[asked], &labels[present]], omission)?;
                let reference = (part.name.clone(), labels[present].clone());
                losses.references.extend((!losses.references.contains(&reference)).then_some(reference));
            }
        }

        let mut lost = self.design_with_absent(is_present);
        lost.retain(|column| !solved.has_trips(column.variable));
        let is_possible = |column: &&Column| {
            let trips =
                if let Variable::Number(number) = column.variable { self.support(number) } else { column.variable };
            !matches!(trips, Variable::Level(factor, level) if !possible[factor][level])
        };
        losses.absent = lost.iter().filter(is_possible).filter_map(|column| column.name.clone()).collect();

        let dependencies = Vec::from_iter(solved.dependencies().into_iter().filter(|it| !self.is_unsurged(it)));
        let Some(first) = dependencies.first() else { return Ok(losses) };
        let probes = omission.probes(self).ok_or_else(|| confounded(first, "some cells"))?;
        let trial = Trial::new(self, &probes, &lost);
        let broken = dependencies.iter().find_map(|it| Some(confounded(it, &probes.condition(trial.breach(it)?))));
        broken.map_or(Ok(losses), Err)
    }

    /// Whether it is only that no fitted trip has a surge. That is like having no tip, though the surge's least is not zero.
    fn is_unsurged(&self, dependency: &Dependency) -> bool {
        let [others @ .., (Column { variable: Variable::Number(own), .. }, _)] = &dependency[..] else { return false };
        let of = &self.shifts[*own].of;
        let is_surge =
            |part: &Expr| !matches!(part, Expr::Case(_) | Expr::Column(..)) || *part == Attribute::Surge.expr();
        of.visit(&mut |part| is_surge(part))
            && others.iter().all(|(it, _)| it.variable == Variable::One || it.name.is_none())
    }
}

/// The reference is the first level that has trips, and in a list such as the charter's cities that may be any. But one that the
/// question has written down, or coded, is the one that its analyst means.
fn check_reference(part: &Part, [asked, present]: [&Value; 2], omission: &Omission) -> Result<(), Refusal> {
    if asked == present || !(part.is_coded || omission.text.contains(&format!("'{asked}'"))) {
        return Ok(());
    }
    Err(Refusal::Confounded(format!(
        "{} loses its reference level: too few drivers have trips where it is {}, so those are left out, and the terms would be \
         measured from {} instead",
        part.name,
        listed(std::slice::from_ref(asked)),
        listed(std::slice::from_ref(present)),
    )))
}

fn confounded(dependency: &Dependency, cell: &str) -> Refusal {
    let ((aliased, _), others) = dependency.split_last().expect("it has the aliased column");
    let mut names = Vec::from_iter(others.iter().filter_map(|(column, _)| column.name.clone()));
    let (more, has_absorbed) = (names.len().saturating_sub(SHOWN), names.len() < others.len() || others.is_empty());
    names.truncate(SHOWN);
    names.extend((more > 0).then(|| format!("{more} more")));
    names.extend(has_absorbed.then(|| "the absorbed effects".into()));
    Refusal::Confounded(format!(
        "too few drivers have trips in {cell}, so those are left out, and without them {} cannot be told from {}",
        aliased.name.as_deref().unwrap_or_default(),
        names.join(", "),
    ))
}

impl Solved {
    fn has_trips(&self, of: Variable) -> bool {
        !self.moments.get(of, of).is_zero()
    }

    /// That of each aliased column that has trips.
    fn dependencies(&self) -> Vec<Dependency<'_>> {
        let aliased =
            self.columns.iter().filter(|(column, estimate)| estimate.is_none() && self.has_trips(column.variable));
        let aliased = Vec::from_iter(aliased.map(|(column, _)| column));
        if aliased.is_empty() {
            return Vec::new();
        }
        let kept = Vec::from_iter(self.estimated().map(|(column, _)| column));
        let with = |a: &&Column| Vec::from_iter(kept.iter().map(|b| self.products().get(a.variable, b.variable)));
        let all = least_squares::solve_each(&Vec::from_iter(kept.iter().map(with)), aliased.iter().map(with));
        let length = |column: &Column| float(&self.moments.get(column.variable, column.variable)).sqrt();
        let mut dependencies = Vec::new();
        for (own, weights) in aliased.into_iter().zip(all) {
            let mut terms = Vec::from_iter(kept.iter().copied().zip(weights.iter().map(float)));
            // Rounding gives every column some weight.
            terms.retain(|(column, weight)| weight.abs() * length(column) > TOLERANCE * length(own));
            terms.push((own, -1.0));
            dependencies.push(terms);
        }
        dependencies
    }
}

/// A sum of floats, and the sum of their sizes.
#[derive(Clone, Copy, Default)]
struct Sum {
    value: f64,
    size: f64,
}

impl Sum {
    fn of(value: f64) -> Self {
        Self { value, size: value.abs() }
    }

    fn plus(self, times: f64, other: Self) -> Self {
        Self { value: self.value + times * other.value, size: self.size + times.abs() * other.size }
    }

    fn is_zero(self) -> bool {
        self.value.abs() <= TOLERANCE * self.size
    }
}

/// What a row of the elimination has a weight for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Entry {
    /// A column that the fit has not got, which would have taken up any difference in its own cells.
    Lost(Variable),
    /// Likewise the intercepts of the drivers in one group of cells.
    Drivers(usize),
    /// The dependency, which those must explain.
    Target,
}

/// Some made-up trips in each cell.
struct Trial<'a> {
    probes: &'a Probes<'a>,
    /// Each with its cell, and the columns that are not zero on it.
    trips: Vec<(usize, Vec<(Variable, f64)>)>,
    lost: BTreeSet<Variable>,
    /// Ways to group the cells, such that a driver may keep to one group. The coarsest that the fitted trips allow is taken.
    groups: Vec<Option<Vec<usize>>>,
}

impl<'a> Trial<'a> {
    fn new(regression: &Regression, probes: &'a Probes<'a>, lost: &[Column]) -> Self {
        let levels = Vec::from_iter((0..regression.factors()).map(|factor| probes.levels(regression.factor(factor))));
        let is_slope_by_level = |block: &&Block| block.factor.is_some() && block.first_number.is_some();
        let mut trips = Vec::new();
        // A cell needs more trips than it has lost columns, or those would explain anything.
        for draw in 0..2 + regression.blocks.iter().filter(is_slope_by_level).count() {
            let numbers = (1..regression.numbers.len() - regression.rests.len()).map(Variable::Number);
            let numbers = Vec::from_iter(numbers.map(|of| (of, probes.values(&regression.value(of), draw))));
            trips.extend((0..probes.len()).map(|cell| {
                let levels =
                    levels.iter().enumerate().filter_map(|(of, at)| Some((Variable::Level(of, at[cell]?), 1.0)));
                let numbers = numbers.iter().map(|(of, values)| (*of, values[cell])).filter(|it| it.1 != 0.0);
                (cell, [(Variable::One, 1.0)].into_iter().chain(levels).chain(numbers).collect())
            }));
        }
        let apps = [Scale::City, Scale::Attribute(Attribute::Platform), Scale::Attribute(Attribute::Service)];
        let groups = match regression.absorbs_drivers {
            true => vec![Some(probes.groups(&apps[..1])), Some(probes.groups(&apps))],
            false => vec![None],
        };
        Self { probes, trips, lost: lost.iter().map(|column| column.variable).collect(), groups }
    }

    /// A cell that was left out, and in which a dependency does not hold. There is none if it holds everywhere. Nor is there if the
    /// cells do not account for it, as when one amount happens to be a multiple of another.
    fn breach(&self, dependency: &Dependency) -> Option<usize> {
        let weights = BTreeMap::from_iter(dependency.iter().map(|(column, weight)| (column.variable, *weight)));
        let target = |(_, columns): &(usize, Vec<(Variable, f64)>)| {
            spend(columns.len());
            let terms = columns.iter().filter_map(|(of, value)| Some((*weights.get(of)?, Sum::of(*value))));
            terms.fold(Sum::default(), |sum, (weight, value)| sum.plus(weight, value))
        };
        let targets = Vec::from_iter(self.trips.iter().map(target));
        let kept = self.probes.kept.clone().unwrap_or_else(|| {
            let mut holds = vec![true; self.probes.len()];
            self.trips.iter().zip(&targets).for_each(|((cell, _), target)| holds[*cell] &= target.is_zero());
            holds
        });
        let (fitted, others): (Vec<_>, Vec<_>) = self.trips.iter().zip(targets).partition(|((cell, _), _)| kept[*cell]);
        let seen = BTreeSet::from_iter(fitted.iter().flat_map(|((_, columns), _)| columns.iter().map(|it| it.0)));
        weights.keys().all(|of| seen.contains(of)).then_some(())?;

        for groups in &self.groups {
            let mut basis = Basis::default();
            let unexplained = fitted.iter().chain(&others).find(|((cell, columns), target)| {
                let lost = columns.iter().filter(|(of, _)| self.lost.contains(of));
                let drivers = groups.iter().map(|groups| (Entry::Drivers(groups[*cell]), Sum::of(1.0)));
                let row = lost.map(|(of, value)| (Entry::Lost(*of), Sum::of(*value))).chain(drivers);
                !basis.admits(row.chain([(Entry::Target, *target)]).collect())
            });
            let ((cell, _), _) = unexplained?;
            if !kept[*cell] {
                return Some(*cell);
            }
        }
        None
    }
}

/// Rows in echelon form, by the entry that leads each.
#[derive(Default)]
struct Basis(BTreeMap<Entry, BTreeMap<Entry, Sum>>);

impl Basis {
    /// Adds a row, and says whether the target is still a combination of the other entries.
    fn admits(&mut self, mut row: BTreeMap<Entry, Sum>) -> bool {
        loop {
            spend(8 * row.len());
            row.retain(|_, weight| !weight.is_zero());
            let Some((&lead, &weight)) = row.first_key_value() else { return true };
            let Some(pivot) = self.0.get(&lead) else {
                self.0.insert(lead, row);
                return lead != Entry::Target;
            };
            let times = -weight.value / pivot[&lead].value;
            for (&entry, &other) in pivot {
                let own = row.entry(entry).or_default();
                *own = own.plus(times, other);
            }
        }
    }
}
