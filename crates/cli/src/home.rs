//! The folder that `--network` names, with the command's exit codes for what is wrong in it.

use std::fs::DirBuilder;
use std::ops::Deref;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
pub(crate) use ledgerline_client::home::{charter_path, key_path};
use ledgerline_client::{Client, files, home};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::Network;
use ledgerline_query::Schema;
use ledgerline_sharing::Seed;

use crate::Failure;

/// How long the log gets to say which cities there are, before a file that is not to be sent is read without its word.
const PATIENCE: Duration = Duration::from_secs(20);

/// A user's folder for one network.
pub struct Home(home::Home);

impl Deref for Home {
    type Target = home::Home;

    fn deref(&self) -> &home::Home {
        &self.0
    }
}

impl Home {
    /// Reads the charter.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let advice = || {
            let ways = "start one with `ledgerline local up`, or take a charter with `ledgerline charter adopt`";
            format!("{} holds no network; {ways}", path.display())
        };
        home::Home::open(path).map(Self).map_err(Failure::bad_input).with_context(advice)
    }

    /// Makes a folder for `network`, with keys for an analyst and a driver. What it has of those already is kept.
    pub fn create(path: &Path, network: &Network) -> anyhow::Result<Self> {
        let has_charter = charter_path(path).exists();
        if has_charter && Self::open(path)?.network().id() != network.id() {
            return Err(
                Failure::BadInput(format!("{} holds another network; give a new folder", path.display())).into()
            );
        }
        create_keys_folder(path)?;
        for key in ["analyst", "driver"].map(|name| key_path(path, name)).iter().filter(|key| !key.exists()) {
            files::create_key(key).map_err(Failure::bad_input)?;
        }
        if !has_charter {
            files::create_charter(&charter_path(path), network)?;
        }
        Self::open(path)
    }

    /// One of the keys, such as `analyst` or `enrolment`.
    pub fn key(&self, name: &str) -> Result<SigningKey, Failure> {
        self.secret(name).map(|seed| SigningKey::new(&seed))
    }

    /// One of the keys, as the secret that it is made from.
    pub fn secret(&self, name: &str) -> Result<Seed, Failure> {
        self.0.secret(name).map_err(Failure::bad_input)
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

pub(crate) fn create_keys_folder(home: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(home)?;
    DirBuilder::new().recursive(true).mode(0o700).create(home.join("keys"))
}

/// A key for one use, where it does not matter who is asking.
pub(crate) fn anonymous() -> SigningKey {
    SigningKey::new(&Seed::fresh())
}
