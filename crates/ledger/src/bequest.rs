//! Finding again a committee that a decree has dropped.
//!
//! A committee that a decree went on without may have handed its partition over in the dropped blocks, and erased its shares. Its
//! members then name their *heir*. One of t+1 is honest, so that was truly drawn. It counts as outgoing, and its sharings are salvaged.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_sharing::Digest;

use crate::{Custody, Partition, PartitionId, Rejection, Statement};

/// A member's word that its committee's batches went to another, in blocks that a decree has dropped.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bequest {
    /// The partition.
    pub partition: PartitionId,
    /// The member's committee, which is older than the decree.
    pub tenure: u64,
    /// The other.
    pub heir: Committee,
}

impl Bequest {
    /// How many heirs one member may name. A handoff that is drawn again leaves several.
    const MOST: usize = 8;
}

impl Statement for Bequest {
    const DOMAIN: &'static str = "bequest";
    const IS_OF_AN_ERA: bool = true;
}

impl Partition {
    pub(crate) fn bequeath(&mut self, member: &PublicKey, bequest: &Bequest) -> Result<(), Rejection> {
        let (Bequest { tenure, heir, .. }, name) = (bequest, Digest::of("heir", &bequest.heir));
        let is_known =
            self.custodies().any(|it| it.bequests.get(&name).is_some_and(|by| by.count() > it.committee.t()));
        let giver = self.custody_mut(*tenure)?;
        let seat = giver.committee.seat_of(member).ok_or(Rejection::NotAMember)?;
        let by = giver.bequests.get(&name).copied().unwrap_or_default();
        if giver.decreed_after == 0 || heir.n() != giver.committee.n() {
            return Err(Rejection::Malformed);
        } else if is_known || by.contains(seat) {
            return Err(Rejection::Repeated);
        } else if giver.bequests.values().filter(|by| by.contains(seat)).count() >= Bequest::MOST {
            return Err(Rejection::TooLarge);
        }
        giver.bequests.insert(name, by.with(seat));
        if by.count() == giver.committee.t() {
            let kept = giver.decreed_after;
            let found = Custody::new(self.succession.next_tenure(), heir.clone(), self.history.clone(), &self.lost);
            self.succession.outgoing.push((found.with_dropped_sharings(kept), false));
        }
        Ok(())
    }
}
