//! Coordinating: calling the roll, choosing a plan, and trying again without whoever spoilt the last.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::doubts::Doubts;
use super::{Event, STALL, SuspectList, Worker, patience};
use crate::message::Message;
use crate::task::MOST_INPUTS;
use crate::{Class, Halt, Input, Place, Plan, Program, PublicKey, Ticket};

pub(super) struct Coordinating {
    state: State,
    pub serial: u32,
    /// Others may be coordinating until then.
    held_until: Option<Duration>,
    /// Those who have called the roll, or have been marked for failing to.
    pub has_had_turn: BTreeSet<Place>,
    /// When each last called.
    last_calls: BTreeMap<Place, Duration>,
    /// Those whose turn this member has taken. Each can pass it once.
    passers: BTreeSet<Place>,
    /// Those whose result this member has taken. Each other can give it one.
    stand_ins: BTreeSet<Place>,
    /// Those for whom it has given up a roll call since it last had a result.
    given_way: BTreeSet<Place>,
    /// The inputs that it last chose, if some who answered lacked them.
    partly_held: Option<Vec<Input>>,
    /// All who offered those.
    holders: Vec<Place>,
    doubts: Doubts,
}

enum State {
    Stopped,
    /// Waiting for those ahead in turn, or only for `pause` if the turn is already this member's.
    Waiting {
        pause: Option<Duration>,
        since: Option<Duration>,
    },
    Calling(RollCall),
    Running,
}

struct RollCall {
    began: Duration,
    /// When to call again.
    again: Duration,
    /// Since when enough have answered. Stragglers get a little longer, for whoever is left out gets no shares.
    quorate: Option<Duration>,
    /// When it holds its plan back for rivals.
    yielding: Option<Range<Duration>>,
    present: BTreeMap<Place, (Ticket, Vec<Input>)>,
}

impl Coordinating {
    pub fn new(may_coordinate: bool) -> Self {
        let (has_had_turn, passers, stand_ins, given_way, partly_held, doubts) = Default::default();
        let mut coordinating = Self {
            state: State::Stopped,
            serial: 0,
            held_until: None,
            has_had_turn,
            last_calls: BTreeMap::new(),
            passers,
            stand_ins,
            given_way,
            partly_held,
            holders: Vec::new(),
            doubts,
        };
        coordinating.restart(may_coordinate);
        coordinating
    }

    pub fn stop(&mut self) {
        self.state = State::Stopped;
    }

    pub fn is_stopped(&self) -> bool {
        matches!(self.state, State::Stopped)
    }

    /// Stops because of a result, but only once for each other coordinator. A liar could else meet every wish for
    /// another result with one that too few honest members hold.
    pub fn make_do(&mut self, coordinator: Place, is_own: bool) {
        if !self.is_stopped() && (self.stand_ins.insert(coordinator) || is_own) {
            self.stop();
        }
    }

    pub fn restart(&mut self, may_coordinate: bool) {
        if may_coordinate && self.is_stopped() {
            (self.state, self.held_until) = (State::Waiting { pause: None, since: None }, None);
            self.given_way.clear();
        }
    }

    pub fn hold_back(&mut self, until: Duration) {
        self.held_until = self.held_until.max(Some(until));
        if matches!(self.state, State::Waiting { .. } | State::Calling(_)) {
            self.state = State::Waiting { pause: None, since: None };
        }
    }

    /// Takes back a member's answer to the roll call.
    pub fn strike_off(&mut self, place: Place) {
        if let State::Calling(call) = &mut self.state {
            call.present.remove(&place);
        }
    }

    /// Multiplies what is left of its waits.
    pub fn stretch(&mut self, now: Duration, change: f64) {
        let stretch = |end: &mut Duration| *end = now.min(*end) + end.saturating_sub(now).mul_f64(change);
        self.held_until.iter_mut().for_each(stretch);
        match &mut self.state {
            State::Waiting { pause: Some(pause), .. } => *pause = pause.mul_f64(change),
            State::Calling(call) => stretch(&mut call.again),
            _ => {}
        }
    }

    pub fn stop_holding_back(&mut self) {
        self.held_until = None;
    }

    /// Coordinates at once, unless somebody else has begun to.
    pub fn take_turn(&mut self) {
        if self.is_free() {
            self.state = State::Waiting { pause: Some(Duration::ZERO), since: None };
        }
    }

    fn is_free(&self) -> bool {
        matches!(self.state, State::Waiting { .. }) && self.held_until.is_none()
    }
}

impl<P: Program> Worker<P> {
    /// The members that this one expects to coordinate, in turn.
    pub(super) fn turns(&self) -> Vec<Place> {
        if let Some(sole) = self.program.sole_coordinator() {
            return vec![sole];
        }
        let has_turn = |&seat: &Place| self.is_reliable(seat) && !self.is_barred(seat) && !self.coordinates_badly(seat);
        self.order().filter(has_turn).filter(|&seat| !self.is_slow(seat) && self.program.has_turn(seat)).collect()
    }

    /// Takes the turn that another has given up. A liar can give its own to everybody, so those ahead have a moment first.
    pub(super) fn take_passed_turn(&mut self, passer: Place) {
        if self.coordinating.is_free() && self.coordinating.passers.insert(passer) {
            let ahead = self.turns().into_iter().filter(|&seat| seat != passer).position(|seat| seat == self.me);
            let pause = self.host.timeout / 8 * ahead.unwrap_or(0) as u32;
            self.coordinating.state = State::Waiting { pause: Some(pause), since: None };
        }
    }

    /// Every seat, in an order that all members share. Each task starts at another.
    fn order(&self) -> impl Iterator<Item = Place> + use<P> {
        let n = self.task.committee.n();
        let first = self.first_in_rotation().unwrap_or(self.task.committee.first(&self.id));
        (first..first + n).map(move |seat| seat % n)
    }

    /// Where the crew of a task in a series begins: just after the last one's. Any three in a row then load all members alike.
    fn first_in_rotation(&self) -> Option<Place> {
        let (n, crew) = (self.task.committee.n(), self.task.committee.quorum());
        self.program.rotation().map(|number| number % n * crew % n)
    }

    /// Moves the coordinating on. Returns its next deadline.
    pub(super) fn coordinate(&mut self, now: Duration) -> Option<Duration> {
        let overdue = self.pass_over_shirker(now);
        let ahead = self.turns().into_iter().take_while(|&seat| seat != self.me).count() as u32;
        match &mut self.coordinating.state {
            State::Stopped | State::Running => None,
            State::Waiting { pause, since } => {
                let since = *since.get_or_insert(now);
                let in_turn = since.max(self.coordinating.held_until.unwrap_or(since)) + self.host.timeout * 2 * ahead;
                let due = pause.map_or(in_turn, |pause| since + pause);
                if now < due {
                    return Some(overdue.map_or(due, |overdue| overdue.min(due)));
                }
                let roll_call =
                    RollCall { began: now, again: now, quorate: None, yielding: None, present: BTreeMap::new() };
                self.coordinating.state = State::Calling(roll_call);
                self.call_roll(now)
            }
            State::Calling(_) => self.call_roll(now),
        }
    }

    /// Several members call the roll at once if they want a chunk done again, or if one passes over another as a laggard.
    /// All pause but the latest in the task's order, unless its result has been had before.
    pub(super) fn give_way(&mut self, caller: Place) {
        self.coordinating.last_calls.insert(caller, self.now);
        let is_eager = matches!(self.coordinating.state, State::Calling(_) | State::Waiting { pause: Some(_), .. });
        let outranks =
            || self.may_coordinate(caller) && !self.coordinates_badly(caller) && self.outranks(caller, self.me);
        if self.program.is_chunk() && is_eager && outranks() && self.coordinating.given_way.insert(caller) {
            self.coordinating.hold_back(self.now + self.host.timeout);
        }
    }

    /// Whether a caller should give way to this member, and has not shown that it has had its call. An answer could overtake
    /// that call, and let both go ahead.
    pub(super) fn awaits_giving_way(&self, caller: Place) -> bool {
        let is_unheard =
            matches!(&self.coordinating.state, State::Calling(call) if !call.present.contains_key(&caller));
        self.program.is_chunk() && is_unheard && self.outranks(self.me, caller)
    }

    /// Whether this member's plan should wait for a rival's, and notes until when.
    ///
    /// Tasks other than chunks can have several callers too: one more for each turn that goes by while a transfer waits for its totals.
    /// The answer that completes one's roll call completes them all. Their attempts would then spend each other's masks, and whoever
    /// abstained for that would be struck out of its crews.
    ///
    /// A caller that is ahead in turn is ready first, so it is given ample time. One that is behind may have passed this member over,
    /// and would then not hold back, so it has a moment. So has one that is yet to answer, which would else not learn of the plan.
    fn yields_to_rivals(&mut self) -> bool {
        let (Coordinating { state, last_calls, stand_ins, .. }, timeout) = (&self.coordinating, self.host.timeout);
        let State::Calling(call) = state else { return false };
        let is_calling = |&(place, &at): &(&Place, &Duration)| {
            let has_ticket = self.following.get(place).is_some_and(|it| it.tickets.serials().next().is_some());
            *place != self.me && has_ticket && self.now <= at + timeout * (STALL + 1)
        };
        let (mut ahead, mut wait) = (0, Duration::ZERO);
        for (&caller, _) in last_calls.iter().filter(is_calling) {
            let (is_behind, is_good) = (self.outranks(caller, self.me), !self.coordinates_badly(caller));
            if is_good && !is_behind && self.is_reliable(caller) && !stand_ins.contains(&caller) {
                ahead += 1;
                wait = timeout / 4 * (3 + ahead);
            } else if (is_good && is_behind) || !call.present.contains_key(&caller) {
                wait = wait.max(timeout / 8);
            }
        }
        // A driver waits for a batch, and choosing its uploads again would count as another try.
        let applies = !wait.is_zero() && self.program.class() != Class::Intake && !self.program.is_chunk();
        let State::Calling(call) = &mut self.coordinating.state else { return false };
        let since = call.yielding.as_ref().map_or(self.now, |wait| wait.start);
        applies && call.yielding.insert(since..since + wait).contains(&self.now)
    }

    fn outranks(&self, one: Place, other: Place) -> bool {
        let rank = |place| (!self.coordinating.stand_ins.contains(&place), self.order().position(|seat| seat == place));
        rank(one) > rank(other)
    }

    /// Counts it against the first in turn if it lets that go by without a call. Returns when that will be so.
    fn pass_over_shirker(&mut self, now: Duration) -> Option<Duration> {
        let first = *self
            .turns()
            .first()
            .filter(|&&first| first != self.me && !self.coordinating.has_had_turn.contains(&first))?;
        let is_untried = self.following.values().all(|following| following.joined == 0);
        let State::Waiting { pause: None, since } = self.coordinating.state else { return None };
        let due = is_untried.then_some(since.unwrap_or(now) + self.host.timeout * 2)?;
        if now < due {
            return Some(due);
        }
        self.coordinating.has_had_turn.insert(first);
        self.host.suspect_list.mark_coordinator(self.node(first), 3.0);
        self.coordinates_badly(first).then(|| {
            // The next one's turn begins only now.
            self.coordinating.state = State::Waiting { pause: None, since: Some(now) };
            now + self.host.timeout * 2
        })
    }

    fn call_roll(&mut self, now: Duration) -> Option<Duration> {
        let (timeout, quorate) = (patience(self.host.timeout, self.coordinating.serial), self.answered().is_some());
        let State::Calling(RollCall { present, .. }) = &self.coordinating.state else { return None };
        let unheard: Vec<_> = (0..self.task.places()).filter(|place| !present.contains_key(place)).collect();
        let wait = self.grace(&unheard, self.awaits_crew(present), timeout).max(self.wait_for_crew(present, &unheard));
        let wait = unheard.iter().map(|&place| self.program.wait_for(place)).fold(wait, Duration::max);
        let State::Calling(call) = &mut self.coordinating.state else { return None };
        let quorate = quorate.then(|| *call.quorate.get_or_insert(now));
        let recall = now >= call.again;
        if recall {
            call.again = now + (now - call.began).clamp(timeout, timeout * 4);
        }
        let closes = quorate.map(|since| since + wait);
        let next = closes.filter(|&closes| now < closes).map_or(call.again, |closes| closes.min(call.again));
        let overdue = quorate.is_some_and(|since| now >= since + timeout / 2);
        if recall && quorate.is_none() && now >= call.began + timeout * STALL {
            self.count_senders(|_, sender| !unheard.contains(&sender));
        }
        if closes.is_some_and(|closes| now >= closes) && self.send_plan(&unheard, overdue && recall) {
            // If it has passed its turn, nothing else may wake it.
            return self.coordinate(now);
        }
        if recall {
            // Those who have answered are called too, since what they hold may have changed.
            let serial = self.coordinating.serial;
            (0..self.task.places()).for_each(|place| self.send(place, Message::Call { serial }));
        }
        let State::Calling(call) = &self.coordinating.state else { return None };
        Some(call.yielding.as_ref().filter(|wait| now < wait.end).map_or(next, |wait| wait.end.min(next)))
    }

    pub(super) fn count_present(&mut self, from: Place, serial: u32, ticket: Ticket, holdings: Vec<Input>) {
        if let State::Calling(RollCall { present, .. }) = &mut self.coordinating.state
            && serial == self.coordinating.serial
            && holdings.len() <= MOST_INPUTS
        {
            present.insert(from, (ticket, holdings));
        }
    }

    /// Those who have answered, most trusted first, if they are enough: who should hold the inputs, and the others.
    fn answered(&self) -> Option<(Vec<Place>, Vec<Place>)> {
        let State::Calling(RollCall { present, .. }) = &self.coordinating.state else { return None };
        let (task, mut order) = (&self.task, Vec::from_iter(present.keys().copied()));
        // A sole coordinator that came first would be a king in every attempt, and its link would set the pace of them all.
        let first = Some(self.me).filter(|_| self.program.sole_coordinator().is_none());
        order.sort_by_cached_key(|&place| (Some(place) != first, self.distrust(place), self.rotated(place)));
        let is_source = |place: &Place| task.computes(*place) == task.senders.is_none();
        let (sources, receivers): (Vec<_>, Vec<_>) = order.into_iter().partition(is_source);
        let enough = present.contains_key(&self.me)
            && sources.len() >= self.program.fewest_holders(task.source())
            && (task.senders.is_none() || receivers.len() >= task.committee.quorum());
        enough.then_some((sources, receivers))
    }

    /// Starts an attempt with those present, if they suffice. If only inputs are lacking, and `overdue`, says so.
    fn send_plan(&mut self, unheard: &[Place], overdue: bool) -> bool {
        let Some((sources, mut roll)) = self.answered() else { return false };
        let State::Calling(RollCall { present, .. }) = &self.coordinating.state else { return false };
        let (task, places) = (&self.task, self.task.places());
        let fewest = self.program.fewest_holders(task.source());
        let offers: Vec<&[Input]> = sources.iter().map(|place| &present[place].1[..]).collect();
        let for_crew = self.choose_for_crew(&sources, &offers);
        let is_crew_only = for_crew.is_some();
        let inputs = for_crew.or_else(|| self.coordinating.doubts.choose(&*self.program, &offers, fewest));
        let holds = |place: &Place| {
            let held = BTreeSet::from_iter(&present[place].1);
            inputs.as_ref().is_some_and(|inputs| inputs.iter().all(|input| held.contains(input)))
        };
        let mut holders: Vec<_> = sources.iter().copied().filter(holds).collect();
        let some_lacked = holders.len() < sources.len();
        let Some(inputs) = inputs.filter(|_| holders.len() >= fewest) else {
            self.events.extend(overdue.then_some(Event::Lacking));
            return false;
        };
        self.coordinating.holders.clone_from(&holders);
        if task.senders.is_some() {
            // Every sender in a plan is waited for, so the suspected come in only to make up the number.
            holders.sort_by_cached_key(|&place| !self.is_wanted(place));
            let wanted = holders.iter().filter(|&&place| self.is_wanted(place)).count();
            holders.truncate(if self.program.is_thrifty() { fewest } else { wanted.max(fewest) });
        }
        roll.extend(&holders);
        roll.extend(sources.iter().filter(|place| is_crew_only && !holders.contains(place)));
        self.coordinating.partly_held = some_lacked.then(|| inputs.clone());
        if !roll.contains(&self.me) {
            self.doubt_inputs();
            self.coordinating.state =
                State::Waiting { pause: Some(self.host.timeout * 2 * places as u32), since: None };
            self.send(roll[0], Message::YourTurn);
            return true;
        }

        let roll = roll.into_iter().map(|place| (place, present[&place].0)).collect();
        if self.yields_to_rivals() {
            self.coordinating.partly_held = None;
            return false;
        }
        let mut plan = Plan { coordinator: self.me, serial: self.coordinating.serial, roll, inputs };
        if is_crew_only {
            plan.keep_to_crew();
        }
        for &place in unheard {
            if self.is_reliable(place) {
                self.host.suspect_list.mark(self.node(place), 0.5);
            }
            self.host.suspect_list.miss(self.node(place));
        }
        self.coordinating.serial = self.coordinating.serial.saturating_add(1);
        self.coordinating.state = State::Running;
        plan.everybody().for_each(|place| self.send(place, Message::Plan(plan.clone())));
        true
    }

    /// The last choice of inputs has come to nothing. If some lacked them, that may be why.
    pub(super) fn doubt_inputs(&mut self) {
        if let Some(inputs) = self.coordinating.partly_held.take() {
            self.coordinating.doubts.raise(&inputs);
            // Nobody can make a repair's inputs again.
            self.events.extend(self.program.sole_coordinator().is_none().then_some(Event::Lacking));
        }
    }

    /// Whether enough who are no laggards offered the inputs of its last plan.
    pub(super) fn has_spare_senders(&self) -> bool {
        let prompt = self.coordinating.holders.iter().filter(|&&sender| !self.is_laggard(sender));
        prompt.count() >= self.program.fewest_holders(self.task.source())
    }

    /// Tells the leader of a transfer if under 2t+1 senders are of use. A rescue can do without the others.
    fn count_senders(&mut self, is_of_use: impl Fn(&Self, Place) -> bool) {
        let (needed, senders) = (self.task.source().quorum(), self.task.committee.n()..self.task.places());
        let is_transfer = self.task.senders.is_some() && self.program.fewest_holders(self.task.source()) == needed;
        let are_few = senders.filter(|&sender| is_of_use(self, sender)).count() < needed;
        self.events
            .extend((is_transfer && self.program.sole_coordinator().is_some() && are_few).then_some(Event::Lacking));
    }

    pub(super) fn own_attempt_failed(&mut self, why: Halt) {
        let State::Running = self.coordinating.state else { return };
        self.doubt_inputs();
        if why == Halt::Inconclusive {
            // The honest senders that were needed may be among the suspected.
            (self.task.committee.n()..self.task.places())
                .for_each(|sender| self.host.suspect_list.forgive(&self.node(sender)));
            self.events.push_back(Event::Inconclusive);
        }
        self.count_senders(|worker, sender| {
            // One that has only now turned out to be very slow comes last in the second plan, and has next to nothing to send.
            let is_there = worker.is_slow(sender) || worker.host.suspect_list.is_expected(&worker.node(sender));
            let may_do = worker.coordinating.serial == 1 || !worker.consult(sender, SuspectList::is_very_slow);
            let is_only_late = is_there && may_do && worker.is_innocent(sender);
            worker.coordinating.holders.contains(&sender) && (worker.is_wanted(sender) || is_only_late)
        });
        // Once every liar has spoilt an attempt, the crew has one only for want of others, and hurrying will not help.
        let excused = if why == Halt::Spoilt { self.allowance() } else { 0 };
        let pause = self.host.timeout * self.coordinating.serial.saturating_sub(excused).min(64);
        self.coordinating.state = State::Waiting { pause: Some(pause), since: None };
    }

    /// Orders equals. It differs by task, which spreads the dealing over all the members and senders.
    fn rotated(&self, place: Place) -> usize {
        let (seat, n) = match self.task.sender_seat(place) {
            Some(seat) => (seat, self.task.source().n()),
            None => (place, self.task.committee.n()),
        };
        let shift = self.first_in_rotation().map(|first| n - first % n);
        (seat + shift.unwrap_or(usize::from(u16::from_le_bytes([self.id.0[2], self.id.0[3]])))) % n
    }

    pub(super) fn node(&self, place: Place) -> PublicKey {
        self.task.member(place).expect("the place is in the task").id
    }
}
