//! A regression's later rounds, for its robust errors. They read what the first has worked out for each trip.

use ledgerline_committee::gadget::Masks;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::{CityScores, Regression, Scores, SecondPass};
use ledgerline_sharing::{Fp, Shares};

use crate::circuit::{Circuit, Subject};
use crate::exact::triangle;
use crate::groups::{ByCell, Groups};
use crate::pass::Pass;
use crate::products::Products;
use crate::regression::prepared;
use crate::rollup::Rollup;
use crate::squares::Meat;
use crate::tally::Tallies;

/// Where the home finds the sums.
pub(crate) enum RobustRound {
    Scores(Products),
    Squares(Meat),
    Cities(ByCell),
}

impl RobustRound {
    pub fn new(trips: Subject, regression: &Regression, second: &SecondPass, rows: u64) -> (Pass, Self) {
        let (preparation, circuits) = prepared(trips, regression);
        let mut pass = Pass::new(preparation.into(), Tallies::new(circuits(), 0));
        let products = |tallies: &mut Tallies, Scores { filter, numbers, .. }: &Scores| {
            let chosen = tallies.circuit.filter(filter);
            Self::Scores(Products::new(tallies, &chosen, (numbers, &triangle(numbers.len())), Vec::new(), rows).0)
        };
        let round = match second {
            SecondPass::Squares(squares) => Self::Squares(Meat::new(&mut pass.tallies, squares)),
            SecondPass::Scores(scores @ Scores { subquery: Some(subquery), is_crossed, .. }) => {
                let rollup = Rollup::of(circuits(), subquery);
                let rollup = if *is_crossed { rollup.crossed() } else { rollup };
                let mut tallies = Tallies::new(Circuit::new(rollup.subject.clone()), 0);
                let round = products(&mut tallies, scores);
                pass.distinct = Some((rollup, tallies));
                round
            }
            SecondPass::Cities(CityScores { filter, cities, words }) => {
                let tallies = &mut pass.tallies;
                let chosen = tallies.circuit.filter(filter);
                let words = Vec::from_iter(words.iter().map(|word| tallies.circuit.number(word).value));
                Self::Cities(Groups::new(tallies, cities).sums(tallies, &chosen, &words))
            }
            SecondPass::Scores(scores) => products(&mut pass.tallies, scores),
        };
        (pass, round)
    }

    pub fn masks(&self) -> usize {
        match self {
            Self::Scores(products) => products.shape.masks(),
            Self::Squares(meat) => meat.masks(),
            Self::Cities(_) => 0,
        }
    }

    pub async fn open(&self, cx: &mut Context, total: &[Fp], masks: &mut Masks) -> Result<Vec<u128>, Halt> {
        match self {
            Self::Scores(products) => {
                let carried = products.carried(cx, total, masks).await?;
                Ok(products.shape.read(&cx.open(&carried).await?).collect())
            }
            Self::Squares(meat) => meat.open(cx, total, masks).await,
            Self::Cities(places) => {
                let sums = Shares::concat(places.iter().map(|own| &total[own.clone()]));
                Ok(cx.open(&sums).await?.iter().map(|sum| sum.value().into()).collect())
            }
        }
    }
}
