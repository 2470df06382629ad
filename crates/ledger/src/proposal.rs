//! Agreeing on a time at which all nodes change to the program of the next rules.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;

use crate::{Resolved, Rules, Statement};

/// The member groups' call for the next rules.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// What the next program posts, to switch the log.
    pub upgrade: Resolved,
    /// Once the switch is armed, the Unix time at which nodes change programs.
    pub due_ms: Option<u64>,
    /// Each node's last [`Installation::serial`].
    pub(crate) serials: BTreeMap<PublicKey, u32>,
}

impl Proposal {
    /// Whether a node has the next program, by its last word.
    pub fn is_ready(&self, node: &PublicKey) -> bool {
        self.serial(node) % 2 == 1
    }

    /// How often it has changed its word.
    pub fn serial(&self, node: &PublicKey) -> u32 {
        self.serials.get(node).copied().unwrap_or(0)
    }
}

/// A node's word that it has the program for some rules, or no longer has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Installation {
    /// Those that are proposed.
    pub rules: Rules,
    /// Counts from 1, and is odd if it has the program.
    pub serial: u32,
}

impl Statement for Installation {
    const DOMAIN: &'static str = "installation";
}
