//! One member's work on one task: joining the attempts of others, and coordinating its own when its turn comes.
//!
//! Members need not agree on who coordinates. Two coordinators at once waste work and harm nothing, so a member serves every
//! coordinator, one attempt of each at a time, and holds back only while another's attempt is getting somewhere.

mod admission;
mod backlog;
mod coordinator;
mod crew_only;
mod doubts;
mod left_out;
mod loss;
mod marks;
mod probation;
mod ration;
mod slowness;
mod standing;
mod suspect_list;
mod tickets;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_sharing::{Digest, Prg, Seed};

use self::admission::Admission;
pub use self::backlog::WaitingRoom;
use self::backlog::{Backlog, Early};
use self::coordinator::Coordinating;
use self::crew_only::Forbearance;
use self::left_out::Notices;
use self::ration::Ration;
pub use self::slowness::Slowness;
use self::standing::Vigil;
pub use self::suspect_list::SuspectList;
use self::tickets::Tickets;
use crate::attempt::Attempt;
use crate::budget::{SMALL, Use};
use crate::exchange::Setting;
use crate::message::{Envelope, Message};
use crate::{Conduct, Evidence, Grant, Halt, Keys, Place, Plan, Program, PublicKey, Scheduler, Task, Ticket, Verdict};

/// What a node lends to each of its workers.
#[derive(Clone)]
pub struct Host {
    /// Its secrets.
    pub keys: Arc<Keys>,
    /// Its opinion of the others.
    pub suspect_list: SuspectList,
    /// Its memory for words that come early.
    pub room: WaitingRoom,
    /// Its memory for attempts.
    pub scheduler: Scheduler,
    /// How it behaves.
    pub conduct: Arc<dyn Conduct>,
    /// How long a message is waited for before complaining: a few slow round trips. It grows with each failed attempt.
    pub timeout: Duration,
    /// The most bytes of a note and its parcel that its links carry.
    pub longest: usize,
}

/// What a worker asks of its host, or tells it.
pub enum Event<O> {
    /// Send this to that node, which may be this one in its other place.
    Send(PublicKey, Envelope),
    /// An attempt has succeeded. Others may too, each with another sharing of the same values.
    Done {
        /// The sharing's [name](Plan::name_result).
        name: Digest,
        /// Whose attempt it was.
        coordinator: Place,
        /// This member's result.
        output: O,
    },
    /// A liar that this worker had not yet reported. The verdict has been checked, and belongs in the log.
    Verdict(Box<Verdict>),
    /// Enough members answer, but too few trusted ones hold the same inputs: have those made again, or rescue them.
    Lacking,
    /// The senders who answer include too few honest ones. The worker goes on trying, in case more return.
    Inconclusive,
    /// An honest member has a result and [excuses](Program::excuses) this one, which has stopped coordinating.
    Excused,
    /// This attempt's coordinator has begun another. What is still waiting to be sent in it would only hold that up.
    Replaced(Digest),
    /// An attempt has a step of so many bytes, which no link carries. The worker joins no more of that coordinator's.
    TooLong(usize),
}

/// An attempt with no progress for this many timeouts has stalled: one to complain, two for the witness, one to spare.
const STALL: u32 = 4;
/// How many of a coordinator's attempts at a task the others hold back for. Each that fails takes longer than the last.
const DEFERRED: u32 = 2;

/// What a member keeps for each coordinator.
struct Following<O> {
    tickets: Tickets,
    /// A call that there was no room for or that should give way, and when it first came.
    put_off: Option<(u32, Duration)>,
    admission: Admission,
    joined: u32,
    ration: Ration,
    run: Option<Run<O>>,
}

struct Run<O> {
    attempt: Attempt<O>,
    /// Its memory, while it is running.
    grant: Option<Grant>,
    /// And afterwards.
    remains: Option<Grant>,
    timeout: Duration,
    /// When the wait began, or `None` if there has been progress since the last tick.
    since: Option<Duration>,
    /// How many timeouts have passed since then.
    waited: u32,
    vigil: Vigil,
    /// When this member joined, or last told the coordinator that it is getting somewhere.
    reported: Option<Duration>,
    /// Those whose links have broken since it began, or who have said that they abstain.
    lost: Vec<Place>,
}

/// One member's state machine for one task. It touches no socket, disk or clock.
///
/// After each call of [`receive`](Self::receive), or each batch of them, call [`tick`](Self::tick) with the time as it is
/// then, and drain [`next_event`](Self::next_event). Calls may compute for as long as a step of the program takes.
pub struct Worker<P: Program> {
    task: Arc<Task>,
    id: Digest,
    me: Place,
    host: Host,
    program: Arc<P>,
    coins: Prg,
    following: BTreeMap<Place, Following<P::Output>>,
    coordinating: Coordinating,
    forbearance: Forbearance,
    resting: bool,
    /// Those with a plan that had a step which no link carries.
    hopeless: BTreeSet<Place>,
    /// Those who have sent a false verdict. Checking one can cost far more than sending it, so they get one try.
    slanderers: BTreeSet<Place>,
    /// The liars that it has reported. The suspect list does not say, since the log may never have got an earlier task's evidence.
    reported: BTreeSet<PublicKey>,
    notices: Notices,
    /// Those whose links have broken since it last heard from them. Each has when, or when its own attempt last got further.
    lost: BTreeMap<Place, Duration>,
    /// Those for whose pauses an attempt has been given up.
    spared: BTreeSet<Place>,
    backlog: Backlog,
    to_self: VecDeque<Message>,
    events: VecDeque<Event<P::Output>>,
    /// When the host began to feed the messages that the next tick follows.
    busy_since: Option<Duration>,
    /// The time that the host last gave.
    now: Duration,
    /// By what the timeouts have been multiplied.
    stretch: f64,
}

impl<P: Program> Worker<P> {
    /// Takes up place `me` in a task. The seed must be [fresh](Seed::fresh): all that this worker hides rests on it.
    pub fn new(task: Arc<Task>, me: Place, program: P, host: Host, seed: &Seed) -> Self {
        assert!(task.is_sound() && task.member(me).is_some_and(|member| member.id == host.keys.signing.public()));
        let mut worker = Self {
            id: task.id(),
            coordinating: Coordinating::new(task.computes(me)),
            task,
            me,
            host,
            program: Arc::new(program),
            coins: Prg::new(seed),
            following: BTreeMap::new(),
            forbearance: Forbearance::default(),
            resting: false,
            hopeless: BTreeSet::new(),
            slanderers: BTreeSet::new(),
            reported: BTreeSet::new(),
            notices: Notices::default(),
            lost: BTreeMap::new(),
            spared: BTreeSet::new(),
            backlog: Backlog::default(),
            to_self: VecDeque::new(),
            events: VecDeque::new(),
            busy_since: None,
            now: Duration::ZERO,
            stretch: 1.0,
        };
        worker.volunteer();
        worker
    }

    /// Takes a message that arrived on an authenticated link from `sender`.
    pub fn receive(&mut self, now: Duration, sender: &PublicKey, envelope: Envelope) {
        let genuine = self.task.member(envelope.from).is_some_and(|member| member.id == *sender);
        if genuine && envelope.task == self.id && envelope.to == self.me {
            self.now = now;
            self.busy_since.get_or_insert(now);
            self.host.suspect_list.hear(sender);
            self.lost.remove(&envelope.from);
            let size = envelope.size();
            self.handle(envelope.from, envelope.message, size);
        }
    }

    /// Acts on the time. Returns when to call again at the latest.
    pub fn tick(&mut self, now: Duration) -> Duration {
        self.now = now;
        // The others have the same work to do as this member had, on machines that may be slower.
        let busy_since = self.busy_since.take().unwrap_or(now);
        let start = now + 2 * now.saturating_sub(busy_since);
        let mut next = now + self.host.timeout * 64;
        for coordinator in self.following.keys().copied().collect::<Vec<_>>() {
            self.report(coordinator, now);
            self.cut_losses(coordinator);
            next = next.min(self.watch(coordinator, now, start).unwrap_or(next));
            next = next.min(self.mark_late(coordinator, busy_since, now).unwrap_or(next));
            self.lose_patience(coordinator, now);
            self.withdraw(coordinator);
            next = next.min(self.evict(coordinator).unwrap_or(next));
            next = next.min(self.reconsider(coordinator).unwrap_or(next));
        }
        next = next.min(self.coordinate(now).unwrap_or(next));
        // What this member says to itself waits until here, so that the host can first send what it says to others.
        if self.to_self.is_empty() {
            return next;
        }
        self.busy_since = Some(now);
        for message in std::mem::take(&mut self.to_self) {
            self.handle(self.me, message, 0);
        }
        now
    }

    /// Takes another [timeout](Host::timeout). Attempts that have begun never get less than they had.
    pub fn set_timeout(&mut self, timeout: Duration) {
        let timeout = timeout.mul_f64(self.stretch);
        self.host.timeout = timeout;
        let runs = self.following.values_mut().filter_map(|following| following.run.as_mut());
        runs.filter(|run| run.attempt.is_running()).for_each(|run| run.timeout = run.timeout.max(timeout));
    }

    /// Has every timeout take so many times its usual length, because links lag. That goes for the waits that have begun too.
    pub fn set_stretch(&mut self, stretch: f64) {
        let change = stretch / std::mem::replace(&mut self.stretch, stretch);
        self.host.timeout = self.host.timeout.mul_f64(change);
        let runs = self.following.values_mut().filter_map(|following| following.run.as_mut());
        runs.for_each(|run| run.timeout = run.timeout.mul_f64(change));
        self.coordinating.stretch(self.now, change);
    }

    /// The next thing to do or to know.
    pub fn next_event(&mut self) -> Option<Event<P::Output>> {
        self.events.pop_front()
    }

    /// Starts no more attempts and joins none, but still helps those who lag in the present ones.
    pub fn rest(&mut self) {
        self.resting = true;
        self.coordinating.stop();
    }

    /// Coordinates no attempt until told to work [again](Self::again), but joins those of others.
    pub fn stand_by(&mut self) {
        self.coordinating.stop();
    }

    /// Works towards another result, because too few members hold the last.
    pub fn again(&mut self) {
        self.resting = false;
        self.following.values_mut().for_each(|following| following.ration.reopen());
        if self.coordinating.is_stopped() {
            self.doubt_inputs();
        }
        self.coordinating.restart(self.task.computes(self.me) && !self.hopeless.contains(&self.me));
        if self.is_excused() == Some(false) {
            self.coordinating.take_turn();
        }
    }

    /// Works [again](Self::again) without waiting for its turn, because the others have their results and will not coordinate.
    pub fn catch_up(&mut self) {
        self.again();
        self.coordinating.take_turn();
    }

    /// Answers the open roll calls again, because what the program holds has changed.
    pub fn refresh(&mut self) {
        let open =
            self.following.iter().flat_map(|(&coordinator, it)| it.tickets.serials().map(move |at| (coordinator, at)));
        open.collect::<Vec<_>>().into_iter().for_each(|(coordinator, serial)| self.answer(coordinator, serial, None));
    }

    /// How many bytes of early messages are being kept. It is bounded for each sender.
    pub fn backlog(&self) -> usize {
        self.backlog.bytes()
    }

    fn handle(&mut self, from: Place, message: Message, size: usize) {
        match message {
            Message::Call { serial } => {
                self.coordinating.has_had_turn.insert(from);
                self.give_way(from);
                if self.following.get_mut(&from).is_none_or(|it| it.ration.hears_call(self.now, self.host.timeout)) {
                    self.answer_call(from, serial);
                }
            }
            Message::Present { serial, ticket, holdings } => self.count_present(from, serial, ticket, holdings),
            Message::YourTurn => self.take_passed_turn(from),
            Message::LeftOut { excused } => self.take_notice(from, excused),
            Message::Plan(plan) => self.join(from, plan),
            Message::Verdict(verdict) => self.learn(from, *verdict),
            Message::Abstention(attempt) => self.take_abstention(from, &attempt),
            Message::Step { attempt, step, word } => {
                let early = Early { attempt, step, word, size };
                let found = self.following.iter_mut().find_map(|(&coordinator, following)| {
                    following.run.as_mut().filter(|run| run.attempt.setting.id == attempt).map(|run| (coordinator, run))
                });
                match found {
                    Some((coordinator, run)) if run.attempt.has_reached(step) => {
                        run.attempt.receive(from, step, *early.word);
                        self.follow_up(coordinator);
                    }
                    Some((_, run)) if !run.attempt.is_running() => {}
                    _ => self.backlog.keep(&self.host.room, self.node(from), from, early),
                }
            }
        }
    }

    /// Answers the first coordinator unasked. Either this or its call comes second, so it does not matter who is ready first.
    ///
    /// A sender does not know whom the receivers have passed over, and by the time that it is ready they call only every few seconds.
    /// So it answers the first t+1.
    fn volunteer(&mut self) {
        let (me, others) = (self.me, if self.task.computes(self.me) { 0 } else { self.task.committee.t() });
        self.turns()
            .into_iter()
            .take(1 + others)
            .filter(|&seat| seat != me)
            .for_each(|seat| self.answer(seat, 0, None));
    }

    fn answer_call(&mut self, coordinator: Place, serial: u32) {
        let put_off = self.following.get_mut(&coordinator).and_then(|following| following.put_off.take());
        self.answer(coordinator, serial, Some(put_off.map_or(self.now, |(_, since)| since)));
    }

    /// Gives a coordinator a ticket. Only one that has `called`, and since when, waits in line for it.
    fn answer(&mut self, coordinator: Place, serial: u32, called: Option<Duration>) {
        let is_welcome = self.may_coordinate(coordinator) && !self.hopeless.contains(&coordinator);
        if self.resting || !is_welcome || self.is_deferring(coordinator) {
            return;
        }
        let (tickets, put_off, admission, ration) = Default::default();
        let fresh = Following { tickets, put_off, admission, joined: 0, ration, run: None };
        if !self.following.entry(coordinator).or_insert(fresh).ration.is_open(self.now) {
            return;
        }
        let since = called.unwrap_or(self.now);
        let is_early = self.now < since + self.host.timeout / 16 && self.awaits_giving_way(coordinator);
        let must_wait = is_early || (called.is_some() && !self.finds_room(coordinator));
        let Some(following) = self.following.get_mut(&coordinator) else { return };
        if must_wait {
            following.put_off = Some((serial, since));
            return;
        }
        let ticket = following.tickets.give(serial, || Ticket(self.coins.bytes()));
        self.send(coordinator, Message::Present { serial, ticket, holdings: self.program.holdings() });
    }

    /// Whether an attempt of somebody other than `coordinator` is getting somewhere. Only a coordinator's first few attempts
    /// are deferred to, or a liar could keep the task to itself.
    fn is_deferring(&self, coordinator: Place) -> bool {
        self.following.iter().filter(|(other, _)| **other != coordinator).any(|(&other, following)| {
            let alive = following.run.as_ref().is_some_and(|run| run.is_alive());
            let is_passed_over = if other == self.me { self.is_slow(other) } else { self.coordinates_badly(other) };
            alive && following.joined <= DEFERRED && !is_passed_over
        })
    }

    /// An honest coordinator loses at most one attempt to each liar.
    fn allowance(&self) -> u32 {
        (self.task.committee.t() + self.task.senders.as_ref().map_or(0, |senders| senders.t()) + 1) as u32
    }

    fn join(&mut self, coordinator: Place, plan: Plan) {
        let allowance = self.allowance();
        let Some(following) = self.following.get_mut(&coordinator) else { return };
        let consented = |ticket| plan.roll.contains(&(self.me, ticket));
        if plan.coordinator != coordinator || !plan.suits(&self.task) || !following.tickets.spend(consented) {
            return;
        }
        following.ration.join(self.now, self.host.timeout, allowance);
        if let Some(old) = self.following.get_mut(&coordinator).and_then(|following| following.run.take()) {
            self.backlog.forget(&old.attempt.setting.id);
            self.events.push_back(Event::Replaced(old.attempt.setting.id));
        }
        self.admit(plan);
    }

    fn begin(&mut self, plan: Plan, grant: Option<Grant>) {
        let coordinator = plan.coordinator;
        let Some(following) = self.following.get_mut(&coordinator) else { return };
        let timeout = patience(self.host.timeout, plan.serial.min(following.joined));
        let Host { keys, conduct, .. } = self.host.clone();
        let source = self.task.source();
        let (id, takes_keyless_senders) =
            (plan.attempt(&self.task), self.program.fewest_holders(source) < source.quorum());
        let setting = Setting { id, task: self.task.clone(), plan, me: self.me, keys, takes_keyless_senders, conduct };
        let attempt = Attempt::start(setting, self.program.clone(), self.coins.seed());
        let grant = grant.filter(|_| !attempt.is_idle());
        following.joined = following.joined.saturating_add(1);
        following.run = Some(Run {
            attempt,
            grant,
            remains: None,
            timeout,
            since: None,
            waited: 0,
            vigil: Vigil::default(),
            reported: None,
            lost: Vec::new(),
        });
        self.follow_up(coordinator);
    }

    /// Gives an attempt the early words that it is now ready for, and acts on all that it has done.
    fn follow_up(&mut self, coordinator: Place) {
        let Some(run) = self.following.get_mut(&coordinator).and_then(|following| following.run.as_mut()) else {
            return;
        };
        let attempt = &mut run.attempt;
        while let Some((from, early)) =
            self.backlog.take(|e| e.attempt == attempt.setting.id && attempt.has_reached(e.step))
        {
            attempt.receive(from, early.step, *early.word);
        }
        let (effects, setting) = (std::mem::take(&mut attempt.effects), attempt.setting.clone());
        if !attempt.is_running() {
            // That grows if a parcel is demanded.
            (run.grant, run.remains) = (None, None);
            run.remains = Some(self.host.scheduler.charge(Use::Finished, attempt.kept_bytes()));
        }
        if effects.progress {
            (run.since, run.waited) = (None, 0);
            self.lost.values_mut().filter(|_| coordinator == self.me).for_each(|since| *since = self.now);
        }
        self.weigh_fallback(&setting.plan, &effects);
        // A note has the length that its step calls for, whoever made it.
        let length = effects.sends.iter().map(|(_, message)| message.note_len()).max().unwrap_or(0);
        if length > self.host.longest && self.hopeless.insert(coordinator) {
            if coordinator == self.me {
                self.coordinating.stop();
            }
            self.events.push_back(Event::TooLong(length));
        }
        effects.sends.into_iter().for_each(|(to, message)| self.send(to, message));
        for verdict in effects.verdicts {
            // Everybody is told each time, for a coordinator that never hears of a liar would go on choosing it. But a known
            // liar's wrong share stops nobody.
            let is_news =
                !matches!(verdict.evidence, Evidence::WrongOpening { .. }) || !self.is_barred(verdict.culprit);
            for place in setting.plan.everybody().filter(|&place| is_news && place != setting.me) {
                self.send(place, Message::Verdict(Box::new(verdict.clone())));
            }
            self.learn(self.me, verdict);
        }
        match effects.ending {
            Some(Ok((name, output))) => {
                self.coordinating.make_do(coordinator, coordinator == self.me);
                self.credit(coordinator);
                self.notify_left_out(&setting.plan);
                self.following.entry(coordinator).and_modify(|it| it.ration.spend(self.now, self.host.timeout));
                self.events.push_back(Event::Done { name, coordinator, output });
            }
            Some(Err(why)) => self.drop_out(coordinator, setting.id, why),
            None => {}
        }
    }

    fn drop_out(&mut self, coordinator: Place, attempt: Digest, why: Halt) {
        if coordinator == self.me {
            // They would else keep its memory, and defer to it, until it had stalled.
            let told = 0..if self.program.is_chunk() { self.task.committee.n() } else { 0 };
            told.filter(|&place| place != coordinator).for_each(|place| self.send(place, Message::Abstention(attempt)));
            self.own_attempt_failed(why);
        } else if why == Halt::Abstained {
            self.send(coordinator, Message::Abstention(attempt));
        }
    }

    fn learn(&mut self, from: Place, verdict: Verdict) {
        let Some(culprit) = self.task.member(verdict.culprit).filter(|_| verdict.task == *self.task) else { return };
        let coordinator = verdict.plan.coordinator;
        let spoils = verdict.evidence.spoils_attempt(&self.task, &verdict.plan, verdict.culprit);
        let is_spoilt = |run: &Run<_>| spoils && run.attempt.is_running() && run.attempt.setting.plan == verdict.plan;
        let run = self.following.get(&coordinator).and_then(|following| following.run.as_ref());
        let is_telling = from == self.me || run.is_some_and(is_spoilt);
        if (!is_telling && self.is_barred(verdict.culprit)) || self.slanderers.contains(&from) {
            return;
        }
        if verdict.check().is_none() {
            self.slanderers.extend(Some(from).filter(|&from| from != self.me));
            return;
        }
        self.host.suspect_list.name(culprit.id);
        if self.reported.insert(culprit.id) {
            self.events.push_back(Event::Verdict(Box::new(verdict.clone())));
        }
        // The fewest senders may be unable to do without a liar, however often it is named.
        if is_telling && coordinator == self.me && self.program.is_thrifty() && !self.task.computes(verdict.culprit) {
            self.events.push_back(Event::Inconclusive);
        }
        let run = self.following.get_mut(&coordinator).and_then(|following| following.run.as_mut());
        if let Some(run) = run.filter(|run| is_spoilt(run)) {
            run.attempt.halt(Halt::Spoilt);
            // A liar may have shown it to this member alone, whose silence the coordinator would then hold against it.
            if ![self.me, coordinator].contains(&from) {
                self.send(coordinator, Message::Verdict(Box::new(verdict)));
            }
            self.follow_up(coordinator);
        }
    }

    /// Tells the coordinator of progress, once a timeout. Liars could otherwise keep this member far behind, never giving it
    /// cause to complain, and then withhold the shares that only it can make up for.
    fn report(&mut self, coordinator: Place, now: Duration) {
        let Some(run) = self.following.get_mut(&coordinator).and_then(|following| following.run.as_mut()) else {
            return;
        };
        if now >= *run.reported.get_or_insert(now) + run.timeout && run.since.is_none() {
            run.reported = Some(now);
            run.attempt.report();
            self.follow_up(coordinator);
        }
    }

    /// Keeps one attempt's clock. Returns its next deadline.
    fn watch(&mut self, coordinator: Place, now: Duration, start: Duration) -> Option<Duration> {
        let is_awaited = coordinator != self.me && !self.coordinates_badly(coordinator);
        let (task, suspect_list) = (&self.task, &self.host.suspect_list);
        let following = self.following.get_mut(&coordinator)?;
        // Each leader of a repair can leave dozens of parts behind, and a dealer that has met a demand keeps 2t+1 copies of one.
        let is_overfull = self.host.scheduler.held(Use::Finished) > Use::Finished.share().ceiling;
        let is_large = |run: &mut Run<_>| !run.attempt.is_running() && run.attempt.kept_bytes() >= SMALL / 4;
        if is_overfull && self.program.sole_coordinator().is_some_and(|sole| sole != self.me) {
            following.run.take_if(is_large).inspect(|run| self.backlog.forget(&run.attempt.setting.id));
        }
        let run = following.run.as_mut()?;
        if run.since.is_none() && following.joined <= DEFERRED && is_awaited && !run.is_orphaned() {
            self.coordinating.hold_back(start + run.timeout * (STALL + 1));
        }
        let due = *run.since.get_or_insert(start) + run.timeout * (run.waited + 1);
        if run.waited >= STALL {
            // Liars can drag an attempt out for many timeouts, and then complain of a dealer that has let it go. They can
            // do so only for a bounded number, so each further attempt is kept twice as long. Then it goes, even if it is
            // still running: a coordinator that has given it up does not say so.
            // A fast job's first attempts would fill the memory meanwhile, and so would the repair sessions that liars lead.
            let is_one_of_many =
                (following.joined == 1 && self.program.is_chunk()) || self.program.sole_coordinator().is_some();
            let is_dear = is_one_of_many && self.host.scheduler.spare(Use::Finished) == 0;
            let end = if is_dear { now } else { due + run.timeout * STALL * (1 << following.joined.min(16)) };
            if let Some(run) = following.run.take_if(|_| now >= end) {
                self.backlog.forget(&run.attempt.setting.id);
            }
            return (now < end).then_some(end);
        } else if now < due {
            return Some(due);
        }
        // After a pause, each timeout still gets its full length.
        run.since = Some(now - run.timeout * (run.waited + 1));
        run.waited += 1;
        if run.waited == STALL - 1 && run.attempt.is_running() && !run.attempt.is_idle() {
            suspect_list.mark_coordinator(task.committee.members[coordinator].id, 2.0);
        }
        let next = now + run.timeout;
        if run.waited < STALL {
            if !self.forbearance.spares_witnesses(run) {
                run.attempt.grumble();
            }
        } else if run.attempt.is_passed_over() {
            run.attempt.dispute();
            // The crew have their results, and will not coordinate.
            self.coordinating.stop_holding_back();
            self.coordinating.take_turn();
        } else if coordinator == self.me {
            // Only a member's own attempts teach it whom to suspect: another coordinator can make anybody look slow.
            let is_barred =
                |place| task.member(place).is_some_and(|it| suspect_list.is_barred(&task.committee, &it.id));
            let slow = run.attempt.holding_up(is_barred);
            slow.into_iter()
                .filter_map(|place| task.member(place))
                .for_each(|member| _ = suspect_list.strike(member.id));
            run.attempt.halt(Halt::Spoilt);
        }
        self.follow_up(coordinator);
        Some(next)
    }

    fn send(&mut self, to: Place, message: Message) {
        if to == self.me {
            self.to_self.push_back(message);
        } else if let Some(member) = self.task.member(to) {
            self.events.push_back(Event::Send(member.id, Envelope { task: self.id, from: self.me, to, message }));
        }
    }
}

/// Timeouts grow by half their first length with each failure, so that any network is in the end slow enough for them.
fn patience(timeout: Duration, failures: u32) -> Duration {
    timeout * (2 + failures.min(126)) / 2
}
