//! Counting nodes so that numbers win a member group nothing.
//!
//! A group can vouch for any number of nodes, all on one machine. So it has a cap on its seats, and wherever nodes are
//! counted, a group's count only as far as they could be seated.

use std::collections::BTreeMap;

use ledgerline_committee::PublicKey;

use crate::{Node, partition_count};

/// The most seats of a committee or a council that one of so many member groups ever gets. It is the least with which two
/// thirds of the groups can fill every seat, or else a single group could stop all draws by staying away.
pub fn group_cap(seats: usize, groups: usize) -> usize {
    seats.div_ceil(groups - groups / 3)
}

/// How many nodes each member group has.
pub(crate) struct Census(BTreeMap<PublicKey, usize>);

impl Census {
    pub fn of<'a>(nodes: impl IntoIterator<Item = &'a Node>) -> Self {
        let mut counts = BTreeMap::new();
        nodes.into_iter().for_each(|node| *counts.entry(node.group).or_default() += 1);
        Self(counts)
    }

    /// Whether they can fill so many seats under a cap.
    pub fn fills(&self, seats: usize, cap: usize) -> bool {
        self.up_to(cap) >= seats
    }

    /// The cap for a draw among them. With under five groups, [`group_cap`] can be over a third of the seats, and then it
    /// applies only if nothing less would fill one committee. No group can bring that about for its own good.
    pub fn cap(&self, seats: usize, groups: usize) -> usize {
        let most = group_cap(seats, groups);
        Some(most.min((seats - 1) / 3)).filter(|&safe| self.fills(seats, safe)).unwrap_or(most)
    }

    /// Those who could be seated on so many committees, or be the reserve of one in ten for those seats.
    pub fn seatable(&self, committees: usize, cap: usize) -> usize {
        self.up_to(room(committees, cap))
    }

    /// The [seatable](Self::seatable), with no group counted for more than its cap's part of what the others bring. Partitions
    /// never merge, so in a network that has shrunk one group's seats could outnumber all the other nodes.
    pub fn dependable(&self, committees: usize, seats: usize, cap: usize) -> usize {
        let all = self.seatable(committees, cap);
        let part = |own: usize| if cap < seats { own.min(((all - own) * cap).div_ceil(seats - cap)) } else { own };
        self.0.values().map(|&count| part(count.min(room(committees, cap)))).sum()
    }

    /// The most partitions that they carry, with at least `reserve` nodes to spare. It is never less than one.
    pub fn partitions(&self, size: usize, cap: usize, reserve: usize) -> usize {
        let is_carried = |&count: &usize| {
            let seatable = self.seatable(count, cap);
            partition_count(seatable, size) >= count && seatable >= count * size + reserve
        };
        (1..=partition_count(self.up_to(usize::MAX), size)).rev().find(is_carried).unwrap_or(1)
    }

    fn up_to(&self, each: usize) -> usize {
        self.0.values().map(|&count| count.min(each)).sum()
    }
}

/// How many of one group's nodes are seatable.
fn room(committees: usize, cap: usize) -> usize {
    (committees * cap * 10).div_ceil(9)
}
