//! Leading errands: for the batches that this member lacks, and now and then for a fellow's.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use ledgerline_client::errands::{Adopt, Countersign, Errand, Join};
use ledgerline_client::wire::Call;
use ledgerline_committee::Committee;
use ledgerline_ledger::{Attested, Entry, Position, Ranges, Rejection, Resharing, Seats, Snapshot, Stage, Statement};
use ledgerline_sharing::Digest;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::cargo::{Cargo, fewest_senders};
use super::route::Route;
use super::serve::{ABANDONED, resharing};
use super::{Keeper, READYING, custody_of};
use crate::lock;
use crate::tasks::Report;

/// A member that did not sign a batch may be about to have it. It waits this long, which also gathers small batches.
const SETTLING: Duration = Duration::from_millis(2500);
/// How long each member waits for each one ahead of it in turn.
pub const TURN: Duration = Duration::from_secs(1);
/// A member holds back for this long after another's errand has moved on, but no longer than [`ABANDONED`] in all.
const COURTESY: Duration = Duration::from_secs(3);
/// How long one part may take at first. Each failure adds as much again.
const ATTEMPTS: Duration = Duration::from_secs(20);
/// How long those who lag are waited for: enough to get a parcel through the witnesses.
const STRAGGLING: Duration = Duration::from_secs(4);
/// How long a member remembers who took no part in its errand, or that a transfer failed.
const MEMORY: Duration = Duration::from_secs(120);
/// What a routine handoff leaves to running jobs between two errands.
const DEFERENCE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// What a member has learnt from errands.
#[derive(Default)]
pub struct Leading {
    /// Who did not sign for the last one that it led, and when that was.
    idlers: Option<(Seats, Instant)>,
    /// When it last joined anybody's.
    joined: Option<Instant>,
    /// What it would not sign, because a holder that seems alive was passed over.
    pub plea: Option<Resharing>,
}

impl Leading {
    pub fn idlers(&self) -> Seats {
        self.idlers.filter(|(_, at)| at.elapsed() < MEMORY).map_or(Seats::default(), |(seats, _)| seats)
    }

    pub fn note_errand(&mut self, joined: Instant) {
        self.joined = Some(joined);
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
        let (mut failures, mut start, mut failed_transfer, mut settled) = (0, 0, None::<Instant>, 0);
        loop {
            let current = self.seat.node.replica().until(|it| self.wants(it, u64::MAX).map(|_| it.clone())).await;
            let (Some(wanted), Some((_, own))) = (self.wants(&current, settled), custody_of(&self.seat, &current))
            else {
                settled = custody_of(&self.seat, &current).map_or(0, |(partition, _)| partition.extent.batches);
                sleep(SETTLING).await;
                continue;
            };
            if self.unless_overtaken(own.reshared, self.await_turn(&current)).await.is_none() {
                continue;
            }
            // Batches that cannot be had must not keep the member from those that can.
            let (current, passed) = (self.seat.node.caught_up().await, wanted.below(start));
            let later = wanted.without(&passed);
            let rescue = failed_transfer.is_some_and(|at| at.elapsed() < MEMORY);
            if let Some(route) = self.route(&current, later.iter().chain(passed.iter()), rescue).await {
                match self.lead(&route, failures).await {
                    Ok(()) | Err(Setback::Overtaken) => (failures, start) = (0, 0),
                    Err(Setback::Senders) if !route.errand.rescue => failed_transfer = Some(Instant::now()),
                    Err(_) => (failures, start) = (failures + 1, route.errand.batches.iter().last().unwrap_or(0) + 1),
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
                && let Some(route) = self.route(&*self.seat.node.caught_up().await, plea.batches.iter(), true).await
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
    async fn await_turn(&self, current: &Snapshot) {
        let Some((partition, own)) = custody_of(&self.seat, current) else { return };
        let members = own.committee.members.iter().enumerate().filter(|(seat, _)| !own.holders().contains(*seat));
        let lacking = Committee { members: members.map(|(_, member)| *member).collect() };
        let turn = TURN * self.tasks.turn(&lacking, &Digest::of("turn to lead", &(own.tenure, own.reshared)));
        let is_routine = own.tenure != partition.tenure
            && current.state.roster().serving(&partition.committee).count() + 1 >= partition.committee.n();
        let defers = is_routine && current.state.jobs().open().iter().any(|job| job.stage != Stage::Waiting);
        let began = Instant::now();
        sleep(turn + DEFERENCE * u32::from(defers)).await;
        let is_busy = |joined: Instant| joined > began && joined.elapsed() < COURTESY + turn;
        while began.elapsed() < ABANDONED && lock(&self.leading).joined.is_some_and(is_busy) {
            sleep(TURN).await;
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
        let run = async {
            let attested = self.gather(route, ATTEMPTS * (1 + failures.min(7))).await?;
            let (batches, holders, took) =
                (route.errand.batches.iter().count(), attested.signatures.len(), began.elapsed());
            tracing::info!(%partition, from, to, rescue, batches, holders, ?took, "made new sharings");
            Ok(self.seat.node.submit(&Entry::Resharing(attested)).await.map(drop)?)
        };
        let outcome = self.unless_overtaken(previous, run).await.unwrap_or(Err(Setback::Overtaken));
        if let Some(setback) = outcome.as_ref().err().filter(|setback| !matches!(setback, Setback::Overtaken)) {
            tracing::warn!(%partition, from, to, rescue, %setback, "an errand failed");
        }
        outcome
    }

    /// Carries each part in turn, and collects the signatures of those who got them all.
    async fn gather(&self, route: &Route, patience: Duration) -> Result<Attested<Resharing>, Setback> {
        let (errand, own) = (&route.errand, &self.seat.committee);
        let parts = Cargo::new(&self.seat, &errand.batches).ok_or(Rejection::Malformed)?.parts();
        let (mut receivers, mut names) = (route.receivers, Vec::new());
        for part in 0..parts as u32 {
            receivers = self.convene(route, part, receivers).await?;
            let name = timeout(patience, self.conduct()).await.ok().flatten().ok_or(Setback::Senders)?;
            let adopted = self.ask(own, receivers, Adopt { errand: errand.clone(), name }, patience, |&it| it).await;
            receivers = adopted.iter().map(|(seat, _)| *seat).collect();
            names.push(name);
        }
        let mut attested = self.attest(receivers, resharing(errand, &names), Countersign).await;
        let signers: Seats = attested.signatures.iter().map(|(seat, _)| usize::from(*seat)).collect();
        if signers.count() < own.quorum() {
            return Err(Setback::Receivers);
        }
        lock(&self.leading).idlers = Some((Seats::from_iter(0..own.n()).without(signers), Instant::now()));

        let current = self.seat.node.replica().current();
        let holders = custody_of(&self.seat, &current).ok_or(Setback::Overtaken)?.1.holders_of_any(&errand.batches);
        let passed_over = holders.without(signers);
        if !passed_over.is_empty() {
            attested = self.attest(signers, Resharing { passed_over, ..attested.statement }, Countersign).await;
        }
        // Whoever signed only the first time is left out too, and takes no part as far as this member is concerned.
        let signers: Seats = attested.signatures.iter().map(|(seat, _)| usize::from(*seat)).collect();
        let left_out = holders.without(signers);
        if left_out != passed_over && signers.count() >= own.quorum() {
            lock(&self.leading).idlers = Some((left_out, Instant::now()));
            let statement = Resharing { passed_over: left_out, ..attested.statement };
            attested = self.attest(signers, statement, Countersign).await;
        }
        Ok(attested)
    }

    /// Has senders and receivers take their places. Returns the receivers that did.
    async fn convene(&self, route: &Route, part: u32, receivers: Seats) -> Result<Seats, Setback> {
        let (errand, own, current) = (&route.errand, &self.seat.committee, self.seat.node.replica().current());
        let source =
            &current.state.partition(errand.partition)?.custody(errand.from).ok_or(Setback::Overtaken)?.committee;
        let join = |sending| Join { errand: errand.clone(), part, sending };
        let (senders, receivers) = tokio::join!(
            self.ask(source, route.senders, join(true), READYING, |&holds| holds),
            self.ask(own, receivers, join(false), READYING, |&ready| ready),
        );
        let receivers: Seats = receivers.iter().map(|(seat, _)| *seat).collect();
        if receivers.count() < own.quorum() || !receivers.contains(self.seat.place) {
            Err(Setback::Receivers)
        } else if senders.len() < fewest_senders(source, errand.rescue) {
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
        let Report::Done { name, output } = receiving.running.next().await else { return None };
        receiving.result = Some((name, output));
        Some(name)
    }

    /// Asks some fellows to sign a statement, and keeps the genuine signatures.
    pub(super) async fn attest<T, C>(&self, seats: Seats, statement: T, request: impl Fn(T) -> C) -> Attested<T>
    where
        T: Statement + Clone,
        C: Call<Reply = Option<ledgerline_committee::Signature>> + Clone,
    {
        let (own, digest) = (&self.seat.committee, statement.digest(self.seat.node.network()));
        let replies = self.ask(own, seats, request(statement.clone()), READYING, Option::is_some).await;
        let genuine = |(seat, reply): (usize, C::Reply)| {
            reply.filter(|signature| own.members[seat].id.signed(&digest, signature)).map(|it| (seat as u8, it))
        };
        Attested { statement, signatures: replies.into_iter().filter_map(genuine).collect() }
    }

    /// Calls some members at once, and returns the good replies. Once 2t+1 are in, the rest get only a little longer.
    async fn ask<C: Call + Clone>(
        &self,
        committee: &Committee,
        seats: Seats,
        call: C,
        patience: Duration,
        is_good: impl Fn(&C::Reply) -> bool,
    ) -> Vec<(usize, C::Reply)> {
        let mut calls = FuturesUnordered::new();
        for (seat, call) in seats.iter().zip(std::iter::repeat(call)) {
            calls.push(async move { (seat, self.presence.ask(&committee.members[seat].id, call, patience).await) });
        }
        let (began, mut good) = (Instant::now(), Vec::new());
        let mut deadline = began + patience;
        while let Ok(Some((seat, reply))) = timeout_at(deadline, calls.next()).await {
            good.extend(reply.filter(&is_good).map(|reply| (seat, reply)));
            if good.len() >= committee.quorum() {
                deadline = deadline.min(Instant::now() + began.elapsed() + STRAGGLING);
            }
        }
        good
    }
}
