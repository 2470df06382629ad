//! A deterministic simulator: real [`Worker`]s, real signatures and the real wire form, on a virtual clock and network.
//! All that happens is a function of one seed.

mod cast;
mod script;
mod weather;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::message::Envelope;
use ledgerline_committee::{Conduct, Event, Honest, Host, Place, Program, SuspectList, Verdict, Worker};
use ledgerline_sharing::{Digest, Prg, Seed};

pub use self::cast::Cast;
pub use self::script::{Script, Step, calmly};
pub use self::weather::Weather;

/// Every member's timeout.
pub const TIMEOUT: Duration = Duration::from_millis(400);

/// Sits between a member and the network. With the member's keys, it can say anything in its name.
pub trait Tap {
    /// Turns one message that the member would send into those that it does.
    fn outgoing(&mut self, envelope: Envelope) -> Vec<Envelope> {
        vec![envelope]
    }

    /// Sees a message for the member, and may send some in reply.
    fn incoming(&mut self, _envelope: &Envelope) -> Vec<Envelope> {
        Vec::new()
    }
}

/// What came of a simulation so far.
pub struct Record<O> {
    /// For each place, the names and outputs of the attempts that it finished.
    pub results: Vec<Vec<(Digest, O)>>,
    /// Each verdict that a place reported.
    pub verdicts: Vec<(Place, Verdict)>,
    /// The places that found the senders inconclusive, once for each time.
    pub inconclusive: Vec<Place>,
    /// The places that found inputs lacking, once for each time.
    pub lacking: Vec<Place>,
    /// The bytes of all messages between different places.
    pub bytes: u64,
    /// The number of those messages.
    pub messages: u64,
    /// A hash of who sent how much to whom, and when.
    pub trace: Digest,
}

enum Action {
    Deliver { from: Place, bytes: Bytes },
    Tick,
    Crash,
    Lose(Place),
    Start,
}

struct Node<P: Program> {
    worker: Option<Worker<P>>,
    conduct: Arc<dyn Conduct>,
    tap: Option<Box<dyn Tap>>,
    next_tick: Option<Duration>,
    salt: Option<u64>,
    suspect_list: Option<SuspectList>,
    delay: Duration,
}

type Watcher = Box<dyn FnMut(Duration, Place, &Envelope)>;

/// One task, run by all its places.
pub struct Sim<P: Program> {
    /// Who they are.
    pub cast: Cast,
    /// What the network does to them.
    pub weather: Weather,
    /// What has come of it.
    pub record: Record<P::Output>,
    program: Box<dyn Fn(Place) -> P>,
    nodes: Vec<Node<P>>,
    watcher: Option<Watcher>,
    coins: Prg,
    now: Duration,
    /// By time, then by the order of scheduling.
    agenda: BTreeMap<(Duration, u64), (Place, Action)>,
    scheduled: u64,
}

impl<P: Program> Sim<P> {
    /// Sets up a calm run in which everybody is honest and starts at time zero.
    pub fn new(cast: Cast, seed: &Seed, program: impl Fn(Place) -> P + 'static) -> Self {
        let places = cast.task.places();
        let node = |_| Node {
            worker: None,
            conduct: Arc::new(Honest),
            tap: None,
            next_tick: None,
            salt: None,
            suspect_list: None,
            delay: Duration::ZERO,
        };
        let record = Record {
            results: (0..places).map(|_| Vec::new()).collect(),
            verdicts: Vec::new(),
            inconclusive: Vec::new(),
            lacking: Vec::new(),
            bytes: 0,
            messages: 0,
            trace: Digest::default(),
        };
        let mut sim = Self {
            cast,
            weather: Weather::calm(),
            record,
            program: Box::new(program),
            nodes: (0..places).map(node).collect(),
            watcher: None,
            coins: Prg::new(&seed.derive(&"simulator")),
            now: Duration::ZERO,
            agenda: BTreeMap::new(),
            scheduled: 0,
        };
        (0..places).for_each(|place| sim.start_at(Duration::ZERO, place));
        sim
    }

    /// Sets how a place behaves from its next start.
    pub fn set_conduct(&mut self, place: Place, conduct: Arc<dyn Conduct>) {
        self.nodes[place].conduct = conduct;
    }

    /// Gives a place other coins from its next start, and leaves the schedule and everybody else's coins as they are.
    pub fn reseed(&mut self, place: Place, salt: u64) {
        self.nodes[place].salt = Some(salt);
    }

    /// Gives a place the opinions that it formed in earlier tasks, from its next start.
    pub fn set_suspect_list(&mut self, place: Place, suspect_list: SuspectList) {
        self.nodes[place].suspect_list = Some(suspect_list);
    }

    /// Has all that a place sends arrive so much later.
    pub fn set_delay(&mut self, place: Place, delay: Duration) {
        self.nodes[place].delay = delay;
    }

    /// Taps a place's links.
    pub fn set_tap(&mut self, place: Place, tap: impl Tap + 'static) {
        self.nodes[place].tap = Some(Box::new(tap));
    }

    /// Shows every message to `watcher` as it is sent.
    pub fn watch(&mut self, mut watcher: impl FnMut(Duration, &Envelope) + 'static) {
        self.watch_links(move |now, _, envelope| watcher(now, envelope));
    }

    /// The same, with its true sender, whatever name is on it.
    pub fn watch_links(&mut self, watcher: impl FnMut(Duration, Place, &Envelope) + 'static) {
        self.watcher = Some(Box::new(watcher));
    }

    /// Kills a place's process. It keeps its keys and inputs, and forgets everything else.
    pub fn crash_at(&mut self, at: Duration, place: Place) {
        self.schedule(at, place, Action::Crash);
    }

    /// Kills a place's process so that its links break, which the others notice after `lag`.
    pub fn kill_at(&mut self, at: Duration, lag: Duration, place: Place) {
        self.crash_at(at, place);
        self.give_up_at(at + lag, place);
    }

    /// Has the others take a place for lost, as when it has been silent for a while.
    pub fn give_up_at(&mut self, at: Duration, place: Place) {
        (0..self.nodes.len()).for_each(|other| self.schedule(at, other, Action::Lose(place)));
    }

    /// Starts a place's process, unless it is running.
    pub fn start_at(&mut self, at: Duration, place: Place) {
        self.schedule(at, place, Action::Start);
    }

    /// Has a place stay away until it is [started](Self::start_at).
    pub fn keep_away(&mut self, place: Place) {
        self.agenda.retain(|_, (whose, _)| *whose != place);
    }

    /// Delivers any bytes at all, as if `from` had sent them.
    pub fn inject(&mut self, at: Duration, from: Place, to: Place, bytes: Bytes) {
        self.schedule(at, to, Action::Deliver { from, bytes });
    }

    /// The virtual time.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// How many bytes that some places have sent are still on their way.
    pub fn in_flight(&self, senders: &[Place]) -> usize {
        let size = |(_, action): &(Place, Action)| match action {
            Action::Deliver { from, bytes } if senders.contains(from) => bytes.len(),
            _ => 0,
        };
        self.agenda.values().map(size).sum()
    }

    /// A place's worker, if it is running.
    pub fn worker(&self, place: Place) -> Option<&Worker<P>> {
        self.nodes[place].worker.as_ref()
    }

    /// The same, to be fed messages by hand.
    pub fn worker_mut(&mut self, place: Place) -> Option<&mut Worker<P>> {
        self.nodes[place].worker.as_mut()
    }

    /// Runs until each of `places` has a result, or for at most `limit`. Returns whether they all have.
    pub fn finish(&mut self, places: &[Place], limit: Duration) -> bool {
        self.run_until(limit, |record| places.iter().all(|&place| !record.results[place].is_empty()))
    }

    /// Lets time pass in which nothing happens.
    pub fn stand_still(&mut self, time: Duration) {
        self.now += time;
        self.nodes.iter_mut().flat_map(|node| &mut node.next_tick).for_each(|tick| *tick += time);
        let agenda = std::mem::take(&mut self.agenda).into_iter();
        self.agenda = agenda.map(|((at, order), action)| ((at + time, order), action)).collect();
    }

    /// Runs for a time.
    pub fn run_for(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// Runs until `enough` holds, or for at most `limit`. Returns whether it does.
    pub fn run_until(&mut self, limit: Duration, enough: impl Fn(&Record<P::Output>) -> bool) -> bool {
        let end = self.now + limit;
        while !enough(&self.record) {
            let Some(next) = self.agenda.first_entry().filter(|next| next.key().0 <= end) else {
                self.now = end;
                return false;
            };
            let ((at, _), (place, action)) = next.remove_entry();
            self.now = at;
            self.act(place, action);
        }
        true
    }

    fn act(&mut self, place: Place, action: Action) {
        let node = &mut self.nodes[place];
        match action {
            Action::Crash => (node.worker, node.next_tick) = (None, None),
            Action::Lose(lost) => {
                node.worker.iter_mut().for_each(|worker| worker.lose(&self.cast.keys[lost].signing.public()))
            }
            Action::Start if node.worker.is_none() => {
                let (keys, conduct) = (self.cast.keys[place].clone(), node.conduct.clone());
                let host = Host {
                    keys,
                    conduct,
                    suspect_list: node.suspect_list.clone().unwrap_or_default(),
                    room: Default::default(),
                    scheduler: Default::default(),
                    timeout: TIMEOUT,
                    longest: usize::MAX,
                };
                let seed = node.salt.iter().fold(self.coins.seed(), |seed, salt| seed.derive(salt));
                node.worker = Some(Worker::new(self.cast.task.clone(), place, (self.program)(place), host, &seed));
            }
            Action::Tick if node.next_tick == Some(self.now) => node.next_tick = None,
            Action::Start | Action::Tick => return,
            Action::Deliver { from, bytes } => {
                let (Some(worker), Some(envelope)) = (&mut node.worker, Envelope::decode(&bytes)) else { return };
                let replies = node.tap.as_mut().map(|tap| tap.incoming(&envelope)).unwrap_or_default();
                worker.receive(self.now, &self.cast.keys[from].signing.public(), envelope);
                replies.into_iter().for_each(|reply| self.post(place, reply));
            }
        }
        self.drain(place);
    }

    fn drain(&mut self, place: Place) {
        let node = &mut self.nodes[place];
        let Some(worker) = &mut node.worker else { return };
        let (next_tick, mut sends) = (worker.tick(self.now), Vec::new());
        while let Some(event) = worker.next_event() {
            match (event, &mut node.tap) {
                (Event::Send(_, envelope), Some(tap)) => sends.extend(tap.outgoing(envelope)),
                (Event::Send(_, envelope), None) => sends.push(envelope),
                (Event::Done { name, output, .. }, _) => self.record.results[place].push((name, output)),
                (Event::Verdict(verdict), _) => self.record.verdicts.push((place, *verdict)),
                (Event::Lacking, _) => self.record.lacking.push(place),
                (Event::Inconclusive, _) => self.record.inconclusive.push(place),
                (Event::Excused | Event::Replaced(_) | Event::TooLong(_), _) => {}
            }
        }
        // As on a node, only the latest deadline counts. An earlier one would hide any that the worker forgets to ask for.
        if node.next_tick.replace(next_tick) != Some(next_tick) {
            self.schedule(next_tick, place, Action::Tick);
        }
        sends.into_iter().for_each(|envelope| self.post(place, envelope));
    }

    fn post(&mut self, from: Place, envelope: Envelope) {
        let (to, bytes) = (envelope.to, envelope.encode());
        if to >= self.nodes.len() {
            return;
        }
        if let Some(watcher) = &mut self.watcher {
            watcher(self.now, from, &envelope);
        }
        self.record.bytes += bytes.len() as u64;
        self.record.messages += 1;
        self.record.trace = Digest::of("trace", &(self.record.trace, self.now.as_nanos(), from, to, bytes.len()));
        for delay in self.weather.delays(self.now, from, to, &mut self.coins) {
            self.inject(self.now + self.nodes[from].delay + delay, from, to, bytes.clone());
        }
    }

    fn schedule(&mut self, at: Duration, place: Place, action: Action) {
        self.scheduled += 1;
        self.agenda.insert((at, self.scheduled), (place, action));
    }
}
