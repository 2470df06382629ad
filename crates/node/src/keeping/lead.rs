//! Leading errands: for the batches that this member lacks, and now and then for a fellow's.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::errands::{Adopt, Countersign, Errand, Join};
use ledgerline_committee::{Committee, PublicKey};
use ledgerline_ledger::{Attested, Entry, Position, Ranges, Rejection, Resharing, Seats, Snapshot};
use ledgerline_sharing::Digest;
use tokio::time::{Instant, sleep, timeout};

use super::ask::Audience;
use super::cargo::{Cargo, fewest_senders};
use super::route::Route;
use super::serve::{ABANDONED, resharing};
use super::succession::{is_routine, running};
use super::{Keeper, READYING, custody_of};
use crate::lock;
use crate::tasks::Report;

/// A member that did not sign a batch may be about to have it. It waits this long, which also gathers small batches.
const SETTLING: Duration = Duration::from_millis(2500);
/// How long each member waits for each one ahead of it in turn.
pub const TURN: Duration = Duration::from_secs(1);
/// A member holds back for this long after another's errand has moved on, but no longer than [`ABANDONED`] in all.
const COURTESY: Duration = Duration::from_secs(8);
/// How long one part may take at first. Each failure adds as much again.
const ATTEMPTS: Duration = Duration::from_secs(20);
/// How long a member remembers who took no part in its errand, or that a transfer failed.
const MEMORY: Duration = Duration::from_secs(120);
/// What a routine handoff leaves to running jobs between two errands.
const DEFERENCE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// What a member has learnt from errands.
#[derive(Default)]
pub struct Leading {
    /// Who answered probes and yet did not sign for the last one that it led, and when they last had a fair wait.
    idlers: Option<(Seats, Instant)>,
    /// The last fellow whose errand it heard from, the re-sharing that this is to follow, and when that was.
    rival: Option<(PublicKey, Position, Instant)>,
    /// What it would not sign, because a holder that seems alive was passed over.
    pub plea: Option<Resharing>,
}

impl Leading {
    pub fn idlers(&self) -> Seats {
        self.idlers.filter(|(_, at)| at.elapsed() < MEMORY).map_or(Seats::default(), |(seats, _)| seats)
    }

    fn note_idlers(&mut self, seats: Seats) {
        let known = self.idlers.filter(|_| !seats.is_empty() && seats.without(self.idlers()).is_empty());
        self.idlers = Some((seats, known.map_or_else(Instant::now, |(_, at)| at)));
    }
}

/// Why an errand came to nothing.
#[derive(Debug, thiserror::Error)]
enum Setback {
    #[error("too few senders hold the batches, or agree, or finish")]
    Senders,
    #[error("too few members receive the batches, or sign for them")]
    Receivers,
    #[error("another errand came first")]
    Overtaken,
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

impl Keeper {
    /// Leads errands whenever the log says that this member lacks batches.
    pub(super) async fn catch_up(&self) {
        let (mut failures, mut failed, mut failed_transfer, mut settled) = (0, Ranges::default(), None::<Instant>, 0);
        loop {
            let current = self.seat.node.replica().until(|it| self.wants(it, u64::MAX).map(|_| it.clone())).await;
            let (Some(wanted), Some((_, own))) = (self.wants(&current, settled), custody_of(&self.seat, &current))
            else {
                settled = custody_of(&self.seat, &current).map_or(0, |(partition, _)| partition.extent.batches);
                sleep(SETTLING).await;
                continue;
            };
            let rescue = failed_transfer.is_some_and(|at| at.elapsed() < MEMORY);
            let in_turn = async {
                let turn = self.turn(&current);
                sleep(turn).await;
                let route = self.route(&*self.seat.node.caught_up().await, &wanted, &failed, rescue).await?;
                self.await_rivals(own.reshared, turn).await;
                Some(route)
            };
            let Some(route) = self.unless_overtaken(own.reshared, in_turn).await else { continue };
            if let Some(route) = route {
                if route.errand.batches.iter().any(|batch| failed.contains(batch)) {
                    failed = Ranges::default();
                }
                match self.lead(&route, failures).await {
                    Ok(()) | Err(Setback::Overtaken) => failures = 0,
                    Err(Setback::Senders) if !route.errand.rescue => failed_transfer = Some(Instant::now()),
                    Err(_) => {
                        failures += 1;
                        route.errand.batches.as_slice().iter().for_each(|range| failed.insert(range.clone()));
                    }
                }
            } else {
                failures += 1;
            }
            if failures > 0 {
                settled = custody_of(&self.seat, &current).map_or(0, |(partition, _)| partition.extent.batches);
                sleep(LONGEST_PAUSE.min(TURN * failures)).await;
            }
        }
    }

    /// Leads an errand that another could not finish without passing over a holder. The other may have left the holder
    /// out on purpose, or the holder may take no part on purpose, and only an errand of its own tells a member which.
    pub(super) async fn stand_in(&self) {
        loop {
            self.pleaded.notified().await;
            let Some(plea) = lock(&self.leading).plea.take() else { continue };
            let turn = sleep(TURN * self.tasks.turn(&self.seat.committee, &plea.transcripts));
            if self.unless_overtaken(plea.previous, turn).await.is_some()
                && !plea.passed_over.without(lock(&self.leading).idlers()).is_empty()
                && let Some(route) =
                    self.route(&*self.seat.node.caught_up().await, &plea.batches, &Ranges::default(), true).await
            {
                _ = self.lead(&route, 0).await;
            }
        }
    }

    /// What this member lacks, if anything, leaving out what its own committee has saved from batch `settled` on.
    fn wants(&self, current: &Snapshot, settled: u64) -> Option<Ranges> {
        let (_, own) = custody_of(&self.seat, current).filter(|(partition, own)| partition.receives(own.tenure))?;
        let unsettled = Ranges::from(settled..u64::MAX).without(own.unshared());
        Some(own.missing(self.seat.place)?.without(&unsettled)).filter(|wanted| !wanted.is_empty())
    }

    /// The log takes one re-sharing at a time, so the members that lack batches take turns. Only a committee
    /// that is whole, or nearly, gives way to jobs: the nearer a partition is to loss, the sooner it gets the machines.
    fn turn(&self, current: &Snapshot) -> Duration {
        let Some((partition, own)) = custody_of(&self.seat, current) else { return TURN };
        let members = own.committee.members.iter().enumerate().filter(|(seat, _)| !own.holders().contains(*seat));
        let lacking = Committee { members: members.map(|(_, member)| *member).collect() };
        let turn = TURN * self.tasks.turn(&lacking, &Digest::of("turn to lead", &(own.tenure, own.reshared)));
        let defers =
            own.tenure != partition.tenure && is_routine(partition, current) && running(current).next().is_some();
        turn + DEFERENCE * u32::from(defers)
    }

    /// Notes that a fellow's errand has moved on.
    pub(super) fn hear_of(&self, leader: PublicKey, previous: Position) {
        if leader != self.seat.node.id() && self.seat.committee.seat_of(&leader).is_some() {
            lock(&self.leading).rival = Some((leader, previous, Instant::now()));
        }
    }

    /// Of two errands at once, one is wasted.
    async fn await_rivals(&self, previous: Position, turn: Duration) {
        let is_live = |(leader, after, at): (PublicKey, Position, Instant)| {
            after >= previous && at.elapsed() < COURTESY + turn && self.tasks.bench().is_expected(&leader)
        };
        let began = Instant::now();
        while began.elapsed() < ABANDONED && lock(&self.leading).rival.is_some_and(is_live) {
            sleep(TURN + turn).await;
        }
    }

    /// Gives up on `work` when the log takes a successor to the re-sharing at `previous`.
    async fn unless_overtaken<T>(&self, previous: Position, work: impl Future<Output = T>) -> Option<T> {
        let overtaken = |current: &Arc<Snapshot>| {
            let receiving = custody_of(&self.seat, current).filter(|(partition, own)| partition.receives(own.tenure));
            receiving.is_none_or(|(_, own)| own.reshared > previous).then_some(())
        };
        tokio::select! {
            biased;
            () = self.seat.node.replica().until(overtaken) => None,
            done = work => Some(done),
        }
    }

    async fn lead(&self, route: &Route, failures: u32) -> Result<(), Setback> {
        let (Errand { partition, from, to, previous, rescue, .. }, began) = (route.errand.clone(), Instant::now());
        let mut submitted = false;
        let run = async {
            let attested = self.gather(route, ATTEMPTS * (1 + failures.min(7))).await?;
            let (batches, holders, took) =
                (route.errand.batches.iter().count(), attested.signatures.len(), began.elapsed());
            tracing::info!(%partition, from, to, rescue, batches, holders, ?took, "made new sharings");
            submitted = true;
            Ok(self.seat.node.submit(&Entry::Resharing(attested)).await.map(drop)?)
        };
        let outcome = self.unless_overtaken(previous, run).await.unwrap_or(Err(Setback::Overtaken));
        if let Some(setback) = outcome.as_ref().err().filter(|_| !submitted) {
            tracing::warn!(%partition, from, to, rescue, %setback, "an errand came to nothing");
        }
        outcome
    }

    /// Carries each part in turn, and collects the signatures of those who got them all.
    async fn gather(&self, route: &Route, patience: Duration) -> Result<Attested<Resharing>, Setback> {
        let errand = &route.errand;
        let parts = Cargo::new(&self.seat, &errand.batches).ok_or(Rejection::Malformed)?.parts();
        let (mut receivers, mut names) = (route.receivers, Vec::new());
        for part in 0..parts as u32 {
            receivers = self.convene(route, part, receivers).await?;
            let name = timeout(patience, self.conduct()).await.ok().flatten().ok_or(Setback::Senders)?;
            receivers = self.poll(self.fellows(receivers), Adopt { errand: errand.clone(), name }, patience).await;
            names.push(name);
        }
        self.collect(route, receivers, resharing(errand, &names)).await
    }

    /// Each time that a holder does not sign, the others are asked to sign again, passing it over.
    async fn collect(
        &self,
        route: &Route,
        mut signers: Seats,
        mut statement: Resharing,
    ) -> Result<Attested<Resharing>, Setback> {
        loop {
            let attested = self.attest(signers, statement, Countersign).await;
            signers = attested.signatures.iter().map(|(seat, _)| usize::from(*seat)).collect();
            if signers.count() < self.seat.committee.quorum() {
                return Err(Setback::Receivers);
            }
            let (current, passed_over) = (self.seat.node.replica().current(), attested.statement.passed_over);
            let (_, own) = custody_of(&self.seat, &current).ok_or(Setback::Overtaken)?;
            let left_out = own.holders_of_any(&route.errand.batches).without(signers);
            lock(&self.leading).note_idlers(route.receivers.without(signers));
            if left_out.without(passed_over).is_empty() {
                return Ok(attested);
            }
            let passed_over = left_out.iter().chain(passed_over.iter()).collect();
            statement = Resharing { passed_over, ..attested.statement };
        }
    }

    /// Has senders and receivers take their places. Returns the receivers that did.
    async fn convene(&self, route: &Route, part: u32, receivers: Seats) -> Result<Seats, Setback> {
        let (errand, current) = (&route.errand, self.seat.node.replica().current());
        let source = current.state.partition(errand.partition)?.custody(errand.from).ok_or(Setback::Overtaken)?;
        let senders = Audience { committee: &source.committee, seats: route.senders, spare: route.senders };
        let join = |sending| Join { errand: errand.clone(), part, sending };
        let (senders, receivers) = tokio::join!(
            self.poll(senders, join(true), READYING),
            self.poll(self.fellows(receivers), join(false), READYING),
        );
        if receivers.count() < self.seat.committee.quorum() || !receivers.contains(self.seat.place) {
            Err(Setback::Receivers)
        } else if senders.count() < fewest_senders(&source.committee, errand.rescue) {
            Err(Setback::Senders)
        } else {
            Ok(receivers)
        }
    }

    /// Conducts the part that this member has joined, and returns the name of its result.
    async fn conduct(&self) -> Option<Digest> {
        let mut desk = self.serving.desks[self.seat.place].lock().await;
        let receiving = desk.receiving.as_mut()?;
        receiving.running.conduct();
        let Report::Done { name, output, .. } = receiving.running.next().await else { return None };
        receiving.result = Some((name, output));
        Some(name)
    }
}
