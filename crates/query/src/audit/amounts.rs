//! Drivers who add nothing to a sum hide nothing in it: among trips with no bonus, the total of the bonuses is one trip's. So the sums
//! that have passed the audit go through it again for each *amount* in them, and only the drivers who have that amount count.
//! A sum that fails is still shown if the amount adds up to nothing in it. `journal/bugs/D7b-lone-bonus.md` has the options.

use std::collections::BTreeMap;

use super::Grid;
use super::figure::{Figure, Values, is_a_division, least, off_least, spelt_out};
use super::plain::is_of_keys;
use super::span::Cell;
use crate::budget::spend;
use crate::linear::Linear;
use crate::{Attribute, Expr, Filter, Op};

/// `None` if a figure is withheld in a group. Otherwise it is shown if each of these [totals](super::TableAudit::totals) is zero there.
pub type Verdict = Option<Vec<usize>>;

/// What reviewers are told.
pub(super) const RULE: &str =
    "A sum is withheld if too few drivers add to some amount in it, such as the bonus, unless nobody does.";

/// A part of a value that could be zero on nearly every trip.
enum Term {
    Sum(BTreeMap<Attribute, i128>),
    Quotient(Expr),
}

impl Values<'_> {
    /// The columns and the quotients in a value, each with the rows on which it counts.
    pub fn parts(&self, of: &Expr) -> Vec<(Expr, Filter)> {
        let parts = |(term, rows): (Term, Filter)| match term {
            Term::Sum(weights) => weights.into_keys().map(|column| (column.expr(), rows.clone())).collect(),
            Term::Quotient(quotient) => vec![(quotient, rows)],
        };
        self.terms(of, &Filter::EVERYTHING).into_iter().flat_map(parts).collect()
    }

    fn terms(&self, of: &Expr, within: &Filter) -> Vec<(Term, Filter)> {
        match of {
            Expr::Constant(_) => Vec::new(),
            _ if let Some(Linear { mut weights, .. }) = Linear::of(of) => {
                weights.retain(|column, weight| Attribute::NUMBERS.contains(column) && *weight != 0);
                let pay = [Attribute::BasePay, Attribute::Tip, Attribute::Bonus].map(|part| (part, 1));
                let hourly = weights.remove(&Attribute::HourlyPay).map(|_| pay.into());
                hourly.into_iter().chain([weights]).map(|sum| (Term::Sum(sum), within.clone())).collect()
            }
            Expr::Total(sum, _) => self.terms(&self.totals[*sum], within),
            Expr::Case(arms) => {
                let varying = arms.iter().filter(|(_, arm)| !matches!(arm, Expr::Constant(_)));
                varying
                    .flat_map(|(rows, arm)| self.terms(arm, &Filter::all([within.clone(), spelt_out(rows)])))
                    .collect()
            }
            Expr::Binary(_, sides) => {
                let mut terms = Vec::from_iter(sides.iter().flat_map(|side| self.terms(side, within)));
                if is_a_division(of) && !is_of_keys(of) {
                    terms.push((Term::Quotient(of.clone()), within.clone()));
                }
                terms
            }
            Expr::Log(inner) | Expr::LogRest(inner) | Expr::Bounded(inner, _) => self.terms(inner, within),
            Expr::Column(..) => unreachable!("a column is a weighted sum"),
        }
    }

    /// All their amounts. Columns that are everywhere added in the same proportion make one, since no difference parts them.
    fn amounts(&self) -> Vec<Amount> {
        let (mut sums, mut quotients) = (Vec::new(), Vec::new());
        for (term, _) in self.all.iter().flat_map(|of| self.terms(of, &Filter::EVERYTHING)) {
            match term {
                Term::Sum(weights) => sums.push(weights),
                Term::Quotient(of) => quotients.extend((!quotients.contains(&of)).then_some(of)),
            }
        }
        let (mut amounts, mut left) = (Vec::new(), Attribute::NUMBERS.to_vec());
        let weight = |sum: &BTreeMap<_, i128>, column| sum.get(&column).copied().unwrap_or(0);
        while let Some((own, first)) =
            left.iter().find_map(|&it| Some((it, sums.iter().find(|sum| sum.contains_key(&it))?)))
        {
            let goes_with = |other: &mut Attribute| {
                let crossed = |sum, a, b| weight(sum, a).saturating_mul(weight(first, b));
                first.contains_key(other)
                    && sums.iter().all(|sum| crossed(sum, own, *other) == crossed(sum, *other, own))
            };
            let together = Vec::from_iter(left.extract_if(.., goes_with));
            // No trip lacks a duration.
            let is_never_zero =
                own == Attribute::Duration && together.iter().all(|it| (first[it] > 0) == (first[&own] > 0));
            amounts
                .extend((!is_never_zero).then(|| Amount(together.iter().map(|it| (it.expr(), first[it])).collect())));
        }
        amounts.into_iter().chain(quotients.into_iter().map(|of| Amount(vec![(of, 1)]))).collect()
    }
}

/// Some columns, or a quotient, each with its weight.
struct Amount(Vec<(Expr, i128)>);

impl Amount {
    /// It is zero on a trip that has each part at its least.
    fn value(&self) -> Expr {
        self.0.iter().fold(Expr::integer(0), |sum, (part, weight)| {
            let weight = Expr::integer(if self.0.len() == 1 { 1 } else { *weight });
            sum.with(Op::Add, weight.with(Op::Multiply, part.clone().with(Op::Subtract, Expr::integer(least(part)))))
        })
    }
}

/// One amount in one figure.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Use {
    pub figure: usize,
    pub amount: usize,
    /// Whether each atom can add some of the amount to the figure.
    atoms: Vec<bool>,
    /// What a trip adds, or a subquery's row if it reads that one's totals. Under a subquery that is the whole amount, whatever the figure's conditions.
    pub total: Expr,
}

impl Use {
    /// Some of the figure's cells, less the atoms that can add nothing.
    pub fn narrow(&self, cells: &[Cell]) -> Vec<Cell> {
        let narrowed = cells.iter().map(|cell| Cell::from_iter(cell.iter().copied().filter(|&atom| self.atoms[atom])));
        narrowed.filter(|cell| !cell.is_empty()).collect()
    }
}

/// The values of the amounts that are in any table's figure, and all their uses.
pub(super) fn find(
    summed: &Values,
    grid: &Grid,
    figures: &[Figure],
    is_of_table: impl Fn(usize) -> bool,
) -> (Vec<Expr>, Vec<Use>) {
    let (mut values, mut uses) = (Vec::new(), Vec::new());
    for amount in summed.amounts() {
        let value = amount.value();
        let used = |(at, figure): (usize, &Figure)| {
            spend(figure.parts.len());
            let own = || figure.parts.iter().filter(|(part, _)| amount.0.iter().any(|it| it.0 == *part));
            own().next()?;
            let adding = Filter::any(own().map(|(part, rows)| Filter::all([rows.clone(), off_least(part)])));
            let rows = Filter::all([figure.rows.clone(), Filter::any(own().map(|(_, rows)| rows.clone()))]);
            let total =
                value.clone().when(if summed.totals.is_empty() { rows } else { Filter::EVERYTHING }, Expr::NULL);
            Some(Use { figure: at, amount: values.len(), atoms: grid.meeting(&adding), total })
        };
        let own = Vec::from_iter(figures.iter().enumerate().filter_map(used));
        if own.iter().any(|it| is_of_table(it.figure)) {
            uses.extend(own);
            values.push(value);
        }
    }
    (values, uses)
}
