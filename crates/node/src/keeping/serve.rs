//! A member's part in the errands of others, and in its own: sending, receiving, staging and signing.

use std::collections::HashMap;
use std::mem::take;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::errands::{Adopt, Errand, Join};
use ledgerline_client::saving::Papers;
use ledgerline_committee::{Committee, Place, PublicKey, Signature, Task};
use ledgerline_ledger::{Load, Resharing, Snapshot, Statement};
use ledgerline_sharing::{Digest, Shares};
use tokio::time::Instant;

use super::allowance::Allowance;
use super::cargo::{Cargo, Carry};
use super::{Keeper, custody_of};
use crate::seat::{Bid, Saved};
use crate::tasks::{Report, Running};
use crate::{blocking, lock};

/// An errand whose leader has said nothing for this long is forgotten.
pub const ABANDONED: Duration = Duration::from_secs(180);

/// The errands that a member is in: at most one in each lane of each leader, as a sender and as a receiver.
pub struct Serving {
    /// By the receivers' tenure, the leader's seat and the lane.
    sending: Mutex<HashMap<(u64, Place, u8), Arc<Lane>>>,
    /// By the leader's seat.
    desks: Vec<Desk>,
}

/// It stays locked while its batches are read, so a leader has one copy of them in memory however often it asks.
type Lane = tokio::sync::Mutex<Option<Sending>>;

struct Sending {
    errand: Errand,
    /// Its shares of the batches, with the hash of their sharings' names, until the last part has been cut.
    held: Option<Arc<(Digest, Shares)>>,
    running: Running<Shares>,
    joined: Instant,
}

/// What a receiver keeps for one leader.
#[derive(Default)]
struct Desk {
    allowance: Mutex<Allowance>,
    berths: [Berth; Errand::LANES],
}

type Berth = tokio::sync::Mutex<Option<Receiving>>;

pub struct Receiving {
    errand: Errand,
    arrival: Arrival,
    /// The part that the worker is for. It has as many results as its leader likes, and they fit no other part.
    part: usize,
    pub running: Running<Shares>,
    /// The last result of the present part.
    pub result: Option<(Digest, Shares)>,
    joined: Instant,
}

/// What has come of an errand so far.
struct Arrival {
    batches: Vec<Saved>,
    cargo: Cargo,
    papers: Vec<Vec<Papers>>,
    elements: Shares,
    /// Of the parts adopted.
    names: Vec<Digest>,
}

impl Serving {
    pub fn new(committee: &Committee) -> Self {
        Self { sending: Mutex::default(), desks: committee.members.iter().map(|_| Desk::default()).collect() }
    }

    pub fn berth(&self, leader: Place, errand: &Errand) -> Option<&Berth> {
        self.desks.get(leader)?.berths.get(usize::from(errand.lane))
    }
}

/// What an errand has brought, once its parts have these names.
pub fn load(errand: &Errand, names: &[Digest]) -> Load {
    Load { batches: errand.batches.clone(), transcripts: Digest::of("parts of an errand", &names) }
}

/// An errand's committees, receivers first, while the log can still take its result.
fn committees<'a>(errand: &Errand, current: &'a Snapshot) -> Option<(&'a Committee, &'a Committee)> {
    let partition = current.state.partition(errand.partition).ok().filter(|it| it.receives(errand.to))?;
    let receivers = partition.custody(errand.to).filter(|custody| custody.reshared == errand.previous)?;
    Some((&receivers.committee, &partition.custody(errand.from)?.committee))
}

impl Keeper {
    /// Takes this member's place in one part. Shares go only to a committee that a fresh state says should have them.
    pub(super) async fn join(&self, leader: PublicKey, Join { errand, part, sending }: Join) -> Option<()> {
        let reached = |current: &Arc<Snapshot>| {
            let partition = current.state.partition(errand.partition).ok()?;
            let known =
                errand.batches.is_tidy_below(partition.extent.batches) && partition.custody(errand.from).is_some();
            (known && partition.custody(errand.to)?.reshared >= errand.previous).then_some(())
        };
        self.seat.node.replica().until(reached).await;
        let current = self.seat.node.caught_up().await;
        self.seat.reach(&current).await;

        let (receivers, senders) = committees(&errand, &current)?;
        let ((batches, cargo), part) = (self.cargo(&errand)?, part as usize);
        let seat = receivers.seat_of(&leader).filter(|_| part < cargo.parts())?;
        if !sending && seat != self.seat.place {
            lock(&self.rivals).hear(leader, errand.previous, Instant::now());
        }
        let carry = Carry { method: cargo.method(part), leader: seat, is_hopeful: errand.is_hopeful, held: None };
        let task = Arc::new(Task {
            network: self.seat.node.network().id(),
            work: Digest::of("errand", &(leader, &errand, part as u64)),
            committee: receivers.clone(),
            senders: Some(senders.clone()),
        });
        match sending {
            true => self.send(errand, (batches, cargo), part, task, carry).await,
            false => self.receive(errand, (batches, cargo), part, task, carry).await,
        }
    }

    /// `None` unless this seat knows all of an errand's batches, and they may travel together.
    pub(super) fn cargo(&self, errand: &Errand) -> Option<(Vec<Saved>, Cargo)> {
        let batches = self.seat.index().borrow().load(&errand.batches)?;
        let cargo = Cargo::new(batches.iter().map(|saved| self.seat.shape(saved)).collect(), errand.rescue)?;
        (usize::from(errand.lane) < Errand::LANES).then_some((batches, cargo))
    }

    /// A member that lacks the batches takes its place too, so that the roll call need not wait for it.
    async fn send(
        &self,
        errand: Errand,
        (batches, cargo): (Vec<Saved>, Cargo),
        part: usize,
        task: Arc<Task>,
        carry: Carry,
    ) -> Option<()> {
        let (seat, key, is_last) =
            (self.seat.clone(), (errand.to, carry.leader, errand.lane), part + 1 == cargo.parts());
        seat.inherited(batches.last()?.number + 1).await;
        let lane = lock(&self.serving.sending).entry(key).or_default().clone();
        let mut lane = lane.lock_owned().await;
        let earlier = lane.take().and_then(|earlier| {
            earlier.running.end();
            earlier.held.filter(|_| earlier.errand == errand)
        });
        // The read goes on if the request is given up, and so must the lock.
        let (mut lane, (held, piece)) = blocking(move || {
            let names = Digest::of("sharings", &Vec::from_iter(batches.iter().map(|saved| saved.sharing)));
            let read = || Some(Arc::new((names, seat.elements_for(key.0, &batches).ok()?)));
            (lane, earlier.or_else(read).map(|held| (held.clone(), (held.0, cargo.cut(part, &held.1)))).unzip())
        })
        .await;
        let current = self.seat.node.replica().current();
        if held.is_none() && !errand.batches.meets(custody_of(&self.seat, &current)?.1.missing(self.seat.place)?) {
            self.seat.doubt();
        }
        let (place, holds): (Place, _) = (task.committee.n() + self.seat.place, held.is_some());
        let running = self.tasks.stand_by(task, place, Carry { held: piece, ..carry });
        let held = held.filter(|_| !is_last);
        *lane = Some(Sending { errand, held, running, joined: Instant::now() });
        holds.then_some(())
    }

    async fn receive(
        &self,
        errand: Errand,
        (batches, cargo): (Vec<Saved>, Cargo),
        part: usize,
        task: Arc<Task>,
        carry: Carry,
    ) -> Option<()> {
        let mut berth = self.serving.berth(carry.leader, &errand)?.lock().await;
        let earlier = berth.take().and_then(|earlier| {
            earlier.running.end();
            Some(earlier.arrival).filter(|arrival| earlier.errand == errand && arrival.names.len() == part)
        });
        let is_allowed = || lock(&self.serving.desks[carry.leader].allowance).admits(&errand.batches, Instant::now());
        let arrival = match earlier {
            Some(arrival) => arrival,
            None if part == 0 && is_allowed() => {
                let (papers, elements) = (self.seat.fetch_all_papers(&batches).await?, Shares::zeros(cargo.elements()));
                Arrival { batches, cargo, papers, elements, names: Vec::new() }
            }
            None => return None,
        };
        let (running, joined) = (self.tasks.stand_by(task, self.seat.place, carry), Instant::now());
        *berth = Some(Receiving { errand, arrival, part, running, result: None, joined });
        Some(())
    }

    /// Waits for the result that the leader names, and keeps it. With the last part it stages the batches.
    pub(super) async fn adopt(&self, caller: PublicKey, Adopt { errand, part, name }: Adopt) -> Option<()> {
        let leader = self.seat.committee.seat_of(&caller)?;
        let mut berth = self.serving.berth(leader, &errand)?.lock().await;
        let part = part as usize;
        let open =
            berth.as_mut().filter(|it| it.errand == errand && it.part == part && it.arrival.names.len() == part)?;
        let shares = loop {
            if let Some((_, shares)) = open.result.take().filter(|result| result.0 == name) {
                break shares;
            } else if let Report::Done { name, output, .. } = open.running.next().await {
                open.result = Some((name, output));
            }
        };
        lock(&self.rivals).credit(&caller, Instant::now());
        let Arrival { batches, cargo, papers, elements, names } = &mut open.arrival;
        if names.is_empty() {
            lock(&self.serving.desks[leader].allowance).charge(&errand.batches, Instant::now());
        }
        cargo.paste(part, &shares, elements)?;
        names.push(name);
        if names.len() < cargo.parts() {
            return Some(());
        }
        // The worker stays, for the sake of members that lag.
        let (seat, batches, papers, elements) = (self.seat.clone(), take(batches), take(papers), take(elements));
        let (bid, load) = (Bid::Resharing(errand.previous), load(&errand, names));
        let anew = |saved: Saved| Saved {
            sharing: load.sharing(errand.partition, errand.to, errand.previous, saved.number),
            ..saved
        };
        let batches = Vec::from_iter(batches.into_iter().map(anew));
        let staged = blocking(move || seat.stage_together(bid, &batches, &papers, &elements)).await;
        staged.inspect_err(|error| tracing::warn!(%error, "cannot stage a new sharing")).ok()
    }

    /// Signs for sharings that are on this member's disk, unless that would drop a holder that it has no reason to.
    pub(super) async fn countersign(&self, leader: PublicKey, resharing: Resharing) -> Option<Signature> {
        self.seat.committee.seat_of(&leader).and(resharing.batches())?;
        let store = self.seat.store.clone();
        let staged = blocking(move || store.staged()).await.ok()?;
        if !resharing
            .loads
            .iter()
            .all(|load| resharing.sharings(load).next().is_some_and(|first| staged.contains(&first.1)))
        {
            return None;
        }
        let mut doubtful = resharing.passed_over.without(lock(&self.leading).idlers());
        if !doubtful.is_empty() {
            doubtful = doubtful.among(self.presence.of(&self.seat.committee).await);
        }
        if !doubtful.is_empty() {
            lock(&self.leading).plea = Some(resharing);
            self.pleaded.notify_one();
            return None;
        }
        let node = &self.seat.node;
        Some(node.keys().signing.sign(&resharing.digest(node.network())))
    }

    /// Lets go of the shares and workers of errands that are over.
    pub(super) async fn sweep(&self) {
        let mut states = self.seat.node.replica().watch();
        while states.changed().await.is_ok() {
            let current = self.seat.node.replica().current();
            let is_live = |errand: &Errand, joined: Instant| {
                joined.elapsed() < ABANDONED && committees(errand, &current).is_some()
            };
            let is_taken =
                |lane: &Lane| lane.try_lock().is_ok_and(|it| it.iter().any(|it| is_live(&it.errand, it.joined)));
            lock(&self.serving.sending).retain(|_, lane| Arc::strong_count(lane) > 1 || is_taken(lane));
            let berths = self.serving.desks.iter().flat_map(|desk| &desk.berths);
            for mut berth in berths.filter_map(|berth| berth.try_lock().ok()) {
                berth.take_if(|it| !is_live(&it.errand, it.joined));
            }
        }
    }
}
