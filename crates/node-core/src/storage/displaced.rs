//! The parts of `data` that something has taken the place of, under a running node.
//!
//! No path leads to a folder that a mount covers. But the node holds each part open, and hands those handles to its next start, which
//! reads through them. That takes Linux's `/proc`.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::process::Command;
use std::sync::{LazyLock, Mutex};

use ledgerline_client::lock;
use ledgerline_disk::{Dir, FileError};

use super::parts::{Part, is_shown_in, is_within};
use crate::Folder;

/// Has a line of `DESCRIPTOR NAME` for each.
const VARIABLE: &str = "LEDGERLINE_DISPLACED";

/// Each with its name as a part.
pub(super) type Displaced = Vec<(String, Dir)>;

/// Those that the last run of this process has left to it, until they are merged.
pub(super) static INHERITED: LazyLock<Mutex<Displaced>> = LazyLock::new(|| {
    let inherit = |line: &str| {
        let (number, name) = line.split_once(' ')?;
        let number: RawFd = number.parse().ok()?;
        let dir = Dir::of_descriptor(number).ok()?;
        #[allow(unsafe_code)]
        // SAFETY: the last run left it open for this alone, and this is done once. It would keep its disk from being unmounted.
        drop(unsafe { OwnedFd::from_raw_fd(number) });
        Some((name.to_owned(), dir))
    };
    Mutex::new(std::env::var(VARIABLE).unwrap_or_default().lines().filter_map(inherit).collect())
});

/// Whether a part is still there, under a mount. One that was only moved away may come back over whatever is put in its place.
pub(super) fn lies_covered(node: &Dir, displaced: &[(String, Dir)], name: &str) -> Result<bool, FileError> {
    let Some((outer, dir)) = displaced.iter().find(|(outer, _)| is_within(name, outer)) else { return Ok(false) };
    let found = dir.folder(format!(".{}", &name[outer.len()..]))?;
    Ok(Part::open(node, outer)?.is_some_and(|it| it.is_mounted)
        && found.map_or(Ok(false), |it| is_shown_in(&it, name))?)
}

impl Folder {
    /// The outermost of the parts that the node has run on, and whose paths now lead elsewhere.
    pub(super) fn displaced(&self) -> Displaced {
        let mut found = Displaced::new();
        for part in lock(self.inventory()).parts().filter(|part| part.dir.is_displaced()) {
            if !found.iter().any(|(outer, _)| is_within(&part.name, outer)) {
                found.extend(part.dir.by_handle().map(|dir| (part.name.clone(), dir)));
            }
        }
        found
    }

    /// Has the program that replaces this process inherit them. What this returns must live until then.
    pub(crate) fn hand_on_displaced(&self, program: &mut Command) -> Vec<OwnedFd> {
        // Such a duplicate stays open through an `exec`.
        let duplicate = |(name, dir): (String, Dir)| Some((rustix::io::dup(&dir).ok()?, name));
        let handles = Vec::from_iter(self.displaced().into_iter().filter_map(duplicate));
        let lines = handles.iter().map(|(handle, name)| format!("{} {name}\n", handle.as_raw_fd()));
        program.env(VARIABLE, String::from_iter(lines));
        handles.into_iter().map(|(handle, _)| handle).collect()
    }
}
