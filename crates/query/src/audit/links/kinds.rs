//! Two atoms are of one *kind* if each regression's columns are the same functions of a trip's amounts on both.
//!
//! An absorbed factor has no columns, but its levels' means are taken from the others. Two of its levels count as one if they have the
//! same kinds otherwise: a form that is zero on each such kind in both is blind to the difference of their means.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use ledgerline_sharing::{Digest, Field, Fp};

use super::Fitted;
use crate::audit::Grid;
use crate::audit::figure::{ROUND, is_of_calendar};
use crate::audit::keys::{grouped, numbered};
use crate::{Expr, Filter, Key, Op};

/// Random elements that every member agrees on, and that no question can have been written for.
#[derive(Clone, Copy)]
pub(super) struct Dice(Digest);

impl Dice {
    pub fn new(seed: Digest) -> Self {
        Self(Digest::of("links", &seed))
    }

    pub fn throw(self, what: &str, numbers: [u64; 2]) -> Fp {
        let hash = self.0.keyed(&[numbers.map(u64::to_le_bytes).as_flattened(), what.as_bytes()].concat()).0;
        Fp::new(u64::from_le_bytes(std::array::from_fn(|at| hash[at])))
    }

    /// An expression with no choices, on a made-up trip. What is no polynomial is a random function.
    fn value(self, of: &Expr, draw: u64) -> Fp {
        match of {
            // A surge or a bonus may have one value wherever there is any.
            Expr::Column(amount, _) => {
                self.throw("amount", [*amount as u64, if ROUND.contains(amount) { 0 } else { draw }])
            }
            Expr::Binary(op, sides) => match (op, sides.each_ref().map(|side| self.value(side, draw))) {
                (Op::Add, [a, b]) => a + b,
                (Op::Subtract, [a, b]) => a - b,
                (Op::Multiply, [a, b]) => a * b,
                (_, [Fp::ZERO, _]) => Fp::ZERO,
                (Op::Divide, both) => self.throw("quotient", both.map(Fp::value)),
                (Op::Remainder, both) => self.throw("remainder", both.map(Fp::value)),
            },
            Expr::Log(inner) | Expr::LogRest(inner) => match self.value(inner, draw) {
                Fp::ONE => Fp::ZERO,
                inner => self.throw("logarithm", [inner.value(), matches!(of, Expr::Log(_)).into()]),
            },
            _ => Fp::new(of.as_integer().unwrap_or(0).rem_euclid(Fp::MODULUS.into()) as u64),
        }
    }
}

pub(super) struct Kind {
    atoms: Vec<usize>,
    /// Those of all the regressions. They are zero for one that leaves it out.
    columns: Vec<Expr>,
    /// What an absorbed factor takes from each.
    means: Vec<Fp>,
}

impl Kind {
    /// Those of a made-up trip. All kinds' trips of one `draw` have the same amounts, where those are free.
    pub fn columns(&self, dice: Dice, draw: u64) -> Vec<Fp> {
        self.columns.iter().zip(&self.means).map(|(of, mean)| dice.value(of, draw) - *mean).collect()
    }

    pub fn trips(&self, grid: &Grid) -> Filter {
        let mut chosen = vec![false; grid.atoms().len()];
        self.atoms.iter().for_each(|&atom| chosen[atom] = true);
        grid.trips(&chosen)
    }
}

/// The columns' means over a made-up trip of each of some kinds, with random weights.
pub(super) fn mean<'a>(kinds: impl Iterator<Item = &'a Kind>, dice: Dice, draw: u64) -> Vec<Fp> {
    let (mut sums, mut weights) = (Vec::new(), Fp::ZERO);
    for (kind, at) in kinds.zip(0..) {
        let weight = dice.throw("weight", [draw, at]);
        sums.resize(kind.columns.len(), Fp::ZERO);
        sums.iter_mut().zip(kind.columns(dice, weight.value())).for_each(|(sum, own)| *sum += weight * own);
        weights += weight;
    }
    let scale = weights.inverse().unwrap_or(Fp::ZERO);
    sums.into_iter().map(|sum| sum * scale).collect()
}

/// The kinds, those with most atoms first; and how many columns each regression has.
pub(super) fn of(grid: &Grid, fits: &[Fitted], dice: Dice) -> (Vec<Kind>, Vec<usize>) {
    let own = Vec::from_iter(fits.iter().map(|&fit| of_one(grid, fit, dice)));
    let widths = Vec::from_iter(fits.iter().map(|(regression, _)| regression.paired_columns().len()));
    let mut places = vec![vec![None; fits.len()]; grid.atoms().len()];
    for (fit, kinds) in own.iter().enumerate() {
        for (at, kind) in kinds.iter().enumerate() {
            kind.atoms.iter().for_each(|&atom| places[atom][fit] = Some(at));
        }
    }
    let joint = |atoms: Vec<usize>| {
        let (mut columns, mut means) = (Vec::new(), Vec::new());
        for ((kinds, place), width) in own.iter().zip(&places[atoms[0]]).zip(&widths) {
            let end = columns.len() + width;
            if let Some(kind) = place.map(|at| &kinds[at]) {
                columns.extend(kind.columns.iter().cloned());
                means.extend(&kind.means);
            }
            columns.resize(end, Expr::integer(0));
            means.resize(end, Fp::ZERO);
        }
        Kind { atoms, columns, means }
    };
    let fitted = places.iter().zip(0..).filter(|(places, _)| places.iter().any(Option::is_some));
    let mut kinds = Vec::from_iter(grouped(fitted).into_iter().map(joint));
    kinds.sort_by_key(|kind| Reverse(kind.atoms.len()));
    (kinds, widths)
}

fn of_one(grid: &Grid, (regression, chosen): Fitted, dice: Dice) -> Vec<Kind> {
    let atoms = Vec::from_iter((0..chosen.len()).filter(|&atom| chosen[atom]));
    let by_column = Vec::from_iter(regression.paired_columns().iter().map(|of| settled(grid, &atoms, of)));
    let columns = |at: usize| Vec::from_iter(by_column.iter().map(|column| &column[at]));
    let plain = numbered((0..atoms.len()).map(columns));
    let kind = |places: Vec<usize>| Kind {
        columns: columns(places[0]).into_iter().cloned().collect(),
        means: vec![Fp::ZERO; by_column.len()],
        atoms: places.into_iter().map(|at| atoms[at]).collect(),
    };
    let kinds = |places: Vec<usize>| {
        Vec::from_iter(grouped(places.into_iter().map(|at| (plain[at], at))).into_iter().map(kind))
    };
    let Some(absorbed) = regression.absorbed else { return kinds((0..atoms.len()).collect()) };

    let levels = grid.levels(regression.factor(absorbed));
    let by_level = grouped(atoms.iter().map(|&atom| levels[atom]).zip(0..));
    let with_its_kinds = |places: Vec<usize>| (BTreeSet::from_iter(places.iter().map(|&at| plain[at])), places);
    let mut all = Vec::new();
    for (alike, draw) in grouped(by_level.into_iter().map(with_its_kinds)).into_iter().zip((0..u64::MAX).rev()) {
        let own = kinds(alike.concat());
        let means = mean(own.iter(), dice, draw);
        all.extend(own.into_iter().map(|kind| Kind { means: means.clone(), ..kind }));
    }
    all
}

/// What is left of a number on each of some atoms, once their keys have settled its choices and all else that they can.
fn settled(grid: &Grid, atoms: &[usize], of: &Expr) -> Vec<Expr> {
    let inner = |of: &Expr, outer: fn(std::sync::Arc<Expr>) -> Expr| {
        settled(grid, atoms, of).into_iter().map(|it| outer(it.into())).collect()
    };
    let mut values: Vec<Expr> = match of {
        _ if is_of_calendar(of)
            && let Ok(key) = Key::new(String::new(), of) =>
        {
            let levels = grid.levels(&key);
            let label = |level: usize| Expr::Constant(key.levels[level].label.clone());
            atoms.iter().map(|&atom| levels[atom].map_or(Expr::NULL, label)).collect()
        }
        Expr::Case(arms) => {
            let values = Vec::from_iter(arms.iter().map(|(_, arm)| settled(grid, atoms, arm)));
            let taken = grid.sides(arms.iter().map(|(rows, _)| rows));
            atoms
                .iter()
                .zip(0..)
                .map(|(&atom, at)| taken[atom].map_or(Expr::NULL, |arm| values[arm][at].clone()))
                .collect()
        }
        Expr::Binary(op, sides) => {
            let [left, right] = sides.each_ref().map(|side| settled(grid, atoms, side));
            left.into_iter().zip(right).map(|(a, b)| a.with(*op, b)).collect()
        }
        Expr::Log(of) => inner(of, Expr::Log),
        Expr::LogRest(of) => inner(of, Expr::LogRest),
        Expr::Bounded(of, _) => settled(grid, atoms, of),
        Expr::Constant(_) | Expr::Column(..) | Expr::Total(..) => vec![of.clone(); atoms.len()],
    };
    for (value, only) in values.iter_mut().zip(grid.only_values(of, atoms)) {
        only.into_iter().for_each(|only| *value = Expr::integer(only));
    }
    values
}
