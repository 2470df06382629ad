//! What a browser needs of the state. It cannot replay the log, so each checkpoint also covers this summary.
//!
//! `web/src/pool/bulletin.ts` decodes it, and `web/vectors.json` holds the two together. So it is made of plain numbers
//! and keys, and the rest of the state may change its form freely.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::Digest;

use crate::{CertifiedSnapshot, Checkpoint, Partition, Roster, Snapshot, Span};

/// A summary of one [`Snapshot`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Bulletin {
    pub time_ms: u64,
    pub position: u64,
    pub epoch: u64,
    pub nodes: u32,
    pub absent: u32,
    pub open_jobs: u32,
    /// See [`crate::State::marked`].
    pub marked: Digest,
    pub partitions: Vec<Sitting>,
    /// Each node that has been named, with its offence and the verdict's position.
    pub verdicts: Vec<(PublicKey, String, u64)>,
    /// The cities that have been added to the charter's, in the order of their places.
    pub cities: Vec<String>,
}

/// A partition, and the committee that saves its uploads.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Sitting {
    pub id: u32,
    pub range: Span,
    pub committee: Committee,
    /// By seat: whether the member is present, and holds every batch.
    pub holds: Vec<bool>,
    pub handoffs: u64,
    pub handing_over: bool,
    pub uploads: u64,
    pub rows: u64,
}

impl Bulletin {
    /// Sums a snapshot up.
    pub fn of(Snapshot { tip, state }: &Snapshot) -> Self {
        let roster = state.roster();
        Self {
            time_ms: tip.moment.unix_ms(),
            position: state.position().0,
            epoch: state.epoch(),
            nodes: roster.nodes().len() as u32,
            absent: roster.nodes().filter(|node| roster.is_absent(&node.id)).count() as u32,
            open_jobs: state.jobs().open().len() as u32,
            marked: state.marked(),
            partitions: state.partitions().map(|partition| Sitting::of(partition, roster)).collect(),
            verdicts: state.verdicts().iter().map(|it| (it.node, it.offence.to_string(), it.position.0)).collect(),
            cities: state.cities().added(state.position()).collect(),
        }
    }

    /// What a checkpoint covers.
    pub fn digest(&self) -> Digest {
        Digest::of("bulletin", self)
    }
}

impl Sitting {
    fn of(partition: &Partition, roster: &Roster) -> Self {
        let (holders, members) = (partition.holders(), partition.committee.members.iter().enumerate());
        Self {
            id: partition.id.0,
            range: partition.range,
            committee: partition.committee.clone(),
            holds: members.map(|(seat, member)| holders.contains(seat) && !roster.is_absent(&member.id)).collect(),
            handoffs: partition.handoffs,
            handing_over: partition.custodies().count() > 1,
            uploads: partition.extent.uploads,
            rows: partition.extent.rows,
        }
    }
}

/// A bulletin, with all that it takes to check the council's endorsement of its [`crate::Checkpoint`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct CertifiedBulletin {
    pub height: u64,
    pub state: Digest,
    pub endorsement: [u8; 48],
    pub bulletin: Bulletin,
}

impl CertifiedBulletin {
    /// That of a verified snapshot, unless it is the state that a decree starts from, which no council has endorsed.
    pub fn of(certified: &CertifiedSnapshot) -> Option<Self> {
        let (endorsement, bulletin) =
            (certified.endorsement?[0], Bulletin::of(&borsh::from_slice(&certified.bytes).ok()?));
        Some(Self { height: certified.height, state: certified.state(), endorsement, bulletin })
    }

    /// What the council has signed.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint::new(self.height, self.bulletin.digest(), self.state)
    }
}
