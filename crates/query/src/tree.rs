//! A question as a tree of operators, in which every name has been resolved. [Binding](crate::bind) makes it,
//! [checking](crate::check) says whether it is supported, and [lowering](crate::lower) makes a plan of it.

mod print;

use std::cmp::Ordering;

use chrono::NaiveDateTime;

pub(crate) use self::print::Style;
use crate::Attribute;
use crate::budget::spend;

/// The columns of `trips` that are not numbers. The [numbers](Attribute::NUMBERS) follow them.
const CATEGORIES: [&str; 5] = ["driver_id", "started_at", "city", "platform", "service"];

/// The names of the columns of `trips`, in order.
pub(crate) fn trip_columns() -> Vec<String> {
    CATEGORIES.into_iter().chain(Attribute::NUMBERS.map(Attribute::column)).map(str::to_owned).collect()
}

/// A table, and how it is made of the one below it.
pub(crate) struct Tree {
    pub operator: Operator,
    /// Only `trips` has none.
    pub input: Option<Box<Tree>>,
    /// When its trips were saved.
    pub days: crate::Days,
}

/// Each one's scalars read the columns of its input.
pub(crate) enum Operator {
    Trips,
    /// WHERE or HAVING.
    Filter(Scalar),
    /// A row for each cell. Its columns are the keys, and then the aggregates.
    Group {
        keys: Vec<Named>,
        aggregates: Vec<Aggregate>,
    },
    Sort(Vec<Order>),
    Project(Vec<Named>),
    Limit {
        offset: usize,
        limit: usize,
    },
}

impl Tree {
    pub const TRIPS: Self = Self { operator: Operator::Trips, input: None, days: crate::Days::ALL };

    pub fn then(self, operator: Operator) -> Self {
        Self { operator, days: self.days, input: Some(self.into()) }
    }

    /// The operators, from `trips` up.
    pub fn operators(&self) -> Vec<&Operator> {
        let mut below = self.input.as_ref().map(|input| input.operators()).unwrap_or_default();
        below.push(&self.operator);
        below
    }
}

/// A scalar, with what the question calls it.
#[derive(Clone)]
pub(crate) struct Named {
    pub name: String,
    pub scalar: Scalar,
}

/// One column of ORDER BY.
pub(crate) struct Order {
    pub by: Named,
    pub is_descending: bool,
    pub nulls_first: bool,
}

/// A value on each row.
#[derive(Debug, PartialEq)]
pub(crate) enum Scalar {
    Constant(Literal),
    /// Of the input, by its position.
    Column(usize),
    Call(Function, Vec<Scalar>),
    /// Binding moves each one that stands where it may into a [`Operator::Group`].
    Aggregate(Box<Aggregate>),
}

/// The steps of making one node of a scalar.
pub(crate) const A_NODE: usize = 32;

/// An alias stands for a whole scalar, so a few copies may be far larger than the question.
impl Clone for Scalar {
    fn clone(&self) -> Self {
        spend(A_NODE);
        match self {
            Self::Constant(literal) => Self::Constant(literal.clone()),
            Self::Column(at) => Self::Column(*at),
            Self::Call(function, arguments) => Self::Call(*function, arguments.clone()),
            Self::Aggregate(aggregate) => Self::Aggregate(aggregate.clone()),
        }
    }
}

impl Scalar {
    /// Whether it or any part of it, outside aggregates, passes a test.
    pub fn has(&self, test: &impl Fn(&Self) -> bool) -> bool {
        spend(1);
        test(self) || matches!(self, Self::Call(_, arguments) if arguments.iter().any(|it| it.has(test)))
    }

    pub fn reads_a_column(&self) -> bool {
        self.has(&|part| matches!(part, Self::Column(_)))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Literal {
    Null,
    Boolean(bool),
    Integer(i128),
    /// A numerator, and a power of ten.
    Decimal(i128, i128),
    Text(String),
    /// Written with its type, as in `DATE '2024-03-01'`.
    Moment(NaiveDateTime),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Function {
    Arithmetic(Sign),
    Compare(Relation),
    And,
    Or,
    Not,
    IsNull,
    /// The subject, and the two ends.
    Between,
    /// The subject, and then the list.
    In,
    /// Each condition and its result, and last what is left.
    Case,
    /// The same, after a subject, and with a value in place of each condition.
    Switch,
    NullIf,
    Abs,
    Coalesce,
    Least,
    Greatest,
    Power(usize),
    /// To so many decimals.
    Round(i32),
    Sqrt,
    Log,
    ToInteger,
    ToFraction,
    /// Of a moment.
    Part(Part),
    /// The first day of a moment's period.
    Truncate(Period),
    /// Of quantiles.
    List,
}

/// An arithmetic sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sign {
    Plus,
    Minus,
    Times,
    /// `/`, which does not round.
    Over,
    /// `//`
    Divide,
    Remainder,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Relation {
    Equal,
    Unequal,
    Less,
    AtMost,
    Greater,
    AtLeast,
}

impl Relation {
    /// Whether it holds of a left side that compares so with the right.
    pub fn holds(self, order: Ordering) -> bool {
        match self {
            Self::Equal => order.is_eq(),
            Self::Unequal => order.is_ne(),
            Self::Less => order.is_lt(),
            Self::AtMost => order.is_le(),
            Self::Greater => order.is_gt(),
            Self::AtLeast => order.is_ge(),
        }
    }

    /// The same, with the sides exchanged.
    pub fn turned(self) -> Self {
        match self {
            Self::Equal | Self::Unequal => self,
            Self::Less => Self::Greater,
            Self::AtMost => Self::AtLeast,
            Self::Greater => Self::Less,
            Self::AtLeast => Self::AtMost,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Part {
    Year,
    Quarter,
    Month,
    Day,
    Hour,
    Minute,
    Second,
    DayOfWeek,
    IsoDow,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Period {
    Year,
    Quarter,
    Month,
    /// From Monday.
    Week,
    Day,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Aggregate {
    pub statistic: Statistic,
    /// None, for `count(*)`.
    pub arguments: Vec<Scalar>,
    pub filter: Option<Scalar>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Statistic {
    Count,
    CountIf,
    CountDistinct,
    Sum,
    Mean,
    /// At a numerator over a power of ten.
    Quantile(i128, i128),
    Variance(Population),
    Deviation(Population),
    Covariance(Population),
    Correlation,
}

/// Whether the rows are taken for all that there are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Population {
    Sample,
    Whole,
}
