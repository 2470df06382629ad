//! Sending the fragments of slots that have passed to other nodes to those, and deleting them here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use ledgerline_archive::{DiskStore, Name, Slot, SlotSet, Store};
use ledgerline_client::blocking;
use ledgerline_committee::Class;
use ledgerline_ledger::{ENOUGH_SLOTS, Entry, Signed, Snapshot};
use tokio::time::{Instant, sleep};

use crate::Fragments;

const SLOTS_AT_ONCE: usize = 8;
const FRAGMENTS_AT_ONCE: usize = 4;
/// A node that is leaving waits so long for a next owner, which may only be restarting. Any other waits for an hour.
const LEAVERS_PATIENCE: Duration = Duration::from_secs(120);

pub(crate) async fn run(fragments: &Fragments) {
    // Since when each slot's next owner has refused.
    let mut refused = BTreeMap::<Slot, Instant>::new();
    loop {
        let (node, hour) = (&fragments.node, fragments.hour());
        let current = node.caught_up().await;
        let (slots, owed) = (current.state.slots().clone(), current.state.passed_slots(&node.id()));
        let patience = if current.state.roster().is_leaving(&node.id()) { hour.min(LEAVERS_PATIENCE) } else { hour };
        // It has only just come back, and those slots return to it as soon as the log has heard of that.
        let lent = SlotSet::from_iter(current.state.lent_slots(&node.id()).iter().copied());
        drop(current);
        let store = fragments.shelves.open().await;
        // A folder that cannot be opened may have any.
        let mut is_done = !node.keeps_fragments.load(Relaxed);
        if let Some(store) = store {
            let passed =
                Vec::from_iter(store.slots().filter(|&it| slots.owner(it) != Some(node.id()) && !lent.contains(it)));
            let hand_on = |slot| {
                let is_overdue = refused.get(&slot).is_some_and(|since| since.elapsed() >= patience);
                Handing { fragments, store: &store, slot }.run(is_overdue)
            };
            let handings = Vec::from_iter(passed.into_iter().map(hand_on));
            let left: Vec<_> = stream::iter(handings).buffer_unordered(SLOTS_AT_ONCE).collect().await;
            if left.iter().flatten().any(|slot| !refused.contains_key(slot)) {
                tracing::warn!(?patience, "waiting for some slots' next owners, which have not taken their fragments");
            }
            let since = |slot| (slot, refused.get(&slot).copied().unwrap_or_else(Instant::now));
            refused = left.into_iter().flatten().map(since).collect();
            is_done = refused.is_empty() && lent.count() == 0;
        }
        if let Some(owed) = owed.filter(|_| is_done) {
            let word = Entry::HandedOn(Signed::new(node.network(), &node.keys().signing, owed));
            is_done = node.submit(&word).await.is_ok();
        }
        take_stock(fragments).await;
        let has_news = |now: &Arc<Snapshot>| {
            let is_owed_more = now.state.passed_slots(&node.id()).is_some_and(|it| Some(it) != owed);
            (is_owed_more || *now.state.slots() != slots).then_some(())
        };
        tokio::select! {
            () = node.replica().until(has_news) => {}
            () = fragments.strayed.notified() => {}
            () = sleep(if is_done { hour / 2 } else { patience / 16 }) => {}
        }
    }
}

/// Notes whether the node has any fragment, as far as it or the log knows. Its folder may have been made ahead of time, for a disk of its own.
pub(crate) async fn take_stock(fragments: &Fragments) {
    if let Some(store) = fragments.shelves.open().await {
        let node = &fragments.node;
        let is_counted_on = node.replica().current().state.passed_slots(&node.id()).is_some();
        node.keeps_fragments.store(store.count() > 0 || is_counted_on, Relaxed);
    }
}

#[derive(Clone, Copy)]
struct Handing<'a> {
    fragments: &'a Fragments,
    store: &'a Arc<DiskStore>,
    slot: Slot,
}

impl Handing<'_> {
    /// Returns the slot if some of its fragments are left. An owner that has long refused them must not keep this node from leaving,
    /// so then those go of which others have enough.
    async fn run(self, is_overdue: bool) -> Option<Slot> {
        let (store, slot) = (self.store.clone(), self.slot);
        let Ok(names) = blocking(move || store.names(slot)).await else { return Some(slot) };
        let unlisted = self.fragments.unlisted(&names).await;
        let (mut left, mut is_refused) = (Vec::new(), false);
        for names in names.chunks(FRAGMENTS_AT_ONCE) {
            let send = async |name: Name| {
                let is_done = unlisted.contains(&name) || (!is_refused && self.send(name).await);
                (!is_done || !self.delete(name).await).then_some(name)
            };
            left.extend(futures::future::join_all(names.iter().copied().map(send)).await.into_iter().flatten());
            is_refused = left.len() >= FRAGMENTS_AT_ONCE;
        }
        if is_overdue && !left.is_empty() {
            let census = self.fragments.node.archive(Class::Repair).held(&left).await;
            for (name, _) in census.held.into_iter().filter(|(_, held)| held.count() >= ENOUGH_SLOTS) {
                self.delete(name).await;
            }
        }
        (!left.is_empty()).then_some(slot)
    }

    /// Whether the slot's owner now has all that this node has of an object.
    async fn send(self, name: Name) -> bool {
        let (store, slot, node) = (self.store.clone(), self.slot, &self.fragments.node);
        match blocking(move || store.get(&name, slot)).await {
            Ok(Some(fragment)) => node.archive(Class::Repair).hand_on(&fragment, &node.id()).await,
            Ok(None) => true,
            Err(_) => false,
        }
    }

    /// The slot may have come back meanwhile, and its last owner be about to delete its own on this node's word.
    async fn delete(self, name: Name) -> bool {
        let (store, slot, node) = (self.store.clone(), self.slot, self.fragments.node.clone());
        let is_anothers = move || node.replica().current().state.slots().owner(slot) != Some(node.id());
        blocking(move || store.remove(&name, slot, is_anothers)).await.is_ok()
    }
}
