//! Changing from one release's program to the next. `docs/upgrades.md` has the whole switch.
//!
//! The latest program is installed under the node's own command, and the one before it beside that, with `-rules-N` after its name.

use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::wire::{self, Health, NoReply, Probe};
use ledgerline_client::{files, is_current, now_ms};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Entry, Installation, Rejection, Rules, Signed};
use ledgerline_net::{CallError, Endpoint, Peer};
use ledgerline_sharing::Seed;
use tokio::process::Command;
use tokio::time::{sleep, timeout};

use crate::{Folder, Node, NodeError};

/// Set for a program that the one before it has started, since the time has come.
pub(crate) const IS_DUE: &str = "LEDGERLINE_SWITCH_IS_DUE";

const POLL: Duration = Duration::from_secs(2);
/// For a peer or a program to answer.
const PATIENCE: Duration = Duration::from_secs(10);

/// The command by which this process was started.
pub(crate) fn installed() -> OsString {
    std::env::args_os().next().unwrap_or_default()
}

/// Has the previous release run the node until the switch, if the folder still has that release's `rules` and its program is kept.
/// Says whether it has run until just now.
pub(crate) async fn run_previous(folder: &Folder, rules: Rules) -> Result<bool, NodeError> {
    if rules == Rules::current() {
        return Ok(false);
    } else if std::env::var(IS_DUE) == Ok(Rules::current().to_string()) {
        return Ok(true);
    }
    let mut program = installed();
    program.push(format!("-rules-{rules}"));
    let mut command = Command::new(&program);
    command.arg0(installed()).args(std::env::args_os().skip(1));
    let outcome = match rules {
        Rules::FIRST => supervise(folder, command).await,
        _ => Err(command.as_std_mut().exec()),
    };
    match outcome {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        Err(error) => Err(NodeError::Previous(program.into(), error)),
    }
}

/// The first release knows of no switch. So it runs as a child, and is killed when the time has come.
async fn supervise(folder: &Folder, mut command: Command) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    // SAFETY: the closure makes one system call, and allocates nothing.
    unsafe {
        use rustix::process::{Signal, set_parent_process_death_signal};
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    let mut child = command.kill_on_drop(true).spawn()?;
    tracing::info!("the previous release runs this node until the switch");
    tokio::select! {
        ended = child.wait() => return Err(io::Error::other(ended?.to_string())),
        () = agreed_time(folder) => {}
        () = others_have_switched(folder) => {}
    }
    child.kill().await
}

async fn agreed_time(folder: &Folder) {
    loop {
        if let Ok(Some(upgrade)) = folder.upgrade()
            && upgrade.resolution.as_upgrade().is_some_and(|(_, at_ms)| at_ms <= now_ms())
        {
            return;
        }
        sleep(POLL).await;
    }
}

async fn others_have_switched(folder: &Folder) {
    let endpoint = Endpoint::client(&SigningKey::new(&Seed::fresh()));
    while !most_reply(&endpoint, files::read_hints(&folder.hints()), Result::is_ok).await {
        sleep(PATIENCE).await;
    }
}

async fn most_reply(endpoint: &Endpoint, peers: Vec<Peer>, thus: fn(&Result<Health, NoReply>) -> bool) -> bool {
    let replies = join_all(peers.into_iter().map(|peer| wire::call(endpoint, peer, Probe, PATIENCE))).await;
    2 * replies.iter().filter(|reply| thus(reply)).count() > replies.len()
}

/// Switches the log to this program's rules, if the groups have signed for that.
pub(crate) async fn complete(node: Arc<Node>) -> Result<(), NodeError> {
    loop {
        let current = node.caught_up().await;
        if current.state.rules() == Rules::current() {
            return Ok(());
        }
        let armed = current.state.proposal().filter(|it| it.due_ms.is_some()).map(|it| it.upgrade.clone());
        if let Some(upgrade) = armed.or_else(|| node.folder.upgrade().ok()?) {
            match node.submit(&upgrade.into()).await {
                Ok(_) | Err(Rejection::Repeated | Rejection::NotDue) => {}
                Err(rejection) => {
                    tracing::error!(%rejection, "the log does not take the upgrade; the groups must sign again");
                    return Ok(());
                }
            }
        }
        sleep(POLL).await;
    }
}

/// Tells the log whether the next program is installed. It ends with [`NodeError::Superseded`] when that is to run.
pub(crate) async fn await_next(node: Arc<Node>) -> Result<(), NodeError> {
    tokio::select! {
        never = announce(&node) => match never {},
        () = due(&node) => {}
        () = missed(&node) => {}
    }
    Err(NodeError::Superseded)
}

async fn announce(node: &Node) -> std::convert::Infallible {
    loop {
        node.replica().until(|current| current.state.proposal().map(drop)).await;
        let (current, rules) = (node.caught_up().await, Rules::current().next());
        if let Some(proposal) = current.state.proposal()
            && proposal.is_ready(&node.id()) != is_next_installed().await
        {
            let word = Installation { rules, serial: proposal.serial(&node.id()) + 1 };
            _ = node.submit(&Entry::Installation(Signed::new(node.network(), &node.keys.signing, word))).await;
        }
        sleep(PATIENCE).await;
    }
}

/// It goes by the log's clock or its own, since the log stops once others have gone.
async fn due(node: &Node) {
    loop {
        let due_ms = node.replica().until(|current| current.state.proposal()?.due_ms).await;
        if due_ms <= now_ms().max(node.replica().current().tip.moment.unix_ms()) && is_next_installed().await {
            return;
        }
        sleep(POLL).await;
    }
}

/// A node that was away may never learn the time. It finds that the council refuses its links.
async fn missed(node: &Node) {
    let refuses = |reply: &Result<_, _>| matches!(reply, Err(NoReply::Link(CallError::Version { .. })));
    loop {
        sleep(PATIENCE).await;
        if !is_current(&node.replica().current())
            && most_reply(node.follower.endpoint(), node.follower.council(), refuses).await
        {
            if is_next_installed().await {
                return;
            }
            tracing::error!("the council runs another release of ledgerline; install that");
        }
    }
}

async fn is_next_installed() -> bool {
    let mut command = Command::new(installed());
    let asked = command.args(["node", "rules"]).stdin(Stdio::null()).kill_on_drop(true).output();
    let expected = format!("{}\n", Rules::current().next());
    matches!(timeout(PATIENCE, asked).await, Ok(Ok(said)) if said.stdout == expected.as_bytes())
}
