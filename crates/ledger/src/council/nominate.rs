//! Choosing the next council from those who answered the roll call.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use super::{Council, Councillor};
use crate::{Draw, Network, Node, Position, State};

/// What ranks the nodes for empty seats: the beacon's value in the committees' latest draw, which nobody could steer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Lot {
    seed: Digest,
    /// Nodes that joined after this position could have chosen their names to suit the seed.
    roster: Position,
    /// The same for the draw that is due.
    next_roster: Option<Position>,
}

impl Lot {
    /// The lot after a block that has led to `state`.
    pub fn after(self, state: &State) -> Self {
        let roster = self.next_roster.unwrap_or(state.position());
        match state.draw() {
            Draw::Due { .. } => Self { next_roster: Some(roster), ..self },
            Draw::Made { seed, .. } if seed != self.seed => Self { seed, roster, next_roster: None },
            _ => self,
        }
    }
}

/// A node's claim to a seat, the best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Claim {
    /// By seniority.
    Survivor(usize),
    /// By lot.
    Newcomer([u8; 32]),
    /// By when it joined, which was after the lot was known.
    Latecomer(Position),
    Retiree,
}

pub(super) struct Nomination<'a> {
    pub council: &'a Council,
    pub network: &'a Network,
    pub state: &'a State,
    pub present: &'a BTreeMap<PublicKey, SocketAddr>,
    /// Whether the senior member comes after the newcomers.
    pub retiring: bool,
}

impl Nomination<'_> {
    /// Whether every sitting member is sure of its seat, so that there is no need to wait for anybody else.
    pub fn changes_nothing(&self) -> bool {
        let mut seats = BTreeMap::<PublicKey, usize>::new();
        !self.retiring
            && self.council.members(self.network).iter().all(|id| {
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
    /// Nodes come in the order of their claims. After all others come those whose group has its cap, then the benched,
    /// and last the nodes that are named, leaving or absent.
    pub fn choose(&self) -> Option<Vec<Councillor>> {
        let (size, sitting) = (self.network.council_size(), self.council.members(self.network));
        let nodes = self.present.keys().filter_map(|id| self.state.roster().node(id));
        let mut candidates: Vec<_> =
            nodes.map(|node| (node, self.blemishes(node), self.claim(&sitting, node))).collect();
        let mut seats = BTreeMap::<PublicKey, usize>::new();
        let mut next = || {
            let excess = |node: &Node| (seats.get(&node.group).unwrap_or(&0) + 1).saturating_sub(self.cap());
            let order = |&index: &usize| {
                let (node, blemishes, claim) = candidates[index];
                (blemishes, excess(node), claim)
            };
            let (node, _, claim) = candidates.swap_remove((0..candidates.len()).min_by_key(order)?);
            *seats.entry(node.group).or_default() += 1;
            Some((claim, Councillor { id: node.id, address: self.present[&node.id] }))
        };
        let mut chosen: Vec<_> = (0..size).map(|_| next()).collect::<Option<_>>()?;
        chosen.sort_by_key(|(claim, _)| *claim);
        Some(chosen.into_iter().map(|(_, councillor)| councillor).collect())
    }

    /// The most seats that a member group need have.
    fn cap(&self) -> usize {
        self.network.council_size().div_ceil(self.state.roster().groups().members(self.network).len())
    }

    fn blemishes(&self, node: &Node) -> (bool, bool) {
        (!self.state.roster().is_candidate(&node.id), self.council.benched.contains(&node.id))
    }

    fn claim(&self, sitting: &[PublicKey], node: &Node) -> Claim {
        let lot = self.council.lot;
        match sitting.iter().position(|id| *id == node.id) {
            Some(0) if self.retiring => Claim::Retiree,
            Some(seniority) => Claim::Survivor(seniority),
            None if node.joined > lot.roster => Claim::Latecomer(node.joined),
            None => Claim::Newcomer(Digest::of("council lot", &(lot.seed, node.id)).0),
        }
    }
}
