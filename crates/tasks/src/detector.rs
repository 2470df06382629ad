//! The node's one failure detector: when each peer was heard, how long it takes to answer, and how fast it can send.
//!
//! An attempt cannot tell a silent member from one that computes for long. But a node that is computing still answers a probe
//! at once, and probes overtake all other traffic. As in SWIM (Das, Gupta and Motivala, 2002), an idle node probes one fellow
//! at a time. When one is missed it probes all the others, so a lost quorum shows within a few seconds. While a job runs, it
//! probes whoever has been silent for a moment. Like the suspect list, this decides whom to wait for, never what is true.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::join_all;
use ledgerline_client::is_current;
use ledgerline_committee::{Class, Committee, PublicKey, SuspectList};
use ledgerline_ledger::{Custody, Seats, State};
use ledgerline_messages::wire;
use ledgerline_messages::wire::Probe;
use ledgerline_node_core::{Node, NodeError};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use crate::lock;
use crate::timekeeper::Timekeeper;
use crate::timing::{Lags, Scope};

/// Time is counted in these, so that a pause of this node's own counts for little.
const TICK: Duration = Duration::from_millis(100);
/// For how many a fellow may be silent during a job. The committees above and below have many more, and matter less often.
const FELLOWS: u32 = 4;
const NEIGHBOURS: u32 = 40;
/// An answer may take thrice as long as of late, and at least so many: during a job, and otherwise.
const PATIENCE_IN_A_JOB: u32 = 8;
const PATIENCE: u32 = 20;
/// After so many a probe is sent anew.
const EXPIRY: u32 = 640;
/// A node may be out of step with the log for a grace period, and at least this long.
const LEAST_DRIFT: Duration = Duration::from_secs(30);

/// Gives those to whom a node sends totals in running jobs, and if the flag is set, those that send to it.
pub type Neighbours = fn(&State, PublicKey, bool) -> Vec<PublicKey>;

/// What a node knows of its peers' silences.
pub struct Detector {
    /// What each says of its own slowness.
    pub timekeeper: Timekeeper,
    node: Arc<Node>,
    suspect_list: SuspectList,
    lags: Arc<Lags>,
    peers: Mutex<BTreeMap<PublicKey, Record>>,
    /// Those whose probes are overdue, and how long each has been silent, until the workers have been told.
    suspects: Mutex<BTreeMap<PublicKey, Duration>>,
    changed: Notify,
}

/// What is known of a node that has been probed.
#[derive(Default)]
struct Record {
    /// When any bytes last came from it.
    heard: Option<Instant>,
    /// How long its answers have taken of late.
    round_trip: Duration,
    /// Since when it has failed every probe.
    missed: Option<Instant>,
    /// When it last failed one.
    last_missed: Option<Instant>,
    /// When its link last broke.
    last_lost: Option<Instant>,
    /// The first and the last of its latest answers that all said it had no current state, while this node had.
    adrift: Option<(Instant, Instant)>,
    /// It closes when the probe that is under way ends.
    probe: Option<watch::Receiver<()>>,
}

impl Detector {
    pub(crate) fn new(node: Arc<Node>, suspect_list: SuspectList, lags: Arc<Lags>) -> Arc<Self> {
        let (peers, suspects, changed) = Default::default();
        let timekeeper = Timekeeper::new(node.clone(), suspect_list.clone());
        Arc::new(Self { timekeeper, node, suspect_list, lags, peers, suspects, changed })
    }

    /// Notes that bytes have come from a node.
    pub fn hear(&self, id: &PublicKey) {
        lock(&self.peers).entry(*id).and_modify(|record| record.heard = Some(Instant::now()));
    }

    /// Learns that a link has broken, and finds out whether its peer is gone.
    pub fn lose(self: &Arc<Self>, id: PublicKey) {
        lock(&self.peers).entry(id).and_modify(|record| record.last_lost = Some(Instant::now()));
        self.check(id);
    }

    /// Finds out whether those of some seats are gone from whom nothing has just come.
    pub fn watch(self: &Arc<Self>, committee: &Committee, seats: Seats) {
        let ids = seats.iter().map(|seat| committee.members[seat].id);
        ids.filter(|id| self.is_quiet(id)).for_each(|id| drop(self.probe(id)));
    }

    fn check(self: &Arc<Self>, id: PublicKey) {
        if self.has_answered(&id) {
            self.probe(id);
        }
    }

    /// Probes a committee, and returns the seats that answer. One that was missed before is not waited for, but its answer counts
    /// for next time.
    pub async fn of(self: &Arc<Self>, committee: &Committee) -> Seats {
        let (began, ids) = (Instant::now(), committee.members.iter().map(|member| member.id));
        let probes = ids.map(|id| (id, self.probe(id))).filter(|(id, _)| self.missed(id).is_none());
        let ended = join_all(probes.map(|(_, mut probe)| async move { probe.changed().await }));
        let timing = self.lags.timing(Scope::Committees(vec![committee.clone()]), Class::Repair, TICK * PATIENCE);
        timing.timeout(TICK * PATIENCE, ended).await;
        let was_heard = |id| lock(&self.peers).get(id).is_some_and(|record| record.heard >= Some(began));
        let answers = |id| was_heard(id) && self.missed(id).is_none();
        (0..committee.n()).filter(|&seat| answers(&committee.members[seat].id)).collect()
    }

    /// The seats that have been missed, and not heard of since.
    pub fn silent(&self, committee: &Committee) -> Seats {
        (0..committee.n()).filter(|&seat| self.missed(&committee.members[seat].id).is_some()).collect()
    }

    /// The seats that have been missed at any time since one, or whose links have broken.
    pub fn missed_since(&self, committee: &Committee, since: Instant) -> Seats {
        self.seats_where(committee, |record| record.last_missed.max(record.last_lost) >= Some(since))
    }

    /// Only the latter. They may have restarted.
    pub fn lost_since(&self, committee: &Committee, since: Instant) -> Seats {
        self.seats_where(committee, |record| record.last_lost >= Some(since))
    }

    fn seats_where(&self, committee: &Committee, test: impl Fn(&Record) -> bool) -> Seats {
        let peers = lock(&self.peers);
        (0..committee.n()).filter(|&seat| peers.get(&committee.members[seat].id).is_some_and(&test)).collect()
    }

    /// For how long a node has been silent, unless its links have since turned out to be that slow.
    pub fn silence(&self, id: &PublicKey) -> Duration {
        let silence = self.missed(id).map(|since| since.elapsed());
        silence.filter(|&silence| self.is_overdue(id, silence + TICK * PATIENCE)).unwrap_or_default()
    }

    /// The seats that answer probes, but have long been unable to do more, as with a fast clock.
    pub fn adrift(&self, committee: &Committee) -> Seats {
        let patience = LEAST_DRIFT.max(Duration::from_millis(self.node.network().parameters().grace_ms));
        let spell = |seat: usize| lock(&self.peers).get(&committee.members[seat].id)?.adrift;
        (0..committee.n()).filter(|&seat| spell(seat).is_some_and(|(first, last)| last - first >= patience)).collect()
    }

    /// Waits until some member of a committee is silent or adrift.
    pub async fn until_amiss(&self, committee: &Committee) {
        self.until(|| self.silent(committee).iter().chain(self.adrift(committee).iter()).next()).await;
    }

    /// Waits for a node whose link stands but whose answer is overdue, and says for how long it has been silent. It is named again
    /// now and then, since a last message may have been on its way.
    pub(crate) async fn next_suspect(&self) -> (PublicKey, Duration) {
        self.until(|| lock(&self.suspects).pop_first()).await
    }

    async fn until<T>(&self, find: impl Fn() -> Option<T>) -> T {
        loop {
            let changed = self.changed.notified();
            if let Some(found) = find() {
                return found;
            }
            changed.await;
        }
    }

    /// Probes, for ever.
    pub async fn run(self: Arc<Self>, neighbours: Neighbours) -> Result<(), NodeError> {
        tokio::select! {
            never = self.probe_by_turns() => never,
            never = self.probe_during_jobs(neighbours) => never,
            never = self.timekeeper.run(|| self.fellows(&self.node.replica().current().state), || self.last_heard_in_job()) => never,
        }
    }

    /// When bytes last came from any fellow, if a job is under way. They then come all the time.
    fn last_heard_in_job(&self) -> Option<Instant> {
        let state = &self.node.replica().current().state;
        self.has_job(state).then(|| self.fellows(state).iter().filter_map(|id| self.heard(id)).max())?
    }

    /// Comes round to each fellow four times in a grace period.
    async fn probe_by_turns(self: &Arc<Self>) -> ! {
        let period = Duration::from_millis(self.node.network().parameters().grace_ms / 4);
        loop {
            let fellows =
                self.node.replica().until(|now| Some(self.fellows(&now.state)).filter(|it| !it.is_empty())).await;
            let after_me = fellows.range(self.node.id()..).chain(fellows.range(..self.node.id()));
            for &id in after_me {
                sleep(period / fellows.len() as u32).await;
                self.probe(id);
            }
        }
    }

    /// Any bytes are as good as an answer here, or probes would be most of a job's packets. The first probes also open the links
    /// on which the totals will go up.
    async fn probe_during_jobs(self: &Arc<Self>, neighbours: Neighbours) -> ! {
        let replica = self.node.replica();
        loop {
            replica.until(|current| self.has_job(&current.state).then_some(())).await;
            for tick in (0..).step_by(FELLOWS as usize).take_while(|_| self.has_job(&replica.current().state)) {
                let mut due = self.fellows(&replica.current().state);
                if u32::is_multiple_of(tick, NEIGHBOURS) {
                    due.extend(neighbours(&replica.current().state, self.node.id(), tick > 0));
                }
                due.into_iter().filter(|id| tick == 0 || self.is_quiet(id)).for_each(|id| drop(self.probe(id)));
                sleep(TICK * FELLOWS).await;
            }
        }
    }

    fn has_job(&self, state: &State) -> bool {
        state.jobs().under_way().next().is_some() && state.seats_of(self.node.id()).next().is_some()
    }

    pub(crate) fn fellows(&self, state: &State) -> BTreeSet<PublicKey> {
        let members = state.custodies_of(self.node.id()).flat_map(|(_, custody, _)| &custody.committee.members);
        members.map(|member| member.id).filter(|id| *id != self.node.id()).collect()
    }

    fn heard(&self, id: &PublicKey) -> Option<Instant> {
        lock(&self.peers).get(id)?.heard
    }

    /// A slow node is probed less often, or probes would fill a narrow line.
    fn is_quiet(&self, id: &PublicKey) -> bool {
        let is_spared = self.is_spared(id);
        let period = |record: &Record| FELLOWS * if is_spared { TICK } else { TICK.max(record.round_trip) };
        let is_recent = |record: &Record| record.heard.is_some_and(|heard| heard.elapsed() < period(record));
        !lock(&self.peers).get(id).is_some_and(is_recent)
    }

    /// Whether a node's late answers come of pauses that are not to be waited out, and so earn it no patience in a job.
    fn is_spared(&self, id: &PublicKey) -> bool {
        let current = self.node.replica().current();
        let is_spared = |(_, custody, _): (_, &Custody, _)| self.suspect_list.is_better_spared(&custody.committee, id);
        self.suspect_list.slowness(id).paused > 0 && current.state.custodies_of(*id).any(is_spared)
    }

    fn has_answered(&self, id: &PublicKey) -> bool {
        lock(&self.peers).get(id).is_some_and(|record| record.missed.is_none())
    }

    fn missed(&self, id: &PublicKey) -> Option<Instant> {
        lock(&self.peers).get(id)?.missed.filter(|_| !self.suspect_list.is_expected(id))
    }

    /// Begins a probe, unless one is under way.
    fn probe(self: &Arc<Self>, id: PublicKey) -> watch::Receiver<()> {
        let begin = || {
            let (detector, (under_way, probe)) = (self.clone(), watch::channel(()));
            tokio::spawn(async move {
                if detector.await_answer(id).await.is_none() {
                    detector.look_around(id);
                    detector.give_up(id, true);
                }
                lock(&detector.peers).entry(id).or_default().probe = None;
                drop(under_way);
            });
            probe
        };
        lock(&self.peers).entry(id).or_default().probe.get_or_insert_with(begin).clone()
    }

    async fn await_answer(self: &Arc<Self>, id: PublicKey) -> Option<()> {
        let (follower, began) = (self.node.follower(), Instant::now());
        let mut call = pin!(wire::call(follower.endpoint(), follower.peer(&id)?, Probe, TICK * EXPIRY));
        let (mut heard, mut silence, mut overdue) = (self.heard(&id), Duration::ZERO, 0u32);
        let mut was_given_up = false;
        let health = loop {
            if let Ok(answer) = timeout(TICK, &mut call).await {
                break answer.ok()?;
            }
            let before = std::mem::replace(&mut heard, self.heard(&id));
            silence = if heard == before { silence + TICK } else { Duration::ZERO };
            let is_overdue = self.is_overdue(&id, silence);
            let is_spared = silence >= TICK * PATIENCE_IN_A_JOB && self.is_spared(&id);
            overdue = if is_overdue || is_spared { overdue + 1 } else { 0 };
            if overdue == 1 {
                self.look_around(id);
            }
            let is_missed = is_overdue && silence >= TICK * PATIENCE;
            if overdue % FELLOWS == 1 && (is_missed || self.has_job(&self.node.replica().current().state)) {
                lock(&self.suspects).insert(id, silence);
                self.give_up(id, is_missed);
                was_given_up = true;
            }
        };
        self.suspect_list.note_rate(id, health.rate);
        lock(&self.suspects).remove(&id);
        let is_adrift = health.is_adrift && is_current(&self.node.replica().current());
        let mut peers = lock(&self.peers);
        let record = peers.entry(id).or_default();
        record.adrift = is_adrift.then(|| (record.adrift.map_or(began, |(first, _)| first), began));
        if is_adrift {
            self.changed.notify_waiters();
        }
        // One long pause makes no node slow.
        record.round_trip = began.elapsed().clamp(record.round_trip / 2, 2 * record.round_trip + TICK * PATIENCE);
        // One that is absent for any other reason may well answer probes, and still not be worth waiting for.
        if record.missed.take().is_some() || was_given_up {
            tracing::info!(node = ?id, took = ?began.elapsed(), "a node that was given up on has answered");
            self.suspect_list.hear(&id);
        }
        Some(())
    }

    /// A node that is slow by itself is not given up on again and again. And while a third of the fellows are, neither is any other.
    fn is_overdue(&self, id: &PublicKey, silence: Duration) -> bool {
        let current = self.node.replica().current();
        if silence < TICK * PATIENCE_IN_A_JOB {
            return false;
        }
        // A false suspicion costs a job or a rescue some of its timeouts, so the longer those are, the surer it must be.
        let (lags, peers) = ([Class::Rescue, Class::Job].map(|class| self.lags.all(class)), lock(&self.peers));
        let time = |id: &PublicKey| {
            peers
                .get(id)
                .map(|record| record.round_trip)
                .max(lags.iter().filter_map(|lags| lags.get(id).copied()).max())
        };
        let mut times = Vec::from_iter(self.fellows(&current.state).iter().map(time));
        times.sort();
        let usual = times.iter().nth_back(times.len() / 3).copied().flatten();
        silence >= 3 * usual.max(time(id)).unwrap_or_default()
    }

    /// Probes all the fellows when one newly fails to answer.
    fn look_around(self: &Arc<Self>, id: PublicKey) {
        let fellows = self.fellows(&self.node.replica().current().state);
        if self.has_answered(&id) && fellows.contains(&id) {
            fellows.into_iter().filter(|fellow| self.is_quiet(fellow)).for_each(|fellow| self.check(fellow));
        }
    }

    fn give_up(&self, id: PublicKey, is_missed: bool) {
        self.suspect_list.miss(id);
        if is_missed {
            let mut peers = lock(&self.peers);
            let record = peers.entry(id).or_default();
            record.last_missed = Some(Instant::now());
            record.missed = record.missed.or(record.last_missed);
        }
        self.changed.notify_waiters();
    }
}
