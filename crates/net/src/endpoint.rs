//! One program's end of all its links.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ledgerline_committee::{PublicKey, SigningKey};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::frame::Kind;
use crate::host::Nobody;
use crate::outbound::Link;
use crate::outbox::Outgoing;
use crate::pace::Pace;
use crate::quota::Quota;
use crate::tls::{Tls, VERSION};
use crate::turnstile::Turnstile;
use crate::{CallError, Config, Host, inbound, lock};

/// Somebody to talk to. The address is a hint; the key is checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Peer {
    /// The key that it must prove.
    pub key: PublicKey,
    /// Where it listens.
    pub address: SocketAddr,
}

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

/// Sends, calls and listens under one key. Its links close when its last clone is dropped.
#[derive(Clone)]
pub struct Endpoint {
    pub(crate) shared: Arc<Shared>,
    _last: Arc<CloseOnDrop>,
}

struct CloseOnDrop(Arc<Shared>);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.closed.send_replace(true);
    }
}

/// What an endpoint's tasks have in common.
pub(crate) struct Shared {
    pub config: Config,
    pub host: Arc<dyn Host>,
    pub tls: Tls,
    pub pace: Option<Pace>,
    pub links: Mutex<HashMap<Peer, Arc<Link>>>,
    /// Memory of frames received.
    pub incoming: Arc<Quota>,
    /// Memory of replies not yet sent.
    pub replies: Arc<Quota>,
    pub requests: Arc<Quota>,
    /// By standing.
    pub turnstiles: [Turnstile; 3],
    pub sent: AtomicU64,
    pub received: AtomicU64,
    pub dropped: AtomicU64,
    key: PublicKey,
    runtime: Handle,
    closed: watch::Sender<bool>,
}

impl Shared {
    /// Runs `work` until the endpoint closes.
    pub fn spawn(&self, work: impl Future<Output = ()> + Send + 'static) {
        let closed = self.closed();
        self.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = closed => {}
                () = work => {}
            }
        });
    }

    fn closed(&self) -> impl Future<Output = ()> + use<> {
        let mut closed = self.closed.subscribe();
        async move { drop(closed.wait_for(|&closed| closed).await) }
    }
}

impl Endpoint {
    /// An endpoint whose tasks run on the current tokio runtime.
    pub fn new(key: &SigningKey, config: Config, host: Arc<dyn Host>) -> Self {
        let shared = Arc::new(Shared {
            pace: config.upload.map(Pace::new),
            turnstiles: [config.node, config.client, config.stranger].map(|limits| Turnstile::new(limits.rate)),
            config,
            host,
            tls: Tls::new(key, VERSION),
            links: Mutex::default(),
            incoming: Arc::default(),
            replies: Arc::default(),
            requests: Arc::default(),
            sent: AtomicU64::new(0),
            received: AtomicU64::new(0),
            dropped: AtomicU64::new(0),
            key: key.public(),
            runtime: Handle::current(),
            closed: watch::Sender::new(false),
        });
        Self { _last: Arc::new(CloseOnDrop(shared.clone())), shared }
    }

    /// An endpoint that will not listen.
    pub fn client(key: &SigningKey) -> Self {
        Self::new(key, Config::default(), Arc::new(Nobody))
    }

    /// Takes links from `listener`, and gives the host what arrives on them.
    pub fn listen(&self, listener: TcpListener) {
        self.shared.spawn(inbound::listen(self.shared.clone(), listener));
    }

    /// Sends a message, without waiting. It is lost if the peer is unreachable or too far behind, and otherwise arrives
    /// once. Messages of up to 64 kB keep their order; longer ones may be overtaken.
    pub fn send(&self, peer: Peer, message: Bytes) {
        let config = &self.shared.config;
        let queued = message.len() <= config.node.frame
            && self.with_link(peer, |link| link.outbox.offer(Outgoing::new(Kind::Message, 0, message), config.queue));
        if !queued {
            self.shared.dropped.fetch_add(1, Relaxed);
        }
    }

    /// Sends a request and waits for its reply, for as long as the link lives. Dropping the future cancels the call.
    pub async fn call(&self, peer: Peer, request: Bytes) -> Result<Bytes, CallError> {
        let limit = self.shared.config.node.frame;
        if request.len() > limit {
            return Err(CallError::TooLarge { limit });
        }
        let call = self.with_link(peer, |link| link.call(request));
        tokio::select! {
            reply = call.reply() => reply,
            () = self.shared.closed() => Err(CallError::Closed),
        }
    }

    /// Closes every link and listener for good. A host that keeps a clone of its own endpoint needs this.
    pub fn close(&self) {
        self.shared.closed.send_replace(true);
    }

    /// The key that this endpoint proves.
    pub fn key(&self) -> PublicKey {
        self.shared.key
    }

    /// What it has sent and received.
    pub fn traffic(&self) -> Traffic {
        let Shared { sent, received, dropped, .. } = &*self.shared;
        Traffic { sent: sent.load(Relaxed), received: received.load(Relaxed), dropped: dropped.load(Relaxed) }
    }

    /// Queues under the lock with which links retire, so that nothing is left in a retired one.
    fn with_link<T>(&self, peer: Peer, queue: impl FnOnce(&Arc<Link>) -> T) -> T {
        let mut links = lock(&self.shared.links);
        queue(links.entry(peer).or_insert_with(|| {
            let link = Arc::<Link>::default();
            self.shared.spawn(link.clone().run(self.shared.clone(), peer));
            link
        }))
    }
}
