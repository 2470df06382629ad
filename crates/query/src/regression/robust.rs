//! Standard errors that are robust to unequal variances, or clustered by driver. `journal/robust-errors.md` says why they
//! take a second pass in fixed point.
//!
//! The first pass has opened the length of the residuals and of each column. By Cauchy and Schwarz no trip's *score*, its
//! residual times a column, and no driver's sum of them, is larger than the product of those lengths. So the residuals
//! are scaled to use all the room that this leaves in the field.

use dashu_ratio::RBig;
use ledgerline_sharing::Fp;

use super::moments::{Moments, Variable};
use super::{RESPONSE, Solved};
use crate::expr::LOG_REST_BITS;
use crate::least_squares::times;
use crate::{Expr, Filter, Grouping, Op, Regression, StandardErrors, Subquery, least_squares};

/// Each costs a mask a trip, or a driver.
pub(crate) const MAX_SCORES: usize = 40;
/// Residuals and scores are within 2^this of zero.
const ROOM: u32 = 60;
/// A variable must be within 2^this of zero, so that it still has room once a mean is taken from it.
const WIDEST: u32 = ROOM - 1;
/// Rounding a coefficient moves the residuals by half its column's length. So a column longer than 2^this is taken in two parts.
const LONGEST: i32 = 32;
/// Nothing is scaled up by more than 2^this.
const FINEST: i32 = 40;
/// A column that has to be rounded is scaled to a length of about 2^this, which shares the room evenly.
const COLUMN: i32 = 29;
/// A column's rounding is magnified by the root of its variance inflation. Beyond this much of that, it is *entangled*.
const MOST_INFLATION: f64 = 4096.0;

/// A second pass. It opens the sum of `numbers[i] * numbers[j]`, modulo 2^128, for each `i` and each `j` from `i` on.
pub struct Scores {
    /// Where the rows come from, if they are drivers.
    pub subquery: Option<Subquery>,
    /// Which rows count.
    pub filter: Filter,
    /// One, and then each score plus 2^60.
    pub numbers: Vec<Expr>,
}

/// The second pass, and what its results have been multiplied by.
pub(super) struct Sandwich {
    scores: Scores,
    /// The cross-products of the reported columns, less what the absorbed factor explains.
    gram: Vec<Vec<RBig>>,
    /// For each score, the power of two.
    scales: Vec<i32>,
    /// For each entangled column in turn, the multiples of the others that were taken from it.
    taken: Vec<(usize, Vec<(usize, RBig)>)>,
}

fn two_to(exponent: i32) -> RBig {
    RBig::from(2).pow(exponent as isize)
}

/// The least power of two that is above the root of a sum of squares, or 2^-40.
fn length(squares: &RBig) -> i32 {
    (-FINEST..).find(|&bits| *squares < two_to(2 * bits)).expect("every number is below some power")
}

/// A weight, rounded. Only sums of weighted terms are known to be small, so it may as well wrap as they do.
fn rounded(number: &RBig, bits: i32) -> Expr {
    Expr::integer((number * two_to(bits)).round() % i128::from(Fp::MODULUS))
}

/// A number within 2^ROOM of zero, made positive.
fn lifted(of: Expr) -> Expr {
    Expr::Bounded(of.with(Op::Add, Expr::integer(1 << ROOM)).into(), [0, (2 << ROOM) - 1])
}

impl Regression {
    /// The second pass that follows some sums of the first, if one does.
    pub fn scores(&self, sums: &[u128]) -> Option<Scores> {
        (self.errors != StandardErrors::Classical).then_some(())?;
        let solved = self
            .solve(&mut sums.iter().copied(), self.absorbs_drivers)
            .ok()
            .filter(|solved| solved.freedom() > RBig::ZERO)?;
        Some(self.sandwich(&solved)?.scores)
    }

    pub(crate) fn has_room_for_scores(&self) -> bool {
        (0..self.numbers.len()).all(|at| self.value(Variable::Number(at)).bounds(1).magnitude() >> WIDEST == 0)
    }

    /// A second pass as costly as most that could follow. Each very long column adds a mask or two, and one with a
    /// logarithm always is.
    pub fn plausible_scores(&self) -> Option<Scores> {
        let design = (self.errors != StandardErrors::Classical).then(|| self.design(|_, _| true))?;
        let residual =
            self.combination(design.iter().zip(2..).map(|(column, at)| (column.variable, Expr::integer(at))));
        let high =
            |&[number, _]: &[usize; 2]| self.value(Variable::Number(number)).with(Op::Divide, Expr::integer(1 << 20));
        let residual = self.rests.iter().map(high).fold(residual, |sum, term| sum.with(Op::Add, term));
        let column = |of| self.rest_of(of).map_or_else(|| self.value(of), |_| self.coarse(self.value(of), 20));
        let reported = design.iter().filter(|it| it.name.is_some()).map(|it| column(it.variable));
        Some(self.pass(self.coarse(residual.with(Op::Add, self.value(RESPONSE)), COLUMN as u32), reported.collect()))
    }

    pub(super) fn value(&self, variable: Variable) -> Expr {
        match variable {
            Variable::One => Expr::ONE,
            Variable::Number(number) => match self.rest_of(variable) {
                None => self.shifts[number].of.clone(),
                Some(rest) => {
                    let [coarse, rest] = [number, rest].map(|at| self.shifts[at].of.clone());
                    coarse.with(Op::Multiply, Expr::integer(1 << LOG_REST_BITS)).with(Op::Add, rest)
                }
            },
            Variable::Level(factor, level) => Expr::indicator(self.factor(factor).levels[level].rows.clone()),
        }
    }

    /// A weighted sum. The levels of a factor are one choice, which for the city is one product a trip.
    fn combination(&self, terms: impl Iterator<Item = (Variable, Expr)>) -> Expr {
        let (mut sum, mut by_factor) = (Expr::integer(0), std::collections::BTreeMap::new());
        for (variable, weight) in terms {
            let Variable::Level(factor, level) = variable else {
                sum = sum.with(Op::Add, self.value(variable).with(Op::Multiply, weight));
                continue;
            };
            by_factor.entry(factor).or_insert_with(|| vec![Expr::integer(0); self.factor(factor).levels.len()])
                [level] = weight;
        }
        by_factor.into_iter().fold(sum, |sum, (factor, weights)| {
            sum.with(
                Op::Add,
                Expr::case(self.factor(factor).levels.iter().map(|level| level.rows.clone()).zip(weights)),
            )
        })
    }

    /// A number on the chosen trips, with its low `dropped` bits set to the middle of their range, and then halved
    /// `dropped - 1` times.
    fn coarse(&self, of: Expr, dropped: u32) -> Expr {
        let chosen = |of: Expr| of.when(self.filter.clone(), Expr::integer(0));
        let floor = lifted(chosen(of)).with(Op::Divide, Expr::integer(1 << dropped));
        chosen(floor.with(Op::Multiply, Expr::integer(2)).with(Op::Add, Expr::integer(1 - (2 << (ROOM - dropped)))))
    }

    fn pass(&self, residual: Expr, columns: Vec<Expr>) -> Scores {
        let scores = columns.iter().map(|column| residual.clone().with(Op::Multiply, column.clone()));
        let with_one = |rest: Vec<Expr>| [Expr::ONE].into_iter().chain(rest.into_iter().map(lifted)).collect();
        if self.errors != StandardErrors::Cluster {
            return Scores { subquery: None, filter: self.filter.clone(), numbers: with_one(scores.collect()) };
        }
        let (count, mut sums) = (columns.len(), Vec::from_iter([Expr::ONE].into_iter().chain(scores)));
        let mut scores = Vec::from_iter((1..=count).map(|sum| Expr::Total(sum, [0, 0])));
        if self.absorbs_drivers {
            // The driver's own intercept is the mean of their residuals. It has digits enough to be rounded to a whole number.
            let most = residual.bounds(1).magnitude();
            let mean = Expr::Total(1 + 2 * count, [-most, most]).with(Op::Divide, Expr::Total(0, [1, 1]));
            let taken = (1..=count).map(|sum| mean.clone().with(Op::Multiply, Expr::Total(count + sum, [0, 0])));
            scores = scores.into_iter().zip(taken).map(|(score, taken)| score.with(Op::Subtract, taken)).collect();
            sums.extend(columns.into_iter().chain([residual]));
        }
        Scores {
            numbers: with_one(scores),
            filter: Expr::Total(0, [1, 1]).positive(),
            subquery: Some(Subquery {
                filter: self.filter.clone(),
                by_city: false,
                grouping: Grouping::default(),
                sums,
            }),
        }
    }

    /// `None` if classical errors were asked for, or are the same since they are all zero.
    pub(super) fn sandwich(&self, solved: &Solved) -> Option<Sandwich> {
        if self.errors == StandardErrors::Classical || solved.residual.is_zero() {
            return None;
        }
        let (reported, absorbed): (Vec<_>, Vec<_>) =
            solved.estimated().map(|it| it.0).partition(|it| it.name.is_some());
        let [reported, mut absorbed] = [reported, absorbed].map(|all| Vec::from_iter(all.iter().map(|it| it.variable)));
        // A driver's means are not known on each trip. There, only the means of all trips are taken out.
        absorbed.extend(solved.within.as_ref().map(|_| Variable::One));
        let centred = |a, b| {
            let moments = &solved.moments;
            absorbed
                .iter()
                .fold(moments.get(a, b), |rest, &level| rest - moments.mean(a, level) * moments.get(b, level))
        };
        let product = |a, b| solved.within.as_ref().map_or_else(|| centred(a, b), |within| within.products.get(a, b));
        let gram = Vec::from_iter(reported.iter().map(|&a| Vec::from_iter(reported.iter().map(|&b| product(a, b)))));
        let column = |&of| self.column(&solved.moments, of, &absorbed, &centred(of, of));
        let (mut columns, mut taken) = (Vec::from_iter(reported.iter().map(column)), Vec::new());

        // An entangled column gives way to what the others do not explain of it, which can be rounded safely.
        let estimates = Vec::from_iter(solved.estimated().filter(|it| it.0.name.is_some()).map(|it| it.1));
        let inflation = |at: usize| centred(reported[at], reported[at]).to_f64().value() * estimates[at].unit_variance;
        let (entangled, mut others): (Vec<_>, Vec<_>) =
            (0..columns.len()).partition(|&at| columns[at].is_rounded && inflation(at) > MOST_INFLATION);
        for at in entangled {
            let (weights, squares) = explain(&gram, at, &others);
            let terms = weights.iter().map(|(other, weight)| (reported[*other], -weight));
            let terms = Vec::from_iter(terms.chain([(reported[at], RBig::ONE)]));
            let squares = solved.pooled(terms.clone()).map_or(squares, |(_, squares)| squares);
            columns[at] = self.remainder(&solved.moments, terms, &absorbed, &squares);
            taken.push((at, weights));
            others.push(at);
        }

        let terms = solved.estimated().map(|(column, it)| (column.variable, -&it.coefficient));
        let terms = Vec::from_iter(terms.chain([(RESPONSE, RBig::ONE)]));
        let (terms, squares) = solved.pooled(terms.clone()).unwrap_or((terms, solved.residual.clone()));
        let (residual, bits) = self.finely(&solved.moments, terms, &squares);
        let dropped = columns.iter().map(|column| column.length).fold(1, i32::max) + 1;
        let (columns, scales) =
            columns.into_iter().map(|column| (column.of, column.scale + bits + 1 - dropped)).unzip();
        Some(Sandwich { scores: self.pass(self.coarse(residual, dropped as u32), columns), gram, scales, taken })
    }

    /// A weighted sum whose sum of squares is known, times as large a power of two as it has room for; and that exponent.
    fn finely(&self, moments: &Moments, mut terms: Vec<(Variable, RBig)>, squares: &RBig) -> (Expr, i32) {
        // Half of the room is left for rounding, which adds less than 2^53 here and 2^16 once bits are dropped.
        let bits = ROOM as i32 - 1 - length(squares);
        terms.iter_mut().for_each(|(_, weight)| *weight *= two_to(bits));
        let whole = self.combination(terms.iter().map(|(of, weight)| (*of, rounded(weight, 0))));
        let rest = terms.iter().filter_map(|(of, weight)| self.rounded_off(moments, *of, weight));
        (rest.fold(whole, |sum, term| sum.with(Op::Add, term)), bits)
    }

    /// As a [column](Self::column), but of a weighted sum.
    fn remainder(
        &self,
        moments: &Moments,
        terms: Vec<(Variable, RBig)>,
        absorbed: &[Variable],
        squares: &RBig,
    ) -> Scaled {
        let mean = |level| terms.iter().fold(RBig::ZERO, |sum, (of, weight)| sum + weight * moments.mean(*of, level));
        let means = Vec::from_iter(absorbed.iter().map(|&level| (level, -mean(level))));
        let ((of, bits), dropped) = (self.finely(moments, [terms, means].concat(), squares), ROOM as i32 - COLUMN);
        // What the weights' rounding adds is under 2^-6 of the room.
        Scaled { of: self.coarse(of, dropped as u32), scale: bits + 1 - dropped, length: COLUMN + 1, is_rounded: true }
    }

    /// If a column is too long, what rounding its weight has lost: its high digits, times more of the weight's.
    fn rounded_off(&self, moments: &Moments, of: Variable, weight: &RBig) -> Option<Expr> {
        let whole = Some(length(&moments.get(of, of))).filter(|&bits| bits > LONGEST)?;
        // Half of a usual value's digits, so that as little is lost by those as by the weight's.
        let low = (whole - length(&moments.trips())) / 2;
        let high = self.value(of).with(Op::Divide, Expr::integer(1 << low));
        Some(high.with(Op::Multiply, rounded(&(weight - RBig::from(weight.round())), low)))
    }

    /// A column less its mean in each absorbed level, which leaves it this sum of squares.
    fn column(&self, moments: &Moments, of: Variable, absorbed: &[Variable], squares: &RBig) -> Scaled {
        let wanted = COLUMN - length(squares);
        let bits = if absorbed.is_empty() { 0 } else { wanted.clamp(0, FINEST) };
        let means = absorbed.iter().map(|&level| (level, rounded(&-moments.mean(of, level), bits)));
        let means = self.combination(means);
        let (mut of, mut scale) =
            (self.value(of).with(Op::Multiply, Expr::integer(1 << bits)).with(Op::Add, means), bits);
        if wanted < -2 {
            (of, scale) = (self.coarse(of, 1 + wanted.unsigned_abs()), wanted);
        }
        // Rounding moves no trip's value by more than 2, and (a + b)² is at most 5/4 a² + 5 b².
        let most = squares * two_to(2 * scale) * RBig::from(5) / RBig::from(4) + moments.trips() * RBig::from(20);
        Scaled { of, scale, length: length(&most), is_rounded: !absorbed.is_empty() || wanted < -2 }
    }
}

impl Solved {
    /// If levels stay secret, a weighted sum less its mean over all trips, and the sum of the squares of that.
    fn pooled(&self, terms: Vec<(Variable, RBig)>) -> Option<(Vec<(Variable, RBig)>, RBig)> {
        let terms = self.within.as_ref().map(|_| self.moments.centred(terms))?;
        let squares = self.moments.squares(&terms);
        Some((terms, squares))
    }
}

/// A column times 2^scale, rounded. It is shorter than 2^length.
struct Scaled {
    of: Expr,
    scale: i32,
    length: i32,
    is_rounded: bool,
}

/// The least squares of one column on some others: their weights, and the sum of the squares that is left.
fn explain(gram: &[Vec<RBig>], column: usize, others: &[usize]) -> (Vec<(usize, RBig)>, RBig) {
    let with = |at: usize| Vec::from_iter(others.iter().map(|&other| gram[at][other].clone()));
    let fit = least_squares::solve(&Vec::from_iter(others.iter().copied().map(with)), &with(column), 0);
    let weights = others.iter().zip(fit.estimates).filter_map(|(&other, it)| Some((other, it?.coefficient)));
    (weights.collect(), &gram[column][column] - fit.explained)
}

impl Sandwich {
    /// The variance of each reported coefficient, with the usual corrections for a small sample. `None` if the sums are
    /// not those of this pass.
    pub fn variances(&self, solved: &Solved, sums: &[u128]) -> Option<Vec<Option<f64>>> {
        let size = self.scores.numbers.len();
        (sums.len() == size * (size + 1) / 2).then_some(())?;
        let sum = |a: usize, b: usize| sums[a.min(b) * (2 * size - a.min(b) - 1) / 2 + a.max(b)];
        let meat = |a: usize, b: usize| {
            let lifts = (sum(0, 1 + a).wrapping_add(sum(0, 1 + b)) << ROOM).wrapping_sub(sum(0, 0) << (2 * ROOM));
            RBig::from(sum(1 + a, 1 + b).wrapping_sub(lifts) as i128) * two_to(-self.scales[a] - self.scales[b])
        };
        let (trips, drivers) = (solved.moments.trips(), RBig::from(sum(0, 0)));
        let correction = match self.scores.subquery {
            None => Some(trips),
            Some(_) => (drivers > RBig::ONE).then(|| (trips - RBig::ONE) * &drivers / (&drivers - RBig::ONE)),
        };
        let meat = Vec::from_iter((0..size - 1).map(|a| Vec::from_iter((0..size - 1).map(|b| meat(a, b)))));
        let dot = |a: &[RBig], b: &[RBig]| a.iter().zip(b).fold(RBig::ZERO, |sum, (a, b)| sum + times(a, b));
        let variance = |mut bread: Vec<RBig>| {
            for (column, weights) in self.taken.iter().rev() {
                let own = bread[*column].clone();
                weights.iter().for_each(|(other, weight)| bread[*other] += &own * weight);
            }
            let spread = dot(&bread, &Vec::from_iter(meat.iter().map(|row| dot(row, &bread))));
            Some((spread * correction.as_ref()? / solved.freedom()).to_f64().value())
        };
        Some(least_squares::inverse(&self.gram).into_iter().map(variance).collect())
    }
}
