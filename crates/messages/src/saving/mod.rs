//! What a member of a committee is asked about uploads.

mod papers;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_committee::{PublicKey, Upload};
use ledgerline_ledger::archive::{Tagged, link};
use ledgerline_ledger::{Enrolment, PartitionId, Position, Ranges, Signed, Statement};
use ledgerline_sharing::Digest;

pub use self::papers::{DRIVERS_ROWS, DRIVERS_UPLOADS, MAX_ROWS, Manifest, PIECE, Papers, TAG_BYTES};

/// Shows that the caller's own key is enrolled, which earns it room for parcels. The answer is whether it is.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Introduce(pub Enrolment);

/// Gives a member its parcel of one piece of an upload. Pieces go in order. Anybody may carry them.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// The cooperative's word for the driver.
    pub enrolment: Enrolment,
    /// What the upload is.
    pub manifest: Manifest,
    /// Which piece this is.
    pub piece: u32,
    /// The upload's tags with its first piece, and nothing with the others.
    pub tags: Bytes,
    /// The piece's signed commitment.
    pub dealing: Upload,
    /// Encrypted to the member.
    pub parcel: Bytes,
    /// A position that the driver had seen when it chose its trips. That choice rests on which uploads were saved, withdrawn or
    /// lost, so members take no upload that was chosen before [`State::numbered_since`](ledgerline_ledger::State::numbered_since).
    pub seen: Position,
}

/// Asks what has become of an upload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Inquire(pub Manifest);

/// Asks a member to answer as soon as it has [secured](crate::wire::Secured) the block that saves one of a driver's uploads, with that
/// block's position. It waits only a little.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct AwaitSaved {
    /// The driver's pseudonym.
    pub driver: PublicKey,
    /// The upload's sequence number.
    pub sequence: u64,
}

/// One member's word on an upload. It proves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fate {
    /// The member has taken the piece that was offered or, if asked, has the whole upload waiting for a batch.
    Held,
    /// It has not, for it has restarted, is behind, has no room or failed to write it. It may take the upload if that is offered again.
    Unknown,
    /// The driver's upload of that sequence number, this one or another, is already saved.
    Spent {
        /// The index of its batch in the partition's history.
        record: u64,
    },
    /// The member will not save it.
    Refused(Refusal),
    /// The driver's upload of that sequence number is saved and retired. The key table's directory shows that.
    Archived,
}

impl From<Refusal> for Fate {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

/// Why a member will not save an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs)]
pub enum Refusal {
    #[error("the driver is not enrolled with this cooperative")]
    NotEnrolled,
    #[error("the driver's rows lie with another committee")]
    WrongCommittee,
    #[error("the upload is not signed by its driver for this committee")]
    Forged,
    #[error("the upload's parts do not fit its manifest")]
    Misshapen,
    #[error("an upload has at most {MAX_ROWS} rows, padding included")]
    TooLarge,
    #[error("the shares do not match the upload's commitment")]
    BadParcel,
    #[error("the upload's rows are not valid trips")]
    Invalid,
    #[error("the disk is full")]
    DiskFull,
    #[error("the driver has saved as much as one driver may: {DRIVERS_ROWS} rows, or {DRIVERS_UPLOADS} uploads")]
    OverQuota,
    #[error("the driver's enrolment has been revoked")]
    Revoked,
    #[error("the driver has lately sent too much that was not valid, and must wait for up to a day")]
    TooManyInvalid,
    #[error(
        "the volunteers hold as many trips as they can keep safe; more must join, or the member groups must raise the bound"
    )]
    PartitionFull,
}

/// Asks for the papers of a driver's saved uploads.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Recall {
    /// Whose.
    pub driver: PublicKey,
    /// The sequence number of the first.
    pub from: u64,
    /// A position that the caller has seen. The member then answers only once it has read that far.
    pub seen: Option<Position>,
}

/// A member's answer to a [`Recall`].
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Recalled {
    /// How many uploads the driver has, as far as the member knows.
    pub uploads: u64,
    /// The sequence number of the first that is not retired. Earlier ones are in the archive.
    pub first: u64,
    /// As many as it likes of those that were asked for, in order. They begin no earlier than `first`.
    pub filings: Vec<Filing>,
}

/// Asks a member to read a driver's uploads from the archive's objects. That is dear, so only the driver may ask.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RecallArchived(pub Signed<Recalling>);

/// What the driver signs for that.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Recalling {
    /// Only uploads that were saved after this are wanted.
    pub after: Position,
    /// The log's date. It is good for an hour.
    pub made_ms: u64,
}

impl Statement for Recalling {
    const DOMAIN: &'static str = "recall of archived uploads";
}

/// The answer, for as many objects as the member has had time for.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Recollection {
    /// What was asked, and by whom.
    pub call: (Recalling, PublicKey),
    /// The last position that those have.
    pub through: Position,
    /// They and the earlier ones have the batches below this.
    pub batches: u64,
    /// The driver's uploads in them, in order. Those in an object that has been given up are missing.
    pub uploads: Vec<Tagged>,
}

/// The member signs it, since a page hears it from a gateway.
impl Statement for Recollection {
    const DOMAIN: &'static str = "recollection of archived uploads";
}

/// A saved upload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Filing {
    /// The index of its batch in the partition's history, against which the papers are to be checked.
    pub record: u64,
    /// The position that saved it.
    pub position: Position,
    /// What its driver signed, unless that was lost with the batch.
    pub papers: Option<Papers>,
}

impl Filing {
    /// What the driver's next manifest says of it. So a driver's uploads are a hash chain, and the log's word for the last
    /// is its word for all.
    pub fn link(&self) -> Digest {
        link(self.record, self.position, self.papers.as_ref().map(Papers::digest))
    }

    /// Whether the next upload's manifest bears this out.
    pub fn precedes(&self, next: &Self) -> bool {
        next.papers.as_ref().is_some_and(|papers| papers.manifest.previous == self.link())
    }
}

/// Asks a fellow member for the papers of whole batches, as many as one repair session may carry.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct FetchPapers {
    /// The partition.
    pub partition: PartitionId,
    /// The batches' numbers.
    pub batches: Ranges,
}

impl Manifest {
    /// What members know an upload by until they have all of it.
    pub fn digest(&self) -> Digest {
        Digest::of("manifest", self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn filing(previous: Digest) -> Filing {
        let (driver, tags) = (PublicKey([1; 32]), Digest::default());
        let manifest = Manifest {
            driver,
            sequence: 0,
            previous,
            nonce: [0; 16],
            cities: 1,
            names: tags,
            runs: vec![4],
            tags,
            has_short_pieces: false,
        };
        let papers = Some(Papers { manifest, tags: Bytes::new(), dealings: Vec::new() });
        Filing { record: 0, position: Position(7), papers }
    }

    #[test]
    fn an_upload_bears_out_no_other_papers_nor_another_place_for_the_one_before() {
        let first = filing(Digest::default());
        let second = filing(first.link());
        assert!(first.precedes(&second));
        for forged in [
            filing(Digest([1; 32])),
            Filing { papers: None, ..first.clone() },
            Filing { record: 1, ..first.clone() },
            Filing { position: Position(6), ..first },
        ] {
            assert!(!forged.precedes(&second));
        }
    }
}
