//! Starting, finding and stopping nodes' processes.

use std::fs::{self, File};
use std::path::Path;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use ledgerline_client::is_fresh;
use ledgerline_ledger::Rules;
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Health, NoReply, Probe};
use ledgerline_net::Endpoint;
use ledgerline_node::{Folder, NO_PREVIOUS};
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};
use tokio::time::sleep;

use crate::Failure;
use crate::home::anonymous;

pub(super) const POLL: Duration = Duration::from_millis(20);

/// A node whose log has not grown for this long is taken to be waiting for other nodes.
const STANDSTILL: Duration = Duration::from_secs(20);

/// Whether a folder's node is alive, paused or not, and has not been dealt a SIGKILL.
pub fn is_running(folder: &Folder) -> bool {
    folder.is_locked() && !folder.last_pid().is_some_and(is_doomed)
}

/// A killed process keeps its locks until its last thread has gone, which can take a while. Linux says so sooner.
fn is_doomed(pid: u32) -> bool {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let pending = status.lines().filter_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
    pending.into_iter().any(|signals| signals >> (Signal::KILL.as_raw() - 1) & 1 == 1)
}

/// `program node VERB FOLDER`, with its log in the folder, and out of reach of the terminal's Ctrl-C.
pub(super) fn command(program: &Path, verb: &str, folder: &Folder) -> anyhow::Result<Command> {
    if let Some(awaited) = folder.misplaced_disk()? {
        bail!(Failure::Refused(format!("the node in {} waits for {awaited}", folder.path().display())));
    } else if let Some(lacked) = folder.accept_data()? {
        eprintln!("warning: a node starts on what it has, though {lacked}");
    }
    let log = folder.data().join("node.log");
    let file = File::options().create(true).append(true).open(&log);
    let file = file.with_context(|| format!("cannot write {}", log.display()))?;
    let mut command = Command::new(program);
    command.args(["node", verb]).arg(folder.path()).current_dir(folder.path()).process_group(0);
    command.env(NO_PREVIOUS, Rules::current().to_string());
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(file);
    Ok(command)
}

/// What a node that has exited last said.
pub(super) fn last_words(folder: &Folder) -> String {
    let log = fs::read_to_string(folder.data().join("node.log")).unwrap_or_default();
    format!("the node in {} exited: {}", folder.path().display(), log.lines().last().unwrap_or("it said nothing"))
}

/// Starts a node that outlives this process.
pub fn spawn(program: &Path, folder: &Folder) -> anyhow::Result<Child> {
    command(program, "run", folder)?.spawn().with_context(|| format!("cannot run {}", program.display()))
}

/// Starts nodes, and waits until they listen. One that fails does not hold back the rest.
pub async fn start(program: &Path, folders: &[Folder]) -> anyhow::Result<()> {
    let (mut started, mut outcome) = (Starting(Vec::new()), Ok(()));
    for folder in folders {
        outcome = outcome.and(spawn(program, folder).map(|child| started.0.push((folder, child))));
    }
    let endpoint = Endpoint::client(&anonymous());
    while let Some((folder, child)) = started.0.last_mut() {
        outcome = listening(&endpoint, folder, child).await.and(outcome);
        started.0.pop();
    }
    outcome
}

/// Processes that may not hold their folders yet, so that [`stop`] could miss them. They die if they are given up on.
struct Starting<'a>(Vec<(&'a Folder, Child)>);

impl Drop for Starting<'_> {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|(_, child)| _ = child.start_kill());
    }
}

async fn listening(endpoint: &Endpoint, folder: &Folder, child: &mut Child) -> anyhow::Result<()> {
    while probe(endpoint, folder).await?.is_err() {
        if child.try_wait()?.is_some() {
            bail!(last_words(folder));
        }
        sleep(POLL).await;
    }
    Ok(())
}

/// Waits until restarted nodes have caught up, and vote if they are on the council, so that it is safe to stop others.
/// They cannot while the log stands still, so this gives up on that, and returns false.
pub async fn rejoined(folders: &[Folder]) -> anyhow::Result<bool> {
    let endpoint = Endpoint::client(&anonymous());
    let (mut height, mut moved) = (0, Instant::now());
    for folder in folders {
        loop {
            match probe(&endpoint, folder).await? {
                Ok(health) if is_fresh(health.tip) && !health.rejoining => break,
                Ok(health) if health.tip.height > height => (height, moved) = (health.tip.height, Instant::now()),
                _ if !is_running(folder) => break,
                _ if moved.elapsed() > STANDSTILL => return Ok(false),
                _ => sleep(POLL).await,
            }
        }
        (height, moved) = (0, Instant::now());
    }
    Ok(true)
}

pub(super) async fn probe(endpoint: &Endpoint, folder: &Folder) -> anyhow::Result<Result<Health, NoReply>> {
    let peer = folder.peer()?;
    Ok(wire::call(endpoint, peer, Probe, Duration::from_secs(5)).await)
}

/// Kills those of the nodes that are running, waits until they are gone, and says how many they were.
pub async fn stop(folders: &[Folder]) -> usize {
    let mut alive: Vec<_> = folders.iter().filter(|folder| folder.is_locked()).collect();
    let count = alive.len();
    while !alive.is_empty() {
        for pid in alive.iter().filter_map(|folder| Pid::from_raw(folder.last_pid()?.try_into().ok()?)) {
            _ = kill_process(pid, Signal::KILL);
        }
        sleep(POLL).await;
        alive.retain(|folder| folder.is_locked());
    }
    count
}
