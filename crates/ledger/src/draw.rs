//! Drawing committees from the beacon.
//!
//! The log first fixes the roster and names a round of the beacon that has not begun. That round has one value, which
//! nobody knows until a quorum of the council has reached it, so neither a joining node nor a leader can steer the draw.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::{Digest, Prg};

use crate::{Moment, Node, Position};

/// How far ahead the named round lies. The next leader may already know the value of the round after this one.
const LEAD: u64 = 2;

/// After this many rounds without a [`Reveal`], the value is taken for lost, as when the whole council has restarted.
const PATIENCE: u64 = 16;

/// Checks the council's threshold beacon, whose cryptography this crate does not name.
pub trait Beacon {
    /// The value of `round`, if `proof` is genuine.
    fn value(&self, round: u64, proof: &[u8]) -> Option<Digest>;
}

/// The beacon's value for one round. It proves itself, so anybody may post it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reveal {
    /// The round.
    pub round: u64,
    /// The council's threshold signature on it.
    pub proof: Vec<u8>,
}

/// Where the draw stands.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Draw {
    /// The founding nodes have not all joined.
    #[default]
    Gathering,
    /// The roster is fixed, and the beacon is awaited.
    Due {
        /// Nodes that joined later take no part.
        roster: Position,
        /// The named round.
        round: u64,
    },
    /// Committees were drawn. These are the inputs from which anybody can draw them again.
    Made {
        /// Nodes that joined later took no part.
        roster: Position,
        /// The beacon's value.
        seed: Digest,
    },
}

impl Draw {
    pub(crate) fn due(roster: Position, now: Moment) -> Self {
        Self::Due { roster, round: now.round + LEAD }
    }

    /// The round whose value a block of round `now` may reveal, if a draw is due.
    pub fn awaited_round(&self, now: u64) -> Option<u64> {
        let Self::Due { round, .. } = *self else { return None };
        Some(round + now.saturating_sub(round) / PATIENCE * PATIENCE)
    }
}

/// How many partitions a roster carries: enough to seat nine nodes in ten, and at least one.
pub fn partition_count(nodes: usize, committee_size: usize) -> usize {
    (nodes * 9 / (10 * committee_size)).max(1)
}

/// Shuffles `nodes`, of which there must be at least `size`, into committees of `size`. A node has at most one seat, and
/// a member group as few seats of one committee as still lets every seat be filled.
pub fn draw(nodes: &[Node], size: usize, seed: Digest) -> Vec<Committee> {
    let count = partition_count(nodes.len(), size);
    let mut coins = Prg::new(&Digest::of("draw", &seed).into());
    let mut nodes = nodes.to_vec();
    nodes.sort_by_key(|node| node.id);
    shuffle(&mut nodes, &mut coins);

    let mut groups = (1..=size).find_map(|cap| choose(&nodes, count * size, count * cap)).unwrap_or_default();
    shuffle(&mut groups, &mut coins);

    // Dealt round the table group by group, `cap * count` nodes of one group put at most `cap` in any committee.
    let mut committees = vec![Committee { members: Vec::with_capacity(size) }; count];
    for (turn, node) in groups.iter().flatten().enumerate() {
        committees[turn % count].members.push(node.member());
    }
    committees.iter_mut().for_each(|committee| shuffle(&mut committee.members, &mut coins));
    committees
}

/// The first `seats` nodes, by group, passing over those whose group already has `quota`. `None` if that leaves too few.
fn choose(nodes: &[Node], seats: usize, quota: usize) -> Option<Vec<Vec<Node>>> {
    let mut groups = BTreeMap::<PublicKey, Vec<Node>>::new();
    let mut chosen = 0;
    for node in nodes {
        let group = groups.entry(node.group).or_default();
        if chosen < seats && group.len() < quota {
            group.push(*node);
            chosen += 1;
        }
    }
    (chosen == seats).then(|| groups.into_values().collect())
}

fn shuffle<T>(items: &mut [T], coins: &mut Prg) {
    for last in (1..items.len()).rev() {
        items.swap(last, coins.below(last as u64 + 1) as usize);
    }
}
