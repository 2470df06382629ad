//! What a committee says about the data that it holds.

use std::ops::Add;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::{PartitionId, Position, Ranges, Seats, Span, Statement};

/// A run's header and its part of a seal take as long to hand over as so many rows.
const ROWS_OF_A_RUN: u128 = 5;

/// All that is public about an upload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Upload {
    /// The driver's pseudonym.
    pub driver: PublicKey,
    /// Counts the driver's uploads. The committee, which keeps the partition's history, signs for each number once.
    pub sequence: u64,
    /// The hash of its papers: all that the driver signed.
    pub digest: Digest,
    /// The length of each run of its rows, padding included. Every run is a logbook of its own.
    pub runs: Vec<u32>,
}

/// Uploads that a committee has tested, sealed and written to disk together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// Whose it is.
    pub partition: PartitionId,
    /// The committee that holds it. The next may have most of the same members in the same seats, and other shares.
    pub tenure: u64,
    /// How many batches the partition had before it.
    pub number: u64,
    /// The digest of the batch before it, which is [`crate::Partition::head`]. The log takes one successor.
    pub previous: Digest,
    /// The name of the sharing that the signers hold.
    pub sharing: Digest,
    /// In the order of their rows.
    pub uploads: Vec<Upload>,
}

impl Statement for Batch {
    const DOMAIN: &'static str = "batch";
    const IS_OF_AN_ERA: bool = true;
}

impl Batch {
    /// What the next batch names as its `previous`, in any era.
    pub fn head(&self) -> Digest {
        Digest::of("saved batch", self)
    }

    /// How much it adds.
    pub fn extent(&self) -> Extent {
        self.extent_in(Span::part(0, 1))
    }

    /// How much it adds of the drivers in a range. An upload without runs only spends a sequence number, and adds nothing.
    pub(crate) fn extent_in(&self, range: Span) -> Extent {
        let uploads = Vec::from_iter(self.uploads.iter().filter(|it| range.covers(&it.driver) && !it.runs.is_empty()));
        let runs = uploads.iter().flat_map(|upload| &upload.runs);
        Extent {
            batches: 1,
            uploads: uploads.len() as u64,
            logbooks: runs.clone().count() as u64,
            rows: runs.map(|&rows| u64::from(rows)).sum(),
        }
    }
}

/// The public size of some data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub struct Extent {
    pub batches: u64,
    pub uploads: u64,
    pub logbooks: u64,
    /// Padding included.
    pub rows: u64,
}

impl Extent {
    /// How many rows would take as long to hand over. No batch counts for nothing.
    pub(crate) fn to_hand_over(self) -> u64 {
        self.rows.saturating_add(self.logbooks.saturating_mul(ROWS_OF_A_RUN as u64)).max(self.batches)
    }

    /// What it counts for against a partition's bound: its rows, or more if their runs are short. The risk of loss goes by the time
    /// that a handoff takes, and each run adds a header and a key to that.
    pub fn bulk(self) -> u64 {
        /// The rows of two uploads of twelve trips, for which the default bound was worked out.
        const TWO_USUAL_RUNS: u128 = 27;
        /// So many are too few to matter.
        const FREE_RUNS: u64 = 1 << 12;
        let all = u128::from(self.rows) + ROWS_OF_A_RUN * u128::from(self.logbooks.saturating_sub(FREE_RUNS));
        let in_usual_runs = all * TWO_USUAL_RUNS / (TWO_USUAL_RUNS + 2 * ROWS_OF_A_RUN);
        self.rows.max(in_usual_runs.try_into().unwrap_or(u64::MAX))
    }

    /// Picks each count from two.
    #[must_use]
    pub fn each(self, other: Self, pick: fn(u64, u64) -> u64) -> Self {
        Self {
            batches: pick(self.batches, other.batches),
            uploads: pick(self.uploads, other.uploads),
            logbooks: pick(self.logbooks, other.logbooks),
            rows: pick(self.rows, other.rows),
        }
    }
}

impl Add for Extent {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            batches: self.batches.saturating_add(other.batches),
            uploads: self.uploads.saturating_add(other.uploads),
            logbooks: self.logbooks.saturating_add(other.logbooks),
            rows: self.rows.saturating_add(other.rows),
        }
    }
}

/// A member's word on which batches it holds. It replaces all that the member said of them before, so one entry serves
/// both a member that has caught up and one that has lost its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holding {
    /// The partition.
    pub partition: PartitionId,
    /// The committee on which the member holds them.
    pub tenure: u64,
    /// The position of the state that the member looked at. A re-sharing, or its own earlier claim, after this voids it.
    pub as_of: Position,
    /// It speaks of the batches numbered below this.
    pub batches: u64,
    /// Those of them whose current sharing it lacks.
    pub missing: Ranges,
}

impl Statement for Holding {
    const DOMAIN: &'static str = "holding";
    const IS_OF_AN_ERA: bool = true;
}

/// New sharings of some batches, which the signers hold.
///
/// The log takes them in place of the committee's old ones if some batch gains a holder, and if every holder has signed
/// or is passed over. Counting holders would not do, since the dead and the liars count too. No re-sharing voids another,
/// or a liar's smallest could void everybody's.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Resharing {
    /// The partition.
    pub partition: PartitionId,
    /// The signers' committee.
    pub tenure: u64,
    /// When they signed, by the council's clock. Each has read the log up to then, and found none of the loads in it.
    pub made_ms: u64,
    /// What each repair session has brought. No two have a batch in common.
    pub loads: Vec<Load>,
    /// Holders that each signer has had cause to do without, as when it has itself found them silent.
    pub passed_over: Seats,
    /// The signer whose room the replaced sharings take up, if not the common one. The re-sharing then counts only for the
    /// batches that this lacks when the log takes it. So nobody else can spend that room, and the signature is all the consent it needs.
    pub sponsor: Option<u8>,
}

impl Resharing {
    /// The most loads in one.
    pub const MAX_LOADS: usize = 64;
    /// How long the signatures count.
    pub const LIFE_MS: u64 = crate::SIGNATURE_LIFE_MS;
    /// The same if they pass over a member that is not absent. Kept for later, they could drop it once it was back, and a signer's disk gone.
    pub const PASSING_OVER_MS: u64 = 15_000;

    /// The first of these under any rules.
    pub(crate) fn life_ms(rules: crate::Rules) -> u64 {
        crate::signed::life_ms(rules, Self::PASSING_OVER_MS)
    }

    /// All of its batches, unless it is malformed.
    pub fn batches(&self) -> Option<Ranges> {
        let mut all = Ranges::default();
        for Load { batches, .. } in (self.loads.len() <= Self::MAX_LOADS).then_some(&self.loads)? {
            (Load::may_cover(batches) && !batches.meets(&all)).then(|| all.add(batches))?;
        }
        Some(all).filter(|all| !all.is_empty())
    }

    /// The batches of one of its loads, each with the name of its new sharing.
    pub fn sharings(&self, load: &Load) -> impl Iterator<Item = (u64, Digest)> {
        load.batches.iter().map(|batch| (batch, load.sharing(self.partition, self.tenure, batch)))
    }
}

/// The batches that one repair session has shared anew.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Load {
    /// The senders' committee, or each of the heirs that it was put together from.
    pub from: Vec<u64>,
    /// Which batches.
    pub batches: Ranges,
    /// The hash of the transcripts that made the sharing.
    pub transcripts: Digest,
}

impl Load {
    /// The most batches in one.
    pub const MAX_BATCHES: u64 = 512;
    /// The most ranges that they may come in.
    pub const MAX_RANGES: usize = 32;

    /// Whether a set from a peer is tidy, not empty, and within those limits.
    pub fn may_cover(batches: &Ranges) -> bool {
        batches.as_slice().len() <= Self::MAX_RANGES
            && batches.is_tidy_below(u64::MAX)
            && (1..=Self::MAX_BATCHES).contains(&batches.count())
    }

    /// The name of one batch's new sharing.
    pub fn sharing(&self, partition: PartitionId, tenure: u64, batch: u64) -> Digest {
        Digest::of("new sharing", &(partition, tenure, self, batch))
    }
}

impl Statement for Resharing {
    const DOMAIN: &'static str = "resharing";
    const IS_OF_AN_ERA: bool = true;
    /// Earlier rules forget sooner which loads they have taken.
    const IS_OF_RULES_SINCE: Option<crate::Feature> = Some(crate::Feature::LongerSignatures);
}
