//! Whom to call next, when any one node will do.

use std::collections::{HashMap, HashSet};

use ledgerline_ledger::Roster;
use ledgerline_net::Peer;

use super::shuffled;

/// Lets the member groups take turns, since a group can list any number of nodes that never answer.
#[derive(Default)]
pub(crate) struct Turns {
    round: u64,
    /// The round in which each candidate was last picked, or else 0.
    picked: HashMap<Peer, u64>,
}

impl Turns {
    /// One candidate of each group, in a random order, with all that the roster does not list. A group's is the one that has
    /// waited longest, so none is left out for good, and at first those that are present.
    pub fn round(&mut self, roster: &Roster, candidates: Vec<Peer>) -> Vec<Peer> {
        let mut addresses = HashMap::<_, usize>::new();
        candidates.iter().for_each(|peer| *addresses.entry(peer.key).or_default() += 1);
        // A node that has given notice of a move still waits for its group's turn. A hint is a second address, and does not.
        let listed = |peer: &Peer| {
            roster.node(&peer.key).filter(|node| node.contact.address == peer.address || addresses[&peer.key] == 1)
        };
        let mut peers = shuffled(candidates);
        self.picked = peers.iter().map(|peer| (*peer, self.picked.get(peer).copied().unwrap_or(0))).collect();
        peers.sort_by_cached_key(|peer| (self.picked[peer], roster.is_absent(&peer.key)));

        let mut groups = HashSet::new();
        peers.retain(|peer| listed(peer).is_none_or(|node| groups.insert(node.group)));
        self.round += 1;
        self.picked.extend(peers.iter().map(|peer| (*peer, self.round)));
        // The largest group would nearly always be first.
        shuffled(peers)
    }
}
