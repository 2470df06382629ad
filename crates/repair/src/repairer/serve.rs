//! A member's part in the repair sessions of others, and in its own: sending, receiving, staging and signing.

use std::collections::HashMap;
use std::mem::take;
use std::sync::{Arc, Mutex, Weak};

use ledgerline_committee::budget::Use;
use ledgerline_committee::{Class, Committee, Place, PublicKey, Signature, Task};
use ledgerline_ledger::{History, Load, Ranges, Snapshot, Span, Statement};
use ledgerline_messages::repair_sessions::{Adopt, Content, Countersign, Join, RepairSession, Track};
use ledgerline_seat::{Bid, Metadata, Saved, Shape};
use ledgerline_sharing::{Digest, Fp, Shares};
use ledgerline_tasks::Running;
use ledgerline_tasks::spill::Stowed;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::Repairer;
use super::jigsaw::Jigsaw;
use super::parts::Parts;
use super::payload::{Carry, PART, Payload, load};
use super::rate_limit::RateLimit;
use super::receive_slot::{Arrival, Fetched, ReceiveSlot, Receiving};
use super::unpacking::{NewKey, Reseal};
use crate::dock::Dock;
use crate::{ABANDONED, READYING, blocking, custody_of, lock};

/// How often the seat looks for staged loads that are as old as that.
const EXPIRY_PERIOD_MS: u64 = 30_000;
/// The bytes of papers for each row: its tag, and its part of the rest of a small upload's.
const PAPERS_A_ROW: usize = 32;

/// The repair sessions that a member is in: at most one in each lane of each leader, as a sender and as a receiver.
pub struct Serving {
    /// By the receivers' tenure, the leader's seat and the lane.
    sending: Mutex<HashMap<(u64, Place, u8), Arc<Lane>>>,
    /// By the receivers' tenure, the leader's seat, and whether this member sends.
    limits: Mutex<HashMap<(u64, Place, bool), RateLimit>>,
    /// By the leader's seat.
    desks: Vec<Desk>,
    /// Of the repair sessions that it receives, by their batches. Leaders who call for the same ones have them fetched once.
    papers: Mutex<Vec<(Ranges, Weak<Fetched>)>>,
}

/// It stays locked while a part is read, so a leader has one such read under way however often it asks.
type Lane = tokio::sync::Mutex<Option<Sending>>;

struct Sending {
    repair_session: RepairSession,
    workers: [Option<Running<Stowed<Shares>>>; RepairSession::PARTS],
    joined: Instant,
}

/// What a receiver keeps for one leader.
#[derive(Default)]
struct Desk {
    receive_slots: [ReceiveSlot; RepairSession::LANES],
    /// Its receivers wake when a pledge ends.
    dock: watch::Sender<Dock>,
}

impl Serving {
    pub(crate) fn new(committee: &Committee) -> Self {
        let desks = committee.members.iter().map(|_| Desk::default()).collect();
        Self { sending: Mutex::default(), limits: Mutex::default(), desks, papers: Mutex::default() }
    }

    pub(crate) fn receive_slot(&self, leader: Place, repair_session: &RepairSession) -> Option<&ReceiveSlot> {
        self.desks.get(leader)?.receive_slots.get(usize::from(repair_session.lane))
    }

    /// The batches that this member has signed for at a leader's request, and that may still reach the log. That leader cannot carry them again.
    pub(crate) fn pledged(&self, leader: Place) -> Ranges {
        self.desks[leader].dock.borrow().pledged()
    }

    /// Waits until none of some batches is.
    pub(crate) async fn await_dock(&self, leader: Place, batches: &Ranges) {
        _ = self.desks[leader].dock.subscribe().wait_for(|dock| !dock.pledged().meets(batches)).await;
    }

    fn papers(&self, batches: &Ranges) -> Arc<Fetched> {
        let mut all = lock(&self.papers);
        all.retain(|(_, papers)| papers.strong_count() > 0);
        all.iter().find(|known| known.0 == *batches).and_then(|known| known.1.upgrade()).unwrap_or_else(|| {
            let papers = Arc::default();
            all.push((batches.clone(), Arc::downgrade(&papers)));
            papers
        })
    }

    /// Whether this member has its place in any repair session as a receiver.
    pub(crate) fn is_receiving(&self) -> bool {
        self.desks
            .iter()
            .flat_map(|desk| &desk.receive_slots)
            .any(|receive_slot| receive_slot.arrival.try_lock().map_or(true, |it| it.is_some()))
    }
}

impl Desk {
    /// Changes the dock, and wakes nobody.
    fn with_dock<T>(&self, change: impl FnOnce(&mut Dock) -> Option<T>) -> Option<T> {
        let mut outcome = None;
        self.dock.send_if_modified(|dock| {
            outcome = change(dock);
            false
        });
        outcome
    }
}

/// A repair session's committees, receivers first, while the log can still take its result.
fn committees<'a>(repair_session: &RepairSession, current: &'a Snapshot) -> Option<(&'a Committee, &'a Committee)> {
    let partition =
        current.state.partition(repair_session.partition).ok().filter(|it| it.receives(repair_session.to))?;
    Some((&partition.custody(repair_session.to)?.committee, &partition.custody(repair_session.from)?.committee))
}

/// How many of a repair session's receivers serve, and hold its batches already.
fn holders(repair_session: &RepairSession, current: &Snapshot) -> Option<usize> {
    let custody = current.state.partition(repair_session.partition).ok()?.custody(repair_session.to)?;
    Some(
        custody
            .holders_of_all(&repair_session.batches)
            .among(current.state.roster().serving(&custody.committee))
            .count(),
    )
}

impl Repairer {
    /// Takes this member's place in one part. Shares go only to a committee that a fresh state says should have them.
    pub(crate) async fn join(&self, leader: PublicKey, Join { repair_session, part, sending }: Join) -> Option<()> {
        let reached = |current: &Arc<Snapshot>| {
            let partition = current.state.partition(repair_session.partition).ok()?;
            let is_abreast =
                partition.custody(repair_session.to)?.reshared_like(&repair_session.batches) >= repair_session.previous;
            (is_abreast && partition.has_batches(repair_session.from, &repair_session.batches)).then_some(())
        };
        self.seat.node.replica().until(reached).await;
        let current = self.seat.node.caught_up().await;
        self.seat.reach(&current).await;

        let (receivers, senders) = committees(&repair_session, &current)?;
        let ((batches, payload), part) = (self.payload(&repair_session)?, part as usize);
        let seat = receivers.seat_of(&leader).filter(|_| part < payload.parts())?;
        let (key, now_ms) = ((repair_session.to, seat, sending), current.tip.moment.time_ms);
        // A jigsaw's later repair sessions belong to its start. Their senders count them.
        let may_start = sending || matches!(repair_session.content, Content::Stored | Content::Key);
        let is_needed =
            !self.seat.can_remake(&repair_session.batches) && holders(&repair_session, &current)? < receivers.quorum();
        if may_start && self.senders_range(&repair_session)?.first == self.seat.range.first {
            let mut limits = lock(&self.serving.limits);
            let limit = limits.entry(key).or_default();
            if is_needed {
                limit.relent();
            }
            limit.admit(&repair_session, part as u32, now_ms).then_some(())?;
        }
        let track = self.track_of(&repair_session);
        if !sending && seat != self.seat.place {
            self.floor(track).hear(seat);
            self.watch_holders(&repair_session.batches);
        }
        let carry = Carry {
            method: payload.method(part),
            leader: seat,
            rotation: (repair_session.nonce as usize).wrapping_add(part),
            is_hopeful: repair_session.is_hopeful,
            // A small rescue's committee is about to sit, and its members then go by the lag of urgent bytes.
            is_urgent: self.is_urgent(repair_session.to, track) || (track == Track::Small && repair_session.rescue),
            awaited: Arc::default(),
            senders: senders.n(),
            held: None,
            spill_store: self.spill_store.clone(),
        };
        let task = Arc::new(Task {
            network: self.seat.node.network().id_with_rules(),
            work: Digest::of("errand", &(leader, &repair_session, part as u64)),
            committee: receivers.clone(),
            senders: repair_session.content.is_sent().then(|| senders.clone()),
        });
        match sending {
            true if task.senders.is_none() => None,
            true => self.send(repair_session, (batches, payload), part, task, carry).await,
            false => self.receive(repair_session, (batches, payload), part, task, carry).await,
        }
    }

    /// So this member knows for itself, if it is asked to pass over one that has missed a part.
    fn watch_holders(&self, batches: &Ranges) {
        if let Some((_, own)) = custody_of(&self.seat, &self.seat.node.replica().current()) {
            self.tasks.detector.watch(&own.committee, own.holders_of_any(batches));
        }
    }

    /// Asks something of the limit on this member's own repair sessions.
    pub(super) fn own_limit(&self, ask: fn(&RateLimit, u64) -> bool) -> bool {
        let now_ms = self.seat.node.replica().current().tip.moment.time_ms;
        let own = (self.seat.tenure.number, self.seat.place, false);
        ask(lock(&self.serving.limits).entry(own).or_default(), now_ms)
    }

    /// `None` unless this seat knows all of a repair session's batches, and they may travel together. They have the senders' drivers only.
    pub(super) fn payload(&self, repair_session: &RepairSession) -> Option<(Vec<Saved>, Payload)> {
        let (mut batches, range) = (self.seat.load(&repair_session.batches)?, self.senders_range(repair_session)?);
        if range != self.seat.range {
            batches.iter_mut().for_each(|saved| *saved = saved.within(range));
        }
        let current = self.seat.node.replica().current();
        let decreed = custody_of(&self.seat, &current)?.0.custody(repair_session.from)?.decreed_after;
        let shapes = Vec::from_iter(batches.iter().map(|saved| self.seat.shape(saved)));
        let payload = match repair_session.content {
            Content::Stored => Payload::new(shapes, repair_session.rescue),
            _ if repair_session.sharings.is_empty() || !repair_session.batches.is_tidy_below(decreed) => None,
            Content::Key => Payload::new(vec![Shape { rows: 0, logbooks: 0, ..shapes[0] }], false),
            Content::Rows { is_packed: false } => Payload::new(shapes, true),
            Content::Rows { .. } => Payload::new(batches.iter().map(|it| self.seat.packed_shape(it)).collect(), true),
            Content::Sealed => Reseal::payload(&self.seat.format, shapes),
        }?;
        let is_sound = repair_session.sharings.is_empty()
            || repair_session.rescue && repair_session.sharings.len() == batches.len();
        (is_sound && usize::from(repair_session.lane) < RepairSession::LANES).then_some((batches, payload))
    }

    fn senders_range(&self, repair_session: &RepairSession) -> Option<Span> {
        let current = self.seat.node.replica().current();
        let (partition, _) = custody_of(&self.seat, &current)?;
        Some(partition.range_of(partition.custody(repair_session.from)?))
    }

    /// A member that lacks the batches takes its place too, so that the roll call need not wait for it.
    async fn send(
        &self,
        repair_session: RepairSession,
        (mut batches, payload): (Vec<Saved>, Payload),
        part: usize,
        task: Arc<Task>,
        carry: Carry,
    ) -> Option<()> {
        let (seat, key) = (self.seat.clone(), (repair_session.to, carry.leader, repair_session.lane));
        seat.within_reach(batches.last()?.number + 1).await;
        let lane = lock(&self.serving.sending).entry(key).or_default().clone();
        let mut lane = lane.lock_owned().await;
        if let Some(earlier) = lane.take_if(|earlier| earlier.repair_session != repair_session) {
            earlier.workers.into_iter().flatten().for_each(Running::end);
        }
        let spill_store = self.spill_store.clone();
        batches.iter_mut().zip(&repair_session.sharings).for_each(|(saved, name)| saved.sharing = *name);
        let (numbers, is_salvage) = (repair_session.batches.clone(), !repair_session.sharings.is_empty());
        let is_packed = repair_session.content == Content::Rows { is_packed: true };
        // The read goes on if the request is given up, and so must the lock.
        let (mut lane, piece) = blocking(move || {
            let names = Digest::of("sharings", &Vec::from_iter(batches.iter().map(|saved| saved.sharing)));
            let are_offered = |all: Vec<_>| batches.iter().all(|saved| all.contains(&saved.id()));
            let read = || {
                if is_packed {
                    return Some((names, seat.packed_for(key.0, &batches, &payload.stretches(part)).ok()?));
                }
                (!is_salvage || seat.all_sharings(&numbers).is_ok_and(are_offered)).then_some(())?;
                Some((names, seat.elements_for(key.0, &batches, &payload.stretches(part)).ok()?))
            };
            (lane, read().map(|(names, shares)| Some((names, spill_store.try_stow(shares)?))))
        })
        .await;
        let current = self.seat.node.replica().current();
        let holders = custody_of(&self.seat, &current)?.1.holders_of_all(&repair_session.batches);
        if piece.is_none() && !is_salvage && holders.contains(self.seat.place) {
            self.seat.doubt();
        }
        let piece = piece.flatten();
        let (place, holds): (Place, _) = (task.committee.n() + self.seat.place, piece.is_some());
        let sending =
            lane.get_or_insert(Sending { repair_session, workers: Default::default(), joined: Instant::now() });
        let worker = &mut sending.workers[part % RepairSession::PARTS];
        worker.take().into_iter().for_each(Running::end);
        *worker = Some(self.tasks.stand_by(task, place, Carry { held: piece, ..carry }));
        sending.joined = Instant::now();
        holds.then_some(())
    }

    async fn receive(
        &self,
        repair_session: RepairSession,
        (batches, payload): (Vec<Saved>, Payload),
        part: usize,
        task: Arc<Task>,
        carry: Carry,
    ) -> Option<()> {
        let (desk, set_out) = (&self.serving.desks[carry.leader], Instant::now());
        _ = desk.dock.subscribe().wait_for(|dock| dock.has_room(&repair_session.batches)).await;
        let receive_slot = self.serving.receive_slot(carry.leader, &repair_session)?;
        let tables = (repair_session.content == Content::Sealed).then(|| (batches.clone(), payload.sealed_rows(part)));
        let mut worker = receive_slot.worker(part).lock().await;
        let mut arrival = receive_slot.arrival.lock().await;
        if arrival.as_ref().is_none_or(|it| it.repair_session != repair_session) {
            receive_slot.end_workers();
            let range = self.senders_range(&repair_session)?;
            // So the repair sessions of one jigsaw fetch it once.
            let _papers = self.serving.papers(&repair_session.batches);
            let mut jigsaw = arrival.take().and_then(|earlier| earlier.jigsaw?.go_on(&repair_session, range));
            if jigsaw.is_none() && (range != self.seat.range || repair_session.content != Content::Stored) {
                jigsaw = Some(Jigsaw::new(&self.seat, &repair_session, range)?);
            }
            let papers = self.send_for_papers(batches.clone()).await?;
            let rows: usize = batches.iter().map(Saved::rows).sum();
            *arrival = Some(Arrival {
                repair_session: repair_session.clone(),
                set_out,
                joined: Instant::now(),
                batches,
                papers,
                _memory_of_papers: self.tasks.scheduler.charge(Use::Parts, rows * PAPERS_A_ROW),
                parts: Some(Parts::new(payload)),
                jigsaw,
            });
        }
        arrival.as_mut().filter(|it| it.awaits(&repair_session, part))?.joined = Instant::now();
        worker.take().into_iter().for_each(|earlier| earlier.running.end());
        let (leader, spill_store, format) = (carry.leader, self.spill_store.clone(), self.seat.format.clone());
        let awaited = carry.awaited.clone();
        let running = if let Some((batches, tables)) = tables {
            let unsealed = arrival.as_ref()?.jigsaw.as_ref()?.unsealed.clone()?;
            self.tasks.stand_by(
                task,
                self.seat.place,
                Reseal::new((leader, spill_store), format, unsealed, &batches, tables),
            )
        } else if repair_session.content == Content::Key {
            self.tasks.stand_by(
                task,
                self.seat.place,
                NewKey { leader, spill_store, width: format.trips().stored_width() },
            )
        } else {
            self.tasks.stand_by(task, self.seat.place, carry)
        };
        *worker = Some(Receiving { repair_session, part, running, awaited, result: None });
        Some(())
    }

    /// Begins to fetch some batches' papers. `None` if it is soon plain that nobody has them.
    async fn send_for_papers(&self, batches: Vec<Saved>) -> Option<JoinSet<Option<Arc<Fetched>>>> {
        let (seat, mut fetching) = (self.seat.clone(), JoinSet::new());
        let papers = self.serving.papers(&batches.iter().map(|saved| saved.number).collect());
        fetching.spawn(async move {
            papers.get_or_try_init(async || seat.fetch_metadata(&batches).await.ok_or(())).await.ok()?;
            Some(papers)
        });
        if let Ok(fetched) = timeout(READYING / 2, fetching.join_next()).await {
            fetching.spawn(std::future::ready(Some(fetched?.ok()??)));
        }
        Some(fetching)
    }

    /// Waits for the result that the leader names, and keeps it. With the last part it stages the batches.
    pub(crate) async fn adopt(
        self: Arc<Self>,
        caller: PublicKey,
        Adopt { repair_session, part, name }: Adopt,
    ) -> Option<()> {
        let leader = self.seat.committee.seat_of(&caller)?;
        let (receive_slot, part) = (self.serving.receive_slot(leader, &repair_session)?, part as usize);
        let mut worker = receive_slot.worker(part).lock().await;
        receive_slot.arrival.lock().await.as_ref().filter(|it| it.awaits(&repair_session, part))?;
        let shares =
            worker.as_mut().filter(|it| it.repair_session == repair_session && it.part == part)?.result(name).await;
        let mut arrival = receive_slot.arrival.lock().await;
        let Arrival { set_out, batches, papers, parts, jigsaw, .. } =
            arrival.as_mut().filter(|it| it.awaits(&repair_session, part))?;
        self.watch_holders(&repair_session.batches);
        let track = self.track_of(&repair_session);
        self.floor(track).credit(leader, parts.as_ref()?.elements().min(PART));
        if leader != self.seat.place && track != Track::Small {
            self.floor(track).note_rival(leader);
        }
        if parts.as_ref()?.is_empty() && jigsaw.as_ref().is_none_or(Jigsaw::is_empty) {
            let now_ms = self.seat.node.replica().current().tip.moment.time_ms;
            lock(&self.serving.limits)
                .entry((repair_session.to, leader, false))
                .or_default()
                .serve(&repair_session, now_ms);
        }
        parts.as_mut()?.add(part, name, shares);
        // The workers stay, for the sake of members that lag.
        let Some(parts) = parts.take_if(|parts| parts.is_whole()) else { return Some(()) };
        let (len, seat) = (parts.elements(), self.seat.clone());
        let (batches, from, len, assemble): (_, _, _, Box<dyn FnOnce() -> _ + Send>) = match jigsaw {
            None => (take(batches), vec![repair_session.from], len, Box::new(move || parts.assemble())),
            Some(_) => {
                let Some(whole) = jigsaw.take_if(|it| it.add(&seat, parts)) else { return Some(()) };
                (
                    whole.batches.clone(),
                    whole.heirs.clone(),
                    2 * whole.elements,
                    Box::new(move || whole.assemble(&seat)),
                )
            }
        };
        let (papers, set_out) = (papers.join_next().await?.ok()??, *set_out);
        // Only now is a whole load in memory, and for no longer than the disk takes. So it may go ahead of jobs.
        let (memory, repairer) = (self.tasks.scheduler.admit(Class::Rescue, len * size_of::<Fp>()).await, self.clone());
        blocking(move || {
            let (_memory, (elements, names)) = (memory, assemble()?);
            repairer.stage((leader, set_out), load(&repair_session, from, &names), batches, papers.get()?, &elements)
        })
        .await
    }

    /// Writes a load to disk, in place of those that it pushes out of its leader's dock. This blocks.
    fn stage(
        &self,
        (leader, set_out): (Place, Instant),
        load: Load,
        batches: Vec<Saved>,
        papers: &Metadata,
        elements: &Shares,
    ) -> Option<()> {
        let (seat, desk) = (&self.seat, &self.serving.desks[leader]);
        if seat.node.config.limits.room(&lock(&seat.node.used)) < size_of_val(&elements[..]) as u64 {
            tracing::warn!("a new sharing would take the node over its limit on disk");
            return None;
        }
        let anew = |saved: Saved| Saved {
            sharing: load.sharing(seat.tenure.partition, seat.tenure.number, saved.number),
            ..saved
        };
        let batches = Vec::from_iter(batches.into_iter().map(anew));
        let until_ms = seat.node.replica().current().tip.moment.time_ms + ABANDONED.as_millis() as u64;
        let name = batches[0].sharing;
        let ousted = desk.with_dock(|dock| dock.admit(name, load.batches, set_out, until_ms))?;
        let staged = seat
            .discard_loads(&ousted)
            .and_then(|()| seat.stage_together(Bid::Load { until_ms }, &batches, papers, elements));
        // Another lane may have pushed it out before it was there to be discarded.
        if !desk.dock.borrow().has(&name) {
            _ = seat.discard_loads(&[name]);
        }
        staged.inspect_err(|error| tracing::warn!(%error, "cannot stage a new sharing")).ok()
    }

    /// Signs for sharings that are on this member's disk, unless that would drop a holder that it has no reason to.
    pub(crate) async fn countersign(&self, caller: PublicKey, call: Countersign) -> Option<Signature> {
        let Countersign { resharing } = call;
        let (node, leader, batches) = (&self.seat.node, self.seat.committee.seat_of(&caller)?, resharing.batches()?);
        // So the signature is not dated ahead, nor after the log took any of its loads, which it then soon forgets.
        let reached = |now: &Arc<Snapshot>| (now.tip.moment.time_ms >= resharing.made_ms).then(|| now.clone());
        let current = node.replica().until(reached).await;
        self.seat.reach(&current).await;
        let names =
            Vec::from_iter(resharing.loads.iter().flat_map(|load| resharing.sharings(load).take(1)).map(|it| it.1));
        let (desk, store) = (&self.serving.desks[leader], self.seat.store.clone());
        desk.dock.borrow().can_pledge(&names, resharing.made_ms).then_some(())?;
        let staged = blocking(move || store.staged()).await.ok()?;
        if !names.iter().all(|name| staged.contains(name) && !self.seat.index().borrow().has_load(name)) {
            return None;
        }
        self.has_room(resharing.sponsor, &batches).then_some(())?;
        let set_out = desk.dock.borrow().set_out(&names)?;
        self.may_pass_over(leader, &resharing, set_out, &current).await?;
        let history = History::Custody(self.seat.tenure.partition, self.seat.tenure.number);
        node.has_on_disk(history, &current).await.then_some(())?;
        desk.with_dock(|dock| dock.pledge(&names, resharing.made_ms))?;
        Some(node.keys().signing.sign(&resharing.digest(node.network())))
    }

    /// Whether a sponsor could keep the sharings that it would have replaced, of some batches.
    pub(super) fn has_room(&self, sponsor: Option<u8>, batches: &Ranges) -> bool {
        let index = self.seat.index();
        // In this order, or a batch that has just been charged could still count as lacked.
        let (index, current) = (index.borrow(), self.seat.node.replica().current());
        custody_of(&self.seat, &current)
            .is_some_and(|(_, own)| index.has_room(sponsor, &own.sponsored(sponsor, batches)))
    }

    /// Keeps the docks in step with the log, and has the seat discard the loads that have been abandoned.
    pub(super) async fn clear_docks(&self) {
        let (mut states, index, mut due_ms) = (self.seat.node.replica().watch(), self.seat.index(), 0);
        while states.changed().await.is_ok() {
            let current = self.seat.node.replica().current();
            // A state without this committee says nothing of its re-sharings, and after a split the store still counts.
            if custody_of(&self.seat, &current).is_none() {
                return;
            }
            self.seat.reach(&current).await;
            let (seat, now_ms) = (self.seat.clone(), current.tip.moment.time_ms);
            for desk in &self.serving.desks {
                desk.dock.send_if_modified(|dock| dock.follow(now_ms, |name| index.borrow().has_load(name)));
            }
            if now_ms >= due_ms {
                due_ms = now_ms + EXPIRY_PERIOD_MS;
                _ = blocking(move || seat.expire_loads(&current)).await;
            }
        }
    }

    /// Lets go of the shares and workers of repair sessions that are over.
    pub(super) async fn sweep(&self) {
        let mut states = self.seat.node.replica().watch();
        while states.changed().await.is_ok() {
            let current = self.seat.node.replica().current();
            let is_live = |repair_session: &RepairSession, joined: Instant| {
                self.canvass.timing.is_running(joined, ABANDONED) && committees(repair_session, &current).is_some()
            };
            let is_taken = |lane: &Lane| {
                lane.try_lock().is_ok_and(|it| it.iter().any(|it| is_live(&it.repair_session, it.joined)))
            };
            lock(&self.serving.sending).retain(|_, lane| Arc::strong_count(lane) > 1 || is_taken(lane));
            let receives = |to| current.state.partitions().any(|it| it.receives(to));
            lock(&self.serving.limits).retain(|key, _| receives(key.0));
            for receive_slot in self.serving.desks.iter().flat_map(|desk| &desk.receive_slots) {
                if let Ok(mut arrival) = receive_slot.arrival.try_lock()
                    && arrival.as_ref().is_none_or(|it| !is_live(&it.repair_session, it.joined))
                {
                    *arrival = None;
                    receive_slot.end_workers();
                }
            }
        }
    }
}
