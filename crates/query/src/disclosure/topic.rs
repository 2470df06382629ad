//! What a standard question may choose and group its trips by.

use super::Review;
use crate::{Attribute, Expr, Filter, Grouping, Op, Ranges, Scale};

/// The least durations that may be asked for are whole minutes, up to so many.
const MOST_MINUTES: i128 = 5;

/// The one thing that a condition is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Topic {
    /// It holds of every trip, or of none.
    Nothing,
    Months,
    Days,
    City,
    Platform,
    Service,
    LeastDuration,
    /// Whether the rider's fare is known.
    Fare,
}

impl Topic {
    pub fn of(filter: &Filter) -> Result<Self, Review> {
        match filter {
            Filter::All(parts) | Filter::Any(parts) => Self::of_all(parts),
            Filter::Within(Scale::City, _) => Ok(Self::City),
            Filter::Within(Scale::Attribute(Attribute::Platform), _) => Ok(Self::Platform),
            Filter::Within(Scale::Attribute(Attribute::Service), _) => Ok(Self::Service),
            Filter::Within(Scale::Attribute(Attribute::Year | Attribute::Month), _) => Ok(Self::Months),
            Filter::Within(Scale::Attribute(Attribute::Day | Attribute::Weekday), _) => Ok(Self::Days),
            Filter::Within(Scale::Clock, set) if is_cut_at(set, Scale::MONTH) => Ok(Self::Months),
            Filter::Within(Scale::Clock, set) if is_cut_at(set, Scale::DAY) => Ok(Self::Days),
            Filter::Within(..) => Err(Review::new(
                "it tells trips apart by the time of day",
                "keep to whole days, as in started_at >= '2024-03-01' AND started_at < '2024-04-01'",
            )),
            Filter::Among(of, set, _) if *set == Ranges::from(0) && degree(of).is_some() && of.is_nullable() => {
                Ok(Self::Fare)
            }
            Filter::Among(Expr::Column(Attribute::Duration, _), set, true) if is_least_duration(set) => {
                Ok(Self::LeastDuration)
            }
            Filter::Among(Expr::Column(Attribute::Duration, _), ..) => Err(Review::new(
                "it tells trips apart by their duration",
                "keep to a least duration of whole minutes, from duration_s >= 60 to duration_s >= 300, in a question about rates",
            )),
            Filter::Among(of, ..) => Err(Review::new(
                format!("it tells trips apart by {}", column_read(of)),
                "leave that out, and choose trips by platform, service and dates",
            )),
        }
    }

    fn of_all<'a>(filters: impl IntoIterator<Item = &'a Filter>) -> Result<Self, Review> {
        filters.into_iter().try_fold(Self::Nothing, |so_far, filter| {
            let next = Self::of(filter)?;
            match (so_far.min(next), so_far.max(next)) {
                (Self::Nothing, only) | (Self::Months, only @ Self::Days) => Ok(only),
                _ if so_far == next => Ok(next),
                _ => Err(Review::new(
                    "one of its conditions or keys mixes different things, as an OR does",
                    "join conditions on different columns with AND, or ask for each alternative alone",
                )),
            }
        })
    }
}

/// The conditions that a row must all meet.
pub(super) fn conjuncts(filter: &Filter) -> &[Filter] {
    if let Filter::All(parts) = filter { parts } else { std::slice::from_ref(filter) }
}

/// What each of some conditions, and each key, is about. A key is as safe as asking for each of its levels in turn.
pub(super) fn topics<'a>(
    conditions: impl IntoIterator<Item = &'a Filter>,
    grouping: &Grouping,
) -> Result<Vec<Topic>, Review> {
    let keys = grouping.keys().iter().map(|key| Topic::of_all(key.levels.iter().map(|level| &level.rows)));
    conditions.into_iter().map(Topic::of).chain(keys).collect()
}

/// Its degree, if it is a polynomial in a trip's plain columns. Hourly pay is a quotient, and not one of them.
pub(super) fn degree(of: &Expr) -> Option<usize> {
    crate::budget::spend(1);
    match of {
        Expr::Constant(_) => Some(0),
        Expr::Column(column, _) => {
            (Attribute::NUMBERS.contains(column) && *column != Attribute::HourlyPay).then_some(1)
        }
        Expr::Binary(Op::Add | Op::Subtract, sides) => Some(degree(&sides[0])?.max(degree(&sides[1])?)),
        Expr::Binary(Op::Multiply, sides) => Some(degree(&sides[0])? + degree(&sides[1])?),
        _ => None,
    }
}

fn is_cut_at(set: &Ranges, unit: u64) -> bool {
    set.flips().iter().all(|flip| flip % unit == 0)
}

fn is_least_duration(set: &Ranges) -> bool {
    (0..=MOST_MINUTES).any(|minutes| *set == Ranges::from(Ranges::position(60 * minutes)))
        // Every trip lasts a second.
        || *set == Ranges::from(Ranges::position(1))
}

/// The first column that an expression reads.
fn column_read(of: &Expr) -> &'static str {
    let mut found = "a driver's totals";
    of.visit(&mut |part| match part {
        Expr::Column(attribute, _) => {
            found = attribute.column();
            false
        }
        _ => true,
    });
    found
}
