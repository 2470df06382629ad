//! Founding a local network. This process plays the member groups; the council makes its key in processes of its own.

use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_client::{Client, files};
use ledgerline_committee::SigningKey;
use ledgerline_council::GroupKey;
use ledgerline_ledger::archive::Archiving;
use ledgerline_ledger::{CharterError, Position, Role, Signed, Snapshot, Vouch};
use ledgerline_net::Endpoint;
use ledgerline_node::{Config, Folder};
use serde_json::json;
use tokio::task::JoinSet;

use super::process::{self, POLL};
use super::{Site, folder};
use crate::charter::{Card, Draft};
use crate::home::{charter_path, create_keys_folder, key_path};
use crate::poster::Poster;
use crate::{Blueprint, Failure, Home, Output};

impl Blueprint {
    /// Checks all that can be wrong with founding this network in `dir`, before anything is written.
    pub fn check(&self, dir: &Path) -> Result<(), Failure> {
        self.parameters().check().map_err(Failure::bad_input)?;
        self.parameters().check_reviewers(self.committee_size() as usize).map_err(Failure::bad_input)?;
        Site::check(self.nodes as usize)?;
        if !Archiving::suits(&self.lists.schema()?) && self.parameters().options.archiving.is_some() {
            return Err(Failure::bad_input(CharterError::CannotArchive));
        }
        if !(self.committee_size()..=self.nodes).contains(&self.council_size()) {
            let (least, most) = (self.committee_size(), self.nodes);
            return Err(Failure::BadInput(format!("the council must have from {least} to {most} members")));
        }
        if charter_path(dir).exists() || dir.join("keys").exists() || folder(dir, 0).path().exists() {
            let advice = "restart it with `ledgerline local start`, or choose another folder";
            return Err(Failure::BadInput(format!("{} already holds a network: {advice}", dir.display())));
        }
        Ok(())
    }

    /// The settings of a site's node. The first few are gateways.
    pub(super) fn config(&self, site: Site, index: usize) -> Config {
        if index < self.gateways { site.gateway(index) } else { site.config(index) }
    }
}

/// Founds a network whose nodes run `program`, and returns when every one of them knows its committee. After a failure,
/// nodes may be left to [stop](super::stop).
pub async fn up(program: &Path, dir: &Path, plan: &Blueprint, output: Output) -> anyhow::Result<Home> {
    let plan = &Blueprint { edition: plan.edition.or(Some(Duration::from_secs(1))), ..plan.clone() };
    plan.check(dir)?;
    let dir = &std::path::absolute(dir)?;
    let site = Site::find(plan.nodes as usize)?;
    let nodes: Vec<_> = (0..plan.nodes as usize).map(|index| (folder(dir, index), plan.config(site, index))).collect();
    output.say(format!("The council's {} members are making its key...", plan.council_size()));
    let home = write(program, dir, plan, &nodes).await?;

    output.say(format!("Starting {} nodes, and drawing committees of {}...", plan.nodes, plan.committee_size()));
    let folders: Vec<_> = nodes.into_iter().map(|(folder, _)| folder).collect();
    process::start(program, &folders).await?;
    let (client, drawn) = open(&home).await?;
    all_reach(client.follower().endpoint(), &folders, drawn.state.position()).await?;
    report(&home, &drawn, output);
    Ok(home)
}

/// Writes the charter and the keys in `dir`, and each node's folder. The first nodes are the council.
pub(super) async fn write(
    program: &Path,
    dir: &Path,
    plan: &Blueprint,
    nodes: &[(Folder, Config)],
) -> anyhow::Result<Home> {
    nodes.iter().try_for_each(|(folder, _)| folder.create().map(drop))?;
    let council: Vec<_> = nodes[..plan.council_size() as usize].iter().map(|(folder, _)| folder.clone()).collect();
    // Wherever the founders are to run, they make their key on this machine.
    let here = Site::find(council.len())?;
    council.iter().enumerate().try_for_each(|(index, folder)| folder.configure(&here.config(index)))?;
    seat(&council)?;
    let council_key = make_council_key(program, &council, None).await?;

    nodes.iter().try_for_each(|(folder, config)| folder.configure(config))?;
    let home = write_charter(dir, plan, &seat(&council)?, council_key)?;
    nodes.iter().enumerate().try_for_each(|(index, (folder, _))| enlist(&home, folder, index))?;
    Ok(home)
}

/// Tells the founders where to find each other, by their present settings.
fn seat(council: &[Folder]) -> anyhow::Result<Vec<Card>> {
    let card = |folder| Card::of(folder)?.context("a founder has no council ports");
    let cards: Vec<_> = council.iter().map(card).collect::<Result<_, _>>()?;
    let founders: Vec<_> = cards.iter().map(Card::councillor).collect();
    council.iter().try_for_each(|folder| folder.seat_with(&founders))?;
    Ok(cards)
}

/// Lets the folder's analyst in, and waits for the first committees.
pub(super) async fn open(home: &Home) -> Result<(Client, Arc<Snapshot>), Failure> {
    let analyst = home.key("analyst")?;
    let client = home.client(&analyst);
    Poster::new(client.clone()).admit_analyst(&home.key("group-0")?, analyst.public()).await?;
    let drawn = client.replica().until(|current| (current.state.epoch() > 0).then(|| current.clone())).await;
    home.remember(&client);
    Ok((client, drawn))
}

pub(super) fn report(home: &Home, drawn: &Snapshot, output: Output) {
    let (nodes, partitions) = (drawn.state.roster().nodes().len(), drawn.state.partitions().len());
    let network = home.network().id().to_string();
    output.record(&json!({"event": "ready", "network": network, "nodes": nodes, "partitions": partitions}));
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
fn write_charter(dir: &Path, plan: &Blueprint, founders: &[Card], council_key: GroupKey) -> anyhow::Result<Home> {
    create_keys_folder(dir)?;
    let new_key = |name: &str| files::create_key(&key_path(dir, name)).map(|seed| SigningKey::new(&seed).public());
    new_key("drivers")?;
    let groups =
        (0..plan.committee_size()).map(|group| new_key(&format!("group-{group}"))).collect::<Result<_, _>>()?;
    Home::create(dir, &Draft::new(plan, groups, new_key("enrolment")?, founders)?.complete(council_key)?)
}

/// Has the member group whose `turn` it is vouch for a node.
pub(super) fn enlist(home: &Home, folder: &Folder, turn: usize) -> anyhow::Result<()> {
    let group = home.key(&format!("group-{}", turn % home.network().charter().groups.len()))?;
    let vouch = Signed::new(home.network(), &group, Vouch { key: folder.id()?, role: Role::Node });
    Ok(folder.enlist(home.network(), &vouch)?)
}

pub(super) async fn all_reach(endpoint: &Endpoint, folders: &[Folder], position: Position) -> anyhow::Result<()> {
    for folder in folders {
        while !process::probe(endpoint, folder).await?.is_ok_and(|health| health.position >= position) {
            ensure!(process::is_running(folder), process::last_words(folder));
            tokio::time::sleep(POLL).await;
        }
    }
    Ok(())
}
