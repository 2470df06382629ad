//! Answering for this node's slots, and for its partitions' catalogues.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use ledgerline_archive::fake::MemoryStore;
use ledgerline_archive::wire::Request;
use ledgerline_archive::{Name, Slot};
use ledgerline_client::blocking;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::Snapshot;
use ledgerline_messages::directory::{DirectoryPart, FetchDirectory};
use ledgerline_messages::fragments::{AskOwner, AskTally, Tally};
use ledgerline_node_core::ailments::Duty;
use tokio::time::timeout;

use crate::Fragments;

/// How long a fragment waits for the blocks that its sender has seen.
const LAG: Duration = Duration::from_secs(5);
/// With less room the node takes no fragment, so that its log and its seats have the last of the disk.
pub(crate) const LEAST_ROOM: u64 = 64 << 20;
/// What an outsider is charged besides the bytes that it sends and gets: for any request, and for having a whole fragment read.
const FEE: usize = 256;
const READING: usize = 8 << 10;

impl Fragments {
    /// The reply is empty if this node lacks the thing, or refuses it.
    pub async fn answer(&self, caller: PublicKey, AskOwner(request): AskOwner) -> Vec<u8> {
        let sent = request.len();
        let Some(request) = Request::decode(&request) else { return Vec::new() };
        let put = match &request {
            Request::Put(name, slot, _) if !self.wants(name, *slot).await => return Vec::new(),
            Request::Put(_, slot, _) => Some(*slot),
            _ => None,
        };
        let turn = self.callers.turn(caller, self.is_node(&caller)).await;
        let reads_whole = matches!(request, Request::Header(..) | Request::Proved(..));
        self.charge(&caller, sent + if reads_whole { READING } else { FEE });
        let (node, shelves, strayed) = (self.node.clone(), self.shelves.clone(), self.strayed.clone());
        let reply = blocking(move || {
            let _turn = turn;
            if put.is_some() && !node.free_bytes().is_ok_and(|free| free >= LEAST_ROOM) {
                return Ok(Vec::new());
            }
            let reply = shelves.open_or_make(put.is_some()).and_then(|store| match store {
                Some(store) => request.answer(&*store),
                None => request.answer(&MemoryStore::default()),
            });
            if let Some(slot) = put {
                node.keeps_fragments.store(true, Relaxed);
                node.ailments.note(Duty::Fragments, reply.is_ok());
                // The slot's other fragments may have been handed on already, and the node be about to go.
                if node.replica().current().state.slots().owner(slot) != Some(node.id()) {
                    strayed.notify_one();
                    return Ok(Vec::new());
                }
            }
            reply
        });
        let reply = reply.await.inspect_err(|error| tracing::warn!(%error, "cannot answer for a fragment"));
        reply.inspect(|reply| self.charge(&caller, reply.len())).unwrap_or_default()
    }

    /// Whether the slot is this node's, and the log vouches for the object. Else anybody could fill its disk.
    async fn wants(&self, name: &Name, slot: Slot) -> bool {
        let (replica, id) = (self.node.replica(), self.node.id());
        let is_own = |current: &Arc<Snapshot>| (current.state.slots().owner(slot) == Some(id)).then(|| current.clone());
        let is_listed = async {
            let mut states = replica.watch();
            loop {
                let current = is_own(&states.borrow_and_update());
                if let Some(current) = current
                    && self.catalogues.has(self.node.follower(), &current.state, name).await == Some(true)
                {
                    return;
                }
                _ = states.changed().await;
            }
        };
        timeout(LAG, is_listed).await.is_ok()
    }

    /// A part of a key table's directory. Outsiders may have an account, which is short, and take turns for the catalogue.
    pub async fn directory(&self, caller: PublicKey, fetch: FetchDirectory) -> Option<Vec<u8>> {
        let serve = self.seating.serve_directory(fetch);
        match fetch.part {
            _ if self.is_node(&caller) => serve.await,
            DirectoryPart::Account(_) => serve.await,
            DirectoryPart::Catalogue => {
                let _turn = self.callers.turn(caller, false).await;
                serve.await.inspect(|reply| self.charge(&caller, FEE + reply.len()))
            }
            DirectoryPart::Bytes(_) => None,
        }
    }

    /// What this node's latest census of a partition has found.
    pub fn tally(&self, AskTally(partition): AskTally) -> Option<Tally> {
        self.tallies().remove(&partition)
    }

    fn is_node(&self, caller: &PublicKey) -> bool {
        self.node.replica().current().state.roster().node(caller).is_some()
    }

    fn charge(&self, caller: &PublicKey, bytes: usize) {
        if !self.is_node(caller) {
            self.callers.charge_outsiders(bytes, self.node.follower().rate());
        }
    }
}
