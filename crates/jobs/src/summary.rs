//! A job's use of its partition's summary.
//!
//! The log says which summary a quorum holds, so all members cut the round alike: one chunk looks the summary up, and the others have
//! the rows in which the version differs from it. The total is a sharing of the same sums as a scan's. Whenever the log says
//! otherwise the round is cut anew, and a cut's name keeps its chunks from meeting any other's.

use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_engine::{ChunkLimit, Lookup};
use ledgerline_ledger::{Position, Ranges, Summary};
use ledgerline_seat::cuts::{Cut, Term, cut_with_packs};
use ledgerline_seat::{Difference, Seat, Selection};

/// Cuts a round around a summary, unless that would leave as many rows as the version has. The seat must have read its batches' records.
///
/// It takes only the batches from a boundary on. If there are any before that, the summary is always read.
pub(super) fn cut_around(
    packs @ (seat, _): (&Seat, &Ranges),
    (summary, lookup): &(Summary, Arc<Lookup>),
    (version, position, boundary): (&Selection, Position, u64),
    is_old: impl Fn(Position, &PublicKey) -> bool,
    limit: ChunkLimit,
) -> Option<Vec<Cut>> {
    let batches = Ranges::from_iter(version.batches.iter().map(|saved| saved.number));
    let in_window = summary.batches.without(&(0..boundary).into());
    let (current, counted) = (seat.node.replica().current(), [(&in_window, summary.exclusions), (&batches, position)]);
    let is_tested = |saved, driver: &PublicKey| lookup.tests().is_some() && !is_old(saved, driver);
    let Difference { added, subtracted, common, .. } =
        seat.index().borrow().difference(current.state.exclusions(), counted, is_tested);
    (boundary > 0 || added.rows() + subtracted.rows() < version.rows()).then_some(())?;
    tracing::info!(added = added.rows(), subtracted = subtracted.rows(), "reading the summary");

    let pages = lookup.pages().map(|page| summary.page(page).number()).collect();
    let mut cuts = vec![Cut::without_rows(pages).being(Term::LookedUp(lookup.clone()))];
    cuts.extend(cut_with_packs(packs, &added, &is_old, limit));
    // These are in the tests only if the summary has put them there.
    cuts.extend(
        cut_with_packs(packs, &subtracted, |_, _| lookup.tests().is_some(), limit)
            .into_iter()
            .map(|cut| cut.being(Term::Subtracted)),
    );
    let tested =
        lookup.tests().into_iter().flat_map(|tests| cut_with_packs(packs, &common, |_, _| false, tests.own_limit()));
    cuts.extend(tested.map(|cut| cut.being(Term::Tested(lookup.clone()))));
    Some(cuts)
}
