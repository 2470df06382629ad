//! A node's secrets: the key that names it, and an epoch key for each registration whose committees still need it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use ledgerline_client::files::{format_key, parse_key};
use ledgerline_committee::{EpochKey, EpochSecret, Keys, SigningKey};
use ledgerline_disk::{Dir, Result};
use ledgerline_sharing::{Digest, Seed};

use crate::lock;

pub(crate) const IDENTITY: &str = "identity.key";
pub(crate) const EPOCH_KEYS: &str = "epoch-keys";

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

/// A node's keys. Each epoch key is a file, named by the number of the registration that it answered.
pub struct Keyring {
    /// Signs all that the node says.
    pub signing: SigningKey,
    identity: Seed,
    /// The node's folder.
    node: Dir,
    /// A damaged file is `None`, and is erased like the rest.
    epochs: Mutex<BTreeMap<u64, Option<Epoch>>>,
    /// Held while making, mending or erasing, so that no key is written again behind the eraser.
    writing: Mutex<()>,
}

impl Keyring {
    /// Fails if any key is unavailable, for the node would otherwise give up the seats that were drawn with it.
    pub(crate) fn open(identity: Seed, node: Dir) -> Result<Self> {
        let (signing, folder) = (SigningKey::new(&identity), node.make_folder(EPOCH_KEYS)?);
        let mut epochs = BTreeMap::new();
        for file in folder.list()? {
            if let Ok(registration) = file.name.parse() {
                epochs.insert(registration, read(&folder, &file.name)?.map(|seed| Epoch::new(&signing, seed)));
            }
        }
        Ok(Self { signing, identity, node, epochs: epochs.into(), writing: Mutex::default() })
    }

    /// The secrets for a seat that was drawn with this key, unless they have been erased.
    pub fn behind(&self, key: &EpochKey) -> Option<Arc<Keys>> {
        lock(&self.epochs).values().flatten().find(|held| held.key == *key).map(|held| held.secrets.clone())
    }

    /// The secrets with which the node answers a registration. They are on disk when this returns, so it blocks.
    pub fn for_registration(&self, registration: u64) -> Result<Arc<Keys>> {
        let _writing = lock(&self.writing);
        if let Some(Some(held)) = lock(&self.epochs).get(&registration) {
            return Ok(held.secrets.clone());
        }
        let (folder, name) = (self.node.make_folder(EPOCH_KEYS)?, registration.to_string());
        // An earlier try may have left half a key, or a whole one that it could not sync.
        let made = Epoch::new(&self.signing, read(&folder, &name)?.unwrap_or_else(Seed::fresh));
        folder.overwrite(&name, &format_key(&made.seed))?;
        lock(&self.epochs).insert(registration, Some(made.clone()));
        Ok(made.secrets)
    }

    /// The registrations before `registration` whose keys are not among `needed`.
    pub fn spent(&self, registration: u64, needed: &[EpochKey]) -> Vec<u64> {
        let epochs = lock(&self.epochs);
        let spent =
            epochs.range(..registration).filter(|(_, held)| held.as_ref().is_none_or(|it| !needed.contains(&it.key)));
        spent.map(|(&registration, _)| registration).collect()
    }

    /// Mends the files of all its keys. This blocks.
    pub fn mend(&self) -> Result<()> {
        let _writing = lock(&self.writing);
        let identity = mend(&self.node, IDENTITY, &self.identity);
        let folder = self.node.folder(EPOCH_KEYS)?.map_or_else(|| self.node.make_folder(EPOCH_KEYS), Ok)?;
        let epochs = lock(&self.epochs).clone();
        let held = epochs.iter().filter_map(|(registration, held)| Some((registration.to_string(), held.as_ref()?)));
        held.map(|(name, held)| mend(&folder, &name, &held.seed)).fold(identity, Result::and)
    }

    /// Overwrites a key where it lies, and deletes it, with whatever was set aside from its file. This blocks.
    pub fn erase(&self, registration: u64) -> Result<()> {
        let _writing = lock(&self.writing);
        lock(&self.epochs).insert(registration, None);
        if let Some(folder) = self.node.folder(EPOCH_KEYS)? {
            let name = registration.to_string();
            for aside in folder.list()?.iter().filter(|file| file.aside_from() == Some(&name)) {
                folder.shred(&aside.name)?;
            }
            folder.shred(&name)?;
        }
        lock(&self.epochs).remove(&registration);
        Ok(())
    }
}

/// `None` if the file is absent or damaged.
fn read(folder: &Dir, name: &str) -> Result<Option<Seed>> {
    Ok(folder.read_back(name)?.and_then(|bytes| parse_key(&bytes).ok()))
}

/// Writes a key again in the file that it came from, unless that still gives it.
fn mend(folder: &Dir, name: &str, seed: &Seed) -> Result<()> {
    match read(folder, name) {
        Ok(Some(found)) if found == *seed => return Ok(()),
        // The file has no checksum. This may be rot, or a key that somebody has put there.
        Ok(Some(other)) => {
            let aside = Dir::name_aside(name, hex::encode(&Digest::of("key set aside", &other).0[..8]));
            folder.overwrite(aside, &format_key(&other))?;
        }
        // The same bytes do a sound file no harm, and writing makes a disk replace a bad sector.
        Ok(None) | Err(_) => {}
    }
    tracing::warn!(path = %folder.path().join(name).display(), "a key's file does not give it, and is written again");
    folder.overwrite(name, &format_key(seed))
}

#[cfg(test)]
mod tests {
    use ledgerline_disk::faults::{self, Call};

    use super::*;

    fn open(node: &tempfile::TempDir) -> Result<Keyring> {
        Keyring::open(Seed([1; 32]), Dir::open(node.path())?)
    }

    #[test]
    fn an_epoch_key_and_the_whole_way_to_it_are_on_disk_before_anybody_is_told_of_it() {
        let (node, (sender, synced)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
        let _watching = faults::inject(node.path(), move |call, path| {
            sender.send((call, path.to_owned())).map_err(std::io::Error::other)
        });
        open(&node).unwrap().for_registration(7).unwrap();
        let calls = Vec::from_iter(synced.try_iter());
        let is_synced = |name| calls.contains(&(Call::Sync, node.path().join(name)));
        assert!(["epoch-keys/7", "epoch-keys", ""].into_iter().all(is_synced), "{calls:?}");
    }

    #[test]
    fn a_key_that_cannot_be_read_is_neither_passed_over_nor_replaced() {
        let node = tempfile::tempdir().unwrap();
        let key = open(&node).unwrap().for_registration(7).unwrap().epoch.public();
        for call in [Call::Open, Call::Read] {
            let _failing = faults::fail(&node.path().join("epoch-keys/7"), call);
            assert!(open(&node).is_err());
        }
        assert!(open(&node).unwrap().behind(&key).is_some());
    }

    #[test]
    fn another_key_in_a_keys_file_is_set_aside_and_erased_with_it() {
        let node = tempfile::tempdir().unwrap();
        let (keys, other) = (open(&node).unwrap(), Seed([2; 32]));
        let key = keys.for_registration(7).unwrap().epoch.public();
        let folder = keys.node.make_folder(EPOCH_KEYS).unwrap();
        folder.overwrite("7", &format_key(&other)).unwrap();
        keys.mend().unwrap();
        assert!(open(&node).unwrap().behind(&key).is_some());
        assert!(read(&folder, &folder.list().unwrap()[1].name).unwrap() == Some(other));
        keys.erase(7).unwrap();
        assert_eq!(folder.list().unwrap(), []);
    }
}
