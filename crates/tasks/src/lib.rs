//! Gives each of the node's [`Worker`]s its messages, its clock and a thread to compute on.

mod court;
pub mod detector;
mod driver;
mod line;
pub mod quorum;
mod route;
mod running;
mod session_keys;
pub mod siren;
pub mod spill;
mod strain;
mod threads;
pub mod timekeeper;
pub mod timing;
mod turns;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_client::{age, blocking, lock};
use ledgerline_committee::message::Envelope;
use ledgerline_committee::pouch::Pouch;
use ledgerline_committee::{
    Class, Committee, Conduct, EpochSecret, Host, Keys, Place, Program, PublicKey, Scheduler, SuspectList, Task,
    WaitingRoom, Worker, budget, message,
};
use ledgerline_ledger::{Seats, Snapshot};
use ledgerline_messages::wire::Message;
use ledgerline_node_core::{Node, NodeError, memory};
use ledgerline_sharing::{Digest, Seed};
use tokio::sync::{Notify, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};

use self::court::Court;
use self::detector::Detector;
use self::driver::Driver;
use self::route::{Delivery, INBOX, Route};
pub use self::running::{Aftermath, Pace, Report, Running};
use self::session_keys::SessionKeys;
use self::strain::Strain;
pub use self::threads::BLOCKING_THREADS;
use self::threads::Threads;
use self::timing::{Lags, Scope, TELLING};
use self::turns::Turns;

/// A few slow round trips, unless its [`Timing`] stretches it. It decides only how soon a silent member is worked around.
const TIMEOUT: Duration = Duration::from_secs(1);
/// By then every worker that was let go has ended.
const QUIET: Duration = Duration::from_secs(6);
/// A node that is so far behind the log takes part in nothing, for its committees may have been released and captured.
/// A busy node's state can be many seconds old, and it must not drop out for that.
const OUT_OF_TOUCH: Duration = Duration::from_secs(60);
/// More than a message has besides its note and its parcel.
const WRAPPING: usize = 4 << 10;
/// Results that may wait for their owner. A lying coordinator can cause any number, so further ones are dropped.
const REPORTS: usize = 16;

/// The node's workers.
pub struct Tasks {
    /// Where their verdicts go.
    pub court: Arc<Court>,
    /// The keys with which the workers seal pouches.
    pub session_keys: Arc<SessionKeys>,
    /// How long bytes take to reach each peer.
    pub lags: Arc<Lags>,
    /// Admits attempts as the node has memory for them.
    pub scheduler: Scheduler,
    /// Says who is silent.
    pub detector: Arc<Detector>,
    node: Arc<Node>,
    suspect_list: SuspectList,
    room: WaitingRoom,
    strain: Strain,
    threads: Threads,
    conduct: Arc<dyn Conduct>,
    routes: Mutex<HashMap<(Digest, Place), Arc<Route>>>,
    /// Told whenever a worker has computed.
    worked: Notify,
}

impl Tasks {
    /// For a node whose workers all behave as `conduct` says.
    pub fn new(node: Arc<Node>, conduct: Arc<dyn Conduct>) -> Arc<Self> {
        let (court, suspect_list) = (Court::new(node.clone()), SuspectList::default());
        let lags = Lags::new(node.clone(), suspect_list.clone());
        Arc::new(Self {
            court,
            session_keys: Arc::default(),
            detector: Detector::new(node.clone(), suspect_list.clone(), lags.clone()),
            lags,
            room: WaitingRoom::new(node.scheduler.clone()),
            scheduler: node.scheduler.clone(),
            node,
            suspect_list,
            strain: Strain::default(),
            threads: Threads::default(),
            conduct,
            routes: Mutex::default(),
            worked: Notify::new(),
        })
    }

    /// Does some work on this thread, and counts it as [a job's](ledgerline_net::Activity).
    pub fn for_job<T>(&self, work: impl FnOnce() -> T) -> T {
        let activity = self.node.follower().endpoint().activity();
        let (_computing, before) = (activity.computing(), ledgerline_disk::time_taken());
        let done = work();
        if ledgerline_net::simulator::installed().is_none() {
            activity.note_disk(ledgerline_disk::time_taken() - before);
        }
        done
    }

    /// The node's opinion of the others.
    pub fn suspect_list(&self) -> &SuspectList {
        &self.suspect_list
    }

    /// How many members that seem to be alive come before this one, in an order that `occasion` picks. When one member
    /// is enough to do something, each waits in proportion to this.
    pub fn turn(&self, committee: &Committee, occasion: &Digest) -> u32 {
        self.turn_among(committee, (0..committee.n()).collect(), occasion)
    }

    /// The same, if only some seats could do it.
    pub fn turn_among(&self, committee: &Committee, seats: Seats, occasion: &Digest) -> u32 {
        let own = committee.seat_of(&self.node.id()).map_or(committee.n(), |seat| committee.rank(seat, occasion));
        let before = seats.iter().filter(|&seat| committee.rank(seat, occasion) < own);
        before.filter(|&seat| self.suspect_list().is_reliable(committee, &committee.members[seat].id)).count() as u32
    }

    /// Takes up a place in a task, and works until there is a result.
    pub fn start<P: Program>(self: &Arc<Self>, task: Arc<Task>, place: Place, program: P) -> Running<P::Output> {
        let running = self.stand_by(task, place, program);
        running.coordinate();
        running
    }

    /// Takes up a place in a task, but only joins the attempts of others until told to [coordinate](Running::coordinate).
    pub fn stand_by<P: Program>(self: &Arc<Self>, task: Arc<Task>, place: Place, program: P) -> Running<P::Output> {
        let ((inbox, deliveries), (reporter, reports)) = (mpsc::unbounded_channel(), mpsc::channel(REPORTS));
        let (again, orders) = watch::channel(Pace::InTurn);
        let (chronicle, aftermath) = watch::channel(None);
        let (missing, missed) = watch::channel(Vec::new());
        let room = (0..task.places()).map(|_| Arc::new(Semaphore::new(INBOX))).collect();
        let (address, is_repair_session) = ((task.id(), place), program.sole_coordinator().is_some());
        let (lost, stake) = (Mutex::default(), Arc::<OnceLock<Instant>>::default());
        let route = Arc::new(Route { task: task.clone(), inbox, room, lost, is_repair_session, stake: stake.clone() });
        let (tasks, (news, roll)) = (self.clone(), Default::default());
        let running = Running { reports, again, news, aftermath, missed, roll, stake, lingers: true };
        let is_rescue = program.fewest_holders(task.source()) < task.source().quorum();
        // Without the key, the committee has been released, and whoever asked for this is about to find out.
        let Some(keys) = self.keys_for(&task, place, is_rescue) else { return running };
        let (timeout, gives_way) = (TIMEOUT * program.leisure(), program.is_chunk() || program.class() > Class::Job);
        let class = program.class();
        // A part's leisure is for its bytes. If strain multiplied that, its leader would give up before a withholder was found.
        let computing = if is_repair_session && task.senders.is_some() { TIMEOUT } else { timeout };
        let host = Host {
            keys,
            suspect_list: self.suspect_list.clone(),
            room: self.room.clone(),
            scheduler: self.scheduler.clone(),
            conduct: self.conduct.clone(),
            timeout,
            longest: self.node.tap.longest(ledgerline_net::Config::default().node.frame - WRAPPING),
        };
        lock(&self.routes).insert(address, route.clone());

        let (news, roll) = (running.news.clone(), running.roll.clone());
        tokio::spawn(async move {
            tasks.node.tap.joined(&task, place, &host.keys);
            let make = move || Worker::new(task, place, program, host, &Seed::fresh());
            let mut worker = tasks.threads.compute(gives_way, make).await;
            worker.stand_by();
            let committees = [&route.task.committee].into_iter().chain(&route.task.senders).cloned().collect();
            let timing = tasks.lags.timing(Scope::Committees(committees), class, timeout);
            let driver = Driver {
                tasks: tasks.clone(),
                task: route.task.clone(),
                worker,
                waiting: Turns::default(),
                reporter,
                chronicle,
                missing,
                roll,
                stake: route.stake.clone(),
                timeout,
                computing,
                gives_way,
                class,
                too_long: 0,
                origin: Instant::now(),
                timing,
            };
            driver.run(deliveries, orders, &news).await;
            let mut routes = lock(&tasks.routes);
            if routes.get(&address).is_some_and(|current| Arc::ptr_eq(current, &route)) {
                routes.remove(&address);
            }
        });
        running
    }

    /// A sender gets no parcels. So one that has lost its epoch key can do with any in a rescue, until its committee is released.
    fn keys_for(&self, task: &Task, place: Place, is_rescue: bool) -> Option<Arc<Keys>> {
        let (me, keyring) = (task.member(place)?, self.node.keys());
        keyring.behind(&me.epoch_key).or_else(|| {
            let current = self.node.replica().current();
            let is_seated = current.state.custodies_of(me.id).any(|it| it.1.committee == *task.source());
            let any = || Keys { signing: keyring.signing.clone(), epoch: EpochSecret::new(&Seed::fresh()) };
            (is_rescue && is_seated && !task.computes(place)).then(|| any().into())
        })
    }

    /// Hands a message to its worker. If there is none yet, the sender will say it again. `frame` is kept until then.
    pub fn deliver(&self, from: PublicKey, envelope: Envelope, frame: Bytes) {
        let Some(route) = lock(&self.routes).get(&(envelope.task, envelope.to)).cloned() else { return };
        if route.task.member(envelope.from).is_some_and(|member| member.id == from)
            && age(self.node.replica().current().tip) < OUT_OF_TOUCH
            && let Ok(room) = route.room[envelope.from].clone().try_acquire_owned()
        {
            lock(&route.lost).remove(&from);
            _ = route.inbox.send(Delivery::Message { from, envelope, arrived: Instant::now(), _held: (room, frame) });
        }
    }

    /// Opens a pouch, if it is from somebody in a task to a worker of it that is here.
    pub fn open(&self, from: &PublicKey, pouch: Pouch) -> Option<Envelope> {
        let task = lock(&self.routes).get(&(pouch.task, pouch.to))?.task.clone();
        task.source().seat_of(from).or(task.committee.seat_of(from))?;
        let keys = self.node.keys().behind(&task.member(pouch.to)?.epoch_key)?;
        pouch.open(from, &keys.epoch)
    }

    /// Sends a worker's message to another node. The tap sees it as it is, and then in its pouch if it needs one.
    fn send(&self, task: &Task, class: Class, to: &PublicKey, envelope: Envelope) {
        tracing::trace!(task = ?envelope.task, ?class, to = envelope.to, what = outline(&envelope), size = envelope.size(), "sending");
        let attempt =
            if let message::Message::Step { attempt, .. } = &envelope.message { Some(attempt.0) } else { None };
        let (message, send) =
            (Message::Task(envelope), |message: &Message| self.node.send_as(to, class, message, attempt));
        match &message {
            Message::Task(envelope) if Pouch::is_needed(envelope) => {
                let recipient = task.member(envelope.to).filter(|_| self.node.tap.lets_out(to, &message));
                if let Some(key) = recipient.and_then(|member| self.session_keys.to(&member.epoch_key)) {
                    send(&Message::Pouch(key.seal(envelope)));
                }
            }
            Message::Task(Envelope {
                task: id,
                from,
                to: place,
                message: message::Message::Present { serial, .. },
            }) => {
                // A coordinator in another committee is no fellow.
                if task.source().seat_of(to).is_none() {
                    self.detector.timekeeper.tell(to);
                }
                // It is sent again with each upload that comes, and lists them all.
                self.node.send_latest(to, class, &message, Digest::of("roll call", &(id, from, place, serial)).0);
            }
            _ => send(&message),
        }
    }

    /// Tells the workers to wait no longer for a node, unless they have had nothing from it since they were last told.
    pub fn lose(&self, node: PublicKey) {
        self.lose_in(node, |_| true);
    }

    /// The same for each node that only seems to be gone. Repair sessions keep to their timeouts: on a narrow line their own first
    /// parcels make a dealer seem so, before anybody knows of the lag, and all would be dealt again for that.
    pub async fn heed_detector(self: Arc<Self>) -> Result<(), NodeError> {
        loop {
            let (suspect, silence) = self.detector.next_suspect().await;
            self.lose_in(suspect, |route| !route.forbears(&self.suspect_list, &suspect, silence));
        }
    }

    fn lose_in(&self, node: PublicKey, is_told: impl Fn(&Route) -> bool) {
        self.suspect_list().miss(node);
        for route in lock(&self.routes).values().filter(|route| is_told(route)) {
            let place =
                (0..route.task.places()).find(|&place| route.task.member(place).is_some_and(|it| it.id == node));
            let place = place.filter(|_| lock(&route.lost).insert(node));
            if let Some(Ok(room)) = place.map(|place| route.room[place].clone().try_acquire_owned()) {
                _ = route.inbox.send(Delivery::Loss(node, room));
            }
        }
    }

    /// Keeps the suspect list in step with the log's verdicts, and tells fellow members to wait for this node again.
    pub async fn attend(self: Arc<Self>) -> Result<(), NodeError> {
        let current = self.node.caught_up().await;
        let fellows = current.state.custodies_of(self.node.id()).flat_map(|(_, custody, _)| &custody.committee.members);
        fellows.for_each(|member| self.node.send(&member.id, &Message::Hello));
        let mut known = 0;
        loop {
            let more = |current: &Arc<Snapshot>| (current.state.verdicts().len() > known).then(|| current.clone());
            let current = self.node.replica().until(more).await;
            current.state.verdicts()[known..].iter().for_each(|named| self.suspect_list().name(named.node));
            known = current.state.verdicts().len();
        }
    }

    /// Lets those who work with this node know while its links lag.
    pub async fn warn(self: Arc<Self>) -> Result<(), NodeError> {
        loop {
            self.node.follower().endpoint().lagging().await;
            let tasks = lock(&self.routes).values().map(|route| route.task.clone()).collect();
            self.lags.tell(tasks);
            sleep(TELLING).await;
        }
    }

    /// Gives memory back whenever the node falls quiet, and again once its idle links have closed.
    ///
    /// A busy node does so when it nears its budget, which counts no free pages. See journal/summaries-on-time.md.
    pub async fn tidy(self: Arc<Self>) -> Result<(), NodeError> {
        loop {
            self.worked.notified().await;
            for quiet in [QUIET, ledgerline_net::Config::default().idle] {
                if timeout(quiet, self.worked.notified()).await.is_ok() {
                    self.worked.notify_one();
                    break;
                }
                blocking(memory::give_back).await;
            }
            // Simulated nodes share a process.
            if ledgerline_net::simulator::installed().is_none() && memory::is_short(budget::TOTAL as u64, 0) {
                blocking(memory::give_back).await;
            }
            sleep(TIMEOUT).await;
        }
    }
}

/// What kind of message it is, for a trace of a job's steps.
fn outline(envelope: &Envelope) -> String {
    match &envelope.message {
        message::Message::Step { step, word, .. } => match &**word {
            message::Word::Note { note, .. } => format!("{step} {:?}", note.header().purpose),
            _ => format!("{step} word"),
        },
        message::Message::Call { .. } => "call".into(),
        message::Message::Present { .. } => "present".into(),
        message::Message::Plan(_) => "plan".into(),
        _ => "other".into(),
    }
}
