//! A member that takes its seat from the disk cannot tell whether that is old. So it asks those who give receipts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::now_ms;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_council::Outside;
use ledgerline_ledger::{Network, Partition, State};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Probe;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Node;

const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(300);
/// It says what it waits for once in so many rounds of asking.
const ROUNDS_A_WARNING: u32 = 100;
/// A disk is not old if the previous release had a block on it so shortly before this process took it over, and that was
/// so short a time ago. Otherwise the late nodes of one committee could hold up the whole log at a switch.
const LATELY_MS: u64 = 15_000;
const SOON_MS: u64 = 60_000;

/// Asks nodes for their heights until enough have named one that this node has reached, and then tells its engine.
pub async fn take(node: Arc<Node>, outside: watch::Sender<Outside>) {
    // The least that each has named. One of an earlier era may name too much at first.
    let mut heights = BTreeMap::from([(node.id(), 0)]);
    let is_reached = |heights: &BTreeMap<_, u64>, id: &PublicKey| {
        heights.get(id).is_some_and(|&height| height <= node.replica().current().tip.height)
    };
    // One state must serve for both: a later one may have other committees.
    let has_bearings = |heights: &BTreeMap<_, u64>| {
        let current = node.replica().current();
        let was_current = node.took_over_ms.is_some_and(|then| then.abs_diff(current.tip.moment.unix_ms()) < LATELY_MS);
        (was_current && node.took_over_ms.is_some_and(|then| now_ms().abs_diff(then) < SOON_MS))
            || are_enough(node.network(), &current.state, |id| {
                heights.get(id).is_some_and(|&it| it <= current.tip.height)
            })
    };
    'asking: for round in 1.. {
        let mut calls = JoinSet::new();
        for peer in node.follower.everybody().into_iter().filter(|peer| !is_reached(&heights, &peer.key)) {
            let endpoint = node.follower.endpoint().clone();
            calls.spawn(async move {
                Some((peer.key, wire::call(&endpoint, peer, Probe, PATIENCE).await.ok()?.tip.height))
            });
        }
        loop {
            if has_bearings(&heights) {
                break 'asking;
            }
            let Some(answer) = calls.join_next().await else { break };
            if let Ok(Some((id, height))) = answer {
                heights.entry(id).and_modify(|least| *least = height.min(*least)).or_insert(height);
            }
        }
        if round % ROUNDS_A_WARNING == 0 {
            tracing::warn!("too few of some committee answer, so the council cannot resume from its disks");
        }
        sleep(PAUSE).await;
    }
    outside.send_replace(Outside::Reaches(node.log.last_block().map(Arc::new)));
}

/// Whether those who have been heard include an honest holder of every block that a receipt was given for.
///
/// 2t+1 of every committee do. So that one weak committee cannot stop the log that it needs for its repair, the whole council will
/// do with t+1 of each: to miss a block then takes old disks at every honest member that had it, and faults in the committee too.
fn are_enough(network: &Network, state: &State, is_heard: impl Fn(&PublicKey) -> bool) -> bool {
    let council = state.council();
    let members = council.members(network).iter().filter(|id| is_heard(id)).count();
    let has_few = |it: &Committee| it.members.iter().filter(|member| is_heard(&member.id)).count() > it.t();
    let is_gone = |it: &Committee| state.roster().serving(it).count() <= it.t();
    let is_waived = |partition: &Partition| {
        council.decree().is_some_and(|it| it.term == council.term() && it.restart.unpledged.contains(&partition.id))
            || (members == network.council_size() && (has_few(&partition.committee) || is_gone(&partition.committee)))
    };
    members >= network.council_size() - network.council_faults()
        && state.short_of_quorum(&is_heard).into_iter().all(|id| state.partition(id).is_ok_and(is_waived))
}
