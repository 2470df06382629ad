//! Leading repair sessions: for the batches that this member lacks, and now and then for its fellows'.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::Place;
use ledgerline_ledger::{Custody, Position, Ranges, Seats, Snapshot};
use ledgerline_messages::repair_sessions::{RepairSession, Track};
use ledgerline_sharing::Digest;
use tokio::time::{Instant, sleep};

use super::floor::{COURTESY, Lead};
use super::passing_over::Plea;
use super::rate_limit::{FORGIVENESS, REST, RateLimit};
use super::repair_pipeline::{RepairPipeline, Setback};
use super::route::{Route, short_of_holders};
use super::{ATTEMPTS, Repairer};
use crate::{TURN, custody_of, lock};

/// A member that did not sign a batch may be about to have it. It waits this long, which also gathers small batches.
const SETTLING: Duration = Duration::from_millis(2500);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// A leader whose plea is refused leaves the floor to those who stand in, for as long as its own signatures count.
const PLEADING: Duration = Duration::from_secs(60);

/// What a member has learnt from repair sessions.
#[derive(Default)]
pub struct Leading {
    /// By track, whether its next repair sessions are to be a [salvage](super::salvage).
    pub(crate) salvages: [bool; Track::ALL.len()],

    /// The dealers that have kept a parcel from a receiver, each as the senders' tenure and its place.
    withholders: BTreeSet<(u64, Place)>,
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

/// Why a member leads.
#[derive(Clone, Copy, Debug)]
enum Cause {
    /// It lacks the batches.
    Own,
    /// It [stands in](Repairer::stand_in) for a leader that could not do without passing over a holder.
    Plea { needy: Seats, sponsor: Option<u8> },
    /// Those who lack them have [got nowhere](Repairer::relieve).
    Relief { sponsor: Option<u8> },
}

impl Repairer {
    /// Leads repair sessions whenever the log says that this member lacks batches that go on a track.
    pub(super) async fn catch_up(&self, track: Track) {
        let (mut failures, mut failed, mut settled, me) = (0, Ranges::default(), 0, self.seat.place);
        let share = |current: &Snapshot| {
            let share = self.share_of(track, &self.wants(current, u64::MAX)?, current);
            Some(share.without(&self.carried_on_another(track))).filter(|it| !it.is_empty())
        };
        loop {
            if self.wants(&self.seat.node.replica().current(), u64::MAX).is_none() {
                self.floor(track).forgive();
            }
            let current = self.seat.node.replica().until(|it| self.wants(it, u64::MAX).map(|_| it.clone())).await;
            // Only the index has the batches' sizes.
            self.seat.reach(&current).await;
            if share(&current).is_none() {
                self.floor(track).forgive();
                sleep(TURN / 4).await;
                continue;
            }
            let saved = |current: &Snapshot| {
                custody_of(&self.seat, current).map_or(0, |(partition, _)| partition.extent.batches)
            };
            let wants = |current: &Snapshot| {
                let (share, settled) = (share(current)?, self.wants(current, settled)?);
                Some(share.without(&share.without(&settled)).without(&self.serving.pledged(me)))
                    .filter(|it| !it.is_empty())
            };
            if wants(&current).is_none() {
                settled = saved(&*self.seat.node.caught_up().await);
                sleep(SETTLING).await;
                continue;
            }
            let Some(floor) = self.await_floor(track, wants).await else { continue };
            let current = self.seat.node.caught_up().await;
            let Some(wanted) = wants(&current) else { continue };
            let mut is_served = false;
            if let Some(route) = self.route(track, &current, &wanted, &failed).await {
                let first = &route.repair_sessions[0].batches;
                if first.meets(&failed) {
                    failed = Ranges::default();
                }
                let outcome = self.lead(floor, &route, Cause::Own, failures).await;
                is_served = outcome.is_ok();
                match outcome {
                    Ok(()) | Err(Setback::Overtaken) => failures = 0,
                    Err(Setback::Refused) => {
                        let is_met = |it: &Snapshot| self.wants(it, u64::MAX).is_none_or(|wanted| !wanted.meets(first));
                        self.unless(is_met, self.rest(PLEADING)).await;
                        failures += 1;
                    }
                    // A new committee has no former sharings.
                    Err(Setback::Crowded) => {
                        self.seat.give_up("it has been topped up too often").await;
                        failures += 1;
                    }
                    Err(_) => {
                        failures += 1;
                        failed.add(first);
                    }
                }
            } else {
                drop(floor);
                failures += 1;
            }
            // A pass that ends as overtaken is charged too, as one does whose leader alone cannot write.
            let needs_rest = !is_served && self.own_limit(RateLimit::needs_rest);
            if failures > 0 || needs_rest {
                settled = saved(&current);
                tokio::join!(sleep(LONGEST_PAUSE.min(TURN * failures)), self.rest(REST * needs_rest.into()));
            }
        }
    }

    /// What this member's repair pipelines on other tracks carry. A second load of any would push the first out of its fellows' docks.
    fn carried_on_another(&self, track: Track) -> Ranges {
        self.floor(if track == Track::Small { Track::Large } else { Track::Small }).batches.clone()
    }

    /// Waits for some time, but not while any batch is short of holders. Fellows hold no long pause against a leader for those.
    async fn rest(&self, time: Duration) {
        self.unless(|current| !self.short_batches(current).is_empty(), sleep(time)).await;
    }

    /// The saved batches that are [short](Self::short_of).
    pub(super) fn short_batches(&self, current: &Snapshot) -> Ranges {
        let saved = custody_of(&self.seat, current).map_or(0, |(partition, _)| partition.extent.batches);
        self.short_of(&(0..saved).into(), current)
    }

    /// Those of some batches that under 2t+1 members of this one's committee hold, of those who seem to be there.
    pub(super) fn short_of(&self, batches: &Ranges, current: &Snapshot) -> Ranges {
        let Some((_, own)) = custody_of(&self.seat, current) else { return Ranges::default() };
        let serving = current.state.roster().serving(&own.committee);
        short_of_holders(own, serving.without(self.tasks.detector.silent(&own.committee)), batches)
    }

    /// Answers [pleas](super::passing_over), with what this member's rate limit can spare.
    pub(super) async fn stand_in(&self) {
        loop {
            while !self.own_limit(RateLimit::can_spare) {
                sleep(TURN).await;
            }
            let next = lock(&self.pleas).hear_next();
            let Some((leader, plea)) = next else {
                self.pleaded.notified().await;
                continue;
            };
            // One load shows whether the holders take part. The plea may have come of a salvage, and then it takes one to answer it.
            if let Some(Ok(()) | Err(Setback::Senders)) = self.answer(leader, &plea, 1).await {
                self.answer(leader, &plea, usize::MAX).await;
            }
            if self.wants(&self.seat.node.replica().current(), u64::MAX).is_none() {
                [Track::Small, Track::Large].into_iter().for_each(|track| self.floor(track).forgive());
            }
        }
    }

    /// Leads for so many `loads` of a plea's batches in this member's turn, unless a fellow has got them there by then, or it has itself failed with those holders.
    async fn answer(&self, leader: Place, plea: &Plea, loads: usize) -> Option<Result<(), Setback>> {
        let index = self.seat.index();
        let unmet = plea.unmet(&index.borrow());
        let sponsor = Some(leader as u8).filter(|_| !self.seat.can_remake(&unmet));
        let wants = |current: &Snapshot| {
            let (own, index) = (self.receiving(current)?, index.borrow());
            let unmet = own.sponsored(sponsor, &plea.unmet(&index));
            let has_tried = lock(&self.pleas).against(plea.passed_over, &unmet, &index).contains(self.seat.place);
            Some(unmet).filter(|unmet| !unmet.is_empty() && !has_tried)
        };
        let track = self.track_for(&unmet);
        let floor = self.await_floor(track, wants).await?;
        let current = self.seat.node.caught_up().await;
        self.seat.reach(&current).await;
        let mut route = self.route(track, &current, &wants(&current)?, &Ranges::default()).await?;
        route.repair_sessions.truncate(loads);
        let needy = route.receivers.without(plea.passed_over);
        Some(self.lead(floor, &route, Cause::Plea { needy, sponsor }, 0).await)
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
            let (current, track) = (node.caught_up().await, self.track_for(&lacked));
            if self.scarcity(&current).is_some()
                && self.arrival() <= Some(since)
                && let Some(route) = self.route(track, &current, &lacked, &Ranges::default()).await
            {
                let needy = Vec::from_iter(route.receivers.without(holders).iter().map(|seat| seat as u8));
                let by_turns = needy.get(current.state.position().0 as usize % needy.len().max(1)).copied();
                let sponsor = by_turns.filter(|_| !self.has_room(None, &lacked));
                _ = self.lead(self.seize_floor(track, &lacked), &route, Cause::Relief { sponsor }, 0).await;
                self.rest(FORGIVENESS).await;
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

    /// Leads a repair pipeline for as long as any of those whom it is for lacks any of its batches.
    async fn lead(&self, floor: Lead<'_>, route: &Route, cause: Cause, failures: u32) -> Result<(), Setback> {
        let RepairSession { partition, from, to, rescue, .. } = route.repair_sessions[0];
        let (needy, sponsor) = match cause {
            Cause::Own => (Seats::default().with(self.seat.place), Some(self.seat.place as u8)),
            Cause::Plea { needy, sponsor } => (needy, sponsor),
            Cause::Relief { sponsor } => (route.receivers, sponsor),
        };
        let (loads, is_salvage) = (route.repair_sessions.len(), !route.repair_sessions[0].sharings.is_empty());
        let (track, batches) = (floor.track, route.batches());
        let is_needless = |current: &Snapshot| {
            self.receiving(current).is_none_or(|own| needy.without(own.holders_of_all(&batches)).is_empty())
        };
        if track != Track::Small {
            self.helm_is_wanted.notify_waiters();
        }
        let _helm = self.unless(is_needless, self.helm(track).lock()).await.ok_or(Setback::Overtaken)?;
        let run = async {
            self.serving.await_dock(self.seat.place, &batches).await;
            tracing::info!(%partition, from, to, ?track, ?cause, loads, rescue, is_salvage, failures, "leading a repair");
            RepairPipeline::new(self, track, route, sponsor, ATTEMPTS * (1 + failures.min(7))).run().await.inspect_err(
                |setback| {
                    tracing::warn!(%partition, from, to, rescue, %setback, "a repair session came to nothing");
                },
            )
        };
        let outcome = self.unless(is_needless, run).await.unwrap_or(Err(Setback::Overtaken));
        // Senders may only have been slow, so a rescue and a salvage take turns while they fail for want of them.
        lock(&self.leading).salvages[track as usize] = match outcome {
            Err(Setback::Senders | Setback::SlowRescue) => !is_salvage,
            Err(Setback::Receivers) => is_salvage,
            _ => false,
        };
        outcome
    }
}
