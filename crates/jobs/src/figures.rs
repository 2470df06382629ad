//! A job's use of drivers' running figures.
//!
//! As with a [summary](super::summary), the log says which a quorum holds, so all members cut the round alike, and cut it anew if that
//! changes. Drivers whom those do not serve are summed and divided as ever. The total is a sharing of the same sums either way.

use std::sync::Arc;

use ledgerline_committee::PublicKey;
use ledgerline_engine::{ChunkLimit, Figures, Round};
use ledgerline_ledger::{Derived, Kind, Partition, Position, Ranges, Roster};
use ledgerline_query::Rate;
use ledgerline_seat::cuts::{Cut, FigureCuts, cut_with_packs};
use ledgerline_seat::{Seat, Selection};

/// The batches of figures that a job may read, each with its row group's saved batches.
#[derive(Clone, Default, PartialEq)]
pub(super) struct HeldFigures(Vec<(Derived, Ranges)>);

/// How one round reads some, with their row groups.
pub(super) type ReadFigures = (Arc<Figures>, Vec<(u32, Ranges)>);

impl HeldFigures {
    /// Those of some rates, for a job that began at some time. A figure is read with its logbook's header, which a pack does not have.
    pub(crate) fn new(partition: &Partition, roster: &Roster, rates: &[Rate], began_ms: u64) -> Self {
        if rates.is_empty() {
            return Self::default();
        }
        let (held, packed) =
            (partition.derived_held(partition.committee.quorum(), roster), partition.packed_for(began_ms));
        let is_read = |batch: &Derived| matches!(batch.kind, Kind::Figures(rate) if rates.contains(&rate));
        let batches = held.iter().filter_map(Derived::numbered).filter(is_read);
        let with_sources = batches.filter_map(|it| Some((it, partition.row_groups().get(it.index)?.clone())));
        Self(with_sources.filter(|(_, sources)| !sources.meets(&packed)).collect())
    }

    /// `None` if the round can read none of them.
    pub(crate) fn read_by(&self, round: &Round) -> Option<ReadFigures> {
        let figures = self.0.first().and_then(|_| round.figures())?;
        let own = self.0.iter().filter(|(batch, _)| batch.kind == Kind::Figures(figures.rate));
        let groups = Vec::from_iter(own.map(|(batch, sources)| (batch.index, sources.clone())));
        (!groups.is_empty()).then(|| (figures.clone(), groups))
    }
}

/// Cuts a round around some. The seat must have read their row groups' records.
pub(super) fn cut_around(
    packs @ (seat, packed): (&Seat, &Ranges),
    (figures, groups): &ReadFigures,
    version: (&Selection, Position),
    is_old: impl Fn(Position, &PublicKey) -> bool,
    limit: ChunkLimit,
) -> Vec<Cut> {
    let current = seat.node.replica().current();
    let FigureCuts { stored, recent, rest } =
        seat.index().borrow().cut_figures((figures, groups), version, (current.state.exclusions(), packed), &is_old);
    let recent_logbooks = recent.iter().map(|cut| cut.runs.len()).sum::<usize>() / 2;
    tracing::info!(chunks = stored.len(), recent_logbooks, divided_rows = rest.rows(), "reading running figures");
    // A division has far more steps than a tally, so those begin first.
    cut_with_packs(packs, &rest, is_old, limit).into_iter().chain(recent).chain(stored).collect()
}
