//! Telling a stale copy of `data` from the one that the node last signed on.
//!
//! The *pulse* counts the times that the node has signed for shares or vouched for the log. It is written into every part's mark, and
//! then beside the keys. A disk that is newly mounted and whose marks are behind hides something. No write is waited for: a power
//! cut can make the record lag, and then a copy that was taken in the last seconds before it passes.

use ledgerline_client::lock;
use ledgerline_disk::{Dir, FileError, Found};

use super::parts::{Part, Sign};
use super::{Inventory, encode, read};
use crate::Folder;

pub(super) const PULSE: &str = "pulse";

/// That of a mark, or of the record. One that is absent, empty or damaged has none yet.
pub(super) fn count(dir: &Dir, name: &str) -> Result<u64, FileError> {
    Ok(if let Found::Sound(count) = read(dir, name)? { count } else { 0 })
}

impl Part {
    fn mark(&self) -> Option<&str> {
        self.shown_by.as_deref().filter(|_| self.sign.is_mark())
    }

    /// Whether the node has signed for anything since this was copied.
    pub(super) fn is_behind(&self, recorded: u64) -> Result<bool, FileError> {
        let own = self.mark().map_or(Ok(0), |mark| count(&self.dir, mark))?;
        Ok(self.sign.is_mark() && own < recorded)
    }
}

impl Sign {
    pub(super) fn is_mark(self) -> bool {
        matches!(self, Self::Mark | Self::MendedMark)
    }
}

impl Folder {
    /// Notes that the node is about to sign for something that it has stored. A failure keeps no signature back. This blocks.
    pub fn note_signing(&self) {
        if let Err(error) = self.write_pulse(&lock(self.inventory()), 1) {
            tracing::warn!(%error, "cannot note that `data` has changed");
        }
    }

    /// Gives every mark the recorded pulse, and so many beats more.
    pub(super) fn write_pulse(&self, inventory: &Inventory, beats: u64) -> Result<(), FileError> {
        let site = self.site()?;
        let count = count(&site, PULSE)? + beats;
        let marks = Vec::from_iter(inventory.parts().filter_map(|part| Some((&part.dir, part.mark()?))));
        if count == 0 || marks.is_empty() {
            return Ok(());
        }
        let bytes = encode(&count);
        // A mark that is gone must stay so.
        marks.iter().try_for_each(|(dir, mark)| dir.file_to_change(mark)?.write_at(0, &bytes))?;
        site.file_to_write(PULSE)?.write_at(0, &bytes)
    }
}
