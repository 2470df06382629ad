//! The columns of an answer, as the analyst's machine works them out from what was opened.

use dashu_base::SquareRoot;
use dashu_ratio::RBig;

use crate::answer::Float;
use crate::budget::spend;
use crate::expr::COPY;
use crate::least_squares::times;
use crate::ratio::Ratio;
use crate::tree::Sign;
use crate::{Fraction, Refusal, Value};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Shown {
    Exact(Ratio),
    /// Of any size, and with `+`, `-`, `*` or `/`.
    Arithmetic(Sign, Box<[Shown; 2]>),
    /// To so many decimals, with halves away from zero.
    Round(Box<Shown>, i32),
    /// The one thing that is not exact.
    Sqrt(Box<Shown>),
    List(Vec<Shown>),
}

impl Shown {
    pub fn with(self, sign: Sign, other: Self) -> Self {
        Self::Arithmetic(sign, [self, other].into())
    }

    /// The exact values that it is made of.
    pub fn leaves(&self) -> Vec<&Ratio> {
        spend(COPY);
        match self {
            Self::Exact(value) => vec![value],
            Self::Arithmetic(_, sides) => sides.iter().flat_map(Self::leaves).collect(),
            Self::Round(of, _) | Self::Sqrt(of) => of.leaves(),
            Self::List(items) => items.iter().flat_map(Self::leaves).collect(),
        }
    }

    /// The same, of other exact values.
    pub fn map(self, change: &mut impl FnMut(Ratio) -> Result<Ratio, Refusal>) -> Result<Self, Refusal> {
        Ok(match self {
            Self::Exact(value) => Self::Exact(change(value)?),
            Self::Arithmetic(sign, sides) => {
                let [a, b] = *sides;
                a.map(change)?.with(sign, b.map(change)?)
            }
            Self::Round(of, digits) => Self::Round(of.map(change)?.into(), digits),
            Self::Sqrt(of) => Self::Sqrt(of.map(change)?.into()),
            Self::List(items) => Self::List(items.into_iter().map(|item| item.map(change)).collect::<Result<_, _>>()?),
        })
    }

    /// Its value, given those of its leaves.
    pub fn value(&self, leaf: &impl Fn(&Ratio) -> Result<Value, Refusal>) -> Result<Value, Refusal> {
        Ok(match self {
            Self::Exact(value) => leaf(value)?,
            Self::List(items) => Value::List(items.iter().map(|item| item.value(leaf)).collect::<Result<_, _>>()?),
            _ => match self.number(leaf)? {
                None => Value::Null,
                Some(Number(Kind::Integer, whole)) => {
                    Value::Integer(whole.trunc().try_into().map_err(|_| Refusal::TooWide)?)
                }
                Some(Number(Kind::Fraction, exact)) => Value::Fraction(Fraction(exact)),
                // This is the one rounding that shows.
                Some(Number(Kind::Float, near)) => {
                    Value::Float(Float(Fraction(near.to_f64().value().try_into().map_err(|_| Refusal::TooWide)?)))
                }
            },
        })
    }

    /// `None` for NULL.
    fn number(&self, leaf: &impl Fn(&Ratio) -> Result<Value, Refusal>) -> Result<Option<Number>, Refusal> {
        Ok(match self {
            Self::Exact(_) | Self::List(_) => Number::of(self.value(leaf)?),
            Self::Arithmetic(sign, sides) => {
                sides[0].number(leaf)?.zip(sides[1].number(leaf)?).and_then(|(a, b)| a.with(*sign, b))
            }
            Self::Round(of, digits) => of.number(leaf)?.map(|Number(kind, of)| {
                let unit = RBig::from(10).pow(*digits as isize);
                let kind = if kind == Kind::Fraction && *digits <= 0 { Kind::Integer } else { kind };
                Number(kind, RBig::from((of * &unit).round()) / unit)
            }),
            Self::Sqrt(of) => of.number(leaf)?.and_then(|Number(_, of)| Some(Number(Kind::Float, root(&of)?))),
        })
    }
}

/// A square root: exact if it is a fraction, and otherwise to one part in 2^256. `None` for a negative number.
fn root(of: &RBig) -> Option<RBig> {
    let below = RBig::from(of.denominator().clone() << 256);
    let square = times(of, &below.sqr()).trunc();
    (*of >= RBig::ZERO).then(|| RBig::from(square.sqrt()) / below)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Integer,
    Fraction,
    Float,
}

struct Number(Kind, RBig);

impl Number {
    /// `None` for NULL.
    fn of(value: Value) -> Option<Self> {
        match value {
            Value::Integer(whole) => Some(Self(Kind::Integer, whole.into())),
            Value::Fraction(Fraction(exact)) => Some(Self(Kind::Fraction, exact)),
            _ => None,
        }
    }

    fn with(self, sign: Sign, Self(other_kind, b): Self) -> Option<Self> {
        let (kind, a) = (self.0.max(other_kind), self.1);
        // Whatever the sign, this pays for the length of the two.
        let product = times(&a, &b);
        match sign {
            Sign::Plus => Some(Self(kind, a + b)),
            Sign::Minus => Some(Self(kind, a - b)),
            Sign::Times => Some(Self(kind, product)),
            _ => (!b.is_zero()).then(|| Self(kind.max(Kind::Fraction), a / b)),
        }
    }
}
