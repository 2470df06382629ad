//! The columns of an answer, as the analyst's machine works them out from what was opened.

mod real;

use self::real::Real;
use crate::answer::Float;
use crate::budget::spend;
use crate::expr::COPY;
use crate::ratio::Ratio;
use crate::tree::Sign;
use crate::{Fraction, Refusal, Type, Value};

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

    /// The type of its values, or of their items.
    pub fn kind(&self) -> Type {
        match self {
            Self::Exact(Ratio { above, below: None }) => above.sample().plain_type(),
            Self::Exact(_) => Type::Fraction,
            Self::Arithmetic(sign, sides) => {
                let least = if *sign == Sign::Over { Type::Fraction } else { Type::Integer };
                sides.iter().map(Self::kind).fold(least, Type::max)
            }
            Self::Round(of, digits) => match of.kind() {
                Type::Fraction if *digits <= 0 => Type::Integer,
                same => same,
            },
            Self::Sqrt(_) => Type::Float,
            Self::List(items) => items[0].kind(),
        }
    }

    /// Its value, given those of its leaves.
    pub fn value(&self, leaf: &impl Fn(&Ratio) -> Result<Value, Refusal>) -> Result<Value, Refusal> {
        Ok(match self {
            Self::Exact(value) => leaf(value)?,
            Self::List(items) => Value::List(items.iter().map(|item| item.value(leaf)).collect::<Result<_, _>>()?),
            _ => match (self.number(leaf)?.map(Real::value), self.kind()) {
                (None, _) => Value::Null,
                (Some(whole), Type::Integer) => Value::Integer(whole.trunc().try_into().map_err(|_| Refusal::TooWide)?),
                // This is the one rounding that shows.
                (Some(near), Type::Float) => {
                    Value::Float(Float(Fraction(near.to_f64().value().try_into().map_err(|_| Refusal::TooWide)?)))
                }
                (Some(exact), _) => Value::Fraction(Fraction(exact)),
            },
        })
    }

    /// `None` for NULL.
    fn number(&self, leaf: &impl Fn(&Ratio) -> Result<Value, Refusal>) -> Result<Option<Real>, Refusal> {
        Ok(match self {
            Self::Exact(_) | Self::List(_) => match self.value(leaf)? {
                Value::Integer(whole) => Some(Real::exact(whole.into())),
                Value::Fraction(Fraction(exact)) => Some(Real::exact(exact)),
                _ => None,
            },
            Self::Arithmetic(sign, sides) => {
                sides[0].number(leaf)?.zip(sides[1].number(leaf)?).and_then(|(a, b)| a.with(*sign, &b))
            }
            Self::Round(of, digits) => of.number(leaf)?.map(|of| of.rounded(*digits)),
            Self::Sqrt(of) => of.number(leaf)?.and_then(|of| of.root()),
        })
    }
}
