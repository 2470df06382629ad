//! The committee's part in giving up objects.
//!
//! The groups take days to sign, and the last may keep the petition back until the fragments have turned up. So the log takes it only
//! with the word of members who have counted them within the last minute.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Dated, Moment, Network, Partition, PartitionId, Ranges, Rejection, Statement};

/// A member's word that it has asked every node, and that the objects of some batches are lost whatever the silent ones have.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recount {
    /// The partition.
    pub partition: PartitionId,
    /// The member's committee, which sits.
    pub tenure: u64,
    /// Their numbers.
    pub batches: Ranges,
}

impl Statement for Recount {
    const DOMAIN: &'static str = "recount of fragments";
    const IS_OF_AN_ERA: bool = true;
}

impl Partition {
    /// What its sitting members sign for some batches.
    pub fn recount(&self, batches: &Ranges) -> Recount {
        Recount { partition: self.id, tenure: self.tenure, batches: batches.clone() }
    }

    pub(crate) fn check_recount(
        &self,
        network: &Network,
        now: Moment,
        batches: &Ranges,
        recount: Option<&Dated<Recount>>,
    ) -> Result<(), Rejection> {
        let recount = recount.ok_or(Rejection::TooFewSignatures { given: 0, needed: self.committee.quorum() })?;
        (recount.statement == self.recount(batches)).then_some(()).ok_or(Rejection::Outdated)?;
        recount.verify(network, &self.committee, now.time_ms).map(drop)
    }
}
