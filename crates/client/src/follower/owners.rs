//! The way to the owners of the archive's slots, for nodes and clients alike.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_archive::wire::{LONGEST, Request};
use ledgerline_archive::{AT_ONCE, Archive, Transport};
use ledgerline_committee::{Class, PublicKey, USUAL_RATE};
use ledgerline_messages::fragments::AskOwner;
use ledgerline_messages::wire;
use ledgerline_net::{Endpoint, Peer};
use ledgerline_sharing::Seed;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::Follower;
use crate::{blocking, lock};

/// What a call may take besides the time of its bytes, before others are begun beside it.
const LATENCY: Duration = Duration::from_secs(1);
/// Likewise before it is given up. Only a read that fails waits for that, so reads have long.
const PATIENCE: Duration = Duration::from_secs(15);
const READERS_PATIENCE: Duration = Duration::from_secs(60);
/// Classes from repair down get little of a busy line. So such a call has this much longer, as long as its bytes move.
const HELD_BACK: Duration = Duration::from_secs(120);
/// So many calls to one owner are under way at most, which is half of what it takes from a stranger.
const TO_ONE: usize = 32;
/// How long a suspect is asked last.
const GRUDGE: Duration = Duration::from_secs(600);

/// When each suspect last gave cause.
pub(super) type Suspects = Arc<Mutex<BTreeMap<PublicKey, Instant>>>;

/// The links to the owners under one dealing, and to the rest of the roster.
pub struct Owners {
    endpoint: Endpoint,
    class: Class,
    lines: BTreeMap<PublicKey, Line>,
    suspects: Suspects,
}

struct Line {
    peer: Peer,
    room: Semaphore,
    /// The calls that wait for room fail with any that does meanwhile.
    failures: AtomicUsize,
}

impl Follower {
    /// The archive, under the slots of the current state. Take a fresh one for each operation. What it sends is of some class.
    pub fn archive(&self, class: Class) -> Archive<Owners> {
        let current = self.replica.current();
        let line = |peer| Line { peer, room: Semaphore::new(TO_ONE), failures: 0.into() };
        let lines = current.state.roster().nodes().map(|node| (node.id, line(self.find(node)))).collect();
        lock(&self.suspects).retain(|_, since| since.elapsed() < GRUDGE);
        let transport = Owners { endpoint: self.endpoint.clone(), class, lines, suspects: self.suspects.clone() };
        Archive { transport, slots: current.state.slots().clone(), seed: Seed::fresh() }
    }

    /// The bytes a second that this machine's link is taken to carry.
    pub fn rate(&self) -> u64 {
        rate(&self.endpoint)
    }
}

fn rate(endpoint: &Endpoint) -> u64 {
    endpoint.capacity().unwrap_or(USUAL_RATE).max(1)
}

impl Owners {
    /// What some bytes take on a fifth of the link.
    fn travel(&self, bytes: usize) -> Duration {
        Duration::from_millis(5000 * bytes as u64 / rate(&self.endpoint))
    }
}

impl Transport for Owners {
    fn nodes(&self) -> Vec<PublicKey> {
        self.lines.keys().copied().collect()
    }

    async fn call(&self, owner: PublicKey, request: Request) -> Option<Vec<u8>> {
        let Line { peer, room, failures } = self.lines.get(&owner)?;
        let before = failures.load(Relaxed);
        let _room = room.acquire().await.ok().filter(|_| failures.load(Relaxed) == before)?;
        let bytes = request.encode();
        let patience = match request {
            Request::Put(..) | Request::Held(..) | Request::Slots | Request::FailingSlots => {
                PATIENCE + self.travel(AT_ONCE * bytes.len())
            }
            Request::Header(..) | Request::Shards(..) | Request::Proved(..) => READERS_PATIENCE,
        };
        drop(request);
        let call = self.endpoint.call_as(*peer, self.class, wire::encode(&wire::Request::from(AskOwner(bytes))));
        let longest = if self.class >= Class::Repair { patience + HELD_BACK } else { patience };
        let reply = timeout(longest, self.endpoint.while_moving(&owner, patience, call)).await;
        let reply = reply.ok().flatten().and_then(Result::ok);
        let reply = reply.and_then(|it| borsh::from_slice::<Vec<u8>>(&it).ok()).filter(|it| it.len() <= LONGEST);
        if reply.is_none() {
            failures.fetch_add(1, Relaxed);
            self.suspect(owner);
        }
        reply
    }

    async fn pause(&self, bytes: usize) {
        sleep(LATENCY + self.travel(bytes)).await;
    }

    async fn compute<V: Send + 'static>(&self, work: impl FnOnce() -> V + Send + 'static) -> V {
        blocking(work).await
    }

    fn suspect(&self, owner: PublicKey) {
        lock(&self.suspects).insert(owner, Instant::now());
    }

    fn is_suspect(&self, owner: PublicKey) -> bool {
        lock(&self.suspects).contains_key(&owner)
    }
}
