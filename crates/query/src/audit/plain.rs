//! Rounding can stand in for a condition. `x // 2100` is one number on all but the best paid trips, `x // 2100 - x // 2101` picks out
//! one amount, and so does a divisor or a logarithm of what is near zero on one trip. No test of drivers sees all of that.
//!
//! So a reviewed sum may round only in forms that are listed here, which leave the analyst no number to aim with: a rate or a change of
//! units that is fine enough to differ from trip to trip, and the logarithm of a quantity. `journal/bugs/D7c-rounding-for-a-condition.md` has the options.

use crate::budget::spend;
use crate::{Analysis, Attribute, Expr, Op, Refusal};

/// Times a power of ten, those that change units: per cent, a minute, an hour and a mile.
const CONVERSIONS: [u128; 4] = [1, 6, 36, METRES_A_MILE];
/// The least that a quotient may be on a usual trip.
const FINE: u128 = 5;
const METRES_A_KILOMETRE: u128 = 1000;
const METRES_A_MILE: u128 = 1609;
/// A logarithm's first digits are summed apart. Those of `log(x + c)` are `x` in steps of `c / 2^16`, which must stay under one.
const MOST_SHIFT: i128 = 10_000;

/// Refuses an analysis that sums any other rounded value. Keys, conditions and quantiles may have any.
pub(crate) fn check(analysis: &Analysis) -> Result<(), Refusal> {
    let (values, totals) = match analysis {
        Analysis::Table(table) => (table.values(false), table.subquery.as_ref().map_or(&[][..], |it| &it.sums)),
        Analysis::Regression(regression) => (regression.unshifted().collect(), &[][..]),
        Analysis::Study(_) => unreachable!("a study's questions are checked one by one"),
    };
    values.into_iter().try_for_each(|of| Reader { totals }.check(of))
}

/// A column, or a count if there is none, with its weight.
type Term = (Option<Attribute>, i128);

/// Columns of one unit that are added or subtracted, each once, and then scaled. Money may have a cost in whole cents a kilometre or a mile.
struct Quantity {
    scale: u128,
    /// About what it is on a usual trip.
    size: u128,
    subtracts: bool,
}

struct Reader<'a> {
    /// What the subquery sums.
    totals: &'a [Expr],
}

impl Reader<'_> {
    fn check(&self, of: &Expr) -> Result<(), Refusal> {
        spend(4);
        let refuse_unless = |is_plain: bool, what| is_plain.then_some(()).ok_or(Refusal::Rounding(what));
        match of {
            Expr::Constant(_) | Expr::Column(..) => Ok(()),
            Expr::Total(sum, _) => self.check(&self.totals[*sum]),
            Expr::Bounded(inner, _) => self.check(inner),
            Expr::Case(arms) => arms.iter().try_for_each(|(_, arm)| self.check(arm)),
            Expr::Binary(Op::Add | Op::Subtract | Op::Multiply, sides) => {
                sides.iter().try_for_each(|side| self.check(side))
            }
            _ if is_of_keys(of) => Ok(()),
            Expr::Binary(Op::Remainder, _) => Err(Refusal::Rounding("a remainder")),
            Expr::Binary(Op::Divide, sides) => refuse_unless(self.is_a_rate(sides), "a quotient"),
            Expr::Log(inner) | Expr::LogRest(inner) => refuse_unless(self.may_be_logged(inner), "a logarithm"),
        }
    }

    fn is_a_rate(&self, [dividend, divisor]: &[Expr; 2]) -> bool {
        let (Some(above), Some(below)) = (self.quantity(without_half(dividend, divisor)), self.quantity(divisor))
        else {
            return false;
        };
        let converted = |scale: u128| CONVERSIONS.into_iter().filter_map(move |by| scale.checked_mul(by)).map(digits);
        converted(above.scale).any(|a| converted(below.scale).any(|b| a == b))
            && above.size / below.size >= FINE
            && !below.subtracts
    }

    fn may_be_logged(&self, of: &Expr) -> bool {
        spend(4);
        match of {
            Expr::Constant(_) => true,
            Expr::Case(arms) => arms.iter().all(|(_, arm)| self.may_be_logged(arm)),
            Expr::Binary(Op::Multiply, sides) => sides.iter().all(|side| self.may_be_logged(side)),
            Expr::Binary(Op::Divide, sides) => self.is_a_rate(sides),
            Expr::Binary(Op::Add, _) if let (rest, 1..=MOST_SHIFT) = unshifted(of) => self.may_be_shifted(&rest),
            _ => self.quantity(of).is_some(),
        }
    }

    /// Under a logarithm. A scale would make a step of the shift.
    fn may_be_shifted(&self, of: &Expr) -> bool {
        spend(4);
        match of {
            Expr::Constant(_) => true,
            Expr::Case(arms) => arms.iter().all(|(_, arm)| self.may_be_shifted(arm)),
            Expr::Binary(Op::Divide, sides) => self.is_a_rate(sides),
            _ => self.quantity(of).is_some_and(|it| it.scale == 1 && !it.subtracts),
        }
    }

    fn quantity(&self, of: &Expr) -> Option<Quantity> {
        let terms = self.terms(of)?;
        let &(first, weight) = terms.iter().max_by_key(|(column, _)| *column != Some(Attribute::Distance))?;
        let (scale, size) = (weight.unsigned_abs(), usual(first));
        let goes_with_it = |&(column, weight): &Term| match column {
            Some(Attribute::Distance) if size == usual(Some(Attribute::BasePay)) => {
                weight.unsigned_abs() <= scale
                    && [METRES_A_KILOMETRE, METRES_A_MILE]
                        .iter()
                        .any(|&metres| weight.unsigned_abs().saturating_mul(metres).is_multiple_of(scale))
            }
            _ => (weight.unsigned_abs(), usual(column)) == (scale, size),
        };
        (scale > 0 && terms.iter().all(goes_with_it)).then_some(())?;
        Some(Quantity { scale, size: size.checked_mul(scale)?, subtracts: terms.iter().any(|it| it.1 < 0) })
    }

    /// Those of a weighted sum in which no column is added twice. A choice has those of all its arms.
    fn terms(&self, of: &Expr) -> Option<Vec<Term>> {
        spend(8);
        let scaled = |of, by: i128| -> Option<Vec<Term>> {
            self.terms(of)?.into_iter().map(|(column, weight)| Some((column, weight.checked_mul(by)?))).collect()
        };
        match of {
            Expr::Constant(_) => Some(Vec::from_iter(of.as_integer().filter(|&it| it != 0).map(|it| (None, it)))),
            Expr::Column(column, _) => Attribute::NUMBERS.contains(column).then(|| vec![(Some(*column), 1)]),
            Expr::Total(sum, _) => self.terms(&self.totals[*sum]),
            Expr::Case(arms) => {
                let mut terms = arms.iter().map(|(_, arm)| self.terms(arm)).collect::<Option<Vec<_>>>()?.concat();
                terms.sort_unstable();
                terms.dedup();
                // `greatest(x, 1)` only keeps a divisor from zero.
                let has_a_column = terms.iter().any(|(column, _)| column.is_some());
                terms.retain(|&term| !has_a_column || term != (None, 1));
                Some(terms)
            }
            Expr::Binary(op @ (Op::Add | Op::Subtract), sides) => {
                let left = self.terms(&sides[0])?;
                let right = scaled(&sides[1], if *op == Op::Add { 1 } else { -1 })?;
                left.iter().all(|a| right.iter().all(|b| a.0 != b.0)).then(|| [left, right].concat())
            }
            Expr::Binary(Op::Multiply, sides) => match sides[0].as_integer() {
                Some(by) => scaled(&sides[1], by),
                None => scaled(&sides[0], sides[1].as_integer()?),
            },
            _ => None,
        }
    }
}

/// About what a column is on a usual trip. Those of different units differ.
fn usual(column: Option<Attribute>) -> u128 {
    match column {
        Some(Attribute::Distance) => 10_000,
        Some(Attribute::HourlyPay) => 2500,
        Some(Attribute::BasePay | Attribute::Tip | Attribute::Bonus | Attribute::RiderFare) => 1000,
        Some(Attribute::Duration | Attribute::Wait) => 900,
        Some(Attribute::Surge) => 100,
        _ => 1,
    }
}

/// Without the zeros at its end. It is above zero.
fn digits(number: u128) -> u128 {
    if number.is_multiple_of(10) { digits(number / 10) } else { number }
}

/// Whether conditions and the calendar decide a value. The grid has those as keys.
pub(super) fn is_of_keys(of: &Expr) -> bool {
    spend(1);
    match of {
        Expr::Constant(_) => true,
        Expr::Column(part, _) => !Attribute::NUMBERS.contains(part),
        Expr::Total(..) => false,
        Expr::Binary(_, sides) => sides.iter().all(is_of_keys),
        Expr::Case(arms) => arms.iter().all(|(_, arm)| is_of_keys(arm)),
        Expr::Log(inner) | Expr::LogRest(inner) | Expr::Bounded(inner, _) => is_of_keys(inner),
    }
}

/// A sum without the constants that are added anywhere in it, and their total.
fn unshifted(of: &Expr) -> (Expr, i128) {
    match of {
        Expr::Binary(Op::Add, sides) => {
            let [(left, a), (right, b)] = sides.each_ref().map(unshifted);
            (left.with(Op::Add, right), a.saturating_add(b))
        }
        _ => of.as_integer().map_or_else(|| (of.clone(), 0), |shift| (Expr::integer(0), shift)),
    }
}

/// A dividend without the half of its divisor that `round` adds, or takes from one that is negative.
fn without_half<'a>(dividend: &'a Expr, divisor: &Expr) -> &'a Expr {
    let Expr::Binary(Op::Add, sides) = dividend else { return dividend };
    let times = |of: &Expr, by| of.clone().with(Op::Multiply, Expr::integer(by));
    let half = match &sides[1] {
        Expr::Case(arms) if arms.len() == 2 && arms[0].1 == times(&arms[1].1, -1) => &arms[1].1,
        half => half,
    };
    if times(half, 2) == *divisor { &sides[0] } else { dividend }
}
