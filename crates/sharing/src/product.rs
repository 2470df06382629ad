//! The one operation that a committee multiplies: a matrix product, summed within runs of rows.

use std::ops::Range;

use crate::outline::Draw;
use crate::sumcheck::Claimed;
use crate::vector::{self, CACHED, ExtVec, spread};
use crate::{Ext, Field, Fp, Outline, Prg};

/// From so many rows on average, each run is worth a loop of its own.
const LONG_RUN: usize = 128;

/// Which rows are summed together. This is public.
#[derive(Clone, Copy, Debug)]
pub enum Runs<'a> {
    /// None: there is an output for each row.
    Each,
    /// All of them.
    Whole,
    /// Consecutive runs of these lengths, such as the trips of each logbook.
    Ragged(&'a [usize]),
    /// The same, but the outputs are sums of the runs' sums: one for each of these public vectors, which weigh each run.
    Weighted(&'a [usize], &'a [Vec<Fp>]),
}

/// For each left column i, right column j and run g, the sum over the terms, and over the rows of g, of
/// `left[i][row] · right[j][row]`.
///
/// The outputs form one vector, ordered by i, then j, then g. Traffic grows with their number alone.
pub struct Product<'a> {
    terms: Vec<Term<'a>>,
    runs: Runs<'a>,
    /// The left side begins with the right side's columns, so of those only the pairs with i ≤ j are made.
    symmetric: bool,
}

struct Term<'a> {
    left: Vec<&'a [Fp]>,
    right: Vec<&'a [Fp]>,
    /// If the right column has one element for each of some runs, their lengths.
    spread: Option<&'a [usize]>,
}

/// What a column is multiplied by, row by row.
#[derive(Clone, Copy)]
pub enum Factor<'a> {
    /// An element for each row.
    ByRow(&'a [Fp]),
    /// An element for each run of these lengths, such as what a logbook's city picks. The proof is then only as long as
    /// the runs are many.
    ByRun(&'a [Fp], &'a [usize]),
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

    /// For each row, the sum of one or more products.
    pub fn sum_each(terms: impl IntoIterator<Item = (&'a [Fp], Factor<'a>)>) -> Self {
        let term = |(left, right): (&'a [Fp], _)| match right {
            Factor::ByRow(right) => Term { left: vec![left], right: vec![right], spread: None },
            Factor::ByRun(right, lengths) => Term { left: vec![left], right: vec![right], spread: Some(lengths) },
        };
        let product = Self { terms: terms.into_iter().map(term).collect(), runs: Runs::Each, symmetric: false };
        for Term { left, right, spread } in &product.terms {
            let (elements, rows) =
                spread.map_or((left[0].len(), right[0].len()), |lengths| (lengths.len(), lengths.iter().sum()));
            assert!(left[0].len() == product.rows() && rows == product.rows() && right[0].len() == elements);
        }
        product
    }

    /// The inner product of two vectors.
    pub fn inner(left: &'a [Fp], right: &'a [Fp]) -> Self {
        Self::new(vec![left], vec![right], Runs::Whole)
    }

    /// The cross-products of some columns with themselves: the upper triangle, row by row.
    pub fn cross(columns: Vec<&'a [Fp]>, runs: Runs<'a>) -> Self {
        Self { symmetric: true, ..Self::new(columns.clone(), columns, runs) }
    }

    /// Adds left columns to some [cross-products](Self::cross). Their outputs come last, and the proof gets no longer.
    pub fn bordered(mut self, left: Vec<&'a [Fp]>) -> Self {
        assert!(self.symmetric && left.iter().all(|column| column.len() == self.rows()));
        self.terms[0].left.extend(left);
        self
    }

    /// Adds another term of the same shape to each output, which costs no traffic.
    pub fn plus(mut self, left: Vec<&'a [Fp]>, right: Vec<&'a [Fp]>) -> Self {
        assert!(!self.symmetric && !left.is_empty() && !right.is_empty());
        self.terms.push(Term { left, right, spread: None });
        let (first, last) = (&self.terms[0], &self.terms[self.terms.len() - 1]);
        assert!(last.left.len() == first.left.len() && last.right.len() == first.right.len());
        assert!(last.left.iter().chain(&last.right).all(|column| column.len() == self.rows()));
        if let Runs::Ragged(lengths) | Runs::Weighted(lengths, _) = self.runs {
            assert_eq!(lengths.iter().sum::<usize>(), self.rows());
        }
        self
    }

    /// The number of outputs.
    pub fn outputs(&self) -> usize {
        self.outline().outputs()
    }

    /// How they are laid out.
    pub fn outline(&self) -> Outline {
        let Term { left, right, .. } = &self.terms[0];
        let each = if let Runs::Weighted(_, weights) = self.runs { weights.len() } else { self.run_count() };
        Outline { left: left.len(), right: right.len(), symmetric: self.symmetric, each }
    }

    /// The product of the columns as they are. On shares of degree t, that gives shares of degree 2t.
    pub fn evaluate(&self) -> Vec<Fp> {
        let (by_run, runs) = (self.sum_runs(), self.run_count());
        let Runs::Weighted(_, weights) = self.runs else { return by_run };
        let pairs = (0..self.pairs().count()).map(|pair| &by_run[pair * runs..][..runs]);
        pairs.flat_map(|sums| weights.iter().map(|weights| vector::dot(sums, weights))).collect()
    }

    /// For each pair of columns, each run's sum.
    fn sum_runs(&self) -> Vec<Fp> {
        let (outline, runs) = (self.outline(), self.run_count());
        let mut outputs = vec![Fp::ZERO; self.pairs().count() * runs];
        for Term { left, right, spread: lengths } in &self.terms {
            if let Some(lengths) = lengths {
                vector::add_products_by_run(&mut outputs, left[0], right[0], lengths);
                continue;
            } else if let Runs::Each = self.runs {
                for (pair, (i, j)) in self.pairs().enumerate() {
                    vector::add_products(&mut outputs[pair * runs..][..runs], left[i], right[j]);
                }
                continue;
            } else if let Runs::Ragged(lengths) | Runs::Weighted(lengths, _) = self.runs
                && self.rows() < LONG_RUN * runs
            {
                let pairs = Vec::from_iter(self.pairs().map(|(i, j)| (left[i], right[j])));
                vector::add_dots_by_run(&mut outputs, &pairs, lengths);
                continue;
            }
            for (run, rows) in self.ranges().enumerate() {
                for block in rows.clone().step_by(CACHED).map(|start| start..rows.end.min(start + CACHED)) {
                    let mut sums = outputs[run..].iter_mut().step_by(runs);
                    let mut add = |dots: &[Fp]| dots.iter().zip(&mut sums).for_each(|(&dot, sum)| *sum += dot);
                    for (i, left) in left.iter().map(|column| &column[block.clone()]).enumerate() {
                        let (threes, rest) = right[outline.first_partner(i)..].as_chunks::<3>();
                        threes.iter().for_each(|three| add(&vector::dots(left, three.map(|it| &it[block.clone()]))));
                        rest.iter().for_each(|right| add(&[vector::dot(left, &right[block.clone()])]));
                    }
                }
            }
        }
        outputs
    }

    /// Folds the whole product into one inner product, which is added to `claimed`. It equals the outputs' sum under the
    /// weights returned. Outputs fixed before `challenge` was known, and wrong, pass with probability at most 3/p².
    pub fn fold(&self, challenge: &mut Prg, claimed: &mut Claimed) -> ExtVec {
        let draw = self.outline().draw(challenge);
        let Draw { by_left, by_right, by_run } = &draw;

        if let Runs::Weighted(_, weights) = self.runs {
            let by_sum = Vec::from_iter((0..weights.len()).map(|sum| by_run.at(sum)));
            let by_run = ExtVec::combine(&by_sum, &Vec::from_iter(weights.iter().map(Vec::as_slice)));
            self.fold_left(by_left, &by_run, &mut claimed.left);
        } else {
            self.fold_left(by_left, by_run, &mut claimed.left);
        }
        claimed.right.reserve(self.folded_len());
        self.terms.iter().for_each(|term| weigh(by_right, &term.right, &mut claimed.right));
        self.outline().by_output(draw)
    }

    /// Appends each term's weighted sum of its left columns, with each row times its run's weight.
    fn fold_left(&self, by_left: &[Ext], by_run: &ExtVec, folded: &mut ExtVec) {
        folded.reserve(self.folded_len());
        let by_row = match self.runs {
            Runs::Whole => {
                let weights: Vec<_> = by_left.iter().map(|&weight| weight * by_run.at(0)).collect();
                return self.terms.iter().for_each(|term| folded.append_combined(&weights, &term.left));
            }
            Runs::Each => by_run,
            Runs::Ragged(lengths) | Runs::Weighted(lengths, _) => {
                &ExtVec { re: spread(&by_run.re, lengths), im: spread(&by_run.im, lengths) }
            }
        };
        for Term { left, spread, .. } in &self.terms {
            if let Some(lengths) = spread {
                folded.append_dots_by_run(by_row, left[0], lengths);
            } else if let [only] = left[..] {
                folded.append_times(by_row, only);
            } else {
                let start = folded.len();
                folded.append_combined(by_left, left);
                vector::multiply_ext(&mut folded.re[start..], &mut folded.im[start..], &by_row.re, &by_row.im);
            }
        }
    }

    fn folded_len(&self) -> usize {
        self.terms.iter().map(|term| term.right[0].len()).sum()
    }

    fn rows(&self) -> usize {
        self.terms[0].left[0].len()
    }

    fn run_count(&self) -> usize {
        match self.runs {
            Runs::Each => self.rows(),
            Runs::Whole => 1,
            Runs::Ragged(lengths) | Runs::Weighted(lengths, _) => lengths.len(),
        }
    }

    fn ranges(&self) -> impl Iterator<Item = Range<usize>> {
        (0..self.run_count()).scan(0, |end, run| {
            let start = *end;
            *end += match self.runs {
                Runs::Each => 1,
                Runs::Whole => self.rows(),
                Runs::Ragged(lengths) | Runs::Weighted(lengths, _) => lengths[run],
            };
            Some(start..*end)
        })
    }

    fn pairs(&self) -> impl Iterator<Item = (usize, usize)> {
        self.outline().pairs()
    }
}

/// Appends the columns' sum under weights of which the first is one.
fn weigh(weights: &[Ext], columns: &[&[Fp]], folded: &mut ExtVec) {
    if let [only] = columns {
        folded.re.extend_from_slice(only);
        folded.im.resize(folded.re.len(), Fp::ZERO);
    } else {
        folded.append_combined(weights, columns);
    }
}
