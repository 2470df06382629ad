//! A member that leads repair sessions by hand, and so may make any of a leader's calls twice, late, out of order or never.
//!
//! It only makes calls that any member may make. It deals nothing itself: its fellows make honest attempts among themselves,
//! and it reads the name of each result off their last step.

mod delayer;
mod falsifier;
mod hasty;
mod impostor;
mod laggard;
mod ploys;
mod slighter;
mod squatter;

use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Committee, Place, Plan, Task, Ticket};
use ledgerline_ledger::{
    Attested, Entry, Holding, Load, PartitionId, Ranges, Rejection, Resharing, Seats, Signed, Statement,
};
use ledgerline_messages::repair_sessions::{Adopt, Countersign, Join, RepairSession};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Call;
use ledgerline_node::{Folder, Node, Tap};
use ledgerline_sharing::{Digest, Prg, Seed};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use tokio::time::timeout;

pub use self::delayer::Delayer;
pub use self::falsifier::Falsifier;
pub use self::hasty::Hasty;
pub use self::impostor::{Asked, Impostor};
pub use self::laggard::Laggard;
pub use self::ploys::Late;
pub use self::slighter::Slighter;
pub use self::squatter::Squatter;

/// How long a fellow has to answer, or to take an attempt a step further.
const PATIENCE: Duration = Duration::from_secs(20);
/// How often the roll is called.
const RECALL: Duration = Duration::from_secs(1);

/// How many messages wait for a misleader. It empties the queue before each attempt.
pub(crate) const UNHEARD: usize = 4096;

/// A lying leader of one partition's repair sessions.
pub struct Misleader {
    node: Arc<Node>,
    partition: PartitionId,
    /// What its node is sent in tasks.
    heard: mpsc::Receiver<Envelope>,
    coins: Prg,
    /// Whom its re-sharings name.
    sponsor: Option<u8>,
    /// Whether it objects when a fellow claims the floor.
    hogs: Arc<AtomicBool>,
}

/// A part for which fellows have taken their places.
struct Part {
    repair_session: RepairSession,
    task: Task,
    receivers: Seats,
    places: Vec<Place>,
    attempts: u32,
}

impl Misleader {
    pub(crate) fn new(node: Arc<Node>, partition: PartitionId, heard: mpsc::Receiver<Envelope>) -> Self {
        Self { node, partition, heard, coins: Prg::new(&Seed::fresh()), sponsor: None, hogs: Arc::default() }
    }

    /// A repair session from the sitting committee to that of a tenure, in the lane that its node is least likely to want.
    pub async fn repair_session(&mut self, to: u64, batches: Ranges, rescue: bool) -> Option<RepairSession> {
        let current = self.node.caught_up().await;
        let partition = current.state.partition(self.partition).ok()?;
        Some(RepairSession {
            partition: self.partition,
            from: partition.tenure,
            to,
            previous: partition.custody(to)?.reshared,
            batches,
            sharings: Vec::new(),
            content: Default::default(),
            rescue,
            is_hopeful: false,
            lane: RepairSession::LANES as u8 - 1,
            nonce: u64::from_le_bytes(self.coins.bytes()),
        })
    }

    /// Carries all the parts of a repair session as they should be, and has all but `left_out` keep them.
    pub async fn carry(&mut self, repair_session: &RepairSession, left_out: Seats) -> Option<Load> {
        let mut names = Vec::new();
        while let Some(mut part) = self.join(repair_session, names.len() as u32, left_out).await {
            let name = self.coordinate(&mut part).await?;
            self.adopt(&part, part.receivers.without(left_out), names.len() as u32, name).await;
            names.push(name);
        }
        (!names.is_empty()).then(|| load(repair_session, &names))
    }

    /// Has its fellows take their places in a repair session's first part, and does no more. Returns whether enough of them do.
    pub async fn begin(&self, repair_session: &RepairSession) -> bool {
        self.join(repair_session, 0, Seats::default()).await.is_some()
    }

    /// Collects the signatures of those who give them, and adds its own.
    pub async fn attest(
        &self,
        repair_session: &RepairSession,
        loads: Vec<Load>,
        passed_over: Seats,
    ) -> Option<Attested<Resharing>> {
        self.attest_without(repair_session, loads, passed_over, Seats::default()).await
    }

    /// The same, but it does not wait for those who are `unasked`.
    async fn attest_without(
        &self,
        repair_session: &RepairSession,
        loads: Vec<Load>,
        passed_over: Seats,
        unasked: Seats,
    ) -> Option<Attested<Resharing>> {
        let (partition, tenure, committee) = (self.partition, repair_session.to, self.committee(repair_session.to)?);
        let made_ms = self.node.replica().current().tip.moment.time_ms;
        let statement = Resharing { partition, tenure, made_ms, loads, passed_over, sponsor: self.sponsor };
        let asked = Seats::from_iter(0..committee.n()).without(unasked);
        let replies = self.ask(&committee, asked, Countersign { resharing: statement.clone() }).await;
        let signatures = replies.into_iter().filter_map(|(seat, signature)| Some((seat as u8, signature?))).collect();
        self.cosign(Attested { statement, signatures })
    }

    /// Adds its signature, whatever it holds.
    pub fn cosign(&self, mut attested: Attested<Resharing>) -> Option<Attested<Resharing>> {
        let seat = self.committee(attested.statement.tenure)?.seat_of(&self.node.id())?;
        let digest = attested.statement.digest(self.node.network());
        attested.signatures.push((seat as u8, self.node.keys().signing.sign(&digest)));
        Some(attested)
    }

    /// Its node.
    pub fn node(&self) -> &Arc<Node> {
        &self.node
    }

    /// The log takes a re-sharing only if it gains a holder, so it first says that it lacks the batches.
    pub async fn submit(&self, attested: Attested<Resharing>) -> Result<(), Rejection> {
        let batches = attested.statement.batches().ok_or(Rejection::Malformed)?;
        self.claim(attested.statement.tenure, batches).await?;
        self.post(&Entry::Resharing(attested)).await
    }

    /// Says that it lacks these batches, and no others.
    pub async fn claim(&self, tenure: u64, missing: Ranges) -> Result<(), Rejection> {
        let (node, current) = (&self.node, self.node.caught_up().await);
        let (as_of, batches) = (current.state.position(), current.state.partition(self.partition)?.extent.batches);
        let claim = Holding { partition: self.partition, tenure, as_of, batches, missing };
        self.post(&Entry::Holding(Signed::new(node.network(), &node.keys().signing, claim))).await
    }

    /// Posts past the node's tap.
    async fn post(&self, entry: &Entry) -> Result<(), Rejection> {
        let follower = self.node.follower();
        follower.settle(entry, |again| follower.post(entry, again)).await.map(drop)
    }

    /// `None` unless enough take their places, and some of them are not `left_out`.
    async fn join(&self, repair_session: &RepairSession, part: u32, left_out: Seats) -> Option<Part> {
        let (committee, source) = (self.committee(repair_session.to)?, self.committee(repair_session.from)?);
        let join = |sending| Join { repair_session: repair_session.clone(), part, sending };
        let (senders, receivers) = tokio::join!(
            self.poll(&source, (0..source.n()).collect(), join(true)),
            self.poll(&committee, (0..committee.n()).collect(), join(false)),
        );
        let fewest = if repair_session.rescue { source.t() + 1 } else { source.quorum() };
        let suffice = senders.count() >= fewest && receivers.count() >= committee.quorum();
        (suffice && !receivers.without(left_out).is_empty()).then_some(())?;
        let places = receivers.iter().chain(senders.iter().map(|seat| committee.n() + seat)).collect();
        let work = Digest::of("errand", &(self.node.id(), repair_session, u64::from(part)));
        let task = Task { network: self.node.network().id_with_rules(), work, committee, senders: Some(source) };
        Some(Part { repair_session: repair_session.clone(), task, receivers, places, attempts: 0 })
    }

    /// Has the others make one more attempt at a part, and returns the name of its result.
    async fn coordinate(&mut self, part: &mut Part) -> Option<Digest> {
        let plan = timeout(PATIENCE, self.call_roll(part)).await.ok()??;
        part.attempts += 1;
        self.tell(part, &Message::Plan(plan.clone()));
        let last = if part.repair_session.rescue { Purpose::Values } else { Purpose::Differences };
        let ending = async {
            loop {
                if let Message::Step { attempt, word, .. } = self.heard.recv().await?.message
                    && let Word::Note { note, .. } = *word
                    && (attempt, note.header().purpose) == (plan.attempt(&part.task), last)
                {
                    return Some(plan.name_result(Digest::of("view", &(note.header().transcript, 0u32))));
                }
            }
        };
        timeout(3 * PATIENCE, ending).await.ok()?
    }

    /// It comes last in the plan itself, where nobody waits for it.
    async fn call_roll(&mut self, part: &Part) -> Option<Plan> {
        let (coordinator, serial) = (part.task.committee.seat_of(&self.node.id())?, part.attempts);
        let mut plan = Plan { coordinator, serial, roll: Vec::new(), inputs: Vec::new() };
        while self.heard.try_recv().is_ok() {}
        self.tell(part, &Message::Call { serial });
        while plan.roll.len() < part.places.len() {
            let Ok(heard) = timeout(RECALL, self.heard.recv()).await else {
                self.tell(part, &Message::Call { serial });
                continue;
            };
            let Envelope { task, from, message, .. } = heard?;
            if let Message::Present { serial: answered, ticket, holdings } = message
                && (task, answered) == (part.task.id(), serial)
                && part.places.contains(&from)
                && plan.everybody().all(|place| place != from)
            {
                plan.roll.push((from, ticket));
                plan.inputs = plan.inputs.max(holdings);
            }
        }
        plan.roll.push((coordinator, Ticket([0; 16])));
        Some(plan)
    }

    /// Asks some receivers to keep a result as part `number`. Returns those who do.
    async fn adopt(&self, part: &Part, seats: Seats, number: u32, name: Digest) -> Seats {
        self.poll(
            &part.task.committee,
            seats,
            Adopt { repair_session: part.repair_session.clone(), part: number, name },
        )
        .await
    }

    fn tell(&self, Part { task, places, .. }: &Part, message: &Message) {
        let Some(from) = task.committee.seat_of(&self.node.id()) else { return };
        for (&to, member) in places.iter().filter_map(|to| Some((to, task.member(*to)?))) {
            let envelope = Envelope { task: task.id(), from, to, message: message.clone() };
            self.node.send(&member.id, &wire::Message::Task(envelope));
        }
    }

    fn committee(&self, tenure: u64) -> Option<Committee> {
        Some(self.node.replica().current().state.partition(self.partition).ok()?.custody(tenure)?.committee.clone())
    }

    /// Those of some fellows who say yes.
    async fn poll(&self, committee: &Committee, seats: Seats, call: impl Call<Reply = bool> + Clone) -> Seats {
        self.ask(committee, seats, call).await.into_iter().filter(|reply| reply.1).map(|reply| reply.0).collect()
    }

    async fn ask<C: Call + Clone>(&self, committee: &Committee, seats: Seats, call: C) -> Vec<(usize, C::Reply)> {
        let follower = self.node.follower();
        let ask = |seat: usize| {
            let (peer, call) = (follower.peer(&committee.members[seat].id), call.clone());
            async move { Some((seat, wire::call(follower.endpoint(), peer?, call, PATIENCE).await.ok()?)) }
        };
        let fellows = seats.iter().filter(|&seat| committee.members[seat].id != self.node.id());
        join_all(fellows.map(ask)).await.into_iter().flatten().collect()
    }
}

/// What a repair session has brought, if its parts have these names.
fn load(repair_session: &RepairSession, names: &[Digest]) -> Load {
    Load {
        from: vec![repair_session.from],
        batches: repair_session.batches.clone(),
        transcripts: Digest::of("parts of an errand", &names),
    }
}

/// Runs a node in this process, and waits until its tap has been `started`. Drop the runtime before the network.
fn run_here<T>(folder: Folder, tap: Arc<dyn Tap>, started: &OnceLock<T>, runtime: &Runtime) {
    let lock = folder.path().join("lock");
    let running = runtime.spawn(ledgerline_node::run_tapped(folder, tap));
    while started.get().is_none() {
        assert!(!running.is_finished(), "the liar's node did not start");
        std::thread::sleep(Duration::from_millis(10));
    }
    // `local down` would kill the process that this names.
    std::fs::write(lock, []).expect("the node has just written it");
}
