//! Following the log through nodes that nobody trusts, and writing to it through them.
//!
//! A follower listens to two *upstreams* at once, and takes each block from whichever is first. So an upstream that dies,
//! stalls or withholds costs no time at all, and is replaced in the background. Entries travel the same links the other
//! way, since those are known to be alive.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::PublicKey;
use ledgerline_council::MAX_ENTRY_BYTES;
use ledgerline_ledger::{Accepted, Accumulator, Entry, History, Partition, Proved, Record, Rejection, Snapshot};
use ledgerline_net::{Endpoint, Peer};
use ledgerline_sharing::{Digest, Prg, Seed};
use tokio::sync::broadcast::Receiver;
use tokio::sync::broadcast::error::{RecvError, TryRecvError};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::wire::{self, Follow, Message, NoReply, Records, Update};
use crate::{Applied, BadUpdate, Replica, Step, is_fresh};

/// How long an answer may take beyond [`Follow::WAIT`]. It doubles after each late one, for the sake of slow links.
const PATIENCE: Duration = Duration::from_secs(1);
const MAX_PATIENCE: Duration = Duration::from_secs(30);

/// The pause after a failure. It doubles while failures last.
const PAUSE: Duration = Duration::from_millis(2);
const MAX_PAUSE: Duration = Duration::from_millis(500);

/// Upstreams are picked afresh after one to two times this long. Else the first nodes would stay on the council for ever,
/// since there were no relays yet when they picked.
const TENURE_MS: u64 = 60_000;

/// How long an entry may stay out of the log before it is posted again.
const REPOST: Duration = Duration::from_secs(1);

/// A [`Replica`], and the links that feed it.
pub struct Follower {
    replica: Replica,
    endpoint: Endpoint,
    /// Nodes to try while the state is old, since all that it names may be gone.
    hints: Vec<Peer>,
    /// The nodes whose last answers were good.
    upstreams: watch::Sender<[Option<Peer>; 2]>,
    /// Whether any answer has been good.
    heard: watch::Sender<bool>,
}

impl Follower {
    /// A follower that hears nothing until it is [run](Self::run).
    pub fn new(replica: Replica, endpoint: Endpoint, hints: Vec<Peer>) -> Self {
        Self { replica, endpoint, hints, upstreams: watch::Sender::default(), heard: watch::Sender::default() }
    }

    /// The state.
    pub fn replica(&self) -> &Replica {
        &self.replica
    }

    /// The links.
    pub fn endpoint(&self) -> &Endpoint {
        &self.endpoint
    }

    /// The sitting council's members.
    pub fn council(&self) -> Vec<Peer> {
        let network = self.replica.network();
        let founder = |id| network.charter().council.iter().find(|seat| seat.id == id);
        let find = |id| self.peer(&id).or_else(|| founder(id).map(|seat| Peer { key: id, address: seat.address }));
        self.replica.current().state.council().members(network).into_iter().filter_map(find).collect()
    }

    /// Every node that has been heard of: the council, the rest of the roster, and the hints.
    pub fn everybody(&self) -> Vec<Peer> {
        let current = self.replica.current();
        let roster = current.state.roster().nodes().map(|node| Peer { key: node.id, address: node.contact.address });
        let hints = self.hints.iter().copied().filter(|_| !is_fresh(current.tip));
        self.council().into_iter().chain(roster).chain(hints).collect::<HashSet<_>>().into_iter().collect()
    }

    /// Where a node on the roster is to be found.
    pub fn peer(&self, id: &PublicKey) -> Option<Peer> {
        self.replica.current().state.roster().node(id).map(|node| Peer { key: node.id, address: node.contact.address })
    }

    /// Follows for ever, through upstreams picked from `candidates`. `take` verifies and applies what they send.
    pub async fn run<F: Future<Output = Result<(), BadUpdate>>>(
        &self,
        candidates: impl Fn(&Snapshot) -> Vec<Peer>,
        take: impl Fn(Update) -> F,
        starting: bool,
    ) {
        let _leaves_no_upstreams = Unfollow(&self.upstreams);
        tokio::join!(self.listen(0, &candidates, &take, starting), self.listen(1, &candidates, &take, starting));
    }

    async fn listen<F: Future<Output = Result<(), BadUpdate>>>(
        &self,
        slot: usize,
        candidates: &impl Fn(&Snapshot) -> Vec<Peer>,
        take: &impl Fn(Update) -> F,
        mut starting: bool,
    ) {
        let (mut patience, mut pause) = (PATIENCE, PAUSE);
        loop {
            let tenure = Duration::from_millis(TENURE_MS + Prg::new(&Seed::fresh()).below(TENURE_MS));
            let began = Instant::now();
            let in_tenure = || began.elapsed() < tenure;
            for peer in shuffled(candidates(&self.replica.current())).into_iter().take_while(|_| in_tenure()) {
                while in_tenure() && self.upstreams.borrow()[1 - slot] != Some(peer) {
                    let follow = Follow { after: self.replica.current().tip.height, starting };
                    let reply = wire::call(&self.endpoint, peer, follow, Follow::WAIT + patience).await;
                    let late = matches!(reply, Err(NoReply::Late));
                    patience = if late { MAX_PATIENCE.min(patience * 2) } else { PATIENCE };
                    let Some(update) = reply.ok().filter(|update| update.height >= follow.after) else { break };
                    if let Err(error) = take(update).await {
                        tracing::warn!(upstream = %peer.key, %error, "an upstream sent what the council never signed");
                        break;
                    }
                    self.upstreams.send_modify(|upstreams| upstreams[slot] = Some(peer));
                    self.heard.send_replace(true);
                    let tip = self.replica.current().tip;
                    if tip.height > follow.after {
                        pause = PAUSE;
                    }
                    // One that drips old blocks is left as surely as one that sends none.
                    if !is_fresh(tip) || (tip.height == follow.after && !starting) {
                        break;
                    }
                    starting = false;
                }
                self.upstreams.send_modify(|upstreams| upstreams[slot] = None);
                sleep(pause).await;
                pause = MAX_PAUSE.min(pause * 2);
            }
        }
    }

    /// Waits until some node has answered that was not behind this follower.
    pub async fn heard(&self) {
        _ = self.heard.subscribe().wait_for(|&heard| heard).await;
    }

    /// Sends an entry towards the council, once. When `widely`, or without upstreams, it also goes straight to some
    /// council member, in case the upstreams are dropping it.
    pub fn post(&self, entry: &Entry, widely: bool) {
        let mut peers: Vec<_> = self.upstreams.borrow().iter().flatten().copied().collect();
        if widely || peers.is_empty() {
            peers.extend(shuffled(self.council()).into_iter().take(2));
        }
        let message = wire::encode(&Message::Post(entry.clone()));
        peers.into_iter().for_each(|peer| self.endpoint.send(peer, message.clone()));
    }

    /// Calls `post` again and again until the log has the entry, or until the state shows that it cannot count.
    /// [`Rejection::Repeated`] means that it did count, before this call or in blocks that a snapshot stood in for.
    pub async fn settle(&self, entry: &Entry, post: impl Fn(bool)) -> Result<Accepted, Rejection> {
        if !borsh::object_length(entry).is_ok_and(|length| length < MAX_ENTRY_BYTES) {
            return Err(Rejection::TooLarge);
        }
        let name = Applied::name(entry);
        let mut steps = self.replica.subscribe();
        let (first_height, mut again) = (self.replica.current().tip.height, false);
        loop {
            let (tip, term) = (self.replica.current().tip, self.replica.current().state.council().term());
            match self.replica.rehearse(entry) {
                Ok(()) => post(std::mem::replace(&mut again, true)),
                Err(rejection) if rejection.may_pass() && (tip.height == first_height || !is_fresh(tip)) => {}
                Err(rejection) => return outcome_so_far(&mut steps, name).unwrap_or(Err(rejection)),
            }
            // A council that ends takes with it what was waiting at the members who leave.
            let replaced = self.replica.until(|current| (current.state.council().term() != term).then_some(None));
            let news = async {
                tokio::select! {
                    biased;
                    outcome = next_outcome(&mut steps, name) => outcome,
                    nothing = replaced => nothing,
                }
            };
            if let Ok(Some((height, outcome))) = timeout(REPOST, news).await {
                self.replica.until(|current| (current.tip.height >= height).then_some(())).await;
                return outcome;
            }
        }
    }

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
    pub(crate) async fn proofs<F: Future<Output = Accumulator>>(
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
                vec![members(state.keeper_of(volume)), self.everybody()]
            }
            History::Public(_) => vec![self.council()],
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

struct Unfollow<'a>(&'a watch::Sender<[Option<Peer>; 2]>);

impl Drop for Unfollow<'_> {
    fn drop(&mut self) {
        self.0.send_replace([None; 2]);
    }
}

type Outcome = Result<Accepted, Rejection>;

fn outcome_in(step: &Step, entry: Digest) -> Option<Outcome> {
    step.applied.iter().find(|applied| applied.entry == entry).map(|applied| applied.outcome.clone())
}

fn outcome_so_far(steps: &mut Receiver<Arc<Step>>, entry: Digest) -> Option<Outcome> {
    loop {
        match steps.try_recv().map(|step| outcome_in(&step, entry)) {
            Ok(None) | Err(TryRecvError::Lagged(_)) => {}
            found => return found.ok().flatten(),
        }
    }
}

async fn next_outcome(steps: &mut Receiver<Arc<Step>>, entry: Digest) -> Option<(u64, Outcome)> {
    loop {
        match steps.recv().await.map(|step| Some((step.reached.tip.height, outcome_in(&step, entry)?))) {
            Ok(None) | Err(RecvError::Lagged(_)) => {}
            found => return found.ok().flatten(),
        }
    }
}

fn shuffled(mut peers: Vec<Peer>) -> Vec<Peer> {
    let mut coins = Prg::new(&Seed::fresh());
    peers.sort_by_cached_key(|_| coins.bytes::<8>());
    peers
}
