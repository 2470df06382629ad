//! Whether two random views can be told apart by an equation that one always satisfies and the other does not.
//!
//! The views of one input are sampled until their affine hull stops growing, and then the other input's must lie in it;
//! and the other way round. Where a view is affine in uniform coins it is uniform on its hull, so equal hulls are equal
//! distributions. Where it holds products, a [`Lens`] adds monomials, which makes equations of higher degree linear.

use ledgerline_committee::note::Purpose;
use ledgerline_sharing::{Field, Fp};

use crate::span::Span;
use crate::view::View;

/// A hull is complete when this many views in a row add nothing. One would do for a uniform view; the rest are for what
/// turns on a bit. A hull that is cut short can only raise a false alarm.
const PATIENCE: usize = 8;
/// Over this many views, a given bit of a uniform element stays the same with probability 2^-39.
const FEWEST_VIEWS: usize = 40;
/// Each dimension costs a run. Larger hulls are built for input 0 alone, unless `PRIVACY_BOTH_WAYS` is set. So input 0 is
/// always the one with the most zeros and ties, whose views would satisfy the most equations.
const LARGEST_BOTH_WAYS: usize = 150;

/// How two inputs can be told apart.
#[derive(Debug, PartialEq, Eq)]
pub enum Leak {
    /// By who sends how much to whom, and when.
    Traffic,
    /// By an equation of this degree.
    Equation(usize),
    /// Perhaps by counting: some element varies, but not over the whole field. No equation would show that.
    Narrow,
}

/// Which equations are looked for: those that are linear in the whole view, and of some degree in a part of it.
#[derive(Clone, Copy)]
pub struct Lens {
    pub degree: usize,
    /// The steps that make up that part.
    pub on: &'static [Purpose],
}

impl Lens {
    pub const LINEAR: Self = Self { degree: 1, on: &[] };
    pub const CUBIC_IN_OPENINGS: Self = Self { degree: 3, on: &[Purpose::Values] };
}

/// Compares the views of inputs 0 and 1. `view` is given the input, and a number from which to make new coins.
pub fn compare(lens: Lens, view: impl Fn(usize, u64) -> View) -> Result<(), Leak> {
    let mut samples = Samples { view, taken: Default::default() };
    let linear = samples.common_hull(1, |view| view.elements.clone())?;
    (0..2).try_for_each(|input| samples.check_breadth(input))?;
    let mut rank = linear.len();
    if lens.degree > 1 {
        // Elements that are linear in others add no monomials that those do not.
        let part = samples.common_hull(1, |view| view.part(lens.on))?;
        let lifted = samples.common_hull(lens.degree, |view| {
            [picked(&linear, view.elements.clone()), monomials(&picked(&part, view.part(lens.on)), lens.degree)]
                .concat()
        })?;
        rank = lifted.len();
    }
    let (length, runs) = (samples.taken[0][0].elements.len(), samples.taken[0].len() + samples.taken[1].len());
    println!("{length} elements, rank {}, rank {rank} at degree {}, {runs} runs", linear.len(), lens.degree);
    Ok(())
}

struct Samples<F> {
    view: F,
    taken: [Vec<View>; 2],
}

impl<F: Fn(usize, u64) -> View> Samples<F> {
    fn get(&mut self, input: usize, index: usize) -> Result<&View, Leak> {
        while self.taken[input].len() <= index {
            let view = (self.view)(input, (2 * self.taken[input].len() + input) as u64);
            if self.taken[0].first().is_some_and(|first| !first.has_the_shape_of(&view)) {
                return Err(Leak::Traffic);
            }
            self.taken[input].push(view);
        }
        Ok(&self.taken[input][index])
    }

    /// The pivots of the hull of some features of the views, if both inputs have the same. Column 0 is the constant one.
    fn common_hull(&mut self, degree: usize, features: impl Fn(&View) -> Vec<Fp>) -> Result<Vec<usize>, Leak> {
        let mut pivots = Vec::new();
        for input in 0..2 {
            let (mut hull, mut index, mut idle) = (Span::default(), 0, 0);
            while idle < PATIENCE {
                idle = if hull.add(affine(features(self.get(input, index)?))) { 0 } else { idle + 1 };
                index += 1;
            }
            for index in 0..PATIENCE {
                if !hull.contains(affine(features(self.get(1 - input, index)?))) {
                    return Err(Leak::Equation(degree));
                }
            }
            pivots = hull.pivots();
            // `PRIVACY_BOTH_WAYS` is off by default. It builds the large hulls for both inputs, and not only for one.
            // With the ignored scenes that took 253 CPU-seconds, against 63. Set it after a change to what a protocol
            // sends. See journal/testing-privacy.md.
            if pivots.len() > LARGEST_BOTH_WAYS && std::env::var_os("PRIVACY_BOTH_WAYS").is_none() {
                break;
            }
        }
        Ok(pivots)
    }

    /// Each element is constant, or else each of its bits takes both values.
    fn check_breadth(&mut self, input: usize) -> Result<(), Leak> {
        let first = self.get(input, FEWEST_VIEWS)?.elements.clone();
        let changed = |(index, element): (usize, &Fp)| {
            self.taken[input].iter().fold(0, |bits, view| bits | (view.elements[index].value() ^ element.value()))
        };
        let broad = first.iter().enumerate().map(changed).all(|bits| bits == 0 || bits == u64::MAX);
        if broad { Ok(()) } else { Err(Leak::Narrow) }
    }
}

fn affine(elements: Vec<Fp>) -> Vec<Fp> {
    [vec![Fp::ONE], elements].concat()
}

fn picked(pivots: &[usize], elements: Vec<Fp>) -> Vec<Fp> {
    let columns = affine(elements);
    pivots.iter().map(|&pivot| columns[pivot]).collect()
}

/// Every product of `degree` variables. One of the variables is the constant, so the lower degrees are among them.
fn monomials(variables: &[Fp], degree: usize) -> Vec<Fp> {
    if degree == 0 {
        return vec![Fp::ONE];
    }
    let led_by =
        |first: usize| monomials(&variables[first..], degree - 1).into_iter().map(move |m| m * variables[first]);
    (0..variables.len()).flat_map(led_by).collect()
}
