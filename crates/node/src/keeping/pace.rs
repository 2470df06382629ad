//! How hard a leader drives its errands. Partitions closest to loss go first, then jobs, and then routine handoffs.
//!
//! Nobody grants anything here. Every leader reads the same state, so the less urgent give way of their own accord.

use std::time::Duration;

use ledgerline_client::errands::Errand;
use ledgerline_ledger::{Partition, Roster, Snapshot, Stride};

/// A part that takes less than this has met no queue, on a link or at a processor.
const BRISK: Duration = Duration::from_millis(400);
/// One that takes longer than this has, and contributions wait in the same queue.
const SLUGGISH: Duration = Duration::from_millis(800);
/// Fellows take a leader that is silent for much longer to have given up.
const LONGEST_REST: Duration = Duration::from_secs(3);
/// For how long a repair gives way to jobs. A small one is over by then, and a large one would take twice as long.
const REPAIR_YIELDS: Duration = Duration::from_secs(120);

/// How soon a partition needs its errands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// An epoch's handoff, from a committee that is whole.
    Routine,
    /// It has holders to spare.
    Repair,
    /// It could run no job after one more loss.
    Peril,
    /// It can run none now.
    Rescue,
}

impl Urgency {
    /// Of the errands that go to one of a partition's committees.
    pub fn of(partition: &Partition, tenure: u64, current: &Snapshot) -> Self {
        if holders(partition, current.state.roster()) < partition.committee.quorum() {
            Self::Rescue
        } else if is_in_peril(partition, current.state.roster()) {
            Self::Peril
        } else if tenure != partition.tenure && is_routine(partition, current) {
            Self::Routine
        } else {
            Self::Repair
        }
    }

    /// Senders and kings take turns to wait for each other, so one lane leaves every link idle for half the time. And all
    /// jobs wait for a partition without its quorum.
    fn fewest_lanes(self) -> usize {
        if self == Self::Rescue { Errand::LANES } else { 2 }
    }

    /// How many times as long as it works a leader should now rest, in a handoff of some `age`. It never stops, so nothing
    /// starves.
    pub fn deference(self, age: Duration, current: &Snapshot) -> u32 {
        let state = &current.state;
        let is_saving_itself = |it: &Partition| it.custodies().nth(1).is_some() && is_in_peril(it, state.roster());
        let yields_to_jobs =
            current.state.jobs().under_way().next().is_some() && (self == Self::Routine || age < REPAIR_YIELDS);
        let is_outranked = yields_to_jobs || state.partitions().any(is_saving_itself);
        match self {
            Self::Routine if is_outranked => 3,
            Self::Repair if is_outranked => 1,
            _ => 0,
        }
    }
}

fn is_in_peril(partition: &Partition, roster: &Roster) -> bool {
    holders(partition, roster) <= partition.committee.quorum()
}

fn holders(partition: &Partition, roster: &Roster) -> usize {
    partition.holders().among(roster.serving(&partition.committee)).count()
}

/// How many errands a leader has under way. It grows while parts are brisk, and halves when one is sluggish, so errands
/// take what the links and the processors have to spare, and build no queue in front of contributions.
pub struct Pace {
    lanes: usize,
    deference: u32,
}

impl Default for Pace {
    fn default() -> Self {
        Self { lanes: 1, deference: 0 }
    }
}

impl Pace {
    pub fn lanes(&self) -> usize {
        if self.deference > 0 { 1 } else { self.lanes }
    }

    /// Notes how long a part took. Returns how long its lane is to rest.
    pub fn note(&mut self, took: Duration, urgency: Urgency, deference: u32) -> Duration {
        self.deference = deference;
        if took > SLUGGISH || deference > 0 {
            self.lanes = self.lanes.div_ceil(2);
        } else if took < BRISK {
            self.lanes = Errand::LANES.min(self.lanes + 1);
        }
        self.lanes = self.lanes.max(urgency.fewest_lanes());
        LONGEST_REST.min(took * deference)
    }
}

/// Whether a partition's handoff can wait, because its sitting committee is whole.
pub fn is_routine(partition: &Partition, current: &Snapshot) -> bool {
    let (committee, roster) = (&partition.committee, current.state.roster());
    roster.serving(committee).count() == committee.n()
        && partition.demands(Stride::Seat, roster).is_some_and(|(_, bulk)| !bulk.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errands_multiply_while_they_are_brisk_and_give_way_when_sluggish_or_outranked() {
        let (mut pace, brisk) = (Pace::default(), BRISK / 2);
        let mut after = |parts, took, deference| {
            let rests = Vec::from_iter((0..parts).map(|_| pace.note(took, Urgency::Repair, deference)));
            (pace.lanes(), rests[parts - 1])
        };
        assert_eq!(after(10, brisk, 0), (Errand::LANES, Duration::ZERO));
        assert_eq!(after(1, 2 * SLUGGISH, 0), (Errand::LANES / 2, Duration::ZERO));
        assert_eq!(after(10, 2 * SLUGGISH, 0), (2, Duration::ZERO));
        assert_eq!(after(10, brisk, 0).0, Errand::LANES);
        assert_eq!(after(1, brisk, 3), (1, 3 * brisk));
        for (urgency, lanes) in [(Urgency::Peril, 2), (Urgency::Rescue, Errand::LANES)] {
            pace.note(2 * SLUGGISH, urgency, 0);
            assert_eq!(pace.lanes(), lanes);
        }
    }
}
