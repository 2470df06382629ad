//! Drawing committees from the beacon.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::{Digest, Prg};

use crate::Node;

/// Checks the council's threshold signatures, whose cryptography this crate does not name.
pub trait Beacon {
    /// The value of `round`, if `proof` is genuine.
    fn value(&self, round: u64, proof: &[u8]) -> Option<Digest>;

    /// Whether a quorum that has held `key` has signed `digest`.
    fn endorsed(&self, key: [u8; 96], digest: &Digest, endorsement: &[u8; 48]) -> bool;

    /// Whether a term of a lost share fits the point that follows it in `claim`.
    fn fits(&self, claim: &[u8]) -> bool;
}

/// The beacon's value for one round. It proves itself, so anybody may post it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reveal {
    /// The round.
    pub round: u64,
    /// The council's threshold signature on it.
    pub proof: Vec<u8>,
}

/// How many partitions a roster carries: enough to seat nine nodes in ten, and at least one.
pub fn partition_count(nodes: usize, committee_size: usize) -> usize {
    (nodes * 9 / (10 * committee_size)).max(1)
}

/// Shuffles `nodes` into `count` committees of `size`, of which they must be able to fill one. No member group gets more
/// than `cap` seats of a committee. If the nodes are enough for that, each has at most one seat, and a group as few seats of
/// one committee as still lets every seat be filled.
pub fn draw(nodes: &[Node], size: usize, count: usize, cap: usize, seed: Digest) -> Vec<Committee> {
    let mut coins = Prg::new(&Digest::of("draw", &seed).into());
    let order = shuffled(nodes, &mut coins);
    let Some(mut groups) = (1..=cap).find_map(|each| choose(&order, count * size, count * each)) else {
        let (mut tables, all) = (vec![vec![None; size]; count], Vec::from_iter(0..count));
        return refill(&mut tables, &all, nodes, &BTreeSet::new(), |_, _| false, cap, seed);
    };
    shuffle(&mut groups, &mut coins);

    // Dealt round the table group by group, `each * count` nodes of one group put at most `each` in any committee.
    let mut committees = vec![Committee { members: Vec::with_capacity(size) }; count];
    for (turn, node) in groups.iter().flatten().enumerate() {
        committees[turn % count].members.push(node.member());
    }
    committees.iter_mut().for_each(|committee| shuffle(&mut committee.members, &mut coins));
    committees
}

/// Fills the vacant seats of some of `tables`, in the given order, and returns those committees. The other tables show who
/// else has a seat. The `nodes` must be able to fill one committee with at most `cap` of a group.
///
/// A seat goes to a node of the group that has fewest at that table, and among those to one with the fewest seats. Only the
/// cap gets a node more than one seat beyond its share, or a small group would sit everywhere. A seat
/// that was `vacated` still counts, or colluders would leave the committees that they cannot capture and be first in line.
/// A group that a table `spurns` comes last of all.
pub fn refill(
    tables: &mut [Vec<Option<Node>>],
    order: &[usize],
    nodes: &[Node],
    vacated: &BTreeSet<PublicKey>,
    spurns: impl Fn(usize, &PublicKey) -> bool,
    cap: usize,
    seed: Digest,
) -> Vec<Committee> {
    let mut coins = Prg::new(&Digest::of("refill", &seed).into());
    let share = tables.iter().map(Vec::len).sum::<usize>().div_ceil(nodes.len());
    let mut loads = BTreeMap::from_iter(vacated.iter().map(|&id| (id, 1usize)));
    tables.iter().flatten().flatten().for_each(|node| *loads.entry(node.id).or_default() += 1);
    let fill = |&index: &usize| {
        let (table, nodes) = (&mut tables[index], shuffled(nodes, &mut coins));
        while let Some(vacant) = table.iter().position(Option::is_none) {
            let seated = || table.iter().flatten();
            let held = |node: &Node| seated().filter(|other| other.group == node.group).count();
            let merit = |node: &&Node| {
                let load = loads.get(&node.id).copied().unwrap_or(0);
                (spurns(index, &node.group), load > share, held(node), load)
            };
            let free = nodes.iter().filter(|node| held(node) < cap && seated().all(|other| other.id != node.id));
            let chosen = *free.min_by_key(merit).expect("there are nodes enough for a committee");
            *loads.entry(chosen.id).or_default() += 1;
            table[vacant] = Some(chosen);
        }
        Committee { members: table.iter().flatten().map(Node::member).collect() }
    };
    order.iter().map(fill).collect()
}

fn shuffled(nodes: &[Node], coins: &mut Prg) -> Vec<Node> {
    let mut nodes = nodes.to_vec();
    nodes.sort_by_key(|node| node.id);
    shuffle(&mut nodes, coins);
    nodes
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
