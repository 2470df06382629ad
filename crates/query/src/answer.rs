//! What a job opens, and what the analyst makes of it.

use std::collections::{BTreeSet, HashSet};
use std::fmt;
use std::mem::discriminant;

use borsh::{BorshDeserialize, BorshSerialize};
use dashu_base::UnsignedAbs;
use dashu_ratio::RBig;
use serde::{Serialize, Serializer};

use crate::{Op, StudyAnswer, StudyOutputs, Unit, cell_bytes};

/// All that a job opens. The home signs it and posts it to the log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outputs {
    /// For each cell of a table its measures, with zero for those that stay secret or fail a test; or nothing if it is withheld.
    Cells(#[borsh(serialize_with = "cell_bytes::write", deserialize_with = "cell_bytes::read")] Vec<Option<Vec<i128>>>),
    /// A regression's sums, in the order that [`Regression`](crate::Regression) describes.
    CrossProducts(Vec<u128>),
    /// A regression was refused. The cells of its groupings, numbered through, that are neither empty nor have enough
    /// drivers; or cell 0 alone, if the whole selection has too few.
    Thin(Vec<u32>),
    /// The sums of a regression whose absorbed levels have stayed secret.
    Within(Vec<u128>),
    /// The result of a sums test, which is no answer: the [cells](crate::Sums::cells) that have trips, and too few new ones.
    Short(Vec<u32>),
    /// A table that was audited.
    AuditedCells {
        /// Whether each thing that was [tested](crate::TableAudit::tested) has enough drivers.
        fat: Vec<bool>,
        /// For each cell that is not withheld, its measures but for the tests: zero if it stays secret, and nothing if it is withheld.
        cells: Vec<Option<Vec<Option<i128>>>>,
    },
    /// A regression that was audited.
    AuditedSums {
        /// Whether each atom of its [grid](crate::Grid) has enough drivers, and then the tests of its [links](crate::Links), if it has any.
        fat: Vec<bool>,
        /// Its sums over the atoms that pass, or nothing if it was refused.
        sums: Option<Vec<u128>>,
    },
    /// Those of all a study's questions.
    Study(StudyOutputs),
    /// A table of a pool that is too large to scan.
    PartlyBeyond {
        /// As ever, but with the least that each quantile can be in some.
        #[borsh(serialize_with = "cell_bytes::write", deserialize_with = "cell_bytes::read")]
        cells: Vec<Option<Vec<i128>>>,
        /// Those: they have a quantile that the summary has only a range for.
        beyond: BTreeSet<u32>,
    },
    /// The same, if it was audited. Its first fields are those of [`Self::AuditedCells`].
    #[allow(missing_docs)]
    AuditedPartlyBeyond { fat: Vec<bool>, cells: Vec<Option<Vec<Option<i128>>>>, beyond: BTreeSet<u32> },
}

/// A finished job. As JSON it is the fields of the `done` event.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub enum Answer {
    /// Of a query.
    Rows(Rows),
    /// Of a regression.
    Fit(Fit),
    /// Of a study.
    Study(StudyAnswer),
}

/// The answer to a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Rows {
    /// The names of the columns.
    pub columns: Vec<String>,
    /// The type of each, or of the items of its lists. JSON alone cannot tell the label `24/7` from a fraction.
    pub types: Vec<Type>,
    /// The unit of each, if it has one.
    pub units: Vec<Option<Unit>>,
    /// The types of the keys, in the order of GROUP BY.
    pub key_types: Vec<Type>,
    /// The columns that have no aggregate in them, and so say which cell a row is. The others are figures.
    pub key_columns: Vec<usize>,
    /// A row for each published cell.
    pub rows: Vec<Vec<Value>>,
    /// The keys of each cell that has too few drivers, in the order of GROUP BY.
    pub withheld: Vec<Vec<Value>>,
    /// Those of them that have only [small cities](crate::SmallCities), whose drivers did not count, however many they are.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withheld_small: Vec<Vec<Value>>,
    /// Those of them that WHERE plainly rules out, so that no drivers could have filled them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withheld_unasked: Vec<Vec<Value>>,
    /// Those of them that have enough drivers, and a quantile of pay so high that only a scan of the archive could find it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withheld_beyond: Vec<Vec<Value>>,
    /// The keys of each row that LIMIT or OFFSET has cut though a figure that orders it is withheld. It may belong among the rows.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withheld_unranked: Vec<Vec<Value>>,
    /// Whether something else that is withheld takes in a small city beside others, so that some of its drivers did not count.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub withheld_partly_small: bool,
    /// Whether every cell is withheld. HAVING and LIMIT can leave an answer with no row too.
    #[serde(skip)]
    pub is_all_withheld: bool,
    /// The row and the column of each value that is withheld alone. It shows as NULL, or as a list with a NULL in it.
    pub withheld_values: Vec<[usize; 2]>,
    /// Whether a figure may also have been withheld because too few drivers set it apart from the others.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub audited: bool,
    /// In a study, for each value, how many trips it rests on, or rows of the subquery. A key has none, and a count may be withheld.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub n: Option<Vec<Vec<Option<u64>>>>,
    /// If they were [asked for](crate::Plan::in_full), the rows that withheld cells would have had, with NULL for each figure. Those
    /// that WHERE rules out are not among them.
    #[serde(skip)]
    pub withheld_rows: Vec<Vec<Value>>,
    /// For each column that is a list of quantiles, their fractions.
    #[serde(skip)]
    pub fractions: Vec<Option<Vec<Float>>>,
}

impl Rows {
    /// The cells that are withheld for too few drivers, and for no plainer reason.
    pub fn withheld_thin(&self) -> Vec<&Vec<Value>> {
        let others = HashSet::<_>::from_iter(
            self.withheld_small.iter().chain(&self.withheld_unasked).chain(&self.withheld_beyond),
        );
        self.withheld.iter().filter(|it| !others.contains(it)).collect()
    }
}

/// The answer to a regression.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Fit {
    /// How many trips it rests on.
    pub n: u64,
    /// The share of variance explained, or of the squares if there is no intercept. `None` if there is none to explain.
    pub r2: Option<f64>,
    /// The coefficient of each term that is not aliased: a fraction if it is exact, and otherwise a float.
    #[serde(serialize_with = "as_map")]
    pub coef: Vec<(String, Value)>,
    /// Their standard errors. `None` if no degree of freedom is left, or if rounding leaves one fewer than five digits.
    #[serde(serialize_with = "as_map")]
    pub se: Vec<(String, Option<f64>)>,
    /// Their covariance, if it was [asked for](crate::Plan::with_covariance) and they are not too many.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cov: Option<Covariance>,
    /// The terms that are combinations of earlier ones.
    pub aliased: Vec<String>,
    /// What was rounded on the way, if anything.
    pub rounded: Vec<Rounded>,
    /// For each coefficient that is not exact, the furthest that it can be from the true one.
    #[serde(serialize_with = "as_map")]
    pub coef_bound: Vec<(String, f64)>,
    /// The same for each standard error, if anything was rounded. For one that is left out, it is the most that it can be.
    #[serde(serialize_with = "as_map")]
    pub se_bound: Vec<(String, f64)>,
    /// If it was to leave out thin cells, those that it ran on, as conditions in SQL. Each of its trips meets one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cells: Vec<String>,
    /// If it was to leave out thin cells, the terms that have no trips in the others.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub absent: Vec<String>,
    /// Likewise each factor's reference level, which is the first that has trips there.
    #[serde(serialize_with = "as_map", skip_serializing_if = "Vec::is_empty")]
    pub references: Vec<(String, Value)>,
}

/// The covariance of a fit's coefficients, of the same kind as their standard errors.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Covariance {
    /// The order of its rows, and of its columns.
    pub terms: Vec<String>,
    /// An entry is `None` if either term has no standard error.
    pub rows: Vec<Vec<Option<f64>>>,
}

impl Covariance {
    /// More would take megabytes.
    pub(crate) const MOST_TERMS: usize = 200;
    /// What an entry is charged, for being printed, signed and sent.
    const STEPS_AN_ENTRY: usize = 2048;

    /// Given the standard errors, and the lower triangle of the covariance in any units. Only the correlations are taken from that.
    pub(crate) fn new(errors: &[(String, Option<f64>)], unscaled: &[Vec<f64>]) -> Self {
        crate::budget::spend(Self::STEPS_AN_ENTRY * errors.len().pow(2));
        let entry = |a: usize, b: usize| {
            let product = errors[a].1? * errors[b].1?;
            let lengths = unscaled[a][a].sqrt() * unscaled[b][b].sqrt();
            Some(if a == b || product == 0.0 { product } else { product * unscaled[a.max(b)][a.min(b)] / lengths })
        };
        let rows = (0..errors.len()).map(|a| (0..errors.len()).map(|b| entry(a, b)).collect()).collect();
        Self { terms: errors.iter().map(|(term, _)| term.clone()).collect(), rows }
    }
}

impl Fit {
    /// Each standard error as it is printed for people, with no digit that rounding leaves uncertain.
    pub fn printed_errors(&self) -> impl Iterator<Item = String> {
        self.se.iter().map(|(term, error)| {
            match (*error, self.se_bound.iter().find(|(own, _)| own == term).map(|it| it.1)) {
                (Some(error), Some(bound)) if bound > 1e-6 * error => format!("{error:.4e}"),
                (Some(error), _) => Float::printed(error),
                (None, Some(most)) => format!("uncertain, below {:.3e}", 1.001 * most),
                (None, None) => String::new(),
            }
        })
    }
}

/// Something in a fit that is not exact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rounded {
    /// Those of the formula.
    Logarithms,
    /// Those of levels that stay secret.
    Means,
    /// For robust errors. The coefficients do not rest on these.
    Residuals,
}

/// What the values in a column are, unless they are NULL.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "they are those of a value")]
pub enum Type {
    Text,
    Date,
    Boolean,
    Integer,
    Fraction,
    Float,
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
    /// As it is printed for people: a number exactly if that is short, and otherwise to at least six digits.
    pub fn printed(&self) -> String {
        match self {
            Self::Fraction(fraction) => fraction.decimal(),
            Self::Float(float) => Float::printed(float.to_f64()),
            Self::List(items) => format!("[{}]", Vec::from_iter(items.iter().map(Self::printed)).join(", ")),
            other => other.to_string(),
        }
    }

    /// The type of a label or a whole number. NULL counts as the latter.
    pub(crate) fn plain_type(&self) -> Type {
        match self {
            Self::Text(_) => Type::Text,
            Self::Date(_) => Type::Date,
            Self::Boolean(_) => Type::Boolean,
            _ => Type::Integer,
        }
    }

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

    fn decimal(&self) -> String {
        let shifted = |places: usize| &self.0 * RBig::from(10).pow(places as isize);
        let has_six_digits = |&places: &usize| shifted(places).trunc().unsigned_abs() >= 100_000u32.into();
        let exact = (0..=12).find(|&places| shifted(places).is_int());
        let Some(places) = exact.or_else(|| (2..=9).find(has_six_digits)) else {
            return format!("{:.5e}", self.to_f64());
        };
        let mut digits = format!("{:0>1$}", shifted(places).round().unsigned_abs().to_string(), places + 1);
        if places > 0 {
            digits.insert(digits.len() - places, '.');
        }
        if self.0 < RBig::ZERO { format!("-{digits}") } else { digits }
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
    /// Any float, as it is printed for people: in full if that is short, and otherwise to six digits.
    pub fn printed(number: f64) -> String {
        let (full, scientific) = (number.to_string(), format!("{number:.5e}"));
        match scientific.split_once('e').and_then(|(_, exponent)| exponent.parse::<i32>().ok()) {
            _ if full.len() <= 12 => full,
            Some(exponent @ -4..=5) => format!("{number:.0$}", (5 - exponent) as usize),
            _ => scientific,
        }
    }

    /// What it was worked out as, before that was made a float.
    pub fn unrounded(&self) -> &Fraction {
        &self.0
    }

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
