//! The seam through which a node keeps rubbish out of the log, and gets evidence of it. The council itself never looks inside an entry.

use bytes::Bytes;
use ledgerline_committee::{PublicKey, Signature};

/// What a member answers for.
#[derive(Clone, Copy)]
pub enum Work<'a> {
    /// The entries of a block that it proposes.
    Block(&'a [Bytes]),
    /// Its piece of a lost share, as a claim that should [fit](crate::fits).
    Piece(&'a [u8]),
}

/// Judges entries and signs for work. By default it passes all, and signs nothing.
pub trait Referee: Send + Sync {
    /// Whether no honest member proposes this, or votes for it. The answer must be the same at every member, all through the term.
    fn is_rubbish(&self, _entry: &[u8]) -> bool {
        false
    }

    /// Is asked just before this member proposes a block or votes for it. It does neither unless the answer is yes.
    fn is_ready_for(&self, _entries: &[Bytes]) -> bool {
        true
    }

    /// Whose entry this is, if its signer can make any number of them, and posts it again until it is in the log.
    /// Such entries give way to others.
    fn claimant(&self, _entry: &[u8]) -> Option<PublicKey> {
        None
    }

    /// Whether the log's own running waits for this entry. It then goes before the others in its queue.
    fn is_urgent(&self, _entry: &[u8]) -> bool {
        false
    }

    /// This member's signature on work that it has found good.
    fn warrant(&self, _work: Work) -> Signature {
        UNSIGNED
    }

    /// Another member's work is bad, and came with this signature, which may be forged. Of a block, `entry` is rubbish.
    fn report(&self, _culprit: PublicKey, _work: Work, _warrant: Signature, _entry: &[u8]) {}
}

pub const UNSIGNED: Signature = Signature([0; 64]);

pub struct Lenient;

impl Referee for Lenient {}
