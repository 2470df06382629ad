//! The rates of pay for which a committee stores drivers' *running figures*. `docs/design/derived.md` says what those are.
//!
//! Their order and their definitions give stored shares their meaning: add a rate, and change none.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::derived::{are_alike, is_small};
use crate::{Attribute, Expr, Filter, Op, Schema, Subquery};

/// One driver's pay in one city, over that driver's hours there, in cents.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, serde::Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Rate {
    /// For an hour online, net of the charter's first cost.
    Net,
    /// For an hour online.
    Online,
    /// For an hour on trips.
    OnTrips,
}

impl Rate {
    /// All of them.
    pub const ALL: [Self; 3] = [Self::Net, Self::Online, Self::OnTrips];
    /// How many columns a figure is stored in.
    pub const COLUMNS: usize = 43;

    /// With a greater first cost, one driver's net pay might not fit the field.
    pub const MOST_COST: u32 = 1 << 24;

    /// Whether it can have figures, and totals if it is the net rate. Otherwise a job works it out from the trips.
    pub fn can_be_stored(self, schema: &Schema) -> bool {
        self != Self::Net || schema.costs().first().is_none_or(|&cost| cost <= Self::MOST_COST)
    }

    /// What each trip adds to its dividend, and to its divisor.
    pub fn sums(self, schema: &Schema) -> [Expr; 2] {
        use Attribute::{BasePay, Bonus, Distance, Duration, Tip, Wait};
        let pay = BasePay.expr().with(Op::Add, Tip.expr()).with(Op::Add, Bonus.expr());
        let online = Duration.expr().with(Op::Add, Wait.expr());
        match self {
            Self::Net => {
                let cost = times(schema.costs().first().map_or(0, |&cents| cents.into()), Distance.expr());
                [times(1000, pay).with(Op::Subtract, cost), online]
            }
            Self::Online => [pay, online],
            Self::OnTrips => [pay, Duration.expr()],
        }
    }

    /// The rate, given those two.
    pub fn of(self, [pay, seconds]: [Expr; 2]) -> Expr {
        let [above, below] = if self == Self::Net { [18, 5] } else { [3600, 1] };
        times(above, pay).with(Op::Divide, times(below, seconds))
    }

    /// The stored rate that an expression on a subquery's rows is, however it is spelt, if that sums all trips by driver and city.
    /// With a first cost of 0, the rate online is the net one.
    pub fn find(schema: &Schema, subquery: &Subquery, of: &Expr) -> Option<Self> {
        let Subquery { filter, by_city, grouping, sums } = subquery;
        (*filter == Filter::EVERYTHING && *by_city && grouping.keys().is_empty() && is_small(of)).then_some(())?;
        let Expr::Binary(Op::Divide, sides) = of else { return None };
        let asked = of_a_trip(&sides[0], sums)?.with(Op::Divide, of_a_trip(&sides[1], sums)?);
        let mut stored = Self::ALL.into_iter().filter(|rate| rate.can_be_stored(schema));
        stored.find(|rate| are_alike(&rate.of(rate.sums(schema)), &asked) == Some(true))
    }
}

fn times(scale: i128, of: Expr) -> Expr {
    Expr::integer(scale).with(Op::Multiply, of)
}

/// What one trip adds to a weighted sum of totals. A constant term is not added once for each trip, so there must be none.
fn of_a_trip(of: &Expr, sums: &[Expr]) -> Option<Expr> {
    match of {
        Expr::Total(sum, _) => sums.get(*sum).filter(|sum| is_small(sum)).cloned(),
        Expr::Binary(op @ (Op::Add | Op::Subtract), sides) => {
            Some(of_a_trip(&sides[0], sums)?.with(*op, of_a_trip(&sides[1], sums)?))
        }
        Expr::Binary(Op::Multiply, sides) => match sides.each_ref().map(Expr::as_integer) {
            [Some(scale), _] => Some(times(scale, of_a_trip(&sides[1], sums)?)),
            [_, Some(scale)] => Some(times(scale, of_a_trip(&sides[0], sums)?)),
            _ => None,
        },
        _ => None,
    }
}
