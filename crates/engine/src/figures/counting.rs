//! Counting drivers by their net rates, for a summary. Each logbook adds the figure after it, and takes away the one before.
//!
//! A rate is spelt in two one-hot digits for that. Both figures of a logbook are in its city, so they share a product for each cent.

use std::collections::BTreeSet;
use std::ops::Range;

use ledgerline_committee::{Context, Halt};
use ledgerline_query::{PRESENT, PageKind, SummaryPage};
use ledgerline_sharing::{Digest, Field, Fp, Product, Runs, Shares};

use super::changes::slices;
use super::{BUCKETS, ONE_HOTS, UNDER};
use crate::Run;
use crate::cost::{BUDGET_WITH_MASKS, HELD_FOR_AN_OUTPUT};

/// The values of the two digits.
const LOW: usize = 64;
const HIGH: usize = SummaryPage::MOST_RATE / LOW;
/// The columns that are spelt of each figure.
const SPELT: usize = SummaryPage::LEADING_RATES + HIGH + LOW;
/// The first buckets have 256 cents each, and the next has as many as all of those.
const NARROW_BUCKETS: usize = 16;

const _: () = assert!(SummaryPage::MOST_RATE == 2 * NARROW_BUCKETS * 256, "so many buckets are counted by the cent");
const _: () = assert!(SummaryPage::LEADING_RATES == BUCKETS.end - BUCKETS.start + 2, "a search leads with these");

/// What [`ChangeCircuit::run`](super::ChangeCircuit::run) has made of some runs.
#[derive(Clone, Copy)]
pub struct Changed<'a> {
    /// Those.
    pub runs: &'a [Run],
    /// Its result.
    pub made: &'a [Fp],
}

/// The one-hot of two digits together.
async fn joined(cx: &mut Context, high: &[Shares], low: &[Shares]) -> Result<Vec<Shares>, Halt> {
    Ok(cx.product(Product::new(slices(high), slices(low), Runs::Each)).await?.pieces(high.len() * low.len()))
}

impl<'a> Changed<'a> {
    /// The elements that it takes to spell one.
    pub(super) const HELD_FOR_A_FIGURE: usize = SPELT * HELD_FOR_AN_OUTPUT;

    /// The leading bucket and both digits of some figures. The high digit is zero in those that are not counted by the cent.
    pub(super) async fn spell(cx: &mut Context, figures: &[Shares]) -> Result<Vec<Shares>, Halt> {
        let rest = |others: &[Shares]| figures[PRESENT].clone() - &Shares::sum(others);
        let digit = |place: usize| {
            let others = &figures[ONE_HOTS][3 * place..][..3];
            [&[rest(others)], others].concat()
        };
        let mut leading = [&figures[UNDER..=UNDER], &figures[BUCKETS]].concat();
        leading.push(rest(&leading));
        let (narrow, wide) = figures[BUCKETS].split_at(NARROW_BUCKETS);
        let within_wide = joined(cx, &digit(5), &digit(4)).await?;
        let by_256 = [narrow, &joined(cx, &wide[..1], &within_wide).await?].concat();
        let by_16 = joined(cx, &digit(1), &digit(0)).await?;
        Ok([leading, joined(cx, &by_256, &digit(3)).await?, joined(cx, &digit(2), &by_16).await?].concat())
    }

    /// The elements that an attempt at a page of counts holds for each logbook.
    fn held(page: SummaryPage) -> usize {
        page.width * HELD_FOR_AN_OUTPUT + 4 * page.rows + 4 * SPELT
    }

    /// How many logbooks it may count.
    pub fn most_logbooks(page: SummaryPage) -> usize {
        BUDGET_WITH_MASKS.saturating_sub(page.elements() * HELD_FOR_AN_OUTPUT) / Self::held(page)
    }

    /// Roughly how many bytes it holds for so many.
    pub fn memory(page: SummaryPage, logbooks: usize) -> usize {
        (logbooks * Self::held(page) + page.elements() * HELD_FOR_AN_OUTPUT) * size_of::<Fp>()
    }

    /// Its drivers' totals after the last run.
    pub fn totals(self, places: usize) -> impl Iterator<Item = (Digest, &'a [Fp])> {
        let drivers = BTreeSet::from_iter(self.runs.iter().map(|run| run.driver));
        drivers.into_iter().zip(self.made[(2 * SPELT + places) * self.runs.len()..].chunks(2 * places + 1))
    }

    /// What some add to a page of counts, one column after another.
    pub async fn count(cx: &mut Context, page: SummaryPage, all: &[Self]) -> Result<Shares, Halt> {
        let column = |at: usize| Shares::concat(all.iter().map(|it| &it.made[at * it.runs.len()..][..it.runs.len()]));
        // Each column that is spelt has the figures after, and then those before.
        let [after, before] =
            [0, 1].map(|side| move |spelt: Range<usize>| Vec::from_iter(spelt.map(|at| column(2 * at + side))));
        let by_logbook = if let PageKind::Rates(nth) = page.kind {
            let first = SummaryPage::LEADING_RATES + nth * page.width / LOW;
            let (high, low) = (first..first + page.width / LOW, SPELT - LOW..SPELT);
            let (added, taken) = ([high.clone(), low.clone()].map(after), [high, low].map(before));
            let negated = Vec::from_iter(taken[0].iter().map(|column| column.clone() * -Fp::ONE));
            let both = Product::new(slices(&added[0]), slices(&added[1]), Runs::Each);
            cx.product(both.plus(slices(&negated), slices(&taken[1]))).await?
        } else {
            Shares::concat(after(0..page.width)) - &Shares::concat(before(0..page.width))
        };
        let cities = Vec::from_iter((0..page.rows).map(|place| column(2 * SPELT + place)));
        cx.product(Product::new(by_logbook.chunks(cities[0].len()).collect(), slices(&cities), Runs::Whole)).await
    }
}
