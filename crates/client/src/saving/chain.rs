//! A driver's uploads as far as a device has learnt them, and the file in which it keeps them from one command to the next.
//!
//! The file has only what is public, so its tags are still encrypted. It is believed once the log has borne out its last upload.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use ledgerline_ledger::archive::{Account, Tagged};
use ledgerline_ledger::{Era, Position};
use ledgerline_messages::saving::Filing;
use ledgerline_sharing::Digest;

use super::archived::Found;

/// One upload.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Known {
    /// The number of its batch.
    pub record: u64,
    pub position: Position,
    /// What the next upload's manifest says of it.
    pub link: Digest,
    /// With their nonce, unless it is withdrawn or lost.
    pub tags: Option<([u8; 16], Bytes)>,
}

impl Known {
    /// One of which nothing is left but that it had a sequence number. Its batch was no later than this one.
    pub fn blank(record: u64) -> Self {
        Self::from(&Filing { record, position: Position(0), papers: None })
    }
}

impl From<&Filing> for Known {
    fn from(filing: &Filing) -> Self {
        let tags = filing.papers.as_ref().map(|papers| (papers.manifest.nonce, papers.tags.clone()));
        Self { record: filing.record, position: filing.position, link: filing.link(), tags }
    }
}

impl From<Tagged> for Known {
    fn from(tagged: Tagged) -> Self {
        let (link, Tagged { record, position, tags_nonce, tags, .. }) = (tagged.link(), tagged);
        Self { record, position, link, tags: Some((tags_nonce, tags.into())) }
    }
}

/// Some first uploads of a driver, as its account in the archive counts them. A later recall begins after those.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Checkpoint {
    pub uploads: u64,
    pub running_hash: Digest,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Chain {
    /// The era in which it was learnt, and since when the driver's sequence numbers had meant what they did.
    pub footing: (Era, Position),
    /// By sequence number.
    pub uploads: Vec<Known>,
    pub checkpoint: Checkpoint,
    /// A recall from the archive that has not ended.
    #[borsh(skip)]
    pub found: Option<Found>,
}

impl Chain {
    /// Whether it has all the uploads that an account counts. That is then its checkpoint.
    pub fn agrees_with(&mut self, account: &Account) -> bool {
        let Some(last) = account.next_sequence.checked_sub(1) else { return true };
        let agrees = self.uploads.get(last as usize).is_some_and(|last| last.link == account.last_link);
        if agrees {
            self.checkpoint = Checkpoint { uploads: account.next_sequence, running_hash: account.running_hash };
        }
        agrees
    }

    /// The bytes of its file. `owner` names the network and the driver.
    pub fn encode(&self, owner: &Digest) -> Vec<u8> {
        borsh::to_vec(&(self.checksum(owner), self)).expect("a vector accepts every write")
    }

    /// A file that is damaged, or is another's, is as good as none.
    pub fn decode(owner: &Digest, bytes: &[u8]) -> Option<Self> {
        let (sum, chain): (Digest, Self) = borsh::from_slice(bytes).ok()?;
        (sum == chain.checksum(owner)).then_some(chain)
    }

    fn checksum(&self, owner: &Digest) -> Digest {
        Digest::of("a device's uploads", &(owner, self))
    }
}
