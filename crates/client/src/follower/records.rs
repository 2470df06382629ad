//! Fetching the records of histories from whoever keeps them.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Accumulator, History, Partition, Proved, Record, Snapshot};
use ledgerline_net::Peer;
use tokio::time::sleep;

use super::{Follower, MAX_PATIENCE, MAX_PAUSE, PAUSE, shuffled};
use crate::wire::{self, Follow, Records};

impl Follower {
    /// From one to `limit` consecutive records of a history, each proved against the state. It waits for the state to
    /// have the first of them, and for some node to hand it over.
    pub async fn records(&self, history: History, from: u64, limit: u32) -> Vec<Record> {
        let reached = |current: &Arc<Snapshot>| {
            current.state.history(history).ok().filter(|accumulator| accumulator.count() > from).cloned()
        };
        let proofs = self.proofs(history, from, limit, || self.replica.until(reached)).await;
        proofs.into_iter().map(|proved| proved.record).collect()
    }

    /// The same with their proofs, against what `against` gives for each try.
    pub async fn proofs<F: Future<Output = Accumulator>>(
        &self,
        history: History,
        from: u64,
        limit: u32,
        against: impl Fn() -> F,
    ) -> Vec<Proved> {
        let (mut patience, mut pause) = (Follow::WAIT, PAUSE);
        loop {
            let accumulator = against().await;
            let request = Records { history, from, limit, of: accumulator.count() };
            for peer in self.keepers(history, from) {
                let proofs = self.proofs_from(peer, request, &accumulator, patience).await;
                if !proofs.is_empty() {
                    return proofs;
                }
            }
            sleep(pause).await;
            (patience, pause) = (MAX_PATIENCE.min(patience * 2), MAX_PAUSE.min(pause * 2));
        }
    }

    /// As many of some records as one node hands over, and proves.
    pub async fn proofs_from(&self, peer: Peer, request: Records, of: &Accumulator, patience: Duration) -> Vec<Proved> {
        let proofs = wire::call(&self.endpoint, peer, request, patience).await.unwrap_or_default();
        let proofs = proofs.into_iter().take(request.limit as usize).zip(request.from..);
        proofs.take_while(|(proved, index)| proved.holds(of, *index)).map(|(proved, _)| proved).collect()
    }

    /// The nodes that should have a record, those known to be alive first.
    fn keepers(&self, history: History, index: u64) -> Vec<Peer> {
        let state = &self.replica.current().state;
        let members = |partition: Option<&Partition>| {
            let members = partition.into_iter().flat_map(Partition::custodies).flat_map(|it| &it.committee.members);
            Vec::from_iter(members.filter_map(|member| self.peer(&member.id)))
        };
        let is_archived = |id| state.partition(id).is_ok_and(|partition| index < partition.archived().count());
        let ranks = match history {
            // A committee that has been released keeps an old volume until the next one has it.
            History::Public(volume) if volume < state.public().recent().start => {
                vec![state.keepers_of(volume).map(Some).flat_map(members).collect(), self.everybody()]
            }
            // A council that was decreed may have begun with nothing but the state.
            History::Public(_) => vec![self.council(), self.everybody()],
            History::Partition(id) if is_archived(id) => vec![members(state.partition(id).ok())],
            History::Partition(id) | History::Custody(id, _) => {
                vec![[self.council(), members(state.partition(id).ok())].concat()]
            }
        };
        let (upstreams, mut others) = (*self.upstreams.borrow(), Vec::from_iter(ranks.into_iter().flat_map(shuffled)));
        others.sort_by_key(|peer| state.roster().is_absent(&peer.key));
        upstreams.into_iter().flatten().chain(others).collect()
    }
}
