//! What one member group may put in the state, which every node and client has to fetch and keep.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::Rejection;

/// The keys that the state lists on a group's word: its nodes, its analysts, and those whose vouch it has withdrawn.
pub(crate) const MOST_KEYS_OF_A_GROUP: usize = 4096;

/// For the jobs of a group's analysts: the open ones, and those that are remembered so that they cannot be replayed.
const JOB_BYTES_OF_A_GROUP: usize = 4 << 20;

/// Whose room a job takes up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Tenant {
    pub group: PublicKey,
    pub analyst: PublicKey,
}

impl Tenant {
    /// Whose turns a job takes, and in which order they count. A group can vouch for thousands of analysts.
    pub fn takers(self) -> [PublicKey; 2] {
        [self.group, self.analyst]
    }

    /// Finds the group that has most room for an analyst's job, given the bytes that all jobs take `now`.
    ///
    /// No analyst gets more of a group's room than it leaves to the others, so that one cannot shut out its fellows.
    pub fn seek(
        analyst: PublicKey,
        vouchers: &BTreeSet<PublicKey>,
        bytes: usize,
        now: impl Iterator<Item = (Self, usize)> + Clone,
    ) -> Result<Self, Rejection> {
        let claimed = |group: &PublicKey| -> usize {
            let taken = now.clone().filter(|(tenant, _)| tenant.group == *group);
            taken.map(|(tenant, bytes)| if tenant.analyst == analyst { 2 * bytes } else { bytes }).sum()
        };
        let roomiest = vouchers.iter().map(|group| (claimed(group), *group)).min();
        let (_, group) =
            roomiest.filter(|it| it.0 + 2 * bytes <= JOB_BYTES_OF_A_GROUP).ok_or(Rejection::NoRoomForJobs)?;
        Ok(Self { group, analyst })
    }
}
