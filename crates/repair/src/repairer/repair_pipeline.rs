//! Running repair sessions side by side, and bringing their loads to the log while the next ones are on their way.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use ledgerline_ledger::{Attested, Entry, Load, Ranges, Rejection, Resharing, Seats};
use ledgerline_messages::repair_sessions::{Adopt, Content, Countersign, Join, RepairSession, Track};
use ledgerline_sharing::Digest;
use ledgerline_tasks::{Aftermath, Report};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::Repairer;
use super::payload::{Method, PART, fewest_senders, load};
use super::receive_slot::ReceiveSlot;
use super::route::{Route, short_of_holders};
use super::window::Window;
use crate::canvass::{Audience, Canvass, LONGEST_PAUSE};
use crate::{READYING, TURN, custody_of, lock};

/// How long a load waits for others to share its entry in the log. It is about the most work that a leader's death can waste.
const BATCHING: Duration = Duration::from_secs(10);
/// So many loads wait no longer. A member has room for those of two entries: one that is on its way to the log, and the next.
const ENOUGH: usize = Resharing::MAX_LOADS / 2 - RepairSession::LANES;

/// Why a repair pipeline came to nothing.
#[derive(Debug, thiserror::Error)]
pub enum Setback {
    #[error("too few senders hold the batches, and take part")]
    Senders,
    #[error("some sender's shares are wrong")]
    Disagreement,
    #[error("a part took too long")]
    Slow,
    #[error("a part of a rescue took too long")]
    SlowRescue,
    #[error("too few members receive the batches, or sign for them")]
    Receivers,
    #[error("a dealer kept a parcel from a receiver")]
    Withheld,
    #[error("a holder that missed a part is there again")]
    Returned,
    #[error("fellows will not pass over a holder that answers")]
    Refused,
    #[error("the sponsor has no room left for the sharings that would be replaced")]
    Crowded,
    #[error("another repair pipeline came first")]
    Overtaken,
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

/// A load, and who has staged it.
type Delivered = (Load, Seats);

/// The receivers who have missed no part of a load so far.
struct Left(Mutex<Seats>);

impl Left {
    fn get(&self) -> Seats {
        *lock(&self.0)
    }

    fn keep(&self, seats: Seats) {
        let mut left = lock(&self.0);
        *left = left.among(seats);
    }
}

/// A leader's repair sessions along one route.
pub struct RepairPipeline<'a> {
    repairer: &'a Repairer,
    canvass: &'a Canvass,
    track: Track,
    route: &'a Route,
    sponsor: Option<u8>,
    /// How long a small part may take.
    patience: Duration,
    window: Window,
    began: Instant,
    /// The batches that jobs waited for then.
    first_awaited: Ranges,
}

impl<'a> RepairPipeline<'a> {
    pub(crate) fn new(
        repairer: &'a Repairer,
        track: Track,
        route: &'a Route,
        sponsor: Option<u8>,
        patience: Duration,
    ) -> Self {
        let canvass = repairer.canvass_for(track);
        let (began, first_awaited) =
            (Instant::now(), repairer.awaited_by_jobs(&repairer.seat.node.replica().current()));
        Self { repairer, canvass, track, route, sponsor, patience, window: Window::new(), began, first_awaited }
    }

    /// Starts repair session after repair session, until they go wrong or another repair pipeline overtakes it. It is a success if the log takes any.
    pub(crate) async fn run(&self) -> Result<(), Setback> {
        let mut waiting = VecDeque::from(self.route.repair_sessions.clone());
        let mut free = Vec::from_iter(self.track.lanes().rev());
        let (mut carrying, mut logging) = (FuturesUnordered::new(), FuturesUnordered::new());
        let mut delivered = Vec::<Delivered>::new();
        let mut due = Instant::now();
        let (mut logged, mut setback) = (None, Setback::Overtaken);
        loop {
            let gathers = delivered.len() < ENOUGH && (!waiting.is_empty() || !carrying.is_empty());
            let is_well = tokio::select! {
                biased;
                Some(outcome) = logging.next() => {
                    let is_taken = Result::is_ok(&outcome);
                    logged = logged.filter(Result::is_ok).or(Some(outcome));
                    is_taken
                }
                Some((lane, outcome)) = carrying.next() => {
                    free.push(lane);
                    if delivered.is_empty() {
                        due = Instant::now() + BATCHING;
                    }
                    let has_arrived = Result::is_ok(&outcome);
                    match outcome {
                        Ok(load) => delivered.push(load),
                        Err(why) => setback = why,
                    }
                    has_arrived && !waiting.is_empty()
                }
                () = sleep_until(if gathers { due } else { Instant::now() }), if !delivered.is_empty() && logging.is_empty() => {
                    // A member that missed one load of an entry could sign for none, and fellows do without more holders of short batches.
                    let kind = |(load, receivers): &Delivered| (*receivers, self.is_short(load));
                    let first = kind(&delivered[0]);
                    let alike = Vec::from_iter(delivered.extract_if(.., |it| kind(it) == first));
                    let is_first = !alike.iter().any(|delivered| self.is_overtaken(delivered));
                    logging.push(self.log(alike));
                    is_first
                }
                _ = self.window.enter(0, || self.lines()), if gathers && !waiting.is_empty() && !free.is_empty() => {
                    let next = self.take_next(&mut waiting).and_then(|next| Some((next, free.pop()?)));
                    carrying.extend(next.map(|(repair_session, lane)| async move { (lane, self.deliver(&repair_session, lane).await) }));
                    true
                }
                else => break,
            };
            if !is_well || (!waiting.is_empty() && (self.is_outranked() || self.delays_jobs(&waiting))) {
                waiting.clear();
            }
        }
        logged.unwrap_or(Err(setback))
    }

    /// The lag of the receivers' links, and the rate of their lines once the t slowest are set aside.
    fn lines(&self) -> (Duration, u64) {
        let (committee, list) = (&self.repairer.seat.committee, self.repairer.tasks.suspect_list());
        let mut rates = Vec::from_iter(committee.members.iter().map(|member| list.rate(&member.id)));
        (self.canvass.timing.lag(), *rates.select_nth_unstable(committee.t()).1)
    }

    /// The next load, unless it has become needless. A large route takes minutes, in which jobs come to wait for other batches, and small
    /// repairs bring some.
    fn take_next(&self, waiting: &mut VecDeque<RepairSession>) -> Option<RepairSession> {
        let (repairer, current) = (self.repairer, self.repairer.seat.node.replica().current());
        let awaited = repairer.awaited_by_jobs(&current);
        let mut next = waiting.remove(waiting.iter().position(|it| it.batches.meets(&awaited)).unwrap_or(0))?;
        if self.track == Track::Large && next.sharings.is_empty() {
            // What jobs have come to wait for goes by itself.
            let rest = next.batches.without(&awaited);
            let first = next.batches.without(&rest);
            if [&first, &rest].iter().all(|it| (1..=Load::MAX_RANGES).contains(&it.as_slice().len())) {
                waiting.push_front(RepairSession { batches: rest, ..next.clone() });
                next.batches = first;
            }
            let needed = custody_of(&repairer.seat, &current)?.1.sponsored(self.sponsor, &next.batches);
            let needed = needed.without(&repairer.floor(Track::Small).batches);
            if needed.as_slice().len() <= Load::MAX_RANGES {
                next.batches = Some(needed).filter(|it| !it.is_empty())?;
            }
        }
        repairer.floor(self.track).batches.add(&next.batches);
        Some(next)
    }

    /// Some receivers of some batches. Without one of them all is carried again, so a pause is waited out if that is much, while the other
    /// parts keep the lines busy. A rescue has less time to spare.
    fn receivers(&self, seats: Seats, batches: &Ranges, rescue: bool) -> Audience<'_> {
        let at_stake = self.repairer.seat.stored_len(batches).min(PART) as f64 / PART as f64;
        let forbearance = LONGEST_PAUSE.mul_f64(at_stake) / (1 + u32::from(rescue));
        Audience { forbearance, ..self.canvass.fellows(seats) }
    }

    /// Whether jobs wait for none of the loads that are left, but for batches from another source, which the next route would begin with.
    /// It would not if this one could have, and did not.
    fn delays_jobs(&self, waiting: &VecDeque<RepairSession>) -> bool {
        let (seat, current) = (&self.repairer.seat, self.repairer.seat.node.replica().current());
        let Some((_, own)) = custody_of(seat, &current).filter(|_| self.track == Track::Large) else {
            return false;
        };
        let (awaited, routed) = (self.repairer.awaited_by_jobs(&current), self.route.batches());
        let mut elsewhere = own.unshared().without(&own.unshared().without(&awaited)).without(&routed);
        if !routed.meets(&self.first_awaited) {
            elsewhere = elsewhere.without(&self.first_awaited);
        }
        !elsewhere.is_empty() && !waiting.iter().any(|it| it.batches.meets(&awaited))
    }

    /// Whether a fellow leads too, as one may that took the floor while this member was out of reach, and this one is to give way.
    fn is_outranked(&self) -> bool {
        let first = &self.route.repair_sessions[0];
        let rival = self.repairer.floor(self.track).senior_rival(self.began);
        rival
            .inspect(|rival| tracing::info!(%first.partition, first.to, rival, "giving way to another leader"))
            .is_some()
    }

    /// Whether all of a load's batches are short of holders.
    fn is_short(&self, load: &Load) -> bool {
        let (seat, current) = (&self.repairer.seat, self.repairer.seat.node.replica().current());
        custody_of(seat, &current)
            .is_some_and(|(_, own)| short_of_holders(own, self.route.receivers, &load.batches) == load.batches)
    }

    /// Whether a fellow has brought a load first, as one may that took the floor while this member was out of reach.
    fn is_overtaken(&self, (load, receivers): &Delivered) -> bool {
        let (seat, current) = (&self.repairer.seat, self.repairer.seat.node.replica().current());
        custody_of(seat, &current)
            .is_none_or(|(_, own)| receivers.without(own.holders_of_all(&load.batches)).is_empty())
    }

    /// Has some loads signed by those who have got them all, and takes that to the log.
    async fn log(&self, delivered: Vec<Delivered>) -> Result<(), Setback> {
        let (repairer, RepairSession { partition, from, to, rescue, .. }) =
            (self.repairer, self.route.repair_sessions[0].clone());
        let (loads, receivers): (Vec<_>, Vec<_>) = delivered.into_iter().unzip();
        let mut signers = receivers.into_iter().reduce(Seats::among).unwrap_or_default();
        let (passed_over, sponsor) = (Seats::default(), self.sponsor);
        let mut statement = Resharing { partition, tenure: to, made_ms: 0, loads, passed_over, sponsor };
        let mut is_second_try = false;
        loop {
            let attested = self.collect(signers, statement).await?;
            let (loads, holders) = (&attested.statement.loads, attested.signatures.len());
            let (repair_sessions, batches) = (loads.len(), loads.iter().map(|load| load.batches.count()).sum::<u64>());
            tracing::info!(%partition, from, to, rescue, repair_sessions, batches, holders, "made new sharings");
            (signers, statement) = (signers_of(&attested), attested.statement.clone());
            match repairer.seat.node.submit(&Entry::Resharing(attested)).await {
                Err(Rejection::Outdated) if !is_second_try => {}
                // A liar can be a holder for just the block that has the entry.
                Err(Rejection::HolderLeftOut) if !is_second_try => {
                    statement.passed_over = Seats::from_iter(0..repairer.seat.committee.n()).without(signers);
                }
                Err(Rejection::NoNewHolder) => return Err(Setback::Overtaken),
                outcome => return Ok(outcome.map(drop)?),
            }
            is_second_try = true;
        }
    }

    /// Carries a load, and again for each thing that it finds out. Only this load goes by a dearer method, and never for a timeout.
    async fn deliver(&self, repair_session: &RepairSession, lane: u8) -> Result<Delivered, Setback> {
        let seat = &self.repairer.seat;
        let previous = custody_of(seat, &seat.node.replica().current())
            .ok_or(Setback::Overtaken)?
            .1
            .reshared_like(&repair_session.batches);
        let (mut next, mut awaits_holders) = (RepairSession { lane, previous, ..repair_session.clone() }, true);
        loop {
            let left = Left(Mutex::new((0..seat.committee.n()).collect()));
            let outcome = tokio::select! {
                biased;
                outcome = self.carry(next.clone(), &left) => outcome,
                () = self.until_returned(&repair_session.batches, &left), if awaits_holders => Err(Setback::Returned),
            };
            let Err(cause) = &outcome else { return outcome };
            // They would go on coordinating.
            self.repairer.serving.receive_slot(seat.place, &next).into_iter().for_each(ReceiveSlot::end_workers);
            match cause {
                // A fellow who took over would have to find the dealer out anew.
                Setback::Withheld => {}
                Setback::Returned => awaits_holders = false,
                Setback::Senders | Setback::Disagreement if !next.rescue => next.rescue = true,
                Setback::Disagreement if next.is_hopeful => next.is_hopeful = false,
                Setback::Disagreement => return Err(Setback::Senders),
                Setback::Slow if next.rescue => return Err(Setback::SlowRescue),
                _ => return outcome,
            }
            next.nonce = next.nonce.wrapping_add(1);
            let RepairSession { partition, to, rescue, is_hopeful, .. } = next;
            tracing::info!(%partition, to, lane, %cause, rescue, is_dealt = !is_hopeful, "carrying a load again");
        }
    }

    /// Waits until so many holders are there again, having missed a part or restarted, that those `left` in a load would be no more than hold it now.
    /// The rest of it would be carried in vain, for they would then lead for the same batches.
    async fn until_returned(&self, batches: &Ranges, left: &Left) {
        let (seat, detector, began) = (&self.repairer.seat, &self.repairer.tasks.detector, Instant::now());
        let is_in_vain = |present: Seats| {
            let (current, left) =
                (seat.node.replica().current(), left.get().without(detector.lost_since(&seat.committee, began)));
            let holders = custody_of(seat, &current).map(|(_, own)| own.holders_of_all(batches)).unwrap_or_default();
            let holders = holders.among(present).without(self.canvass.idlers());
            !holders.without(left).is_empty() && holders.count() >= left.count()
        };
        loop {
            let unmissed = Seats::from_iter(0..seat.committee.n()).without(detector.silent(&seat.committee));
            if is_in_vain(unmissed) && is_in_vain(detector.of(&seat.committee).await) {
                return;
            }
            sleep(TURN / 4).await;
        }
    }

    /// Carries one repair session's batches from each of their sources. Returns its load, and who has staged that.
    async fn carry(&self, repair_session: RepairSession, left: &Left) -> Result<Delivered, Setback> {
        let (Route { senders, onward, .. }, mut names, mut from) = (self.route, Vec::new(), Vec::new());
        let later = onward.iter().map(|leg| (leg.continues(&repair_session), leg.senders));
        for (repair_session, senders) in Vec::from_iter([(repair_session.clone(), *senders)].into_iter().chain(later)) {
            let contents = match repair_session.content {
                Content::Stored => vec![Content::Stored],
                rows if from.is_empty() => vec![Content::Key, rows, Content::Sealed],
                rows => vec![rows, Content::Sealed],
            };
            from.push(repair_session.from);
            for content in contents {
                let senders = if content.is_sent() { senders } else { Seats::default() };
                self.carry_parts(RepairSession { content, ..repair_session.clone() }, senders, left, &mut names)
                    .await?;
            }
        }
        Ok((load(&repair_session, from, &names), left.get()))
    }

    /// Carries a few parts at a time, and adds their names.
    async fn carry_parts(
        &self,
        repair_session: RepairSession,
        senders: Seats,
        left: &Left,
        names: &mut Vec<Digest>,
    ) -> Result<(), Setback> {
        let (repairer, repair_session) = (self.repairer, &repair_session);
        let payload = repairer.payload(repair_session).ok_or(Rejection::Malformed)?.1;
        let carry = |part| self.carry_part(repair_session, part, payload.method(part as usize), senders, left);
        let mut carried = stream::iter(0..payload.parts() as u32).map(carry).buffered(RepairSession::PARTS);
        while let Some(name) = carried.try_next().await? {
            names.push(name);
            if left.get().count() < repairer.seat.committee.quorum() {
                return Err(Setback::Receivers);
            }
        }
        Ok(())
    }

    /// Returns the name of a part's result.
    async fn carry_part(
        &self,
        repair_session: &RepairSession,
        part: u32,
        method: Method,
        senders: Seats,
        left: &Left,
    ) -> Result<Digest, Setback> {
        let repairer = self.repairer;
        // An attempt at a whole part takes most of the patience to stall. The load's other parts would be lost with it.
        let patience = self.patience.mul_f64(1.0 + 2.0 * method.elements() as f64 / PART as f64);
        let memory = |is_sender| method.memory(repair_session.is_hopeful, repairer.seat.committee.n(), is_sender);
        let slot = self.window.enter(memory(true) + memory(false), || self.lines()).await;
        let (awaited, entered) = (left.get(), Instant::now());
        let (senders, receivers) = self.convene(repair_session, part, senders, awaited).await?;
        left.keep(receivers);
        tracing::debug!(repair_session.to, repair_session.lane, part, ?receivers, "coordinating a part");
        let (began, found_out) = (Instant::now(), lock(&repairer.leading).withholders());
        let coordinated = self
            .canvass
            .timing
            .timeout(patience, self.coordinate(repair_session, part, senders, receivers, left))
            .await;
        let (name, roll, mut aftermath) = coordinated.ok_or(Setback::Slow)??;
        let (took, adopt) = (began.elapsed(), Adopt { repair_session: repair_session.clone(), part, name });
        drop(slot);
        // Nobody waits for a member outside the crew, so a dealer can hold it up without holding up the attempt.
        let settled = async { _ = aftermath.wait_for(Option::is_some).await };
        // One that did not answer the roll call is owed nothing, and has nothing coming.
        let mut audience = self.receivers(receivers, &repair_session.batches, repair_session.rescue);
        audience.spare = receivers.without(roll.without(audience.spare));
        let adopters = self.canvass.poll_until(audience, adopt, 3 * self.patience, settled).await;
        let debts = aftermath.borrow().clone().unwrap_or_default();
        let mut leading = lock(&repairer.leading);
        // A dealer that was in the plan though it had been found out cannot be done without, and must stop nothing.
        if leading.note_debts(repair_session.from, &debts, receivers.without(adopters))
            && leading.withholders() > found_out
        {
            return Err(Setback::Withheld);
        }
        let (convening, adopting) = (began - entered, began.elapsed() - took);
        tracing::debug!(
            repair_session.to,
            repair_session.lane,
            part,
            ?convening,
            ?took,
            ?adopting,
            ?adopters,
            "a part has arrived"
        );
        left.keep(adopters);
        Ok(name)
    }

    /// Has senders and receivers take their places. Returns those that did.
    async fn convene(
        &self,
        repair_session: &RepairSession,
        part: u32,
        senders: Seats,
        receivers: Seats,
    ) -> Result<(Seats, Seats), Setback> {
        let (repairer, current) = (self.repairer, self.repairer.seat.node.replica().current());
        let source = current
            .state
            .partition(repair_session.partition)?
            .custody(repair_session.from)
            .ok_or(Setback::Overtaken)?;
        // The roll call would wait for the others anyway, and one whose call is given up never takes its place.
        let is_spare = |&seat: &usize| {
            !repairer.tasks.suspect_list().is_reliable(&source.committee, &source.committee.members[seat].id)
        };
        let needed = fewest_senders(&source.committee, repair_session.rescue);
        let senders = if repair_session.rescue { senders } else { senders.without(source.resigned) };
        // Or a transfer that cannot do without a staller would wait for it at every load, before it became a rescue.
        // One that has begun goes on, or its first parts would be lost.
        let stalls = |&seat: &usize| {
            let (list, id) = (repairer.tasks.suspect_list(), &source.committee.members[seat].id);
            list.is_laggard(&source.committee, id) && !list.is_slow(&source.committee, id)
        };
        if !repair_session.rescue && part == 0 && senders.iter().filter(|seat| !stalls(seat)).count() < needed {
            return Err(Setback::Senders);
        }
        // A rescue's may be under 2t+1, and would then wait for the silent at every part.
        let answers = |&seat: &usize| repairer.tasks.detector.silence(&source.committee.members[seat].id).is_zero();
        let seats = Some(Seats::from_iter(senders.iter().filter(answers))).filter(|it| it.count() >= needed);
        let (seats, spare) = (seats.unwrap_or(senders), senders.iter().filter(is_spare).collect());
        let senders = Audience { committee: &source.committee, seats, spare, needed, forbearance: Duration::ZERO };
        let join = |sending| Join { repair_session: repair_session.clone(), part, sending };
        // One that missed a probe may only be on a slow line. Unless it is called, it leads for the same batches.
        let everybody = (0..repairer.seat.committee.n()).collect();
        let mut fellows = self.receivers(everybody, &repair_session.batches, repair_session.rescue);
        let gone = repairer.tasks.detector.silent(fellows.committee).without(self.route.receivers);
        fellows.spare = fellows.seats.without(receivers.without(gone).without(fellows.spare));
        let (senders, receivers) = tokio::join!(
            self.canvass.poll(senders, join(true), READYING),
            self.canvass.poll(fellows, join(false), READYING)
        );
        self.check_attendance(repair_session, senders, receivers).map(|()| (senders, receivers))
    }

    fn check_attendance(
        &self,
        repair_session: &RepairSession,
        senders: Seats,
        receivers: Seats,
    ) -> Result<(), Setback> {
        let (repairer, current) = (self.repairer, self.repairer.seat.node.replica().current());
        let source = current
            .state
            .partition(repair_session.partition)?
            .custody(repair_session.from)
            .ok_or(Setback::Overtaken)?;
        if receivers.count() < repairer.seat.committee.quorum() || !receivers.contains(repairer.seat.place) {
            Err(Setback::Receivers)
        } else if repair_session.content.is_sent()
            && senders.count() < fewest_senders(&source.committee, repair_session.rescue)
        {
            Err(Setback::Senders)
        } else {
            Ok(())
        }
    }

    /// Coordinates a part that this member has joined, and returns the name of its result and the receivers who took part.
    ///
    /// Whoever restarts has forgotten the part, and will never answer. So it is given up if too few others are left.
    async fn coordinate(
        &self,
        repair_session: &RepairSession,
        part: u32,
        senders: Seats,
        receivers: Seats,
        left: &Left,
    ) -> Result<(Digest, Seats, watch::Receiver<Aftermath>), Setback> {
        let receive_slot =
            self.repairer.serving.receive_slot(self.repairer.seat.place, repair_session).ok_or(Setback::Senders)?;
        let mut worker = receive_slot.worker(part as usize).lock().await;
        let receiving = worker.as_mut().ok_or(Setback::Senders)?;
        let audience = self.receivers(left.get(), &repair_session.batches, repair_session.rescue);
        _ = receiving.awaited.set(self.canvass.awaited(audience));
        receiving.running.coordinate();
        let mut missed = receiving.running.missed();
        let deserted = missed.wait_for(|missed| {
            let left = |seats: Seats, first| seats.iter().filter(|seat| !missed.contains(&(first + seat))).collect();
            let senders = left(senders, self.repairer.seat.committee.n());
            !missed.is_empty() && self.check_attendance(repair_session, senders, left(receivers, 0)).is_err()
        });
        let report = tokio::select! {
            biased;
            report = receiving.running.next() => report,
            true = async { deserted.await.is_ok() } => return Err(Setback::Slow),
        };
        let (name, output) = match report {
            Report::Done { name, output, .. } => (name, output),
            Report::Inconclusive => return Err(Setback::Disagreement),
            _ => return Err(Setback::Senders),
        };
        receiving.result = Some((name, output));
        let roll = receiving.running.roll().into_iter().filter(|&place| place < self.repairer.seat.committee.n());
        Ok((name, roll.collect(), receiving.running.aftermath()))
    }

    /// Each time that a holder does not sign, the others are asked to sign again, passing it over.
    async fn collect(&self, mut signers: Seats, mut statement: Resharing) -> Result<Attested<Resharing>, Setback> {
        let (repairer, batches) = (self.repairer, statement.batches().ok_or(Rejection::Malformed)?);
        loop {
            // The statement's short life begins at the last block's date.
            repairer.seat.node.follower().wake().await;
            let current = repairer.seat.node.caught_up().await;
            let (_, own) = custody_of(&repairer.seat, &current).ok_or(Setback::Overtaken)?;
            // Signatures that the log has no use for would keep this member from leading until they ran out.
            if signers.without(own.holders_of_all(&own.sponsored(self.sponsor, &batches))).is_empty() {
                return Err(Setback::Overtaken);
            }
            repairer.seat.reach(&current).await;
            statement.made_ms = current.tip.moment.time_ms;
            if !repairer.has_room(self.sponsor, &batches) {
                return Err(Setback::Crowded);
            }
            statement.passed_over =
                self.left_out(&batches, signers).iter().chain(statement.passed_over.iter()).collect();
            let audience = self.receivers(signers, &batches, self.route.repair_sessions[0].rescue);
            let attested = self.canvass.attest_among(audience, statement, |resharing| Countersign { resharing }).await;
            let (committee, detector) = (&repairer.seat.committee, &repairer.tasks.detector);
            let (asked, passed_over) =
                (std::mem::replace(&mut signers, signers_of(&attested)), attested.statement.passed_over);
            let is_quorate = signers.count() >= committee.quorum();
            // Those who refuse together have a reason.
            let took_part = if is_quorate { signers } else { asked };
            let missed = detector.missed_since(committee, self.began);
            self.canvass.note_idlers(self.route.receivers.without(took_part).without(missed));
            let could_sign = asked.without(detector.silent(committee)).count() >= committee.quorum();
            if !is_quorate && could_sign && !passed_over.is_empty() {
                return Err(Setback::Refused);
            } else if !is_quorate || self.sponsor.is_some_and(|seat| !signers.contains(seat.into())) {
                return Err(Setback::Receivers);
            } else if self.left_out(&batches, signers).without(passed_over).is_empty() {
                return Ok(attested);
            }
            statement = attested.statement;
        }
    }

    /// Those who may hold any of some batches, and are not among the signers.
    fn left_out(&self, batches: &Ranges, signers: Seats) -> Seats {
        let current = self.repairer.seat.node.replica().current();
        let own = custody_of(&self.repairer.seat, &current).map(|(_, own)| own);
        own.map(|own| own.holders_of_any(&own.sponsored(self.sponsor, batches))).unwrap_or_default().without(signers)
    }
}

fn signers_of(attested: &Attested<Resharing>) -> Seats {
    attested.signatures.iter().map(|(seat, _)| usize::from(*seat)).collect()
}
