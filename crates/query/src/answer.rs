//! What a job opens, and what the analyst makes of it.

use std::fmt;
use std::mem::discriminant;

use borsh::{BorshDeserialize, BorshSerialize};
use dashu_ratio::RBig;
use serde::{Serialize, Serializer};

use crate::Op;

/// All that a job opens. The home signs it and posts it to the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outputs {
    /// For each cell of a table its measures, with zero for those that stay secret or fail a test; or nothing if it is withheld.
    Cells(Vec<Option<Vec<i128>>>),
    /// A regression's sums, in the order that [`Regression`](crate::Regression) describes.
    CrossProducts(Vec<u128>),
    /// A regression was refused. The cells of its groupings, numbered through, that are neither empty nor have enough
    /// drivers; or cell 0 alone, if the whole selection has too few.
    Thin(Vec<u32>),
    /// The sums of a regression whose absorbed levels have stayed secret.
    Within(Vec<u128>),
    /// The result of a sums test, which is no answer: the [cells](crate::Sums::cells) that have trips, and too few new ones.
    Short(Vec<u32>),
}

/// A finished job. As JSON it is the fields of the `done` event.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Answer {
    /// Of a query.
    Rows(Rows),
    /// Of a regression.
    Fit(Fit),
}

/// The answer to a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Rows {
    /// The names of the columns.
    pub columns: Vec<String>,
    /// A row for each published cell.
    pub rows: Vec<Vec<Value>>,
    /// The keys of each cell that has too few drivers, in the order of GROUP BY.
    pub withheld: Vec<Vec<Value>>,
    /// The row and the column of each value that is withheld alone. It shows as NULL, or as a list with a NULL in it.
    pub withheld_values: Vec<[usize; 2]>,
}

/// The answer to a regression.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Fit {
    /// How many trips it rests on.
    pub n: u64,
    /// The share of variance explained, or of the squares if there is no intercept. `None` if there is none to explain.
    pub r2: Option<f64>,
    /// The coefficient of each term that is not aliased.
    #[serde(serialize_with = "as_map")]
    pub coef: Vec<(String, Fraction)>,
    /// Their standard errors. `None` if no degree of freedom is left.
    #[serde(serialize_with = "as_map")]
    pub se: Vec<(String, Option<f64>)>,
    /// The terms that are combinations of earlier ones.
    pub aliased: Vec<String>,
}

fn as_map<S: Serializer>(pairs: &[(String, impl Serialize)], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_map(pairs.iter().map(|(term, value)| (term, value)))
}

/// One field of a row.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(untagged)]
pub enum Value {
    /// A category.
    Text(String),
    /// The first day of a period, as `2024-03-01`.
    Date(String),
    /// A condition.
    Boolean(bool),
    /// A calendar part, count, sum or quantile.
    Integer(i128),
    /// An average, or another quotient by `/`.
    Fraction(Fraction),
    /// A standard deviation, a correlation, or something else with a root in it.
    Float(Float),
    /// Quantiles.
    List(Vec<Value>),
    /// NULL, which sorts last.
    Null,
}

impl Value {
    pub(crate) fn with(&self, op: Op, other: &Self) -> Self {
        match (self, other) {
            (Self::Integer(a), Self::Integer(b)) => op.apply(*a, *b).map_or(Self::Null, Self::Integer),
            _ => Self::Null,
        }
    }

    /// Whether the two can stand in one column.
    pub(crate) fn goes_with(&self, other: &Self) -> bool {
        [self, other].contains(&&Self::Null) || discriminant(self) == discriminant(other)
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Text(text) | Self::Date(text) => text.fmt(f),
            Self::Boolean(truth) => f.pad(if *truth { "TRUE" } else { "FALSE" }),
            Self::Integer(integer) => integer.fmt(f),
            Self::Fraction(fraction) => fraction.fmt(f),
            Self::Float(float) => float.to_f64().fmt(f),
            Self::List(items) => write!(f, "[{}]", Vec::from_iter(items.iter().map(Self::to_string)).join(", ")),
            Self::Null => f.pad("NULL"),
        }
    }
}

/// An exact number. It is always written `p/q`, in lowest terms.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Fraction(pub(crate) RBig);

impl Fraction {
    /// The nearest float, for printing.
    pub fn to_f64(&self) -> f64 {
        self.0.to_f64().value()
    }
}

impl fmt::Display for Fraction {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}/{}", self.0.numerator(), self.0.denominator())
    }
}

impl Serialize for Fraction {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A number that is right to about 15 digits. It is written as a JSON number.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Float(pub(crate) Fraction);

impl Float {
    /// Its value.
    pub fn to_f64(&self) -> f64 {
        self.0.to_f64()
    }
}

impl Serialize for Float {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.to_f64())
    }
}
