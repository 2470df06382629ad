//! No committee gets both zeros for an upload and a summary that counts it, for the difference would show its trips.
//!
//! So a draw erases only what every generation has had subtracted. Rules 2 and 3 erased at once, and *confined* the summary to the
//! sitting committee, which then raced the handoff to subtract.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Fourth, Summaries};
use crate::{Exclusions, Feature, Moment, Network, Partition, Position, Rules};

/// A lasting generation takes weeks to make again. It goes if it has not subtracted a withdrawal in half a week, and so many handoffs,
/// which an outage does not bring. One that took effect just after the last was noted waits twice as long.
const LONGEST_ARREARS_MS: u64 = 84 * 3_600_000;
const MOST_HANDOFFS: u64 = 4;

/// The withdrawals that a draw has found the summary to count still.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Arrears {
    /// The position at which the last of them took effect.
    effective: Position,
    /// The time of that draw, and the partition's handoffs until then.
    since: (u64, u64),
}

impl Partition {
    /// Whether no generation counts the uploads of an exclusion that took effect at some position.
    pub(crate) fn has_subtracted(&self, effective: Position) -> bool {
        self.summaries.whole().all(|summary| effective <= summary.exclusions)
    }

    /// Comes before a draw's erasures. A summary of the window puts them off by one epoch at most, and a lasting one by a week. Then it goes.
    pub(crate) fn put_off_erasure(&mut self, network: &Network, exclusions: &Exclusions, now: Moment) {
        let effective = exclusions.last_withdrawn(self.range);
        let earlier = self.summaries.fourth.arrears.take().filter(|it| !self.has_subtracted(it.effective));
        if self.has_subtracted(effective) {
            return;
        }
        let arrears = earlier.unwrap_or(Arrears { effective, since: (now.time_ms, self.handoffs) });
        let (since_ms, handoffs) = arrears.since;
        if now.time_ms.saturating_sub(since_ms) >= LONGEST_ARREARS_MS && self.handoffs >= handoffs + MOST_HANDOFFS {
            return self.drop_summaries(|summary| summary.exclusions < arrears.effective);
        }
        self.summaries.fourth.arrears = Some(arrears);
        let Fourth { confirmed, successor, put_off_ms, .. } = &mut self.summaries.fourth;
        let due_ms = put_off_ms.get_or_insert(now.time_ms).saturating_add(network.parameters().epoch_ms / 2);
        if confirmed.is_none() && successor.is_none() && now.time_ms > due_ms {
            self.drop_summaries(|_| true);
        }
    }

    /// Whether the summary goes with the sitting committee, unless that first subtracts what has been erased.
    pub(crate) fn has_confined_summary(&self) -> bool {
        self.summaries.confined_to == Some(self.tenure)
    }

    /// Follows the switch to rules 4.
    pub(crate) fn drop_confined_summary(&mut self) {
        let is_confined = self.summaries.confined_to.is_some();
        self.drop_summaries(|_| is_confined);
    }
}

/// Follows every entry that fixes an erasure. Under rules 4 only a decree's can find a whole generation that counts it.
pub(crate) fn confine(rules: Rules, partitions: &mut [Arc<Partition>], exclusions: &Exclusions) {
    for partition in partitions.iter_mut().filter(|it| it.summary_generations().next().is_some()).map(Arc::make_mut) {
        let (erased, tenure) = (exclusions.last_erased(partition.range), partition.tenure);
        if rules.has(Feature::StandingSummaries) {
            partition.drop_summaries(|summary| summary.exclusions < erased);
            continue;
        }
        let Summaries { working, confined_to, draft, .. } = &mut partition.summaries;
        if working.as_ref().is_some_and(|working| working.exclusions < erased) {
            confined_to.get_or_insert(tenure);
        }
        draft.take_if(|draft| draft.1.exclusions < erased);
        partition.drop_spent_pages();
    }
}
