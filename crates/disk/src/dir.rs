//! An open folder.

use std::fs::{self, DirBuilder, OpenOptions, TryLockError};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::{AtFlags, Mode, mkdirat, renameat, unlinkat};

use crate::faults::{Call, attempt};
use crate::{File, FileError, Found, Result};

/// A handle on one folder. Clones share it.
///
/// Once its path leads elsewhere, as after a mount, an unmount or a deletion, its files are unavailable. So nothing is written
/// over what a late disk holds, and nothing new is put where the next start would not look.
#[derive(Clone, Debug)]
pub struct Dir {
    path: PathBuf,
    handle: Arc<fs::File>,
    /// Its device and inode. The handle keeps them from being given to another.
    identity: (u64, u64),
}

/// One name in a folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// The name.
    pub name: String,
    /// The file's length.
    pub length: u64,
    /// Whether it is a folder, and not a link to one.
    pub is_folder: bool,
}

/// Changes whenever a file is written to, or another takes its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    identity: (u64, u64),
    length: u64,
    changed: (i64, i64),
}

/// Tells a folder from another that is put at its path. Unlike a device's number, it outlasts a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Birth {
    inode: u64,
    /// Zero where the file system keeps no such time, so the roots of two of those look alike.
    nanoseconds: u128,
}

impl Dir {
    /// Opens a folder that must be there.
    pub fn open(path: &Path) -> Result<Self> {
        attempt(Call::Open, path, || {
            let handle = fs::File::open(path)?;
            let identity = identity(&handle.metadata()?);
            io::Result::Ok(Self { path: std::path::absolute(path)?, handle: handle.into(), identity })
        })
    }

    /// Makes a private folder, if need be, and waits until the way to it is on disk.
    ///
    /// A synced file is still lost if any folder above it was never synced into its own parent. That a folder exists does not
    /// show that it was, so all are synced, up to the top of the file system or to one that this user may not read.
    pub fn make(path: &Path) -> Result<Self> {
        attempt(Call::Open, path, || DirBuilder::new().recursive(true).mode(0o700).create(path))?;
        let made = Self::open(path)?;
        for above in fs::canonicalize(path).map_err(FileError::at(path))?.ancestors().skip(1) {
            match Self::open(above) {
                Ok(above) if above.identity.0 == made.identity.0 => above.sync()?,
                Err(error) if error.cause.kind() != io::ErrorKind::PermissionDenied => return Err(error),
                _ => break,
            }
        }
        Ok(made)
    }

    /// Opens the folder that one of this process's descriptors is of, [by a handle](Self::by_handle) of its own.
    pub fn of_descriptor(descriptor: RawFd) -> Result<Self> {
        Self::open(&path_through(descriptor))?.by_handle()
    }

    /// The same folder by a path that leads there wherever it has been moved, and whatever is mounted over it. Only Linux has one.
    /// That path, and those of the folders in it, last as long as this does.
    pub fn by_handle(&self) -> Result<Self> {
        let same = Self { path: path_through(self.handle.as_raw_fd()), ..self.clone() };
        same.check_place().map(|()| same)
    }

    /// Whether both are one folder.
    pub fn is(&self, other: &Self) -> bool {
        self.identity == other.identity
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether its path still leads to it.
    pub fn is_in_place(&self) -> Result<bool> {
        let found = if_found(fs::metadata(&self.path)).map_err(FileError::at(&self.path))?;
        Ok(found.is_some_and(|found| identity(&found) == self.identity))
    }

    /// Fails unless it does.
    pub fn check_place(&self) -> Result<()> {
        let moved = || FileError::at(&self.path)(io::Error::other("it was moved, deleted, unmounted or mounted over"));
        self.is_in_place()?.then_some(()).ok_or_else(moved)
    }

    /// Whether it is known not to.
    pub fn is_displaced(&self) -> bool {
        matches!(self.is_in_place(), Ok(false))
    }

    /// Whether both are reached through one mount of one file system.
    pub fn shares_mount_with(&self, other: &Self) -> bool {
        self.identity.0 == other.identity.0 && self.mount() == other.mount()
    }

    /// When and as what it was made.
    pub fn birth(&self) -> Result<Birth> {
        let found = self.handle.metadata().map_err(FileError::at(&self.path))?;
        let since = found.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
        Ok(Birth { inode: found.ino(), nanoseconds: since.unwrap_or_default().as_nanos() })
    }

    /// Only Linux tells, from 5.8 on.
    fn mount(&self) -> Option<u64> {
        #[cfg(target_os = "linux")]
        if let Ok(found) = rustix::fs::statx(&self.handle, "", AtFlags::EMPTY_PATH, rustix::fs::StatxFlags::MNT_ID) {
            return Some(found.stx_mnt_id);
        }
        None
    }

    /// Claims the folder until the last clone is dropped. Returns false if another handle has it.
    pub fn try_lock(&self) -> Result<bool> {
        match self.handle.try_lock() {
            Err(TryLockError::Error(error)) => Err(FileError::at(&self.path)(error)),
            claim => Ok(claim.is_ok()),
        }
    }

    /// A folder in this one, unless it is absent.
    pub fn folder(&self, name: impl AsRef<Path>) -> Result<Option<Self>> {
        self.has(&name)?.then(|| self.in_place(|| Self::open(&self.path.join(name)))).transpose()
    }

    /// A private folder directly in this one, which is made if need be. Its name is durable.
    pub fn make_folder(&self, name: impl AsRef<Path>) -> Result<Self> {
        self.call(Call::Open, &name, |_| match mkdirat(&self.handle, name.as_ref(), Mode::RWXU) {
            Err(rustix::io::Errno::EXIST) => Ok(()),
            made => Ok(made?),
        })?;
        self.sync()?;
        self.in_place(|| Self::open(&self.path.join(name)))
    }

    /// All that is in it, in order of name. Names that are not UTF-8 are not ours, and are left out.
    pub fn list(&self) -> Result<Vec<Entry>> {
        let list = || {
            let mut entries = Vec::new();
            for entry in fs::read_dir(&self.path)? {
                let entry = entry?;
                if let (Ok(name), Some(metadata)) = (entry.file_name().into_string(), if_found(entry.metadata())?) {
                    entries.push(Entry { name, length: metadata.len(), is_folder: metadata.is_dir() });
                }
            }
            entries.sort();
            io::Result::Ok(entries)
        };
        self.in_place(|| attempt(Call::Read, &self.path, list))
    }

    /// Whether anything has this name.
    pub fn has(&self, name: impl AsRef<Path>) -> Result<bool> {
        self.call(Call::Open, name, |path| Ok(if_found(path.symlink_metadata())?.is_some()))
    }

    /// Whether a path in it leads to a folder, through any links.
    pub fn has_folder(&self, name: impl AsRef<Path>) -> Result<bool> {
        self.call(Call::Open, name, |path| match if_found(path.metadata()) {
            Err(error) if error.kind() == io::ErrorKind::NotADirectory => Ok(false),
            found => Ok(found?.is_some_and(|it| it.is_dir())),
        })
    }

    /// That of the file which a name leads to, if any.
    pub fn stamp(&self, name: impl AsRef<Path>) -> Result<Option<Stamp>> {
        let found = self.call(Call::Open, name, |path| if_found(path.metadata()))?;
        Ok(found.map(|it| Stamp { identity: identity(&it), length: it.len(), changed: (it.ctime(), it.ctime_nsec()) }))
    }

    /// Whether a name still leads to an open file. One that was deleted or replaced takes writes and syncs as before, and ends with its handle.
    pub fn leads_to(&self, name: impl AsRef<Path>, file: &File) -> Result<bool> {
        let own = file.handle.metadata().map_err(FileError::at(&file.path))?;
        Ok(self.stamp(name)?.is_some_and(|found| found.identity == identity(&own)))
    }

    /// Opens a file to read, unless it is absent.
    pub fn file(&self, name: impl AsRef<Path>) -> Result<Option<File>> {
        self.call(Call::Open, name, |path| match if_found(fs::File::open(path))? {
            None if if_found(path.symlink_metadata())?.is_some() => Err(io::Error::other("its name leads to no file")),
            found => Ok(found.map(|handle| File { handle: Arc::new(handle), path: path.to_owned() })),
        })
    }

    /// Opens a file to read and write, and makes it, private, if it is absent. A new name is durable after [`Dir::sync`].
    pub fn file_to_write(&self, name: impl AsRef<Path>) -> Result<File> {
        self.open_with(name, OpenOptions::new().create(true).truncate(false).mode(0o600))
    }

    /// Opens a file to read and write that must be there.
    pub fn file_to_change(&self, name: impl AsRef<Path>) -> Result<File> {
        self.open_with(name, &mut OpenOptions::new())
    }

    /// Makes a private file that has no name, and so ends with its handle.
    pub fn nameless_file(&self) -> Result<File> {
        let handle = self.in_place(|| attempt(Call::Open, &self.path, || tempfile::tempfile_in(&self.path)))?;
        let handle = Arc::new(handle);
        crate::nameless::note(&self.path, &handle);
        Ok(File { handle, path: self.path.clone() })
    }

    /// A file's bytes, unless it is absent.
    pub fn read(&self, name: impl AsRef<Path>) -> Result<Option<Vec<u8>>> {
        self.file(name)?.map(|file| file.read()).transpose()
    }

    /// As [`Dir::read`], but from the disk and not from the kernel's cache.
    pub fn read_back(&self, name: impl AsRef<Path>) -> Result<Option<Vec<u8>>> {
        self.file(name)?.inspect(File::drop_cache).map(|file| file.read()).transpose()
    }

    /// Reads a file, which is damaged if `parse` makes nothing of it.
    pub fn parse<T>(&self, name: impl AsRef<Path>, parse: impl FnOnce(&[u8]) -> Option<T>) -> Result<Found<T>> {
        Ok(self.read(name)?.map_or(Found::Absent, |bytes| parse(&bytes).map_or(Found::Damaged, Found::Sound)))
    }

    /// Reads a file that holds one value in Borsh.
    pub fn decode<T: BorshDeserialize>(&self, name: impl AsRef<Path>) -> Result<Found<T>> {
        self.parse(name, |bytes| borsh::from_slice(bytes).ok())
    }

    /// Writes a new, private file, and waits for the disk. It fails if the name is taken. A crash may leave half a file.
    pub fn create(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
        let file = self.open_with(&name, OpenOptions::new().create_new(true).mode(0o600))?;
        let written = file.write_at(0, bytes).and_then(|()| file.sync()).and_then(|()| self.sync());
        written.inspect_err(|_| _ = self.remove(name))
    }

    /// Replaces a file in one step, and waits for the disk. Only one thread at a time may replace a name.
    pub fn replace(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
        self.replace_through(&name.as_ref().with_extension("draft"), name.as_ref(), bytes, 0o666, File::sync)?;
        self.sync()
    }

    /// The same for a file that only its owner may read.
    pub fn replace_privately(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
        self.replace_through(&name.as_ref().with_extension("draft"), name.as_ref(), bytes, 0o600, File::sync)?;
        self.sync()
    }

    /// Replaces a file likewise with its namesake in another folder, if there is one.
    pub fn copy_from(&self, other: &Self, name: &str) -> Result<()> {
        other.read(name)?.map_or(Ok(()), |bytes| self.replace_privately(name, &bytes))
    }

    /// Replaces a file in one step, without waiting for the disk: for what can be had again, and is checked when read.
    pub fn replace_unsynced(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
        let draft = name.as_ref().with_extension(format!("{}.draft", std::process::id()));
        self.replace_through(&draft, name.as_ref(), bytes, 0o666, |_| Ok(()))
    }

    /// Writes a private file where it lies, so that no copy of a secret is left behind, and waits for the disk.
    pub fn overwrite(&self, name: impl AsRef<Path>, bytes: &[u8]) -> Result<()> {
        let file = self.file_to_write(name)?;
        file.write_at(0, bytes)?;
        file.set_length(bytes.len() as u64)?;
        file.sync()?;
        self.sync()
    }

    /// Overwrites a small file with zeros, if it is there, deletes it, and waits for the disk.
    pub fn shred(&self, name: impl AsRef<Path>) -> Result<()> {
        if self.has(&name)? {
            let file = self.file_to_write(&name)?;
            file.write_at(0, &vec![0; file.length()? as usize])?;
            file.sync()?;
            self.remove(name)?;
        }
        self.sync()
    }

    /// Renames a file or a folder, over any file of that name. It is durable after [`Dir::sync`].
    pub fn rename(&self, from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
        self.call(Call::Rename, &from, |_| Ok(renameat(&self.handle, from.as_ref(), &self.handle, to.as_ref())?))
    }

    /// Moves a file or a folder out of the way, to the first free `NAME.aside-N`, and waits for the disk. Returns that name.
    pub fn set_aside(&self, name: &str) -> Result<String> {
        let mut number = 0;
        loop {
            let aside = Self::name_aside(name, number);
            if !self.has(&aside)? {
                self.rename(name, &aside)?;
                return self.sync().map(|()| aside);
            }
            number += 1;
        }
    }

    /// A name that [`Entry::aside_from`] knows.
    pub fn name_aside(name: &str, label: impl std::fmt::Display) -> String {
        format!("{name}{ASIDE}{label}")
    }

    /// Deletes a file, if it is there. It is durable after [`Dir::sync`].
    pub fn remove(&self, name: impl AsRef<Path>) -> Result<()> {
        self.unlink(name.as_ref(), AtFlags::empty())
    }

    /// Deletes a folder with all that is in it, if it is there. It is durable after [`Dir::sync`].
    pub fn remove_folder(&self, name: impl AsRef<Path>) -> Result<()> {
        let Some(folder) = self.folder(&name)? else { return Ok(()) };
        for entry in folder.list()? {
            if entry.is_folder { folder.remove_folder(entry.name) } else { folder.remove(entry.name) }?;
        }
        self.unlink(name.as_ref(), AtFlags::REMOVEDIR)
    }

    /// Makes its names durable.
    pub fn sync(&self) -> Result<()> {
        self.in_place(|| attempt(Call::Sync, &self.path, || self.handle.sync_all()))
    }

    fn unlink(&self, name: &Path, flags: AtFlags) -> Result<()> {
        self.call(Call::Remove, name, |_| if_found(unlinkat(&self.handle, name, flags).map_err(Into::into))).map(drop)
    }

    fn replace_through(
        &self,
        draft: &Path,
        name: &Path,
        bytes: &[u8],
        mode: u32,
        finish: fn(&File) -> Result<()>,
    ) -> Result<()> {
        let file = self.open_with(draft, OpenOptions::new().create(true).truncate(false).mode(mode))?;
        let replace = || {
            file.write_at(0, bytes)?;
            file.set_length(bytes.len() as u64)?;
            finish(&file)?;
            self.rename(draft, name)
        };
        replace().inspect_err(|_| _ = self.remove(draft))
    }

    /// The options must not truncate, for only afterwards is it known that the file is this folder's.
    fn open_with(&self, name: impl AsRef<Path>, options: &mut OpenOptions) -> Result<File> {
        options.read(true).write(true);
        self.call(Call::Open, name, |path| Ok(File { handle: options.open(path)?.into(), path: path.to_owned() }))
    }

    fn call<T>(&self, call: Call, name: impl AsRef<Path>, make: impl FnOnce(&Path) -> io::Result<T>) -> Result<T> {
        let path = self.path.join(name);
        self.in_place(|| attempt(call, &path, || make(&path)))
    }

    /// Work that goes by the path counts only if that led here both before it and after it.
    pub fn in_place<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.check_place()?;
        let done = work();
        self.check_place().and(done)
    }
}

impl AsFd for Dir {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.handle.as_fd()
    }
}

fn path_through(descriptor: RawFd) -> PathBuf {
    format!("/proc/self/fd/{descriptor}").into()
}

const ASIDE: &str = ".aside-";

impl Entry {
    /// The name that it had, if it has been set aside.
    pub fn aside_from(&self) -> Option<&str> {
        self.name.rsplit_once(ASIDE).map(|(name, _)| name)
    }
}

/// The bytes of the files under `path`. Those that vanish meanwhile count for nothing.
pub fn tree_bytes(path: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        entry.metadata().map_or(0, |it| if it.is_dir() { tree_bytes(&entry.path()) } else { it.len() })
    };
    fs::read_dir(path).into_iter().flatten().flatten().map(size).sum()
}

fn identity(metadata: &fs::Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

/// Takes "there is no such file" for an answer.
fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}
