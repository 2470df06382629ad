//! Finding a node that has moved, without the log.
//!
//! The roster learns an address through the log, and the log may be waiting for that very node. So while it stands still, each node
//! signs a *notice* of where it is, and all ask each other for the notices that they have. A notice overrules the roster until that
//! has a later word of the node's.

use std::collections::{BTreeMap, HashSet};
use std::convert::Infallible;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_committee::{PublicKey, SigningKey};
use ledgerline_ledger::{Node, Reached, Signed};
use ledgerline_messages::addresses::{Locate, Notice};
use ledgerline_messages::wire;
use ledgerline_net::Peer;
use ledgerline_sharing::Digest;
use tokio::time::{Instant, sleep};

use super::{Follower, shuffled};
use crate::{is_current, lock, now_ms};

/// A log that is overdue, and has not grown for this long, stands still. It is also the pause between two rounds of asking.
const STANDSTILL: Duration = Duration::from_secs(4);
/// A log that has grown for this long has had time to take every node's address, and the notices are forgotten.
const LAPSE: Duration = Duration::from_secs(120);
/// So many of the nodes that are present are tried in a round at most, each so long after the one before.
const TRIED: usize = 24;
const HEAD_START: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(8);

/// The latest of each node.
pub(super) type Notices = BTreeMap<PublicKey, Signed<Notice>>;

impl Follower {
    /// How many answers end a usual round of [asking](Self::ask_around).
    pub const FEW: usize = 3;

    /// Where a node that some roster lists is to be found.
    pub fn find(&self, node: &Node) -> Peer {
        Peer { key: node.id, address: self.latest(&node.id, node.into()).address }
    }

    /// The same for a node on the present roster, or a founder.
    pub fn locate(&self, id: &PublicKey) -> Option<Peer> {
        Some(Peer { key: *id, address: self.latest(id, self.listed(id)?).address })
    }

    /// The nodes that are known to be elsewhere than the roster says.
    pub fn moved(&self) -> Vec<Peer> {
        let signers = Vec::from_iter(lock(&self.notices).keys().copied());
        let has_moved = |peer: &Peer| self.listed(&peer.key).is_some_and(|listed| listed.address != peer.address);
        signers.iter().filter_map(|id| self.locate(id)).filter(has_moved).collect()
    }

    fn listed(&self, id: &PublicKey) -> Option<Notice> {
        let founder = || self.replica.network().charter().council.iter().find(|seat| seat.id == *id);
        let chartered = || founder().map(|seat| Notice { after: (0, 0), number: 0, address: seat.address });
        self.replica.current().state.roster().node(id).map(Notice::from).or_else(chartered)
    }

    fn latest(&self, id: &PublicKey, listed: Notice) -> Notice {
        lock(&self.notices).get(id).map_or(listed, |notice| notice.statement.max(listed))
    }

    fn own_notice(&self) -> Option<Signed<Notice>> {
        lock(&self.notices).get(&self.endpoint.key()).cloned()
    }

    /// Signs that this follower's node is at `address`, unless its notice says so already.
    pub fn give_notice(&self, key: &SigningKey, address: SocketAddr) {
        let Some(latest) = self.listed(&key.public()).map(|listed| self.latest(&key.public(), listed)) else { return };
        if latest.address != address || latest.number == 0 {
            let notice = Notice { number: now_ms().max(latest.number.saturating_add(1)), address, ..latest };
            lock(&self.notices).insert(key.public(), Signed::new(self.replica.network(), key, notice));
        }
    }

    /// Keeps a notice if it is news. Returns false if it is forged.
    fn take_notice(&self, notice: Signed<Notice>) -> bool {
        let latest = self.listed(&notice.signer).map(|listed| self.latest(&notice.signer, listed));
        if latest.is_none_or(|latest| notice.statement <= latest) {
            return true;
        } else if notice.verify(self.replica.network()).is_err() {
            return false;
        }
        let mut notices = lock(&self.notices);
        if notices.get(&notice.signer).is_none_or(|kept| kept.statement < notice.statement) {
            notices.insert(notice.signer, notice);
        }
        true
    }

    /// Answers a [`Locate`].
    pub fn share_notices(&self, from: PublicKey, Locate { own, known }: Locate) -> Vec<Signed<Notice>> {
        if let Some(notice) = own.filter(|notice| notice.signer == from) {
            self.take_notice(notice);
        }
        match known == self.known_moves() {
            true => Vec::from_iter(self.own_notice()),
            false => lock(&self.notices).values().cloned().collect(),
        }
    }

    fn known_moves(&self) -> Digest {
        Digest::of("moves", &Vec::from_iter(self.moved().iter().map(|peer| (peer.key, peer.address))))
    }

    /// Swaps notices with one node, and says whether it answered.
    pub(crate) async fn swap_notices(&self, peer: Peer) -> bool {
        let call = Locate { own: self.own_notice(), known: self.known_moves() };
        let Ok(notices) = wire::call(&self.endpoint, peer, call, PATIENCE).await else { return false };
        let most = self.replica.current().state.roster().nodes().len() + self.replica.network().council_size();
        notices.into_iter().take(most).all(|notice| self.take_notice(notice))
    }

    /// Swaps notices with nodes at random, until so many have answered, and returns those. Hints that lead elsewhere come first,
    /// since after a long absence nothing else may be left.
    pub async fn ask_around(&self, wanted: usize) -> Vec<Peer> {
        let others = shuffled(self.everybody()).into_iter().filter(|peer| peer.key != self.endpoint.key());
        let (known, hinted): (Vec<_>, Vec<_>) = others.partition(|peer| self.locate(&peer.key) == Some(*peer));
        let keys = Vec::from_iter(known.iter().map(|peer| peer.key));
        let keys = Reached::whom_to_ask(self.replica.current().state.roster(), &keys, TRIED).concat();
        let peers = hinted.into_iter().take(TRIED).chain(keys.iter().filter_map(|key| self.locate(key)));
        let ask = async |(turn, peer): (usize, Peer)| {
            sleep(HEAD_START * turn as u32).await;
            self.swap_notices(peer).await.then_some(peer)
        };
        let mut calls = FuturesUnordered::from_iter(peers.enumerate().map(ask));
        let (mut answered, mut heard) = (Vec::new(), HashSet::new());
        while answered.len() < wanted
            && let Some(outcome) = calls.next().await
        {
            answered.extend(outcome.filter(|peer| heard.insert(peer.key)));
        }
        answered
    }

    /// Waits until the log has been seen to stand still for a few seconds.
    pub async fn await_standstill(&self) {
        let mut growing_since = Instant::now();
        loop {
            let before = self.replica.current().tip;
            sleep(STANDSTILL).await;
            let current = self.replica.current();
            if !is_current(&current) && current.tip == before {
                return;
            } else if is_current(&current) && growing_since.elapsed() >= LAPSE {
                lock(&self.notices).clear();
                growing_since = Instant::now();
            }
        }
    }

    /// Keeps up with the nodes' moves, as one who is no node.
    pub(crate) async fn track_moves(&self) -> Infallible {
        loop {
            self.await_standstill().await;
            self.ask_around(Self::FEW).await;
        }
    }
}
