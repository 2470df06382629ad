//! Getting derived batches to the members that lack them.
//!
//! They travel in the same errands as saved batches, but in convoys of their own. Those have their own rivals and their own
//! failures, and make way whenever saved batches are at stake. So a derived batch that cannot be had holds up nothing else.

use std::sync::{Arc, MutexGuard};
use std::time::Duration;

use ledgerline_ledger::{Derived, Ranges, Snapshot, Stride};
use ledgerline_sharing::Digest;
use tokio::time::sleep;

use super::convoy::{Convoy, Setback};
use super::rivals::Rivals;
use super::serve::ABANDONED;
use super::{ATTEMPTS, Keeper, TURN, custody_of};
use crate::lock;

const LONGEST_PAUSE: Duration = Duration::from_secs(300);

impl Keeper {
    /// The fellows who lead errands for batches like these, saved or derived.
    pub(super) fn rivals_for(&self, batches: &Ranges) -> MutexGuard<'_, Rivals> {
        lock(if Derived::are(batches) { &self.rivals_for_derived } else { &self.rivals })
    }

    /// Leads errands whenever this member lacks derived batches that others could send.
    pub(super) async fn fetch_derived(&self) {
        let (replica, mut failed, mut failures) = (self.seat.node.replica(), Ranges::default(), 0);
        loop {
            if self.wants_derived(&replica.current()).is_none() {
                lock(&self.rivals_for_derived).forgive();
            }
            replica.until(|current| self.wants_derived(current)).await;
            let is_needless = |current: &Arc<Snapshot>| self.wants_derived(current).is_none().then_some(());
            let outcome = tokio::select! {
                biased;
                () = replica.until(is_needless) => Err(Setback::Overtaken),
                outcome = self.lead_in_turn(&mut failed, failures) => outcome,
            };
            match outcome {
                Ok(()) | Err(Setback::Overtaken) => failures = 0,
                Err(setback) => {
                    tracing::warn!(tenure = ?self.seat.tenure, %setback, "an errand for derived batches came to nothing");
                    sleep(LONGEST_PAUSE.min(TURN * (1 << failures.min(16)))).await;
                    failures += 1;
                }
            }
        }
    }

    /// What this member lacks and could get, unless saved batches come first: its own, or those that an incoming committee awaits.
    fn wants_derived(&self, current: &Snapshot) -> Option<Ranges> {
        let (partition, own) = custody_of(&self.seat, current).filter(|(it, own)| it.receives(own.tenure))?;
        let (roster, me) = (current.state.roster(), self.seat.place);
        (!partition.row_groups().is_empty() || partition.summary_generations().next().is_some()).then_some(())?;
        let is_free = match partition.incoming() {
            Some(incoming) if incoming.tenure == own.tenure => {
                let (_, bulk) = partition.demands(Stride::Seat, roster).filter(|it| !it.1.is_empty())?;
                own.holders_of_all(&bulk).contains(me)
            }
            Some(_) => false,
            None => own.holders().contains(me),
        };
        let wanted = partition.derived_within_reach(roster).without(&own.derived.held_by(|it| it.contains(me)));
        (is_free && !wanted.is_empty()).then_some(wanted)
    }

    /// Leads one convoy, unless a fellow's comes first. After a failure it is a rescue.
    async fn lead_in_turn(&self, failed: &mut Ranges, failures: u32) -> Result<(), Setback> {
        self.has_room_to_spare().await.then_some(()).ok_or(Setback::Crowded)?;
        self.await_floor().await?;
        let current = self.seat.node.caught_up().await;
        self.seat.reach(&current).await;
        let wanted = self.wants_derived(&current).ok_or(Setback::Overtaken)?;
        if wanted.without(failed).is_empty() {
            *failed = Ranges::default();
        }
        // A load has one width, and the last set is the dearest to make again.
        let wanted = wanted.without(failed);
        let series = wanted.iter().last().unwrap_or(0) / Derived::SERIES;
        let wanted = wanted.without(&(0..series * Derived::SERIES).into());
        let Some(route) = self.route_by_the_log(&current, &wanted, failed, failures > 0).await else {
            failed.add(&wanted);
            return Err(Setback::Senders);
        };
        let _helm = self.helm.lock().await;
        self.serving.await_dock(self.seat.place).await;
        let outcome = Convoy::new(self, &route, None, ATTEMPTS * (1 + failures.min(7))).run().await;
        outcome.inspect_err(|_| failed.add(&route.errands[0].batches))
    }

    /// Waits for this member's turn, and until it can spare some of the allowance that its saved batches may need.
    async fn await_floor(&self) -> Result<(), Setback> {
        let (replica, me) = (self.seat.node.replica(), self.seat.place);
        let before = replica.current();
        let (_, own) = custody_of(&self.seat, &before).ok_or(Setback::Overtaken)?;
        let (previous, wanted) = (own.derived.reshared, self.wants_derived(&before).unwrap_or_default());
        let lacking = (0..own.committee.n()).filter(|&seat| seat == me || !own.holders_of_all(&wanted).contains(seat));
        let pause =
            TURN * (1 + self.turn_among(lacking.collect(), &Digest::of("turn to fetch", &(own.tenure, previous))));
        let wait = async {
            sleep(pause - TURN).await;
            let defers = || {
                self.rivals_for(&wanted).defer(
                    previous,
                    pause,
                    |since, base| self.timing.is_running(since, base),
                    |leader| self.absence(leader),
                )
            };
            for _ in (0..ABANDONED.div_duration_f32(pause) as u32).take_while(|_| defers()) {
                self.timing.sleep(pause).await;
            }
            while !self.can_spare_a_pass() {
                sleep(TURN).await;
            }
        };
        let gained = |current: &Arc<Snapshot>| {
            let derived = &custody_of(&self.seat, current)?.1.derived;
            (derived.reshared > previous)
                .then(|| wanted.without(&wanted.without(&derived.held_by(|it| it.contains(me)))))
        };
        tokio::select! {
            biased;
            gained = replica.until(gained) => {
                self.seat.reach(&replica.current()).await;
                let gained = self.seat.stored_len(&gained);
                self.rivals_for(&wanted).settle(gained);
                Err(Setback::Overtaken)
            }
            () = wait => Ok(()),
        }
    }
}
