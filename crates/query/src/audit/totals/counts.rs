//! Counts of trips are small, so all drivers but one may have the same. `sum(n * pay) - 2 * sum(pay)` is then that one's total.
//!
//! A polynomial that is zero on some counts is zero on their remainders by a prime, and if the prime is above its degree it is not zero
//! on all of those. So a figure that multiplies an amount by counts is cut by their remainders, and needs enough drivers with each.
//!
//! A total may hold a count, as `sum(pay + 1)` does. Only a weighted sum of amounts whose least is zero is known to hold none.

use std::slice::from_ref;

use super::{count, operands};
use crate::audit::figure::spelt_out;
use crate::linear::Linear;
use crate::{Attribute, Expr, Filter, Op, Ranges, Subquery};

/// What a table's figures do with counts.
pub(super) struct Counts<'a> {
    /// What its subquery sums.
    totals: &'a [Expr],
    prime: i128,
}

impl<'a> Counts<'a> {
    /// Each figure sums the product of some values. `None` if none has both a count and an amount.
    pub fn of<'b>(totals: &'a [Expr], figures: impl Iterator<Item = &'b [Expr]>) -> Option<Self> {
        let counts = Self { totals, prime: 0 };
        let figures = Vec::from_iter(figures.filter(|factors| !counts.beside_amounts(factors).is_empty()));
        let highest = |is_it: &dyn Fn(&Expr) -> bool| {
            figures.iter().map(|factors| factors.iter().map(|of| degree(of, is_it)).sum::<i128>()).max()
        };
        // Clearing a divisor, or a logarithm, raises the degree of all the others.
        let mut curves = Vec::new();
        for inner in figures.iter().flat_map(|factors| parts(factors)).filter_map(curved) {
            let reads_a_count = parts(from_ref(inner)).into_iter().any(|it| counts.has_a_count(it));
            curves.extend((reads_a_count && !curves.contains(&inner)).then_some(inner));
        }
        let of_curves = curves.iter().filter_map(|&inner| highest(&|it| curved(it) == Some(inner))).sum::<i128>();
        let degree = highest(&|it| counts.has_a_count(it))? + of_curves;
        let is_prime = |&it: &i128| (2..it).all(|factor| it % factor != 0);
        Some(Self { prime: (degree.max(1) + 1..).find(is_prime)?, ..counts })
    }

    /// Those that a figure needs. Its subquery is given any count that it lacks.
    pub fn cuts(&self, subquery: &mut Subquery, factors: &[Expr]) -> Vec<Vec<Filter>> {
        let cut = |trips: Filter| {
            let remainder = count(subquery, &trips).with(Op::Remainder, Expr::integer(self.prime));
            (0..self.prime).map(|it| remainder.among(Ranges::integers(it, it))).collect()
        };
        self.beside_amounts(factors).into_iter().map(cut).collect()
    }

    /// The trips of each count in some values, if those have an amount too.
    fn beside_amounts(&self, factors: &[Expr]) -> Vec<Filter> {
        let summed = Vec::from_iter(parts(factors).into_iter().filter_map(|it| self.summed(it)));
        let is_an_amount = |part: &Expr| matches!(part, Expr::Column(own, _) if Attribute::NUMBERS.contains(own));
        let has_an_amount = summed.iter().any(|of| parts(from_ref(*of)).into_iter().any(is_an_amount));
        let mut counts = Vec::new();
        for trips in summed.into_iter().filter(|_| has_an_amount).flat_map(counted) {
            counts.extend((!counts.contains(&trips)).then_some(trips));
        }
        counts
    }

    fn has_a_count(&self, of: &Expr) -> bool {
        self.summed(of).is_some_and(|of| !counted(of).is_empty())
    }

    /// What a value adds up, if it is a total.
    fn summed(&self, of: &Expr) -> Option<&'a Expr> {
        if let Expr::Total(sum, _) = of { Some(&self.totals[*sum]) } else { None }
    }
}

/// The sets of trips whose count may be a term of a value's total.
fn counted(of: &Expr) -> Vec<Filter> {
    let is_plain = |column: &Attribute| Attribute::NUMBERS.contains(column) && *column != Attribute::Surge;
    match of {
        Expr::Case(arms) => {
            let within = |(rows, arm): &(Filter, Expr)| {
                Vec::from_iter(counted(arm).into_iter().map(|own| Filter::all([spelt_out(rows), own])))
            };
            arms.iter().flat_map(within).collect()
        }
        Expr::Bounded(inner, _) => counted(inner),
        _ if *of == Expr::NULL => Vec::new(),
        _ if Linear::of(of).is_some_and(|sum| sum.constant == 0 && sum.weights.keys().all(is_plain)) => Vec::new(),
        _ => vec![Filter::EVERYTHING],
    }
}

/// Some values and all that is in them, but for their conditions.
fn parts(values: &[Expr]) -> Vec<&Expr> {
    let (mut found, mut next) = (Vec::from_iter(values), 0);
    while let Some(&part) = found.get(next) {
        found.extend(operands(part));
        next += 1;
    }
    found
}

/// What a value divides by, or takes the logarithm of.
fn curved(of: &Expr) -> Option<&Expr> {
    match of {
        Expr::Binary(Op::Divide, sides) => Some(&sides[1]),
        Expr::Log(inner) | Expr::LogRest(inner) => Some(inner),
        _ => None,
    }
}

/// How many of some things a value multiplies together.
fn degree(of: &Expr, is_it: &dyn Fn(&Expr) -> bool) -> i128 {
    match of {
        _ if is_it(of) => 1,
        Expr::Binary(Op::Multiply, sides) => sides.iter().map(|side| degree(side, is_it)).sum(),
        Expr::Binary(Op::Divide, sides) => degree(&sides[0], is_it),
        Expr::Log(_) | Expr::LogRest(_) => 0,
        _ => operands(of).into_iter().map(|it| degree(it, is_it)).max().unwrap_or(0),
    }
}
