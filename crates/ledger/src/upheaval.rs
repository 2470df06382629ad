//! Which events end which derived batches. Every kind meets every event here, so that neither can be added without deciding.
//!
//! Beyond these, a generation of the [summary](crate::summary) or of the key table only gives way to a later one, or goes when too
//! few hold it or an erasure can wait for it no longer. Its own rules say when.

use crate::{Derived, Feature, Kind, Partition, Ranges, Rules, Summary};

/// A change to what derived batches were made from, or for. Some come with the rules under which they happen.
#[derive(Clone, Copy)]
pub(crate) enum Upheaval<'a> {
    /// Saved batches have been given up, and their row groups emptied.
    Loss(Rules),
    /// The boundary has moved on, and the row groups before it have been emptied.
    Retirement(Rules),
    /// It has moved back.
    Reinstatement(Rules),
    /// A row group's pack takes the place of its sources.
    Packing(Rules, u32),
    /// An object differs from the packs of these saved batches.
    Spoilage(&'a Ranges),
    /// The groups have said anew how many rows stay indexed, and nothing is archived. Too few hold these saved batches.
    Reindexing(&'a Ranges),
    /// The partition is halved.
    Split,
    /// No job has read a kind for a week.
    Disuse(Kind),
    /// The switch to rules 5. Until then only a split or disuse ended figures.
    Mending,
}

impl Partition {
    /// Drops the derived batches that an event ends.
    pub(crate) fn undergo(&mut self, event: Upheaval) {
        let held = self.custodies().flat_map(|custody| Vec::from_iter(custody.derived.held_by(|_| true).iter()));
        let confirmed = self.packing.confirmed_ms.keys().map(|&group| Derived::pack(group));
        let all = held.filter_map(Derived::numbered).chain(confirmed);
        let ended = Ranges::from_iter(all.filter(|&batch| self.ends(event, batch)).map(Derived::number));
        self.retain_derived(|batch| !ended.contains(batch.number()));
        let lost = self.lost.clone();
        self.drop_summaries(|summary| event.ends_generation(summary, &lost));
    }

    fn ends(&self, event: Upheaval, Derived { kind, index: group }: Derived) -> bool {
        use Upheaval::{Disuse, Loss, Mending, Packing, Reindexing, Reinstatement, Retirement, Split, Spoilage};
        let is_emptied = || self.row_groups[group].is_empty();
        match kind {
            Kind::Columns(_) => match event {
                Loss(_) | Retirement(_) => is_emptied(),
                Packing(_, packed) => packed == group,
                Disuse(unread) => unread == kind,
                Split => true,
                Reinstatement(_) | Spoilage(_) | Reindexing(_) | Mending => false,
            },
            // These also count their drivers' earlier uploads, but none that was retired when they were made. A job passes over
            // the figures of a driver with an upload that is lost, packed or retired, so only one that comes back could mislead it.
            Kind::Figures(_) => match event {
                Loss(rules) | Retirement(rules) | Reinstatement(rules) | Packing(rules, _)
                    if !rules.has(Feature::MortalFigures) =>
                {
                    false
                }
                Loss(_) | Retirement(_) => is_emptied(),
                Packing(_, packed) => packed == group,
                Disuse(unread) => unread == kind,
                Reinstatement(_) | Split => true,
                Mending => {
                    let is_packed = self.retired.sources(Derived::pack(group).number()).is_some();
                    is_emptied() || is_packed || self.reinstatements() > 0
                }
                Spoilage(_) | Reindexing(_) => false,
            },
            // One that has taken its sources' place is held under their numbers from then on, and is not among these.
            Kind::Pack => match event {
                Loss(_) | Retirement(_) => is_emptied(),
                Packing(_, packed) => packed == group,
                Spoilage(doubted) => self.row_groups[group].meets(doubted),
                Reindexing(scarce) => !self.row_groups[group].meets(scarce),
                Split => true,
                Reinstatement(_) | Disuse(_) | Mending => false,
            },
            // Its keys are all that opens the archive, and both halves of a split need them.
            Kind::Table => match event {
                Loss(_) | Retirement(_) | Reinstatement(_) | Packing(..) | Spoilage(_) | Reindexing(_) | Split
                | Disuse(_) | Mending => false,
            },
            // A page goes with its generation.
            Kind::Summary => false,
        }
    }
}

impl Upheaval<'_> {
    /// A summary counts the same uploads wherever they are kept.
    fn ends_generation(self, summary: &Summary, lost: &Ranges) -> bool {
        match self {
            Self::Loss(_) => summary.batches.meets(lost),
            Self::Disuse(unread) => unread == Kind::Summary,
            Self::Split => true,
            Self::Retirement(_)
            | Self::Reinstatement(_)
            | Self::Packing(..)
            | Self::Spoilage(_)
            | Self::Reindexing(_)
            | Self::Mending => false,
        }
    }
}
