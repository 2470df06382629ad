//! Going on when a record has no copy left.
//!
//! A member that has long lacked some record of a history is *stalled*. Once a quorum is, any of them proposes an [`Amendment`] with
//! [stand-ins](stand_ins) for all that they lack. Each signer works the amended history out for itself, and writes it to its book
//! when the log has taken it. From then on it is proved and fetched like any other.
//!
//! A stand-in names no sharing, so members know those by their papers, and salvage them. Nothing is lost by that, also if the
//! record was only out of reach. A batch whose shares are gone too gets its blank only after the groups have given it up.
//! A public record gets a blank, and is lost. Few nodes have an old volume, and all of them may be away. So there a member is stalled
//! only for records that it has had and finds damaged, or that a quorum of nodes [have had and lost](gleaning).

mod gleaning;
mod stand_ins;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::iter::repeat;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use ledgerline_committee::{Committee, PublicKey, Signature};
use ledgerline_ledger::{
    Accumulator, Amendment, Attested, Custody, Entry, History, Ranges, Record, Snapshot, State, Statement, Tree,
};
use ledgerline_messages::amending::{Amend, Gaps};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Call;
use ledgerline_node_core::ailments::Duty;
use ledgerline_node_core::{Node, NodeError};
use ledgerline_seat::Seating;
use tokio::time::{Instant, sleep, timeout};

use self::gleaning::Gleaned;
use crate::{blocking, lock};

const BEAT: Duration = Duration::from_secs(2);
/// For how long a record is looked for, before its want counts as a stall.
const SEARCH: Duration = Duration::from_secs(15);
/// How long each member leaves the one before it to propose.
const TURN: Duration = Duration::from_secs(3);
/// How long a fellow may be silent.
const PATIENCE: Duration = Duration::from_secs(20);

/// A node's part in amending the histories of its committees.
pub struct Amending {
    node: Arc<Node>,
    seating: Arc<Seating>,
    wants: Mutex<BTreeMap<History, Want>>,
    gleaned: Mutex<BTreeMap<History, Arc<Gleaned>>>,
}

/// What a book lacks.
struct Want {
    gaps: Ranges,
    /// Since when the first of those has been the first.
    since: Instant,
    /// The stand-ins for batches that have been found so far. Finding them all may outlast a call.
    found: BTreeMap<u64, Record>,
    /// The last that this member has signed for.
    signed: Option<Arc<Amended>>,
}

/// A whole history, with its stand-ins.
struct Amended {
    /// Stands for the records that are no longer kept.
    base: Accumulator,
    records: Vec<Record>,
    accumulator: Accumulator,
}

impl Amending {
    /// It mends nothing until it [runs](Self::run).
    pub fn new(node: Arc<Node>, seating: Arc<Seating>) -> Arc<Self> {
        Arc::new(Self { node, seating, wants: Mutex::default(), gleaned: Mutex::default() })
    }

    /// Looks for records that have no copy left, and mends their histories, for ever.
    pub async fn run(self: Arc<Self>) -> Result<(), NodeError> {
        tokio::select! {
            never = self.watch_books() => match never {},
            never = self.glean_volumes() => match never {},
            never = self.propose_in_turn() => match never {},
        }
    }

    /// The histories that this node's committees may amend, each with the committee and the node's place in it.
    fn histories<'a>(&self, state: &'a State) -> Vec<(History, &'a Custody, usize)> {
        let mut histories = BTreeSet::from_iter((0..state.public().recent().end).map(History::Public));
        for (partition, custody, _) in state.custodies_of(self.node.id()) {
            histories.extend([History::Partition(partition.id), History::Custody(partition.id, custody.tenure)]);
        }
        let all = histories.into_iter().flat_map(|history| repeat(history).zip(state.amenders(history)));
        all.filter_map(|(history, it)| Some((history, it, it.committee.seat_of(&self.node.id())?))).collect()
    }

    async fn watch_books(&self) -> Infallible {
        loop {
            _ = timeout(BEAT, self.node.replica().until(|now| self.taken(&now.state).map(drop))).await;
            let current = self.node.caught_up().await;
            if let Some((history, amended)) = self.taken(&current.state) {
                self.install(history, amended).await;
            }
            let histories = Vec::from_iter(self.histories(&current.state).into_iter().map(|it| it.0));
            lock(&self.wants).retain(|history, _| histories.contains(history));
            for history in histories {
                self.inspect(history, current.clone()).await;
            }
        }
    }

    /// An amended history that this member has signed for, and that the log has taken.
    fn taken(&self, state: &State) -> Option<(History, Arc<Amended>)> {
        let wants = lock(&self.wants);
        let mut signed = wants.iter().filter_map(|(&history, want)| Some((history, want.signed.clone()?)));
        signed.find(|(history, amended)| state.history(*history) == Ok(&amended.accumulator))
    }

    /// If this fails, the records are fetched from another signer, or worked out again.
    async fn install(&self, history: History, amended: Arc<Amended>) {
        tracing::warn!(%history, "the log has taken stand-ins for lost records");
        lock(&self.wants).remove(&history);
        let node = self.node.clone();
        let is_filed = blocking(move || node.log.histories.replace(history, &amended.base, &amended.records)).await;
        self.node.ailments.note(Duty::File, is_filed);
    }

    /// Takes note of what a book lacks.
    async fn inspect(&self, history: History, current: Arc<Snapshot>) {
        let (node, gleaned) = (self.node.clone(), self.gleaned(history, &current.state));
        let gaps = blocking(move || {
            let (books, state) = (&node.log.histories, &current.state);
            let gaps = books.gaps(history, state)?;
            Some(match gleaned {
                Some(gleaned) => gaps.without(&gaps.without(&gleaned.lost)),
                None if old_volume(history, state).is_some() && !books.are_damaged(history, &gaps) => Ranges::default(),
                None => gaps,
            })
        });
        let gaps = gaps.await;
        self.node.ailments.note(Duty::Read(history), gaps.is_some());
        let mut wants = lock(&self.wants);
        match (gaps.filter(|gaps| !gaps.is_empty()), wants.get_mut(&history)) {
            (None, _) => _ = wants.remove(&history),
            (Some(gaps), Some(want)) if want.gaps.iter().next() == gaps.iter().next() => want.gaps = gaps,
            (Some(gaps), _) => {
                wants.insert(history, Want { gaps, since: Instant::now(), found: BTreeMap::new(), signed: None });
            }
        }
    }

    /// What this node lacks of a history, if it is stalled.
    pub fn gaps(&self, Gaps(history): Gaps) -> Option<Ranges> {
        self.stalled_for(history, Duration::ZERO)
    }

    fn stalled_for(&self, history: History, time: Duration) -> Option<Ranges> {
        let search = match history {
            // Nothing can make these again, so their holders get as long as a node may be away, and more.
            History::Public(_) => 2 * SEARCH + Duration::from_millis(self.node.network().parameters().grace_ms),
            _ => SEARCH,
        };
        let wants = lock(&self.wants);
        wants.get(&history).filter(|want| want.since.elapsed() >= search + time).map(|want| want.gaps.clone())
    }

    async fn propose_in_turn(&self) -> Infallible {
        loop {
            sleep(TURN).await;
            let current = self.node.caught_up().await;
            for (history, own, place) in self.histories(&current.state) {
                let Some(gaps) = self.gaps(Gaps(history)) else { continue };
                if let History::Partition(id) = history {
                    self.disclaim(&current, id, own, gaps).await;
                }
                // A committee that has yet to get the batches lacks more of their records, and lets the others go first.
                let turn = place + if own.unshared().is_empty() { 0 } else { own.committee.n() };
                if self.stalled_for(history, TURN * turn as u32).is_some() {
                    self.propose(&current, history, own).await;
                }
            }
        }
    }

    /// Tries for its own gaps, then for those of the quorum that lacks least, and last for everybody's, since liars may not sign.
    async fn propose(&self, current: &Arc<Snapshot>, history: History, own: &Custody) -> Option<()> {
        let (before, quorum) = (current.state.history(history).ok()?, Amendment::quorum(own, current.state.roster()));
        let replies = join_all(own.committee.members.iter().map(|it| self.ask(it.id, Gaps(history)))).await;
        let mut all = Vec::from_iter(replies.into_iter().flatten().flatten());
        all.retain(|gaps| gaps.is_tidy_below(before.count()));
        all.sort_by_key(Ranges::count);
        let mut choices = vec![self.gaps(Gaps(history))?, union(all.get(..quorum)?), union(&all)];
        choices.dedup();
        for replaced in choices {
            let Some(amended) = self.amended(current, history, &replaced).await else { continue };
            let amendment =
                Amendment { history, tenure: own.tenure, before: before.clone(), after: amended.accumulator, replaced };
            if let Some(attested) = self.gather(&own.committee, quorum, Amend(amendment)).await {
                return self.node.submit(&Entry::Amendment(attested)).await.ok().map(drop);
            }
        }
        None
    }

    async fn gather(&self, committee: &Committee, quorum: usize, call: Amend) -> Option<Attested<Amendment>> {
        let digest = call.0.digest(self.node.network());
        let mut attested = Attested { statement: call.0.clone(), signatures: Vec::new() };
        let mut replies = self.ask_all(committee.members.iter().map(|member| member.id).collect(), call);
        while attested.signatures.len() < quorum {
            if let (member, Some(Some(signature))) = replies.next().await?
                && member.signed(&digest, &signature)
            {
                attested.signatures.push((committee.seat_of(&member)? as u8, signature));
            }
        }
        Some(attested)
    }

    /// Signs an amendment if this member is stalled too, and comes to the same history.
    pub async fn sign(&self, caller: PublicKey, Amend(amendment): Amend) -> Option<Signature> {
        let (history, replaced, current) = (amendment.history, &amendment.replaced, self.node.replica().current());
        let custody = current.state.amenders(history).into_iter().find(|it| it.tenure == amendment.tenure)?;
        custody.committee.seat_of(&caller)?;
        let before = current.state.history(history).ok().filter(|&it| *it == amendment.before)?;
        replaced.is_tidy_below(before.count()).then_some(())?;
        let amended = self.amended(&current, history, replaced).await.filter(|it| it.accumulator == amendment.after)?;
        lock(&self.wants).get_mut(&history)?.signed = Some(amended.into());
        Some(self.node.keys().signing.sign(&amendment.digest(self.node.network())))
    }

    /// A history with stand-ins for some records, if this member is stalled and lacks no others. Those that the state carries stay.
    async fn amended(&self, current: &Arc<Snapshot>, history: History, replaced: &Ranges) -> Option<Amended> {
        let gaps = self.gaps(Gaps(history))?;
        // Or a liar could have any answer blanked, by saying that it lacks it.
        let spares_answers = history.partition().is_some() || *replaced == gaps;
        (spares_answers && gaps.without(replaced).is_empty()).then_some(())?;
        let (count, mut replaced) = (current.state.history(history).ok()?.count(), replaced.clone());
        let mut given = BTreeMap::from_iter(current.state.unconfirmed(history).map(|it| (it.0, it.1.clone())));
        replaced.remove(count - given.len() as u64..count);
        let base = if let History::Partition(id) = history {
            let partition = current.state.partition(id).ok()?;
            given.extend(self.stand_ins(current, partition, &replaced).await?);
            partition.unkept().clone()
        } else {
            given.extend(self.gleaned(history, &current.state).into_iter().flat_map(|it| it.found.clone()));
            given.extend(replaced.iter().zip(repeat(Record::blank_in(history))));
            Accumulator::default()
        };
        let node = self.node.clone();
        blocking(move || {
            let record =
                |index| given.remove(&index).or_else(|| node.log.histories.read(history, index..index + 1).pop());
            let records: Vec<_> = (base.count()..count).map(record).collect::<Option<_>>()?;
            let mut tree = Tree::after(&base);
            records.iter().for_each(|record| tree.push(record.leaf()));
            Some(Amended { accumulator: tree.accumulator(count)?, base, records })
        })
        .await
    }

    async fn ask<C: Call>(&self, member: PublicKey, call: C) -> Option<C::Reply> {
        let (endpoint, peer) = (self.node.follower().endpoint(), self.node.follower().peer(&member)?);
        endpoint.while_moving(&member, PATIENCE, wire::call(endpoint, peer, call, Duration::MAX)).await?.ok()
    }

    /// Each member's reply, as it comes.
    fn ask_all<C: Call + Clone>(
        &self,
        members: Vec<PublicKey>,
        call: C,
    ) -> impl Stream<Item = (PublicKey, Option<C::Reply>)> + Unpin {
        let ask = |member| {
            let reply = self.ask(member, call.clone());
            async move { (member, reply.await) }
        };
        FuturesUnordered::from_iter(members.into_iter().map(ask))
    }
}

fn old_volume(history: History, state: &State) -> Option<u64> {
    let History::Public(volume) = history else { return None };
    (volume < state.public().recent().start).then_some(volume)
}

fn union(all: &[Ranges]) -> Ranges {
    let mut union = Ranges::default();
    all.iter().for_each(|some| union.add(some));
    union
}
