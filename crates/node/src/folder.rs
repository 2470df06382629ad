//! A node's folder. The node touches nothing outside it.
//!
//! ```text
//! config.json  identity.key  charter  vouch                who it is; written once
//! epoch-keys/                                              one for each committee that it is on, and one for the next
//! leaving                                                  there if its owner wants it relieved of its seats
//! hints                                                    where other nodes were last seen
//! decree                                                   only for a member of a council that replaces a lost one
//! lock                                                     held, with its process id, by the node that runs
//! data/                                                    all that it learns; may be lost or rolled back
//! ```

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use ledgerline_client::files::{self, FileError};
use ledgerline_client::wire;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{Councillor, Network, Signed, Vouch};
use ledgerline_sharing::Seed;
use serde::{Deserialize, Serialize};

use crate::Keyring;

/// What a volunteer chooses.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// Where the node listens for nodes and clients.
    pub address: SocketAddr,
    /// Two more ports, on which it takes part in consensus in turn. Without them it never stands for the council.
    #[serde(default)]
    pub council_ports: Option<[u16; 2]>,
    /// Where it serves browsers, if it does. See `docs/web.md`.
    #[serde(default)]
    pub gateway: Option<SocketAddr>,
    /// For a founding member of the council: where each member, itself included, listens for the others' votes.
    #[serde(default)]
    pub council: Vec<CouncilLinks>,
}

impl Config {
    /// The founding council, if this node was on it.
    pub fn founders(&self) -> Vec<Councillor> {
        self.council.iter().map(|&CouncilLinks { id, address }| Councillor { id, address }).collect()
    }
}

/// Where one council member takes part in consensus.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CouncilLinks {
    /// The member.
    #[serde(with = "as_text")]
    pub id: PublicKey,
    /// A port apart from its node's.
    pub address: SocketAddr,
}

mod as_text {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::PublicKey;

    pub fn serialize<S: Serializer>(key: &PublicKey, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(key)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<PublicKey, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// The right to run the node of a folder. The kernel takes it back when the process ends, however that happens.
pub struct Lock {
    _file: File,
}

/// Where a node lives.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// A folder that may or may not hold a node yet.
    pub fn new(path: PathBuf) -> Self {
        Self(path)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Where the node keeps all that it learns.
    pub fn data(&self) -> PathBuf {
        self.0.join("data")
    }

    /// How much more the disk that holds its data has room for.
    pub fn free_bytes(&self) -> std::io::Result<u64> {
        let disk = rustix::fs::statvfs(self.data())?;
        Ok(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Lists nodes through which to find the network, as lines of `ID@ADDRESS`.
    pub fn hints(&self) -> PathBuf {
        self.0.join("hints")
    }

    /// May hold the member groups' decree, with the state that it starts from. The node reads it when it starts.
    pub fn decree(&self) -> PathBuf {
        self.0.join("decree")
    }

    /// Makes a new node's keys, and returns its name.
    pub fn create(&self) -> Result<PublicKey, FileError> {
        fs::create_dir_all(self.data()).map_err(FileError::at(&self.0))?;
        files::create_key(&self.0.join("identity.key")).map(|seed| SigningKey::new(&seed).public())
    }

    /// Tells a new node where to listen.
    pub fn configure(&self, config: &Config) -> Result<(), FileError> {
        let path = self.0.join("config.json");
        files::create(&path, &serde_json::to_vec_pretty(config).map_err(FileError::at(&path))?)
    }

    /// Gives a new node its network, and a member group's word for it.
    pub fn enlist(&self, network: &Network, vouch: &Signed<Vouch>) -> Result<(), FileError> {
        files::create(&self.0.join("charter"), &wire::encode(network.charter()))?;
        files::create(&self.0.join("vouch"), &wire::encode(vouch))
    }

    /// The node's settings.
    pub fn config(&self) -> Result<Config, FileError> {
        let path = self.0.join("config.json");
        serde_json::from_slice(&fs::read(&path).map_err(FileError::at(&path))?).map_err(FileError::at(&path))
    }

    /// The node's name.
    pub fn id(&self) -> Result<PublicKey, FileError> {
        self.identity().map(|seed| SigningKey::new(&seed).public())
    }

    pub(crate) fn identity(&self) -> Result<Seed, FileError> {
        files::read_key(&self.0.join("identity.key"))
    }

    /// The node's secrets.
    pub fn keys(&self) -> Result<Keyring, FileError> {
        Keyring::open(SigningKey::new(&self.identity()?), self.0.join("epoch-keys"))
    }

    /// Has the node ask to be relieved of its seats. It should go on running until it has been.
    pub fn leave(&self) -> Result<(), FileError> {
        files::replace(&self.0.join("leaving"), &[])
    }

    pub(crate) fn is_leaving(&self) -> bool {
        self.0.join("leaving").exists()
    }

    pub(crate) fn network(&self) -> Result<Network, FileError> {
        files::read_charter(&self.0.join("charter"))
    }

    pub(crate) fn vouch(&self) -> Result<Signed<Vouch>, FileError> {
        files::read(&self.0.join("vouch"))
    }

    /// Claims the folder for this process, unless another has it.
    pub(crate) fn try_lock(&self) -> Result<Option<Lock>, FileError> {
        let path = self.0.join("lock");
        let claim = || {
            let mut file = File::options().write(true).create(true).truncate(false).open(&path)?;
            match file.try_lock() {
                // One write of a fixed width: a reader never sees half of it, and a full disk has room for it.
                Ok(()) => file.write_all(format!("{:10}\n", std::process::id()).as_bytes())?,
                Err(TryLockError::WouldBlock) => return Ok(None),
                Err(TryLockError::Error(error)) => return Err(error),
            }
            Ok(Some(Lock { _file: file }))
        };
        claim().map_err(FileError::at(&path))
    }

    /// Whether a process has the folder. A zombie has not, and nor has a stranger that was given a dead node's id.
    pub fn is_locked(&self) -> bool {
        File::open(self.0.join("lock"))
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)))
    }

    /// The id of the last process that had the folder.
    pub fn last_pid(&self) -> Option<u32> {
        fs::read_to_string(self.0.join("lock")).ok()?.trim().parse().ok()
    }
}
