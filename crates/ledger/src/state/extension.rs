//! The state's section for all that rules 1 did not have. Under those it takes no bytes, so their checkpoints keep their hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::records::Unconfirmed;
use crate::{JobId, PartitionId, Position, Proposal, Ranges, Rules};

/// Under rules 1 every field but the first must keep its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extension {
    /// It comes first, since it says what follows.
    pub rules: Rules,
    /// The earlier rules, each with the position of the upgrade that ended it.
    pub ended: Vec<(Rules, Position)>,
    pub proposal: Option<Arc<Proposal>>,
    /// The open jobs that have been postponed, each with the time when it first was.
    pub postponed: BTreeMap<JobId, u64>,
    /// Those that a member has given up for a reason that need not hold for others.
    pub hindered: BTreeSet<JobId>,
    pub unconfirmed: Arc<Unconfirmed>,
    /// The batches that [await a salvage](crate::State::salvaging), for each partition that has any.
    pub salvaging: Arc<BTreeMap<PartitionId, Ranges>>,
}

impl Extension {
    pub fn under(rules: Rules) -> Self {
        Self { rules, ..Self::default() }
    }
}
