//! `ledgerline archive`, and what `status` says of the archive.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clap::Subcommand;
use ledgerline_archive::{Name, Object, WholeCopy};
use ledgerline_client::{Catalogues, Client, blocking};
use ledgerline_committee::Class;
use ledgerline_disk::{Dir, Found};
use ledgerline_ledger::{ENOUGH_SLOTS, Partition};
use ledgerline_messages::fragments::Tally;
use serde_json::{Value, json};

use crate::home::anonymous;
use crate::{Failure, Options, Output, key, status};

const PATIENCE: Duration = Duration::from_secs(120);
const GLANCE: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum Command {
    /// Keep a whole copy of the archive in a folder: check what is there, and fetch the rest. It is useless without the committees' keys
    Copy { folder: PathBuf },
    /// Send the nodes the fragments that they lack, from such a copy
    Put {
        folder: PathBuf,
        /// A member group's key or an analyst's, since nodes take nothing so long from a stranger
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
}

impl Command {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let home = options.home()?;
        let (dir, key) = match &self {
            Self::Copy { folder } => (Dir::make(folder), anonymous()),
            Self::Put { folder, key } => (Dir::open(folder), key::read(key)?),
        };
        let (copy, client) = (Arc::new(WholeCopy::new(dir.map_err(Failure::bad_input)?)), home.client(&key));
        status::look(options, &home, &client).await?;
        let names = options.within(PATIENCE, "no member gave its partition's catalogue", catalogued(&client)).await?;
        let keeper = Keeper { client, copy, output: options.output() };
        let work = async {
            match &self {
                Self::Copy { folder } => keeper.copy(&names, folder).await,
                Self::Put { .. } => keeper.put(&names).await,
            }
        };
        options.within(Duration::MAX, "it goes on from here when it is run again", work).await?
    }
}

/// Every object that the log had confirmed when this was called, and that the groups have not given up.
async fn catalogued(client: &Client) -> Vec<Name> {
    let (catalogues, mut names) = (Catalogues::default(), BTreeSet::new());
    for id in client.catch_up().await.state.partitions().map(|partition| partition.id) {
        loop {
            let current = client.replica().current();
            let partition = current.state.partition(id).ok();
            let Some((partition, table)) = partition.and_then(|it| Some((it, it.archive().table()?))) else { break };
            if let Some(kept) = catalogues.kept(client.follower(), partition, table).await {
                names.extend(kept);
                break;
            }
            tokio::time::sleep(GLANCE).await;
        }
    }
    names.into_iter().collect()
}

struct Keeper {
    client: Client,
    copy: Arc<WholeCopy>,
    output: Output,
}

impl Keeper {
    async fn copy(&self, names: &[Name], folder: &Path) -> anyhow::Result<()> {
        let (mut fetched, mut lacking) = (0, 0);
        for name in names {
            if self.read(*name).await?.is_some() {
                continue;
            }
            let (archive, copy) = (self.client.follower().archive(Class::Repair), self.copy.clone());
            match async { archive.fetch(&archive.header(name).await?).await }.await {
                Ok(object) => blocking(move || copy.add(&object)).await.map(|()| fetched += 1)?,
                Err(error) => {
                    eprintln!("warning: cannot fetch {name}: {error}");
                    lacking += 1;
                }
            }
        }
        let (objects, sound) = (names.len(), names.len() - lacking);
        self.output.record(&json!({"event": "copied", "objects": objects, "fetched": fetched, "lacking": lacking}));
        self.output.say(format!("{} has {sound} of the {objects} objects, {fetched} of them new.", folder.display()));
        Ok(unless_any(lacking, "could not be fetched. Run this again when more nodes are up")?)
    }

    async fn put(&self, names: &[Name]) -> anyhow::Result<()> {
        let (mut sent, mut scarce) = (0, 0);
        let census = self.client.follower().archive(Class::Repair).held(names).await;
        for (name, held) in &census.held {
            let (missing, mut stored) = (census.answered.without(held), 0);
            if missing.count() > 0 {
                match self.read(*name).await? {
                    Some(object) => {
                        stored = self.client.follower().archive(Class::Repair).put(&object, &missing).await.count()
                    }
                    None => eprintln!("warning: the copy lacks {name}, or its file is damaged"),
                }
            }
            sent += stored;
            scarce += usize::from(held.count() + stored < ENOUGH_SLOTS);
        }
        self.output.record(&json!({"event": "put", "objects": names.len(), "fragments": sent, "scarce": scarce}));
        self.output.say(format!("Sent {sent} fragments of {} objects.", names.len()));
        let why = format!(
            "have under {ENOUGH_SLOTS} fragments. Check the key and the copy, or run this again when more nodes are up"
        );
        Ok(unless_any(scarce, &why)?)
    }

    async fn read(&self, name: Name) -> anyhow::Result<Option<Object>> {
        let copy = self.copy.clone();
        let Found::Sound(object) = blocking(move || copy.read(&name)).await? else { return Ok(None) };
        Ok(Some(object))
    }
}

fn unless_any(objects: usize, why: &str) -> Result<(), Failure> {
    (objects == 0).then_some(()).ok_or_else(|| Failure::Late(format!("{objects} objects {why}")))
}

pub fn record(partition: &Partition, tally: Option<Tally>) -> Value {
    json!(partition.archive().table().map(|table| json!({
        "objects": table.directory.catalogue.count(),
        "fewest_fragments": tally.map(|it| it.fewest),
        "scarce_objects": tally.map(|it| it.scarce),
        "unreadable_objects": tally.map(|it| it.out_of_reach),
    })))
}
