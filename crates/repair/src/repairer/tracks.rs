//! What goes on which [`Track`], so that no top-up waits for a handoff, a rescue or the refilling of a disk.

use ledgerline_ledger::{Load, Ranges, Snapshot};
use ledgerline_messages::repair_sessions::{RepairSession, Track};

use super::Repairer;
use super::payload::PART;
use crate::custody_of;

impl Repairer {
    /// The track for some batches by themselves.
    pub(super) fn track_for(&self, batches: &Ranges) -> Track {
        if self.seat.can_remake(batches) {
            Track::Derived
        } else if batches.count() <= Load::MAX_BATCHES && self.seat.stored_len(batches) <= PART {
            Track::Small
        } else {
            Track::Large
        }
    }

    /// The track that a leader has put a repair session on.
    pub(super) fn track_of(&self, RepairSession { batches, lane, .. }: &RepairSession) -> Track {
        match self.track_for(batches) {
            Track::Small if !Track::Small.lanes().contains(lane) => Track::Large,
            track => track,
        }
    }

    /// Whether some batches are a small top-up of the sitting committee. Members miss new batches all the time, and jobs need holders of
    /// all. So that has a class of its own, with neither the queues of any bulk nor the waits that those stretch.
    ///
    /// The summary goes so too while the bulk is still to come, since standard questions then wait for little else.
    pub(super) fn is_urgent(&self, to: u64, track: Track) -> bool {
        let current = self.seat.node.replica().current();
        let sitting = custody_of(&self.seat, &current).map(|it| it.0).filter(|partition| partition.tenure == to);
        sitting.is_some_and(|it| track == Track::Small || (track == Track::Derived && !it.awaited_bulk().is_empty()))
    }

    /// The batches that standard questions need of this member's committee. They go ahead of the rest, which only scans read.
    pub(super) fn awaited_by_jobs(&self, current: &Snapshot) -> Ranges {
        let sits = custody_of(&self.seat, current).is_some_and(|(partition, own)| partition.tenure == own.tenure);
        if sits { self.seat.beside_summary(current) } else { Ranges::default() }
    }

    /// Those of all that this member has `lacked` that go on a track.
    ///
    /// If it lacks much, short runs of a sitting committee's batches are still small, from the newest back: those that it has missed,
    /// and those that standard questions wait for.
    pub(super) fn share_of(&self, track: Track, lacked: &Ranges, current: &Snapshot) -> Ranges {
        let mut small = Ranges::default();
        if self.track_for(lacked) == Track::Small {
            small = lacked.clone();
        } else if let Some((_, own)) = custody_of(&self.seat, current).filter(|(it, own)| it.tenure == own.tenure) {
            let bulk = own.unshared().without(&self.awaited_by_jobs(current));
            for run in lacked.without(&bulk).as_slice().iter().rev() {
                small.insert(run.clone());
                if self.track_for(&small) != Track::Small {
                    small.remove(run.clone());
                }
            }
        }
        if track == Track::Small { small } else { lacked.without(&small) }
    }
}
