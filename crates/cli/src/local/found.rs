//! Founding a local network. This process plays the member groups; the council makes its key in processes of its own.

use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use ledgerline_client::{files, wire};
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_council::GroupKey;
use ledgerline_ledger::{Charter, CouncilSeat, Entry, Parameters, Position, Role, Signed, Vouch};
use ledgerline_net::Endpoint;
use ledgerline_node::{Config, CouncilLinks, Folder};
use serde_json::json;
use tokio::task::JoinSet;

use super::process::{self, POLL};
use super::{Site, folder};
use crate::home::{charter_path, key_path};
use crate::{Failure, Home, Lists, Output};

/// What a local network is to be.
#[derive(Parser, Clone, Debug)]
pub struct Plan {
    /// How many nodes
    #[arg(long)]
    pub nodes: u32,
    /// The seats of a committee, which is 3t+1 to withstand t liars
    #[arg(long, default_value_t = 13)]
    pub committee: u32,
    /// How many of the nodes order the log [default: a sixth, from 13 to 31, and at least a committee]
    #[arg(long)]
    pub council: Option<u32>,
    /// How long an epoch lasts
    #[arg(long, default_value = "4h", value_parser = crate::parse_duration)]
    pub epoch: Duration,
    /// How long a node may be away before it counts as absent [default: a third of an epoch, from 2s to 20s]
    #[arg(long, value_parser = crate::parse_duration)]
    pub grace: Option<Duration>,
    /// Its cities and platforms.
    #[command(flatten)]
    pub lists: Lists,
    /// How many distinct drivers must feed a published cell
    #[arg(long, default_value_t = 10)]
    pub min_drivers: u32,
    /// How many distinct drivers must contribute between two versions; 0 lets a job run however little has changed
    #[arg(long, default_value_t = 10)]
    pub version_gap: u32,
    /// How many of the nodes serve browsers
    #[arg(long, default_value_t = 0)]
    pub gateways: usize,
}

impl Plan {
    /// So many nodes, and otherwise the defaults.
    pub fn of(nodes: u32) -> Self {
        Self::parse_from(["up", "--nodes", &nodes.to_string()])
    }

    /// Checks all that can be wrong with founding this network in `dir`, before anything is written.
    pub fn check(&self, dir: &Path) -> Result<(), Failure> {
        self.parameters().check().map_err(Failure::bad_input)?;
        Site::check(self.nodes as usize)?;
        self.lists.schema()?;
        if !(self.committee..=self.nodes).contains(&self.council_size()) {
            let (least, most) = (self.committee, self.nodes);
            return Err(Failure::BadInput(format!("the council must have from {least} to {most} members")));
        }
        if charter_path(dir).exists() || dir.join("keys").exists() || folder(dir, 0).path().exists() {
            let advice = "restart it with `ledgerline local start`, or choose another folder";
            return Err(Failure::BadInput(format!("{} already holds a network: {advice}", dir.display())));
        }
        Ok(())
    }

    /// Every member costs CPU even when idle, and those beyond a 3f+1 let no more of them fail.
    fn council_size(&self) -> u32 {
        let wanted = (self.nodes / 6).clamp(13, 31).max(self.committee).min(self.nodes);
        self.council.unwrap_or(wanted - (wanted - 1) % 3)
    }

    fn parameters(&self) -> Parameters {
        let usual_grace = (self.epoch / 3).clamp(Duration::from_secs(2), Duration::from_secs(20));
        Parameters {
            committee_size: self.committee,
            epoch_ms: self.epoch.as_millis().try_into().unwrap_or(u64::MAX),
            grace_ms: self.grace.unwrap_or(usual_grace).as_millis().try_into().unwrap_or(u64::MAX),
            min_drivers: self.min_drivers,
            version_gap: self.version_gap,
            founding_nodes: self.nodes,
        }
    }
}

/// Founds a network whose nodes run `program`, and returns when every one of them knows its committee. After a failure,
/// nodes may be left to [stop](super::stop).
pub async fn up(program: &Path, dir: &Path, plan: &Plan, output: Output) -> anyhow::Result<Home> {
    plan.check(dir)?;
    let dir = &std::path::absolute(dir)?;
    let (nodes, council_size) = (plan.nodes as usize, plan.council_size() as usize);
    let folders: Vec<_> = (0..nodes).map(|index| folder(dir, index)).collect();
    let council = prepare(&folders, council_size, plan.gateways)?;

    output.say(format!("The council's {council_size} members are making its key..."));
    let council_key = make_council_key(program, &folders[..council_size], None).await?;
    let home = write_charter(dir, plan, council, council_key)?;
    folders.iter().enumerate().try_for_each(|(index, folder)| enlist(&home, folder, index))?;

    output.say(format!("Starting {nodes} nodes, and drawing committees of {}...", plan.committee));
    process::start(program, &folders).await?;
    let analyst = home.key("analyst")?;
    let client = home.client(&analyst);
    client.ready().await;
    client.submit(&Entry::Analyst(vouch(&home, 0, analyst.public(), Role::Analyst)?)).await?;
    let drawn = client.replica().until(|current| (current.state.epoch() > 0).then(|| current.clone())).await;
    all_reach(client.follower().endpoint(), &folders, drawn.state.position()).await?;
    home.remember(&client);

    let (network, partitions) = (home.network().id().to_string(), drawn.state.partitions().len());
    output.record(&json!({"event": "ready", "network": network, "nodes": nodes, "partitions": partitions}));
    Ok(home)
}

/// Gives each node its keys and its addresses, and returns the council, which is the first of them.
fn prepare(folders: &[Folder], council_size: usize, gateways: usize) -> anyhow::Result<Vec<CouncilSeat>> {
    let site = Site::find(folders.len())?;
    let ids = folders.iter().map(Folder::create).collect::<Result<Vec<_>, _>>()?;
    let links: Vec<_> = (0..council_size).map(|i| CouncilLinks { id: ids[i], address: site.council(i) }).collect();
    for (index, folder) in folders.iter().enumerate() {
        let council = if index < council_size { links.clone() } else { Vec::new() };
        let gateway = (index < gateways).then(|| site.gateway(index));
        folder.configure(&Config { gateway, ..site.config(index, council) })?;
    }
    Ok((0..council_size).map(|index| CouncilSeat { id: ids[index], address: site.node(index) }).collect())
}

/// Each member's process keeps its share to itself, and prints the public key.
pub(super) async fn make_council_key(
    program: &Path,
    members: &[Folder],
    draft: Option<&Path>,
) -> anyhow::Result<GroupKey> {
    let mut founders = JoinSet::new();
    for folder in members {
        let mut command = process::command(program, "found", folder)?;
        command.args(draft.iter().flat_map(|draft| [Path::new("--draft"), draft]));
        let child = command.stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let folder = folder.clone();
        founders.spawn(async move {
            let printed = String::from_utf8(child.wait_with_output().await?.stdout)?;
            printed.trim().parse::<GroupKey>().ok().with_context(|| process::last_words(&folder))
        });
    }
    let mut agreed = None;
    while let Some(key) = founders.join_next().await {
        let key = key??;
        ensure!(*agreed.get_or_insert(key) == key, "the council's members arrived at different keys");
    }
    agreed.context("the council has no members")
}

/// There are as many member groups as seats, so that each committee has one node of each.
fn write_charter(dir: &Path, plan: &Plan, council: Vec<CouncilSeat>, council_key: GroupKey) -> anyhow::Result<Home> {
    fs::DirBuilder::new().mode(0o700).create(dir.join("keys"))?;
    let new_key = |name: &str| files::create_key(&key_path(dir, name)).map(|seed| SigningKey::new(&seed).public());
    ["analyst", "driver", "drivers"].into_iter().try_for_each(|name| new_key(name).map(drop))?;
    let charter = Charter {
        schema: plan.lists.schema()?,
        parameters: plan.parameters(),
        groups: (0..plan.committee).map(|group| new_key(&format!("group-{group}"))).collect::<Result<_, _>>()?,
        enrolment: new_key("enrolment")?,
        council,
        council_key: council_key.0,
    };
    files::create(&charter_path(dir), &wire::encode(&charter))?;
    Home::open(dir)
}

/// Has a member group vouch for node `index`. The groups take turns.
pub(super) fn enlist(home: &Home, folder: &Folder, index: usize) -> anyhow::Result<()> {
    let group = index % home.network().charter().groups.len();
    Ok(folder.enlist(home.network(), &vouch(home, group, folder.id()?, Role::Node)?)?)
}

fn vouch(home: &Home, group: usize, key: PublicKey, role: Role) -> Result<Signed<Vouch>, Failure> {
    Ok(Signed::new(home.network(), &home.key(&format!("group-{group}"))?, Vouch { key, role }))
}

async fn all_reach(endpoint: &Endpoint, folders: &[Folder], position: Position) -> anyhow::Result<()> {
    for folder in folders {
        while !process::probe(endpoint, folder).await?.is_ok_and(|health| health.position >= position) {
            ensure!(process::is_running(folder), process::last_words(folder));
            tokio::time::sleep(POLL).await;
        }
    }
    Ok(())
}
