//! Derived columns: expressions on a trip that a committee works out once, and stores beside it.
//!
//! They are numbered on from a trip's stored columns, so a [`Form`] reads them like those. Their order gives stored shares their
//! meaning: add a set, and change none.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::linear::Linear;
use crate::{Attribute, Expr, Filter, Form, Format, Op, PRESENT, Ranges, Rate, Scale, Schema, Service};

/// The numbers whose products are stored. Each is one limb, and never NULL.
pub(crate) const FACTORS: [Attribute; 7] = {
    use Attribute::*;
    [Duration, Wait, Distance, BasePay, Tip, Bonus, Surge]
};
/// An expression of more parts than this is not looked up, so that planning stays linear in a question's size.
const MOST_PARTS: usize = 64;

/// What one derived column has. It is zero on padding.
#[derive(Clone, Debug)]
pub enum DerivedColumn {
    /// An expression, or zero where that is NULL.
    Value(Expr),
    /// One of the columns by which a quotient is ranked.
    Digits(Expr, usize),
}

impl DerivedColumn {
    /// Those are whether it is known, under a span of 4^7 values, and in it. The span starts at 1 if the quotient can be negative, and
    /// else at 0. Then come the digits of its place in the span, lowest first, each as whether it is 1, 2 and 3.
    pub const OF_DIGITS: usize = 3 + 7 * 3;
}

/// Derived columns that are made, stored and handed over together.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, serde::Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum ColumnSet {
    /// The products of the usual numbers with each other and with the services, for regressions with a filter.
    Products,
    /// The digits by which the take rate is ranked.
    TakeRateDigits,
    /// Those of net pay.
    NetPayDigits,
    /// Whether there is a tip.
    Tipped,
    /// The thousandths of the fare that the driver does not get.
    TakeRate,
    /// Pay for an hour online, net of the charter's first cost.
    NetPay,
    /// The logarithms of base pay, distance and duration.
    Logarithms,
    /// Those of all pay, and of hourly pay.
    PayLogarithms,
}

impl ColumnSet {
    /// All of them, about in the order of their cost for each element stored.
    pub const ALL: [Self; 8] = {
        use ColumnSet::*;
        [Products, TakeRateDigits, NetPayDigits, Tipped, TakeRate, NetPay, Logarithms, PayLogarithms]
    };

    fn columns(self, schema: &Schema) -> Vec<DerivedColumn> {
        let expressions = self.expressions(schema).into_iter();
        match (self, expressions.clone().next()) {
            (Self::TakeRateDigits | Self::NetPayDigits, Some(quotient)) => {
                (0..DerivedColumn::OF_DIGITS).map(|at| DerivedColumn::Digits(quotient.clone(), at)).collect()
            }
            _ => expressions.map(DerivedColumn::Value).collect(),
        }
    }

    fn expressions(self, schema: &Schema) -> Vec<Expr> {
        use Attribute::{BasePay, Bonus, Distance, Duration, HourlyPay, RiderFare, Tip};
        let times = |scale, of: Expr| Expr::integer(scale).with(Op::Multiply, of);
        let pay = BasePay.expr().with(Op::Add, Tip.expr()).with(Op::Add, Bonus.expr());
        let logarithm = |of: Expr| {
            let whole = Expr::Log(of.clone().into());
            with_known(whole).into_iter().chain([Expr::LogRest(of.into())])
        };
        match self {
            Self::Products => {
                let pairs = pairs().map(|pair| pair.map(Attribute::expr));
                let services = (1..Service::ALL.len() as u64).flat_map(|service| {
                    let rows =
                        Filter::Within(Scale::Attribute(Attribute::Service), Ranges::between(service, service + 1));
                    FACTORS.map(|number| [Expr::indicator(rows.clone()), number.expr()])
                });
                pairs.chain(services).map(|[a, b]| a.with(Op::Multiply, b)).collect()
            }
            Self::Tipped => vec![Expr::indicator(Tip.expr().positive())],
            Self::TakeRate | Self::TakeRateDigits => {
                let kept = RiderFare.expr().with(Op::Subtract, BasePay.expr());
                with_known(times(1000, kept).with(Op::Divide, RiderFare.expr()))
            }
            Self::NetPay | Self::NetPayDigits => vec![Rate::Net.of(Rate::Net.sums(schema))],
            Self::Logarithms => [BasePay, Distance, Duration].into_iter().flat_map(|of| logarithm(of.expr())).collect(),
            Self::PayLogarithms => [pay, HourlyPay.expr()].into_iter().flat_map(logarithm).collect(),
        }
    }
}

/// Each factor with itself, and with each later one.
fn pairs() -> impl Iterator<Item = [Attribute; 2]> {
    (0..FACTORS.len()).flat_map(|first| FACTORS[first..].iter().map(move |&second| [FACTORS[first], second]))
}

/// An expression, and then whether it is known, unless it always is.
fn with_known(of: Expr) -> Vec<Expr> {
    let known = of.is_nullable().then(|| Expr::indicator(of.known()));
    [of].into_iter().chain(known).collect()
}

/// All the derived columns of a schema, and what can be read from them.
#[derive(Clone, Debug)]
pub struct DerivedColumns {
    /// The number of the first.
    first: usize,
    columns: Vec<(ColumnSet, DerivedColumn)>,
}

impl DerivedColumns {
    pub(crate) fn new(schema: &Schema, first: usize) -> Self {
        let of_set = |set: ColumnSet| set.columns(schema).into_iter().map(move |column| (set, column));
        Self { first, columns: ColumnSet::ALL.into_iter().flat_map(of_set).collect() }
    }

    /// The numbers of a set's columns.
    pub fn of_set(&self, set: ColumnSet) -> Range<usize> {
        let start = self.columns.partition_point(|column| column.0 < set);
        self.first + start..self.first + self.columns.partition_point(|column| column.0 <= set)
    }

    /// A column's set and contents, unless it is a trip's own.
    pub fn get(&self, column: usize) -> Option<&(ColumnSet, DerivedColumn)> {
        self.columns.get(column.checked_sub(self.first)?)
    }

    /// How to read a quotient or a logarithm, and whether it is known, if any spelling of it is stored.
    pub fn number(&self, of: &Expr) -> Option<[Form; 2]> {
        let (value, stored) = self.find(of, |column| matches!(column, DerivedColumn::Value(_)))?;
        let known = match stored {
            Expr::LogRest(inner) => self.number(&Expr::Log(inner.clone()))?[1].clone(),
            _ => Form::element(if stored.is_nullable() { value + 1 } else { PRESENT }),
        };
        Some([Form::element(value), known])
    }

    /// The same for the columns of a quotient's [digits](DerivedColumn::OF_DIGITS), with the start of their span.
    pub fn digits(&self, of: &Expr) -> Option<([Form; DerivedColumn::OF_DIGITS], i128)> {
        let (first, stored) = self.find(of, |column| matches!(column, DerivedColumn::Digits(_, 0)))?;
        let Expr::Binary(_, sides) = stored else { return None };
        Some((std::array::from_fn(|at| Form::element(first + at)), (sides[0].bounds(1).low < 0).into()))
    }

    /// A quotient whose digits are stored, and a floor that it is under on just those trips on which a number is negative.
    /// Neither is ever NULL.
    pub fn floor_of(&self, number: &Expr) -> Option<(&Expr, u64)> {
        let number = (is_small(number) && !number.is_nullable()).then(|| Linear::of(number))??;
        self.columns.iter().find_map(|(_, column)| {
            let DerivedColumn::Digits(quotient @ Expr::Binary(_, sides), 0) = column else { return None };
            (!quotient.is_nullable() && sides[1].bounds(1).low > 0).then_some(())?;
            Some((quotient, floor_in(&number, &Linear::of(&sides[0])?, &Linear::of(&sides[1])?)?))
        })
    }

    /// The number of the first column of some kind that has an expression, and how that spells it.
    fn find(&self, of: &Expr, is_of_kind: fn(&DerivedColumn) -> bool) -> Option<(usize, &Expr)> {
        (matches!(of, Expr::Binary(Op::Divide, _) | Expr::Log(_) | Expr::LogRest(_)) && is_small(of)).then_some(())?;
        (self.first..).zip(&self.columns).find_map(|(number, (_, column))| {
            let (DerivedColumn::Value(stored) | DerivedColumn::Digits(stored, _)) = column;
            (is_of_kind(column) && are_alike(stored, of)?).then_some((number, stored))
        })
    }

    /// How to read a filter, if it is stored.
    pub fn filter(&self, filter: &Filter) -> Option<Form> {
        let Filter::Among(Expr::Column(Attribute::Tip, most), set, inside) = filter else { return None };
        let tipped = Form::element(self.of_set(ColumnSet::Tipped).start);
        let is_tipped = match set.window(Ranges::position(0), Ranges::position((*most).into()) + 1).flips() {
            [1] => *inside,
            [0, 1] => !inside,
            _ => return None,
        };
        Some(if is_tipped { tipped } else { Form::element(PRESENT).plus(-1, &tipped) })
    }
}

impl Format {
    /// How to read the product of two numbers, if it is a sum of stored ones.
    pub fn product(&self, left: &Expr, right: &Expr) -> Option<Form> {
        let (left, right) = (factors(left)?, factors(right)?);
        let first = self.derived().of_set(ColumnSet::Products).start;
        let column = |a, b| match (a, b) {
            (None, other) | (other, None) => Some(self.factor(other)),
            (Some(a), Some(b)) => Some(Form::element(first + pairs().position(|it| it == [a, b] || it == [b, a])?)),
        };
        let mut terms = left.iter().flat_map(|a| right.iter().map(move |b| (a, b)));
        terms.try_fold(Form::default(), |sum, (a, b)| Some(sum.plus(a.1 * b.1, &column(a.0, b.0)?)))
    }

    /// The same for a number on the trips of one service, and zero on the others.
    pub fn in_service(&self, service: usize, number: &Expr) -> Option<Form> {
        let first = self.derived().of_set(ColumnSet::Products).start + pairs().count();
        // In another layout, a value of the leading digit may stand for several services.
        let services = &self.column(Attribute::Service).index.as_ref().filter(|it| it.tiers[0].1.is_empty())?.lead;
        (service < Service::ALL.len()).then_some(())?;
        let stored = |service: usize, at: usize| Form::element(first + (service - 1) * FACTORS.len() + at);
        let column = |factor: Option<Attribute>| match FACTORS.iter().position(|&it| Some(it) == factor) {
            None => services.get(service).cloned(),
            Some(at) if service > 0 => Some(stored(service, at)),
            Some(at) => {
                Some((1..Service::ALL.len()).fold(self.factor(factor), |rest, it| rest.plus(-1, &stored(it, at))))
            }
        };
        let mut terms = factors(number)?.into_iter();
        terms.try_fold(Form::default(), |sum, (factor, weight)| Some(sum.plus(weight, &column(factor)?)))
    }

    fn factor(&self, factor: Option<Attribute>) -> Form {
        factor.map_or(Form::element(PRESENT), |attribute| self.column(attribute).value.clone())
    }
}

/// The weight of each factor in a number, and under `None` its constant, if it has nothing else and they are small.
fn factors(of: &Expr) -> Option<Vec<(Option<Attribute>, i64)>> {
    let Linear { constant, weights } = Linear::of(of)?;
    weights.keys().all(|attribute| FACTORS.contains(attribute)).then_some(())?;
    let terms = weights.into_iter().map(|(attribute, weight)| (Some(attribute), weight)).chain([(None, constant)]);
    terms.map(|(factor, weight)| Some((factor, i16::try_from(weight).ok()?.into()))).collect()
}

pub(crate) fn is_small(of: &Expr) -> bool {
    let mut parts = 0..MOST_PARTS;
    of.visit(&mut |_| parts.next().is_some())
}

/// Whether two quotients or logarithms have the same value on every trip. Scaling both sides of a division changes nothing.
pub(crate) fn are_alike(stored: &Expr, asked: &Expr) -> Option<bool> {
    Some(match (stored, asked) {
        (Expr::Log(a), Expr::Log(b)) | (Expr::LogRest(a), Expr::LogRest(b)) => Linear::of(a)? == Linear::of(b)?,
        (Expr::Binary(Op::Divide, a), Expr::Binary(Op::Divide, b)) => {
            let [a, b] = [[Linear::of(&a[0])?, Linear::of(&a[1])?], [Linear::of(&b[0])?, Linear::of(&b[1])?]];
            let (column, &unit) = a[1].weights.first_key_value()?;
            let other_unit = b[1].weights.get(column).copied().filter(|&unit| unit != 0)?;
            a[0].times(other_unit)? == b[0].times(unit)? && a[1].times(other_unit)? == b[1].times(unit)?
        }
        _ => false,
    })
}

/// The positive whole `floor` for which a number is a positive multiple of `above - floor * below`, if there is one.
fn floor_in(number: &Linear, above: &Linear, below: &Linear) -> Option<u64> {
    let ((top, &unit), (bottom, &weight)) = (above.weights.first_key_value()?, below.weights.first_key_value()?);
    let scale = number.weights.get(top).copied().filter(|scale| scale.signum() * unit.signum() > 0)?;
    let floor = number.weights.get(bottom)?.checked_mul(-unit)?.checked_div(scale.checked_mul(weight)?)?;
    let floor = u32::try_from(floor).ok().filter(|&floor| floor > 0)?;
    (above.clone().plus(-i128::from(floor), below)?.times(scale)? == number.times(unit)?).then_some(floor.into())
}
