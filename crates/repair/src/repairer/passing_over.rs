//! When a member signs a re-sharing that leaves a holder out.
//!
//! A lying leader would leave the honest out, until liars could stall every job. A lying holder would take no part, and so stop every
//! top-up. Fellows cannot tell the two apart. So a member passes a holder over only if
//!
//! - it has itself found the holder silent since the loads set out, as after a pause or a restart,
//! - or the batches are short of holders, and have not lost one so before. Else a liar could keep swapping one honest holder for another,
//! - or an honest leader has failed with that holder: this member, or one of t+1.
//!
//! Otherwise it keeps the request as a *plea*. Members [stand in](Repairer::stand_in) for its leader one at a time, and each either gets
//! the batches to both, or pleads too.

use std::collections::BTreeMap;
use std::time::Duration;

use ledgerline_committee::Place;
use ledgerline_ledger::{Ranges, Resharing, Seats, Snapshot};
use ledgerline_seat::Index;
use ledgerline_store::BatchId;
use tokio::time::Instant;

use super::Repairer;
use super::route::short_of_holders;
use crate::{custody_of, lock};

/// For so long a plea counts for other batches than its own, or t+1 members would lead every top-up beside a holder that takes no part.
const FRESH: Duration = Duration::from_secs(300);

/// The last plea of each leader.
#[derive(Default)]
pub struct Pleas {
    by_leader: BTreeMap<Place, Plea>,
    /// The leaders for whose pleas this member has yet to stand in.
    unheard: Seats,
    last_heard: Place,
}

/// A leader's request to pass over holders that seem well.
#[derive(Clone)]
pub struct Plea {
    pub(crate) passed_over: Seats,
    /// The sharings that were to be replaced.
    sharings: Vec<BatchId>,
    made: Instant,
}

impl Plea {
    /// Its batches that nobody has shared anew since.
    pub(crate) fn unmet(&self, index: &Index) -> Ranges {
        self.sharings.iter().filter(|id| index.has(id)).map(|id| id.sequence).collect()
    }
}

impl Pleas {
    /// Leaders are heard by turns, since a plea costs a liar little.
    pub(crate) fn hear_next(&mut self) -> Option<(Place, Plea)> {
        let leader = self.unheard.iter().min_by_key(|&leader| (leader <= self.last_heard, leader))?;
        (self.unheard, self.last_heard) = (self.unheard.without(Seats::default().with(leader)), leader);
        Some((leader, self.by_leader.get(&leader)?.clone()))
    }

    /// The leaders who have failed with all of some holders: lately, or over any of some batches as those are shared now.
    pub(crate) fn against(&self, holders: Seats, batches: &Ranges, index: &Index) -> Seats {
        let counts = |plea: &Plea| {
            holders.without(plea.passed_over).is_empty()
                && (plea.made.elapsed() < FRESH || plea.unmet(index).meets(batches))
        };
        self.by_leader.iter().filter(|(_, plea)| counts(plea)).map(|(&leader, _)| leader).collect()
    }
}

impl Repairer {
    /// Whether this member may sign a leader's re-sharing, all of whose loads have been on their way `since` some time.
    pub(super) async fn may_pass_over(
        &self,
        leader: Place,
        resharing: &Resharing,
        since: Instant,
        current: &Snapshot,
    ) -> Option<()> {
        let (committee, detector, batches) = (&self.seat.committee, &self.tasks.detector, resharing.batches()?);
        let (partition, own) = custody_of(&self.seat, current)?;
        let is_precious = partition.has_confirmed_page(&batches) || !self.seat.can_remake(&batches);
        let well = resharing.passed_over.without(detector.missed_since(committee, since));
        if well.is_empty() || !is_precious {
            return Some(());
        }
        let present = detector.of(committee).await;
        let well = well.among(present);
        let are_short = !self.seat.can_remake(&batches) && short_of_holders(own, present, &batches) == batches;
        let index = self.seat.index();
        let (index, mut pleas) = (index.borrow(), lock(&self.pleas));
        if well.is_empty() || (are_short && !index.has_formers(&batches)) {
            return Some(());
        }
        let sharings = batches.iter().filter_map(|batch| Some(index.get(batch)?.id())).collect();
        pleas.by_leader.insert(leader, Plea { passed_over: well, sharings, made: Instant::now() });
        let accusers = |holder| pleas.against(Seats::default().with(holder), &batches, &index);
        if well.iter().map(accusers).all(|it| it.contains(self.seat.place) || it.count() > committee.t()) {
            return Some(());
        }
        tracing::info!(tenure = ?self.seat.tenure, leader, holders = ?well, "will not pass over holders that answer");
        if leader != self.seat.place {
            pleas.unheard = pleas.unheard.with(leader);
            self.pleaded.notify_one();
        }
        None
    }
}
