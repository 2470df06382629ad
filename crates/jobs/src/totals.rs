//! A job's use of the summary's counts of drivers by their rates.
//!
//! One chunk looks those up. For each logbook that only the version or only the summary counts, others work out the figures before and
//! after it from its driver's totals. A few drivers are instead taken out of the counts, and summed *whole*: those with a retired upload
//! among such logbooks, or with too many. The tests for enough drivers read trips, as beside any summary.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_engine::{ChunkLimit, Figures, Lookup};
use ledgerline_ledger::{Exclusions, Position, Ranges, Summary};
use ledgerline_seat::cuts::{Changing, Cut, Term, cut_with_packs};
use ledgerline_seat::{Difference, Seat, Selection};

use super::post::Post;
use super::restoring::Retired;

/// How a version differs from a summary that has totals.
pub(super) struct Differing {
    changing: Changing,
    /// In the window.
    difference: Difference,
    pub whole: BTreeSet<PublicKey>,
}

impl Post {
    pub(crate) async fn differing(&self, seat: &Arc<Seat>, summary: Summary, figures: Arc<Figures>) -> Differing {
        let (position, current) = (self.work.version.position, self.work.node.replica().current());
        seat.reach(&current).await;
        let (version, roll, seat) = (seat.version(position).await, seat.roll().await, seat.clone());
        let boundary = current
            .state
            .partition(self.partition)
            .expect("partitions never go away")
            .boundary_for(self.work.began_ms)
            .clone();
        let (job, partition) = (self.work.id.0, self.partition.0);
        let find = move || {
            let (exclusions, retired) = (current.state.exclusions(), (0..boundary.batches()).into());
            let batches = Ranges::from_iter(version.batches.iter().map(|saved| saved.number));
            let [counted, batches] = [&summary.batches, &batches].map(|it| it.without(&retired));
            let both = [(&counted, summary.exclusions), (&batches, position)];
            let difference = seat.index().borrow().difference(exclusions, both, |_, _| false);
            let mut whole = exclusions.differing(seat.range, boundary.position, [summary.exclusions, position]);
            let changing = Changing::new(&seat, figures, roll, summary);
            whole.extend(changing.unserved(&seat, &difference));
            let [added, subtracted] = [&difference.added, &difference.subtracted].map(Selection::rows);
            tracing::info!(?job, partition, added, subtracted, whole = whole.len(), "reading drivers' totals");
            Differing { changing, difference, whole }
        };
        self.work.compute(find).await
    }
}

impl Differing {
    /// The chunks that every round has. `counts` tells the version's retired uploads.
    pub fn cut(
        &self,
        packs @ (seat, _): (&Seat, &Ranges),
        (version, retired): (&Selection, Option<&Retired>),
        counts: impl Fn(Position, &PublicKey) -> bool,
        limit: ChunkLimit,
    ) -> Vec<Cut> {
        let Self { changing, difference: Difference { added, subtracted, .. }, whole } = self;
        let window = version.clone().only(|_, driver| whole.contains(driver));
        let is_read = |saved, driver: &PublicKey| whole.contains(driver) && counts(saved, driver);
        let mut cuts = match retired {
            Some(retired) => retired.cut_with((packs, &window), is_read, |_, _| true, limit),
            None => cut_with_packs(packs, &window, |_, _| true, limit),
        };
        cuts.extend(changing.cut_without(whole, seat.format.schema().places()));
        for (logbooks, term) in [(added, Term::Added), (subtracted, Term::Subtracted)] {
            cuts.extend(changing.cut(packs, &logbooks.clone().only(|_, driver| !whole.contains(driver)), term));
        }
        cuts
    }

    /// The lookup of one round, and the chunks of its tests.
    pub fn cut_round(
        &self,
        packs: (&Seat, &Ranges),
        ((summary, lookup), exclusions): (&(Summary, Arc<Lookup>), &Exclusions),
        (version, retired): (&Selection, Option<&Retired>),
        (counts, is_old): (impl Fn(Position, &PublicKey) -> bool, impl Fn(Position, &PublicKey) -> bool),
    ) -> Vec<Cut> {
        let pages = lookup.pages().map(|page| summary.page(page).number()).collect();
        let mut cuts = vec![Cut::without_rows(pages).being(Term::LookedUp(lookup.clone()))];
        let Some(tests) = lookup.tests_of_any_rows() else { return cuts };
        let mut add = |window: &Selection, is_chosen: &dyn Fn([bool; 2], bool) -> bool, term: Term| {
            let is_chosen = |batch, saved, driver: &PublicKey| {
                is_chosen(
                    [summary.counts(exclusions, batch, saved, driver), counts(saved, driver)],
                    is_old(saved, driver),
                )
            };
            let limit = ChunkLimit { drivers: None, ..tests.own_limit() };
            let own = cut_with_packs(packs, window, |_, _| false, limit).into_iter();
            let own = own.chain(retired.into_iter().flat_map(|it| it.cut_tested(packs, tests, is_chosen)));
            cuts.extend(own.map(|cut| cut.being(term.clone())));
        };
        if lookup.tests().is_some() {
            let new = version.clone().only(|saved, driver| !is_old(saved, driver));
            add(&new, &|[_, is_counted], is_old| is_counted && !is_old, Term::Tested(lookup.clone()));
        } else {
            add(&self.difference.added, &|sides, _| sides == [false, true], Term::Tested(lookup.clone()));
            add(&self.difference.subtracted, &|sides, _| sides == [true, false], Term::Untested(lookup.clone()));
        }
        cuts
    }
}
