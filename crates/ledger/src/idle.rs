//! When the council may make its blocks seldom. It follows from the log alone, so members and followers agree on it.

use std::time::Duration;

use crate::{Draw, Feature, Rotation, Snapshot, Stage};

/// How much longer than its heartbeat of a second the council leaves after an [idle](Snapshot::is_idle) block, unless an entry comes.
/// Each of 31 members then still leads once in five minutes.
pub const REST: Duration = Duration::from_secs(8);

/// Within this time of a change its snapshot has been certified, and any registration that it calls for has opened.
const LULL_MS: u64 = 15_000;

impl Snapshot {
    /// Whether nothing has changed for a while, and no job, registration, rotation, handoff or upgrade waits for the log's clock.
    /// A job that is held waits for people, and may for a month. One that stands waits for a date.
    pub fn is_idle(&self) -> bool {
        let state = &self.state;
        self.unchanged_ms() >= LULL_MS
            && state.has(Feature::IdleLog)
            && state.jobs().open().iter().all(|job| {
                job.stage == Stage::Standing || job.stage == Stage::Held && state.has(Feature::IdleWhileHeld)
            })
            && matches!(state.draw(), Draw::Made { .. })
            && *state.council().rotation() == Rotation::Resting
            && state.partitions().all(|partition| partition.custodies().count() == 1)
            && state.proposal().is_none_or(|proposal| proposal.due_ms.is_none())
    }

    /// How long the council may rest after this block.
    pub fn rest(&self) -> Duration {
        if self.is_idle() { REST } else { Duration::ZERO }
    }

    pub(crate) fn unchanged_ms(&self) -> u64 {
        self.tip.moment.time_ms.saturating_sub(self.state.changed_ms())
    }
}
