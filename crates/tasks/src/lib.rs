//! Gives each of the node's [`Worker`]s its messages, its clock and a thread to compute on.

mod court;
pub mod detector;
pub mod quorum;
mod session_keys;
pub mod siren;
pub mod spill;
mod strain;
mod threads;
pub mod timing;
mod turns;

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_client::{age, blocking, lock};
use ledgerline_committee::message::Envelope;
use ledgerline_committee::pouch::Pouch;
use ledgerline_committee::{
    Class, Committee, Conduct, EpochSecret, Event, Host, Keys, Place, Program, PublicKey, Scheduler, SuspectList, Task,
    WaitingRoom, Worker, Yielding, budget, message,
};
use ledgerline_ledger::{Seats, Snapshot};
use ledgerline_messages::wire::Message;
use ledgerline_node_core::{Node, NodeError, memory};
use ledgerline_sharing::{Digest, Seed};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::court::Court;
use self::detector::Detector;
use self::session_keys::SessionKeys;
use self::strain::Strain;
pub use self::threads::BLOCKING_THREADS;
use self::threads::Threads;
use self::timing::{Lags, Scope, TELLING, Timing};
use self::turns::Turns;

/// A few slow round trips, unless its [`Timing`] stretches it. It decides only how soon a silent member is worked around.
const TIMEOUT: Duration = Duration::from_secs(1);
/// How long a worker that is no longer wanted goes on serving the attempts that it is in.
const LINGER: Duration = Duration::from_secs(4);
/// By then every worker that was let go has ended.
const QUIET: Duration = Duration::from_secs(6);
/// A node that is so far behind the log takes part in nothing, for its committees may have been released and captured.
/// A busy node's state can be many seconds old, and it must not drop out for that.
const OUT_OF_TOUCH: Duration = Duration::from_secs(60);
/// A member whose link has broken is missed after so long. No lag lengthens this, since one that has restarted has nothing on its way.
const DESERTION: Duration = Duration::from_secs(30);
/// The longest silence that is borne for the sake of the work that is [at stake](Running::stake). Attempts time out soon after.
const MOST_FORBEARANCE: Duration = Duration::from_secs(3);
/// Messages from one place that may wait for one worker. Their bytes count against the sender's link meanwhile.
const INBOX: usize = 1024;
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

struct Route {
    task: Arc<Task>,
    inbox: mpsc::UnboundedSender<Delivery>,
    /// For each place, its room in the inbox.
    room: Vec<Arc<Semaphore>>,
    /// Those whose loss is the last that the worker has heard of them.
    lost: Mutex<HashSet<PublicKey>>,
    /// Whether it has a sole coordinator, as repair sessions do.
    is_repair_session: bool,
    /// When the work began that may be lost with one of its members.
    stake: Arc<OnceLock<Instant>>,
}

impl Route {
    /// Whether it is still better to wait for a member that has been silent for so long. Most silences are a machine's pauses.
    fn forbears(&self, silence: Duration) -> bool {
        let at_stake = self.stake.get().map_or(Duration::ZERO, |since| since.elapsed().saturating_sub(silence));
        self.is_repair_session || silence < forbearance(at_stake)
    }
}

/// The silence that is borne for the sake of so much work.
fn forbearance(at_stake: Duration) -> Duration {
    MOST_FORBEARANCE.min(at_stake / 2)
}

enum Delivery {
    Message {
        from: PublicKey,
        envelope: Envelope,
        _held: (OwnedSemaphorePermit, Bytes),
    },
    /// The link to this node has broken.
    Loss(PublicKey, OwnedSemaphorePermit),
}

impl Delivery {
    fn sender(&self) -> PublicKey {
        let (Self::Message { from, .. } | Self::Loss(from, _)) = self;
        *from
    }
}

/// What a worker tells its owner. See [`Event`].
pub enum Report<O> {
    /// An attempt has succeeded.
    Done {
        /// The hash of its transcript.
        name: Digest,
        /// Who coordinated it.
        coordinator: Place,
        /// This member's share of the result.
        output: O,
    },
    /// See [`Event::Lacking`].
    Lacking,
    /// See [`Event::Inconclusive`].
    Inconclusive,
    /// See [`Event::Excused`].
    Excused,
    /// An honest coordinator's attempt has messages that no link carries, and so will the next one's.
    TooLong,
}

/// When a member begins to coordinate.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// When its turn comes.
    InTurn,
    /// At once, because it is catching up with others who are done, or turns have led nowhere.
    Behind,
    /// Never, and it serves nobody any longer either.
    Over,
}

/// A worker at work. Keep it after its result, for other members may need it to get theirs.
pub struct Running<O> {
    reports: mpsc::Receiver<Report<O>>,
    again: watch::Sender<Pace>,
    news: Arc<Notify>,
    aftermath: watch::Receiver<Aftermath>,
    missed: watch::Receiver<Vec<Place>>,
    roll: Arc<Mutex<Vec<Place>>>,
    stake: Arc<OnceLock<Instant>>,
    lingers: bool,
}

impl<O> Drop for Running<O> {
    fn drop(&mut self) {
        if !self.lingers {
            self.coordinate_at(Pace::Over);
        }
    }
}

/// See [`Worker::aftermath`].
pub type Aftermath = Option<Vec<(Place, Place)>>;

impl<O> Running<O> {
    /// The next report.
    pub async fn next(&mut self) -> Report<O> {
        match self.next_unless_dead().await {
            Some(report) => report,
            None => std::future::pending().await,
        }
    }

    /// The same, or `None` if the worker has panicked or never had its key.
    pub async fn next_unless_dead(&mut self) -> Option<Report<O>> {
        self.reports.recv().await
    }

    /// Has the worker coordinate, in its turn, until it gets another result.
    pub fn coordinate(&self) {
        self.coordinate_at(Pace::InTurn);
    }

    /// The same, at either pace.
    pub fn coordinate_at(&self, pace: Pace) {
        self.again.send_replace(pace);
    }

    /// What becomes of this member's own attempt at the others, once it has its result.
    pub fn aftermath(&self) -> watch::Receiver<Aftermath> {
        self.aftermath.clone()
    }

    /// Whom the worker has [missed](Worker::missed) for [`DESERTION`].
    pub fn missed(&self) -> watch::Receiver<Vec<Place>> {
        self.missed.clone()
    }

    /// The places in the last plan that this member has made. No other can have its result.
    pub fn roll(&self) -> Vec<Place> {
        lock(&self.roll).clone()
    }

    /// Ends the worker without its lingering, because no other member needs it any more.
    pub fn end(self) {
        drop(self.without_lingering());
    }

    /// Has it [end](Self::end) so whenever this is dropped.
    #[must_use]
    pub fn without_lingering(mut self) -> Self {
        self.lingers = false;
        self
    }

    /// Says that work since some time may have to be done again without a member. The more that is, the longer a silent one is waited for.
    pub fn stake(&self, since: Instant) {
        _ = self.stake.set(since);
    }

    /// Has the worker tell the coordinators who are calling the roll that what it holds has changed.
    pub fn refresh(&self) {
        self.news.notify_one();
    }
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
        let class = self.class_on_links(&task, program.class());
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

    /// The repair of a committee that lacks many members gives way to no job.
    fn class_on_links(&self, task: &Task, class: Class) -> Class {
        let source = task.source();
        let is_in_danger = || {
            let (serving, silent) =
                (self.node.replica().current().state.roster().serving(source), self.detector.silent(source));
            source.n() - serving.iter().filter(|&seat| !silent.contains(seat)).count() > Yielding::MOST_LACKING
        };
        if class == Class::Repair && is_in_danger() { Class::Rescue } else { class }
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
            _ = route.inbox.send(Delivery::Message { from, envelope, _held: (room, frame) });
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
            // It is sent again with each upload that comes, and lists them all.
            Message::Task(Envelope { task, from, to: place, message: message::Message::Present { serial, .. } }) => {
                self.node.send_latest(to, class, &message, Digest::of("roll call", &(task, from, place, serial)).0);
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
            self.lose_in(suspect, |route| !route.forbears(silence));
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

struct Driver<P: Program> {
    tasks: Arc<Tasks>,
    task: Arc<Task>,
    worker: Worker<P>,
    /// What has arrived. Senders are heard by turns, so that one's flood keeps no other's note waiting.
    waiting: Turns<PublicKey, Delivery>,
    reporter: mpsc::Sender<Report<P::Output>>,
    chronicle: watch::Sender<Aftermath>,
    missing: watch::Sender<Vec<Place>>,
    roll: Arc<Mutex<Vec<Place>>>,
    stake: Arc<OnceLock<Instant>>,
    /// On a machine that is not busy.
    timeout: Duration,
    /// How much of that is for computing.
    computing: Duration,
    gives_way: bool,
    class: Class,
    /// Of how many coordinators an attempt was.
    too_long: usize,
    timing: Timing,
    origin: Instant,
}

impl<P: Program> Driver<P> {
    async fn run(
        mut self,
        mut deliveries: mpsc::UnboundedReceiver<Delivery>,
        mut orders: watch::Receiver<Pace>,
        news: &Notify,
    ) {
        let (mut due, mut let_go) = (self.origin, None);
        while let_go.is_none_or(|since| self.timing.is_running(since, LINGER)) {
            let due_or_end = let_go.map_or(due, |since| due.min(self.timing.deadline(since, LINGER)));
            let first = tokio::select! {
                biased;
                order = orders.changed(), if let_go.is_none() => {
                    match order {
                        _ if *orders.borrow() == Pace::Over => return,
                        Ok(()) if *orders.borrow() == Pace::Behind => self.worker.catch_up(),
                        Ok(()) => self.worker.again(),
                        Err(_unwanted) => {
                            self.worker.rest();
                            let_go = Some(Instant::now());
                        }
                    }
                    None
                }
                () = news.notified() => {
                    self.worker.refresh();
                    None
                }
                delivery = deliveries.recv() => delivery,
                () = sleep_until(due_or_end) => None,
            };
            let (tasks, gives_way) = (self.tasks.clone(), self.gives_way);
            let step = move || {
                let tasks = self.tasks.clone();
                let stretch = self.timing.stretch();
                self.worker.set_stretch(stretch);
                self.worker.set_timeout(tasks.strain.stretch(self.timeout, self.computing));
                if let Some(since) = self.stake.get() {
                    let gone = tasks.detector.silent(&self.task.committee);
                    self.worker.forbear(forbearance(since.elapsed()), gone.iter().collect());
                }
                let is_for_job = self.class == Class::Job;
                let work = || tasks.strain.measure(|| self.work(first, &mut deliveries));
                let due = if is_for_job { tasks.for_job(work) } else { work() };
                let due = if stretch > 1.0 { due.min(Instant::now() + TELLING) } else { due };
                let aftermath = self.worker.aftermath();
                self.chronicle.send_if_modified(|known| std::mem::replace(known, aftermath) != *known);
                let missed = self.worker.missed(DESERTION);
                self.missing.send_if_modified(|known| std::mem::replace(known, missed) != *known);
                (self, deliveries, due)
            };
            (self, deliveries, due) = tasks.threads.compute(gives_way, step).await;
        }
    }

    /// Feeds the worker what has arrived, before it looks at its clocks. Returns when to come back.
    fn work(&mut self, mut first: Option<Delivery>, deliveries: &mut mpsc::UnboundedReceiver<Delivery>) -> Instant {
        for _ in 0..INBOX {
            while let Some(delivery) = first.take().or_else(|| deliveries.try_recv().ok()) {
                self.waiting.push(delivery.sender(), delivery);
            }
            if let Some(delivery) = self.waiting.pop() {
                match delivery {
                    Delivery::Message { from, envelope, _held } => self.worker.receive(self.elapsed(), &from, envelope),
                    Delivery::Loss(node, _room) => self.worker.lose(&node),
                }
                self.pass_on_events();
                self.tasks.worked.notify_one();
                continue;
            }
            let now = self.elapsed();
            let due = self.worker.tick(now);
            self.pass_on_events();
            if due > now {
                return self.origin + due;
            }
        }
        // A flood must not keep the clocks from being read.
        let due = self.worker.tick(self.elapsed());
        self.pass_on_events();
        if self.waiting.is_empty() { self.origin + due } else { self.origin }
    }

    fn elapsed(&self) -> Duration {
        self.origin.elapsed()
    }

    fn pass_on_events(&mut self) {
        let tasks = &self.tasks;
        while let Some(event) = self.worker.next_event() {
            if let Event::Send(_, Envelope { message: message::Message::Plan(plan), from, .. }) = &event
                && plan.coordinator == *from
            {
                *lock(&self.roll) = plan.everybody().collect();
            }
            match event {
                Event::Send(to, envelope) if to == tasks.node.id() => tasks.deliver(to, envelope, Bytes::new()),
                Event::Send(to, envelope) => tasks.send(&self.task, self.class, &to, envelope),
                Event::Replaced(attempt) => tasks.node.follower().endpoint().retract(&attempt.0),
                Event::TooLong(length) => {
                    tracing::error!(length, "an attempt is given up, since no link carries its messages");
                    self.too_long += 1;
                    if self.too_long > self.task.committee.t() {
                        _ = self.reporter.try_send(Report::TooLong);
                    }
                }
                Event::Verdict(verdict) => tasks.court.accuse(verdict.into()),
                Event::Done { name, coordinator, output } => {
                    _ = self.reporter.try_send(Report::Done { name, coordinator, output })
                }
                Event::Excused => _ = self.reporter.try_send(Report::Excused),
                Event::Lacking => _ = self.reporter.try_send(Report::Lacking),
                Event::Inconclusive => _ = self.reporter.try_send(Report::Inconclusive),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last order that a worker has when its owner has let go.
    fn after_dropping(prepare: fn(Running<()>) -> Running<()>) -> Pace {
        let ((again, orders), (_, reports)) = (watch::channel(Pace::InTurn), mpsc::channel(1));
        let (aftermath, missed) = (watch::channel(None).1, watch::channel(Vec::new()).1);
        let (news, roll, stake) = Default::default();
        drop(prepare(Running { reports, again, news, aftermath, missed, roll, stake, lingers: true }));
        *orders.borrow()
    }

    #[test]
    fn a_worker_that_is_not_to_linger_is_ended_however_it_is_dropped() {
        assert!(after_dropping(Running::without_lingering) == Pace::Over);
        assert!(after_dropping(|running| running) == Pace::InTurn);
    }
}
