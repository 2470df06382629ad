//! An open file.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use crate::Result;
use crate::faults::{Call, attempt};

/// A file that was opened through a [`Dir`](crate::Dir).
#[derive(Debug)]
pub struct File {
    pub(crate) handle: Arc<fs::File>,
    pub(crate) path: PathBuf,
}

impl File {
    /// Where it was when it was opened.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// How many bytes it has.
    pub fn length(&self) -> Result<u64> {
        attempt(Call::Read, &self.path, || self.handle.metadata()).map(|metadata| metadata.len())
    }

    /// Fills `bytes` from `offset` on. Returns false if the file ends first.
    pub fn read_at(&self, offset: u64, bytes: &mut [u8]) -> Result<bool> {
        attempt(Call::Read, &self.path, || match self.handle.read_exact_at(bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
            read => read.map(|()| true),
        })
    }

    /// All its bytes.
    pub fn read(&self) -> Result<Vec<u8>> {
        let mut bytes = vec![0; self.length()? as usize];
        attempt(Call::Read, &self.path, || self.handle.read_exact_at(&mut bytes, 0))?;
        Ok(bytes)
    }

    /// Writes without waiting for the disk.
    pub fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        attempt(Call::Write, &self.path, || self.handle.write_all_at(bytes, offset))
    }

    /// Cuts it off, or fills it up with zeros, without waiting for the disk.
    pub fn set_length(&self, length: u64) -> Result<()> {
        attempt(Call::Write, &self.path, || self.handle.set_len(length))
    }

    /// Makes its bytes durable. **If this fails, write again all that was written since the last sync.**
    pub fn sync(&self) -> Result<()> {
        attempt(Call::Sync, &self.path, || self.handle.sync_data())
    }

    /// Gives the disk back some blocks that are no longer needed. Only Linux takes them before the whole file ends.
    #[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
    pub fn punch_hole(&self, offset: u64, length: u64) {
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{FallocateFlags, fallocate};
            _ = fallocate(&self.handle, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, length);
        }
    }

    /// Has the kernel forget the pages that are synced, so that the next reads show what the disk holds.
    pub fn drop_cache(&self) {
        // It is only advice, and a file system may decline it.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.handle, 0, None, rustix::fs::Advice::DontNeed);
    }
}
