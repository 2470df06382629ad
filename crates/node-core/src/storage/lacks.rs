//! All that keeps `data` from being whole. A person who accepts the loss gives up every bit of it, and so must be told of every bit.

use std::fmt;
use std::path::PathBuf;

use ledgerline_disk::{Dir, FileError};

use super::parts::is_within;

#[derive(Clone, PartialEq, Eq)]
pub(super) struct Lacks {
    /// The node's folder.
    node: PathBuf,
    /// Each one's name in that, and what is wrong with it.
    all: Vec<(String, &'static str)>,
}

impl Lacks {
    pub fn new(node: &Dir) -> Self {
        Self { node: node.path().into(), all: Vec::new() }
    }

    pub fn add(&mut self, name: &str, how: &'static str) {
        self.all.push((name.into(), how));
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// Whether it is this alone.
    pub fn is_only(&self, name: &str) -> bool {
        self.all.iter().all(|(lacked, _)| lacked == name)
    }

    /// Whether anything is wrong in this way.
    pub fn has_any(&self, how: &str) -> bool {
        self.all.iter().any(|it| it.1 == how)
    }

    /// Whether any part in a folder is missing.
    pub fn misses_any_in(&self, folder: &str) -> bool {
        self.all.iter().any(|(name, how)| *how == super::MISSING && is_within(name, folder))
    }

    /// Whether a part lies in one that is named already.
    pub fn covers(&self, name: &str) -> bool {
        self.all.iter().any(|(folder, _)| is_within(name, folder))
    }

    /// A link to a disk that is lost would keep the node from making that part again.
    pub fn remove_dead_links(&self, node: &Dir) -> Result<(), FileError> {
        for (name, _) in &self.all {
            let path = self.node.join(name);
            if path.is_symlink() && !path.try_exists().map_err(FileError::at(&path))? {
                node.remove(name)?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Lacks {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (at, (name, how)) in self.all.iter().enumerate() {
            let joint = match at {
                0 => "",
                _ if at + 1 == self.all.len() => ", and ",
                _ => ", ",
            };
            write!(f, "{joint}{} {how}", self.node.join(name).display())?;
        }
        Ok(())
    }
}
