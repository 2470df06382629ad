//! What a standard question may choose and group its trips by.

use crate::{Attribute, Expr, Filter, Grouping, Op, Ranges, Scale};

/// The least durations that may be asked for are whole minutes, up to so many.
const MOST_MINUTES: i128 = 5;
pub(crate) const LONGEST_TRIM_S: i128 = 60 * MOST_MINUTES;

/// The one thing that a condition is about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Topic {
    /// It holds of every trip, or of none.
    Nothing,
    City,
    /// The platform, the service, or both.
    Pair,
    LeastDuration,
}

impl Topic {
    fn of(filter: &Filter) -> Result<Self, String> {
        match filter {
            Filter::All(parts) | Filter::Any(parts) => Self::of_all(parts),
            Filter::Within(Scale::City, _) => Ok(Self::City),
            Filter::Within(Scale::Attribute(Attribute::Platform | Attribute::Service), _) => Ok(Self::Pair),
            Filter::Within(..) => Err("it tells trips apart by their date or time".into()),
            Filter::Among(Expr::Column(Attribute::Duration, _), set, true) if is_least_duration(set) => {
                Ok(Self::LeastDuration)
            }
            Filter::Among(Expr::Column(Attribute::Duration, _), ..) => {
                Err("it tells trips apart by their duration, other than by a least one of one to five whole minutes"
                    .into())
            }
            Filter::Among(of, ..) => Err(format!("it tells trips apart by {}", column_read(of))),
        }
    }

    fn of_all<'a>(filters: impl IntoIterator<Item = &'a Filter>) -> Result<Self, String> {
        filters.into_iter().try_fold(Self::Nothing, |so_far, filter| match (so_far, Self::of(filter)?) {
            (Self::Nothing, only) | (only, Self::Nothing) => Ok(only),
            (one, other) if one == other => Ok(one),
            _ => Err("one of its conditions or keys mixes different things, as an OR does".into()),
        })
    }
}

/// What each of some conditions, and each key, is about. A key is as safe as asking for each of its levels in turn.
pub(super) fn topics<'a>(
    conditions: impl IntoIterator<Item = &'a Filter>,
    grouping: &Grouping,
) -> Result<Vec<Topic>, String> {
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

fn is_least_duration(set: &Ranges) -> bool {
    (0..=MOST_MINUTES).any(|minutes| *set == Ranges::from(Ranges::position(60 * minutes)))
        // Every trip lasts a second.
        || *set == Ranges::from(Ranges::position(1))
}

/// The first column that an expression reads.
fn column_read(of: &Expr) -> &'static str {
    let mut found = "something that it works out";
    of.visit(&mut |part| match part {
        Expr::Column(attribute, _) => {
            found = attribute.column();
            false
        }
        _ => true,
    });
    found
}
