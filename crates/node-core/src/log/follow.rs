//! Where a node's blocks come from when its own seat on the council gives none: relays.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{is_current, is_recent, now_ms};
use ledgerline_ledger::{Endorsed, Entry, Item, Reveal, Snapshot, Statement};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Update;
use ledgerline_net::Peer;
use tokio::time::{Instant, timeout};

use super::jumps::Jumps;
use crate::{Node, blocking, council};

/// Each relay has about this many nodes that may pick it, for each of their two upstreams.
const FAN_OUT: usize = 16;

/// A member whose seat delivers nothing for this long, beyond any rest, asks other nodes. Its term may have ended without it.
const SILENCE: Duration = Duration::from_secs(3);

/// The start of a node that may have blocks in its seat on the council which it has not applied.
///
/// A snapshot has no records. If the whole council restarted and jumped to one, nobody would make those of the blocks before it.
struct Replay {
    began: Instant,
    began_ms: u64,
}

impl Replay {
    /// By now the seat has delivered what it has, or never will.
    const LONGEST: Duration = Duration::from_secs(30);

    fn of(node: &Node) -> Option<Self> {
        council::is_on_disk(&node.folder).then(|| Self { began: Instant::now(), began_ms: now_ms() })
    }

    /// A block that is newer than this node's start shows that other members have applied all before it.
    fn bars(&self, update: &Update) -> bool {
        let Some(snapshot) = update.snapshot.as_ref().filter(|it| it.endorsement.is_some()) else { return false };
        // A block beyond the snapshot is checked before anything is taken.
        let last = update.blocks.last().map(|last| last.block.header).filter(|last| last.height > snapshot.height);
        last.is_none_or(|last| last.time_ms <= self.began_ms) && self.began.elapsed() < Self::LONGEST
    }
}

/// Follows relays whenever this node has no seat, or its seat is silent. It picks them afresh for each new council.
pub async fn follow(node: &Arc<Node>) -> Infallible {
    let (replay, jumps) = (&Replay::of(node), &Jumps::default());
    let take = |update| async move {
        if replay.as_ref().is_some_and(|replay| replay.bars(&update)) {
            tracing::info!("this node takes no snapshot yet, since its seat may have the blocks before it");
            return Ok(());
        } else if !jumps.prepare(node, &update).await? {
            return Ok(());
        }
        let node = node.clone();
        blocking(move || node.log.take(node.replica(), update)).await
    };
    let mut pulse = node.chamber.pulse.subscribe();
    loop {
        tokio::select! {
            () = node.follower.run(|current| relays(node, current), take, false) => {}
            _ = pulse.changed() => {}
        }
        let is_seated = || node.chamber.seat().is_some() && is_current(&node.replica().current());
        while is_seated() && timeout(SILENCE + node.replica().current().rest(), pulse.changed()).await.is_ok() {}
    }
}

/// A node has not [caught up](Node::caught_up) with a block from before its start, so it does not wait out a rest for the next.
pub async fn wake_council(node: &Node) -> Infallible {
    node.replica().until(|current| is_current(current).then_some(())).await;
    node.follower.wake().await;
    std::future::pending().await
}

/// The nodes that this one may follow. With the council first and the rest in order of joining, they are the first
/// sixteenth of those before it, or the council if that is more. So there are no cycles, and few hops. A node that is
/// out of step does not know who those are today, and tries everybody.
fn relays(node: &Node, current: &Snapshot) -> Vec<Peer> {
    let (roster, council) = (current.state.roster(), current.state.council());
    let is_in_step = node.replica().is_in_step();
    let mut relays = if is_in_step { node.follower.council() } else { node.follower.everybody() };
    if is_in_step && !council.has(node.network(), &node.id()) {
        let joined = roster.node(&node.id()).map(|me| me.joined);
        let mut earlier: Vec<_> = roster
            .nodes()
            .filter(|other| Some(other.joined) < joined && !council.has(node.network(), &other.id))
            .collect();
        earlier.sort_by_key(|other| other.joined);
        let beyond_council = ((relays.len() + earlier.len()) / FAN_OUT).saturating_sub(relays.len());
        relays.extend(earlier[..beyond_council].iter().map(|it| node.follower.find(it)));
    }
    relays.retain(|relay| relay.key != node.id());
    relays
}

/// A council member's duty beyond voting: it endorses the snapshots that are due.
pub async fn endorse_snapshots(node: &Node) -> Infallible {
    let mut due = node.log.due.subscribe();
    loop {
        due.changed().await.expect("the node holds the sender");
        let checkpoint = due.borrow_and_update().filter(|_| is_recent(&node.replica().current()));
        if let (Some(checkpoint), Some(seat)) = (checkpoint, node.chamber.seat()) {
            tokio::select! {
                Some(endorsement) = seat.endorse(checkpoint.digest(node.network())) => {
                    node.offer(Item::Endorsement(Endorsed { checkpoint, endorsement }));
                }
                _ = due.changed() => due.mark_changed(),
            }
        }
    }
}

/// Its other duties: it keeps the time for registrations and jobs, and reveals the beacon for a draw.
pub async fn prompt_draws(node: &Node) -> Infallible {
    node.upgraded().await;
    let mut states = node.replica().watch();
    loop {
        states.changed().await.expect("the node holds the sender");
        let current = states.borrow_and_update().clone();
        let Some(seat) = node.chamber.seat().filter(|_| is_recent(&current)) else { continue };
        if let Some(chime) = current.state.chime(node.network(), current.tip.moment) {
            node.offer(Item::Entry(Entry::Chime(chime)));
        }
        if let Some(job) = current.state.to_abort(current.tip.moment) {
            node.offer(Item::Entry(Entry::Abort(job)));
        }
        let awaited = current.state.draw().awaited_round();
        if let Some((round, proof)) = awaited.and_then(|round| Some((round, seat.beacon(round)?))) {
            node.offer(Item::Entry(Entry::Draw(Reveal { round, proof })));
        } else if Some(current.tip.moment.round) < awaited
            || current.state.is_in_haste(node.network(), current.tip.moment)
        {
            // An idle council would take a second for each round until then. These bytes are no item, and only ask for a block.
            _ = seat.submit(wire::encode(&(u8::MAX, current.tip.height)));
        }
    }
}
