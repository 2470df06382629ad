//! Showing that others can reach a node.
//!
//! A node follows the log and answers musters over links that it opens itself, which works behind a router that lets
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
    /// How long the signatures count. A node renews them beforehand, so that a muster need not wait for any dialling.
    pub const LIFE_MS: u64 = 600_000;

    pub(crate) fn verify(&self, network: &Network, roster: &Roster, node: &Node, now: Moment) -> Result<(), Rejection> {
        let digest = Dialled { node: node.id, address: node.contact.address, made_ms: self.made_ms }.digest(network);
        let is_genuine = |(signer, signature): (&PublicKey, _)| {
            let is_known = roster.node(signer).is_some() || network.is_founder(signer);
            is_known && *signer != node.id && signer.signed(&digest, signature)
        };
        let is_recent = now.time_ms.abs_diff(self.made_ms) <= Self::LIFE_MS;
        let counts = is_recent && self.signatures.len() == Self::SIGNERS && self.signatures.iter().all(is_genuine);
        counts.then_some(()).ok_or(Rejection::Unreached)
    }
}
