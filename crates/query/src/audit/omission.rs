//! The cells that a regression may have left out, and made-up trips in them. `regression/meaning.rs` says what they are for.

use std::hash::{DefaultHasher, Hash, Hasher};

use fixedbitset::FixedBitSet;

use super::Grid;
use super::figure::{Figure, Values, is_of_calendar, spelt_out};
use super::keys::{GridKey, Keys, Source, Subject, numbered};
use crate::budget::spend;
use crate::{Attribute, Expr, Filter, Key, LOG_FRACTION_BITS, Op, Regression, Scale, Schema};

/// What is known of the trips that a regression has left out. A thin cell looks like an empty one, so either counts.
pub(crate) struct Omission<'a> {
    pub schema: &'a Schema,
    /// The trips that it was asked of.
    pub scope: &'a Filter,
    /// The question as its analyst wrote it.
    pub text: String,
    pub kept: Kept,
}

/// Which of those trips it ran on.
pub(crate) enum Kept {
    /// These atoms of its own grid.
    Atoms(Vec<bool>),
    /// Those that meet its filter.
    Filtered,
    /// A study's audit chose them, from another grid. Only the sums tell.
    Untold,
}

impl Omission<'_> {
    fn source(&self) -> Source<'_> {
        Source { schema: self.schema, subquery: None }
    }

    /// Whether a trip that it was asked of can have each level of a key.
    pub fn possible(&self, key: &Key) -> Vec<bool> {
        let mut figure = Figure::of(&Filter::EVERYTHING);
        figure.cut_first_by([key]);
        let Some(probes) = self.probes_of(figure) else { return vec![true; key.levels.len()] };
        let mut possible = vec![false; key.levels.len()];
        probes.levels(key).into_iter().flatten().for_each(|level| possible[level] = true);
        possible
    }

    /// `None` if it has too many cells for a grid, as a regression that needs no audit may.
    pub fn probes(&self, regression: &Regression) -> Option<Probes<'_>> {
        let values = Values { all: regression.numbers.iter().collect(), totals: &[] };
        let mut probes = self.probes_of(regression.figure(&values, true).ok()?.0)?;
        let kept = match &self.kept {
            Kept::Atoms(kept) => Some(kept.clone()),
            Kept::Filtered => Some(probes.grid.meeting(&spelt_out(&regression.filter))),
            Kept::Untold => None,
        };
        probes.kept = kept.map(|kept| probes.cells.iter().map(|cell| kept[cell.atom]).collect());
        Some(probes)
    }

    fn probes_of(&self, figure: Figure) -> Option<Probes<'_>> {
        let grid = Grid::new(self.source(), self.scope, &[figure]).ok()?;
        let dated = on_some_day(grid.keys(), self.scope);
        let cell = |(atom, own): (usize, &[usize])| {
            own.iter().find(|&&combination| dated[combination]).map(|&combination| Cell { atom, combination })
        };
        let cells = grid.atoms().enumerate().filter_map(cell).collect();
        Some(Probes { source: self.source(), grid, cells, kept: None })
    }
}

/// The combinations that the calendar allows. No trip is in March and in the second half of a year.
fn on_some_day(keys: &Keys, scope: &Filter) -> FixedBitSet {
    use Attribute::{Day, Month, Weekday};
    let recurs = |key: &GridKey| matches!(key.subject, Subject::Scale(Scale::Attribute(Month | Day | Weekday)));
    if !keys.0.iter().any(recurs) {
        return keys.meeting(&Filter::EVERYTHING);
    }
    let mut dated = keys.meeting(&Filter::NOTHING);
    for day in crate::lower::days(scope) {
        if dated.is_full() {
            break;
        }
        dated.union_with(&keys.meeting(&day));
    }
    dated
}

struct Cell {
    atom: usize,
    /// One of its own.
    combination: usize,
}

/// A made-up trip in each cell that can have any. All its lists have an item for each such cell.
pub(crate) struct Probes<'a> {
    source: Source<'a>,
    grid: Grid,
    cells: Vec<Cell>,
    /// Whether the regression ran on each, if that is told.
    pub kept: Option<Vec<bool>>,
}

impl Probes<'_> {
    pub fn len(&self) -> usize {
        self.cells.len()
    }

    /// One of them, as a condition in SQL.
    pub fn condition(&self, cell: usize) -> String {
        let chosen = Vec::from_iter((0..self.grid.atoms().len()).map(|atom| atom == self.cells[cell].atom));
        self.grid.conditions(self.source, &chosen).join(" OR ")
    }

    pub fn levels(&self, key: &Key) -> Vec<Option<usize>> {
        self.sides(key.levels.iter().map(|level| &level.rows))
    }

    fn sides<'a>(&self, cut: impl Iterator<Item = &'a Filter>) -> Vec<Option<usize>> {
        let sides = self.grid.keys().sides(&Vec::from_iter(cut.map(spelt_out)));
        self.cells.iter().map(|cell| sides[cell.combination]).collect()
    }

    /// Numbers that are equal for the cells which some scales do not tell apart.
    pub fn groups(&self, scales: &[Scale]) -> Vec<usize> {
        let keys = self.grid.keys();
        let is_read = |&key: &usize| matches!(keys.0[key].subject, Subject::Scale(it) if scales.contains(&it));
        let read = Vec::from_iter((0..keys.0.len()).filter(is_read));
        numbered(self.cells.iter().map(|it| Vec::from_iter(read.iter().map(|&key| keys.level(it.combination, key)))))
    }

    /// A number on each trip. An amount that its cell leaves open has an arbitrary value, and another for each `draw`.
    pub fn values(&self, of: &Expr, draw: usize) -> Vec<f64> {
        spend(self.len());
        let mut values = match of {
            _ if is_of_calendar(of)
                && let Ok(key) = Key::new(String::new(), of) =>
            {
                let label = |level: usize| Expr::Constant(key.levels[level].label.clone()).as_integer();
                self.levels(&key).into_iter().map(|level| level.and_then(label).unwrap_or(0) as f64).collect()
            }
            Expr::Column(..) => (0..self.len()).map(|cell| arbitrary((of, cell, draw))).collect(),
            Expr::Binary(op, sides) => {
                let [left, right] = sides.each_ref().map(|side| self.values(side, draw));
                left.into_iter().zip(right).map(|(a, b)| apply(*op, a, b)).collect()
            }
            Expr::Case(arms) => {
                let values = Vec::from_iter(arms.iter().map(|(_, arm)| self.values(arm, draw)));
                let taken = self.sides(arms.iter().map(|(rows, _)| rows)).into_iter().enumerate();
                taken.map(|(cell, arm)| arm.map_or(0.0, |arm| values[arm][cell])).collect()
            }
            Expr::Log(inner) => {
                let unit = f64::from(1 << LOG_FRACTION_BITS);
                self.values(inner, draw)
                    .into_iter()
                    .map(|it| if it == 0.0 { it } else { it.abs().ln() * unit })
                    .collect()
            }
            Expr::Bounded(inner, _) => self.values(inner, draw),
            Expr::Constant(_) | Expr::LogRest(_) | Expr::Total(..) => {
                vec![of.as_integer().unwrap_or(0) as f64; self.len()]
            }
        };
        self.pin(of, &mut values);
        values
    }

    /// Where a number is a key, and a level of that has one value, it has that value.
    fn pin(&self, of: &Expr, values: &mut [f64]) {
        let keys = self.grid.keys();
        let Some(key) = keys.about(of) else { return };
        for (cell, value) in self.cells.iter().zip(values) {
            *value = keys.only_value(cell.combination, key).map_or(*value, |only| only as f64);
        }
    }
}

/// A whole number of four digits.
fn arbitrary(seed: impl Hash) -> f64 {
    let mut hasher = DefaultHasher::new();
    seed.hash(&mut hasher);
    (1000 + hasher.finish() % 9000) as f64
}

/// A quotient is not rounded, since that of two arbitrary amounts would mostly be zero.
fn apply(op: Op, a: f64, b: f64) -> f64 {
    match op {
        Op::Add => a + b,
        Op::Subtract => a - b,
        Op::Multiply => a * b,
        Op::Divide | Op::Remainder if b == 0.0 => 0.0,
        Op::Divide => a / b,
        Op::Remainder => a % b,
    }
}
