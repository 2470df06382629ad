//! Numbers that need not be whole. `/`, averages and decimals never round: they are carried as two integers.

use crate::{Expr, Filter, Op};

/// A value, or a quotient that has not been taken.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Ratio {
    pub above: Expr,
    /// `None` if the type is not that of fractions.
    pub below: Option<Expr>,
}

impl From<Expr> for Ratio {
    fn from(above: Expr) -> Self {
        Self { above, below: None }
    }
}

impl Ratio {
    pub fn denominator(&self) -> Expr {
        self.below.clone().unwrap_or(Expr::ONE)
    }

    /// The denominator, if it is a positive constant.
    pub fn scale(&self) -> Option<i128> {
        self.denominator().as_integer().filter(|&scale| scale > 0)
    }

    /// Whether it has the sign of its numerator on every row, and on a cell of any size.
    pub fn has_positive_denominator(&self) -> bool {
        let below = self.denominator();
        let bounds = below.bounds(u64::MAX);
        !bounds.is_nullable && below.rate(u64::MAX).unwrap_or(bounds).low > 0
    }

    pub fn known(&self) -> Filter {
        let divides = || self.denominator().among(crate::Ranges::integers(0, 0).complement());
        Filter::all([self.above.known()].into_iter().chain((!self.has_positive_denominator()).then(divides)))
    }

    pub fn is_number(&self) -> bool {
        self.above.is_number()
    }

    pub fn times(self, other: Self) -> Self {
        let below = (self.below.is_some() || other.below.is_some())
            .then(|| self.denominator().with(Op::Multiply, other.denominator()));
        Self { above: self.above.with(Op::Multiply, other.above), below }
    }

    pub fn over(self, other: Self) -> Self {
        // A quotient by zero must stay NULL when it is turned over.
        let above = if other.has_positive_denominator() {
            other.denominator()
        } else {
            other.denominator().when(other.known(), Expr::NULL)
        };
        self.times(Self { above, below: Some(other.above) })
    }

    /// The sum or the difference.
    pub fn plus(self, op: Op, other: Self) -> Self {
        let (mut aboves, below) = Self::over_one(vec![self, other]);
        let second = aboves.remove(1);
        Self { above: aboves.remove(0).with(op, second), below }
    }

    /// A choice, given filters of which each row meets exactly one.
    pub fn case(arms: Vec<(Filter, Self)>) -> Self {
        let (filters, arms): (Vec<_>, Vec<_>) = arms.into_iter().unzip();
        if arms.iter().all(|arm| arm.scale().is_some()) {
            let (aboves, below) = Self::over_one(arms);
            return Self { above: Expr::case(filters.into_iter().zip(aboves)), below };
        }
        let choose = |part: fn(&Self) -> Expr| Expr::case(filters.iter().cloned().zip(arms.iter().map(part)));
        Self { above: choose(|arm| arm.above.clone()), below: Some(choose(Self::denominator)) }
    }

    /// The numerators of some ratios over a common denominator, and that.
    fn over_one(ratios: Vec<Self>) -> (Vec<Expr>, Option<Expr>) {
        let mut distinct = Vec::new();
        for below in ratios.iter().filter_map(|ratio| ratio.below.clone()) {
            distinct.extend((!distinct.contains(&below)).then_some(below));
        }
        let widened = |Self { above, below }| {
            let others = distinct.iter().filter(|&other| Some(other) != below.as_ref());
            others.fold(above, |above, other| above.with(Op::Multiply, other.clone()))
        };
        (ratios.into_iter().map(widened).collect(), distinct.iter().cloned().reduce(|a, b| a.with(Op::Multiply, b)))
    }
}
