//! Why a question gets no answer.

use crate::Thin;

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
    #[error("there is no column {name}; {instead}")]
    UnknownColumn { name: String, instead: String },
    #[error("there is no {column} '{found}'; perhaps '{known}' is meant")]
    UnknownLabel { column: &'static str, found: String, known: String },
    #[error(transparent)]
    Aggregate(Unsupported),
    #[error(
        "{0} is not supported as a key; a key is text or a whole number with at most 2048 possible values, so cap a \
         wider one with least() and greatest(), or use CASE"
    )]
    Key(String),
    #[error(transparent)]
    Expression(Unsupported),
    #[error("{found} is not supported here; write {expected}")]
    Constant { found: String, expected: &'static str },
    #[error(
        "{0} is a fraction that differs from row to row, which is not supported; scale it and divide with //, as in 1000 * tip_cents // base_pay_cents"
    )]
    Fraction(String),
    #[error("{0} is only supported if what it is made of is selected too, since that would be published")]
    Unselected(String),
    #[error(
        "an aggregate that is not selected, and that decides nothing in the answer, is not supported; leave it out"
    )]
    Unread,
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
         log(x), or a product of those with : or *, and `| key` at the end absorbs a factor or driver_id"
    )]
    Term(String),
    #[error("the question has {found} {what}, and at most {max} are supported")]
    TooLarge { what: &'static str, found: usize, max: usize },
    #[error(
        "the question tells trips apart by {keys}; a reviewed one may have at most {max} combinations of those, so leave a \
         key or a condition out, make one coarser, or narrow it with WHERE, as to some cities or years"
    )]
    Grid { keys: String, max: usize },
    #[error(
        "the question sums {0} that could pick out one trip; a reviewed sum or regression may round only a rate or a change \
         of units, as in 1000 * tip_cents // base_pay_cents or duration_s // 60, or the logarithm of that or of a sum of \
         columns. Divide by any other constant with /, which is exact, or use it as a key"
    )]
    Rounding(&'static str),
    #[error(
        "the question takes too many steps to plan; nest functions less deeply, list fewer values, or ask it in parts"
    )]
    TooIntricate,
    #[error("the question nests too deeply, or has too long a chain of operators")]
    TooDeep,
    #[error("two coefficients would both be called {0}; pool a key in one way only, or spell it differently")]
    Namesakes(String),
    #[error("{0}")]
    TooFewDrivers(Thin),
    #[error(
        "{0}. The coefficients would not mean what the formula says, so none is given; ask again once more drivers have such \
         trips, or reword it for the cells that pass"
    )]
    Confounded(String),
    #[error(
        "rounding leaves {0} uncertain within six digits; clip a variable that could be very large with least(), or \
         leave out a term that is nearly a combination of others"
    )]
    Uncertain(String),
    #[error(
        "some platforms and services have too few new trips or new drivers in this edition, or too few with each column \
         that is read; ask again of a later edition, or leave them out with WHERE {0}"
    )]
    TooFewNewTrips(String),
    #[error(
        "too few drivers have two new trips in it, new trips at both of some two levels, or trips that differ in one of its \
         numbers, so a sum would be their own. Distant months nearly always share a few drivers, so write time as a trend, such \
         as `month(started_at) + I(month(started_at)^2)`, or as before and after a date; or keep with WHERE to two levels that \
         many drivers have both of, such as adjacent months; or absorb the factor in place of the driver, with errors clustered \
         by driver. Asking again takes new uploads"
    )]
    TooFewWithin,
    #[error(
        "too few drivers have two new trips in it, or new trips at both of some two levels, as in two cities, so errors \
         that are clustered by driver would give their trips away; absorb that factor if it is crossed with nothing, as with \
         `| city` in place of `factor(city)`, or fit one level at a time with WHERE, or keep the formula and ask for hc1 \
         errors. A study can be revised so, on the same trips, though another of its clustered fits may be the one to blame; a \
         lone fit needs new uploads"
    )]
    TooFewInBoth,
    #[error(
        "too few drivers have two surges or two bonuses that differ, and those are not all alike, so robust errors could give an \
         odd trip away; write I(surge_pct > 100) or I(bonus_cents > 0), cross the amount with no factor, or ask for classical errors"
    )]
    OddAmount,
    #[error("the outputs are not those of this question")]
    ForeignOutputs,
    /// Reviewers may have signed for something other than what would run.
    #[error("a city was added after it was asked, which changes what it computes, so no approval holds; ask it again")]
    CityAdded,
    #[error("{0}")]
    Study(&'static str),
    #[error("in the question {name:?}: {why}")]
    OfQuestion { name: String, why: Box<Refusal> },
}

/// Something that cannot be asked, and the nearest thing that can.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{found} is not supported here; {instead}")]
pub struct Unsupported {
    found: String,
    instead: String,
}

impl Refusal {
    /// The same, as a reason to refuse the study that has the question with this name.
    pub fn of(self, name: &str) -> Self {
        Self::OfQuestion { name: name.into(), why: self.into() }
    }

    pub(crate) fn expression(found: impl ToString, instead: impl ToString) -> Self {
        Self::Expression(Unsupported { found: found.to_string(), instead: instead.to_string() })
    }

    pub(crate) fn aggregate(found: impl ToString, instead: &str) -> Self {
        Self::Aggregate(Unsupported { found: found.to_string(), instead: instead.to_owned() })
    }

    pub(crate) fn at_most(max: usize, found: usize, what: &'static str) -> Result<(), Self> {
        if found <= max { Ok(()) } else { Err(Self::TooLarge { what, found, max }) }
    }
}
