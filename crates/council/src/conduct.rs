//! The seam through which the lab makes a liar of a member. Volunteers run `Faithful`.

use crate::Block;

/// How a member leads. It changes nothing by default.
pub trait Conduct: Send + Sync {
    /// The member is about to propose `block`, whose header then commits to whatever entries it has. Returns whether it does.
    fn proposing(&self, _block: &mut Block) -> bool {
        true
    }
}

/// Follows the protocol.
pub struct Faithful;

impl Conduct for Faithful {}
