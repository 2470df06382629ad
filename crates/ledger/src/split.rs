//! Splitting partitions as the roster grows.
//!
//! A split forks a partition at an epoch's draw. Both halves begin as copies of it, with its history, its batch numbers and
//! its committee, whose members each divide their own store. The same draw gives each half a committee of its own, and two
//! ordinary handoffs do the rest. The lower half keeps the partition's name. Packs that stand for retired batches are divided like
//! those, and each half keeps the whole key table. It makes its other derived batches again.

use std::cmp::Reverse;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::upheaval::Upheaval;
use crate::{Extent, Moment, Parameters, Partition, PartitionId, Roster};

/// Partitions never merge. So growth must have lasted this many epochs, and this many grace periods, or nodes that only
/// came to replace others would count beside them.
const LASTING_EPOCHS: u64 = 2;
const LASTING_GRACES: u64 = 4;

/// The partition that a committee held until a split, as it was then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Forebear {
    /// Its name, which the lower half has kept.
    pub partition: PartitionId,
    /// The tenure under which the committee held it. That ended with the split.
    pub tenure: u64,
    /// How many batches it had. The histories of both halves begin with them.
    pub batches: u64,
    /// How many re-sharings the committee had made, likewise.
    pub resharings: u64,
}

/// A spell in which every draw has had the nodes for more partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Spell {
    since_ms: u64,
    /// The most partitions that all of those draws could have carried.
    carried: usize,
}

/// Whether the roster has outgrown the partitions.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Growth(Option<Spell>);

impl Growth {
    /// Takes note of how many partitions a draw's candidates carry. Returns how many more there has lastingly been room for.
    pub fn note(&mut self, parameters: &Parameters, carried: usize, partitions: usize, now: Moment) -> usize {
        let lasting_ms =
            parameters.epoch_ms.saturating_mul(LASTING_EPOCHS).max(parameters.grace_ms.saturating_mul(LASTING_GRACES));
        let fresh = Spell { since_ms: now.time_ms, carried };
        let spell = self.0.filter(|spell| spell.carried > partitions).unwrap_or(fresh);
        self.0 = (carried > partitions).then_some(Spell { carried: carried.min(spell.carried), ..spell });
        let has_lasted = |spell: &Spell| now.time_ms >= spell.since_ms.saturating_add(lasting_ms);
        self.0.filter(has_lasted).map_or(0, |spell| spell.carried - partitions)
    }
}

/// Those of the `count` widest partitions that are in no handoff and could run a job. The rest wait for another epoch.
///
/// So does a committee from before a decree, which may have none of the sharings that the log takes it to hold.
pub(crate) fn ripe(partitions: &[Arc<Partition>], roster: &Roster, count: usize) -> Vec<usize> {
    let mut widest = Vec::from_iter(0..partitions.len());
    widest.sort_by_key(|&index| Reverse(partitions[index].range.width()));
    widest.truncate(count);
    widest.retain(|&index| {
        let partition = &partitions[index];
        let working = partition.holders().among(roster.serving(&partition.committee));
        partition.custodies().count() == 1
            && partition.decreed_after().is_none()
            && working.count() >= partition.committee.quorum()
    });
    widest
}

/// Splits a partition, and returns the index of its upper half.
pub(crate) fn split(partitions: &mut Vec<Arc<Partition>>, index: usize) -> usize {
    let next = partitions.len();
    let upper = Arc::make_mut(&mut partitions[index]).fork(PartitionId(next as u32));
    partitions.push(upper.into());
    next
}

impl Partition {
    /// What its first committee held before, until that committee is released.
    pub fn forebear(&self) -> Option<Forebear> {
        self.custodies().find_map(|custody| custody.forebear)
    }

    /// How many of its first batches the state cannot divide between the halves of its range. It lists no drivers, so after a
    /// split the next committee to take its seat must [say](crate::Handover::lower), and that comes before the next split.
    pub fn uncounted(&self) -> u64 {
        self.extent.batches - self.lower.batches
    }

    /// Becomes its own lower half, and returns the upper. The tenure is new, so nothing signed for the whole counts for either.
    fn fork(&mut self, id: PartitionId) -> Self {
        let (batches, resharings) = (self.extent.batches, self.resharings.count());
        self.sitting.forebear = Some(Forebear { partition: self.id, tenure: self.tenure, batches, resharings });
        self.sitting.tenure = self.succession.next_tenure();
        self.undergo(Upheaval::Split);
        let ((low, high), lower) = (self.range.halves(), Extent { batches, ..std::mem::take(&mut self.lower) });
        let upper = Extent { batches, ..self.extent.each(lower, u64::saturating_sub) };
        (self.range, self.extent) = (low, lower);
        self.packing.rows /= 2;
        self.sizes.halve();
        let [below, above] = self.retiring.halves();
        self.retiring = below;
        Self { id, range: high, extent: upper, retiring: above, ..self.clone() }
    }
}
