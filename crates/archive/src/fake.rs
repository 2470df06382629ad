//! Honest owners in memory, for the tests of whatever uses an [`Archive`](crate::Archive).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use ledgerline_committee::PublicKey;
use ledgerline_disk::Result;

use crate::store::lock;
use crate::wire::Request;
use crate::{Fragment, Name, Slot, Store, Transport};

/// One owner's fragments.
#[derive(Default)]
pub struct MemoryStore(Mutex<BTreeMap<(Slot, Name), Vec<u8>>>);

impl Store for MemoryStore {
    fn put(&self, fragment: &Fragment) -> Result<()> {
        lock(&self.0).insert((fragment.slot(), fragment.header().name()), fragment.encode());
        Ok(())
    }

    fn get(&self, name: &Name, slot: Slot) -> Result<Option<Fragment>> {
        Ok(lock(&self.0).get(&(slot, *name)).and_then(|bytes| Fragment::decode(name, slot, bytes)))
    }

    fn get_part(&self, name: &Name, slot: Slot, bytes: Range<usize>) -> Result<Option<Vec<u8>>> {
        Ok(lock(&self.0).get(&(slot, *name)).and_then(|all| all.get(bytes)).map(<[u8]>::to_vec))
    }

    fn holds(&self, short_name: u64, slot: Slot) -> bool {
        let (first, last) = Name::shortened_to(short_name).into_inner();
        lock(&self.0).range((slot, first)..=(slot, last)).next().is_some()
    }

    fn slots(&self) -> impl Iterator<Item = Slot> {
        BTreeSet::from_iter(lock(&self.0).keys().map(|&(slot, _)| slot)).into_iter()
    }
}

/// A transport to them. Any node answers at once, and takes any sound fragment.
#[derive(Default)]
pub struct InMemory(Mutex<Network>);

/// All that is behind it.
#[derive(Default)]
pub struct Network {
    /// Each node's fragments.
    pub stores: BTreeMap<PublicKey, MemoryStore>,
    /// The nodes that do not answer.
    pub absent: BTreeSet<PublicKey>,
    /// Those that readers have suspected.
    pub suspects: BTreeSet<PublicKey>,
    /// The bytes of all requests and replies.
    pub bytes: usize,
}

impl InMemory {
    /// To look at it, or change it.
    pub fn network(&self) -> MutexGuard<'_, Network> {
        lock(&self.0)
    }
}

impl Transport for &InMemory {
    fn nodes(&self) -> Vec<PublicKey> {
        self.network().stores.keys().copied().collect()
    }

    async fn call(&self, owner: PublicKey, request: Request) -> Option<Vec<u8>> {
        let (mut network, request) = (self.network(), request.encode());
        if network.absent.contains(&owner) {
            return None;
        }
        let reply = Request::decode(&request)?.answer(network.stores.entry(owner).or_default()).ok()?;
        network.bytes += request.len() + reply.len();
        Some(reply)
    }

    async fn pause(&self, _bytes: usize) {
        std::future::pending().await
    }

    async fn compute<V>(&self, work: impl FnOnce() -> V) -> V {
        work()
    }

    fn suspect(&self, owner: PublicKey) {
        self.network().suspects.insert(owner);
    }

    fn is_suspect(&self, owner: PublicKey) -> bool {
        self.network().suspects.contains(&owner)
    }
}
