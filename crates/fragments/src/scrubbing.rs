//! Reading every fragment back once a day, and deleting those of objects that the log has dropped.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_archive::{DiskStore, Name, Slot};
use ledgerline_client::blocking;
use ledgerline_ledger::State;
use ledgerline_sharing::{Prg, Seed};
use tokio::time::{Instant, sleep};

use crate::Fragments;

const HOURS: u32 = 24;
const AT_A_TIME: usize = 64;

pub(crate) async fn run(fragments: &Fragments) {
    // What was in no catalogue a day ago. Nothing is gained by deleting it sooner.
    let mut doomed = BTreeSet::new();
    fragments.report_lacks().await;
    loop {
        sleep(fragments.hour()).await;
        let Some(store) = fragments.shelves.open().await else { continue };
        // Damage seldom comes alone, so the first that is found hurries the rest of the round.
        let (mut unlisted, mut hurries) = (BTreeSet::new(), false);
        for (slot, names) in shuffled(&store).await {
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

/// All fragments, a few at a time and in a fresh order, so that a node which often restarts does not always read the same.
async fn shuffled(store: &Arc<DiskStore>) -> Vec<(Slot, Vec<Name>)> {
    let (store, mut coins) = (store.clone(), Prg::new(&Seed::fresh()));
    let list = move || {
        let mut all = Vec::new();
        for slot in store.folders().unwrap_or_default() {
            all.extend(store.names(slot).unwrap_or_default().chunks(AT_A_TIME).map(|names| (slot, names.to_vec())));
        }
        all.sort_by_cached_key(|_| coins.bytes::<8>());
        all
    };
    blocking(list).await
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
