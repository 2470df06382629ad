//! Why a question gets no answer.

/// A reason, in words that tell the analyst what would work.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("cannot parse the question: {0}")]
    Syntax(String),
    #[error(
        "{0} is not supported; a query is SELECT keys and aggregates FROM trips [WHERE ...] [GROUP BY keys] \
         [ORDER BY its columns] [LIMIT n [OFFSET n]]"
    )]
    Clause(String),
    #[error(
        "there is no column {0}; trips has started_at, city, platform, service, duration_s, wait_s, distance_m, \
         base_pay_cents, tip_cents, bonus_cents, rider_fare_cents, surge_pct and hourly_pay"
    )]
    UnknownColumn(String),
    #[error(
        "{0} is not supported; the aggregates are count(*), count(x), sum(x), avg(x), median(x) and \
         quantile_disc(x, fraction), where x is a numeric column"
    )]
    Aggregate(String),
    #[error(
        "{0} is not supported as a key; the keys are city, platform, service, and the year, quarter, month, day, \
         hour, dayofweek or isodow of started_at"
    )]
    Key(String),
    #[error(
        "{0} is not supported; a condition is any AND, OR and NOT of comparisons (=, <>, <, <=, >, >=, IN, BETWEEN) \
         of a constant with a key, started_at or an indexed column, and of IS [NOT] NULL"
    )]
    Condition(String),
    #[error("{found} is not supported here; write {expected}")]
    Constant { found: String, expected: &'static str },
    #[error("{column} has no index, so comparing or ranking it is not supported; the indexed columns are: {indexed}")]
    NotIndexed { column: &'static str, indexed: String },
    #[error("{0} would publish single trips or drivers; only aggregates, and the keys in GROUP BY, are supported")]
    SinglesOut(String),
    #[error("{0} is one driver's value, the least or the greatest; quantiles strictly between 0 and 1 are supported")]
    Extreme(String),
    #[error(
        "{0} is not supported; a formula is `column ~ term + term`, where a term is a numeric column, factor(key), \
         or 0 for no intercept"
    )]
    Term(String),
    #[error("{0} standard errors are not supported yet; classical ones are")]
    StandardErrors(&'static str),
    #[error("the question has {found} {what}, and at most {max} are supported")]
    TooLarge { what: &'static str, found: usize, max: usize },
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
