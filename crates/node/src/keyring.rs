//! A node's secrets: the key that names it, and an epoch key for each muster whose committees still need it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use ledgerline_client::files::{self, FileError};
use ledgerline_committee::{EpochKey, EpochSecret, Keys, SigningKey};
use ledgerline_sharing::Seed;
use ledgerline_store::make_durably;

use crate::lock;

/// An epoch key, and the secrets behind it.
type Pair = (EpochKey, Arc<Keys>);

/// A node's keys. Each epoch key is a file, named by the number of the muster that it answered.
pub struct Keyring {
    /// Signs all that the node says.
    pub signing: SigningKey,
    folder: PathBuf,
    /// A file that cannot be read is `None`, and is erased like the rest.
    epochs: Mutex<BTreeMap<u64, Option<Pair>>>,
}

impl Keyring {
    pub(crate) fn open(signing: SigningKey, folder: PathBuf) -> Result<Self, FileError> {
        let list = || make_durably(&folder).and_then(|()| fs::read_dir(&folder)?.collect::<io::Result<Vec<_>>>());
        let mut epochs = BTreeMap::new();
        for file in list().map_err(FileError::at(&folder))? {
            if let Some(muster) = file.file_name().to_str().and_then(|name| name.parse().ok()) {
                epochs.insert(muster, files::read_key(&file.path()).ok().map(|seed| pair(&signing, &seed)));
            }
        }
        Ok(Self { signing, folder, epochs: epochs.into() })
    }

    /// The secrets for a seat that was drawn with this key, unless they have been erased.
    pub fn behind(&self, key: &EpochKey) -> Option<Arc<Keys>> {
        lock(&self.epochs).values().flatten().find(|held| held.0 == *key).map(|held| held.1.clone())
    }

    /// The secrets with which the node answers a muster. They are on disk when this returns, so it blocks.
    pub fn for_muster(&self, muster: u64) -> Result<Arc<Keys>, FileError> {
        if let Some(Some((_, keys))) = lock(&self.epochs).get(&muster) {
            return Ok(keys.clone());
        }
        let path = self.folder.join(muster.to_string());
        // A crash or a full disk may have left half a key, which nobody was told of.
        _ = fs::remove_file(&path);
        let (key, keys) = pair(&self.signing, &files::create_key(&path)?);
        self.sync().map_err(FileError::at(&self.folder))?;
        lock(&self.epochs).insert(muster, Some((key, keys.clone())));
        Ok(keys)
    }

    /// The musters before `muster` whose keys are not among `needed`.
    pub(crate) fn spent(&self, muster: u64, needed: &[EpochKey]) -> Vec<u64> {
        let epochs = lock(&self.epochs);
        let spent = epochs.range(..muster).filter(|(_, held)| held.as_ref().is_none_or(|it| !needed.contains(&it.0)));
        spent.map(|(&muster, _)| muster).collect()
    }

    /// Overwrites a key where it lies, and deletes it. This blocks.
    pub(crate) fn erase(&self, muster: u64) -> io::Result<()> {
        let path = self.folder.join(muster.to_string());
        if path.exists() {
            let mut file = File::options().write(true).open(&path)?;
            file.write_all(&[0; 128]).and_then(|()| file.sync_all())?;
            fs::remove_file(&path).and_then(|()| self.sync())?;
        }
        lock(&self.epochs).remove(&muster);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.folder)?.sync_all()
    }
}

fn pair(signing: &SigningKey, seed: &Seed) -> Pair {
    let keys = Keys { signing: signing.clone(), epoch: EpochSecret::new(seed) };
    (keys.epoch.public(), Arc::new(keys))
}
