//! The seam through which the lab makes a liar of a member. Volunteers run `Faithful`.

use ledgerline_sharing::{Digest, Seed};

use crate::Block;

/// How a member leads and votes. It changes nothing by default.
pub trait Conduct: Send + Sync {
    /// The member is about to propose `block`, whose header then commits to whatever entries it has. Returns whether it does.
    fn proposing(&self, _block: &mut Block) -> bool {
        true
    }

    /// The member is about to sign for a `term` of a fellow's lost share, and to send it.
    fn helping(&self, _term: &mut [u8]) {}

    /// What its [ballots](ledgerline_committee::Ballot) say from this start to the next. A member that used one twice could be named.
    fn incarnation(&self) -> Digest {
        Digest::of("incarnation", &Seed::fresh().0)
    }
}

/// Follows the protocol.
pub struct Faithful;

impl Conduct for Faithful {}
