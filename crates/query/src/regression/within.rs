//! Fixed effects whose levels stay secret: drivers, or an absorbed factor of which some levels are thin.
//! `journal/fixed-effects.md` has the options.
//!
//! The within estimator needs the sums of products of the variables less their levels' means. Those are the pooled sums of
//! products, less a part that lies *between* the levels. Each level's means are found in secret, rounded down to a fixed
//! point, and only that part is opened, added over all levels. With `m` a level's mean and `t = 2 * sum - trips * m`, a
//! level adds `(m_a * t_b + m_b * t_a) / 2` to it. So the result is exactly that of subtracting the rounded means.
//!
//! A variable that could be very large leaves its means few binary places, however small its real values are. Then all this is
//! done a second time, to what the first means have left of each level's sums.

use std::collections::BTreeMap;

use dashu_ratio::RBig;

use super::RESPONSE;
use super::moments::{Moments, Variable};
use crate::{Expr, Filter, LOG_REST_BITS, MAX_DRIVER_ROWS, Op, Regression, StandardErrors};

/// Each costs a division for each level.
pub(crate) const MAX_WITHIN: usize = 48;
/// A mean has so many binary places, if the field has room. An indicator needs them: beside its product with a column that
/// is far from zero, such as the year, its rounding is magnified by that distance.
const FRACTION_BITS: u32 = 32;
/// A level's sum, with its binary places, is below 2^this.
const ROOM: u32 = 60;
/// Room is left for a factor's level to have 2^this trips.
const LEVEL_BITS: u32 = 28;
/// A term whose means have fewer places than this needs second ones. Its rounding is squared, and the response's is not.
const FEWEST_BITS: u32 = 12;
/// Second means add so many places.
const SECOND_BITS: u32 = 20;

/// What to work out from each level's sums, and add up over the levels.
pub struct Between {
    /// What is summed in each level, which its [`Expr::Total`]s read. The first counts its trips.
    pub sums: Vec<Expr>,
    /// The levels that have trips.
    pub filter: Filter,
    /// None is negative.
    pub numbers: Vec<Expr>,
    /// Each thing that is opened is the sum of the products of these pairs of numbers. The first counts the levels.
    pub entries: Vec<Vec<[usize; 2]>>,
}

/// The sums of products within levels.
pub(super) struct Within {
    /// How many have trips.
    pub levels: RBig,
    pub products: Moments,
    /// How far each variable's means may be from the true ones.
    pub errors: BTreeMap<Variable, f64>,
}

impl Regression {
    /// The variables whose means are taken, each with the binary places of those.
    pub(crate) fn demeaned(&self) -> Vec<(Variable, u32)> {
        let trips = if self.absorbs_drivers { MAX_DRIVER_ROWS.ilog2() + 1 } else { LEVEL_BITS };
        let places = |of: &Expr| (ROOM - trips).saturating_sub(of.bounds(1).high.max(1).ilog2() + 1).min(FRACTION_BITS);
        let numbers = self.numbers.iter().enumerate().map(|(at, of)| (Variable::Number(at), places(of)));
        let factors = (0..self.factors()).filter(|&factor| Some(factor) != self.absorbed);
        let levels = factors.flat_map(|of| {
            (0..self.factor(of).levels.len()).map(move |at| (Variable::Level(of, at), places(&Expr::ONE)))
        });
        numbers.chain(levels).collect()
    }

    /// For each time that means are taken, the binary places that this adds to the variables' own.
    fn stages(&self) -> &'static [u32] {
        let variables = self.demeaned();
        let is_coarse = |&(of, places): &(Variable, u32)| match of {
            // A logarithm has places of its own.
            Variable::Number(at) if self.rests.as_flattened().contains(&at) => false,
            RESPONSE => places < FEWEST_BITS - 4,
            _ => places < FEWEST_BITS,
        };
        if 2 * variables.len() <= MAX_WITHIN && variables.iter().any(is_coarse) { &[0, SECOND_BITS] } else { &[0] }
    }

    /// What to do for drivers, or for the absorbed factor if some of its levels are thin. `None` if that cannot be done:
    /// robust errors need a factor's means on each trip, and a term's own coefficients would give its levels away.
    pub fn between(&self) -> Option<Between> {
        let (variables, is_unused) = (self.demeaned(), |of| self.blocks.iter().all(|block| block.factor != Some(of)));
        let can_hide = self.absorbed.is_some_and(is_unused) && self.errors == StandardErrors::Classical;
        ((self.absorbs_drivers || can_hide) && variables.len() <= MAX_WITHIN).then_some(())?;
        let summed = |of| if let Variable::Number(at) = of { self.numbers[at].clone() } else { self.value(of) };
        let sums = Vec::from_iter([Expr::ONE].into_iter().chain(variables.iter().map(|(of, _)| summed(*of))));

        let (trips, mut numbers) = (Expr::Total(0, [1, 1]), vec![Expr::ONE]);
        let mut entries = vec![vec![[0, 0]]];
        let scaled = |(at, (_, places)): (usize, &(_, u32))| {
            Expr::Total(1 + at, [0, sums[1 + at].bounds(1).high]).with(Op::Multiply, Expr::integer(1 << places))
        };
        let mut left = Vec::from_iter(variables.iter().enumerate().map(scaled));
        for &more in self.stages() {
            let first = numbers.len();
            for left in &mut left {
                let sum = left.clone().with(Op::Multiply, Expr::integer(1 << more));
                let [mean, rest] = [Op::Divide, Op::Remainder].map(|op| sum.clone().with(op, trips.clone()));
                let mean = if more == 0 { mean } else { Expr::Bounded(mean.into(), [0, (1 << more) - 1]) };
                numbers.extend([mean, sum.with(Op::Add, rest.clone())]);
                *left = rest;
            }
            let entry = |(a, b)| [[a, b], [b, a]].map(|[a, b]: [usize; 2]| [first + 2 * a, first + 2 * b + 1]).to_vec();
            entries.extend(pairs(variables.len()).map(entry));
        }
        Some(Between { sums, filter: trips.positive(), numbers, entries })
    }

    /// For each cell of each grouping, whether it lies in one level of the absorbed factor.
    pub fn absorbed_cells(&self) -> Vec<bool> {
        self.groupings.iter().flat_map(|it| std::iter::repeat_n(self.has_absorbed(it), it.cells())).collect()
    }

    /// For each level of the absorbed factor, where each of its [sums](Between::sums) lies: in which of all the cells,
    /// and whether it is the count there or the sum of one of the numbers.
    pub fn absorbed_sums(&self) -> Vec<Vec<(usize, Option<usize>)>> {
        // The absorbed factor is the first, and so are its pairs.
        let start = |grouping: usize| self.groupings[..grouping].iter().map(|it| it.cells()).sum::<usize>();
        let variables = self.demeaned();
        let place = |level: usize, of: Variable| match of {
            Variable::One => (start(1) + level, None),
            Variable::Number(number) => (start(1) + level, Some(number)),
            Variable::Level(other, at) => {
                (start(self.factors() + other) + level * self.factor(other).levels.len() + at, None)
            }
        };
        let all = || [Variable::One].into_iter().chain(variables.iter().map(|(of, _)| *of));
        (0..self.factor(0).levels.len()).map(|level| all().map(|of| place(level, of)).collect()).collect()
    }
}

fn pairs(count: usize) -> impl Iterator<Item = (usize, usize)> {
    (0..count).flat_map(move |a| (a..count).map(move |b| (a, b)))
}

impl Within {
    /// Takes the [entries](Between::entries) from the front of a list.
    pub fn read(regression: &Regression, moments: &Moments, sums: &mut impl Iterator<Item = u128>) -> Option<Self> {
        let (variables, levels) = (regression.demeaned(), RBig::from(sums.next()?));
        let shift = |of| RBig::from(if let Variable::Number(at) = of { regression.shifts[at].by } else { 0 });
        let (mut products, stages) = (Moments::default(), regression.stages());
        let pairs = || pairs(variables.len()).map(|(a, b)| (variables[a], variables[b]));
        for ((a, _), (b, _)) in pairs() {
            let sum = |of| moments.get(of, Variable::One);
            let added = shift(a) * sum(b) + shift(b) * sum(a) + shift(a) * shift(b) * moments.trips();
            products.set(a, b, moments.get(a, b) + added);
        }
        for (more, ((a, a_places), (b, b_places))) in stages.iter().flat_map(|more| pairs().map(move |it| (more, it))) {
            let between = RBig::from(sums.next()?) / RBig::from(2u128 << (a_places + b_places + 2 * more));
            products.set(a, b, products.get(a, b) - between);
        }
        let error = |places: u32| 1.0 / (1u64 << (places + stages[stages.len() - 1])) as f64;
        let mut errors = BTreeMap::from_iter(variables.iter().map(|&(of, places)| (of, error(places))));
        for [own, rest] in regression.rests.iter().map(|both| both.map(Variable::Number)) {
            errors.insert(own, errors[&own] * f64::from(1 << LOG_REST_BITS) + errors[&rest]);
        }
        products.add_rests(&regression.rests);
        Some(Self { levels, products, errors })
    }
}
