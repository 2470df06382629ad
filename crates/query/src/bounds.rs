//! How large an expression can be, whatever any driver stores. Exactness rests on this: the engine gives each number as
//! many digits as its bounds need, and refuses if the field has too few.

use dashu_base::Gcd;

use crate::budget::spend;
use crate::expr::is_too_large;
use crate::{Expr, Filter, LOG_FRACTION_BITS, LOG_REST_BITS, Op, Value};

/// The most rows that one driver may ever save, padding included. It is decades of full-time work, uploaded daily, and it
/// bounds each driver's sums.
pub const MAX_DRIVER_ROWS: u64 = 1 << 18;

/// The values that an expression can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Bounds {
    /// The least.
    pub low: i128,
    /// The greatest.
    pub high: i128,
    /// Whether it can be NULL.
    pub is_nullable: bool,
}

impl Bounds {
    /// From `low` to `high`, and never NULL.
    pub fn new(low: i128, high: i128) -> Self {
        Self { low, high, is_nullable: false }
    }

    /// The furthest that it can be from zero.
    pub fn magnitude(self) -> i128 {
        self.high.max(self.low.saturating_neg())
    }

    /// The bounds of a sum over at most `rows` rows.
    #[must_use]
    pub fn summed(self, rows: u64) -> Self {
        Self::new(self.low.min(0).saturating_mul(rows.into()), self.high.max(0).saturating_mul(rows.into()))
    }

    fn holds(self, value: i128) -> bool {
        (self.low..=self.high).contains(&value)
    }

    fn with(self, op: Op, other: Self) -> Self {
        let is_division = matches!(op, Op::Divide | Op::Remainder);
        let is_nullable = self.is_nullable || other.is_nullable || (is_division && other.holds(0));
        if is_too_large(self.magnitude().max(other.magnitude())) {
            return Self { low: -i128::MAX, high: i128::MAX, is_nullable };
        } else if op == Op::Remainder {
            let most = (other.magnitude() - 1).max(0);
            return Self { low: self.low.clamp(-most, 0), high: self.high.clamp(0, most), is_nullable };
        }
        // Each is monotonic in both sides, on either side of a divisor of zero.
        let seconds = [other.low, other.high, -1, 1].into_iter().filter(|&second| other.holds(second));
        let corners = Vec::from_iter(seconds.flat_map(|b| [self.low, self.high].map(|a| op.apply(a, b))).flatten());
        let [low, high] = [corners.iter().min(), corners.iter().max()].map(|end| end.copied().unwrap_or(0));
        Self { low, high, is_nullable }
    }
}

impl Expr {
    /// Its bounds, if the cells whose measures it reads have at most `rows` rows.
    pub fn bounds(&self, rows: u64) -> Bounds {
        self.bounds_given(rows, &[]).unwrap_or(Bounds { is_nullable: true, ..Bounds::new(0, 0) })
    }

    /// Whether it can be NULL.
    pub fn is_nullable(&self) -> bool {
        self.bounds(u64::MAX).is_nullable
    }

    /// A constant that divides all its values. It is zero only if they are.
    pub fn factor(&self) -> u32 {
        spend(1);
        match self {
            Self::Binary(op, sides) => match (op, sides[0].factor(), sides[1].factor()) {
                (Op::Multiply, a, b) => a.checked_mul(b).unwrap_or(1),
                (Op::Add | Op::Subtract, a, b) if a.max(b) > 0 => a.gcd(b),
                _ => 1,
            },
            _ => self.as_integer().and_then(|it| it.unsigned_abs().try_into().ok()).unwrap_or(1),
        }
    }

    /// The greatest common divisor of its factor and another's, or 1 if either is zero.
    pub fn factor_with(&self, other: &Self) -> u32 {
        self.factor().max(1).gcd(other.factor().max(1))
    }

    /// Whether it is above zero in each cell that has a row, and zero in any other.
    pub fn counts_rows(&self) -> bool {
        self.rate(u64::MAX).is_some_and(|rate| rate.low > 0) && !self.is_nullable()
    }

    /// Its bounds on the rows that meet some filters. `None` if it is NULL on all of them.
    fn bounds_given(&self, rows: u64, met: &[&Filter]) -> Option<Bounds> {
        spend(8 + met.len());
        let mut bounds = match self {
            Self::Constant(Value::Null) => return None,
            Self::Constant(_) => self.as_integer().map_or(Bounds::new(0, 0), |value| Bounds::new(value, value)),
            Self::Column(attribute, most) => Bounds {
                low: (*attribute.range().start()).into(),
                high: (*most).into(),
                is_nullable: attribute.is_nullable(),
            },
            Self::Total(_, [low, high]) => Bounds::new(*low, *high).summed(rows),
            Self::Binary(op, sides) => {
                let mut bounds = sides[0].bounds_given(rows, met)?.with(*op, sides[1].bounds_given(rows, met)?);
                if let (Op::Divide, Some(above), Some(below)) = (op, sides[0].rate(rows), sides[1].rate(rows))
                    && below.low > 0
                {
                    let ratio = above.with(Op::Divide, below);
                    (bounds.low, bounds.high) = (bounds.low.max(ratio.low), bounds.high.min(ratio.high));
                }
                bounds
            }
            Self::Case(arms) => {
                let arms =
                    Vec::from_iter(arms.iter().map(|(filter, arm)| arm.bounds_given(rows, &[met, &[filter]].concat())));
                Bounds {
                    low: arms.iter().flatten().map(|arm| arm.low).min()?,
                    high: arms.iter().flatten().map(|arm| arm.high).max()?,
                    is_nullable: arms.iter().any(|arm| arm.is_none_or(|arm| arm.is_nullable)),
                }
            }
            Self::Bounded(_, [low, high]) => Bounds::new(*low, *high),
            Self::Log(inner) | Self::LogRest(inner) => {
                let of = inner.bounds_given(rows, met)?;
                // ln 2 is under 7/10.
                let whole = (i128::from(of.high.max(1).ilog2() + 1) << LOG_FRACTION_BITS) * 7 / 10;
                let high = if let Self::Log(_) = self { whole } else { (1 << LOG_REST_BITS) - 1 };
                Bounds { low: 0, high, is_nullable: of.is_nullable || of.low < 1 }
            }
        };
        for [low, high] in met.iter().map(|filter| filter.limits(self)) {
            (bounds.low, bounds.high) = (bounds.low.max(low), bounds.high.min(high));
        }
        (bounds.low <= bounds.high).then_some(bounds)
    }

    /// The bounds of its value over its cell's number of rows, if it grows with them. So a driver's pay over a driver's
    /// hours is no larger than one trip's can be.
    pub(crate) fn rate(&self, rows: u64) -> Option<Bounds> {
        spend(8);
        match self {
            Self::Total(_, [low, high]) => Some(Bounds::new(*low, *high)),
            Self::Binary(op, sides) => match (op, sides[0].rate(rows), sides[1].rate(rows)) {
                (Op::Add | Op::Subtract, Some(a), Some(b)) => Some(a.with(*op, b)),
                (Op::Multiply, Some(a), _) => Some(a.with(*op, sides[1].bounds(rows))),
                (Op::Multiply, _, Some(b)) => Some(b.with(*op, sides[0].bounds(rows))),
                (Op::Divide, Some(a), _) if !is_too_large(a.magnitude()) => {
                    let by = sides[1].as_integer().filter(|&by| by > 0)?;
                    Some(Bounds::new(a.low.div_euclid(by), a.high.div_euclid(by).saturating_add(1)))
                }
                _ => None,
            },
            _ => None,
        }
    }
}
