//! Honest nodes that hold jobs at a round, so that a test can act while one runs, however quick it is.

use std::path::{Path, PathBuf};

use ledgerline_ledger::Entry;
use ledgerline_node::{Folder, Tap};

/// A home opens no round until the log has announced it. While a node's folder has a file `lab-held-round`, with the number of a
/// round, this keeps the node from announcing that round or a later one, of any job. With a file `lab-held-chunk` beside that,
/// it begins no chunk from that number on.
pub struct Holding(PathBuf);

impl Holding {
    /// The tap for a node, if it is to hold jobs.
    pub fn of(folder: &Folder) -> Option<Self> {
        Some(folder.path().join("lab-held-round")).filter(|file| file.exists()).map(Self)
    }
}

fn is_before(number: u64, file: &Path) -> bool {
    std::fs::read_to_string(file).map_or(true, |held| held.parse().is_ok_and(|held: u64| number < held))
}

impl Tap for Holding {
    fn lets_sum(&self, chunk: usize) -> bool {
        is_before(chunk as u64, &self.0.with_file_name("lab-held-chunk"))
    }

    fn lets_post(&self, entry: &Entry) -> bool {
        let Entry::Opening(opening) = entry else { return true };
        is_before(opening.statement.round.into(), &self.0)
    }
}
