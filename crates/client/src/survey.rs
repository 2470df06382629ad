//! Finding the end of a log that has stopped, by asking every node, and having them pledge that it is the end.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{CertifiedSnapshot, Decreed, Network, PartitionId, Pledge, Snapshot, State, Statement};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Follow, Health, Probe, Summon, Update};
use ledgerline_net::{Endpoint, Peer};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::clock::{age, is_ahead, is_fresh};
use crate::{Follower, Replica};

const PATIENCE: Duration = Duration::from_secs(5);
/// A log that has grown within this time has not stopped. How much longer to wait is for people to judge.
const STANDSTILL: Duration = Duration::from_secs(10);
/// For how long a log with dates that are still to come is watched, at most, and how often it is asked for.
const WATCH: Duration = Duration::from_secs(60);
const GLANCE: Duration = Duration::from_secs(1);
/// How long the committees have to follow whoever is ahead of them.
const CATCHING_UP: Duration = Duration::from_secs(20);

/// Whether the log has stood at this state for longer than a working council leaves it.
pub fn has_stopped(highest: &Snapshot) -> bool {
    age(highest.tip) >= STANDSTILL + highest.rest()
}

/// The highest certified state that any node showed.
pub struct Survey {
    /// That state.
    pub highest: Arc<Snapshot>,
    /// The nodes that answered. Any of the others may hold a later block.
    pub answered: HashSet<Peer>,
    /// Those of them that have any of the log, without which they give no pledge.
    pub keepers: HashSet<PublicKey>,
    /// The last snapshot that any showed.
    pub certified: Option<CertifiedSnapshot>,
    /// The height of a later state that was shown too, but that no committee could follow to.
    pub passed_over: Option<u64>,
}

/// Finds the state that a decree is to start from: the highest that any node shows, if some committee has it too.
///
/// Any state carries all that the committees need to go on. But whoever shows one may keep back its questions and answers, and no
/// honest node follows it there. So this prefers a start that costs the public history nothing.
pub async fn survey(
    network: Arc<Network>,
    endpoint: Endpoint,
    hints: Vec<Peer>,
    known: &Snapshot,
    unpledged: &BTreeSet<PartitionId>,
) -> Survey {
    let found = search(network.clone(), endpoint.clone(), hints.clone(), known, u64::MAX).await;
    let (highest, began) = (&found.highest, Instant::now());
    while has_stopped(highest)
        && let Some(ceiling) = ceiling(&endpoint, &found, unpledged).await
    {
        if began.elapsed() > CATCHING_UP {
            let hints = [hints, Vec::from_iter(found.answered)].concat();
            let known = if known.tip.height <= ceiling { known } else { &Snapshot::founding(&network) };
            let lower = search(network, endpoint, hints, known, ceiling).await;
            return Survey { passed_over: Some(highest.tip.height), ..lower };
        }
        sleep(GLANCE).await;
    }
    found
}

/// The least height at which every committee that must pledge could, if that lacks some of the highest state's entries.
/// If none must, or answers, all the nodes that do answer stand in for one.
async fn ceiling(endpoint: &Endpoint, found: &Survey, unpledged: &BTreeSet<PartitionId>) -> Option<u64> {
    let state = &found.highest.state;
    let probe = async |&peer: &Peer| Some((peer.key, wire::call(endpoint, peer, Probe, PATIENCE).await.ok()?));
    let answers = HashMap::<_, _>::from_iter(join_all(found.answered.iter().map(probe)).await.into_iter().flatten());
    let of_quorum = |answers: Vec<&Health>, quorum: usize| {
        let by = |measure: fn(&Health) -> u64| {
            let mut all = Vec::from_iter(answers.iter().map(|it| (it.era, measure(it))));
            all.sort_unstable();
            all.get(quorum.checked_sub(1)?).copied()
        };
        by(|it| it.position.0).zip(by(|it| it.tip.height))
    };
    let if_behind = |reached: Vec<_>| {
        let (positions, heights): (Vec<_>, Vec<_>) = reached.into_iter().unzip();
        let ((era, position), (_, height)) = positions.into_iter().max().zip(heights.into_iter().max())?;
        (era == state.era() && position < state.position().0).then_some(height)
    };
    let members = |it: &Committee| Vec::from_iter(it.members.iter().filter_map(|member| answers.get(&member.id)));
    let pledged = state.partitions().filter(|it| !unpledged.contains(&it.id));
    let committees = pledged.flat_map(|it| it.incoming().map(|it| &it.committee).into_iter().chain([&it.committee]));
    let reached = Vec::from_iter(committees.filter_map(|it| of_quorum(members(it), it.quorum())));
    if !reached.is_empty() {
        return if_behind(reached);
    }
    let keepers = Vec::from_iter(answers.values().filter(|it| it.tip.height > 0));
    let quorum = keepers.len() - keepers.len() / 3;
    if_behind(Vec::from_iter(of_quorum(keepers, quorum)))
}

/// Asks the `hints`, and all the nodes that their answers name, again and again until none has anything new up to a height.
///
/// If the last block's date is still to come, only waiting shows whether the log has stopped.
///
/// It goes on from a `known` state, so that no council whose term had ended by then can mislead it, unless no node has come so far.
async fn search(network: Arc<Network>, endpoint: Endpoint, hints: Vec<Peer>, known: &Snapshot, ceiling: u64) -> Survey {
    let mut follower = Arc::new(Follower::new(Replica::new(network.clone()), endpoint.clone(), hints.clone()));
    follower.replica().publish(known.clone().into());
    if !is_reached(&follower, ceiling).await {
        follower = Arc::new(Follower::new(Replica::new(network.clone()), endpoint, hints));
    }
    let (mut certified, began) = (None::<CertifiedSnapshot>, Instant::now());
    // The follower does not check a snapshot that it has no need of.
    let is_genuine = |snapshot: &CertifiedSnapshot| {
        Replica::new(network.clone()).take(Update { snapshot: Some(snapshot.clone()), ..Update::default() }).is_ok()
    };
    let mut follow = Follow::AFRESH;
    loop {
        let (mut calls, mut answered, mut keepers) = (JoinSet::new(), HashSet::new(), HashSet::new());
        for peer in follower.everybody() {
            let follower = follower.clone();
            calls.spawn(async move { (peer, follower.ask(peer, follow, PATIENCE).await) });
        }
        while let Some(Ok((peer, reply))) = calls.join_next().await {
            let Ok(update) = reply.map(|update| up_to(ceiling, update)) else { continue };
            keepers.extend((update.height > 0).then_some(peer.key));
            let rank = |snapshot: Option<&CertifiedSnapshot>| snapshot.map(|it| (it.era(), it.height));
            let later = update.snapshot.as_ref().filter(|&it| rank(Some(it)) > rank(certified.as_ref())).cloned();
            if follower.replica().take(update).is_ok() {
                answered.insert(peer);
                let is_of_the_log = |it: &CertifiedSnapshot| it.era() == follower.replica().current().state.era();
                certified = later.filter(|it| it.height > 0 && is_of_the_log(it) && is_genuine(it)).or(certified);
            }
        }
        let highest = follower.replica().current();
        let has_grown = (highest.state.era(), highest.tip.height) != (follow.era, follow.after);
        if is_ahead(highest.tip) && !has_stopped(&highest) && began.elapsed() < WATCH {
            sleep(GLANCE).await;
        } else if !has_grown || is_fresh(highest.tip) {
            return Survey { highest, answered, keepers, certified, passed_over: None };
        }
        if has_grown {
            join_all(answered.iter().map(|&peer| follower.swap_notices(peer))).await;
        }
        follow = Follow::beyond(&highest, true);
    }
}

fn up_to(ceiling: u64, mut update: Update) -> Update {
    update.snapshot.take_if(|snapshot| snapshot.height > ceiling);
    update.blocks.retain(|certified| certified.block.header.height <= ceiling);
    update
}

/// Whether any node shows a follower's own state, or a later one.
async fn is_reached(follower: &Follower, ceiling: u64) -> bool {
    let known = follower.replica().current();
    let checkpoint = known.encode().checkpoint();
    let reaches = |update: Update| {
        update.blocks.iter().any(|certified| certified.block.header.digest() == known.tip.digest)
            || update.snapshot.as_ref().is_some_and(|snapshot| snapshot.checkpoint() == checkpoint)
            || (follower.replica().take(up_to(ceiling, update)).is_ok()
                && follower.replica().current().tip != known.tip)
    };
    let calls = follower.everybody().into_iter().map(|peer| follower.ask(peer, Follow::AFRESH, PATIENCE));
    known.tip.height > 0 && FuturesUnordered::from_iter(calls).any(|reply| ready(reply.is_ok_and(reaches))).await
}

/// Asks every node that has not yet pledged itself to a decree, which a majority of the groups has signed, to do so.
/// Each is asked at the roster's address, and wherever it has `answered` a survey.
pub async fn gather_pledges(
    network: &Network,
    endpoint: Endpoint,
    from: &State,
    answered: &HashSet<Peer>,
    decreed: &mut Decreed,
) {
    let (summon, mut calls) =
        (Summon { decree: decreed.decree.clone(), signatures: decreed.signatures.clone() }, JoinSet::new());
    let mut peers = answered.clone();
    peers.extend(from.roster().nodes().map(|node| Peer { key: node.id, address: node.contact.address }));
    peers.retain(|peer| from.roster().node(&peer.key).is_some() && !decreed.pledges.contains_key(&peer.key));
    for peer in peers {
        let (endpoint, summon) = (endpoint.clone(), summon.clone());
        calls.spawn(async move { Some((peer.key, wire::call(&endpoint, peer, summon, PATIENCE).await.ok()??)) });
    }
    let digest = Pledge(&summon.decree).digest(network);
    decreed
        .pledges
        .extend(calls.join_all().await.into_iter().flatten().filter(|(id, pledge)| id.signed(&digest, pledge)));
}
