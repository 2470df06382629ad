//! The light client.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Accepted, Entry, Era, History, Network, Position, Record, Rejection, Snapshot, Volumes};
use ledgerline_messages::wire;
use ledgerline_net::{Endpoint, Peer};
use ledgerline_query::Format;
use ledgerline_sharing::Digest;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::files::{self, FileError};
use crate::{Follower, Listed, Replica, age, is_current};

/// How long a client looks for a fresh state before it settles for one that is merely younger than an epoch.
const SEARCH: Duration = Duration::from_secs(3);

/// A connection to a network. It follows the log in the background until its last clone is dropped.
#[derive(Clone)]
pub struct Client {
    follower: Arc<Follower>,
    _following: Arc<JoinSet<()>>,
    /// The last job that had to be looked for in the history, and in which era.
    pub(crate) old_job: Arc<Mutex<Option<(Era, Listed)>>>,
}

impl Client {
    /// Starts following the log under `key`, from the state that was [remembered](Self::remember) in `cache` if there is
    /// one. `hints` are nodes to try besides those in that state or the charter.
    /// Nothing is known to be current until [`Client::ready`].
    pub fn start(network: Arc<Network>, key: &SigningKey, cache: Option<&Path>, hints: Vec<Peer>) -> Self {
        let replica = Replica::new(network);
        if let Some(snapshot) = cache.and_then(|cache| recall(replica.network(), cache)) {
            replica.publish(snapshot.into());
        }
        let follower = Arc::new(Follower::new(replica, Endpoint::client(key), hints));
        let mut following = JoinSet::new();
        following.spawn(follow(follower.clone()));
        Self { follower, _following: Arc::new(following), old_job: Arc::default() }
    }

    /// Waits for a node to answer, and for a state that is at most an epoch old by this machine's clock.
    /// That clock may be fast, so a state with a mark of this client's own will do too.
    pub async fn ready(&self) -> Arc<Snapshot> {
        let replica = self.replica();
        self.follower.heard().await;
        _ = timeout(SEARCH, replica.until(|current| is_current(current).then_some(()))).await;
        let epoch = Duration::from_millis(self.network().parameters().epoch_ms);
        tokio::select! {
            biased;
            recent = replica.until(|it| (is_current(it) || age(it.tip) < epoch).then(|| it.clone())) => recent,
            marked = self.catch_up() => marked,
        }
    }

    /// What a trip is in a version, or else now. This waits for the log only if the charter lets it add cities.
    pub async fn format(&self, version: Option<Position>) -> Arc<Format> {
        if self.network().charter().schema.spare() > 0 {
            self.ready().await;
        }
        self.replica().format(version)
    }

    /// The network.
    pub fn network(&self) -> &Arc<Network> {
        self.replica().network()
    }

    /// The verified state, and the ways to wait on it.
    pub fn replica(&self) -> &Replica {
        self.follower.replica()
    }

    /// The links to nodes, and their addresses.
    pub fn follower(&self) -> &Follower {
        &self.follower
    }

    /// Waits for a state that has all that was final when this was called. Whatever says "there is none", or "it is done
    /// already", must come from one: a state that is merely [ready](Self::ready) can be hours old.
    pub async fn catch_up(&self) -> Arc<Snapshot> {
        self.follower.catch_up().await
    }

    /// Puts an entry in the log, and says what became of it. See [`Follower::settle`].
    pub async fn submit(&self, entry: &Entry) -> Result<Accepted, Rejection> {
        let settle = || self.follower.settle(entry, |again| self.follower.post(entry, again));
        match settle().await {
            Err(rejection) if !matches!(rejection, Rejection::Repeated | Rejection::TooLarge) => {
                self.catch_up().await;
                settle().await
            }
            outcome => outcome,
        }
    }

    /// One record of a history, proved against the state: a receipt, a question or an answer.
    pub async fn record(&self, history: History, index: u64) -> Record {
        self.follower.records(history, index, 1).await.swap_remove(0)
    }

    /// One record of the public history, in whichever volume.
    pub async fn public_record(&self, record: u64) -> Record {
        let (volume, index) = Volumes::locate(record);
        self.record(volume, index).await
    }

    /// Saves the state, so that the next client starts from here, and is never shown an older one.
    pub fn remember(&self, cache: &Path) -> Result<(), FileError> {
        let current = self.replica().current();
        let reach = |snapshot: &Snapshot| (snapshot.state.era(), snapshot.tip.height);
        if recall(self.network(), cache).is_some_and(|known| reach(&known) >= reach(&current)) {
            return Ok(());
        }
        files::replace(cache, &wire::encode(&(checksum(self.network(), &current), &*current)))
    }
}

fn checksum(network: &Network, snapshot: &Snapshot) -> Digest {
    Digest::of("remembered state", &(network.id(), snapshot))
}

/// The state that a client has [remembered](Client::remember). A cache that is damaged, or is another network's, is as good as none.
pub fn recall(network: &Network, cache: &Path) -> Option<Snapshot> {
    let (sum, snapshot): (Digest, Snapshot) = files::read(cache).ok()?;
    (sum == checksum(network, &snapshot)).then_some(snapshot)
}

/// Both of the follower's listeners run in this one task, so the replica has one writer.
async fn follow(follower: Arc<Follower>) {
    let take = |update| std::future::ready(follower.replica().take(update));
    tokio::select! {
        () = follower.run(|_| follower.everybody(), take, true) => {}
        never = follower.track_moves() => match never {},
    }
}
