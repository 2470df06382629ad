//! One program's end of all its links.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::budget::Use;
use ledgerline_committee::{Class, PublicKey, SigningKey};
use tokio::net::TcpListener;
use tokio::time::{Instant, timeout_at};

use crate::frame::Kind;
use crate::host::Nobody;
use crate::outbound::{Link, Links};
use crate::outbox::{Outbox, Outgoing};
use crate::shared::Shared;
use crate::simulator::{self, Arrivals};
use crate::{Activity, CallError, Config, Host, Peer, Topic, inbound, lock};

const GLANCE: Duration = Duration::from_secs(1);

/// Totals since the endpoint started. Bytes include frame headers, and not those of TLS and TCP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes sent.
    pub sent: u64,
    /// Bytes received.
    pub received: u64,
    /// Messages, outgoing or incoming, that this endpoint threw away.
    pub dropped: u64,
}

/// A port that has been taken.
pub enum Listener {
    /// A real one.
    Tcp(TcpListener),
    /// One of the simulator's.
    Simulated(Arrivals),
}

impl Listener {
    /// Takes a port.
    pub async fn bind(address: SocketAddr) -> io::Result<Self> {
        match simulator::installed() {
            None => TcpListener::bind(address).await.map(Self::Tcp),
            Some(simulator) => Ok(Self::Simulated(simulator.bind(address))),
        }
    }
}

impl From<TcpListener> for Listener {
    fn from(listener: TcpListener) -> Self {
        Self::Tcp(listener)
    }
}

/// Sends, calls and listens under one key. Its links close when its last clone is dropped.
#[derive(Clone)]
pub struct Endpoint {
    pub(crate) shared: Arc<Shared>,
    links: Arc<Links>,
    _last: Arc<CloseOnDrop>,
}

struct CloseOnDrop(Arc<Shared>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Endpoint {
    /// An endpoint whose tasks run on the current tokio runtime.
    pub fn new(key: &SigningKey, config: Config, host: Arc<dyn Host>) -> Self {
        let shared = Arc::new(Shared::new(key, config, host));
        let task = shared.clone();
        shared.spawn(async move { task.sender.run().await });
        Self { _last: Arc::new(CloseOnDrop(shared.clone())), links: Arc::default(), shared }
    }

    /// An endpoint that will not listen.
    pub fn client(key: &SigningKey) -> Self {
        Self::new(key, Config::default(), Arc::new(Nobody))
    }

    /// Takes links from `listener`, and gives the host what arrives on them.
    pub fn listen(&self, listener: impl Into<Listener>) {
        let shared = self.shared.clone();
        match listener.into() {
            Listener::Tcp(listener) => {
                if let Ok(address) = listener.local_addr() {
                    _ = shared.itself.set(Peer::local(shared.key, address));
                }
                self.shared.spawn(inbound::listen(shared, listener));
            }
            Listener::Simulated(arrivals) => self.shared.spawn(inbound::listen_simulated(shared, arrivals)),
        }
    }

    /// Sends a message, without waiting. It is lost if the peer is unreachable or too far behind, and otherwise arrives
    /// once. Messages of up to 4 kB keep their order within a class; longer ones may be overtaken.
    pub fn send(&self, peer: Peer, message: Bytes) {
        self.send_as(peer, Class::Control, message, None);
    }

    /// The same, for a message of any class, which may be [retracted](Self::retract) if it has a topic.
    pub fn send_as(&self, peer: Peer, class: Class, message: Bytes, topic: Option<Topic>) {
        self.queue(peer, class, message, topic, Outbox::push);
    }

    /// The same, for one that makes the last about its topic needless. If that is still waiting, and about as long, this takes its place.
    pub fn send_latest(&self, peer: Peer, class: Class, message: Bytes, topic: Topic) {
        self.queue(peer, class, message, Some(topic), Outbox::supersede);
    }

    fn queue(&self, peer: Peer, class: Class, message: Bytes, topic: Option<Topic>, put: fn(&Outbox, Outgoing)) {
        let stamp = self.shared.stamps.now().as_micros() as u64;
        let config = &self.shared.config;
        if message.len() > config.node.frame {
            let (length, limit) = (message.len(), config.node.frame);
            tracing::error!(peer = ?peer.key, length, limit, "a message is too long to send");
            self.shared.dropped.fetch_add(1, Relaxed);
            return;
        }
        // Attempts that have used up the budget can end only by sending.
        let bound = if config.scheduler.spare(Use::SendQueues) == 0 { config.queue / 4 } else { config.queue };
        let is_full = self.shared.queued.load(Relaxed) >= bound;
        let frame = Outgoing::new(Kind::Message, stamp, message).of_class(class).about(topic);
        let frame = frame.counted_in(&self.shared.queued, &config.scheduler);
        let frame = frame.timed((class == Class::Job).then(|| self.shared.activity.sending()));
        let excess = if is_full { frame.weight() } else { 0 };
        self.with_link(peer, |link| put(&link.outbox, frame));
        self.shed(excess);
    }

    /// As [`Endpoint::send`], unless a message about the topic has yet to leave for that peer, whole or in part.
    pub fn send_unless_waiting(&self, peer: Peer, message: Bytes, topic: Topic) {
        let is_waiting = lock(&self.links).get(&peer).is_some_and(|link| link.outbox.has(&topic));
        if !is_waiting {
            self.send_as(peer, Class::Control, message, Some(topic));
        }
    }

    /// Drops messages of at least so many bytes, from the longest queues. A peer that does not read costs no other its messages.
    fn shed(&self, mut excess: usize) {
        while excess > 0
            && let Some(link) = lock(&self.links).values().max_by_key(|link| link.outbox.sheddable())
            && let Some(weight) = link.outbox.shed()
        {
            self.shared.dropped.fetch_add(1, Relaxed);
            excess = excess.saturating_sub(weight);
        }
    }

    /// Drops the messages about a topic that have not begun to leave.
    pub fn retract(&self, topic: &Topic) {
        let dropped = lock(&self.links).values().map(|link| link.outbox.retract(topic)).sum();
        self.shared.dropped.fetch_add(dropped, Relaxed);
    }

    /// The peers whose links have lately been backed up, and how long a frame of a class must then expect to take. Each peer
    /// can make its own whatever it likes.
    pub fn lags(&self, class: Class) -> BTreeMap<PublicKey, Duration> {
        self.shared.lags.all(class)
    }

    /// The bytes a second that it sends at most, over all its links: what the uplink is thought to carry, or the volunteer's limit.
    pub fn capacity(&self) -> Option<u64> {
        self.shared.sender.capacity().map(|rate| rate as u64)
    }

    /// Waits until some link lags.
    pub async fn lagging(&self) {
        self.shared.lags.any().await;
    }

    /// Gives `work` up once `patience` has passed in which no late bytes have crossed a link to `peer`. The peer can put
    /// that off for ever.
    pub async fn while_moving<T>(
        &self,
        peer: &PublicKey,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        let (mut work, mut since) = (std::pin::pin!(work), Instant::now());
        loop {
            // Short lags are soon forgotten.
            if let Ok(done) = timeout_at((since + patience).min(Instant::now() + GLANCE), &mut work).await {
                return Some(done);
            }
            since = since.max(self.shared.lags.noted(peer).unwrap_or(since));
            if since.elapsed() >= patience {
                return None;
            }
        }
    }

    /// Sends a request and waits for its reply, for as long as the link lives. Dropping the future cancels the call.
    pub async fn call(&self, peer: Peer, request: Bytes) -> Result<Bytes, CallError> {
        self.call_as(peer, Class::Control, request).await
    }

    /// The same, for a request of any class. If a node asks, the reply is of that class too.
    pub async fn call_as(&self, peer: Peer, class: Class, request: Bytes) -> Result<Bytes, CallError> {
        let limit = self.shared.config.node.frame;
        if request.len() > limit {
            return Err(CallError::TooLarge { limit });
        }
        let call = self.with_link(peer, |link| link.call(class, request));
        tokio::select! {
            reply = call.reply() => reply,
            () = self.shared.closed() => Err(CallError::Closed),
        }
    }

    /// Closes every link and listener for good. A host that keeps a clone of its own endpoint needs this.
    pub fn close(&self) {
        self.shared.close();
    }

    /// The key that this endpoint proves.
    pub fn key(&self) -> PublicKey {
        self.shared.key
    }

    /// Where the newest link that `peer` has open to this endpoint comes from.
    pub fn source_of(&self, peer: &PublicKey) -> Option<IpAddr> {
        let caller = lock(&self.shared.callers).iter().filter_map(Weak::upgrade).rfind(|caller| caller.key == *peer);
        caller.map(|caller| caller.address.to_canonical())
    }

    /// What its node has been doing for jobs. The endpoint counts the sending.
    pub fn activity(&self) -> &Arc<Activity> {
        &self.shared.activity
    }

    /// What it has sent and received.
    pub fn traffic(&self) -> Traffic {
        let Shared { sent, received, dropped, .. } = &*self.shared;
        Traffic { sent: sent.load(Relaxed), received: received.load(Relaxed), dropped: dropped.load(Relaxed) }
    }

    /// Queues under the lock with which links retire, so that nothing is left in a retired one.
    pub(crate) fn with_link<T>(&self, peer: Peer, queue: impl FnOnce(&Arc<Link>) -> T) -> T {
        let mut links = lock(&self.links);
        queue(links.entry(peer).or_insert_with(|| {
            let link = Arc::<Link>::default();
            self.shared.spawn(link.clone().run(self.shared.clone(), self.links.clone(), peer));
            link
        }))
    }
}
