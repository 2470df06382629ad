//! Weighted sums of columns, which come out the same however they are spelt.

use std::collections::BTreeMap;

use crate::budget::spend;
use crate::{Attribute, Expr, Op};

/// A constant plus a weighted sum of a trip's attributes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Linear {
    pub constant: i128,
    /// None is zero, but for that of an attribute which still makes the sum NULL.
    pub weights: BTreeMap<Attribute, i128>,
}

impl Linear {
    /// The sum that an expression is, if it is one.
    pub fn of(expr: &Expr) -> Option<Self> {
        spend(16);
        match expr {
            Expr::Constant(_) => Some(Self { constant: expr.as_integer()?, ..Self::default() }),
            Expr::Column(column, _) => Some(Self { constant: 0, weights: [(*column, 1)].into() }),
            Expr::Binary(Op::Add, sides) => Self::of(&sides[0])?.plus(1, &Self::of(&sides[1])?),
            Expr::Binary(Op::Subtract, sides) => Self::of(&sides[0])?.plus(-1, &Self::of(&sides[1])?),
            Expr::Binary(Op::Multiply, sides) => match sides.each_ref().map(Expr::as_integer) {
                [Some(scale), _] => Self::of(&sides[1])?.times(scale),
                [_, Some(scale)] => Self::of(&sides[0])?.times(scale),
                _ => None,
            },
            _ => None,
        }
    }

    pub fn times(&self, scale: i128) -> Option<Self> {
        Self::default().plus(scale, self)
    }

    pub fn plus(mut self, scale: i128, other: &Self) -> Option<Self> {
        self.constant = self.constant.checked_add(other.constant.checked_mul(scale)?)?;
        for (&column, weight) in &other.weights {
            let total = self.weights.remove(&column).unwrap_or(0).checked_add(weight.checked_mul(scale)?)?;
            self.weights.extend((total != 0 || column.is_nullable()).then_some((column, total)));
        }
        Some(self)
    }
}
