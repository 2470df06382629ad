//! A member that takes its seat from the disk cannot tell whether that is old. So it asks those who give receipts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_committee::{Committee, PublicKey};
use ledgerline_council::Outside;
use ledgerline_ledger::{Network, Partition, Rules, Snapshot, State};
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
/// For clocks that differ, and a start that took a while.
const SLACK_MS: u64 = 15_000;

/// Asks nodes for their heights until enough have named one that this node has reached, and then tells its engine.
pub async fn take(node: Arc<Node>, outside: watch::Sender<Outside>) {
    let mut heard = BTreeMap::from([(node.id(), Heard { height: 0, has_bearings: false })]);
    let is_settled = |heard: &BTreeMap<_, Heard>, id: &PublicKey| {
        let current = node.replica().current();
        let may_vouch = is_switching(&current.state) && current.state.council().has(node.network(), id);
        heard.get(id).is_some_and(|it| it.height <= current.tip.height && (it.has_bearings || !may_vouch))
    };
    // One state must serve for all: a later one may have other committees.
    let has_bearings = |heard: &BTreeMap<_, Heard>| {
        let current = node.replica().current();
        let reached = |id: &PublicKey| heard.get(id).copied().filter(|it| it.height <= current.tip.height);
        has_run_throughout(&node, &current) || are_enough(node.network(), &current.state, reached)
    };
    'asking: for round in 1.. {
        let mut calls = JoinSet::new();
        let others = node.follower.everybody().into_iter().filter(|peer| peer.key != node.id());
        for peer in others.filter(|peer| !is_settled(&heard, &peer.key)) {
            let endpoint = node.follower.endpoint().clone();
            calls.spawn(async move { Some((peer.key, wire::call(&endpoint, peer, Probe, PATIENCE).await.ok()?)) });
        }
        loop {
            if has_bearings(&heard) {
                break 'asking;
            }
            let Some(answer) = calls.join_next().await else { break };
            if let Ok(Some((id, health))) = answer {
                let height = heard.get(&id).map_or(u64::MAX, |it| it.height).min(health.tip.height);
                heard.insert(id, Heard { height, has_bearings: health.has_bearings });
            }
        }
        if round % ROUNDS_A_WARNING == 0 {
            tracing::warn!("too few of some committee answer, so the council cannot resume from its disks");
        }
        sleep(PAUSE).await;
    }
    node.chamber.has_bearings.store(true, Relaxed);
    outside.send_replace(Outside::Reaches(node.log.last_block().map(Arc::new)));
}

/// What a node has answered.
#[derive(Clone, Copy)]
struct Heard {
    /// The least that it has named. One of an earlier era may name too much at first.
    height: u64,
    has_bearings: bool,
}

/// Until the log has this program's rules, the nodes that have yet to change programs cannot be asked.
fn is_switching(state: &State) -> bool {
    state.rules() < Rules::current()
}

/// A disk is not old if the program that handed it over had had it since before its last block, however long ago that was.
fn has_run_throughout(node: &Node, current: &Snapshot) -> bool {
    let since_ms = node.running_since_ms.filter(|_| is_switching(&current.state));
    since_ms.is_some_and(|since_ms| since_ms < current.tip.moment.unix_ms() + SLACK_MS)
}

/// Whether those who have been heard include an honest holder of every block that a receipt was given for.
///
/// 2t+1 of every committee do. So that one weak committee cannot stop the log that it needs for its repair, the whole council will
/// do with t+1 of each: to miss a block then takes old disks at every honest member that had it, and faults in the committee too.
/// At a switch, so will a quorum in which f+1 know that their disks are not old. One of those would have to lie.
///
/// A committee that is gone gives no receipts, and may keep its seat for as long as its trips are stranded. 2t+1 of its successor
/// then stand in for it: to miss its return takes them all, and f+1 members who lie or have old disks.
fn are_enough(network: &Network, state: &State, heard: impl Fn(&PublicKey) -> Option<Heard>) -> bool {
    let (council, is_heard) = (state.council(), |id: &PublicKey| heard(id).is_some());
    let members = Vec::from_iter(council.members(network).iter().filter_map(&heard));
    let sure = members.iter().filter(|it| it.has_bearings && is_switching(state)).count();
    let is_vouched_for = members.len() == network.council_size() || sure > network.council_faults();
    let heard_in = |it: &Committee| it.members.iter().filter(|member| is_heard(&member.id)).count();
    let has_few = |it: &Committee| heard_in(it) > it.t();
    let has_successor =
        |it: &Partition| it.incoming().is_some_and(|it| heard_in(&it.committee) >= it.committee.quorum());
    let is_gone = |it: &Committee| state.roster().serving(it).count() <= it.t();
    let is_waived = |partition: &Partition| {
        council.decree().is_some_and(|it| it.term == council.term() && it.restart.unpledged.contains(&partition.id))
            || (is_vouched_for && (has_few(&partition.committee) || is_gone(&partition.committee)))
            || (is_gone(&partition.committee) && has_successor(partition))
    };
    members.len() >= network.council_size() - network.council_faults()
        && state.short_of_quorum(is_heard).into_iter().all(|id| state.partition(id).is_ok_and(is_waived))
}
