//! Until the switch, the previous release's program runs the node, as a child of this one.
//!
//! That program may never learn that its time is up: the first release knows of no switch, and the others hear of it only through a
//! log that moves, or from a council that they know. So this one watches too, and kills it.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::Command;

use futures::future::Either;
use ledgerline_client::files::{self, FileError};
use ledgerline_client::{Follower, now_ms};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Resolved, Rules};
use ledgerline_messages::wire::Follow;
use ledgerline_net::Endpoint;
use ledgerline_node_core::programs::{IS_DUE, NO_PREVIOUS, installed, kept_rules, program_of};
use ledgerline_node_core::{Folder, NodeError, log, storage};
use ledgerline_sharing::Seed;
use tokio::time::sleep;

use super::{PATIENCE, POLL, order, probe};
use crate::patience::patiently;
use crate::status;

/// Set for a child, to its parent's rules.
const PARENT: &str = "LEDGERLINE_SUPERVISOR";
/// How a child exits that has gone on to start its parent's program.
const HANDS_BACK: i32 = 75;
/// So many nodes are asked for their state at a time.
const WITNESSES: usize = 3;

/// This process's command line, for the earlier program that is kept and can still run on the folder.
pub fn previous_program(folder: &Folder) -> Option<Command> {
    kept_rules(folder.rules().ok()?).next().map(same_command)
}

/// The same for the one that serves the node in the end, since each hands it to any earlier one.
pub fn serving_program(folder: &Folder) -> Option<Command> {
    kept_rules(folder.rules().ok()?).last().map(same_command)
}

fn same_command(rules: Rules) -> Command {
    let mut command = program_of(rules);
    command.arg0(installed()).args(std::env::args_os().skip(1));
    command
}

/// Has an earlier release run the node until the switch, if the folder's `rules` allow that and its program is kept.
/// Says whether it has run until just now.
pub(crate) async fn run_previous(folder: &Folder, rules: Rules) -> Result<bool, NodeError> {
    let is_set = |name| std::env::var(name) == Ok(Rules::current().to_string());
    if rules == Rules::current() || is_set(NO_PREVIOUS) {
        return Ok(false);
    } else if is_set(IS_DUE) && is_set(PARENT) {
        std::process::exit(HANDS_BACK);
    } else if is_set(IS_DUE) {
        return Ok(true);
    }
    loop {
        // Each turn opens `data` afresh. The first release would run on a bare mount point, and this one adopt what it left there.
        let folder = &Folder::new(folder.path().into());
        tokio::select! {
            biased;
            found = patiently(|| storage::await_data(folder)) => found?,
            never = status::serve_while_waiting(folder) => match never {},
        }
        patiently(async || match_log(folder)).await?;
        if folder.rules()? == Rules::current() || is_ordered(folder).unwrap_or(false) {
            return Ok(false);
        }
        let Some(command) = previous_program(folder) else {
            tracing::info!(
                "no earlier program is kept beside this one, so this node meets only those that have changed to it"
            );
            return Ok(false);
        };
        let program = command.get_program().into();
        if supervise(folder, command.into()).await.map_err(|error| NodeError::Previous(program, error))? {
            return Ok(true);
        }
        patiently(async || storage::accept_remade(folder)).await?;
    }
}

/// Raises the format of a folder that was made again around a `data` of later rules.
fn match_log(folder: &Folder) -> Result<(), FileError> {
    match log::peek(folder).map(|replica| replica.current()) {
        Ok(saved) if saved.tip.height > 0 && saved.state.rules() > folder.rules()? => {
            folder.set_format(saved.state.rules())
        }
        _ => Ok(()),
    }
}

/// Says whether it has ended the child for the switch, and not because `data` has left its place.
async fn supervise(folder: &Folder, mut command: tokio::process::Command) -> io::Result<bool> {
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code)]
    // SAFETY: the closure makes one system call, and allocates nothing.
    unsafe {
        use rustix::process::{Signal, set_parent_process_death_signal};
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    let moved = match folder.rules().is_ok_and(storage::keeps_manifest) {
        // Its erasures would look like moves from here.
        true => Either::Left(std::future::pending()),
        false => Either::Right(storage::watch(folder.clone())),
    };
    let mut child = command.env(PARENT, Rules::current().to_string()).kill_on_drop(true).spawn()?;
    tracing::info!("the previous release runs this node until the switch");
    let is_due = tokio::select! {
        ended = child.wait() => {
            let ended = ended?;
            return if ended.code() == Some(HANDS_BACK) { Ok(true) } else { Err(io::Error::other(ended.to_string())) };
        }
        () = agreed_time(folder) => true,
        () = others_have_switched(folder) => true,
        _ = moved => false,
    };
    child.kill().await.map(|()| is_due)
}

/// Whether the time in the groups' file has come. It is an error if the groups have changed so that the log would refuse the file,
/// since to change programs would then stop all work.
fn is_ordered(folder: &Folder) -> Result<bool, FileError> {
    let is_due = |it: &Resolved| it.resolution.as_upgrade().is_some_and(|(_, at_ms)| at_ms <= now_ms());
    order::scheduled(folder).filter(is_due).map_or(Ok(false), |upgrade| order::check(folder, &upgrade).map(|()| true))
}

async fn agreed_time(folder: &Folder) {
    loop {
        match is_ordered(folder) {
            Ok(true) => return,
            Ok(false) => sleep(POLL).await,
            Err(error) => {
                tracing::error!(why = %error.cause, "the groups' time has come, but the previous release runs on");
                sleep(PATIENCE).await;
            }
        }
    }
}

/// Waits until most of the hints speak this protocol, since the log may need this node to switch at all, or any node proves that it has.
async fn others_have_switched(folder: &Folder) {
    let endpoint = Endpoint::client(&SigningKey::new(&Seed::fresh()));
    loop {
        let hints = files::read_hints(&folder.hints());
        if 2 * probe(&endpoint, &hints).await.iter().flatten().count() > hints.len() {
            return;
        }
        if let Ok(replica) = log::peek(folder)
            && is_proved(&Follower::new(replica, endpoint.clone(), hints)).await
        {
            return;
        }
        sleep(PATIENCE).await;
        while is_log_growing(folder) {
            sleep(POLL).await;
        }
    }
}

/// While the child gets blocks, nobody need be asked. The wait for a switch can last for weeks.
fn is_log_growing(folder: &Folder) -> bool {
    let written = folder.data().join("log/blocks").metadata().and_then(|file| file.modified());
    written.is_ok_and(|at| at.elapsed().is_ok_and(|since| since < PATIENCE))
}

async fn is_proved(follower: &Follower) -> bool {
    for peer in follower.ask_around(WITNESSES).await {
        if let Ok(update) = follower.ask(peer, Follow::AFRESH, PATIENCE).await
            && follower.replica().take(update).is_ok()
            && follower.replica().current().state.rules() == Rules::current()
        {
            return true;
        }
    }
    false
}
