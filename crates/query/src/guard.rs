//! Disclosure control inside a cell. A cell may have a thousand drivers, and an aggregate still be about one of them: by a
//! FILTER, a CASE, a quotient that is zero for all the rest, or two aggregates that differ by that one. So the planner
//! lists the sets of rows that a question marks out, and each must have enough drivers. `docs/privacy.md` says what this
//! leaves open.

mod makeweights;

pub(crate) use self::makeweights::{Selection, telling};
use crate::{Expr, Filter, MAX_DRIVER_ROWS, Op, Refusal};

/// Each pair of sets is a guard.
const MAX_SETS: usize = 48;
/// A quotient with no more values than this may be an indicator in disguise, and a number that is held to so few is as
/// good as known.
const FEW_VALUES: i128 = 64;

/// A test that a cell must pass: enough drivers have a sum of `weight` over their rows in it that is not zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Guard {
    /// NULL counts as zero.
    pub weight: Expr,
    /// Whether the cell also passes if no driver has.
    pub may_be_empty: bool,
}

/// What the aggregates of a question mark out.
#[derive(Default)]
pub(crate) struct Marks {
    /// The rows that feed each aggregate.
    feeding: Vec<Filter>,
    /// Sets of rows that can be subtracted from one another. Each inner list is the arms of one choice.
    pub sets: Vec<Vec<Filter>>,
    /// Terms that are not linear, and so may be zero for nearly everybody.
    pub terms: Vec<Expr>,
    /// Each value that is summed, with its aggregate's rows, and again with those of each arm inside it.
    values: Vec<(Expr, Filter)>,
}

/// Adds to a list what is not in it yet.
fn note<T: PartialEq>(list: &mut Vec<T>, item: T) {
    list.extend((!list.contains(&item)).then_some(item));
}

impl Marks {
    /// Notes an aggregate of a value over some rows.
    pub fn aggregate(&mut self, of: &Expr, among: &Filter) {
        let feeding = Filter::all([among.clone(), of.known()]);
        // Whether a fare was reported is no choice of the analyst's.
        note(&mut self.sets, vec![if let Expr::Column(..) = of { among.clone() } else { feeding.clone() }]);
        note(&mut self.feeding, feeding);
        self.value(of, among);
    }

    /// Notes besides that the aggregate adds the value up.
    pub fn sum(&mut self, of: &Expr, among: &Filter) {
        let mut own = Self::default();
        own.value(of, among);
        self.sums(of, own.sets.iter().flatten().chain([among]));
    }

    /// Notes that a value's sum over each of some sets of rows may be told from the answer.
    pub fn sums<'a>(&mut self, of: &Expr, sets: impl Iterator<Item = &'a Filter>) {
        sets.for_each(|rows| note(&mut self.values, (of.clone(), rows.clone())));
    }

    /// Notes the choices and the terms in a value that is used on some rows.
    pub fn value(&mut self, of: &Expr, among: &Filter) {
        match of {
            Expr::Case(arms) => {
                let arms = arms.iter().filter(|(_, arm)| *arm != Expr::NULL);
                let arms =
                    Vec::from_iter(arms.map(|(filter, arm)| (Filter::all([among.clone(), filter.clone()]), arm)));
                if arms.len() > 1 {
                    note(&mut self.sets, arms.iter().map(|(rows, _)| rows.clone()).collect());
                }
                arms.iter().for_each(|(rows, arm)| self.value(arm, rows));
            }
            Expr::Binary(op, sides) => {
                let is_secret = |side: &Expr| side.as_integer().is_none();
                if matches!(op, Op::Divide | Op::Remainder) || (*op == Op::Multiply && sides.iter().all(is_secret)) {
                    self.term(of, among);
                }
                sides.iter().for_each(|side| self.value(side, among));
            }
            Expr::Log(inner) => {
                self.term(of, among);
                self.value(inner, among);
            }
            Expr::Constant(_) | Expr::Column(..) | Expr::Total(..) | Expr::Bounded(..) => {}
        }
    }

    fn term(&mut self, term: &Expr, among: &Filter) {
        let bounds = term.bounds(MAX_DRIVER_ROWS);
        let ends =
            [bounds.low, bounds.high].into_iter().filter(|_| bounds.high.saturating_sub(bounds.low) <= FEW_VALUES);
        for usual in ends.chain([0]) {
            let unusual = term.clone().with(Op::Subtract, Expr::integer(usual)).when(among.clone(), Expr::NULL);
            note(&mut self.terms, unusual);
        }
    }

    /// What is left of each value without its makeweights.
    pub fn unfixed(&self, selection: &Selection) -> Result<Vec<Expr>, Refusal> {
        let mut weights = Vec::new();
        for weight in self.values.iter().flat_map(|(of, rows)| selection.unfixed(of, rows)) {
            note(&mut weights, weight);
            Refusal::at_most(MAX_SETS, weights.len(), "or more alternatives about what is summed")?;
        }
        Ok(weights)
    }

    /// The weights whose drivers must be none or enough: each term, each set, the rows that are in just one of two sets, and
    /// each value without its makeweights.
    pub fn weights(&self, selection: &Selection) -> Result<Vec<Expr>, Refusal> {
        let mut sets = Vec::from_iter(self.sets.iter().flatten().cloned());
        Refusal::at_most(MAX_SETS, sets.len() + self.terms.len(), "conditions and products inside aggregates")?;
        for (at, choice) in self.sets.iter().enumerate() {
            // Two arms of one choice have no row in common, so they differ by both.
            for (a, b) in choice.iter().flat_map(|a| self.sets[..at].iter().flatten().map(move |b| (a, b))) {
                let only = |a: &Filter, b: &Filter| Filter::all([a.clone(), b.clone().negated()]);
                sets.push(Filter::any([only(a, b), only(b, a)]));
            }
        }
        let mut weights = self.terms.clone();
        let indicators = sets.into_iter().map(Expr::indicator).filter(|weight| weight.as_integer().is_none());
        indicators.chain(self.unfixed(selection)?).for_each(|weight| note(&mut weights, weight));
        Ok(weights)
    }

    /// The guards of a cell, given the weights that a subquery marked out. At least one of them may not be empty.
    pub fn guards(&self, selection: &Selection, inner: &[Expr]) -> Result<Vec<Guard>, Refusal> {
        let mut needed = Vec::from_iter(self.feeding.iter().cloned().map(Expr::indicator));
        // Enough drivers in a part are enough in the whole.
        needed.retain(|weight| *weight != Expr::ONE);
        needed.extend(needed.is_empty().then_some(Expr::ONE));
        let mut others = self.weights(selection)?;
        for rows in self.values.iter().map(|(_, rows)| rows).chain([&Filter::EVERYTHING]) {
            inner.iter().for_each(|weight| note(&mut others, weight.clone().when(rows.clone(), Expr::NULL)));
        }
        others.retain(|weight| !needed.contains(weight));
        let guard = |may_be_empty| move |weight| Guard { weight, may_be_empty };
        Ok(needed.into_iter().map(guard(false)).chain(others.into_iter().map(guard(true))).collect())
    }
}
