//! The folder that `--network` names.
//!
//! ```text
//! charter        all that a client trusts
//! checkpoint     the last state that it verified
//! tags-PSEUDONYM the uploads that a driver has made, so that `contribute` need not fetch them again
//! hints          nodes through which to find the network, should those in the charter and the checkpoint be gone
//! keys/          analyst.key, driver.key; on a local network also drivers.key, from which `load` derives each driver's,
//!                enrolment.key and the member groups' keys
//! nodes/0, ...   on a local network, the nodes' folders
//! ```

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ledgerline_committee::SigningKey;
use ledgerline_council::GroupKey;
use ledgerline_ledger::{Network, Rules, Snapshot};
use ledgerline_sharing::Seed;

use crate::Client;
use crate::files::{self, FileError};

/// A user's folder for one network.
pub struct Home {
    path: PathBuf,
    network: Arc<Network>,
}

impl Home {
    /// Reads the charter.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        let network = Arc::new(files::read_charter(&charter_path(path))?);
        Ok(Self { network, path: std::path::absolute(path).map_err(FileError::at(path))? })
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The network.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The secret of one of the keys, such as `analyst` or `enrolment`.
    pub fn secret(&self, name: &str) -> Result<Seed, FileError> {
        let advice = match name {
            "analyst" | "driver" => "`ledgerline charter adopt` gives a folder one",
            "enrolment" => {
                "only whoever enrols drivers has it. A driver joins on the cooperative's page, and gives \
                 `ledgerline contribute --key` the key file from there"
            }
            "drivers" => {
                "only a folder that `ledgerline local up` made can play many drivers. `ledgerline contribute` sends your own trips"
            }
            _ => "only the folder that `ledgerline local up` made has the member groups' keys",
        };
        files::read_key(&key_path(&self.path, name)).map_err(|FileError { path, cause }| FileError {
            path,
            cause: files::reworded(cause, NotFound, &format!("there is no such key; {advice}")),
        })
    }

    /// A client that starts from the last state verified here. Await [`Client::ready`] before believing it.
    pub fn client(&self, key: &SigningKey) -> Client {
        Client::start(self.network.clone(), key, Some(&self.path.join("checkpoint")), files::read_hints(&self.hints()))
    }

    /// The council's key, as of the last state verified here.
    pub fn council_key(&self) -> GroupKey {
        GroupKey(self.last_seen().state.council().key(&self.network))
    }

    /// The network's rules, likewise.
    pub fn rules(&self) -> Rules {
        self.last_seen().state.rules()
    }

    fn last_seen(&self) -> Snapshot {
        crate::recall(&self.network, &self.path.join("checkpoint")).unwrap_or_else(|| Snapshot::founding(&self.network))
    }

    /// Lists nodes through which to find the network, as lines of `ID@ADDRESS`.
    pub fn hints(&self) -> PathBuf {
        self.path.join("hints")
    }

    /// Keeps a client's state for the next command, which starts faster for it, and never sees an older one.
    pub fn remember(&self, client: &Client) {
        if let Err(error) = client.remember(&self.path.join("checkpoint")) {
            eprintln!("warning: {error}: {}", error.cause);
        }
    }
}

/// Where such a folder has its charter.
pub fn charter_path(home: &Path) -> PathBuf {
    home.join("charter")
}

/// Where it has a key.
pub fn key_path(home: &Path, name: &str) -> PathBuf {
    home.join("keys").join(format!("{name}.key"))
}
