//! The round that follows the screening of a regression with driver effects or robust errors, and tests its
//! [links](Links) on the trips that are left.

use std::ops::Range;

use ledgerline_committee::gadget::power_sums_needed;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Expr, Filter, Grouping, Joiner, Links, Outputs, Regression};
use ledgerline_sharing::{Field, Fp, Product, Shares};

use crate::circuit::{Circuit, Subject};
use crate::enough::{Atoms, are_all_zero, have_enough};
use crate::groups::ByCell;
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::rollup::Rollup;
use crate::tally::{Axis, Tallies};
use crate::wire::{Source, Wire};
use crate::{Conclusion, Progress, Terms};

/// Where the home finds its sums.
pub(crate) struct Linking {
    links: Links,
    /// A driver weighs in a link by its pairs of trips there.
    of_links: Tested,
    /// In a number, by the squares of its trips' differences.
    of_numbers: Tested,
    /// Likewise in a round amount; and where the count of its trips lies, before their sum and that of their squares.
    of_round_amounts: Vec<(Range<usize>, usize)>,
}

/// Where some things' sums lie.
#[derive(Default)]
struct Tested {
    /// The power sums of the drivers who count.
    drivers: ByCell,
    /// The total of all drivers' weights.
    weights: Vec<usize>,
}

impl Tested {
    /// Adds some things. `counting` has the weights of the drivers who count and `all` those of all, each as a common factor and the others.
    fn add(&mut self, tallies: &mut Tallies, counting: (&Wire, &[Wire]), all: (&Wire, &[Wire])) {
        let drivers = tallies.drivers(&Axis::Wires(counting.1.to_vec()), counting.0);
        let weights = tallies.sums(&Axis::Wires(all.1.to_vec()), &Wire::present(), vec![all.0.clone()]);
        self.drivers.extend((0..all.1.len()).map(|at| drivers.entry(at)));
        self.weights.extend((0..all.1.len()).map(|at| weights.entry(at).start));
    }
}

impl Linking {
    pub fn new(trips: Subject, regression: &Regression, links: Links, terms: Terms) -> (Pass, Self) {
        let mut circuit = Circuit::new(trips.clone());
        let (chosen, counting) = (circuit.filter(&links.filter), circuit.counting(&regression.small_cities));
        let (new, amount) = (circuit.times(&Wire::of(Source::New), &counting), circuit.number(&links.weight).value);
        let weight = circuit.times(&new, &amount);
        let squared = circuit.times(&weight, &amount);
        let kinds = Vec::from_iter(links.trips.iter().map(|rows| circuit.filter(rows)));
        let by_kind = [&weight, &squared].map(|of| Vec::from_iter(kinds.iter().map(|kind| circuit.times(of, kind))));
        let with_square = |of| {
            let number = circuit.number(of).value;
            let square = circuit.times(&number, &number);
            [number, square]
        };
        let powers = links.numbers.iter().flat_map(with_square).collect();
        let on_its_trips = |(of, rows): &(Expr, Filter)| {
            let (taken, amount) = (circuit.filter(rows), circuit.number(of).value);
            let own = circuit.times(&taken, &amount);
            let square = circuit.times(&own, &amount);
            [taken, own, square]
        };
        let round = links.round_amounts.iter().flat_map(on_its_trips).collect();
        let mut rollup = Rollup::new(circuit, &chosen, false, Grouping::default(), Vec::new());
        let [weights, squares] = by_kind.map(|wires| rollup.sum_too(wires));
        let [all, counts, moments, round] =
            [vec![Wire::present()], kinds, powers, round].map(|wires| rollup.sum_too(wires));

        let mut tallies = Tallies::new(Circuit::new(rollup.subject.clone()), power_sums_needed(terms.min_drivers));
        let (mut of_links, mut of_numbers, one) = (Tested::default(), Tested::default(), Wire::present());
        for (kind, (weight, count)) in weights.iter().zip(&counts).enumerate() {
            // No trip makes a pair with itself.
            let counting = tallies.circuit.times(weight, weight) - &squares[kind];
            let pairs = tallies.circuit.times(count, count) - count;
            of_links.add(&mut tallies, (&one, &[counting]), (&one, &[pairs]));
            of_links.add(&mut tallies, (weight, &weights[kind + 1..]), (count, &counts[kind + 1..]));
        }
        let of_all = |[sum, squares]: &[Wire; 2]| spread(&mut tallies.circuit, [&all[0], sum, squares]);
        let spreads = Vec::from_iter(moments.as_chunks().0.iter().map(of_all));
        of_numbers.add(&mut tallies, (&one, &spreads), (&one, &spreads));
        let tally = |moments: &[Wire; 3]| {
            let weight = spread(&mut tallies.circuit, moments.each_ref());
            let drivers = tallies.drivers(&Axis::Wires(vec![weight]), &one).entry(0);
            (drivers, tallies.sums(&Axis::Wires(vec![one.clone()]), &one, moments.to_vec()).entry(0).start)
        };
        let of_round_amounts = round.as_chunks().0.iter().map(tally).collect();
        let mut pass = Pass::new(Preparation::new(trips.clone(), None).into(), Tallies::new(Circuit::new(trips), 0));
        pass.distinct = Some((rollup, tallies));
        (pass, Self { links, of_links, of_numbers, of_round_amounts })
    }

    /// Progress that it could make.
    pub fn plausible_progress(screened: &Progress) -> Progress {
        after(screened, &[true])
    }

    /// Opens whether its round amounts pass. Then which numbers and links have enough drivers, and last whether the others that matter
    /// have none. Not which has any.
    pub async fn conclude(&self, cx: &mut Context, screened: &Progress, total: &[Fp]) -> Result<Conclusion, Halt> {
        let mut tests = Vec::new();
        let are_plain = self.test_round_amounts(cx, total, &mut tests).await?;
        tests.insert(0, are_plain);
        let passes = are_plain && self.test_links(cx, total, &mut tests).await?;
        tests.push(passes);
        let progress = after(screened, &tests);
        Ok(match passes {
            true => Conclusion::Next { progress, kept: Shares::default() },
            false => Conclusion::Done(Outputs::AuditedSums { fat: progress.fat, sums: None }),
        })
    }

    async fn test_round_amounts(&self, cx: &mut Context, total: &[Fp], tests: &mut Vec<bool>) -> Result<bool, Halt> {
        let (drivers, moments): (Vec<_>, Vec<_>) = self.of_round_amounts.iter().cloned().unzip();
        let vary = have_enough(cx, total, &drivers).await?;
        tests.extend(&vary);
        let others = || moments.iter().zip(&vary).filter(|(_, varies)| !**varies).map(|(&at, _)| at);
        let [counts, sums, squares] = [0, 1, 2].map(|power| Shares::from_iter(others().map(|at| total[at + power])));
        if counts.is_empty() {
            return Ok(true);
        }
        let negated = Shares::from_iter(sums.iter().map(|&sum| -sum));
        let spreads = cx.product(Product::each(&counts, &squares).plus(vec![&negated], vec![&sums])).await?;
        are_all_zero(cx, &spreads).await
    }

    async fn test_links(&self, cx: &mut Context, total: &[Fp], tests: &mut Vec<bool>) -> Result<bool, Halt> {
        let vary = have_enough(cx, total, &self.of_numbers.drivers).await?;
        tests.extend(&vary);
        let thin = self.of_numbers.weights.iter().zip(vary).filter(|(_, varies)| !varies);
        let mut strays = Vec::from_iter(thin.map(|(&at, _)| total[at]));
        let mut unjoined = self.join(cx, total, self.links.joiner(), tests).await?;
        if unjoined.as_ref().is_some_and(|it| !it.is_empty())
            && let Some(of_all) = self.links.joiner_of_all()
        {
            unjoined = self.join(cx, total, of_all, tests).await?;
        }
        strays.extend(unjoined.iter().flatten().map(|&link| total[self.of_links.weights[link]]));
        Ok(unjoined.is_some() && are_all_zero(cx, &strays).await?)
    }

    async fn join(
        &self,
        cx: &mut Context,
        total: &[Fp],
        mut joiner: Joiner<'_>,
        tests: &mut Vec<bool>,
    ) -> Result<Option<Vec<usize>>, Halt> {
        while let Some(due) = joiner.due() {
            let enough = Atoms::of(&due, &self.of_links.drivers).open(cx, total).await?;
            joiner.take(&enough);
            tests.extend(enough);
        }
        Ok(joiner.unjoined())
    }
}

/// It is zero just if some values are all alike, given their count, their sum and that of their squares.
fn spread(circuit: &mut Circuit, [count, sum, squares]: [&Wire; 3]) -> Wire {
    circuit.dot([(count.clone(), squares.clone()), (sum * -Fp::ONE, sum.clone())])
}

fn after(screened: &Progress, tests: &[bool]) -> Progress {
    Progress { round: screened.round + 1, fat: [&screened.fat, tests].concat(), ..Progress::default() }
}
