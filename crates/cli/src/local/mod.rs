//! `ledgerline local`: a whole network on this machine, with a process and a folder for each node.
//!
//! Nothing watches over the nodes. What there is to know about them is in their folders, and in the locks on those.

mod found;
mod process;
mod recover;
mod site;
pub(crate) mod trial;
mod upgrade;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::Subcommand;
use ledgerline_client::{files, is_fresh};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Rules, State};
use ledgerline_messages::wire::Health;
use ledgerline_node::{Config, Folder};
use serde_json::json;

pub use self::found::up;
pub use self::process::{is_running, spawn, start, stop};
use self::site::Site;
use crate::home::anonymous;
use crate::{Blueprint, Failure, Home, Options, Output};

/// Long enough for a thousand nodes on a busy machine.
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(Subcommand)]
pub(crate) enum Command {
    /// Found a network in a new folder, and return when it is ready
    Up {
        dir: PathBuf,
        #[command(flatten)]
        plan: Blueprint,
    },
    /// List the nodes
    Nodes { dir: PathBuf },
    /// Restart stopped nodes (all by default) from whatever their folders hold. A network that an earlier release stopped is upgraded
    Start { dir: PathBuf, index: Vec<usize> },
    /// Restart every node with this program, and return once the network has switched to its rules
    Upgrade { dir: PathBuf },
    /// Have new nodes join
    Add {
        dir: PathBuf,
        count: usize,
        /// They hold shares, but never stand for the council
        // Off by default, since the council needs candidates. Use it in a trial of handoffs or rescues, to keep the new
        // nodes off the council. Nothing was measured. See journal/bugs-found-by-faults.md.
        #[arg(long)]
        no_council: bool,
    },
    /// Have nodes hand over their shares and take no more seats. They go on running, and can then be stopped at no cost
    Leave {
        dir: PathBuf,
        #[arg(required = true)]
        index: Vec<usize>,
        /// Return once their shares are handed over, even if the council still needs them
        // Off by default, since stopping a node that still sits on the council costs it a member. Use it in a trial of
        // handoffs alone. It saves the wait for the council's next term, which was not measured. See
        // journal/bugs-found-by-faults.md.
        #[arg(long)]
        shares_only: bool,
    },
    /// Act as the member groups, and replace a council that has lost its quorum for good with running nodes
    Recover {
        dir: PathBuf,
        /// Go on without this partition's committee. Its last contributions may be lost, and every later answer says so
        // Off by default. It lets a decree go on when a committee is gone too; that gain was not measured. It is off
        // since whatever that committee acknowledged beyond the decree's start is lost, and the old council's key must
        // then be trusted for its heirs. Use it only for a committee that will not come back. See
        // journal/bugs/C1-C2-C3-K1-decree-drops-trips.md.
        #[arg(long, value_name = "PARTITION")]
        unpledged: Vec<u32>,
    },
    /// Stop every node. Their folders stay
    Down { dir: PathBuf },
}

impl Command {
    pub(crate) async fn run(self, options: &Options) -> anyhow::Result<()> {
        let (output, program) = (options.output(), std::env::current_exe()?);
        let awaited = "the nodes are not ready; each has a node.log in its data folder";
        match self {
            Self::Up { dir, plan } => {
                plan.check(&dir)?;
                let up = up(&program, &dir, &plan, output);
                let founded = tokio::select! {
                    founded = options.within(PATIENCE, awaited, up) => founded,
                    _ = tokio::signal::ctrl_c() => Ok(Err(anyhow::anyhow!("interrupted"))),
                };
                if !matches!(founded, Ok(Ok(_))) {
                    stop(&folders(&dir)?).await;
                }
                founded??;
                output.say(format!("Ready. Try: ledgerline --network {} status", dir.display()));
            }
            Self::Nodes { dir } => list(&Home::open(&dir)?, output)?,
            Self::Start { dir, index } => {
                let started =
                    options.within(PATIENCE, awaited, restart(&program, &Home::open(&dir)?, &index)).await??;
                output.say(format!("Started {started} nodes."));
            }
            Self::Upgrade { dir } => {
                options
                    .within(PATIENCE, upgrade::NOT_SWITCHED, upgrade::upgrade(&program, &Home::open(&dir)?))
                    .await??;
                output.record(&json!({"event": "upgraded", "rules": Rules::current().0}));
                output.say(format!("The network runs this program, under rules {}.", Rules::current()));
            }
            Self::Add { dir, count, no_council } => {
                options.within(PATIENCE, awaited, add(&program, &Home::open(&dir)?, count, !no_council)).await??;
                output.say(format!("{count} nodes joined."));
            }
            Self::Leave { dir, index, shares_only } => {
                let awaited = "the nodes still hold shares or sit on the council; do they run, and are there enough others to take their seats?";
                options.within(PATIENCE, awaited, leave(&Home::open(&dir)?, &index, shares_only)).await??;
                output.say(format!("{} nodes have handed over their shares.", index.len()));
            }
            Self::Recover { dir, unpledged } => {
                options
                    .within(PATIENCE, awaited, recover::recover(&program, &Home::open(&dir)?, unpledged, output))
                    .await??;
            }
            Self::Down { dir } => {
                let nodes = folders(&dir)?;
                if nodes.is_empty() {
                    Home::open(&dir)?;
                }
                output
                    .say(format!("Stopped {} nodes.", options.within(PATIENCE, "nodes live on", stop(&nodes)).await?));
            }
        }
        Ok(())
    }
}

/// The same as [`indexed`], for whoever is going to write in them.
fn usable_folders(home: &Home) -> anyhow::Result<BTreeMap<usize, Folder>> {
    let all = indexed(home.path())?;
    all.values().try_for_each(Folder::check_format)?;
    Ok(all)
}

/// The folders of a local network's nodes, in order.
pub fn folders(home: &Path) -> std::io::Result<Vec<Folder>> {
    Ok(indexed(home)?.into_values().collect())
}

/// The same by index. There may be gaps, since the folder of a node that has left is to be deleted.
pub fn indexed(home: &Path) -> std::io::Result<BTreeMap<usize, Folder>> {
    let home = std::path::absolute(home)?;
    let entries = std::fs::read_dir(home.join("nodes")).into_iter().flatten().flatten();
    let indices = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    Ok(indices.map(|index| (index, folder(&home, index))).filter(|(_, folder)| folder.path().exists()).collect())
}

fn folder(home: &Path, index: usize) -> Folder {
    Folder::new(home.join("nodes").join(index.to_string()))
}

/// Starts the stopped nodes among `indices`, or among all if there are none, and says how many they were. If the council
/// has its quorum, they have caught up when this returns, and the network has this program's rules.
pub async fn restart(program: &Path, home: &Home, indices: &[usize]) -> anyhow::Result<usize> {
    let all = usable_folders(home)?;
    check_indices(&all, indices)?;
    let wanted = all.iter().filter(|(index, _)| indices.is_empty() || indices.contains(index));
    let mut stopped: Vec<_> = wanted.map(|(_, folder)| folder.clone()).filter(|folder| !is_running(folder)).collect();
    let (is_old, running) = (home.rules() < Rules::current(), || all.values().filter(|folder| is_running(folder)));
    if is_old {
        upgrade::check_release(&Vec::from_iter(running().cloned())).await?;
    }
    leave_hints(home, &stopped)?;
    let started = start(program, &stopped).await;
    // Under the old rules the others would do no work, so they are switched all the same.
    if started.is_err() && !is_old {
        return started.map(|()| 0);
    }
    stopped.retain(is_running);

    let running: Vec<_> = running().map(Folder::id).collect::<Result<_, _>>()?;
    let rejoined = tokio::select! {
        rejoined = process::rejoined(&stopped) => rejoined?,
        () = lacks_quorum(home, &running) => false,
    };
    if is_old && (rejoined || running.len() == all.len()) && upgrade::log_moves(home).await {
        upgrade::switch(home, &stopped).await?;
    } else if is_old {
        eprintln!("warning: {}", upgrade::NOT_SWITCHED);
    } else if !rejoined {
        eprintln!("warning: the log stands still, and will until more than two thirds of the council are up");
    }
    started.map(|()| stopped.len())
}

fn check_indices(all: &BTreeMap<usize, Folder>, indices: &[usize]) -> Result<(), Failure> {
    let unknown = |index| Failure::BadInput(format!("there is no node {index}; `ledgerline local nodes` lists them"));
    indices.iter().find(|index| !all.contains_key(index)).map_or(Ok(()), |index| Err(unknown(index)))
}

async fn leave(home: &Home, indices: &[usize], shares_only: bool) -> anyhow::Result<()> {
    let all = usable_folders(home)?;
    check_indices(&all, indices)?;
    let ids = indices.iter().map(|index| all[index].leave().and_then(|()| all[index].id()));
    let (ids, client) = (ids.collect::<Result<Vec<_>, _>>()?, home.client(&anonymous()));
    client.ready().await;
    let is_free =
        |state: &State, id| state.has_let_go(id) && (shares_only || !state.council().needs(home.network(), id));
    client.replica().until(|current| ids.iter().all(|id| is_free(&current.state, id)).then_some(())).await;
    let is_busy = |it: Health| {
        it.keeps_volumes || it.keeps_shares || it.keeps_fragments || (it.keeps_council_key && !shares_only)
    };
    for node in indices.iter().map(|index| &all[index]) {
        while is_running(node) && process::probe(client.follower().endpoint(), node).await?.map_or(true, is_busy) {
            tokio::time::sleep(process::POLL).await;
        }
    }
    home.remember(&client);
    let current = client.replica().current();
    let is_cut_short =
        |(index, id): &(&usize, _)| !is_running(&all[*index]) && current.state.passed_slots(id).is_some();
    let Some((index, _)) = indices.iter().zip(ids).find(is_cut_short) else { return Ok(()) };
    Err(Failure::Late(format!("node {index} has stopped with fragments to hand on. Start it, and run this again"))
        .into())
}

/// Returns once the log is seen to stand still under a council of which too few are `running`.
async fn lacks_quorum(home: &Home, running: &[PublicKey]) {
    let client = home.client(&anonymous());
    loop {
        tokio::time::sleep(Duration::from_secs(3)).await;
        let current = client.replica().current();
        let members = current.state.council().members(home.network());
        if !is_fresh(current.tip) && 3 * members.iter().filter(|id| !running.contains(id)).count() >= members.len() {
            return;
        }
    }
}

/// Tells clients, and the nodes that are `starting`, which nodes are up. All that they knew of may be gone.
fn leave_hints(home: &Home, starting: &[Folder]) -> anyhow::Result<()> {
    let all = folders(home.path())?;
    let peers: Vec<_> =
        all.iter().filter(|it| is_running(it)).chain(starting).map(Folder::peer).collect::<Result<_, _>>()?;
    let mut paths = starting.iter().map(Folder::hints).chain([home.hints()]);
    Ok(paths.try_for_each(|path| files::write_hints(&path, &peers))?)
}

fn list(home: &Home, output: Output) -> anyhow::Result<()> {
    let (mut rows, last_seen) = (Vec::new(), home.client(&anonymous()).replica().current());
    for (index, folder) in &indexed(home.path())? {
        let (id, address, running) = (folder.id()?, folder.config()?.address, is_running(folder));
        let (pid, council) = (folder.last_pid(), last_seen.state.council().has(home.network(), &id));
        output.record(&json!({
            "index": index, "id": id.to_string(), "pid": pid, "data": folder.data().to_string_lossy(),
            "running": running, "address": address, "council": council,
        }));
        let process = pid.filter(|_| running).map_or("stopped".into(), |pid| pid.to_string());
        let role = if council { "council" } else { "" };
        rows.push(vec![index.to_string(), format!("{id:?}"), process, address.to_string(), role.into()]);
    }
    output.table(&["index", "id", "pid", "address", ""], &rows);
    Ok(())
}

/// Makes and starts `count` more nodes, and waits until the roster has them.
pub async fn add(program: &Path, home: &Home, count: usize, for_council: bool) -> anyhow::Result<()> {
    let (last_index, last) = usable_folders(home)?.pop_last().context("the network has no node's folder")?;
    let (first, site) = (last_index + 1, Site::of(last_index, &last.config()?)?);
    Site::check(first.saturating_add(count))?;
    let last_group = last.vouch()?.signer;
    let (founders, client) = (&home.network().charter().groups, home.client(&anonymous()));
    _ = tokio::time::timeout(Duration::from_secs(5), client.ready()).await;
    let members = client.replica().current().state.roster().groups().members(home.network());
    let mut turns = Vec::from_iter(0..founders.len());
    turns.rotate_left(founders.iter().position(|group| *group == last_group).map_or(0, |at| at + 1));
    turns.retain(|&turn| members.contains(&founders[turn]));
    anyhow::ensure!(!turns.is_empty(), "every group whose key is here has been expelled, so none can vouch for a node");
    let (mut added, mut ids) = (Vec::new(), Vec::new());
    for index in first..first + count {
        let folder = folder(home.path(), index);
        ids.push(folder.create()?);
        let config = site.config(index);
        folder.configure(&Config { council_ports: config.council_ports.filter(|_| for_council), ..config })?;
        found::enlist(home, &folder, turns[(index - first) % turns.len()])?;
        added.push(folder);
    }
    leave_hints(home, &added)?;
    start(program, &added).await?;
    let client = home.client(&anonymous());
    client
        .replica()
        .until(|current| ids.iter().all(|id| current.state.roster().node(id).is_some()).then_some(()))
        .await;
    home.remember(&client);
    Ok(())
}
