//! Reading every fragment back once a day, and deleting those of objects that the log has dropped.

use std::collections::BTreeSet;
use std::iter;
use std::sync::Arc;

use ledgerline_archive::{DiskStore, Name, Slot};
use ledgerline_client::blocking;
use ledgerline_ledger::State;
use ledgerline_sharing::{Digest, Seed};
use tokio::time::{Instant, sleep};

use crate::Fragments;

const HOURS: u32 = 24;

pub(crate) async fn run(fragments: &Fragments) {
    // What was in no catalogue a day ago. Nothing is gained by deleting it sooner.
    let mut doomed = BTreeSet::new();
    fragments.report_lacks().await;
    let lot = Seed::fresh();
    for pause in iter::once(fragments.hour() / 60).chain(iter::repeat(fragments.hour())) {
        sleep(pause).await;
        let Some(store) = fragments.shelves.open().await else { continue };
        // Damage seldom comes alone, so the first that is found hurries the rest of the round.
        let (mut unlisted, mut hurries) = (BTreeSet::new(), false);
        for (slot, names) in shuffled(&store, lot.clone()).await {
            let began = Instant::now();
            let dropped = fragments.unlisted(&names).await;
            let (store, gone) = (store.clone(), Vec::from_iter(dropped.intersection(&doomed).copied()));
            let pause = fragments.hour() * HOURS * names.len() as u32 / store.count().max(names.len()) as u32;
            hurries |= blocking(move || scrub(&store, slot, &names, &gone)).await;
            unlisted.extend(dropped);
            sleep(if hurries { began.elapsed() } else { pause.max(4 * began.elapsed()) }).await;
        }
        doomed = unlisted;
        if hurries {
            fragments.report_lacks().await;
        }
    }
}

async fn shuffled(store: &Arc<DiskStore>, lot: Seed) -> Vec<(Slot, Vec<Name>)> {
    let store = store.clone();
    let names = |store: &DiskStore, slot| (slot, store.names(slot).unwrap_or_default());
    blocking(move || in_order(&lot, store.folders().unwrap_or_default().into_iter().map(|it| names(&store, it)))).await
}

/// Some fragments, a 256th of a slot at a time. The lot is drawn at each start, so that a node which often restarts does not always read the same,
/// and one that does not reads each at about the same hour.
fn in_order(lot: &Seed, slots: impl Iterator<Item = (Slot, Vec<Name>)>) -> Vec<(Slot, Vec<Name>)> {
    let (place, mut all) = (|slot: Slot, name: &Name| Digest::of("place in a scrub", &(lot, slot, name)), Vec::new());
    for (slot, mut names) in slots {
        names.sort_by_cached_key(|name| place(slot, name));
        all.extend(
            names.chunk_by(|a, b| place(slot, a).0[0] == place(slot, b).0[0]).map(|names| (slot, names.to_vec())),
        );
    }
    all.sort_by_cached_key(|(slot, names)| place(*slot, &names[0]));
    all
}

/// Says whether any was damaged.
fn scrub(store: &DiskStore, slot: Slot, names: &[Name], gone: &[Name]) -> bool {
    let scrubbed = store.scrub(slot, names);
    let (lost, unavailable) = (scrubbed.lost.len(), scrubbed.unavailable.len());
    if lost + unavailable > 0 {
        tracing::warn!(
            slot = slot.index(),
            lost,
            unavailable,
            "some fragments did not read back, and will be repaired"
        );
    }
    gone.iter().for_each(|name| _ = store.remove(name, slot, || true));
    lost > 0
}

impl Fragments {
    /// Those of some stored objects that the log has surely dropped: drafts that were not confirmed, and what was given up.
    ///
    /// An old state lacks the newest objects, so only one with a mark will do. Heirs may bring back objects that the log has forgotten.
    pub(crate) async fn unlisted(&self, names: &[Name]) -> BTreeSet<Name> {
        let follower = self.node.follower();
        let lacks = async |state: &State| {
            let mut unlisted = BTreeSet::new();
            for name in names.iter().filter(|_| !state.seeks_heirs()) {
                match self.catalogues.has(follower, state, name).await {
                    Some(is_listed) => unlisted.extend((!is_listed).then_some(*name)),
                    None => return BTreeSet::new(),
                }
            }
            unlisted
        };
        if lacks(&self.node.replica().current().state).await.is_empty() {
            return BTreeSet::new();
        }
        lacks(&follower.catch_up().await.state).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How far through the round each of the first hundred comes, in percent.
    fn places(lot: u8, objects: usize) -> Vec<usize> {
        let names = Vec::from_iter((0..objects).map(|object| Name(Digest::of("object", &object))));
        let order = in_order(&Seed([lot; 32]), Slot::all().take(1).map(|slot| (slot, names.clone())));
        let order = Vec::from_iter(order.into_iter().flat_map(|(_, names)| names));
        names[..100].iter().map(|name| 100 * order.iter().position(|it| it == name).unwrap() / order.len()).collect()
    }

    #[test]
    fn a_fragment_keeps_its_place_in_the_round_as_others_come_but_not_after_a_restart() {
        let furthest = |later: Vec<usize>| places(1, 5000).iter().zip(later).map(|(a, b)| a.abs_diff(b)).max().unwrap();
        assert!(furthest(places(1, 5500)) <= 2 && furthest(places(2, 5000)) > 50);
    }
}
