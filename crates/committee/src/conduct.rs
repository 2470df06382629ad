//! The seam through which the lab watches a member, or makes a liar of it. Volunteers run [`Honest`].

use ledgerline_sharing::{Digest, Fp, Seed, Shares};

use crate::note::{Header, Purpose};

/// One step of one attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment {
    /// The attempt.
    pub attempt: Digest,
    /// The step.
    pub step: usize,
    /// What it is for.
    pub purpose: Purpose,
}

/// How a member behaves. Every method does nothing by default.
pub trait Conduct: Send + Sync {
    /// The member is about to deal, state or open `values`. The pads and blinds of a proof count as [`Purpose::Randoms`].
    fn uttering(&self, _at: Moment, _values: &mut [Fp]) {}

    /// The member has derived a challenge, which is the same at all members who share its transcript.
    fn challenged(&self, _challenge: &mut Seed) {}

    /// The member is checking a note that shares its transcript, with the parcel if one belongs to it.
    fn examining(&self, _header: &Header) {}

    /// The member has finished a step, in which it got these vectors from the speakers.
    fn heard(&self, _at: Moment, _vectors: &[Shares]) {}

    /// Whether the member lets a false account of its piece pass.
    fn connives(&self) -> bool {
        false
    }
}

/// Follows the protocol.
pub struct Honest;

impl Conduct for Honest {}
