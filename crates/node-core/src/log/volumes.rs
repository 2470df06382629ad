//! Old [volumes](ledgerline_ledger::Volumes) of the public history: taking up those that fall to this node's committees, and
//! letting go of the rest.
//!
//! No handoff waits for a volume, since one that was lost would then cost a partition its trips. Instead a node lets go only
//! when it has seen for itself that the volume's keepers have it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use ledgerline_ledger::{History, Partition, State, Volumes};
use ledgerline_messages::wire::Records;
use tokio::time::{Instant, timeout};

use super::histories::Title;
use super::upkeep::fetch;
use crate::{Node, blocking};

const BEAT: Duration = Duration::from_secs(5);
/// How long a page is looked for, before the next volume has its turn.
const SEARCH: Duration = Duration::from_secs(120);
/// How many volumes are looked for at once.
const SEARCHES: usize = 4;
/// How long a keeper has to show that it has a volume.
const PATIENCE: Duration = Duration::from_secs(10);
/// Scrubbing takes one part in so many of the time, but a busy moment puts the next volume off for no longer than this.
const SCRUB_SHARE: u32 = 1000;
const LONGEST_REST: Duration = Duration::from_secs(60);

pub async fn keep(node: &Arc<Node>) -> Infallible {
    node.replica().until(|current| (current.state.public().recent().start > 0).then_some(())).await;
    let mut scrubber = Scrubber { turns: 0, due: Instant::now() };
    loop {
        let (current, own) = (node.caught_up().await, node.clone());
        let (state, on_disk) =
            (&current.state, blocking(move || own.log.histories.volumes().unwrap_or_default()).await);
        let mut wanted = Vec::new();
        for volume in 0..state.public().recent().start {
            if is_keeper(node, state, volume) || (on_disk.contains(&volume) && !let_go(node, volume).await) {
                wanted.push(volume);
            }
        }
        scrubber.take_turn(node, &wanted).await;
        // One that is lost must not hold up the rest.
        stream::iter(wanted).for_each_concurrent(SEARCHES, |volume| complete(node, volume)).await;
        let seats = |state: &State| Vec::from_iter(state.custodies_of(node.id()).map(|it| (it.0.id, it.1.tenure)));
        _ = timeout(BEAT, node.replica().until(|now| (seats(&now.state) != seats(state)).then_some(()))).await;
    }
}

/// Finds rot while other keepers still have the volume, though nobody asks for it.
struct Scrubber {
    turns: usize,
    due: Instant,
}

impl Scrubber {
    /// Reads the next of some volumes back, if that is due.
    async fn take_turn(&mut self, node: &Arc<Node>, volumes: &[u64]) {
        let start = Instant::now();
        if start >= self.due && !volumes.is_empty() {
            let (node, volume) = (node.clone(), Title::volume(volumes[self.turns % volumes.len()]));
            blocking(move || node.log.histories.scrub(volume)).await;
            *self = Self { turns: self.turns + 1, due: start + (start.elapsed() * SCRUB_SHARE).min(LONGEST_REST) };
        }
    }
}

fn is_keeper(node: &Node, state: &State, volume: u64) -> bool {
    state.keepers_of(volume).flat_map(Partition::custodies).any(|it| it.committee.seat_of(&node.id()).is_some())
}

/// A record of a volume that the disk lacks. This opens it, and from then on it is served.
async fn next_missing(node: &Arc<Node>, volume: u64) -> Option<u64> {
    let node = node.clone();
    let look = move || {
        // A state from before an amendment would have the amended book set aside.
        let current = node.replica().current();
        node.log.histories.prepare(Title::volume(volume), &current.state);
        node.log.histories.next_missing(Title::volume(volume), &current.state)
    };
    blocking(look).await
}

async fn complete(node: &Arc<Node>, volume: u64) {
    while let Some(from) = next_missing(node, volume).await
        && timeout(SEARCH, fetch(node.clone(), Title::volume(volume), from)).await == Ok(true)
    {}
}

/// Deletes a volume that has fallen to others, unless they may yet need any of this copy. Says whether it is gone.
async fn let_go(node: &Arc<Node>, volume: u64) -> bool {
    let (title, reader, remover) = (Title::volume(volume), node.clone(), node.clone());
    let is_spare = blocking(move || reader.log.histories.is_empty(title)).await
        || is_kept(node, &node.replica().current().state, volume).await;
    // A draw may have given it back meanwhile, and others may have let go on this node's word.
    is_spare
        && !is_keeper(node, &node.replica().current().state, volume)
        && blocking(move || remover.log.histories.remove(title)).await.is_ok()
}

/// Whether most of a volume's keepers have it.
async fn is_kept(node: &Node, state: &State, volume: u64) -> bool {
    let have = join_all(state.keepers_of(volume).map(|keeper| is_kept_by(node, state, keeper, volume))).await;
    2 * have.iter().filter(|&&has| has).count() > have.len()
}

/// Whether a quorum of one keeper's committee prove its last record. Then t+1 honest members have all of it on disk.
async fn is_kept_by(node: &Node, state: &State, keeper: &Partition, volume: u64) -> bool {
    let (history, follower) = (History::Public(volume), node.follower());
    let Ok(whole) = state.history(history) else { return false };
    let last = Records { history, from: Volumes::RECORDS - 1, limit: 1, of: Volumes::RECORDS };
    let members = keeper.committee.members.iter().filter_map(|member| follower.peer(&member.id));
    let proofs = join_all(members.map(|peer| follower.proofs_from(peer, last, whole, PATIENCE))).await;
    proofs.iter().filter(|proofs| !proofs.is_empty()).count() >= keeper.committee.quorum()
}
