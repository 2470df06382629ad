//! All that a node can be told or asked, by another node or by a client.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_committee::message::Envelope;
use ledgerline_committee::pouch::Pouch;
use ledgerline_committee::{Class, PublicKey, Signature, Slowness, Verdict};
use ledgerline_council::{CertifiedBlock, Letter};
use ledgerline_ledger::{
    CertifiedSnapshot, DatedSignature, Decree, Entry, Era, History, Item, PartitionId, Position, Proved, Ranges,
    Record, Signed, Snapshot, Tip, Trail,
};
use ledgerline_net::{CallError, Endpoint, Peer};
use ledgerline_sharing::Digest;

use crate::addresses::{DialBack, Knock, Locate, Notice};
use crate::amending::{Amend, Gaps, Glean, Remains, StandIns};
use crate::directory::FetchDirectory;
use crate::fragments::{AskOwner, AskRecount, AskTally, Lacking, Tally};
use crate::repair_sessions::{Adopt, Approve, Certify, Claim, Confirm, Countersign, Join, Retire, Rummage, Spoil};
use crate::rounds::{News, Order, Ready, Vote, Watch};
use crate::saving::{
    AwaitSaved, Fate, FetchPapers, Inquire, Introduce, Offer, Papers, Recall, RecallArchived, Recalled, Recollection,
};
use crate::testimony::{Testify, Testimony};

/// What is sent without waiting for an answer. It may be lost.
#[derive(BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "messages are decoded and used one at a time")]
pub enum Message {
    /// An entry on its way to the council.
    Post(Entry),
    /// The sender has just started.
    Hello,
    /// From one worker to another.
    Task(Envelope),
    /// Within a job's home.
    Vote(Vote),
    /// From a job's home to a partition.
    Order(Order),
    /// The sender has a batch on disk.
    Signed(BatchSignature),
    /// From one worker to another, with shares that leave their committee.
    Pouch(Pouch),
    /// The sender is in this era, and the receiver may still follow the council that was replaced. No frame need hold the state.
    Decreed(Era),
    /// The sender's links to more than t of a committee lag by so many milliseconds in each class, so it may be late.
    Lagging([u32; Class::ALL.len()]),
    /// From a partition to a job's home.
    Ready(Ready),
    /// The bytes a second that the sender can send have changed.
    Rate(u64),
    /// Within a committee that is testing a large upload.
    Passed(Passed),
    /// How the sender has lately kept others waiting.
    Slowness(Slowness),
}

/// How much of a large upload the sender knows to be valid.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Passed {
    /// Whose pool it is in.
    pub partition: PartitionId,
    /// The digest of its papers.
    pub upload: Digest,
    /// So many of its first stretches.
    pub stretches: u32,
}

/// A member's signature on a batch, for whichever member puts that in the log.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchSignature {
    /// Whose batch it is.
    pub partition: PartitionId,
    /// The batch's digest.
    pub batch: Digest,
    /// On that digest.
    pub signature: DatedSignature,
}

/// A request, and the type of its answer.
pub trait Call: Into<Request> {
    /// What comes back.
    type Reply: BorshSerialize + BorshDeserialize;
}

macro_rules! calls {
    ($($call:ident => $reply:ty,)*) => {
        /// Every kind of [`Call`].
        #[derive(Debug, BorshSerialize, BorshDeserialize)]
        #[allow(missing_docs, clippy::large_enum_variant, reason = "requests are decoded and used one at a time")]
        pub enum Request {
            $($call($call),)*
        }

        $(impl From<$call> for Request {
            fn from(call: $call) -> Self {
                Self::$call(call)
            }
        }

        impl Call for $call {
            type Reply = $reply;
        })*
    };
}

calls! {
    Follow => Update,
    Records => Vec<Proved>,
    Probe => Health,
    Mark => Option<Trail>,
    Watch => News,
    Judge => Option<ledgerline_ledger::Oath>,
    Exhibit => Vec<u8>,
    Bequeath => Option<Vec<u8>>,
    Introduce => bool,
    Offer => Fate,
    Inquire => Fate,
    Recall => Option<Recalled>,
    FetchPapers => Option<Vec<Vec<Papers>>>,
    Join => bool,
    Adopt => bool,
    Countersign => Option<Signature>,
    Approve => Option<Signature>,
    Rummage => Vec<(u64, Digest)>,
    Testify => Option<Testimony>,
    Inventory => Stocked,
    DialBack => Result<Signature, Option<std::net::IpAddr>>,
    Secured => bool,
    Summon => Option<Signature>,
    Piece => Option<Vec<u8>>,
    Unproved => Option<Record>,
    Gaps => Option<Ranges>,
    StandIns => Option<Vec<(u64, Record)>>,
    Amend => Option<Signature>,
    AwaitSaved => Option<Secured>,
    Certify => Option<Signature>,
    Claim => bool,
    Confirm => Option<Signature>,
    Locate => Vec<Signed<Notice>>,
    Knock => Option<bool>,
    Glean => Option<Remains>,
    Collect => Option<Letter>,
    FetchDirectory => Option<Vec<u8>>,
    AskOwner => Vec<u8>,
    AskTally => Option<Tally>,
    AskRecount => Option<ledgerline_ledger::DatedSignature>,
    AskStore => Option<bool>,
    AskFailing => bool,
    Lacking => (),
    RecallArchived => Option<(Signature, Recollection)>,
    Retire => Option<Signature>,
    Spoil => Option<Signature>,
}

/// Asks for the log beyond a height. If there is none yet, the node waits up to [`Follow::WAIT`] for some.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Follow {
    /// The caller's tip.
    pub after: u64,
    /// The era of that tip. A node of a later one answers with a snapshot, whatever the heights.
    pub era: Era,
    /// The caller wants the present state, at once and by the shortest way, and does not care what led to it.
    pub starting: bool,
}

impl Follow {
    /// Two of the council's heartbeats.
    pub const WAIT: Duration = Duration::from_secs(2);

    /// From a caller that knows nothing, and wants the present state.
    pub const AFRESH: Self = Self { after: 0, era: Era(0), starting: true };

    /// From a caller that has some state.
    pub fn beyond(known: &Snapshot, starting: bool) -> Self {
        Self { after: known.tip.height, era: known.state.era(), starting }
    }
}

/// Asks whether a node is in an era, and has the log on disk up to a position. It waits up to [`Follow::WAIT`] to get there.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Secured {
    pub era: Era,
    pub position: Position,
}

/// Asks a node for its [`Pledge`](ledgerline_ledger::Pledge) to a decree.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Summon {
    /// The decree.
    pub decree: Decree,
    /// A majority of the member groups', without which anybody could stop a node.
    pub signatures: BTreeMap<PublicKey, Signature>,
}

/// A stretch of the log. None of it is to be believed before a replica has verified it.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Update {
    /// The height that the node says it has reached.
    pub height: u64,
    /// Stands in for the blocks up to its own.
    pub snapshot: Option<CertifiedSnapshot>,
    /// If that is long, it is sent without its bytes, and these are the hashes of their [`Piece`]s.
    pub pieces: Vec<Digest>,
    /// Consecutive blocks.
    pub blocks: Vec<CertifiedBlock>,
}

/// Asks for a piece of a snapshot that the node has lately offered, by its hash.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Piece(pub Digest);

/// Asks for consecutive records of a history. The node gives as many as it likes, which may be none.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Records {
    /// Which history.
    pub history: History,
    /// The index of the first record.
    pub from: u64,
    /// The most that are wanted.
    pub limit: u32,
    /// The history's length in the caller's state, against which they are to be proved.
    pub of: u64,
}

/// Asks for one record without its proof, which a node whose book has a hole cannot make.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Unproved {
    /// Which history.
    pub history: History,
    /// The record's index.
    pub index: u64,
}

/// Asks a member of the council to put a mark in the log. It answers with a trail to the item that it has offered.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Mark(pub Digest);

/// Asks a juror to check evidence that is too long for the log, and to sign its [`ledgerline_ledger::Finding`].
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Judge(pub Arc<Verdict>);

/// The evidence holds a liar's shares, which do not print.
impl fmt::Debug for Judge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Judge").finish_non_exhaustive()
    }
}

/// Asks a juror for part of the evidence that it signed for. Only the last part is short.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Exhibit {
    /// The hash in the jury's finding.
    pub evidence: Digest,
    /// Counts from zero.
    pub part: u32,
}

impl Exhibit {
    /// The bytes in a part, which a node must be willing to hold for a stranger.
    pub const PART: usize = 256 << 10;
}

/// A sitting council member gives a nominee its part of the key, and asks for an acknowledgement.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Bequeath {
    /// The term that is to sit.
    pub term: u32,
    /// For this nominee's eyes only.
    pub letter: Letter,
}

/// A nominee that cannot be dialled asks a sitting member for its letter, or brings the acknowledgement.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Collect {
    /// The term that is to sit.
    pub term: u32,
    /// A call that has this gets no letter.
    pub acknowledgement: Option<Vec<u8>>,
}

/// Asks how a node is doing.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Probe;

/// A node's own account of itself. It proves nothing.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Health {
    /// Its last block.
    pub tip: Tip,
    /// Its state's era.
    pub era: Era,
    /// Its state's position.
    pub position: Position,
    /// Whether it has a seat on the council and does not vote yet.
    pub rejoining: bool,
    /// Whether it has taken a seat there since it started, and knows that its disk is not old.
    pub has_bearings: bool,
    /// Whether it has any old volume of the public history.
    pub keeps_volumes: bool,
    /// Whether its disk has anything of a seat on a committee.
    pub keeps_shares: bool,
    /// Whether it may have any of the archive's fragments.
    pub keeps_fragments: bool,
    /// Whether its disk has anything of a term on the council.
    pub keeps_council_key: bool,
    /// Whether it has failed to write the last batch that it tried to.
    pub fails_to_write: bool,
    /// Bytes that it has sent since it started, the council's own links aside.
    pub sent: u64,
    /// Bytes that it has received, likewise.
    pub received: u64,
    /// By how many milliseconds its links lag to more than t of some committee that it works with.
    pub lag_ms: u32,
    /// How many parts of repair sessions have reached its present seats.
    pub parts: u64,
    /// The bytes a second that it has last said it can send.
    pub rate: Option<u64>,
    /// Whether the next block is overdue by its own clock. It does no committee's work meanwhile.
    pub is_adrift: bool,
}

/// Asks a member what it has in stock for a partition.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Inventory(pub PartitionId);

/// Asks a member whether it has any of a partition's shares. It has no answer while its store is not open.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct AskStore(pub PartitionId);

/// Asks a member whether some of a partition's batches that it is said to lack are only unavailable, since its disk gives errors.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct AskFailing(pub PartitionId);

/// The randomness that a member says it has made ahead of time.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Stocked {
    /// For comparisons.
    pub masks: u64,
}

/// Why a call brought no answer.
#[derive(Debug, thiserror::Error)]
pub enum NoReply {
    /// The link failed.
    #[error(transparent)]
    Link(#[from] CallError),
    /// The node took too long.
    #[error("the node did not answer in time")]
    Late,
    /// The node sent something else.
    #[error("the node's answer is malformed")]
    Malformed,
}

/// Encodes anything for the wire or the disk.
pub fn encode(value: &impl BorshSerialize) -> Bytes {
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or_default());
    value.serialize(&mut bytes).expect("a vector accepts every write");
    bytes.into()
}

/// Whether whatever bytes a block holds are an entry that would switch the rules.
pub fn is_upgrade(entry: &[u8]) -> bool {
    matches!(borsh::from_slice(entry), Ok(Item::Entry(entry)) if entry.is_upgrade())
}

/// The [weight](Item::weight) of whatever bytes a block holds.
pub fn weight(entry: &[u8]) -> usize {
    borsh::from_slice::<Item>(entry).map_or(1, |item| item.weight())
}

/// Makes a call, and waits for its answer for as long as `patience`.
pub async fn call<C: Call>(endpoint: &Endpoint, peer: Peer, call: C, patience: Duration) -> Result<C::Reply, NoReply> {
    tokio::time::timeout(patience, call_as(endpoint, peer, Class::Control, call)).await.map_err(|_| NoReply::Late)?
}

/// Makes one of any class, and waits for as long as the link lives. A long answer must not be of the control class, which nothing overtakes.
pub async fn call_as<C: Call>(endpoint: &Endpoint, peer: Peer, class: Class, call: C) -> Result<C::Reply, NoReply> {
    borsh::from_slice(&endpoint.call_as(peer, class, encode(&call.into())).await?).map_err(|_| NoReply::Malformed)
}
