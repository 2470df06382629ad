//! Honest nodes that hold jobs at a round, so that a test can act while one runs, however quick it is.

use std::path::PathBuf;

use ledgerline_ledger::Entry;
use ledgerline_node::{Folder, Tap};

/// A home opens no round until the log has announced it. While a node's folder has a file `lab-held-round`, with the number of a
/// round, this keeps the node from announcing that round or a later one, of any job.
pub struct Holding(PathBuf);

impl Holding {
    /// The tap for a node, if it is to hold jobs.
    pub fn of(folder: &Folder) -> Option<Self> {
        Some(folder.path().join("lab-held-round")).filter(|file| file.exists()).map(Self)
    }
}

impl Tap for Holding {
    fn lets_post(&self, entry: &Entry) -> bool {
        let Entry::Opening(opening) = entry else { return true };
        let Ok(held) = std::fs::read_to_string(&self.0) else { return true };
        held.parse().is_ok_and(|held: u32| opening.statement.round < held)
    }
}
