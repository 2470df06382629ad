//! Expressions on the rows of a table: trips, or the cells of a grouping. They have integer arithmetic and one way to
//! choose. Every function of SQL is spelt with those.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::budget::spend;
use crate::{Attribute, Filter, Ranges, Scale, Value};

/// The most values that an expression may have, to be listed.
pub(crate) const MAX_CHOICES: usize = 2048;
/// A logarithm is a whole number of 2^-this.
pub const LOG_FRACTION_BITS: u32 = 16;
/// Its rest has so many more binary places. The two together are right to within the last of those.
pub const LOG_REST_BITS: u32 = 18;

/// The steps of making or copying one part of an expression or a filter.
pub(crate) const COPY: usize = 8;

/// Arithmetic on two integers. It is NULL if either is, or the divisor is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Op {
    Add,
    Subtract,
    Multiply,
    /// Rounds towards zero.
    Divide,
    /// Has the sign of the dividend.
    Remainder,
}

impl Op {
    /// `None` for NULL. A result that is [too large](is_too_large) is not exact.
    pub(crate) fn apply(self, a: i128, b: i128) -> Option<i128> {
        match self {
            Self::Add => Some(a.saturating_add(b)),
            Self::Subtract => Some(a.saturating_sub(b)),
            Self::Multiply => Some(a.saturating_mul(b)),
            Self::Divide => a.checked_div(b),
            Self::Remainder => a.checked_rem(b),
        }
    }
}

/// Whether a result may have stuck at the end of its range.
pub(crate) fn is_too_large(number: i128) -> bool {
    number.unsigned_abs() >> 126 != 0
}

/// A value on each row. It is cheap to clone.
#[derive(Clone, Debug, Eq, Hash)]
#[expect(clippy::derived_hash_with_manual_eq, reason = "equality only counts its steps besides")]
pub enum Expr {
    /// The same on every row.
    Constant(Value),
    /// An attribute of a trip, with the most that it can be.
    Column(Attribute, u64),
    /// A measure of a cell, by its number, with the least and the most that one row of the cell adds to it.
    Total(usize, [i128; 2]),
    /// Arithmetic.
    Binary(Op, Arc<[Expr; 2]>),
    /// The value whose filter the row meets. Each row meets exactly one.
    Case(Arc<[(Filter, Expr)]>),
    /// The natural logarithm, in fixed point and rounded down. It is NULL unless the number is positive.
    Log(Arc<Expr>),
    /// The digits that follow those.
    LogRest(Arc<Expr>),
    /// A number that is known to lie from the one to the other, though its parts' bounds do not show it.
    Bounded(Arc<Expr>, [i128; 2]),
}

/// Parts are shared, so a comparison may walk far more than was ever made.
impl PartialEq for Expr {
    fn eq(&self, other: &Self) -> bool {
        spend(1);
        match (self, other) {
            (Self::Constant(a), Self::Constant(b)) => a == b,
            (Self::Column(a, most), Self::Column(b, same)) => (a, most) == (b, same),
            (Self::Total(a, ends), Self::Total(b, same)) => (a, ends) == (b, same),
            (Self::Binary(op, a), Self::Binary(same, b)) => op == same && **a == **b,
            (Self::Case(a), Self::Case(b)) => **a == **b,
            (Self::Log(a), Self::Log(b)) | (Self::LogRest(a), Self::LogRest(b)) => **a == **b,
            (Self::Bounded(a, ends), Self::Bounded(b, same)) => ends == same && **a == **b,
            _ => false,
        }
    }
}

impl Expr {
    /// NULL.
    pub const NULL: Self = Self::Constant(Value::Null);
    /// 1 on every row.
    pub const ONE: Self = Self::integer(1);

    /// A constant.
    pub const fn integer(value: i128) -> Self {
        Self::Constant(Value::Integer(value))
    }

    /// The integer that it is on every row, if it is one.
    pub fn as_integer(&self) -> Option<i128> {
        if let Self::Constant(Value::Integer(value)) = self { Some(*value) } else { None }
    }

    /// Arithmetic, done now as far as it can be.
    #[must_use]
    pub fn with(self, op: Op, other: Self) -> Self {
        spend(COPY);
        match (op, self.as_integer(), other.as_integer()) {
            _ if self == Self::NULL || other == Self::NULL => Self::NULL,
            (_, Some(a), Some(b)) if !op.apply(a, b).is_some_and(is_too_large) => {
                op.apply(a, b).map_or(Self::NULL, Self::integer)
            }
            (Op::Divide | Op::Remainder, _, Some(0)) => Self::NULL,
            (Op::Add | Op::Subtract, _, Some(0)) | (Op::Multiply | Op::Divide, _, Some(1)) => self,
            (Op::Add, Some(0), _) | (Op::Multiply, Some(1), _) => other,
            _ => Self::Binary(op, Arc::new([self, other])),
        }
    }

    /// A choice, given filters of which each row meets exactly one.
    pub(crate) fn case(arms: impl IntoIterator<Item = (Filter, Self)>) -> Self {
        let mut arms: Vec<_> = arms.into_iter().filter(|(filter, _)| *filter != Filter::NOTHING).collect();
        spend(COPY * arms.len());
        if arms.iter().all(|(_, value)| *value == arms[0].1) {
            return arms.pop().map_or(Self::NULL, |(_, value)| value);
        }
        Self::Case(arms.into())
    }

    /// This where a filter is met, and something else elsewhere.
    #[must_use]
    pub fn when(self, filter: Filter, otherwise: Self) -> Self {
        Self::case([(filter.clone(), self), (filter.negated(), otherwise)])
    }

    /// 1 where a filter is met, and 0 elsewhere.
    pub fn indicator(filter: Filter) -> Self {
        Self::ONE.when(filter, Self::integer(0))
    }

    /// The rows on which it is not NULL.
    pub fn known(&self) -> Filter {
        match self {
            Self::Constant(value) => Filter::constant(*value != Value::Null),
            _ if !self.is_nullable() => Filter::EVERYTHING,
            Self::Case(arms) => {
                Filter::any(arms.iter().map(|(filter, arm)| Filter::all([filter.clone(), arm.known()])))
            }
            _ => Filter::Among(self.clone(), Ranges::from(0), true),
        }
    }

    /// The rows on which it is above zero.
    pub fn positive(&self) -> Filter {
        self.among(Ranges::from(Ranges::position(1)))
    }

    /// The rows on which it is an integer with its [position](Ranges::position) in a set.
    pub(crate) fn among(&self, set: Ranges) -> Filter {
        let Some(choices) = self.choices() else {
            // A set and its complement are spelt alike, so that they share their gates.
            let is_turned = set.contains(0) && !self.is_nullable();
            return Filter::Among(self.clone(), if is_turned { set.complement() } else { set }, !is_turned);
        };
        let is_in = |value: &Value| matches!(value, Value::Integer(value) if set.contains(Ranges::position(*value)));
        Filter::any(choices.into_iter().filter(|(value, _)| is_in(value)).map(|(_, filter)| filter))
    }

    /// Its values in order, each with the rows that have it, if they can be told without arithmetic on secrets.
    pub(crate) fn choices(&self) -> Option<Vec<(Value, Filter)>> {
        spend(COPY);
        let mut found = BTreeMap::<Value, Vec<Filter>>::new();
        let mut add = |value, filters: [&Filter; 2]| {
            let filter = Filter::all(filters.map(Clone::clone));
            (filter != Filter::NOTHING).then(|| found.entry(value).or_default().push(filter));
        };
        match self {
            Self::Constant(value) => return Some(vec![(value.clone(), Filter::EVERYTHING)]),
            Self::Column(part, _) if !Attribute::NUMBERS.contains(part) && *part != Attribute::Second => {
                let level = |at| Filter::Within(Scale::Attribute(*part), Ranges::between(at, at + 1));
                return Some(
                    part.range().zip(0..).map(|(value, at)| (Value::Integer(value.into()), level(at))).collect(),
                );
            }
            Self::Case(arms) => {
                for (filter, arm) in arms.iter() {
                    arm.choices()?.into_iter().for_each(|(value, within)| add(value, [filter, &within]));
                }
            }
            Self::Binary(op, sides) => {
                let (left, right) = (sides[0].choices()?, sides[1].choices()?);
                (left.len() * right.len() <= MAX_CHOICES && !is_too_large(self.bounds(1).magnitude())).then_some(())?;
                for ((a, first), (b, second)) in left.iter().flat_map(|a| right.iter().map(move |b| (a, b))) {
                    add(a.with(*op, b), [first, second]);
                }
            }
            _ => return None,
        }
        (found.len() <= MAX_CHOICES)
            .then(|| found.into_iter().map(|(value, rows)| (value, Filter::any(rows))).collect())
    }

    /// Some value that it can have, other than NULL if there is one. It tells the type.
    pub(crate) fn sample(&self) -> Value {
        spend(4);
        match self {
            Self::Constant(value) => value.clone(),
            Self::Case(arms) => arms.iter().map(|(_, arm)| arm.sample()).min().unwrap_or(Value::Null),
            _ => Value::Integer(0),
        }
    }

    /// Whether it is a number or NULL. Any other value is a label, which exists only among its [choices](Self::choices).
    pub(crate) fn is_number(&self) -> bool {
        self.sample().goes_with(&Value::Integer(0))
    }

    /// Shows it and every expression in it to `visit`, those in filters too, for as long as that returns true.
    pub(crate) fn visit(&self, visit: &mut impl FnMut(&Self) -> bool) -> bool {
        spend(1);
        visit(self)
            && match self {
                Self::Binary(_, sides) => sides.iter().all(|side| side.visit(visit)),
                Self::Case(arms) => arms.iter().all(|(filter, arm)| filter.visit(visit) && arm.visit(visit)),
                Self::Log(of) | Self::LogRest(of) | Self::Bounded(of, _) => of.visit(visit),
                _ => true,
            }
    }

    /// The measures that it reads.
    pub fn totals(&self) -> Vec<usize> {
        let mut totals = Vec::new();
        self.visit(&mut |part| {
            totals.extend(if let Self::Total(measure, _) = part { Some(*measure) } else { None });
            true
        });
        totals
    }
}
