//! The normal equations, solved in exact rationals.
//!
//! R drops a column when it is a combination of earlier ones. Eliminating in that order would fill the matrix in at the
//! intercept, which with 512 cities is 10^7 operations on long fractions. So the sparsest columns go first, and R's
//! choice is read off the null space afterwards.

use dashu_ratio::RBig;

use crate::budget::spend;

pub(crate) struct Solution {
    /// `None` for an aliased column.
    pub estimates: Vec<Option<Estimate>>,
    /// The sum of the squares of the fitted values.
    pub explained: RBig,
}

#[derive(Clone)]
pub(crate) struct Estimate {
    pub coefficient: RBig,
    /// The coefficient's variance if the errors' is 1. It is a sum of positive terms on its way to a square root, so
    /// each term is exact and their sum is a float.
    pub unit_variance: f64,
    /// The roots of those terms, with their signs, by column.
    spread: Vec<f64>,
}

impl Estimate {
    /// With another of the same fit, if the errors' variance is 1.
    pub fn unit_covariance(&self, other: &Self) -> f64 {
        self.spread.iter().zip(&other.spread).map(|(a, b)| a * b).sum()
    }
}

/// Solves `gram * b = moments`. The first so many columns are `hidden`, and their variances are left at zero.
pub(crate) fn solve(gram: &[Vec<RBig>], moments: &[RBig], hidden: usize) -> Solution {
    let mut columns = sparsest_first(gram);
    let mut factors = Factors::new(gram, &columns);
    let aliased = factors.aliased();
    if !aliased.is_empty() {
        columns.retain(|column| !aliased.contains(column));
        factors = Factors::new(gram, &columns);
    }

    let reduced = factors.forward(moments.to_vec());
    let (mut scaled, mut explained) = (vec![RBig::ZERO; gram.len()], RBig::ZERO);
    for step in factors.regular() {
        scaled[step.column] = &reduced[step.column] / &step.pivot;
        explained += &scaled[step.column] * &reduced[step.column];
    }
    let coefficients = factors.backward(scaled);
    let mut estimates = vec![None; gram.len()];
    for &Step { column, .. } in factors.regular() {
        let spread =
            if column < hidden { vec![RBig::ZERO; gram.len()] } else { factors.forward(unit(gram.len(), column)) };
        let terms = factors.regular().filter(|step| !spread[step.column].is_zero());
        let float = |fraction: &RBig| fraction.to_f64().value();
        let (mut unit_variance, mut roots) = (0.0, vec![0.0; gram.len()]);
        for step in terms {
            let (own, pivot) = (float(&spread[step.column]), float(&step.pivot));
            unit_variance += own.powi(2) / pivot;
            roots[step.column] = own / pivot.sqrt();
        }
        estimates[column] = Some(Estimate { coefficient: coefficients[column].clone(), unit_variance, spread: roots });
    }
    Solution { estimates, explained }
}

fn sparsest_first(gram: &[Vec<RBig>]) -> Vec<usize> {
    let mut columns: Vec<_> = (0..gram.len()).collect();
    columns.sort_by_key(|&i| gram[i].iter().filter(|entry| !entry.is_zero()).count());
    columns
}

/// Solves a regular matrix for each of some right sides.
pub(crate) fn solve_each(gram: &[Vec<RBig>], sides: impl Iterator<Item = Vec<RBig>>) -> Vec<Vec<RBig>> {
    let factors = Factors::new(gram, &sparsest_first(gram));
    let solution = |side| {
        let mut reduced = factors.forward(side);
        factors.regular().for_each(|step| reduced[step.column] /= &step.pivot);
        factors.backward(reduced)
    };
    sides.map(solution).collect()
}

/// The columns of the inverse of a regular matrix.
pub(crate) fn inverse(gram: &[Vec<RBig>]) -> Vec<Vec<RBig>> {
    solve_each(gram, (0..gram.len()).map(|column| unit(gram.len(), column)))
}

fn unit(size: usize, column: usize) -> Vec<RBig> {
    (0..size).map(|i| u8::from(i == column).into()).collect()
}

/// A product, paid for with the sum that it goes into. Both are reduced, which takes the square of their length.
pub(crate) fn times(a: &RBig, b: &RBig) -> RBig {
    let bytes = |of: &RBig| size_of_val(of.numerator().as_sign_words().1) + size_of_val(of.denominator().as_words());
    let words = (bytes(a) + bytes(b)) / 8;
    spend(1 + words + words * words / 64);
    a * b
}

/// `L D L^T` of some columns of a positive semidefinite matrix.
struct Factors {
    size: usize,
    steps: Vec<Step>,
}

struct Step {
    column: usize,
    pivot: RBig,
    /// The nonzero entries of `L` under the pivot.
    multipliers: Vec<(usize, RBig)>,
}

impl Factors {
    fn new(gram: &[Vec<RBig>], order: &[usize]) -> Self {
        let mut rest = gram.to_vec();
        let mut steps = Vec::new();
        for (done, &column) in order.iter().enumerate() {
            let row = std::mem::take(&mut rest[column]);
            let pivot = row[column].clone();
            let later = order[done + 1..].iter().filter(|&&i| !pivot.is_zero() && !row[i].is_zero());
            let multipliers: Vec<_> = later.map(|&i| (i, &row[i] / &pivot)).collect();
            for (at, (i, multiplier)) in multipliers.iter().enumerate() {
                for (j, _) in &multipliers[at..] {
                    rest[*i][*j] -= times(multiplier, &row[*j]);
                }
            }
            steps.push(Step { column, pivot, multipliers });
        }
        Self { size: gram.len(), steps }
    }

    fn regular(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().filter(|step| !step.pivot.is_zero())
    }

    /// Divides by `L`.
    fn forward(&self, mut vector: Vec<RBig>) -> Vec<RBig> {
        for step in &self.steps {
            let value = vector[step.column].clone();
            for (i, multiplier) in step.multipliers.iter().filter(|_| !value.is_zero()) {
                vector[*i] -= times(multiplier, &value);
            }
        }
        vector
    }

    /// Divides by the transpose of `L`.
    fn backward(&self, mut vector: Vec<RBig>) -> Vec<RBig> {
        for step in self.steps.iter().rev() {
            let known =
                step.multipliers.iter().fold(RBig::ZERO, |sum, (i, multiplier)| sum + times(multiplier, &vector[*i]));
            vector[step.column] -= known;
        }
        vector
    }

    /// A column is a combination of earlier ones just when some null vector ends at it.
    fn aliased(&self) -> Vec<usize> {
        let mut basis: Vec<(usize, Vec<RBig>)> = Vec::new();
        for step in self.steps.iter().filter(|step| step.pivot.is_zero()) {
            let mut null = self.backward(unit(self.size, step.column));
            while let Some(last) = null.iter().rposition(|entry| !entry.is_zero()) {
                let Some((_, earlier)) = basis.iter().find(|(end, _)| *end == last) else {
                    basis.push((last, null));
                    break;
                };
                let ratio = &null[last] / &earlier[last];
                null.iter_mut().zip(earlier).for_each(|(entry, earlier)| *entry -= times(&ratio, earlier));
            }
        }
        basis.into_iter().map(|(end, _)| end).collect()
    }
}
