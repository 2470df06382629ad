//! Why a question gets no answer.

/// A reason, in words that tell the analyst what would work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("cannot parse the question: {0}")]
    Syntax(String),
    #[error(
        "{0} is not supported; a query is SELECT keys and aggregates FROM trips, or from one subquery grouped by \
         driver_id, [WHERE ...] [GROUP BY keys] [HAVING ...] [ORDER BY its columns] [LIMIT n [OFFSET n]]"
    )]
    Clause(String),
    #[error("there is no column {name}; the columns are {columns}")]
    UnknownColumn { name: String, columns: String },
    #[error(
        "{0} is not supported; the aggregates are count, sum and avg, and outside a subquery also count_if, median, \
         quantile_disc(x, fraction) and count(DISTINCT driver_id)"
    )]
    Aggregate(String),
    #[error(
        "{0} is not supported as a key; a key is text or a whole number with at most 2048 possible values, so cap a \
         wider one with least() and greatest(), or use CASE"
    )]
    Key(String),
    #[error(
        "{0} is not supported here; expressions have +, -, *, /, //, %, comparisons, AND, OR, NOT, BETWEEN, IN, \
         IS NULL, CASE, abs, coalesce, greatest, least, nullif and the calendar parts of started_at"
    )]
    Expression(String),
    #[error("{found} is not supported here; write {expected}")]
    Constant { found: String, expected: &'static str },
    #[error("{0} is a fraction that differs from row to row, which is not supported; scale it and divide with //")]
    Fraction(String),
    #[error("{0} is only supported if what it is made of is selected too, since that would be published")]
    Unselected(String),
    #[error("a number in the question could be too large for exact arithmetic; only 61 bits are supported")]
    TooWide,
    #[error("{0} would publish single trips or drivers; only aggregates, and the keys in GROUP BY, are supported")]
    SinglesOut(String),
    #[error(
        "{0} is at or too near the end of its cell, where one driver is; quantiles from 0.01 to 0.99 are supported"
    )]
    Extreme(String),
    #[error(
        "{0} is not supported; a formula is `response ~ term + term`, where a term is a column, factor(key), I(SQL), \
         log(x), or a product of those with : or *, and `| key` at the end absorbs a factor"
    )]
    Term(String),
    #[error("the question has {found} {what}, and at most {max} are supported")]
    TooLarge { what: &'static str, found: usize, max: usize },
    #[error(
        "the question takes too many steps to plan; nest functions less deeply, list fewer values, or ask it in parts"
    )]
    TooIntricate,
    #[error("too few drivers have trips in {0}; filter those trips out, or widen the selection")]
    TooFewDrivers(String),
    #[error("the outputs are not those of this question")]
    ForeignOutputs,
}

impl Refusal {
    pub(crate) fn at_most(max: usize, found: usize, what: &'static str) -> Result<(), Self> {
        if found <= max { Ok(()) } else { Err(Self::TooLarge { what, found, max }) }
    }
}
