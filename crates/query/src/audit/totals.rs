//! A product or a quotient of a driver's totals multiplies one trip by another. With the totals of Uber and of Lyft, it may rest on the one
//! driver who has both, and beside a plain sum on the one who has two trips. So may the difference of two variances.
//!
//! So the trips under a subquery are sorted into the *kinds* that such figures tell apart. Each figure must pass with a mark for the
//! rows that have two trips of every kind that it reads, all at once, since one count less one may multiply any other total. A combination of
//! figures that is zero on such rows is zero on the rest, as with [any mark](Grid::cover). `journal/figures-over-drivers.md` has the options.

mod counts;

use std::collections::BTreeSet;
use std::slice::from_ref;

use self::counts::Counts;
use super::Grid;
use super::figure::{Figure, Values, indicated, spelt_out};
use super::keys::Source;
use crate::{Expr, Filter, Measure, Op, Ranges, Refusal, Schema, Subquery};

/// Gives some measures marked figures in place of their own, and has their subquery count the trips of each kind.
pub(super) fn mark(
    schema: &Schema,
    subquery: &mut Subquery,
    [summed, ranked]: &[Values; 2],
    measures: &mut [(Measure, Vec<Figure>)],
) -> Result<(), Refusal> {
    let mut bent = Vec::new();
    for (measure, figures) in measures {
        match measure {
            Measure::Sum(of) if bends(of) => bent.push((from_ref(&*of), figures)),
            Measure::Products(both) if both.iter().all(has_a_total) || both.iter().any(bends) => {
                bent.push((&both[..], figures))
            }
            // It is not added to others, but its arithmetic could rank the one driver with both kinds in the middle.
            Measure::Quantile(_) if !figures[0].totals.is_empty() => {
                Kinds::new(schema, subquery, ranked, &figures[0].totals)?.mark(subquery, figures, false);
            }
            _ => {}
        }
    }
    let mut values = summed.all.iter().flat_map(|of| arms(of)).filter(|of| has_a_total(of));
    // No other sum is there for it to equal on drivers with one trip.
    let is_a_lone_rate = values.next().is_some_and(|first| {
        matches!(first, Expr::Binary(Op::Divide, sides) if !sides.iter().any(bends)) && values.all(|of| of == first)
    });
    let totals = BTreeSet::from_iter(bent.iter().flat_map(|(_, figures)| figures[0].totals.iter().copied()));
    let kinds = Kinds::new(schema, subquery, summed, &totals)?;
    let counts = Counts::of(summed.totals, bent.iter().map(|(factors, _)| *factors).filter(|_| !is_a_lone_rate));
    for (factors, figures) in bent {
        kinds.mark(subquery, figures, !is_a_lone_rate);
        figures[0].cuts.extend(counts.iter().flat_map(|counts| counts.cuts(subquery, factors)));
    }
    Ok(())
}

/// The kinds of trip that some totals tell apart. They are the atoms of those, but for the ones that others cover.
struct Kinds {
    grid: Grid,
    /// Each total, as a figure of trips.
    totals: Vec<((usize, bool), Figure)>,
}

impl Kinds {
    fn new(
        schema: &Schema,
        subquery: &Subquery,
        values: &Values,
        totals: &BTreeSet<(usize, bool)>,
    ) -> Result<Self, Refusal> {
        let figures = totals.iter().map(|&total| values.of_total(total)).collect::<Result<Vec<_>, _>>()?;
        let grid = Grid::new(Source { schema, subquery: None }, &subquery.filter, &figures)?;
        Ok(Self { grid, totals: totals.iter().copied().zip(figures).collect() })
    }

    /// `figures` has a measure's own.
    fn mark(&self, subquery: &mut Subquery, figures: &mut [Figure], needs_two: bool) {
        let (figure, richest) = (figures[0].clone(), self.grid.richest());
        let read = Vec::from_iter(self.totals.iter().filter(|it| figure.totals.contains(&it.0)).map(|it| &it.1));
        let atoms = BTreeSet::from_iter(read.iter().flat_map(|total| self.grid.cells(total)).flatten());
        let kinds = Vec::from_iter(atoms.into_iter().filter(|&atom| richest[atom]));
        let mut has_enough = |kind| {
            let fewest = Ranges::from(Ranges::position(if needs_two { 2 } else { 1 }));
            [count(subquery, &self.grid.filter_of(kind)).among(fewest), self.may_have(subquery, &figure, kind)]
        };
        let mark = match kinds[..] {
            [kind] if needs_two => Filter::all(has_enough(kind).into_iter().chain([self.grid.filter_of(kind)])),
            [] | [_] => return,
            _ => {
                let each =
                    kinds.iter().map(|&kind| has_enough(kind)).map(|[has, may]| Filter::any([has, may.negated()]));
                // As one condition it is one key, however many kinds there are.
                let has_all = Filter::Among(Expr::indicator(Filter::all(each)), Ranges::integers(1, 1), true);
                Filter::all([has_all, Filter::any(read.iter().map(|total| total.rows.clone()))])
            }
        };
        figures[0].marks.push(mark);
    }

    /// The rows that can have a kind, as far as a figure's own cuts tell. `coalesce` of Uber's total sets apart those with no Uber trip.
    fn may_have(&self, subquery: &Subquery, figure: &Figure, kind: usize) -> Filter {
        let is_needed = |part: &&Filter| {
            let Filter::Among(count @ Expr::Total(sum, _), ..) = part else { return false };
            let counted = indicated(&subquery.sums[*sum]).filter(|_| **part == count.positive());
            counted.is_some_and(|trips| !self.grid.meeting(&spelt_out(trips).negated())[kind])
        };
        Filter::all(figure.cuts.iter().flatten().filter(is_needed).cloned())
    }
}

/// A row's count of some trips.
fn count(subquery: &mut Subquery, trips: &Filter) -> Expr {
    let (of, sums) = (Expr::indicator(trips.clone()), &mut subquery.sums);
    let at = sums.iter().position(|sum| *sum == of).unwrap_or(sums.len());
    sums.extend((at == sums.len()).then_some(of));
    Expr::Total(at, [(at == 0).into(), 1])
}

/// What a value may be, whatever its conditions.
fn arms(of: &Expr) -> Vec<&Expr> {
    if let Expr::Case(own) = of { own.iter().flat_map(|(_, arm)| arms(arm)).collect() } else { vec![of] }
}

fn operands(of: &Expr) -> Vec<&Expr> {
    crate::budget::spend(4);
    match of {
        Expr::Case(arms) => arms.iter().map(|(_, arm)| arm).collect(),
        Expr::Binary(_, sides) => sides.iter().collect(),
        Expr::Log(inner) | Expr::LogRest(inner) | Expr::Bounded(inner, _) => vec![inner],
        Expr::Constant(_) | Expr::Column(..) | Expr::Total(..) => Vec::new(),
    }
}

/// Other than in a condition, which is a key.
fn has_a_total(of: &Expr) -> bool {
    matches!(of, Expr::Total(..)) || operands(of).into_iter().any(has_a_total)
}

/// Whether it is more than a weighted sum of totals, on the rows that meet some conditions.
fn bends(of: &Expr) -> bool {
    match of {
        Expr::Binary(Op::Multiply, sides) if sides.iter().all(has_a_total) => true,
        Expr::Binary(Op::Divide | Op::Remainder, _) | Expr::Log(_) | Expr::LogRest(_) => has_a_total(of),
        _ => operands(of).into_iter().any(bends),
    }
}
