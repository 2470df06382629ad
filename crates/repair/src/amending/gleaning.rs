//! Gathering what is left of an old volume that nobody can prove.
//!
//! A member whose copy merely ends early cannot tell whether the rest is lost, or its keepers are away. So it asks every node. Those
//! that have had the whole volume still have its leaves, by which any record can be checked. One is lost if nobody hands it over,
//! and as many as a committee's quorum say that they have had it and lack it.
//!
//! A large roster has that many liars. So they must all be of one committee that keeps the volume, or else every node must have
//! answered, and with them whoever still has the record.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use futures::{StreamExt, stream};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Accumulator, History, Partition, Ranges, Record, State, Tree};
use ledgerline_messages::amending::{Glean, Remains};
use ledgerline_messages::wire::Unproved;
use tokio::time::sleep;

use super::{Amending, SEARCH, old_volume};
use crate::{blocking, lock};

/// How many nodes are asked at once.
const CALLS: usize = 32;

/// What has become of the records that a member lacks.
pub(super) struct Gleaned {
    of: Accumulator,
    pub(crate) found: BTreeMap<u64, Record>,
    pub(crate) lost: Ranges,
}

impl Amending {
    pub(super) fn gleaned(&self, history: History, state: &State) -> Option<Arc<Gleaned>> {
        lock(&self.gleaned).get(&history).filter(|it| state.history(history) == Ok(&it.of)).cloned()
    }

    /// Asks about each volume whose gaps are the same at two looks running.
    pub(super) async fn glean_volumes(&self) -> Infallible {
        self.node.replica().until(|current| (current.state.public().recent().start > 0).then_some(())).await;
        let mut earlier = BTreeMap::new();
        loop {
            let (current, mut gleaned) = (self.node.caught_up().await, BTreeMap::new());
            for (history, own, _) in self.histories(&current.state) {
                let Some(volume) = old_volume(history, &current.state) else { continue };
                let (node, now) = (self.node.clone(), current.clone());
                let gaps = blocking(move || node.log.histories.gaps(history, &now.state)).await.unwrap_or_default();
                if earlier.insert(volume, gaps.clone()).as_ref() == Some(&gaps) && !gaps.is_empty() {
                    let outcome = self.glean(&current.state, volume, &gaps, own.committee.quorum()).await;
                    gleaned.extend(outcome.map(|it| (history, Arc::new(it))));
                }
            }
            *lock(&self.gleaned) = gleaned;
            sleep(SEARCH).await;
        }
    }

    /// `None` unless each of the gaps is lost or found. If none is lost, the book gets them.
    async fn glean(&self, state: &State, volume: u64, gaps: &Ranges, quorum: usize) -> Option<Gleaned> {
        let history = History::Public(volume);
        let of = state.history(history).ok()?.clone();
        let (witnesses, mut are_all_heard) = self.witnesses(state, volume, &of).await;
        let (mut found, mut lost) = (BTreeMap::new(), gaps.clone());
        for (witness, remains) in &witnesses {
            for index in Vec::from_iter(lost.without(&remains.gaps).iter()) {
                let record = self.ask(*witness, Unproved { history, index }).await.flatten();
                let Some(record) = record.filter(|it| it.leaf() == remains.leaves[index as usize]) else {
                    are_all_heard = false;
                    break;
                };
                found.insert(index, record);
                lost.remove(index..index + 1);
            }
        }
        if lost.is_empty() {
            let node = self.node.clone();
            blocking(move || node.log.histories.fill(history, &found)).await;
            return None;
        }
        let keepers = Vec::from_iter(state.keepers_of(volume).flat_map(Partition::custodies).map(|it| &it.committee));
        let is_certain = lost.iter().all(|index| {
            let lacking = Vec::from_iter(witnesses.iter().filter(|it| it.1.gaps.contains(index)).map(|it| it.0));
            let is_borne_out = |it: &&Committee| lacking.iter().filter_map(|id| it.seat_of(id)).count() >= it.quorum();
            (are_all_heard && lacking.len() >= quorum) || keepers.iter().any(is_borne_out)
        });
        is_certain.then_some(Gleaned { of, found, lost })
    }

    /// The nodes that show the leaves of a volume, and whether all the others have answered too.
    async fn witnesses(&self, state: &State, volume: u64, of: &Accumulator) -> (Vec<(PublicKey, Remains)>, bool) {
        let fits = |remains: &Remains| {
            let mut tree = Tree::default();
            remains.leaves.iter().for_each(|&leaf| tree.push(leaf));
            let is_tidy = remains.leaves.len() as u64 == of.count() && remains.gaps.is_tidy_below(of.count());
            is_tidy && tree.accumulator(of.count()).as_ref() == Some(of)
        };
        let ask = async |node| Some(self.ask(node, Glean(volume)).await?.filter(fits).map(|remains| (node, remains)));
        let calls = Vec::from_iter(state.roster().nodes().map(|node| ask(node.id)));
        let replies: Vec<_> = stream::iter(calls).buffer_unordered(CALLS).collect().await;
        let are_all_heard = replies.iter().all(Option::is_some);
        (replies.into_iter().flatten().flatten().collect(), are_all_heard)
    }
}
