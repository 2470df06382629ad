//! What the numbers in a column measure, found from the question. A column has a unit only if it surely has that one.

use serde::Serialize;

use crate::Attribute;
use crate::tree::{Aggregate, Function, Literal, Operator, Scalar, Sign, Statistic, Tree, trip_columns};

/// What a column's numbers are counted in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names say it")]
pub enum Unit {
    Cents,
    CentsPerHour,
    Seconds,
    Metres,
}

/// That of each column of a checked query.
pub(crate) fn of_columns(tree: &Tree) -> Vec<Option<Unit>> {
    let mut columns = Vec::from_iter(trip_columns().iter().map(|name| Dimension::of_column(name)));
    for operator in tree.operators() {
        columns = match operator {
            Operator::Group { keys, aggregates } => {
                let keys = keys.iter().map(|key| Dimension::of(&key.scalar, &columns));
                keys.chain(aggregates.iter().map(|it| Dimension::of_aggregate(it, &columns))).collect()
            }
            Operator::Project(items) => items.iter().map(|item| Dimension::of(&item.scalar, &columns)).collect(),
            _ => continue,
        };
    }
    let units = [Unit::Cents, Unit::CentsPerHour, Unit::Seconds, Unit::Metres];
    columns.into_iter().map(|column| units.into_iter().find(|&unit| column.is(unit.into()))).collect()
}

#[derive(Clone, Copy)]
enum Dimension {
    Unknown,
    /// It scales what it multiplies, and has the unit of what it is added to or stands in for.
    Constant(f64),
    /// The powers of cents, seconds and metres, and what that quantity has been multiplied by.
    Of([i8; 3], f64),
}

impl From<Unit> for Dimension {
    fn from(unit: Unit) -> Self {
        match unit {
            Unit::Cents => Self::Of([1, 0, 0], 1.0),
            Unit::CentsPerHour => Self::Of([1, -1, 0], 3600.0),
            Unit::Seconds => Self::Of([0, 1, 0], 1.0),
            Unit::Metres => Self::Of([0, 0, 1], 1.0),
        }
    }
}

impl Dimension {
    fn of_column(name: &str) -> Self {
        match Attribute::NUMBERS.into_iter().find(|number| number.column() == name) {
            Some(Attribute::BasePay | Attribute::Tip | Attribute::Bonus | Attribute::RiderFare) => Unit::Cents.into(),
            Some(Attribute::HourlyPay) => Unit::CentsPerHour.into(),
            Some(Attribute::Duration | Attribute::Wait) => Unit::Seconds.into(),
            Some(Attribute::Distance) => Unit::Metres.into(),
            Some(Attribute::Surge) => Self::Of([0; 3], 100.0),
            _ => Self::Unknown,
        }
    }

    fn of_aggregate(Aggregate { statistic, arguments, .. }: &Aggregate, columns: &[Self]) -> Self {
        match statistic {
            Statistic::Count | Statistic::CountIf | Statistic::CountDistinct => Self::Of([0; 3], 1.0),
            Statistic::Sum | Statistic::Mean | Statistic::Quantile(..) | Statistic::Deviation(_) => {
                Self::shared([Self::of(&arguments[0], columns)])
            }
            Statistic::Variance(_) | Statistic::Covariance(_) | Statistic::Correlation => Self::Unknown,
        }
    }

    fn of(scalar: &Scalar, columns: &[Self]) -> Self {
        crate::budget::spend(2);
        let (function, arguments) = match scalar {
            Scalar::Constant(Literal::Null) => return Self::Constant(f64::NAN),
            Scalar::Constant(Literal::Integer(whole)) => return Self::Constant(*whole as f64),
            Scalar::Constant(Literal::Decimal(above, below)) => return Self::Constant(*above as f64 / *below as f64),
            Scalar::Column(at) => return columns[*at],
            Scalar::Call(function, arguments) => (function, arguments),
            _ => return Self::Unknown,
        };
        let of = |scalar| Self::of(scalar, columns);
        match function {
            Function::Arithmetic(Sign::Times) => of(&arguments[0]).times(of(&arguments[1]), 1),
            Function::Arithmetic(Sign::Over | Sign::Divide) => of(&arguments[0]).times(of(&arguments[1]), -1),
            Function::Arithmetic(Sign::Minus) => match [of(&arguments[0]), of(&arguments[1])] {
                // Pay less a cost, whose price for a metre or a second is a constant.
                [pay @ Self::Of([1, 0, 0], _), Self::Of([0, 0, 1] | [0, 1, 0], price)] if price != 1.0 => pay,
                sides => Self::shared(sides),
            },
            Function::Arithmetic(Sign::Plus)
            | Function::Abs
            | Function::Coalesce
            | Function::Least
            | Function::Greatest
            | Function::Round(_)
            | Function::ToInteger
            | Function::ToFraction
            | Function::List => Self::shared(arguments.iter().map(of)),
            Function::NullIf => Self::shared([of(&arguments[0])]),
            Function::Case => Self::shared(arguments.chunks(2).filter_map(<[_]>::last).map(of)),
            Function::Switch => Self::shared(arguments[1..].chunks(2).filter_map(<[_]>::last).map(of)),
            _ => Self::Unknown,
        }
    }

    /// That which all of some have, but for constants.
    fn shared(all: impl IntoIterator<Item = Self>) -> Self {
        let all = all.into_iter().filter(|it| !matches!(it, Self::Constant(_)));
        all.reduce(|a, b| if a.is(b) { a } else { Self::Unknown }).unwrap_or(Self::Unknown)
    }

    /// Times another to the power of 1 or -1.
    fn times(self, other: Self, power: i8) -> Self {
        let parts = |of| match of {
            Self::Unknown => None,
            Self::Constant(factor) => Some(([0; 3], factor)),
            Self::Of(powers, factor) => powers.iter().all(|it: &i8| it.abs() < 8).then_some((powers, factor)),
        };
        let Some(((a, first), (b, second))) = parts(self).zip(parts(other)) else { return Self::Unknown };
        let factor = if power > 0 { first * second } else { first / second };
        match (self, other) {
            (Self::Constant(_), Self::Constant(_)) => Self::Constant(factor),
            _ => Self::Of([0, 1, 2].map(|at| a[at] + power * b[at]), factor),
        }
    }

    fn is(self, other: Self) -> bool {
        matches!((self, other), (Self::Of(a, first), Self::Of(b, second)) if a == b && (first / second - 1.0).abs() < 1e-12)
    }
}
