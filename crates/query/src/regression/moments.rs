//! The sums of products that a regression's first pass opens.

use std::collections::{BTreeMap, BTreeSet};

use dashu_ratio::RBig;

use crate::{Expr, LOG_REST_BITS, MAX_DRIVER_ROWS, Op, Regression};

/// A number, which is summed with enough added to keep it from being negative.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Shifted {
    pub of: Expr,
    pub by: i128,
}

impl Shifted {
    pub fn new(of: Expr) -> Self {
        Self { by: of.bounds(MAX_DRIVER_ROWS).low.min(0).saturating_neg(), of }
    }

    pub fn shifted(&self) -> Expr {
        self.of.clone().with(Op::Add, Expr::integer(self.by))
    }
}

/// A column of the design matrix, or the response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Variable {
    One,
    Number(usize),
    /// The indicator of a level, by its factor's number.
    Level(usize, usize),
}

/// The sums of products that are not zero by construction, by pairs in rising order.
#[derive(Default)]
pub(super) struct Moments(BTreeMap<(Variable, Variable), RBig>);

impl Moments {
    pub fn get(&self, a: Variable, b: Variable) -> RBig {
        self.0.get(&(a.min(b), a.max(b))).cloned().unwrap_or_default()
    }

    pub fn trips(&self) -> RBig {
        self.get(Variable::One, Variable::One)
    }

    /// The mean of a variable in a level that has trips.
    pub fn mean(&self, of: Variable, level: Variable) -> RBig {
        self.get(of, level) / self.get(level, level)
    }

    /// The sum of the squares of a weighted sum.
    pub fn squares(&self, terms: &[(Variable, RBig)]) -> RBig {
        let with = |a| terms.iter().fold(RBig::ZERO, |sum, (b, weight)| sum + weight * self.get(a, *b));
        terms.iter().fold(RBig::ZERO, |sum, (a, weight)| sum + weight * with(*a))
    }

    /// A weighted sum, less its mean.
    pub fn centred(&self, mut terms: Vec<(Variable, RBig)>) -> Vec<(Variable, RBig)> {
        let mean = terms.iter().fold(RBig::ZERO, |sum, (of, weight)| sum + weight * self.mean(*of, Variable::One));
        terms.push((Variable::One, -mean));
        terms
    }

    /// Makes each number stand for itself times 2^18 plus its rest.
    pub fn add_rests(&mut self, rests: &[[usize; 2]]) {
        let variables = BTreeSet::from_iter(self.0.keys().filter(|_| !rests.is_empty()).flat_map(|&(a, b)| [a, b]));
        for [own, rest] in rests.iter().map(|both| both.map(Variable::Number)) {
            let whole = |moments: &Self, with| {
                moments.get(own, with) * RBig::from(1 << LOG_REST_BITS) + moments.get(rest, with)
            };
            let squares = whole(self, own) * RBig::from(1 << LOG_REST_BITS) + whole(self, rest);
            for &other in variables.iter().filter(|&&other| other != own) {
                self.set(own, other, whole(self, other));
            }
            self.set(own, own, squares);
        }
    }

    pub fn set(&mut self, a: Variable, b: Variable, sum: RBig) {
        self.0.insert((a.min(b), a.max(b)), sum);
    }

    /// Takes them from the front of a list, and undoes the shifts.
    pub fn read(regression: &Regression, sums: &mut impl Iterator<Item = u128>, is_secret: bool) -> Option<Self> {
        let (mut moments, mut next) = (Self(BTreeMap::new()), || sums.next().map(RBig::from));
        let shift = |number: usize| RBig::from(regression.shifts[number].by);
        for grouping in regression.groupings.iter().filter(|grouping| !(is_secret && regression.has_absorbed(grouping)))
        {
            let factors = regression.factors_of(grouping);
            for cell in 0..grouping.cells() {
                let mut levels =
                    factors.iter().zip(grouping.coordinates(cell)).map(|(&of, at)| Variable::Level(of, at));
                let ([first, second], count) = ([(); 2].map(|()| levels.next().unwrap_or(Variable::One)), next()?);
                for number in 0..regression.summed_by(grouping) {
                    moments.set(first, Variable::Number(number), next()? - shift(number) * &count);
                }
                if second == Variable::One {
                    moments.set(first, first, count.clone());
                }
                moments.set(first, second, count);
            }
        }
        for (a, b) in (0..regression.numbers.len()).flat_map(|a| (a..regression.numbers.len()).map(move |b| (a, b))) {
            let sum = |number| moments.get(Variable::Number(number), Variable::One);
            let added = shift(a) * sum(b) + shift(b) * sum(a) + shift(a) * shift(b) * moments.trips();
            moments.set(Variable::Number(a), Variable::Number(b), next()? - added);
        }
        Some(moments)
    }
}
