//! Leading errands: for the batches that this member lacks, and now and then for its fellows'.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::errands::Errand;
use ledgerline_committee::Committee;
use ledgerline_ledger::{Entry, Position, Ranges, Resharing, Seats, Snapshot};
use ledgerline_sharing::Digest;
use tokio::time::{Instant, sleep};

use super::allowance::FORGIVENESS;
use super::convoy::{Convoy, Setback};
use super::rivals::COURTESY;
use super::route::Route;
use super::serve::ABANDONED;
use super::{ATTEMPTS, Keeper, TURN, custody_of};
use crate::lock;

/// A member that did not sign a batch may be about to have it. It waits this long, which also gathers small batches.
const SETTLING: Duration = Duration::from_millis(2500);
/// How long a member remembers who took no part in its errands.
const MEMORY: Duration = Duration::from_secs(120);
/// For how long after a failed transfer it leads rescues, which cost twice as much. Each further failure doubles this.
const MISTRUST: Duration = Duration::from_secs(8);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// What a member has learnt from errands.
#[derive(Default)]
pub struct Leading {
    /// Who answered probes and yet did not sign for the last one that it led, and when they last had a fair wait.
    idlers: Option<(Seats, Instant)>,
    /// Whether the senders of any have disagreed.
    pub doubts_senders: bool,
    /// What it would not sign, because a holder that seems alive was passed over.
    pub plea: Option<Resharing>,
}

impl Leading {
    pub fn idlers(&self) -> Seats {
        self.idlers.filter(|(_, at)| at.elapsed() < MEMORY).map_or(Seats::default(), |(seats, _)| seats)
    }

    pub fn note_idlers(&mut self, seats: Seats) {
        let known = self.idlers.filter(|_| !seats.is_empty() && seats.without(self.idlers()).is_empty());
        self.idlers = Some((seats, known.map_or_else(Instant::now, |(_, at)| at)));
    }
}

impl Keeper {
    /// Leads errands whenever the log says that this member lacks batches.
    pub(super) async fn catch_up(&self) {
        let (mut failures, mut failed, mut settled) = (0, Ranges::default(), 0);
        let (mut failed_transfers, mut rescues_until) = (0, Instant::now());
        loop {
            let current = self.seat.node.replica().until(|it| self.wants(it, u64::MAX).map(|_| it.clone())).await;
            let (Some(wanted), Some((_, own))) = (self.wants(&current, settled), custody_of(&self.seat, &current))
            else {
                settled = custody_of(&self.seat, &current).map_or(0, |(partition, _)| partition.extent.batches);
                sleep(SETTLING).await;
                continue;
            };
            let rescue = Instant::now() < rescues_until;
            let in_turn = async {
                let turn = self.turn(&current);
                sleep(turn).await;
                let route = self.route(&*self.seat.node.caught_up().await, &wanted, &failed, rescue).await?;
                self.await_rivals(own.reshared, turn).await;
                Some(route)
            };
            let Some(route) = self.unless_overtaken(own.reshared, in_turn).await else { continue };
            if let Some(route) = route {
                let first = &route.errands[0];
                if first.batches.meets(&failed) {
                    failed = Ranges::default();
                }
                match self.lead(&route, failures).await {
                    Ok(()) if !first.rescue => (failures, failed_transfers) = (0, 0),
                    Ok(()) | Err(Setback::Overtaken) => failures = 0,
                    // Slowness is more often a crowd than liars, and a rescue would add to it. So it gets a second try.
                    Err(why @ (Setback::Senders | Setback::Slow))
                        if !first.rescue && (failures > 0 || matches!(why, Setback::Senders)) =>
                    {
                        rescues_until = Instant::now() + MISTRUST * (1 << failed_transfers.min(4));
                        failed_transfers += 1;
                    }
                    Err(_) => {
                        failures += 1;
                        failed.add(&first.batches);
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
            let turn = sleep(TURN * self.tasks.turn(&self.seat.committee, &Digest::of("turn to stand in", &plea)));
            if self.unless_overtaken(plea.previous, turn).await.is_some()
                && !plea.passed_over.without(lock(&self.leading).idlers()).is_empty()
                && let Some(batches) = plea.batches()
                && let Some(route) =
                    self.route(&*self.seat.node.caught_up().await, &batches, &Ranges::default(), true).await
            {
                _ = self.lead(&route, 0).await;
            }
        }
    }

    /// Leads errands for fellows who get nowhere with their own, while too few hold everything for a job to run. They may
    /// well take part in another's. It comes out of this member's allowance, so each time is given room to be forgiven.
    pub(super) async fn relieve(&self) {
        let node = &self.seat.node;
        loop {
            let (previous, holders, lacked) = node.replica().until(|current| self.scarcity(current)).await;
            let (since, turn) = (Instant::now(), self.turn_among(holders, &Digest::of("turn to relieve", &previous)));
            if self.unless_overtaken(previous, sleep(COURTESY * (1 + turn))).await.is_none() {
                continue;
            }
            let current = node.caught_up().await;
            if self.scarcity(&current).is_some()
                && !lock(&self.rivals).have_advanced_since(since)
                && let Some(route) = self.route(&current, &lacked, &Ranges::default(), false).await
            {
                _ = self.lead(&route, 0).await;
                sleep(FORGIVENESS).await;
            }
        }
    }

    /// If this member is one of too few that hold everything: the last re-sharing, those few, and what the rest lack.
    fn scarcity(&self, current: &Snapshot) -> Option<(Position, Seats, Ranges)> {
        let (_, own) = custody_of(&self.seat, current).filter(|(partition, own)| partition.tenure == own.tenure)?;
        let holders = own.holders().among(current.state.roster().serving(&own.committee));
        (holders.contains(self.seat.place) && holders.count() < own.committee.quorum()).then(|| {
            let mut lacked = Ranges::default();
            (0..own.committee.n()).filter_map(|seat| own.missing(seat)).for_each(|missing| lacked.add(missing));
            (own.reshared, holders, lacked)
        })
    }

    /// What this member lacks, if anything, leaving out what its own committee has saved from batch `settled` on.
    fn wants(&self, current: &Snapshot, settled: u64) -> Option<Ranges> {
        let (_, own) = custody_of(&self.seat, current).filter(|(partition, own)| partition.receives(own.tenure))?;
        let unsettled = Ranges::from(settled..u64::MAX).without(own.unshared());
        Some(own.missing(self.seat.place)?.without(&unsettled)).filter(|wanted| !wanted.is_empty())
    }

    /// The log takes one re-sharing at a time, so the members that lack batches take turns.
    fn turn(&self, current: &Snapshot) -> Duration {
        let Some((_, own)) = custody_of(&self.seat, current) else { return TURN };
        let lacking = (0..own.committee.n()).filter(|&seat| !own.holders().contains(seat)).collect();
        TURN * self.turn_among(lacking, &Digest::of("turn to lead", &(own.tenure, own.reshared)))
    }

    /// How many of some fellows come before this member on an occasion.
    pub(super) fn turn_among(&self, seats: Seats, occasion: &Digest) -> u32 {
        let members = seats.iter().map(|seat| self.seat.committee.members[seat]).collect();
        self.tasks.turn(&Committee { members }, occasion)
    }

    async fn await_rivals(&self, previous: Position, turn: Duration) {
        let began = Instant::now();
        while began.elapsed() < ABANDONED && lock(&self.rivals).defer(previous, TURN + turn, Instant::now()) {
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
        let (Errand { partition, from, to, previous, rescue, .. }, began) = (route.errands[0].clone(), Instant::now());
        let mut submitted = false;
        let run = async {
            let attested = Convoy::new(self, route, ATTEMPTS * (1 + failures.min(7))).gather().await?;
            let (loads, holders, took) = (&attested.statement.loads, attested.signatures.len(), began.elapsed());
            let (errands, batches) = (loads.len(), loads.iter().map(|load| load.batches.count()).sum::<u64>());
            tracing::info!(%partition, from, to, rescue, errands, batches, holders, ?took, "made new sharings");
            submitted = true;
            Ok(self.seat.node.submit(&Entry::Resharing(attested)).await.map(drop)?)
        };
        let outcome = self.unless_overtaken(previous, run).await.unwrap_or(Err(Setback::Overtaken));
        if let Some(setback) = outcome.as_ref().err().filter(|_| !submitted) {
            tracing::warn!(%partition, from, to, rescue, %setback, "an errand came to nothing");
        }
        outcome
    }
}
