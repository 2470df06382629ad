//! The folder that `--network` names.
//!
//! ```text
//! charter        all that a client trusts
//! checkpoint     the last state that it verified
//! hints          nodes through which to find the network, should those in the charter and the checkpoint be gone
//! keys/          analyst.key, driver.key; on a local network also drivers.key, from which `load` derives each driver's,
//!                enrolment.key and the member groups' keys
//! nodes/0, ...   on a local network, the nodes' folders
//! ```

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use ledgerline_client::{Client, files};
use ledgerline_committee::SigningKey;
use ledgerline_council::GroupKey;
use ledgerline_ledger::{Network, Rules, Snapshot};
use ledgerline_query::Schema;
use ledgerline_sharing::Seed;

use crate::Failure;

/// How long the log gets to say which cities there are, before a file that is not to be sent is read without its word.
const PATIENCE: Duration = Duration::from_secs(20);

/// A user's folder for one network.
pub struct Home {
    path: PathBuf,
    network: Arc<Network>,
}

impl Home {
    /// Reads the charter.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let network = files::read_charter(&charter_path(path)).map_err(Failure::bad_input);
        let advice = || format!("{} holds no network; start one with `ledgerline local up`", path.display());
        Ok(Self { network: Arc::new(network.with_context(advice)?), path: std::path::absolute(path)? })
    }

    /// Makes a folder for `network`, with new keys for an analyst and a driver.
    pub fn create(path: &Path, network: &Network) -> anyhow::Result<Self> {
        create_keys_folder(path)?;
        for name in ["analyst", "driver"] {
            files::create_key(&key_path(path, name)).map_err(Failure::bad_input)?;
        }
        files::create_charter(&charter_path(path), network)?;
        Self::open(path)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The network.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// One of the keys, such as `analyst` or `enrolment`.
    pub fn key(&self, name: &str) -> Result<SigningKey, Failure> {
        self.secret(name).map(|seed| SigningKey::new(&seed))
    }

    /// One of the keys, as the secret that it is made from.
    pub fn secret(&self, name: &str) -> Result<Seed, Failure> {
        files::read_key(&key_path(&self.path, name)).map_err(Failure::bad_input)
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
        ledgerline_client::recall(&self.network, &self.path.join("checkpoint"))
            .unwrap_or_else(|| Snapshot::founding(&self.network))
    }

    /// Lists nodes through which to find the network, as lines of `ID@ADDRESS`.
    pub fn hints(&self) -> PathBuf {
        self.path.join("hints")
    }

    /// Keeps a client's state for the next command, which starts faster for it, and never sees an older one.
    pub fn remember(&self, client: &Client) {
        if let Err(error) = client.remember(&self.path.join("checkpoint")) {
            eprintln!("warning: {:#}", anyhow::Error::from(error));
        }
    }
}

/// What a trip is now. That a city is not listed is a final word, so this waits for the log if the charter lets it add any.
pub(crate) async fn schema(client: &Client) -> Schema {
    if client.network().charter().schema.spare() > 0 {
        client.ready().await;
        client.catch_up().await;
    }
    client.replica().format(None).schema().clone()
}

/// The same, or what it last was if the log is out of reach, so that files can be tried offline. Nothing may be sent by it.
pub(crate) async fn trial_schema(client: &Client, timeout: Option<Duration>) -> Schema {
    tokio::time::timeout(timeout.unwrap_or(PATIENCE).min(PATIENCE), schema(client)).await.unwrap_or_else(|_| {
        eprintln!("warning: the log is out of reach, so cities that were added lately are not known here");
        client.replica().format(None).schema().clone()
    })
}

pub(crate) fn charter_path(home: &Path) -> PathBuf {
    home.join("charter")
}

pub(crate) fn create_keys_folder(home: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(home)?;
    DirBuilder::new().recursive(true).mode(0o700).create(home.join("keys"))
}

pub(crate) fn key_path(home: &Path, name: &str) -> PathBuf {
    home.join("keys").join(format!("{name}.key"))
}

/// A key for one use, where it does not matter who is asking.
pub(crate) fn anonymous() -> SigningKey {
    SigningKey::new(&Seed::fresh())
}
