//! What an endpoint's tasks have in common.

use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, Weak};

use ledgerline_committee::{PublicKey, SigningKey};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::activity::Activity;
use crate::lag::Lags;
use crate::party::Party;
use crate::quota::Quota;
use crate::sender::Sender;
use crate::stamps::Stamps;
use crate::tls::{Tls, version};
use crate::turnstile::Turnstile;
use crate::{Config, Host, Peer};

pub(crate) struct Shared {
    pub config: Config,
    pub host: Arc<dyn Host>,
    pub tls: Tls,
    pub sender: Sender,
    pub lags: Arc<Lags>,
    pub activity: Arc<Activity>,
    pub stamps: Stamps,
    /// Memory of frames received.
    pub incoming: Arc<Quota>,
    /// Memory of replies not yet sent.
    pub replies: Arc<Quota>,
    pub requests: Arc<Quota>,
    /// By standing.
    pub turnstiles: [Turnstile; 3],
    /// Who has opened links, the newest last. Each link holds its entry.
    pub callers: Mutex<Vec<Weak<Party>>>,
    /// Memory of messages not yet sent.
    pub queued: Arc<AtomicUsize>,
    pub sent: AtomicU64,
    pub received: AtomicU64,
    pub dropped: AtomicU64,
    pub key: PublicKey,
    /// Where it calls itself. Many home routers let nothing through to their public address from inside.
    pub itself: OnceLock<Peer>,
    runtime: Handle,
    closed: watch::Sender<bool>,
}

impl Shared {
    pub fn new(key: &SigningKey, config: Config, host: Arc<dyn Host>) -> Self {
        let lags = Arc::<Lags>::default();
        Self {
            sender: Sender::new(&config, lags.clone()),
            lags,
            activity: Arc::default(),
            stamps: Stamps::new(),
            turnstiles: [config.node, config.client, config.stranger].map(|limits| Turnstile::new(limits.rate)),
            incoming: Quota::of_memory(&config.scheduler),
            replies: Quota::of_memory(&config.scheduler),
            config,
            host,
            tls: Tls::new(key, version()),
            requests: Arc::default(),
            callers: Mutex::default(),
            queued: Arc::default(),
            sent: AtomicU64::new(0),
            received: AtomicU64::new(0),
            dropped: AtomicU64::new(0),
            key: key.public(),
            itself: OnceLock::new(),
            runtime: Handle::current(),
            closed: watch::Sender::new(false),
        }
    }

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

    pub fn close(&self) {
        self.closed.send_replace(true);
    }

    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        let mut closed = self.closed.subscribe();
        async move { drop(closed.wait_for(|&closed| closed).await) }
    }
}
