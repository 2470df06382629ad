//! The one operation that a committee multiplies: a matrix product, summed within runs of rows.

use std::ops::Range;

use crate::sumcheck::Claimed;
use crate::vector::{self, ExtVec};
use crate::{Ext, Field, Fp, Prg};

/// Which rows are summed together. This is public.
#[derive(Clone, Copy, Debug)]
pub enum Runs<'a> {
    /// None: there is an output for each row.
    Each,
    /// All of them.
    Whole,
    /// Consecutive runs of these lengths, such as the trips of each logbook.
    Ragged(&'a [usize]),
}

/// For each left column i, right column j and run g, the sum over the terms, and over the rows of g, of
/// `left[i][row] · right[j][row]`.
///
/// The outputs form one vector, ordered by i, then j, then g. Traffic grows with their number alone.
pub struct Product<'a> {
    terms: Vec<Term<'a>>,
    runs: Runs<'a>,
    /// Both sides are the same columns, so only the pairs with i ≤ j are made.
    symmetric: bool,
}

struct Term<'a> {
    left: Vec<&'a [Fp]>,
    right: Vec<&'a [Fp]>,
}

impl<'a> Product<'a> {
    /// Every left column times every right column. Each side has at least one, and all have one length.
    pub fn new(left: Vec<&'a [Fp]>, right: Vec<&'a [Fp]>, runs: Runs<'a>) -> Self {
        Self { terms: Vec::new(), runs, symmetric: false }.plus(left, right)
    }

    /// Two vectors, element by element.
    pub fn each(left: &'a [Fp], right: &'a [Fp]) -> Self {
        Self::new(vec![left], vec![right], Runs::Each)
    }

    /// The inner product of two vectors.
    pub fn inner(left: &'a [Fp], right: &'a [Fp]) -> Self {
        Self::new(vec![left], vec![right], Runs::Whole)
    }

    /// The cross-products of some columns with themselves: the upper triangle, row by row.
    pub fn cross(columns: Vec<&'a [Fp]>, runs: Runs<'a>) -> Self {
        Self { symmetric: true, ..Self::new(columns.clone(), columns, runs) }
    }

    /// Adds another term of the same shape to each output, which costs no traffic.
    pub fn plus(mut self, left: Vec<&'a [Fp]>, right: Vec<&'a [Fp]>) -> Self {
        assert!(!self.symmetric && !left.is_empty() && !right.is_empty());
        self.terms.push(Term { left, right });
        let (first, last) = (&self.terms[0], &self.terms[self.terms.len() - 1]);
        assert!(last.left.len() == first.left.len() && last.right.len() == first.right.len());
        assert!(last.left.iter().chain(&last.right).all(|column| column.len() == self.rows()));
        if let Runs::Ragged(lengths) = self.runs {
            assert_eq!(lengths.iter().sum::<usize>(), self.rows());
        }
        self
    }

    /// The number of outputs.
    pub fn outputs(&self) -> usize {
        self.pairs().count() * self.run_count()
    }

    /// The product of the columns as they are. On shares of degree t, that gives shares of degree 2t.
    pub fn evaluate(&self) -> Vec<Fp> {
        /// Rows at a time, so that every column's block stays in cache while the pairs go by.
        const BLOCK: usize = 2048;
        let runs = self.run_count();
        let mut outputs = vec![Fp::ZERO; self.outputs()];
        for Term { left, right } in &self.terms {
            if let Runs::Each = self.runs {
                for (pair, (i, j)) in self.pairs().enumerate() {
                    let products = vector::times(left[i], right[j]);
                    outputs[pair * runs..].iter_mut().zip(products).for_each(|(sum, product)| *sum += product);
                }
                continue;
            }
            for (run, rows) in self.ranges().enumerate() {
                for block in rows.clone().step_by(BLOCK).map(|start| start..rows.end.min(start + BLOCK)) {
                    for (pair, (i, j)) in self.pairs().enumerate() {
                        outputs[pair * runs + run] += vector::dot(&left[i][block.clone()], &right[j][block.clone()]);
                    }
                }
            }
        }
        outputs
    }

    /// Folds the whole product into one inner product, which is added to `claimed`. It equals the outputs' sum under the
    /// weights returned. Outputs fixed before `challenge` was known, and wrong, pass with probability at most 3/p².
    pub fn fold(&self, challenge: &mut Prg, claimed: &mut Claimed) -> ExtVec {
        // The first weight of each side may be one, because a run's weight multiplies everything.
        let mut side = |len| (0..len).map(|k| if k == 0 { Ext::ONE } else { challenge.ext() }).collect::<Vec<_>>();
        let (by_left, by_right) = (side(self.terms[0].left.len()), side(self.terms[0].right.len()));
        let by_run = ExtVec::random(self.run_count(), challenge);

        for Term { left, right } in &self.terms {
            claimed.left.append(self.weigh_left(left, &by_left, &by_run));
            claimed.right.append(weigh(&by_right, right));
        }

        let mut weights = ExtVec::default();
        for (i, j) in self.pairs() {
            let mirrored = if self.symmetric && i != j { by_left[j] * by_right[i] } else { Ext::ZERO };
            let by_pair = by_left[i] * by_right[j] + mirrored;
            weights.append(if by_pair == Ext::ONE { by_run.clone() } else { by_run.scaled(by_pair) });
        }
        weights
    }

    /// The left columns' weighted sum, with each row times its run's weight.
    fn weigh_left(&self, left: &[&[Fp]], by_left: &[Ext], by_run: &ExtVec) -> ExtVec {
        let spread;
        let by_row = match self.runs {
            Runs::Whole => {
                return ExtVec::combine(&by_left.iter().map(|&w| w * by_run.at(0)).collect::<Vec<_>>(), left);
            }
            Runs::Each => by_run,
            Runs::Ragged(_) => {
                spread = self.ranges().enumerate().flat_map(|(run, rows)| rows.map(move |_| by_run.at(run))).collect();
                &spread
            }
        };
        match left {
            [only] => by_row.times(only),
            _ => {
                let sum = weigh(by_left, left);
                (0..sum.len()).map(|row| sum.at(row) * by_row.at(row)).collect()
            }
        }
    }

    fn rows(&self) -> usize {
        self.terms[0].left[0].len()
    }

    fn run_count(&self) -> usize {
        match self.runs {
            Runs::Each => self.rows(),
            Runs::Whole => 1,
            Runs::Ragged(lengths) => lengths.len(),
        }
    }

    fn ranges(&self) -> impl Iterator<Item = Range<usize>> {
        (0..self.run_count()).scan(0, |end, run| {
            let start = *end;
            *end += match self.runs {
                Runs::Each => 1,
                Runs::Whole => self.rows(),
                Runs::Ragged(lengths) => lengths[run],
            };
            Some(start..*end)
        })
    }

    fn pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        let Term { left, right } = &self.terms[0];
        (0..left.len()).flat_map(move |i| (if self.symmetric { i } else { 0 }..right.len()).map(move |j| (i, j)))
    }
}

/// The columns' sum under weights of which the first is one.
fn weigh(weights: &[Ext], columns: &[&[Fp]]) -> ExtVec {
    match columns {
        [only] => ExtVec { re: only.to_vec(), im: vec![Fp::ZERO; only.len()] },
        _ => ExtVec::combine(weights, columns),
    }
}
