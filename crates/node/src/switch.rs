//! Changing from one release's program to the next. `docs/contributing/upgrades.md` has the whole switch.

mod order;
mod previous;

use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::{is_current, now_ms};
use ledgerline_ledger::{Entry, Installation, Rejection, Rules, Signed};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Health, NoReply, Probe};
use ledgerline_net::{CallError, Endpoint, Peer};
use ledgerline_node_core::programs::installed;
use ledgerline_node_core::{Node, NodeError};
use tokio::process::Command;
use tokio::time::{sleep, timeout};

pub use self::order::schedule;
pub(crate) use self::previous::run_previous;
pub use self::previous::{previous_program, serving_program};

const POLL: Duration = Duration::from_secs(2);
/// For a peer or a program to answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// So many nodes are asked which release they run.
const SAMPLE: usize = 64;

async fn probe(endpoint: &Endpoint, peers: &[Peer]) -> Vec<Result<Health, NoReply>> {
    join_all(peers.iter().map(|&peer| wire::call(endpoint, peer, Probe, PATIENCE))).await
}

/// Switches the log to this program's rules, if the groups have signed for that.
pub(crate) async fn complete(node: Arc<Node>) -> Result<(), NodeError> {
    loop {
        let current = node.caught_up().await;
        if current.state.rules() == Rules::current() {
            return Ok(());
        }
        let armed = current.state.proposal().filter(|it| it.due_ms.is_some()).map(|it| it.upgrade.clone());
        let scheduled = order::scheduled(node.folder()).map(|it| order::without_former_members(it, node.replica()));
        for upgrade in armed.into_iter().chain(scheduled) {
            match node.submit(&upgrade.into()).await {
                Ok(_) | Err(Rejection::Repeated | Rejection::NotDue) => {}
                Err(rejection) => {
                    tracing::error!(%rejection, "the log does not take the upgrade; the groups must sign again");
                    sleep(PATIENCE).await;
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
            _ = node.submit(&Entry::Installation(Signed::new(node.network(), &node.keys().signing, word))).await;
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

/// A node that was away may never learn the time. It finds that most of the council refuse its links, or most of the nodes that still answer.
async fn missed(node: &Node) {
    let refuses = |reply: &&Result<_, _>| matches!(reply, Err(NoReply::Link(CallError::Version { .. })));
    loop {
        sleep(PATIENCE).await;
        if is_current(&node.replica().current()) {
            continue;
        }
        let council = probe(node.follower().endpoint(), &node.follower().council()).await;
        let sample = Vec::from_iter(node.follower().everybody().into_iter().take(SAMPLE));
        let some = probe(node.follower().endpoint(), &sample).await;
        let (refusing, answering) = (some.iter().filter(refuses).count(), some.iter().flatten().count());
        if 2 * council.iter().filter(refuses).count() > council.len()
            || refusing > answering.max(node.network().council_faults())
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
