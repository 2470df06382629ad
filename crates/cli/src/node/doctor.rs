//! `ledgerline node doctor`: what could keep a node from doing its part, and what to do about it. It changes nothing.

use std::net::{SocketAddr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::FutureExt;
use ledgerline_client::reach::{self, Reachability};
use ledgerline_client::{Client, RollCall, age, files, has_stopped, now_ms, roughly, standstill};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Network, Role, Snapshot};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Health, Probe};
use ledgerline_net::{Endpoint, Peer};
use ledgerline_node::{Config, Folder};
use serde_json::json;
use tokio::time::timeout;

use crate::home::anonymous;
use crate::status::{advise_a_hint, unreachable};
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

    fn conclude(self) -> Result<(), Failure> {
        match self.failed {
            0 => Ok(()),
            failed => Err(Failure::Refused(format!("{failed} of the checks found a problem"))),
        }
    }
}

pub async fn examine(folder: &Folder, patience: Duration, output: Output) -> Result<(), Failure> {
    let mut chart = Chart { output, failed: 0 };
    chart.say("key", key(folder));
    let (config, network) = (chart.note("settings", settings(folder)), chart.note("charter", charter(folder)));
    // A node that waits for its data answers nobody, and no router is to blame.
    let (mut health, is_waiting) = (None, folder.is_locked() && data(folder).is_err());
    if let Some(config) = &config {
        chart.say("disk", disk(folder));
        match folder.is_locked() {
            true if is_waiting => {}
            true => health = chart.note("ports", answers(folder, config, patience).await),
            false => chart.say("ports", ports(config)),
        }
    }
    if let Some(network) = network {
        let key = folder.identity().map_or_else(|_| anonymous(), |seed| SigningKey::new(&seed));
        let client = Client::start(Arc::new(network), &key, None, files::read_hints(&folder.hints()));
        let current = chart.note("network", reach(folder, &client, patience).await);
        if client.follower().heard().now_or_never().is_some() {
            examine_standstill(&mut chart, folder, &client, patience).await;
        }
        if let Some(current) = current {
            chart.say("clock", clock(&current));
            if let Some(config) = config.filter(|_| folder.is_locked() && !is_waiting) {
                chart.say("reached", reached(folder, &client).await);
                if config.council_ports.is_some() {
                    chart.say("council", council(&config, &client, health).await);
                }
            }
            chart.say("roster", standing(folder, client.network(), &current));
        }
    }
    chart.conclude()
}

/// What this program asks of `data` before it starts an earlier one, whose doctor knows nothing of that. It prints only a problem.
pub fn examine_data(folder: &Folder, output: Output) -> Result<(), Failure> {
    let mut chart = Chart { output, failed: 0 };
    if let Err(problem) = data(folder) {
        chart.say("disk", Err(problem));
    }
    chart.conclude()
}

/// While the log stands still, what it says of this node is old. This prints only problems.
async fn examine_standstill(chart: &mut Chart, folder: &Folder, client: &Client, patience: Duration) {
    let current = client.replica().current();
    let (Some(standstill), Ok(id)) = (standstill(&current), folder.id()) else { return };
    chart.say("log", Err(anyhow!("unless this clock is wrong, {standstill}")));
    if !RollCall::complete(client.follower(), &current, [(id, true)].into(), patience).await.emptied.is_empty() {
        chart.say("shares", Err(anyhow!("it has none of those that the log takes it to hold; tell your member group")));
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

fn data(folder: &Folder) -> anyhow::Result<()> {
    folder.awaited_disk()?.map_or(Ok(()), |awaited| bail!("the node waits for {awaited}"))
}

fn disk(folder: &Folder) -> anyhow::Result<String> {
    data(folder)?;
    tempfile::tempfile_in(folder.data_disk())
        .and_then(|file| file.sync_all())
        .context("cannot write in its data folder")?;
    let free = folder.free_bytes()?;
    ensure!(free >= LEAST_FREE_BYTES, "only {} MB are free", free / 1_000_000);
    Ok(format!("{:.1} GB free", free as f64 / 1e9))
}

fn ports(config: &Config) -> anyhow::Result<String> {
    let (listen, council) = (config.listens_on(), config.council_listens_on());
    for address in [listen].into_iter().chain(council).chain(config.gateway).chain(config.status) {
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    }
    Ok("free; the node is not running".into())
}

/// Dials the node where it listens. Its public address may have changed, and some routers let nothing through to that from inside.
async fn answers(folder: &Folder, config: &Config, patience: Duration) -> anyhow::Result<(Health, String)> {
    let peer @ Peer { address, .. } = Peer::local(folder.id()?, config.listens_on());
    let advice = || format!("it runs, but does not answer at {address}; see its log");
    let health = wire::call(&Endpoint::client(&anonymous()), peer, Probe, patience).await.with_context(advice)?;
    Ok((health, format!("it answers at {address}, and has reached position {}", health.position)))
}

async fn council(config: &Config, client: &Client, health: Option<Health>) -> anyhow::Result<String> {
    let mut is_known = true;
    for listen in config.council_listens_on() {
        let (port, is_open) = (listen.port(), reach::is_open(client.follower(), listen).await);
        ensure!(is_open != Some(false), "other nodes cannot reach its port {port}; check the firewall and the router");
        is_known &= is_open.is_some();
    }
    ensure!(health.is_none_or(|it| !it.rejoining), "it has a seat, and does not vote yet; if that lasts, see its log");
    Ok(if is_known { "other nodes reach its ports" } else { "too few other nodes could try its ports" }.into())
}

/// Two nodes that can dial an address get it seats, where every member and driver must.
pub(super) fn in_ipv4(address: SocketAddr) -> anyhow::Result<SocketAddr> {
    ensure!(
        address.is_ipv4(),
        "{address} is in IPv6, which many nodes and drivers cannot dial; a node needs a public IPv4 address"
    );
    Ok(address)
}

/// Has other nodes dial it, which is what counts.
async fn reached(folder: &Folder, client: &Client) -> anyhow::Result<String> {
    let address = folder.peer()?.address;
    match reach::check(client.follower(), &folder.vouch()?, address).await {
        Reachability::Reached(address, _) => Ok(format!("other nodes reach it at {}", in_ipv4(address)?)),
        Reachability::Unreachable(_) => {
            bail!("other nodes cannot reach it at {address}, so it gets no seats; check the firewall and the router")
        }
        Reachability::Unknown => {
            let advice = advise_a_hint(&folder.hints());
            bail!("too few other nodes replied when they were asked to dial it. {advice}, and restart this node")
        }
    }
}

async fn reach(folder: &Folder, client: &Client, patience: Duration) -> anyhow::Result<(Arc<Snapshot>, String)> {
    ensure!(timeout(patience, client.ready()).await.is_ok(), unreachable(client, &folder.hints()).await);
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

fn standing(folder: &Folder, network: &Network, current @ Snapshot { state, .. }: &Snapshot) -> anyhow::Result<String> {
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
        "it missed the last registration, and counts as absent until it runs and others reach it"
    );
    ensure!(
        !state.is_stranded(network, &id),
        "it wants to leave, and no other node can take its seat; ask for a new node"
    );
    let wish = if roster.is_leaving(&id) { ", leaving" } else { "" };
    let when = if has_stopped(current) { format!(" {} ago", roughly(age(current.tip))) } else { String::new() };
    Ok(format!("present{when}{wish}; seats on committees: {}", state.custodies_of(id).count()))
}
