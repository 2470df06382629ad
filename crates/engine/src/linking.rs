//! The round that follows the screening of a regression with driver effects, and tests its [links](Links) on the trips that are left.

use ledgerline_committee::gadget::power_sums_needed;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{Grouping, Links, Outputs, Regression};
use ledgerline_sharing::{Field, Fp, Shares};

use crate::circuit::{Circuit, Subject};
use crate::enough::{are_all_zero, have_enough};
use crate::pass::Pass;
use crate::prepare::Preparation;
use crate::rollup::Rollup;
use crate::tally::{Axis, Block, Tallies};
use crate::wire::Wire;
use crate::{Conclusion, Progress, Terms};

/// Where the home finds its sums. A driver weighs in a link by its pairs of trips there, or the squares of their differences.
pub(crate) struct Linking {
    links: Links,
    drivers: Block,
    weights: Block,
}

impl Linking {
    pub fn new(trips: Subject, regression: &Regression, links: Links, terms: Terms) -> (Pass, Self) {
        let mut circuit = Circuit::new(trips.clone());
        let chosen = circuit.filter(&regression.filter);
        let levels = links.levels.iter().map(|rows| circuit.filter(rows)).collect();
        let with_square = |of| {
            let number = circuit.number(of).value;
            let square = circuit.times(&number, &number);
            [number, square]
        };
        let powers = links.numbers.iter().flat_map(with_square).collect();
        let mut rollup = Rollup::new(circuit, &chosen, false, Grouping::default(), Vec::new());
        let mut counts = rollup.sum_too(levels);
        let moments = rollup.sum_too(powers);
        // No trip makes a pair with itself.
        counts[1] = counts[1].clone() - &Wire::present();

        let mut tallies = Tallies::new(Circuit::new(rollup.subject.clone()), power_sums_needed(terms.min_drivers));
        let pairs = links.pairs.iter().map(|&[first, second]| tallies.circuit.times(&counts[first], &counts[second]));
        let mut weights = Vec::from_iter(pairs);
        for [sum, squares] in moments.as_chunks().0 {
            weights.push(tallies.circuit.dot([(counts[0].clone(), squares.clone()), (sum * -Fp::ONE, sum.clone())]));
        }
        let axis = Axis::Wires(weights);
        let drivers = tallies.drivers(&axis, &Wire::present());
        let weights = tallies.sums(&axis, &Wire::present(), vec![Wire::present()]);
        let mut pass = Pass::new(Preparation::new(trips.clone(), None).into(), Tallies::new(Circuit::new(trips), 0));
        pass.distinct = Some((rollup, tallies));
        (pass, Self { links, drivers, weights })
    }

    /// Progress that it could make.
    pub fn plausible_progress(&self, screened: &Progress) -> Progress {
        after(screened, &vec![true; self.links.count()])
    }

    /// Opens which links have enough drivers, and whether anybody has one between levels that those do not join.
    pub async fn conclude(&self, cx: &mut Context, screened: &Progress, total: &[Fp]) -> Result<Conclusion, Halt> {
        let places = Vec::from_iter((0..self.links.count()).map(|link| self.drivers.entry(link)));
        let fat = have_enough(cx, total, &places).await?;
        let strays = self.links.unjoined(&fat).into_iter().map(|link| total[self.weights.entry(link).start]);
        let progress = after(screened, &fat);
        Ok(match are_all_zero(cx, &Shares::from_iter(strays)).await? {
            true => Conclusion::Next { progress, kept: Shares::default() },
            false => Conclusion::Done(Outputs::AuditedSums { fat: progress.fat, sums: None }),
        })
    }
}

fn after(screened: &Progress, fat: &[bool]) -> Progress {
    Progress { round: screened.round + 1, fat: [&screened.fat, fat].concat(), ..Progress::default() }
}
