//! A node's secrets: the key that names it, and an epoch key for each muster whose committees still need it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use ledgerline_client::files::{self, FileError};
use ledgerline_committee::{EpochKey, EpochSecret, Keys, SigningKey};
use ledgerline_sharing::Seed;
use ledgerline_store::make_durably;

use crate::lock;

/// An epoch key, the secrets behind it, and what its file holds.
#[derive(Clone)]
struct Epoch {
    key: EpochKey,
    secrets: Arc<Keys>,
    seed: Seed,
}

impl Epoch {
    fn new(signing: &SigningKey, seed: Seed) -> Self {
        let keys = Keys { signing: signing.clone(), epoch: EpochSecret::new(&seed) };
        Self { key: keys.epoch.public(), secrets: Arc::new(keys), seed }
    }
}

/// A node's keys. Each epoch key is a file, named by the number of the muster that it answered.
pub struct Keyring {
    /// Signs all that the node says.
    pub signing: SigningKey,
    folder: PathBuf,
    /// A file that cannot be read is `None`, and is erased like the rest.
    epochs: Mutex<BTreeMap<u64, Option<Epoch>>>,
    /// Held while mending or erasing, so that no key is written again behind the eraser.
    writing: Mutex<()>,
}

impl Keyring {
    pub(crate) fn open(signing: SigningKey, folder: PathBuf) -> Result<Self, FileError> {
        let list = || make_durably(&folder).and_then(|()| fs::read_dir(&folder)?.collect::<io::Result<Vec<_>>>());
        let mut epochs = BTreeMap::new();
        for file in list().map_err(FileError::at(&folder))? {
            if let Some(muster) = file.file_name().to_str().and_then(|name| name.parse().ok()) {
                epochs.insert(muster, files::read_key(&file.path()).ok().map(|seed| Epoch::new(&signing, seed)));
            }
        }
        Ok(Self { signing, folder, epochs: epochs.into(), writing: Mutex::default() })
    }

    /// The secrets for a seat that was drawn with this key, unless they have been erased.
    pub fn behind(&self, key: &EpochKey) -> Option<Arc<Keys>> {
        lock(&self.epochs).values().flatten().find(|held| held.key == *key).map(|held| held.secrets.clone())
    }

    /// The secrets with which the node answers a muster. They are on disk when this returns, so it blocks.
    pub fn for_muster(&self, muster: u64) -> Result<Arc<Keys>, FileError> {
        if let Some(Some(held)) = lock(&self.epochs).get(&muster) {
            return Ok(held.secrets.clone());
        }
        let path = self.folder.join(muster.to_string());
        // A crash or a full disk may have left half a key, which nobody was told of.
        _ = fs::remove_file(&path);
        let made = Epoch::new(&self.signing, files::create_key(&path)?);
        self.sync().map_err(FileError::at(&self.folder))?;
        lock(&self.epochs).insert(muster, Some(made.clone()));
        Ok(made.secrets)
    }

    /// The musters before `muster` whose keys are not among `needed`.
    pub(crate) fn spent(&self, muster: u64, needed: &[EpochKey]) -> Vec<u64> {
        let epochs = lock(&self.epochs);
        let spent = epochs.range(..muster).filter(|(_, held)| held.as_ref().is_none_or(|it| !needed.contains(&it.key)));
        spent.map(|(&muster, _)| muster).collect()
    }

    /// Mends the files of its epoch keys. This blocks.
    pub(crate) fn mend(&self) -> io::Result<()> {
        let _writing = lock(&self.writing);
        let epochs = lock(&self.epochs).clone();
        let mut held = epochs.iter().filter_map(|(muster, held)| Some((muster.to_string(), held.as_ref()?)));
        held.try_for_each(|(name, held)| mend(&self.folder.join(name), &held.seed))
    }

    /// Overwrites a key where it lies, and deletes it. This blocks.
    pub(crate) fn erase(&self, muster: u64) -> io::Result<()> {
        let _writing = lock(&self.writing);
        lock(&self.epochs).insert(muster, None);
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

/// Writes a key again where it lies, unless its file still gives it. This blocks.
pub(crate) fn mend(path: &Path, seed: &Seed) -> io::Result<()> {
    if files::read_key(path).is_ok_and(|found| found.0 == seed.0) {
        return Ok(());
    }
    tracing::warn!(path = %path.display(), "a key's file is damaged, and is written again");
    let folder = path.parent().ok_or(io::ErrorKind::InvalidInput)?;
    make_durably(folder)?;
    let mut file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    let text = format!("{}\n", hex::encode(seed.0));
    file.write_all(text.as_bytes()).and_then(|()| file.set_len(text.len() as u64)).and_then(|()| file.sync_all())?;
    File::open(folder)?.sync_all()
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_key_and_the_whole_way_to_it_are_on_disk_before_anybody_is_told_of_it() {
        let scratch = tempfile::tempdir().unwrap();
        let node = scratch.path().canonicalize().unwrap();
        let synced = crate::synced::by(|| {
            Keyring::open(SigningKey::new(&Seed([1; 32])), node.join("keys")).unwrap().for_muster(7).unwrap();
        });
        assert!([node.join("keys/7"), node.join("keys"), node].iter().all(|it| synced.contains(it)), "{synced:?}");
    }
}
