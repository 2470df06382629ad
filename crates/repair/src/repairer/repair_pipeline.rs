//! Running repair sessions side by side, and bringing their loads to the log while the next ones are on their way.

use std::mem::take;
use std::time::Duration;

use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use ledgerline_ledger::{Attested, Entry, Load, Rejection, Resharing, Seats};
use ledgerline_messages::repair_sessions::{Adopt, Content, Countersign, Join, RepairSession};
use ledgerline_sharing::Digest;
use ledgerline_tasks::{Aftermath, Report};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::Repairer;
use super::payload::{fewest_senders, load};
use super::route::Route;
use super::window::Window;
use crate::canvass::{Audience, Canvass};
use crate::{READYING, custody_of, lock};

/// How long a load waits for others to share its entry in the log. It is about the most work that a leader's death can waste.
const BATCHING: Duration = Duration::from_secs(10);
/// So many loads wait no longer. A member has room for those of two entries: one that is on its way to the log, and the next.
const ENOUGH: usize = Resharing::MAX_LOADS / 2 - RepairSession::LANES;
/// A repair pipeline goes on while no more than one load in so many misses a member. Those are left to the next.
const ONE_SHORT_IN: usize = 8;

/// Why a repair pipeline came to nothing.
#[derive(Debug, thiserror::Error)]
pub enum Setback {
    #[error("too few senders hold the batches, or agree")]
    Senders,
    #[error("a part took too long")]
    Slow,
    #[error("too few members receive the batches, or sign for them")]
    Receivers,
    #[error("a dealer kept a parcel from a receiver")]
    Withheld,
    #[error("the sponsor has no room left for the sharings that would be replaced")]
    Crowded,
    #[error("another repair pipeline came first")]
    Overtaken,
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

/// A load, and who has staged it.
type Delivered = (Load, Seats);

/// A leader's repair sessions along one route.
pub struct RepairPipeline<'a> {
    repairer: &'a Repairer,
    canvass: &'a Canvass,
    route: &'a Route,
    sponsor: Option<u8>,
    /// How long one part may take.
    patience: Duration,
    window: Window,
}

impl<'a> RepairPipeline<'a> {
    pub(crate) fn new(repairer: &'a Repairer, route: &'a Route, sponsor: Option<u8>, patience: Duration) -> Self {
        let canvass = repairer.canvass_for(&route.batches());
        Self { repairer, canvass, route, sponsor, patience, window: Window::default() }
    }

    /// Starts repair session after repair session, until they go wrong or another repair pipeline overtakes it. It is a success if the log takes any.
    pub(crate) async fn run(&self) -> Result<(), Setback> {
        let expected = self.route.receivers.without(self.canvass.idlers());
        let mut waiting = &self.route.repair_sessions[..];
        let mut free = Vec::from_iter((0..RepairSession::LANES as u8).rev());
        let (mut carrying, mut logging) = (FuturesUnordered::new(), FuturesUnordered::new());
        // A member that missed one load of an entry could sign for none. So those that missed any are kept apart.
        let (mut whole, mut short) = (Vec::<Delivered>::new(), Vec::<Delivered>::new());
        let mut due = Instant::now();
        let (mut logged, mut setback) = (None, Setback::Receivers);
        loop {
            let gathers = whole.len() < ENOUGH && (!waiting.is_empty() || !carrying.is_empty());
            let is_well = tokio::select! {
                biased;
                Some(outcome) = logging.next() => {
                    let is_taken = Result::is_ok(&outcome);
                    logged = logged.filter(Result::is_ok).or(Some(outcome));
                    is_taken
                }
                Some((lane, outcome)) = carrying.next() => {
                    free.push(lane);
                    if whole.is_empty() {
                        due = Instant::now() + BATCHING;
                    }
                    let has_arrived = Result::is_ok(&outcome);
                    match outcome {
                        Ok((load, receivers)) if expected.without(receivers).is_empty() => whole.push((load, receivers)),
                        Ok(delivered) => short.push(delivered),
                        Err(why) => setback = why,
                    }
                    let are_few_short = short.len() <= (self.route.repair_sessions.len() - waiting.len()).div_ceil(ONE_SHORT_IN);
                    has_arrived && are_few_short && !waiting.is_empty()
                }
                () = sleep_until(if gathers { due } else { Instant::now() }), if !whole.is_empty() && logging.is_empty() => {
                    let is_first = !whole.iter().any(|delivered| self.is_overtaken(delivered));
                    logging.push(self.log(take(&mut whole)));
                    is_first
                }
                _ = self.window.enter(), if gathers && !waiting.is_empty() && !free.is_empty() => {
                    let next = waiting.split_off_first().zip(free.pop());
                    carrying.extend(next.map(|(repair_session, lane)| async move { (lane, self.deliver(repair_session, lane).await) }));
                    true
                }
                else => break,
            };
            if !is_well {
                waiting = &[];
            }
        }
        match (logged, short.first()) {
            (Some(outcome), _) => outcome,
            (None, Some(&(_, signers))) => {
                short.retain(|(_, receivers)| signers.without(*receivers).is_empty());
                self.log(short).await
            }
            (None, None) => Err(setback),
        }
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

    /// Carries a repair session again for each dealer that it finds out. A fellow who took over would have to find them out anew.
    async fn deliver(&self, repair_session: &RepairSession, lane: u8) -> Result<Delivered, Setback> {
        let seat = &self.repairer.seat;
        let previous = custody_of(seat, &seat.node.replica().current())
            .ok_or(Setback::Overtaken)?
            .1
            .reshared_like(&repair_session.batches);
        let mut repair_session = RepairSession { lane, previous, ..repair_session.clone() };
        loop {
            match self.carry(repair_session.clone()).await {
                Err(Setback::Withheld) => repair_session.nonce = repair_session.nonce.wrapping_add(1),
                outcome => return outcome,
            }
        }
    }

    /// Carries one repair session's batches from each of their sources. Returns its load, and who has staged that.
    async fn carry(&self, repair_session: RepairSession) -> Result<Delivered, Setback> {
        let (Route { senders, receivers, onward, .. }, mut names) = (self.route, Vec::new());
        let (mut receivers, mut from) = (*receivers, Vec::new());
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
                receivers = self
                    .carry_parts(RepairSession { content, ..repair_session.clone() }, senders, receivers, &mut names)
                    .await?;
            }
        }
        Ok((load(&repair_session, from, &names), receivers))
    }

    /// Carries a few parts at a time, and adds their names. Returns who has got them all.
    async fn carry_parts(
        &self,
        repair_session: RepairSession,
        senders: Seats,
        receivers: Seats,
        names: &mut Vec<Digest>,
    ) -> Result<Seats, Setback> {
        let (repairer, repair_session) = (self.repairer, &repair_session);
        let parts = repairer.payload(repair_session).ok_or(Rejection::Malformed)?.1.parts();
        let carry = |part| self.carry_part(repair_session, part, senders, receivers);
        let mut carried = stream::iter(0..parts as u32).map(carry).buffered(RepairSession::PARTS);
        let mut have_all = Seats::from_iter(0..repairer.seat.committee.n());
        while let Some((name, adopters)) = carried.try_next().await? {
            names.push(name);
            have_all = have_all.among(adopters);
            if have_all.count() < repairer.seat.committee.quorum() {
                return Err(Setback::Receivers);
            }
        }
        Ok(have_all)
    }

    /// Returns the name of a part's result, and who has adopted that.
    async fn carry_part(
        &self,
        repair_session: &RepairSession,
        part: u32,
        senders: Seats,
        receivers: Seats,
    ) -> Result<(Digest, Seats), Setback> {
        let (repairer, slot) = (self.repairer, self.window.enter().await);
        let (senders, receivers) = self.convene(repair_session, part, senders, receivers).await?;
        tracing::debug!(repair_session.to, repair_session.lane, part, ?receivers, "coordinating a part");
        let (began, found_out) = (Instant::now(), lock(&repairer.leading).withholders());
        let coordinated =
            self.canvass.timing.timeout(self.patience, self.coordinate(repair_session, part, senders, receivers)).await;
        let (name, roll, mut aftermath) = coordinated.ok_or(Setback::Slow)??;
        let (took, adopt) = (began.elapsed(), Adopt { repair_session: repair_session.clone(), part, name });
        slot.leave(took);
        // Nobody waits for a member outside the crew, so a dealer can hold it up without holding up the attempt.
        let settled = async { _ = aftermath.wait_for(Option::is_some).await };
        // One that did not answer the roll call is owed nothing, and has nothing coming.
        let mut audience = self.canvass.fellows(receivers);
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
        tracing::debug!(repair_session.to, repair_session.lane, part, ?took, ?adopters, "a part has arrived");
        Ok((name, adopters))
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
        let spare = senders.iter().filter(is_spare).collect();
        let senders = Audience { committee: &source.committee, seats: senders, spare, needed };
        let join = |sending| Join { repair_session: repair_session.clone(), part, sending };
        // One that missed a probe may only be on a slow line. Unless it is called, it leads for the same batches.
        let mut fellows = self.canvass.fellows((0..repairer.seat.committee.n()).collect());
        fellows.spare = fellows.seats.without(receivers.among(self.route.receivers).without(fellows.spare));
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
    ) -> Result<(Digest, Seats, watch::Receiver<Aftermath>), Setback> {
        let receive_slot =
            self.repairer.serving.receive_slot(self.repairer.seat.place, repair_session).ok_or(Setback::Senders)?;
        let mut worker = receive_slot.worker(part as usize).lock().await;
        let receiving = worker.as_mut().ok_or(Setback::Senders)?;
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
        let Report::Done { name, output, .. } = report else {
            lock(&self.repairer.leading).doubts_senders = true;
            return Err(Setback::Senders);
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
            let attested = self.canvass.attest(signers, statement, |resharing| Countersign { resharing }).await;
            signers = signers_of(&attested);
            if signers.count() < repairer.seat.committee.quorum() {
                return Err(Setback::Receivers);
            }
            let (current, passed_over) = (repairer.seat.node.replica().current(), attested.statement.passed_over);
            let (_, own) = custody_of(&repairer.seat, &current).ok_or(Setback::Overtaken)?;
            let left_out = own.holders_of_any(&own.sponsored(self.sponsor, &batches)).without(signers);
            self.canvass.note_idlers(self.route.receivers.without(signers));
            if self.sponsor.is_some_and(|seat| !signers.contains(seat.into())) {
                return Err(Setback::Receivers);
            } else if left_out.without(passed_over).is_empty() {
                return Ok(attested);
            }
            let passed_over = left_out.iter().chain(passed_over.iter()).collect();
            statement = Resharing { passed_over, ..attested.statement };
        }
    }
}

fn signers_of(attested: &Attested<Resharing>) -> Seats {
    attested.signatures.iter().map(|(seat, _)| usize::from(*seat)).collect()
}
