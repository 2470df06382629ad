//! Counts of trips are small, so all drivers but one may have the same. `sum(n * pay) - 2 * sum(pay)` is then that one's total.
//!
//! A polynomial that is zero on some counts is zero on their remainders by a prime, and if the prime is above its degree it is not zero
//! on all of those. So a figure that multiplies an amount by counts is cut by their remainders, and needs enough drivers with each.

use super::operands;
use crate::{Attribute, Expr, Filter, Op, Ranges};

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
            let reads_a_count = parts(std::slice::from_ref(inner)).into_iter().any(|it| counts.is_a_count(it));
            curves.extend((reads_a_count && !curves.contains(&inner)).then_some(inner));
        }
        let of_curves = curves.iter().filter_map(|&inner| highest(&|it| curved(it) == Some(inner))).sum::<i128>();
        let degree = highest(&|it| counts.is_a_count(it))? + of_curves;
        // A total of surges is a hundred times the count, where there were none.
        let has_surges =
            figures.iter().flat_map(|it| counts.beside_amounts(it)).any(|it| !counts.columns(it).is_empty());
        let suits = |&it: &i128| (2..it).all(|factor| it % factor != 0) && !(has_surges && 100 % it == 0);
        Some(Self { prime: (degree.max(1) + 1..).find(suits)?, ..counts })
    }

    /// Those that a figure needs.
    pub fn cuts(&self, factors: &[Expr]) -> impl Iterator<Item = Vec<Filter>> {
        self.beside_amounts(factors).into_iter().map(|count| {
            let remainder = count.clone().with(Op::Remainder, Expr::integer(self.prime));
            let only = |value| Ranges::integers(value, value);
            (0..self.prime).map(|it| remainder.among(only(it).combine(&only(it - self.prime), |a, b| a || b))).collect()
        })
    }

    /// The counts in some values, if those have an amount too.
    fn beside_amounts<'b>(&self, factors: &'b [Expr]) -> Vec<&'b Expr> {
        let (mut counts, mut has_an_amount) = (Vec::new(), false);
        for total in parts(factors).into_iter().filter(|it| matches!(it, Expr::Total(..))) {
            has_an_amount |= !self.is_a_count(total);
            counts.extend((self.is_a_count(total) && !counts.contains(&total)).then_some(total));
        }
        counts.retain(|_| has_an_amount);
        counts
    }

    fn is_a_count(&self, of: &Expr) -> bool {
        matches!(of, Expr::Total(..)) && self.columns(of).iter().all(|&it| it == Attribute::Surge)
    }

    /// The amounts that a total adds up.
    fn columns(&self, total: &Expr) -> Vec<Attribute> {
        let Expr::Total(sum, _) = total else { return Vec::new() };
        let column = |part: &Expr| if let Expr::Column(own, _) = part { Some(*own) } else { None };
        parts(&self.totals[*sum..=*sum])
            .into_iter()
            .filter_map(column)
            .filter(|it| Attribute::NUMBERS.contains(it))
            .collect()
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
