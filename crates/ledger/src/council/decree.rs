//! The member groups' way back from a council that has lost its quorum for good, and with it its key.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{PublicKey, Signature};
use ledgerline_sharing::Digest;

use super::{Council, Councillor, LastBlock, Term};
use crate::clock::Timer;
use crate::{Checkpoint, Groups, Network, Resolved, Snapshot, SnapshotError, Statement};

/// A new council with a new key, and the state from which it goes on.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decree {
    /// The state after the highest certified block that could be found.
    pub from: Checkpoint,
    /// The new term. It comes after every term that the state knows of, which orders decrees too.
    pub term: u32,
    /// As many as the charter's founders.
    pub members: Vec<Councillor>,
    /// The key that they made together.
    pub key: [u8; 96],
}

impl Decree {
    /// Names the draft that it was made from, which lacks only the key.
    pub fn draft(&self) -> Digest {
        Digest::of("draft decree", &(self.from, self.term, &self.members))
    }
}

impl Statement for Decree {
    const DOMAIN: &'static str = "decree";
}

/// A decree with member groups' signatures.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Decreed {
    /// What they signed.
    pub decree: Decree,
    /// By member group.
    pub signatures: BTreeMap<PublicKey, Signature>,
    /// Who the groups were by then: the [`Groups::lineage`] of the state that it starts from.
    pub lineage: Vec<Resolved>,
}

impl Decreed {
    /// Checks that a majority of the member groups signed, as its own lineage has them.
    pub(crate) fn verify(&self, network: &Network) -> Result<(), SnapshotError> {
        let groups = Groups::after(network, &self.lineage).ok_or(SnapshotError::NotDecreed)?;
        let (digest, members) = (self.decree.digest(network), groups.members(network));
        let genuine = |(group, signature): (&PublicKey, _)| members.contains(group) && group.signed(&digest, signature);
        let signed = self.signatures.len() >= groups.majority(network) && self.signatures.iter().all(genuine);
        signed.then_some(()).ok_or(SnapshotError::NotDecreed)
    }

    /// Seats the new council. The decree takes the place of one block.
    pub(crate) fn enact(&self, network: &Network, mut snapshot: Snapshot) -> Result<Snapshot, SnapshotError> {
        let Decree { term: number, ref members, .. } = self.decree;
        let distinct: BTreeSet<_> = members.iter().map(|member| member.id).collect();
        if number <= snapshot.state.council().issued || [members.len(), distinct.len()] != [network.council_size(); 2] {
            return Err(SnapshotError::NotDecreed);
        }
        snapshot.tip.height += 1;
        let (digest, time_ms) = (self.decree.digest(network), snapshot.tip.moment.time_ms);
        snapshot.tip.digest = digest;
        let after = LastBlock { height: snapshot.tip.height, time_ms, digest };
        let term = Term { number, members: members.clone(), after, position: snapshot.state.position(), unfit: 0 };
        // The signatures stay out of the state, since two majorities for one decree must give the same.
        let council = Council {
            step: Timer::default(),
            decree: Some(self.decree.clone()),
            ..snapshot.state.council().seating(term)
        };
        snapshot.state.install(council, time_ms);
        Ok(snapshot)
    }
}
