//! The tap on every simulated node. It seats the council's stand-in, and counts what the node does. A liar's own tap is within.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use ledgerline_client::lock;
use ledgerline_committee::message::{self, Envelope};
use ledgerline_committee::{Conduct, Keys, Place, PublicKey, Scheduler, Signature, Task};
use ledgerline_council::Blocks;
use ledgerline_ledger::{Entry, Handover, History, Stride};
use ledgerline_messages::repair_sessions::Approve;
use ledgerline_messages::wire::{Message, Request};
use ledgerline_net::BoxFuture;
use ledgerline_node::{Engine, Node, Tap};
use ledgerline_sharing::Digest;

use super::council::Council;
use super::kernel;
use super::models::Models;
use super::sabotage::{Saboteurs, Spoiling};
use crate::corrupt::resumes;

/// What the nodes have done.
#[derive(Default)]
pub struct Sightings {
    /// Messages that nodes have sent, and calls that they have answered.
    pub messages: u64,
    /// The plans of each task that has had any.
    pub attempts: BTreeMap<Digest, BTreeSet<Digest>>,
    /// The crew-only ones, and whether each goes on from a chunk's last round.
    pub crew_only: BTreeMap<Digest, bool>,
    /// The machine that sent the last of them.
    pub coordinator: usize,
    /// By machine, the nodes that its present process has announced a verdict on.
    pub caught: BTreeMap<usize, BTreeSet<PublicKey>>,
    /// Of the re-sharings and Releases that honest nodes have posted.
    pub fewest_signers: Option<usize>,
    /// Of every honest process, with its machine.
    pub schedulers: Vec<(usize, Scheduler)>,
    pub calls: Models,
    /// Why nodes have stopped by themselves.
    pub failures: Vec<String>,
    /// `None` while all answer roll calls on time.
    pub lateness: Option<Lateness>,
    pub stall: Stall,
    pub saboteurs: Saboteurs,
}

/// Has one of a crew say no more in one crew-only attempt, as if a step of its took very long.
#[derive(Default)]
pub struct Stall {
    /// Whether it is to happen in the next that has a step.
    pub is_due: bool,
    /// By task, the member after the coordinator in its crew-only plan.
    seconds: BTreeMap<Digest, Place>,
    attempt: Option<Digest>,
}

impl Stall {
    fn holds_back(&mut self, Envelope { task, from, message, .. }: &Envelope) -> bool {
        match message {
            message::Message::Plan(plan) if plan.is_crew_only() => {
                self.seconds.extend(plan.everybody().nth(1).map(|second| (*task, second)));
                false
            }
            message::Message::Step { attempt, .. } if self.seconds.get(task) == Some(from) => {
                if std::mem::take(&mut self.is_due) {
                    self.attempt = Some(*attempt);
                }
                self.attempt == Some(*attempt)
            }
            _ => false,
        }
    }
}

/// Makes one member late for each roll call, as if it had to wait for memory. Transfers need little, and are spared.
#[derive(Default)]
pub struct Lateness {
    /// By task.
    seats: BTreeMap<Digest, usize>,
    /// By roll call.
    answers: BTreeMap<Digest, usize>,
}

impl Lateness {
    /// The one that is given unasked, and that to the first call.
    const HELD_BACK: usize = 2;

    fn holds_back(&mut self, Envelope { task, from, to, message }: &Envelope) -> bool {
        let message::Message::Present { serial, .. } = message else { return false };
        let call = Digest::of("late answer", &(task, to, serial));
        self.seats.get(task).is_some_and(|seats| usize::from(call.0[0]) % seats == *from)
            && *self.answers.entry(call).and_modify(|count| *count += 1).or_insert(1) <= Self::HELD_BACK
    }
}

pub struct Watcher {
    pub machine: usize,
    pub is_honest: bool,
    pub inner: Arc<dyn Tap>,
    pub council: Arc<Council>,
    pub sightings: Arc<Mutex<Sightings>>,
}

impl Watcher {
    /// Others let go of a partition's records on a member's word for a handover. A power cut would seldom show that the member
    /// had not synced its own, since its next snapshot does.
    async fn check_records(self: Arc<Self>, handover: Handover, reply: BoxFuture<'static, Bytes>) -> Bytes {
        let path = PathBuf::from(format!("data/log/history-{}", History::Partition(handover.partition)));
        let length = kernel::with(|kernel| kernel.machines[self.machine].disk.as_ref()?.length(&path));
        let reply = reply.await;
        let is_secured = |bytes| {
            kernel::with(|kernel| kernel.machines[self.machine].disk.iter().all(|disk| disk.has_secured(&path, bytes)))
        };
        if matches!(borsh::from_slice(&reply), Ok(Some::<Signature>(_))) && !length.is_none_or(is_secured) {
            let failure = format!("node {} has signed for a handover, and its records are not on disk", self.machine);
            lock(&self.sightings).failures.push(failure);
        }
        reply
    }
}

impl Tap for Watcher {
    fn engine(&self, from_height: u64) -> Option<(Arc<dyn Engine>, Blocks)> {
        self.council.seat(self.machine, from_height)
    }

    fn lets_out(&self, to: &PublicKey, message: &Message) -> bool {
        let mut sightings = lock(&self.sightings);
        // What goes in a pouch is shown twice.
        sightings.messages += u64::from(!matches!(message, Message::Pouch(_)));
        match message {
            Message::Task(envelope) if sightings.stall.holds_back(envelope) => return false,
            Message::Task(envelope) if sightings.saboteurs.holds_back(self.machine, envelope) => return false,
            Message::Task(Envelope { task, message: message::Message::Plan(plan), .. }) => {
                let name = Digest::of("sighted plan", plan);
                sightings.attempts.entry(*task).or_default().insert(name);
                sightings.crew_only.extend(plan.is_crew_only().then(|| (name, resumes(plan.sharings()))));
                sightings.coordinator = self.machine;
            }
            Message::Task(Envelope { message: message::Message::Verdict(verdict), .. }) => {
                let culprit = verdict.task.member(verdict.culprit).map(|member| member.id);
                sightings.caught.entry(self.machine).or_default().extend(culprit);
            }
            Message::Task(envelope) if sightings.lateness.as_mut().is_some_and(|it| it.holds_back(envelope)) => {
                return false;
            }
            _ => {}
        }
        self.inner.lets_out(to, message)
    }

    fn reply(self: Arc<Self>, request: Bytes, reply: BoxFuture<'static, Bytes>) -> BoxFuture<'static, Bytes> {
        lock(&self.sightings).messages += 1;
        lock(&self.sightings).calls.note(&request);
        let reply = self.inner.clone().reply(request.clone(), reply);
        match borsh::from_slice(&request) {
            Ok(Request::Approve(Approve(handover))) if self.is_honest => Box::pin(self.check_records(handover, reply)),
            _ => reply,
        }
    }

    fn free_bytes(&self, bytes: u64) -> u64 {
        kernel::with(|kernel| kernel.machines[self.machine].free_bytes).unwrap_or(bytes)
    }

    fn conduct(&self) -> Arc<dyn Conduct> {
        Arc::new(Spoiling { machine: self.machine, usual: self.inner.conduct(), sightings: self.sightings.clone() })
    }

    fn started(&self, node: &Arc<Node>) {
        lock(&self.sightings).schedulers.extend(self.is_honest.then(|| (self.machine, node.scheduler.clone())));
        self.inner.started(node);
    }

    fn joined(&self, task: &Arc<Task>, place: Place, keys: &Arc<Keys>) {
        if let Some(lateness) = lock(&self.sightings).lateness.as_mut().filter(|_| task.senders.is_none()) {
            lateness.seats.insert(task.id(), task.committee.n());
        }
        lock(&self.sightings).saboteurs.note(task);
        self.inner.joined(task, place, keys);
    }

    fn lets_in(&self, from: &PublicKey, message: &Message) -> bool {
        self.inner.lets_in(from, message)
    }

    fn lets_post(&self, entry: &Entry) -> bool {
        let signers = match entry {
            Entry::Resharing(attested) => Some(attested.signatures.len()),
            Entry::Handover(it) if it.statement.stride != Stride::Seat => Some(it.signatures.len()),
            _ => None,
        };
        let fewest = &mut lock(&self.sightings).fewest_signers;
        *fewest = signers.filter(|_| self.is_honest).into_iter().chain(*fewest).min();
        self.inner.lets_post(entry)
    }
}
