//! `ledgerline node doctor`: what could keep a node from doing its part, and what to do about it. It changes nothing.

use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ledgerline_client::reach::{self, Reachability};
use ledgerline_client::wire::{self, Probe};
use ledgerline_client::{Client, files, now_ms};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Network, Role, Snapshot};
use ledgerline_net::Endpoint;
use ledgerline_node::{Config, Folder};
use serde_json::json;
use tokio::time::timeout;

use crate::home::anonymous;
use crate::status::unreachable;
use crate::{Failure, Output};

/// Less than this, and the log itself may soon have no room.
const LEAST_FREE_BYTES: u64 = 1_000_000_000;
/// A block is made every second and takes a moment to arrive. Any more than this is the clock's error.
const CLOCK_SLACK_MS: u64 = 5_000;

/// Prints each check as it is made.
struct Chart {
    output: Output,
    failed: usize,
}

impl Chart {
    fn note<T>(&mut self, check: &str, outcome: anyhow::Result<(T, String)>) -> Option<T> {
        let (found, text) = match outcome {
            Ok((found, text)) => (Some(found), text),
            Err(error) => (None, format!("{error:#}")),
        };
        self.failed += usize::from(found.is_none());
        self.output.record(&json!({"check": check, "ok": found.is_some(), "detail": text}));
        self.output.say(format!("{:8}{check:10}{text}", if found.is_some() { "ok" } else { "PROBLEM" }));
        found
    }

    fn say(&mut self, check: &str, outcome: anyhow::Result<String>) {
        self.note(check, outcome.map(|text| ((), text)));
    }
}

pub async fn examine(folder: &Folder, patience: Duration, output: Output) -> Result<(), Failure> {
    let mut chart = Chart { output, failed: 0 };
    chart.say("key", key(folder));
    let (config, network) = (chart.note("settings", settings(folder)), chart.note("charter", charter(folder)));
    if let Some(config) = &config {
        chart.say("disk", disk(folder));
        chart.say("ports", if folder.is_locked() { answers(folder, patience).await } else { ports(config) });
    }
    if let Some(network) = network {
        let key = folder.identity().map_or_else(|_| anonymous(), |seed| SigningKey::new(&seed));
        let client = Client::start(Arc::new(network), &key, None, files::read_hints(&folder.hints()));
        if let Some(current) = chart.note("network", reach(&client, patience).await) {
            chart.say("clock", clock(&current));
            if config.is_some() && folder.is_locked() {
                chart.say("reached", reached(folder, &client).await);
            }
            chart.say("roster", standing(folder, client.network(), &current));
        }
    }
    match chart.failed {
        0 => Ok(()),
        failed => Err(Failure::Refused(format!("{failed} of the checks found a problem"))),
    }
}

fn key(folder: &Folder) -> anyhow::Result<String> {
    let id = folder.id().context("make a node with `ledgerline node init`")?;
    folder.check_format()?;
    let path = folder.identity_path();
    ensure!(path.metadata()?.permissions().mode() & 0o077 == 0, "others can read it: chmod 600 {}", path.display());
    Ok(id.to_string())
}

fn settings(folder: &Folder) -> anyhow::Result<(Config, String)> {
    let config = folder.config()?;
    if config.council_ports.is_some() && config.limits.monthly_gb.is_some() {
        bail!("monthly_gb does not count the council's traffic; on a metered line, remove council_ports");
    }
    let text = format!("reached at {}, listens on {}", config.address, config.listens_on());
    Ok((config, text))
}

fn charter(folder: &Folder) -> anyhow::Result<(Network, String)> {
    let advice = "give it a charter and a vouch with `ledgerline node join`";
    let network = folder.network().context(advice)?;
    folder.vouch().context(advice)?.is_for(&network, folder.id()?, Role::Node)?;
    let text = format!("network {}", network.id());
    Ok((network, text))
}

fn disk(folder: &Folder) -> anyhow::Result<String> {
    tempfile::tempfile_in(folder.data()).and_then(|file| file.sync_all()).context("cannot write in its data folder")?;
    let free = folder.free_bytes()?;
    ensure!(free >= LEAST_FREE_BYTES, "only {} MB are free", free / 1_000_000);
    Ok(format!("{:.1} GB free", free as f64 / 1e9))
}

fn ports(config: &Config) -> anyhow::Result<String> {
    let listen = config.listens_on();
    let council = config.council_ports.into_iter().flatten().map(|port| SocketAddr::new(listen.ip(), port));
    for address in [listen].into_iter().chain(council).chain(config.gateway).chain(config.status) {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    }
    Ok("free; the node is not running".into())
}

/// Dials the node as others would. Some routers do not let that through from inside.
async fn answers(folder: &Folder, patience: Duration) -> anyhow::Result<String> {
    let peer = folder.peer()?;
    let advice = || format!("it runs, but not at {}; check the address, the firewall and the router", peer.address);
    let health = wire::call(&Endpoint::client(&anonymous()), peer, Probe, patience).await.with_context(advice)?;
    Ok(format!("it answers at {}, and has reached position {}", peer.address, health.position))
}

/// Has other nodes dial it, which is what counts.
async fn reached(folder: &Folder, client: &Client) -> anyhow::Result<String> {
    let address = folder.peer()?.address;
    match reach::check(client.follower(), &folder.vouch()?, address).await {
        Reachability::Reached(address, _) => Ok(format!("other nodes reach it at {address}")),
        Reachability::Unreachable(_) => {
            bail!("other nodes cannot reach it at {address}, so it gets no seats; check the firewall and the router")
        }
        Reachability::Unknown => bail!("too few other nodes replied when they were asked to dial it"),
    }
}

async fn reach(client: &Client, patience: Duration) -> anyhow::Result<(Arc<Snapshot>, String)> {
    ensure!(timeout(patience, client.ready()).await.is_ok(), unreachable(client).await);
    // The clock is held against a new block.
    _ = timeout(patience.min(Duration::from_millis(CLOCK_SLACK_MS)), client.follower().wake()).await;
    let current = client.replica().current();
    let text = format!("{} nodes, at position {}", current.state.roster().nodes().len(), current.state.position());
    Ok((current, text))
}

fn clock(current: &Snapshot) -> anyhow::Result<String> {
    let apart = now_ms().abs_diff(current.tip.moment.unix_ms());
    ensure!(
        apart <= CLOCK_SLACK_MS,
        "{} s from the last block's: set it by NTP, unless the log has stopped",
        apart / 1000
    );
    Ok("agrees with the log's".into())
}

fn standing(folder: &Folder, network: &Network, Snapshot { state, .. }: &Snapshot) -> anyhow::Result<String> {
    let (id, group, roster) = (folder.id()?, folder.vouch()?.signer, state.roster());
    if !roster.groups().members(network).contains(&group) || roster.groups().has_revoked(group, id) {
        bail!("no member group vouches for it; ask yours");
    } else if let Some(named) = state.verdicts().iter().find(|named| named.node == id) {
        bail!("it was named for {} at position {}; see `ledgerline recheck`", named.offence, named.position);
    } else if roster.node(&id).is_none() {
        return Ok("it will join when it runs".into());
    }
    ensure!(
        !roster.is_absent(&id),
        "it missed the last muster, and counts as absent until it runs and others reach it"
    );
    let wish = if roster.is_leaving(&id) { ", leaving" } else { "" };
    Ok(format!("present{wish}; seats on committees: {}", state.custodies_of(id).count()))
}
