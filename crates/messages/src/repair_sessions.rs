//! What members ask of one another to get batches to those who lack them.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_ledger::{Confirmation, Derivation, Handover, PartitionId, Position, Ranges, Resharing};
use ledgerline_sharing::Digest;

/// A try at making new sharings of some batches. A member of the receiving committee leads it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RepairSession {
    /// Whose batches.
    pub partition: PartitionId,
    /// The tenure of the committee that sends.
    pub from: u64,
    /// The tenure of the committee that receives, which may be the same.
    pub to: u64,
    /// The receivers' last re-sharing that the leader knows of. Nobody joins before it has seen that.
    pub previous: Position,
    /// Which batches.
    pub batches: Ranges,
    /// The name of the sharing that the senders are to send of each. If there are none, it is the current one.
    pub sharings: Vec<Digest>,
    /// What it brings of them.
    pub content: Content,
    /// Whether it is a rescue, and not a transfer.
    pub rescue: bool,
    /// Whether no sender's shares of these batches have been found wrong. Then a rescue calls on t+1 senders, and goes through kings.
    pub is_hopeful: bool,
    /// Which of the leader's lanes it takes. It ends the repair session that had this lane before.
    pub lane: u8,
    /// Tells it from the leader's earlier tries. Its parts' crews follow each other round the committee, from this number on.
    pub nonce: u64,
}

/// What a repair session brings. Batches that are left only in packs take several, one after another in the same lane: a key, and then
/// for each range of drivers its rows, and those sealed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Content {
    /// The batches as they are stored.
    #[default]
    Stored,
    /// A new seal key.
    Key,
    /// Their rows, under seals that will not be kept.
    Rows {
        /// Whether they come out of packs. The repair session then names the sharings of those.
        is_packed: bool,
    },
    /// The stored form of the last rows, under that key.
    Sealed,
}

impl Content {
    /// Otherwise the receivers work it out among themselves.
    pub fn is_sent(self) -> bool {
        matches!(self, Self::Stored | Self::Rows { .. })
    }
}

impl RepairSession {
    /// The most that one leader has under way. That bounds its fellows' memory.
    pub const LANES: usize = 12;
    /// The most parts of one that are under way. With all lanes in use, that is enough to fill the links of 22 members.
    pub const PARTS: usize = 4;
}

/// Repairs on different tracks go side by side, and each has its own leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Track {
    /// Saved batches that fit one part, such as those that a member has just missed.
    Small,
    /// Any other saved batches.
    Large,
    /// Derived batches.
    Derived,
}

impl Track {
    /// In order, so that `track as usize` is an index.
    pub const ALL: [Self; 3] = [Self::Small, Self::Large, Self::Derived];

    /// A leader's lanes for it. Derived batches have to make way in theirs.
    pub fn lanes(self) -> Range<u8> {
        const SMALL: u8 = 3;
        if self == Self::Small { 0..SMALL } else { SMALL..RepairSession::LANES as u8 }
    }
}

/// Asks a fellow whether the caller may lead repair sessions. It answers whether it consents.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// Whose batches.
    pub partition: PartitionId,
    /// The tenure of the committee that both are on.
    pub tenure: u64,
    /// On which track.
    pub track: Track,
    /// Which batches, if they are [small](Track::Small). Only a leader of the same ones is then in the way.
    pub batches: Ranges,
    /// The last re-sharing of such batches that the caller knows of.
    pub previous: Position,
}

/// Asks a member for all the sharings that it has of some batches, each with its batch's number.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Rummage {
    /// Whose batches.
    pub partition: PartitionId,
    /// The tenure of the member's committee.
    pub tenure: u64,
    /// No more than one repair session may carry.
    pub batches: Ranges,
    /// Whether it asks instead for the packs that have them, whose retirement a decree may have dropped.
    pub is_packed: bool,
}

/// Asks a member to take its place in one part of the caller's repair session. It answers whether it is able to.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Join {
    /// The repair session.
    pub repair_session: RepairSession,
    /// Which part. It ends the one that came [`RepairSession::PARTS`] before it.
    pub part: u32,
    /// Whether the place is among the senders.
    pub sending: bool,
}

/// Asks a receiver to keep one result of a part that it has joined. If that makes the load whole, it answers when that is staged.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Adopt {
    /// The repair session.
    pub repair_session: RepairSession,
    /// The part. A receiver keeps one result of it, and only while its worker is that part's.
    pub part: u32,
    /// The name of the result.
    pub name: Digest,
}

/// Asks a receiver to sign for what it has staged.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Countersign {
    /// What is to be signed.
    pub resharing: Resharing,
}

/// Asks a member to write a derived batch to disk, whose sealing the caller has coordinated, and to sign for it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Certify(pub Derivation);

/// Asks a member to read a pack back, and to sign for that.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Confirm(pub Confirmation);

/// Asks a member to read the key table back, and to sign for the objects that it has restored.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Retire(pub ledgerline_ledger::archive::Retirement);

/// Asks a member to sign for an object that it has failed to restore.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Spoil(pub ledgerline_ledger::archive::Spoilage);

/// Asks a member to sign for a step of a handoff.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Approve(pub Handover);
