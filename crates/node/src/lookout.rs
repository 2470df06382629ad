//! The council's watch over the committees. Members miss their own fellows, but a committee that vanishes whole has nobody
//! left to do so. Nor has an owner of the archive's slots that has no seat.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{PartitionId, SLOTS, State};
use ledgerline_messages::wire::{self, Probe};
use tokio::time::sleep;

use ledgerline_node_core::{Node, NodeError};
use ledgerline_tasks::detector::Detector;
use ledgerline_tasks::siren::Siren;

/// So many owners are probed in each grace period, besides those that were silent in the last.
const OWNERS_AT_A_TIME: usize = 32;
/// Fewer slots of silent owners can wait for the hourly registration.
const MANY_SLOTS: usize = SLOTS / 16;

/// It does its work while this node is on the council.
pub(crate) async fn run(node: Arc<Node>, detector: Arc<Detector>) -> Result<(), NodeError> {
    let grace = Duration::from_millis(node.network().parameters().grace_ms);
    tokio::select! {
        never = watch_committees(&node, &detector, grace) => match never {},
        never = watch_owners(&node, grace) => match never {},
    }
}

/// Probes the owners in turn, and calls a registration once those of many slots have been silent twice running, unknown to the log.
async fn watch_owners(node: &Node, grace: Duration) -> Infallible {
    let (mut silent, mut next) = (BTreeSet::new(), usize::from(node.id().0[0]));
    let is_silent = async |id: PublicKey| {
        let peer = node.follower().peer(&id)?;
        wire::call(node.follower().endpoint(), peer, Probe, grace).await.is_err().then_some(id)
    };
    loop {
        sleep(grace).await;
        let current = node.caught_up().await;
        let (state, before) = (&current.state, std::mem::take(&mut silent));
        if !state.council().has(node.network(), &node.id()) {
            continue;
        }
        let owners = Vec::from_iter(state.slots().owners().iter().filter(|id| !state.roster().is_absent(id)));
        let due = owners.iter().cycle().skip(next).take(OWNERS_AT_A_TIME);
        let probed = BTreeSet::from_iter(due.chain(owners.iter().filter(|id| before.contains(**id))).map(|id| **id));
        next = (next + OWNERS_AT_A_TIME) % owners.len().max(1);
        silent.extend(join_all(Vec::from_iter(probed.into_iter().map(is_silent))).await.into_iter().flatten());
        if silent.intersection(&before).map(|id| state.slots().of(id).count()).sum::<usize>() >= MANY_SLOTS {
            Siren::sound_for_owners(node, &node.replica().current()).await;
        }
    }
}

/// Looks at one partition in each grace period. Each councillor starts at another.
async fn watch_committees(node: &Node, detector: &Arc<Detector>, grace: Duration) -> Infallible {
    let mut turn = u32::from(node.id().0[0]);
    let mut siren = Siren::default();
    loop {
        sleep(grace).await;
        let current = node.caught_up().await;
        if !current.state.council().has(node.network(), &node.id()) {
            continue;
        }
        turn = turn.wrapping_add(1);
        let Some(id) = turn.checked_rem(current.state.partitions().len() as u32).map(PartitionId) else { continue };
        if is_deserted(detector, &current.state, id).await {
            sleep(grace).await;
            let current = node.caught_up().await;
            if is_deserted(detector, &current.state, id).await {
                // Only a committee's own members can hasten its registration.
                siren.sound(node, &current, false).await;
            }
        }
    }
}

/// Whether some members of one of a partition's committees are silent or adrift, unknown to the log, and those who answer
/// may all be liars.
async fn is_deserted(detector: &Arc<Detector>, state: &State, id: PartitionId) -> bool {
    let Ok(partition) = state.partition(id) else { return false };
    for custody in partition.custodies() {
        let (committee, serving) = (&custody.committee, state.roster().serving(&custody.committee));
        let answered = detector.of(committee).await.among(serving).without(detector.adrift(committee)).count();
        if answered <= committee.t() && answered < serving.count() {
            return true;
        }
    }
    false
}
