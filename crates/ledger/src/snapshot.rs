//! Certified snapshots, from which nodes and clients start without replaying the log.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::{Bulletin, Decreed, Era, Moment, Network, PartitionId, State, Statement};

/// How often a changing state is certified. A client that starts now replays about this much of the log.
const BUSY_PERIOD_MS: u64 = 4_000;

/// How often an unchanging state is certified, which bounds the empty blocks that follow a snapshot.
const UNCHANGED_PERIOD_MS: u64 = 60_000;

/// The same for an idle state that has had two such chances. Every node writes each snapshot twice, and few blocks follow this one.
const IDLE_PERIOD_MS: u64 = 300_000;

/// The last block that has been applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tip {
    /// The first block has height 1.
    pub height: u64,
    /// When it was made.
    pub moment: Moment,
    /// Its header's digest, which the next block must name.
    pub digest: Digest,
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
    /// What a network's first block follows.
    pub fn founding(network: &Network) -> Self {
        Self { tip: Tip::default(), state: State::founding(network) }
    }

    /// Whether the council endorses this snapshot, given the block before it. The rule reads only the log, so all
    /// members pick the same blocks.
    pub fn is_due(&self, previous: Tip) -> bool {
        let (before, now) = (previous.moment.time_ms, self.tip.moment.time_ms);
        let begins = |period| now / period > before / period;
        let changed = self.state.changed_ms() / BUSY_PERIOD_MS >= before / BUSY_PERIOD_MS;
        // A decree's pedigree needs the council's word on who sits.
        let has_seated = self.state.partitions().any(|partition| partition.succession.seated_ms > before);
        let is_settled = self.unchanged_ms() > 2 * UNCHANGED_PERIOD_MS && self.is_idle();
        let period = if is_settled { IDLE_PERIOD_MS } else { UNCHANGED_PERIOD_MS };
        has_seated || begins(period) || (begins(BUSY_PERIOD_MS) && changed)
    }

    /// A height at which this and an earlier state are seen to have had different blocks. A decree may drop any.
    pub fn parts_from(&self, earlier: &Self) -> Option<u64> {
        self.state.landmarks.differ(&earlier.state.landmarks).filter(|_| self.state.era() == earlier.state.era())
    }

    /// The snapshot as it travels, still without anybody's word for it.
    pub fn encode(&self) -> CertifiedSnapshot {
        let bytes = borsh::to_vec(self).expect("a vector accepts every write");
        let (bulletin, deeds) = (Bulletin::of(self).digest(), self.state.deeds_root());
        CertifiedSnapshot { height: self.tip.height, bytes, bulletin, deeds, endorsement: None, decreed: None }
    }
}

/// What the council signs for a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The snapshot's block.
    pub height: u64,
    /// The hash of its [`Bulletin`]'s hash and of [the rest's](CertifiedSnapshot::state), so that either can be checked without the other.
    pub snapshot: Digest,
}

impl Checkpoint {
    pub(crate) fn new(height: u64, bulletin: Digest, state: Digest) -> Self {
        Self { height, snapshot: Digest::of("snapshot", &(bulletin, state)) }
    }
}

impl Statement for Checkpoint {
    const DOMAIN: &'static str = "checkpoint";
}

/// A checkpoint with the council's threshold signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Endorsed {
    /// What is signed.
    pub checkpoint: Checkpoint,
    /// On its digest, under the lasting key and under that of the snapshot's term.
    pub endorsement: [[u8; 48]; 2],
}

/// A snapshot's bytes, and the reason to believe them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedSnapshot {
    /// The height that it brings its reader to.
    pub height: u64,
    /// The encoded [`Snapshot`]. It is decoded only once it is known to be genuine.
    pub bytes: Vec<u8>,
    /// The hash of its [`Bulletin`].
    pub bulletin: Digest,
    /// The hash of its committees' [deeds](crate::Deed).
    pub deeds: Digest,
    /// As in [`Endorsed`]. There is none on the state that a decree starts from.
    pub endorsement: Option<[[u8; 48]; 2]>,
    /// Where the council's key is from, if not from the charter.
    pub decreed: Option<Decreed>,
}

/// The hash of a snapshot's bytes, from those of its pieces.
fn gather(pieces: &[Digest]) -> Digest {
    match pieces {
        [only] => *only,
        _ => Digest::of("state pieces", pieces),
    }
}

/// Why a snapshot is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SnapshotError {
    /// No endorsement, or a bad one.
    #[error("the council has not endorsed this snapshot")]
    NotEndorsed,
    /// Its term's key does not follow from the one that its reader knows.
    #[error("this snapshot is signed by a council whose term had ended")]
    PastCouncil,
    /// Too few signatures on its decree, a bad one, or a decree that makes no sense.
    #[error("a majority of the member groups has not decreed this council")]
    NotDecreed,
    /// Its reader knows of a later decree.
    #[error("the member groups have replaced the council that endorsed this snapshot")]
    Deposed,
    /// Its decree may drop what a committee has acknowledged.
    #[error("too few members of partition {0} have pledged themselves to this decree")]
    NotPledged(PartitionId),
    /// Genuine, but in another format.
    #[error("this version of the program cannot read the snapshot")]
    Unreadable,
}

impl CertifiedSnapshot {
    /// Its bytes are hashed, and travel, in pieces of this length.
    pub const PIECE_BYTES: usize = 1 << 20;

    /// The state that a decree starts from, for the new council and all who follow it.
    pub fn decreed(from: Self, decreed: Decreed) -> Self {
        Self { height: decreed.decree.from.height.saturating_add(1), endorsement: None, decreed: Some(decreed), ..from }
    }

    /// What the council signs.
    pub fn checkpoint(&self) -> Checkpoint {
        self.checkpoint_of(&self.pieces())
    }

    fn checkpoint_of(&self, pieces: &[Digest]) -> Checkpoint {
        Checkpoint::new(self.height, self.bulletin, Self::join(self.deeds, gather(pieces)))
    }

    /// The era that it claims to be of.
    pub fn era(&self) -> Era {
        self.decreed.as_ref().map_or(Era::default(), |decreed| decreed.decree.restart.era)
    }

    /// The hash of its deeds' hash and of its bytes'.
    pub fn state(&self) -> Digest {
        Self::join(self.deeds, self.gathered())
    }

    pub(crate) fn gathered(&self) -> Digest {
        gather(&self.pieces())
    }

    pub(crate) fn join(deeds: Digest, bytes: Digest) -> Digest {
        Digest::of("deeds and state", &(deeds, bytes))
    }

    /// The hashes of its pieces.
    pub fn pieces(&self) -> Vec<Digest> {
        self.bytes.chunks(Self::PIECE_BYTES).map(Self::piece).collect()
    }

    /// The hash of one.
    pub fn piece(bytes: &[u8]) -> Digest {
        Digest::of("state", bytes)
    }

    /// The snapshot, if it is genuine and may take the place of `known`. `endorsed` checks a threshold signature, given
    /// the key and the digest.
    pub fn verify(
        &self,
        network: &Network,
        known: &Snapshot,
        endorsed: impl Fn([u8; 96], &Digest, &[u8; 48]) -> bool,
    ) -> Result<Snapshot, SnapshotError> {
        let pieces = self.pieces();
        self.verify_pieces(network, known, &pieces, &endorsed)?;
        let snapshot: Snapshot = borsh::from_slice(&self.bytes).map_err(|_| SnapshotError::Unreadable)?;
        let (key, digest) = (snapshot.state.council().term_key(network), self.checkpoint_of(&pieces).digest(network));
        match (&self.endorsement, &self.decreed) {
            (None, Some(decreed)) => decreed.enact(network, snapshot),
            (Some([_, term]), _) if endorsed(key, &digest, term) => Ok(snapshot),
            _ => Err(SnapshotError::NotEndorsed),
        }
    }

    /// Checks that it would be genuine if its bytes were the pieces with these hashes.
    pub fn verify_pieces(
        &self,
        network: &Network,
        known: &Snapshot,
        pieces: &[Digest],
        endorsed: impl Fn([u8; 96], &Digest, &[u8; 48]) -> bool,
    ) -> Result<(), SnapshotError> {
        let (checkpoint, key) = (self.checkpoint_of(pieces), self.key(network, known)?);
        let before = Checkpoint { height: self.height.saturating_sub(1), ..checkpoint };
        match (&self.endorsement, &self.decreed) {
            (Some([lasting, _]), _) if endorsed(key, &checkpoint.digest(network), lasting) => Ok(()),
            (None, Some(decreed)) if decreed.decree.from == before => Ok(()),
            _ => Err(SnapshotError::NotEndorsed),
        }
    }

    fn key(&self, network: &Network, known: &Snapshot) -> Result<[u8; 96], SnapshotError> {
        self.decreed.as_ref().map_or(Ok(()), |decreed| decreed.verify(network))?;
        // Groups that have been expelled must not get their votes back by leaving that out.
        let omits = |decreed: &Decreed| {
            !decreed.lineage.starts_with(known.state.roster().groups().lineage())
                && !decreed.may_drop(network, &known.state)
        };
        match (self.decreed.as_ref().map(|decreed| &decreed.decree), known.state.council().decree()) {
            (theirs, ours) if theirs == ours => Ok(known.state.council().key(network)),
            (Some(theirs), _) if known.state.era() < theirs.restart.era => {
                if self.decreed.as_ref().is_some_and(omits) {
                    return Err(SnapshotError::NotDecreed);
                }
                Ok(theirs.key)
            }
            _ => Err(SnapshotError::Deposed),
        }
    }
}
