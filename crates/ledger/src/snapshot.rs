//! Certified snapshots, from which nodes and clients start without replaying the log.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{PublicKey, Signature};
use ledgerline_sharing::Digest;

use crate::{Moment, Network, State, Statement};

/// How often a changing state is certified. A client that starts now replays about this much of the log.
const BUSY_PERIOD_MS: u64 = 4_000;

/// How often an unchanging state is certified, which bounds the empty blocks that follow a snapshot.
const IDLE_PERIOD_MS: u64 = 60_000;

/// The last block that has been applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    /// The first block has height 1.
    pub height: u64,
    /// When it was made.
    pub moment: Moment,
}

/// The state after some block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Snapshot {
    /// The block.
    pub tip: Tip,
    /// The state.
    pub state: State,
}

impl Snapshot {
    /// Whether the council endorses this snapshot, given the block before it. The rule reads only the log, so all
    /// members pick the same blocks.
    pub fn is_due(&self, previous: Tip) -> bool {
        let (before, now) = (previous.moment.time_ms, self.tip.moment.time_ms);
        let begins = |period| now / period > before / period;
        let changed = self.state.changed_ms() / BUSY_PERIOD_MS >= before / BUSY_PERIOD_MS;
        begins(IDLE_PERIOD_MS) || (begins(BUSY_PERIOD_MS) && changed)
    }

    /// The snapshot as it travels, still without endorsements.
    pub fn encode(&self) -> CertifiedSnapshot {
        let bytes = borsh::to_vec(self).expect("a vector accepts every write");
        CertifiedSnapshot { height: self.tip.height, bytes, endorsements: BTreeMap::new() }
    }
}

/// What a council member signs for a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The snapshot's block.
    pub height: u64,
    /// The hash of its bytes.
    pub snapshot: Digest,
}

impl Statement for Checkpoint {
    const DOMAIN: &'static str = "checkpoint";
}

/// A snapshot's bytes, with council members' signatures on its [`Checkpoint`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSnapshot {
    /// The snapshot's block.
    pub height: u64,
    /// The encoded [`Snapshot`]. It is decoded only once it is known to be genuine.
    pub bytes: Vec<u8>,
    /// By council member.
    pub endorsements: BTreeMap<PublicKey, Signature>,
}

/// Why a snapshot is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// Too few endorsements, or a bad one.
    #[error("the council has not endorsed this snapshot")]
    NotEndorsed,
    /// Genuine, but in another format.
    #[error("this version of the program cannot read the snapshot")]
    Unreadable,
}

impl CertifiedSnapshot {
    /// What its endorsers sign.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { height: self.height, snapshot: Digest::of("snapshot", &self.bytes) }
    }

    /// The snapshot, if enough of the council endorsed it for one endorser to be honest.
    pub fn verify(&self, network: &Network) -> Result<Snapshot, SnapshotError> {
        let digest = self.checkpoint().digest(network);
        let genuine = |(member, signature)| network.in_council(member) && member.signed(&digest, signature);
        if self.endorsements.len() < network.endorsements_needed() || !self.endorsements.iter().all(genuine) {
            return Err(SnapshotError::NotEndorsed);
        }
        borsh::from_slice(&self.bytes).map_err(|_| SnapshotError::Unreadable)
    }
}
