//! A member's part in the errands of others, and in its own: sending, receiving, staging and signing.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::{StreamExt, stream};
use ledgerline_client::errands::{Adopt, Errand, Join};
use ledgerline_client::saving::Papers;
use ledgerline_committee::{Committee, Place, PublicKey, Signature, Task};
use ledgerline_ledger::{Resharing, Seats, Snapshot, Statement};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::Error;
use tokio::time::Instant;

use super::allowance::Allowance;
use super::cargo::{Cargo, Carry};
use super::{Keeper, custody_of};
use crate::seat::{Bid, Contents};
use crate::tasks::{Report, Running};
use crate::{blocking, lock};

/// An errand whose leader has said nothing for this long is forgotten.
pub const ABANDONED: Duration = Duration::from_secs(180);
/// How many batches' papers are fetched at once.
const FETCHES: usize = 8;

/// The errands that a member is in: at most one of each leader, as a sender and as a receiver.
pub struct Serving {
    sending: Mutex<HashMap<(u64, PublicKey), Sending>>,
    /// By the leader's seat.
    pub desks: Vec<tokio::sync::Mutex<Desk>>,
}

struct Sending {
    errand: Errand,
    held: Option<Arc<(Digest, Vec<Shares>)>>,
    _running: Running<Shares>,
    joined: Instant,
}

/// What a receiver keeps for one leader.
#[derive(Default)]
pub struct Desk {
    allowance: Allowance,
    pub receiving: Option<Receiving>,
}

pub struct Receiving {
    errand: Errand,
    cargo: Cargo,
    papers: Vec<Arc<[Papers]>>,
    flats: Vec<Shares>,
    /// Of the parts adopted so far.
    names: Vec<Digest>,
    pub running: Running<Shares>,
    /// The last result of the present part.
    pub result: Option<(Digest, Shares)>,
    joined: Instant,
}

impl Serving {
    pub fn new(committee: &Committee) -> Self {
        Self { sending: Mutex::default(), desks: committee.members.iter().map(|_| Default::default()).collect() }
    }
}

/// What the receivers of an errand sign, once its parts have these names.
pub fn resharing(errand: &Errand, names: &[Digest]) -> Resharing {
    let Errand { partition, to: tenure, previous, ref batches, .. } = *errand;
    let transcripts = Digest::of("parts of an errand", &names);
    Resharing { partition, tenure, previous, batches: batches.clone(), transcripts, passed_over: Seats::default() }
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
        if !sending {
            self.hear_of(leader, errand.previous);
        }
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
        let (cargo, part) = (Cargo::new(&self.seat, &errand.batches)?, part as usize);
        let seat = receivers.seat_of(&leader).filter(|_| part < cargo.parts())?;
        let carry = Carry { tables: cargo.tables(part), rescue: errand.rescue, leader: seat, held: None };
        let task = Arc::new(Task {
            network: self.seat.node.network().id(),
            work: Digest::of("errand", &(leader, &errand, part as u64)),
            committee: receivers.clone(),
            senders: Some(senders.clone()),
        });
        match sending {
            true => self.send(leader, errand, cargo, part, task, carry).await,
            false => self.receive(errand, cargo, part, task, carry).await,
        }
    }

    /// A member that lacks the batches takes its place too, so that the roll call need not wait for it.
    async fn send(
        &self,
        leader: PublicKey,
        errand: Errand,
        cargo: Cargo,
        part: usize,
        task: Arc<Task>,
        carry: Carry,
    ) -> Option<()> {
        let (seat, key) = (self.seat.clone(), (errand.to, leader));
        seat.inherited(cargo.batches.last()?.number + 1).await;
        let earlier = lock(&self.serving.sending).remove(&key).filter(|earlier| earlier.errand == errand);
        let earlier = earlier.and_then(|earlier| earlier.held);
        let (held, piece) = blocking(move || {
            let read = || {
                let flats = cargo.batches.iter().map(|saved| Ok(seat.contents(saved)?.flatten()));
                let flats = flats.collect::<Result<_, Error>>();
                let names: Vec<_> = cargo.batches.iter().map(|saved| saved.sharing).collect();
                Some(Arc::new((Digest::of("sharings", &names), flats.ok()?)))
            };
            earlier.or_else(read).map(|held| (held.clone(), (held.0, cargo.cut(part, &held.1)))).unzip()
        })
        .await;
        let current = self.seat.node.replica().current();
        let listed = custody_of(&self.seat, &current)?.1.missing(self.seat.place)?;
        if held.is_none() && !errand.batches.iter().any(|batch| listed.contains(batch)) {
            self.seat.doubt();
        }
        let (place, holds): (Place, _) = (task.committee.n() + self.seat.place, held.is_some());
        let _running = self.tasks.stand_by(task, place, Carry { held: piece, ..carry });
        lock(&self.serving.sending).insert(key, Sending { errand, held, _running, joined: Instant::now() });
        holds.then_some(())
    }

    async fn receive(&self, errand: Errand, cargo: Cargo, part: usize, task: Arc<Task>, carry: Carry) -> Option<()> {
        let mut desk = self.serving.desks[carry.leader].lock().await;
        let earlier = desk.receiving.take().filter(|it| it.errand == errand && it.names.len() == part);
        let (papers, flats, names) = match earlier {
            Some(Receiving { papers, flats, names, .. }) => (papers, flats, names),
            None if part == 0 && desk.allowance.admits(&errand.batches, Instant::now()) => {
                let fetch = async |saved| self.seat.fetch_papers(&saved).await;
                let papers: Vec<_> = stream::iter(cargo.batches.clone()).map(fetch).buffered(FETCHES).collect().await;
                let flats = cargo.shapes.iter().map(|shape| Shares::zeros(shape.flat_len())).collect();
                (papers.into_iter().collect::<Option<_>>()?, flats, Vec::new())
            }
            None => return None,
        };
        let (running, joined) = (self.tasks.stand_by(task, self.seat.place, carry), Instant::now());
        desk.receiving = Some(Receiving { errand, cargo, papers, flats, names, running, result: None, joined });
        Some(())
    }

    /// Waits for the result that the leader names, and keeps it. With the last part it stages the batches.
    pub(super) async fn adopt(&self, leader: PublicKey, Adopt { errand, name }: Adopt) -> Option<()> {
        self.hear_of(leader, errand.previous);
        let mut desk = self.serving.desks[self.seat.committee.seat_of(&leader)?].lock().await;
        let Desk { allowance, receiving } = &mut *desk;
        let open = receiving.as_mut().filter(|it| it.errand == errand && it.names.len() < it.cargo.parts())?;
        let shares = loop {
            if let Some((_, shares)) = open.result.take().filter(|result| result.0 == name) {
                break shares;
            } else if let Report::Done { name, output, .. } = open.running.next().await {
                open.result = Some((name, output));
            }
        };
        if open.names.is_empty() {
            allowance.charge(&errand.batches, Instant::now());
        }
        open.cargo.paste(open.names.len(), &shares, &mut open.flats);
        open.names.push(name);
        if open.names.len() < open.cargo.parts() {
            return Some(());
        }
        // The worker stays, for the sake of members that lag.
        let (papers, flats) = (std::mem::take(&mut open.papers), std::mem::take(&mut open.flats));
        let (seat, shapes, resharing) = (self.seat.clone(), open.cargo.shapes.clone(), resharing(&errand, &open.names));
        let stage = move || {
            resharing.batches.iter().enumerate().try_for_each(|(at, batch)| {
                let contents = Contents::unflatten(shapes[at], &flats[at]);
                seat.stage(Bid::Resharing(resharing.previous), resharing.sharing(batch), &papers[at], &contents)
            })
        };
        blocking(stage).await.inspect_err(|error| tracing::warn!(%error, "cannot stage a new sharing")).ok()
    }

    /// Signs for sharings that are on this member's disk, unless that would drop a holder that it has no reason to.
    pub(super) async fn countersign(&self, leader: PublicKey, resharing: Resharing) -> Option<Signature> {
        self.seat.committee.seat_of(&leader).filter(|_| Resharing::may_cover(&resharing.batches))?;
        self.hear_of(leader, resharing.previous);
        let store = self.seat.store.clone();
        let staged = blocking(move || store.staged()).await.ok()?;
        if !resharing.batches.iter().all(|batch| staged.contains(&resharing.sharing(batch))) {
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
            lock(&self.serving.sending).retain(|_, it| is_live(&it.errand, it.joined));
            for mut desk in self.serving.desks.iter().filter_map(|desk| desk.try_lock().ok()) {
                desk.receiving.take_if(|it| !is_live(&it.errand, it.joined));
            }
        }
    }
}
