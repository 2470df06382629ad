//! Leading repair sessions: for the batches that this member lacks, and now and then for its fellows'.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::Place;
use ledgerline_ledger::{Custody, Position, Ranges, Seats, Snapshot};
use ledgerline_messages::repair_sessions::RepairSession;
use ledgerline_seat::Index;
use ledgerline_sharing::Digest;
use ledgerline_store::BatchId;
use tokio::time::{Instant, sleep};

use super::floor::COURTESY;
use super::rate_limit::{FORGIVENESS, REST, RateLimit};
use super::repair_pipeline::{RepairPipeline, Setback};
use super::route::Route;
use super::{ATTEMPTS, Repairer};
use crate::{TURN, custody_of, lock};

/// A member that did not sign a batch may be about to have it. It waits this long, which also gathers small batches.
const SETTLING: Duration = Duration::from_millis(2500);
/// For how long after a failed transfer it leads rescues, which cost twice as much. Each further failure doubles this.
const MISTRUST: Duration = Duration::from_secs(8);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);

/// What a member has learnt from repair sessions.
#[derive(Default)]
pub struct Leading {
    /// Whether the senders of any have disagreed.
    pub(crate) doubts_senders: bool,
    /// Whether its next repair sessions are to be a [salvage](super::salvage).
    pub(crate) salvages: bool,
    /// The dealers that have kept a parcel from a receiver, each as the senders' tenure and its place.
    withholders: BTreeSet<(u64, Place)>,
    /// The last that each leader has made.
    pub(crate) pleas: BTreeMap<Place, Plea>,
}

/// What a member would not sign, because a holder that seems alive was passed over.
pub struct Plea {
    passed_over: Seats,
    /// The sharings that were to be replaced.
    sharings: Vec<BatchId>,
}

impl Plea {
    pub(crate) fn new(passed_over: Seats, batches: &Ranges, index: &Index) -> Self {
        let sharings = batches.iter().filter_map(|batch| Some(index.get(batch)?.id())).collect();
        Self { passed_over, sharings }
    }

    /// Its batches that nobody has shared anew since.
    fn unmet(&self, index: &Index) -> Ranges {
        self.sharings.iter().filter(|id| index.has(id)).map(|id| id.sequence).collect()
    }
}

impl Leading {
    /// How many dealers have been found to keep parcels back.
    pub(crate) fn withholders(&self) -> usize {
        self.withholders.len()
    }

    /// Takes note of the parcels that were never handed to members who then `missed` a part. Says whether there were any.
    pub(crate) fn note_debts(&mut self, from: u64, debts: &[(Place, Place)], missed: Seats) -> bool {
        let dealers = Vec::from_iter(debts.iter().filter(|debt| missed.contains(debt.0)).map(|debt| (from, debt.1)));
        self.withholders.extend(&dealers);
        !dealers.is_empty()
    }
}

impl Repairer {
    /// Leads repair sessions whenever the log says that this member lacks batches.
    pub(super) async fn catch_up(&self) {
        let (mut failures, mut failed, mut settled) = (0, Ranges::default(), 0);
        let (mut failed_transfers, mut rescues_until, me) = (0, Instant::now(), self.seat.place);
        loop {
            if self.wants(&self.seat.node.replica().current(), u64::MAX).is_none() {
                self.floor_of(false).forgive();
            }
            self.serving.await_dock(self.seat.place).await;
            let current = self.seat.node.replica().until(|it| self.wants(it, u64::MAX).map(|_| it.clone())).await;
            if self.wants(&current, settled).is_none() {
                settled = custody_of(&self.seat, &current).map_or(0, |(partition, _)| partition.extent.batches);
                sleep(SETTLING).await;
                continue;
            }
            let Some(floor) = self.await_floor(|it| self.wants(it, settled)).await else { continue };
            let current = self.seat.node.caught_up().await;
            let Some(wanted) = self.wants(&current, settled) else { continue };
            let route = self.route(&current, &wanted, &failed, Instant::now() < rescues_until).await;
            let mut is_served = false;
            if let Some(route) = route {
                let first = &route.repair_sessions[0];
                if first.batches.meets(&failed) {
                    failed = Ranges::default();
                }
                let outcome = self.lead(&route, Seats::default().with(me), Some(me as u8), failures).await;
                is_served = outcome.is_ok();
                match outcome {
                    Ok(()) if !first.rescue => (failures, failed_transfers) = (0, 0),
                    Ok(()) | Err(Setback::Overtaken) => failures = 0,
                    // Slowness is more often a crowd than liars, and a rescue would add to it. So it gets a second try.
                    Err(why @ (Setback::Senders | Setback::Slow))
                        if !first.rescue && (failures > 0 || matches!(why, Setback::Senders)) =>
                    {
                        rescues_until = Instant::now() + MISTRUST * (1 << failed_transfers.min(4));
                        failed_transfers += 1;
                    }
                    // A new committee has no former sharings.
                    Err(Setback::Crowded) => {
                        self.seat.give_up("it has been topped up too often").await;
                        failures += 1;
                    }
                    Err(_) => {
                        failures += 1;
                        failed.add(&first.batches);
                    }
                }
            } else {
                failures += 1;
            }
            drop(floor);
            // A pass that ends as overtaken is charged too, as one does whose leader alone cannot write.
            let needs_rest = !is_served && self.own_limit(RateLimit::needs_rest);
            if failures > 0 || needs_rest {
                settled = custody_of(&self.seat, &current).map_or(0, |(partition, _)| partition.extent.batches);
                sleep(if needs_rest { REST } else { LONGEST_PAUSE.min(TURN * failures) }).await;
            }
        }
    }

    /// Leads a repair session that another could not finish without passing over a holder. The other may have left the holder
    /// out on purpose, or the holder may take no part on purpose, and only a repair session of its own tells a member which.
    ///
    /// A plea costs a liar little, so leaders are heard by turns, and only with what this member's rate limit can spare.
    pub(super) async fn stand_in(&self) {
        let (index, mut last) = (self.seat.index(), 0);
        loop {
            while !self.own_limit(RateLimit::can_spare) {
                sleep(TURN).await;
            }
            let next = {
                let pleas = &mut lock(&self.leading).pleas;
                let leader = pleas.range(last + 1..).chain(&*pleas).next().map(|(&leader, _)| leader);
                leader.and_then(|leader| pleas.remove_entry(&leader))
            };
            let Some((leader, plea)) = next else {
                self.pleaded.notified().await;
                continue;
            };
            last = leader;
            let occasion = Digest::of("turn to stand in", &(leader as u64, plea.passed_over));
            sleep(TURN * self.tasks.turn(&self.seat.committee, &occasion)).await;
            self.serving.await_dock(self.seat.place).await;
            let current = self.seat.node.caught_up().await;
            self.seat.reach(&current).await;
            let Some((_, own)) = custody_of(&self.seat, &current) else { return };
            let unmet = plea.unmet(&index.borrow());
            let sponsor = Some(leader as u8).filter(|_| !own.can_remake(&unmet));
            let unmet = own.sponsored(sponsor, &unmet);
            // The plea may have come of a salvage, and then it takes one to answer it.
            for _ in 0..2 {
                if !unmet.is_empty()
                    && !plea.passed_over.without(self.canvass.idlers()).is_empty()
                    && let Some(route) = self.route(&current, &unmet, &Ranges::default(), true).await
                    && let Err(Setback::Senders) =
                        self.lead(&route, route.receivers.without(plea.passed_over), sponsor, 0).await
                {
                    continue;
                }
                break;
            }
        }
    }

    /// Leads repair sessions for fellows who get nowhere with their own, while too few hold everything for a job to run. They may
    /// well take part in another's. It counts against this member's rate limit, so each time is given room to be forgiven.
    pub(super) async fn relieve(&self) {
        let node = &self.seat.node;
        loop {
            let (previous, holders, lacked) = node.replica().until(|current| self.scarcity(current)).await;
            let (since, turn) = (Instant::now(), self.turn_among(holders, &Digest::of("turn to relieve", &previous)));
            if self
                .unless(|it| self.is_past(it, previous), self.canvass.timing.sleep(COURTESY * (1 + turn)))
                .await
                .is_none()
            {
                continue;
            }
            let current = node.caught_up().await;
            if self.scarcity(&current).is_some()
                && self.floor_of(false).arrival <= Some(since)
                && let Some(route) = self.route(&current, &lacked, &Ranges::default(), false).await
            {
                let needy = Vec::from_iter(route.receivers.without(holders).iter().map(|seat| seat as u8));
                let by_turns = needy.get(current.state.position().0 as usize % needy.len().max(1)).copied();
                _ = self.lead(&route, route.receivers, by_turns.filter(|_| !self.has_room(None, &lacked)), 0).await;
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
            (0..own.committee.n()).filter_map(|seat| own.lacked(seat)).for_each(|theirs| lacked.add(&theirs));
            (own.reshared, holders, lacked)
        })
    }

    /// What this member lacks, if anything, leaving out what its own committee has saved from batch `settled` on.
    fn wants(&self, current: &Snapshot, settled: u64) -> Option<Ranges> {
        let own = self.receiving(current)?;
        let unsettled = Ranges::from(settled..u64::MAX).without(own.unshared());
        Some(own.lacked(self.seat.place)?.without(&unsettled)).filter(|wanted| !wanted.is_empty())
    }

    /// How many of some fellows come before this member on an occasion.
    pub(super) fn turn_among(&self, seats: Seats, occasion: &Digest) -> u32 {
        self.tasks.turn_among(&self.seat.committee, seats, occasion)
    }

    /// Whether the log has taken a re-sharing after the one at `previous`, or will take none.
    fn is_past(&self, current: &Snapshot, previous: Position) -> bool {
        self.receiving(current).is_none_or(|own| own.reshared > previous)
    }

    /// This member's committee, while that may be given new sharings.
    fn receiving<'a>(&self, current: &'a Snapshot) -> Option<&'a Custody> {
        custody_of(&self.seat, current).filter(|(partition, own)| partition.receives(own.tenure)).map(|(_, own)| own)
    }

    /// Gives up on `work` when the log makes it needless.
    pub(super) async fn unless<T>(
        &self,
        is_needless: impl Fn(&Snapshot) -> bool,
        work: impl Future<Output = T>,
    ) -> Option<T> {
        tokio::select! {
            biased;
            () = self.seat.node.replica().until(|current: &Arc<Snapshot>| is_needless(current).then_some(())) => None,
            done = work => Some(done),
        }
    }

    /// Leads a repair pipeline for as long as any of the `needy` lacks any of its batches.
    async fn lead(&self, route: &Route, needy: Seats, sponsor: Option<u8>, failures: u32) -> Result<(), Setback> {
        let RepairSession { partition, from, to, rescue, .. } = route.repair_sessions[0];
        let batches = route.batches();
        let is_needless = |current: &Snapshot| {
            self.receiving(current).is_none_or(|own| needy.without(own.holders_of_all(&batches)).is_empty())
        };
        self.helm_is_wanted.notify_waiters();
        let _helm = self.unless(is_needless, self.helm.lock()).await.ok_or(Setback::Overtaken)?;
        let _floor = self.seize_floor(&batches);
        let run = async {
            self.serving.await_dock(self.seat.place).await;
            RepairPipeline::new(self, route, sponsor, ATTEMPTS * (1 + failures.min(7))).run().await.inspect_err(
                |setback| {
                    tracing::warn!(%partition, from, to, rescue, %setback, "a repair session came to nothing");
                },
            )
        };
        let outcome = self.unless(is_needless, run).await.unwrap_or(Err(Setback::Overtaken));
        // Senders may only have been slow, so a rescue and a salvage take turns while they fail for want of them.
        let is_salvage = !route.repair_sessions[0].sharings.is_empty();
        lock(&self.leading).salvages = match outcome {
            Err(Setback::Senders | Setback::Slow) => rescue && !is_salvage,
            Err(Setback::Receivers) => is_salvage,
            _ => false,
        };
        outcome
    }
}
