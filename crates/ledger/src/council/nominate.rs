//! Choosing the next council from those who answered the roll call.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use super::{Council, Councillor};
use crate::{Network, Node, State};

pub(super) struct Nomination<'a> {
    pub council: &'a Council,
    pub network: &'a Network,
    pub state: &'a State,
    pub present: &'a BTreeMap<PublicKey, SocketAddr>,
}

impl Nomination<'_> {
    /// Whether every sitting member is sure of its seat, so that there is no need to wait for anybody else.
    pub fn changes_nothing(&self) -> bool {
        let mut seats = BTreeMap::<PublicKey, usize>::new();
        self.council.members(self.network).iter().all(|id| {
            let Some(node) = self.state.roster().node(id).filter(|_| self.present.contains_key(id)) else {
                return false;
            };
            let held = seats.entry(node.group).or_default();
            *held += 1;
            *held <= self.cap() && self.blemishes(node) == (false, false)
        })
    }

    /// Fills the seats one by one, if enough nodes are present. The council never shrinks, or delaying honest nodes'
    /// answers would raise the liars' part of it.
    ///
    /// Survivors come first and then newcomers, by lot. After them come those whose group has its cap, then the benched,
    /// and last the nodes that are named, leaving or absent.
    pub fn choose(&self) -> Option<Vec<Councillor>> {
        let size = self.network.council_size();
        let nodes = self.present.keys().filter_map(|id| self.state.roster().node(id));
        let mut candidates: Vec<_> = nodes.map(|node| (node, self.blemishes(node), self.rank(node))).collect();
        let mut seats = BTreeMap::<PublicKey, usize>::new();
        let mut next = || {
            let excess = |node: &Node| (seats.get(&node.group).unwrap_or(&0) + 1).saturating_sub(self.cap());
            let order = |&index: &usize| {
                let (node, blemishes, rank) = candidates[index];
                (blemishes, excess(node), rank)
            };
            let (node, ..) = candidates.swap_remove((0..candidates.len()).min_by_key(order)?);
            *seats.entry(node.group).or_default() += 1;
            Some(Councillor { id: node.id, address: self.present[&node.id] })
        };
        (0..size).map(|_| next()).collect()
    }

    /// The most seats that a member group need have.
    fn cap(&self) -> usize {
        self.network.council_size().div_ceil(self.network.charter().groups.len())
    }

    fn blemishes(&self, node: &Node) -> (bool, bool) {
        (!self.state.roster().is_candidate(&node.id), self.council.benched.contains(&node.id))
    }

    fn rank(&self, node: &Node) -> (bool, bool, [u8; 32]) {
        let sitting = self.council.sitting();
        let (seed, late) = sitting.map_or((self.network.id(), false), |term| (term.seed, node.joined > term.roster));
        (!self.council.has(self.network, &node.id), late, Digest::of("council lot", &(seed, node.id)).0)
    }
}
