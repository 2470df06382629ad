//! Naming nodes that lied.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Offence, PublicKey, Verdict};
use ledgerline_sharing::Digest;

use crate::{Network, Position, Rejection, Roster};

/// A [`Verdict`] as the log carries it. Its evidence speaks for itself, so anybody may post it.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Accusation(pub Arc<Verdict>);

impl Accusation {
    /// The cheap checks come first, since strangers can make a gateway do this.
    pub(crate) fn judge(&self, network: &Network, roster: &Roster) -> Result<(PublicKey, Offence), Rejection> {
        let accused = self.0.task.member(self.0.culprit).and_then(|member| roster.node(&member.id));
        if self.0.task.network != network.id() || accused.is_none() {
            return Err(Rejection::NotProved);
        }
        self.0.check().ok_or(Rejection::NotProved)
    }

    fn digest(&self) -> Digest {
        Digest::of("accusation", self)
    }
}

impl PartialEq for Accusation {
    fn eq(&self, other: &Self) -> bool {
        self.digest() == other.digest()
    }
}

impl Eq for Accusation {}

/// The evidence holds a liar's shares, which do not print.
impl fmt::Debug for Accusation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Accusation").field(&self.digest()).finish()
    }
}

/// A node that the log has named. It is named once for each kind of offence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Named {
    /// The node.
    pub node: PublicKey,
    /// What it did.
    pub offence: Offence,
    /// The verdict's position.
    pub position: Position,
    /// The epoch at that position.
    pub epoch: u64,
    /// The index of the evidence in the public history.
    pub record: u64,
}
