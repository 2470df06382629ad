//! The state's section for all that came with rules 3. Under earlier rules it takes no bytes.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::dating::Dating;

/// Under earlier rules every field must keep its default.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Third {
    /// For each open job, why members have given it up.
    pub hindrances: std::collections::BTreeMap<crate::JobId, crate::Hindrances>,
    /// The [`crate::Version::since`] of each approved job that has an answer, by its version.
    pub sinces: std::sync::Arc<std::collections::BTreeMap<crate::Position, crate::Position>>,
    pub dating: Dating,
    /// What rules 2 saved under wrong clocks, with the day that later versions give it.
    pub redated: Vec<(std::ops::Range<crate::Position>, u32)>,
    /// Only where there are editions.
    pub uploaders: std::sync::Arc<crate::uploaders::Uploaders>,
    /// When an heir last showed its deed.
    pub last_bequest: crate::Position,
    /// When a roll call last led to nominees. Whoever has joined since could not answer it.
    pub last_nomination: crate::Position,
}
