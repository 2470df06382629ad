//! Lets a test or the simulator see every call on the files under a folder, and fail any of them.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, PoisonError, RwLock};

use crate::{FileError, Result};

/// What is asked of a file or a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// Opening it, making it, or asking whether it is there.
    Open,
    /// Reading its bytes, its length or its names.
    Read,
    /// Changing its bytes or its length.
    Write,
    /// Waiting for the disk.
    Sync,
    /// Giving it another name.
    Rename,
    /// Deleting it.
    Remove,
}

type Hook = Arc<dyn Fn(Call, &Path) -> io::Result<()> + Send + Sync>;

static HOOKS: RwLock<Vec<(PathBuf, Hook)>> = RwLock::new(Vec::new());

/// The faults end when this is dropped.
#[must_use]
pub struct Injected(Hook);

/// Asks `hook` before each call on `folder` or anything under it, from any thread. Its error takes the place of the call.
pub fn inject(folder: &Path, hook: impl Fn(Call, &Path) -> io::Result<()> + Send + Sync + 'static) -> Injected {
    let hook: Hook = Arc::new(hook);
    HOOKS.write().unwrap_or_else(PoisonError::into_inner).push((folder.to_owned(), hook.clone()));
    Injected(hook)
}

/// Fails every such call on `path`, or on anything under it, with `EIO`.
pub fn fail(path: &Path, failing: Call) -> Injected {
    inject(path, move |call, _| if call == failing { Err(rustix::io::Errno::IO.into()) } else { Ok(()) })
}

impl Drop for Injected {
    fn drop(&mut self) {
        HOOKS.write().unwrap_or_else(PoisonError::into_inner).retain(|(_, hook)| !Arc::ptr_eq(hook, &self.0));
    }
}

/// Makes a call, unless it is to fail.
pub(crate) fn attempt<T, E: Into<io::Error>>(
    call: Call,
    path: &Path,
    make: impl FnOnce() -> std::result::Result<T, E>,
) -> Result<T> {
    let hooks: Vec<_> = {
        let all = HOOKS.read().unwrap_or_else(PoisonError::into_inner);
        all.iter().filter(|(folder, _)| path.starts_with(folder)).map(|(_, hook)| hook.clone()).collect()
    };
    hooks.iter().try_for_each(|hook| hook(call, path)).map_err(FileError::at(path))?;
    crate::clock::timed(make).map_err(FileError::at(path))
}
