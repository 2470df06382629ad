//! Who sends its total to whom.
//!
//! With a few partitions, all send to the home. With more, the home would need a link to nearly every node and take in
//! all of their dealings, so about the square root of them each add up a share of the rest first.

use borsh::BorshSerialize;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Partition, PartitionId, Span, State, Version};
use ledgerline_sharing::Digest;

/// Up to so many partitions, a second level costs more in round trips than it saves.
const FLAT: usize = 8;

/// The partitions that have rows in a job's version, as of one state of the log.
#[derive(Clone, PartialEq, BorshSerialize)]
pub(super) struct Tree {
    home: PartitionId,
    /// Each with the drivers that it covers. The first few send to the home.
    partitions: Vec<(PartitionId, Span)>,
}

pub(super) fn has_rows(partition: &Partition, version: Version) -> bool {
    partition.first_saved.is_some_and(|first| first <= version.position)
}

/// The members of the committees to which a node sends totals in running jobs, and if `also_below`, of those that send to it.
pub fn neighbours(state: &State, node: PublicKey, also_below: bool) -> Vec<PublicKey> {
    let mut partitions = Vec::new();
    for (own, _) in state.seats_of(node) {
        for (_, version, home) in state.jobs().under_way() {
            let tree = Tree::new(state, version, home);
            let branches = if own.id == home { tree.branches() } else { Vec::new() };
            partitions.extend(tree.children(own.id).into_iter().chain(branches).filter(|_| also_below));
            partitions.push(tree.parent(own.id));
        }
    }
    let members = partitions.into_iter().flat_map(|id| state.partition(id)).flat_map(|it| &it.committee.members);
    members.map(|member| member.id).filter(|id| *id != node).collect()
}

impl Tree {
    /// Begins after the home, so that the adding up moves round with it, and the home's committee is spared that.
    pub(crate) fn new(state: &State, version: Version, home: PartitionId) -> Self {
        let partitions = state.partitions().filter(|partition| has_rows(partition, version));
        let mut partitions = Vec::from_iter(partitions.map(|partition| (partition.id, partition.range)));
        partitions.sort_by_key(|&(id, _)| (id <= home, id));
        Self { home, partitions }
    }

    /// Tells it from any tree that covers the drivers in another way.
    pub(crate) fn digest(&self) -> Digest {
        Digest::of("tree of partitions", self)
    }

    /// Those that send to the home.
    pub(crate) fn branches(&self) -> Vec<PartitionId> {
        self.partitions[..self.width()].iter().map(|it| it.0).collect()
    }

    /// Those that send to a partition, for it to add to its own total.
    pub(crate) fn children(&self, parent: PartitionId) -> Vec<PartitionId> {
        let Some(index) = self.index(parent).filter(|&index| index < self.width()) else { return Vec::new() };
        self.partitions[index..].iter().step_by(self.width()).skip(1).map(|it| it.0).collect()
    }

    /// The partition whose committee a partition sends to.
    pub(crate) fn parent(&self, child: PartitionId) -> PartitionId {
        let below = self.index(child).filter(|&index| index >= self.width());
        below.map_or(self.home, |index| self.partitions[index % self.width()].0)
    }

    fn index(&self, id: PartitionId) -> Option<usize> {
        self.partitions.iter().position(|it| it.0 == id)
    }

    fn width(&self) -> usize {
        let count = self.partitions.len();
        if count <= FLAT { count } else { count.isqrt() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_partition_reaches_the_home_once_and_no_committee_hears_from_many() {
        for count in [0, 1, 8, 9, 10, 55, 64, 200] {
            let all = Vec::from_iter((0..count).map(PartitionId));
            let tree = Tree {
                home: PartitionId(999),
                partitions: all.iter().map(|&id| (id, Span { first: 0, last: 0 })).collect(),
            };
            let (mut reached, most) = (tree.branches(), FLAT.max(all.len().isqrt() + 1));
            assert!(reached.len() <= most);
            for branch in tree.branches() {
                let children = tree.children(branch);
                assert!(tree.parent(branch) == tree.home && children.len() <= most);
                assert!(children.iter().all(|&child| tree.parent(child) == branch && tree.children(child).is_empty()));
                reached.extend(children);
            }
            reached.sort();
            assert_eq!(reached, all);
        }
    }
}
