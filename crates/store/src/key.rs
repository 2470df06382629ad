//! The two files that each hold a store's key.

use std::io;

use ledgerline_sharing::{Digest, Seed};
use zeroize::Zeroizing;

use crate::Error;
use crate::disk::Disk;
use crate::file_name::FileName;

const COPIES: [FileName; 2] = [FileName::Key, FileName::KeyCopy];
/// The key and its hash.
const LENGTH: usize = 64;

/// Which of the files are known to have held the key that is in use.
pub(crate) struct KeyFiles([bool; 2]);

impl KeyFiles {
    /// Reads the key from the first file that gives one. If both are known to have none, a store that `is_empty` gets a new one.
    pub fn open(disk: &dyn Disk, is_empty: bool) -> Result<(Self, Seed), Error> {
        let found = COPIES.map(|name| read(disk, name));
        let sound = found.iter().flatten().flatten().next().cloned();
        let mut files = Self(found.each_ref().map(|it| it.as_ref().is_ok_and(|it| it.is_none() || *it == sound)));
        let key = match (sound, found.into_iter().find_map(Result::err)) {
            (Some(key), _) => key,
            (None, Some(error)) => return Err(error.into()),
            (None, None) if is_empty => Seed::fresh(),
            (None, None) => return Err(Error::KeyLost),
        };
        if is_empty {
            // The opening that made the key may have failed to sync it, or been killed before it could.
            COPIES.into_iter().zip(files.0).filter(|it| it.1).try_for_each(|(name, _)| write(disk, name, &key))?;
        }
        // One copy is enough to go on with, and the next mending reports what stands in the way of the other.
        let _ = files.mend(disk, &key);
        Ok((files, key))
    }

    /// Writes the key again in each file that no longer gives it, unless that might destroy another key.
    pub fn mend(&mut self, disk: &dyn Disk, key: &Seed) -> Result<(), Error> {
        let mend = |(name, is_ours): (FileName, &mut bool)| match read(disk, name) {
            Ok(Some(found)) => {
                *is_ours = found == *key;
                if *is_ours { Ok(()) } else { Err(Error::OtherKey) }
            }
            Err(error) if !*is_ours => Err(error.into()),
            // Writing is also what makes a disk replace a bad sector.
            Ok(None) | Err(_) => write(disk, name, key),
        };
        COPIES.into_iter().zip(&mut self.0).map(mend).fold(Ok(()), Result::and)
    }
}

/// Overwrites both where they lie.
pub(crate) fn destroy(disk: &dyn Disk) -> io::Result<()> {
    for name in COPIES.map(|name| name.to_string()) {
        if disk.open(&name)?.is_some() {
            let file = disk.create(&name)?;
            file.write(0, &[0; LENGTH])?;
            file.sync()?;
        }
    }
    Ok(())
}

fn checksum(key: &Seed) -> Digest {
    Digest::of("store key", key)
}

fn write(disk: &dyn Disk, name: FileName, key: &Seed) -> Result<(), Error> {
    let file = disk.create(&name.to_string())?;
    file.write(0, &Zeroizing::new([key.0, checksum(key).0].concat()))?;
    file.sync()?;
    Ok(disk.sync()?)
}

/// `None` if the file is absent or damaged.
fn read(disk: &dyn Disk, name: FileName) -> io::Result<Option<Seed>> {
    let Some(file) = disk.open(&name.to_string())? else { return Ok(None) };
    file.drop_cache();
    let (mut key, mut sum) = (Seed([0; 32]), Digest::default());
    let is_whole = file.read(0, &mut key.0)? && file.read(32, &mut sum.0)?;
    Ok((is_whole && checksum(&key) == sum).then_some(key))
}
