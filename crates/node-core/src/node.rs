//! What all the parts of a node share.

use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use ledgerline_archive::Archive;
use ledgerline_client::files::{self, FileError};
use ledgerline_client::reach::Reachability;
use ledgerline_client::{Follower, Owners, Replica, is_recent, was_fresh};
use ledgerline_committee::{Class, Committee, PublicKey};
use ledgerline_ledger::{
    Accepted, CertifiedSnapshot, Entry, History, Item, Network, Record, Rejection, Rules, Snapshot, State,
};
use ledgerline_messages::wire;
use ledgerline_messages::wire::{Call, Health, Message};
use ledgerline_net::{Endpoint, Host, Peer, Topic};
use tokio::sync::watch;

use crate::ailments::Ailments;
use crate::council::{self, Chamber};
use crate::limits::Consumption;
use crate::log::Log;
use crate::storage::FRAGMENTS;
use crate::tap::Tap;
use crate::{Config, Folder, Keyring, tenure};

/// A running node's keys, links and view of the log.
pub struct Node {
    pub(crate) folder: Folder,
    /// In the era of its log, which does not change while it runs.
    pub(crate) network: Arc<Network>,
    /// What its volunteer has chosen.
    pub config: Config,
    pub(crate) keys: Keyring,
    pub(crate) follower: Follower,
    /// Between it and the others.
    pub tap: Arc<dyn Tap>,
    /// What it keeps of the log.
    pub log: Log,
    pub(crate) chamber: Chamber,
    /// What its disk keeps failing at.
    pub ailments: Ailments,
    /// Shares its memory out.
    pub scheduler: ledgerline_committee::Scheduler,
    /// What it has used of its volunteer's limits.
    pub used: Mutex<Consumption>,
    pub(crate) started: std::time::Instant,
    /// If the previous release's program has handed the folder over: when that last started on it.
    pub(crate) running_since_ms: Option<u64>,
    /// What others last said when they were asked to dial this node.
    pub reachability: watch::Sender<Reachability>,
    /// Whether it may have any of the archive's fragments.
    pub keeps_fragments: AtomicBool,
}

impl Node {
    /// Reads a folder's keys and log. What peers send goes to `dispatch`, once the node listens.
    pub fn open(
        folder: Folder,
        dispatch: Arc<dyn Host>,
        tap: Arc<dyn Tap>,
        running_since_ms: Option<u64>,
    ) -> Result<Arc<Self>, FileError> {
        let (config, network) = (folder.config()?, Arc::new(folder.network()?));
        let keys = folder.keys()?;
        let used = Consumption::recall(&folder)?.into();
        let key = &keys.signing;
        let replica = Replica::new(network.clone());
        let log = Log::open(&folder, key.public(), &replica)?;
        let network = Arc::new(network.in_era(replica.current().state.era()));
        let scheduler = ledgerline_committee::Scheduler::default();
        let links = ledgerline_net::Config {
            upload: config.limits.upload_bytes_a_second(),
            scheduler: scheduler.clone(),
            liars: Some(network.parameters().committee_size as usize / 3),
            ..Default::default()
        };
        let endpoint = Endpoint::new(key, links, dispatch);
        let follower = Follower::new(replica, endpoint, files::read_hints(&folder.hints()));
        let keeps_fragments = folder.data_dir()?.has(FRAGMENTS)?.into();
        let ailments = Ailments::new(network.parameters());
        let (chamber, reachability) = (Chamber::default(), Default::default());
        Ok(Arc::new(Self {
            folder,
            network,
            config,
            keys,
            follower,
            log,
            chamber,
            tap,
            ailments,
            used,
            reachability,
            keeps_fragments,
            started: std::time::Instant::now(),
            running_since_ms,
            scheduler,
        }))
    }

    /// Its name.
    pub fn id(&self) -> PublicKey {
        self.keys.signing.public()
    }

    /// Its secrets.
    pub fn keys(&self) -> &Keyring {
        &self.keys
    }

    /// Its folder.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// Its network.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The log's state, and the ways to wait on it.
    pub fn replica(&self) -> &Replica {
        self.follower.replica()
    }

    /// Its links, and other nodes' addresses.
    pub fn follower(&self) -> &Follower {
        &self.follower
    }

    /// The way to the archive's fragments. See [`Follower::archive`].
    pub fn archive(&self, class: Class) -> Archive<Owners> {
        self.follower.archive(class)
    }

    /// Its seat in the sitting term of the council.
    pub fn council_seat(&self) -> Option<ledgerline_council::Council> {
        self.chamber.council()
    }

    /// Waits for a recent state, made since this process began. What a node finds on its disk may be old, so it signs nothing before.
    pub async fn caught_up(&self) -> Arc<Snapshot> {
        let looks_fresh = |current: &Snapshot| {
            is_recent(current) && was_fresh(current.tip, self.started) && self.tap.sees_fresh(&current.state)
        };
        self.replica().until(|current| looks_fresh(current).then(|| current.clone())).await
    }

    /// Waits until the log has this program's rules. Till then the node follows it and sits on the council, but does no committee's work.
    pub async fn upgraded(&self) {
        self.replica().until(|current| (current.state.rules() == Rules::current()).then_some(())).await
    }

    /// Record `index` of a recent volume, or of a partition on whose committee this node sits. It waits until the
    /// state has that record, and so has the disk, so counting up from 0 reads all that was and all that will be.
    pub async fn record(self: &Arc<Self>, history: History, index: u64) -> Record {
        self.records(history, index..index + 1).await.swap_remove(0)
    }

    /// The same for consecutive records: at least the first, and as many more as the disk has.
    pub async fn records(self: &Arc<Self>, history: History, indices: Range<u64>) -> Vec<Record> {
        let reached =
            |now: &Arc<Snapshot>| now.state.history(history).ok().filter(|it| it.count() >= indices.end).map(drop);
        self.replica().until(reached).await;
        let mut changes = self.log.histories.changes();
        loop {
            let (node, indices) = (self.clone(), indices.clone());
            let records = crate::blocking(move || node.log.histories.read(history, indices)).await;
            if !records.is_empty() {
                return records;
            }
            changes.changed().await.expect("the node holds the sender");
        }
    }

    /// Waits until the disk has all of a history that a state counts, and says whether it does. The state lets go of records on
    /// a committee's signatures, so this comes before each.
    pub async fn has_on_disk(self: &Arc<Self>, history: History, current: &Arc<Snapshot>) -> bool {
        let (node, current) = (self.clone(), current.clone());
        crate::blocking(move || node.log.histories.secure_all(history, &current.state)).await
    }

    /// Sends a message to a node on the roster, without waiting. It may be lost.
    pub fn send(&self, to: &PublicKey, message: &Message) {
        self.send_as(to, Class::Control, message, None);
    }

    /// The same, for one of any class, which may be retracted if it has a topic.
    pub fn send_as(&self, to: &PublicKey, class: Class, message: &Message, topic: Option<Topic>) {
        if let Some(peer) = self.addressee(to, message) {
            self.follower.endpoint().send_as(peer, class, wire::encode(message), topic);
        }
    }

    /// The same, for one that makes the last about its topic needless.
    pub fn send_latest(&self, to: &PublicKey, class: Class, message: &Message, topic: Topic) {
        if let Some(peer) = self.addressee(to, message) {
            self.follower.endpoint().send_latest(peer, class, wire::encode(message), topic);
        }
    }

    fn addressee(&self, to: &PublicKey, message: &Message) -> Option<Peer> {
        self.follower.peer(to).filter(|_| self.tap.lets_out(to, message))
    }

    /// Sends a message to the other members of a committee.
    pub fn tell_fellows(&self, committee: &Committee, message: &Message) {
        let fellows = committee.members.iter().filter(|member| member.id != self.id());
        fellows.for_each(|member| self.send(&member.id, message));
    }

    /// Makes a call to a node on the roster, and waits for as long as the link lives.
    pub async fn ask<C: Call>(&self, id: &PublicKey, call: C) -> Option<C::Reply> {
        self.ask_as(id, Class::Control, call).await
    }

    /// The same, for a call and an answer of any class.
    pub async fn ask_as<C: Call>(&self, id: &PublicKey, class: Class, call: C) -> Option<C::Reply> {
        wire::call_as(self.follower.endpoint(), self.follower.peer(id)?, class, call).await.ok()
    }

    /// Puts an entry in the log, and says what became of it. See [`Follower::settle`].
    pub async fn submit(&self, entry: &Entry) -> Result<Accepted, Rejection> {
        self.follower.settle(entry, |again| self.post(entry, again)).await
    }

    /// Sends an entry towards the log, once. If it is sent `again`, it goes by more ways.
    pub(crate) fn post(&self, entry: &Entry, again: bool) {
        if !self.tap.lets_post(entry) {
            return;
        }
        self.offer(Item::Entry(entry.clone()));
        if self.chamber.seat().is_none() || again {
            self.follower.post(entry, again);
        }
    }

    /// Hands an item to this node's seat on the council, if it has one.
    pub(crate) fn offer(&self, item: Item) {
        if let Some(Err(reason)) = self.chamber.seat().map(|council| council.submit(wire::encode(&item))) {
            tracing::warn!(%reason, "the council's pool refused an entry");
        }
    }

    /// How much more it may write, by its disk and by its volunteer's limit.
    pub fn free_bytes(&self) -> std::io::Result<u64> {
        let room = self.config.limits.room(&crate::lock(&self.used));
        Ok(self.tap.free_bytes(self.folder.free_bytes()?).min(room.saturating_sub(self.nameless_bytes())))
    }

    /// What its masks and its work under way take of the disk. That passes, and so is no reason to give up its seats.
    pub fn nameless_bytes(&self) -> u64 {
        ledgerline_disk::nameless_bytes(&self.folder.data())
    }

    /// Whether it has asked to leave, and can now be switched off at no cost to the network. A disk that is switched off
    /// keeps what it has for ever, so its shares must be erased by then.
    pub fn is_relieved(&self, state: &State) -> bool {
        let is_needed = !ledgerline_client::has_left(self.network(), state, &self.id());
        !(is_needed
            || self.keeps_volumes(state)
            || self.keeps_fragments.load(Relaxed)
            || tenure::is_on_disk(&self.folder)
            || council::is_on_disk(&self.folder))
    }

    fn keeps_volumes(&self, state: &State) -> bool {
        self.log.histories.has_volume_before(state.public().recent().start)
    }

    /// The limit for which it stands aside, if any.
    pub fn pressing_limit(&self) -> Option<&'static str> {
        self.config.limits.pressing(&crate::lock(&self.used))
    }

    /// Its answer to a probe, but for what only its other parts know.
    pub fn health(&self) -> Health {
        let (current, traffic) = (self.replica().current(), self.follower.endpoint().traffic());
        let rejoining = current.state.council().has(self.network(), &self.id())
            && !self.chamber.seat().is_some_and(|seat| seat.is_voting());
        Health {
            tip: current.tip,
            era: current.state.era(),
            position: current.state.position(),
            rejoining,
            has_bearings: self.chamber.has_bearings.load(Relaxed),
            keeps_volumes: self.keeps_volumes(&current.state),
            keeps_shares: tenure::is_on_disk(&self.folder),
            keeps_fragments: self.keeps_fragments.load(Relaxed),
            keeps_council_key: council::is_on_disk(&self.folder),
            fails_to_write: self.ailments.fails_to_write(),
            sent: traffic.sent,
            received: traffic.received,
            lag_ms: 0,
            parts: 0,
            rate: None,
            is_adrift: !is_recent(&current),
        }
    }
}

impl ledgerline_gateway::Host for Node {
    fn follower(&self) -> &Follower {
        &self.follower
    }

    fn certified(&self) -> Option<Arc<CertifiedSnapshot>> {
        self.log.certified()
    }
}
