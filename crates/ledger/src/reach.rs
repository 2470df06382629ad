//! Showing that others can reach a node.
//!
//! A node follows the log and answers registrations over links that it opens itself, which works behind a router that lets
//! nothing in. Its fellows and its drivers have to open theirs. So its answer counts only with the word of others who have.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{PublicKey, Signature};

use crate::{Moment, Network, Node, Rejection, Roster, Statement};

/// What a node signs when it has dialled another, and been answered under the right key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dialled {
    /// Whom it reached.
    pub node: PublicKey,
    /// Where.
    pub address: SocketAddr,
    /// When, by the council's clock.
    pub made_ms: u64,
}

impl Statement for Dialled {
    const DOMAIN: &'static str = "dialled";
}

/// Other nodes' signatures on one [`Dialled`], whose node and address are those of the contact that it goes with.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reached {
    /// As they signed it.
    pub made_ms: u64,
    /// By nodes on the roster, or founders.
    pub signatures: BTreeMap<PublicKey, Signature>,
}

impl Reached {
    /// How many must sign. A node chooses whom it asks, so nobody can keep it out by refusing. More would not stop a liar
    /// either, who can answer them and nobody else.
    pub const SIGNERS: usize = 2;
    /// How long the signatures count. A node renews them beforehand, so that a registration need not wait for any dialling.
    pub const LIFE_MS: u64 = 600_000;

    /// Whom a node should ask, of `peers` in random order: so many of those who are present, and half as many of the absent.
    ///
    /// Member groups take turns, or one with many nodes could keep anybody out by refusing. The absent may be back, and after
    /// a registration that nobody answered there are no others.
    pub fn whom_to_ask(roster: &Roster, peers: &[PublicKey], count: usize) -> [Vec<PublicKey>; 2] {
        [(false, count), (true, count / 2)].map(|(absent, count)| {
            // Before the founders have joined, they are all that there is.
            let is_absent = |id: &PublicKey| roster.node(id).is_some() && roster.is_absent(id);
            let (mut turns, mut asked) = (BTreeMap::<_, usize>::new(), Vec::new());
            for id in peers.iter().filter(|id| is_absent(id) == absent) {
                let turn = turns.entry(roster.node(id).map(|node| node.group)).or_default();
                *turn += 1;
                asked.push((*turn, *id));
            }
            asked.sort_by_key(|&(turn, _)| turn);
            asked.into_iter().take(count).map(|(_, id)| id).collect()
        })
    }

    pub(crate) fn verify(&self, network: &Network, roster: &Roster, node: &Node, now: Moment) -> Result<(), Rejection> {
        let digest = Dialled { node: node.id, address: node.contact.address, made_ms: self.made_ms }.digest(network);
        let is_genuine = |(signer, signature): (&PublicKey, _)| {
            let is_known = roster.node(signer).is_some() || network.is_founder(signer);
            is_known && *signer != node.id && crate::verified::is_genuine(signer, &digest, signature)
        };
        let is_recent = now.time_ms.abs_diff(self.made_ms) <= Self::LIFE_MS;
        let counts = is_recent && self.signatures.len() == Self::SIGNERS && self.signatures.iter().all(is_genuine);
        counts.then_some(()).ok_or(Rejection::Unreached)
    }
}
