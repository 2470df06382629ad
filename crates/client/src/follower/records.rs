//! Fetching the records of histories from whoever keeps them.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_ledger::{Accumulator, History, Partition, Proved, Record, Snapshot, State};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Records;
use ledgerline_net::Peer;
use tokio::time::{Instant, sleep};

use super::{Follower, PATIENCE, PAUSE, shuffled};

/// Where all nodes are asked once, each has this long to itself before the next is asked too, and this long in all.
const HEAD_START: Duration = Duration::from_millis(100);
const ONE_TRY: Duration = Duration::from_secs(5);
/// A node may cut a reply short at this size. An honest one that has the records goes on to twice as much.
const FAIR_BYTES: usize = 256 << 10;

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
        let mut failures = 0;
        loop {
            let accumulator = against().await;
            let request = Records { history, from, limit, of: accumulator.count() };
            let ask = |peer, patience| self.proofs_from(peer, request, &accumulator, patience);
            let proofs = ask_in_turn(self.keepers(history, from), failures + 1, ask).await;
            if !proofs.is_empty() {
                return proofs;
            }
            sleep(PAUSE.after(failures)).await;
            failures += 1;
        }
    }

    /// The nodes that may have the records of a state which this follower has yet to reach, the likeliest first.
    pub fn sources(&self, state: &State) -> Vec<Peer> {
        let roster = state.roster().nodes().map(|node| self.find(node));
        let all = roster.chain(self.everybody()).filter(|peer| peer.key != self.endpoint.key());
        let mut sources = shuffled(all.collect::<HashSet<_>>().into_iter().collect());
        let council = state.council().members(self.replica.network());
        sources.sort_by_key(|peer| (state.roster().is_absent(&peer.key), !council.contains(&peer.key)));
        sources
    }

    /// Up to `limit` consecutive records of a history in such a state, or none once all the `sources` have failed. The one that
    /// hands them over is put first, or last if it is sparing with them.
    pub async fn records_in(
        &self,
        accumulator: &Accumulator,
        sources: &mut [Peer],
        history: History,
        from: u64,
        limit: u32,
    ) -> Vec<Record> {
        let request = Records { history, from, limit, of: accumulator.count() };
        let ask = async |(turn, peer): (usize, Peer)| {
            sleep(HEAD_START * turn as u32).await;
            (turn, self.proofs_from(peer, request, accumulator, ONE_TRY).await)
        };
        let mut calls = FuturesUnordered::from_iter(sources.iter().copied().enumerate().map(ask));
        while let Some((turn, proofs)) = calls.next().await {
            if !proofs.is_empty() {
                let is_all = proofs.len() as u64 >= request.of.saturating_sub(from).min(limit.into());
                match is_all || wire::encode(&proofs).len() >= FAIR_BYTES {
                    true => sources.swap(0, turn),
                    false => sources[turn..].rotate_left(1),
                }
                return proofs.into_iter().map(|proved| proved.record).collect();
            }
        }
        Vec::new()
    }

    /// As many of some records as one node hands over, and proves.
    pub async fn proofs_from(&self, peer: Peer, request: Records, of: &Accumulator, patience: Duration) -> Vec<Proved> {
        let proofs = wire::call(&self.endpoint, peer, request, patience).await.unwrap_or_default();
        let proofs = proofs.into_iter().take(request.limit as usize).zip(request.from..);
        proofs.take_while(|(proved, index)| proved.holds(of, *index)).map(|(proved, _)| proved).collect()
    }

    /// The nodes that should have a record, those known to be alive first.
    pub fn keepers(&self, history: History, index: u64) -> Vec<Peer> {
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
                vec![[self.council(), members(state.partition(id).ok())].concat(), self.everybody()]
            }
        };
        let (upstreams, mut others) = (*self.upstreams.borrow(), Vec::from_iter(ranks.into_iter().flat_map(shuffled)));
        others.sort_by_key(|peer| state.roster().is_absent(&peer.key));
        upstreams.into_iter().flatten().chain(others).collect()
    }
}

/// Asks one node after another until one hands something over. A reply that has been given up on keeps coming, so each that is
/// late doubles the patience, or they would fill the line for good.
async fn ask_in_turn<P, T, F>(peers: Vec<P>, mut doublings: u32, ask: impl Fn(P, Duration) -> F) -> Vec<T>
where
    F: Future<Output = Vec<T>>,
{
    for peer in peers {
        let (asked, patience) = (Instant::now(), PATIENCE.after(doublings));
        let found = ask(peer, patience).await;
        if !found.is_empty() {
            return found;
        }
        doublings += u32::from(asked.elapsed() >= patience);
    }
    Vec::new()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// FS17. The first hundred have nothing, and a reply from any other takes 7 s.
    #[tokio::test(start_paused = true)]
    async fn on_a_crowded_line_few_replies_are_given_up_on() {
        let ask = async |peer: u32, patience| {
            let reply = async {
                sleep(Duration::from_secs(if peer < 100 { 0 } else { 7 })).await;
                Vec::from_iter((peer >= 100).then_some(peer))
            };
            tokio::time::timeout(patience, reply).await.unwrap_or_default()
        };
        assert_eq!(ask_in_turn((0..850).collect(), 1, ask).await, [102]);
    }
}
