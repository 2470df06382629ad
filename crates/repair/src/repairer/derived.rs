//! Getting derived batches to the members that lack them.
//!
//! They travel in the same repair sessions as saved batches, but in repair pipelines of their own, with their own floor and their own
//! failures. Those that go [ahead](ledgerline_ledger::Partition::ahead) set out with the first saved batches, under another leader, and
//! the rest after the last. Saved batches never wait for either, so a derived batch that cannot be had holds up nothing else.

use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::archive::Table;
use ledgerline_ledger::{Derived, Partition, Ranges, Snapshot, Stride};
use ledgerline_messages::repair_sessions::Track;
use tokio::time::sleep;

use super::rate_limit::RateLimit;
use super::repair_pipeline::{RepairPipeline, Setback};
use super::{ATTEMPTS, Repairer};
use crate::{TURN, await_room, custody_of};

const LONGEST_PAUSE: Duration = Duration::from_secs(300);

impl Repairer {
    /// Leads repair sessions whenever this member lacks derived batches that others could send.
    pub(super) async fn fetch_derived(&self) {
        let (replica, mut failed, mut failures) = (self.seat.node.replica(), Ranges::default(), 0);
        loop {
            if self.wants_derived(&replica.current()).is_none() {
                self.floor(Track::Derived).forgive();
            }
            replica.until(|current| self.wants_derived(current)).await;
            let is_needless = |current: &Arc<Snapshot>| self.wants_derived(current).is_none().then_some(());
            let outcome = tokio::select! {
                biased;
                () = replica.until(is_needless) => Err(Setback::Overtaken),
                () = self.helm_is_wanted.notified() => Err(Setback::Overtaken),
                outcome = self.lead_in_turn(&mut failed, failures) => outcome,
            };
            match outcome {
                Ok(()) | Err(Setback::Overtaken) => failures = 0,
                Err(setback) => {
                    tracing::warn!(tenure = ?self.seat.tenure, %setback, "a repair session for derived batches came to nothing");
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
        let has_pages = partition.summary_generations().next().is_some();
        (!partition.row_groups().is_empty() || has_pages || partition.archive().has_begun()).then_some(())?;
        let is_free = match partition.incoming() {
            Some(incoming) if incoming.tenure == own.tenure => {
                let (_, bulk) =
                    partition.demands(current.state.rules(), Stride::Seat, roster).filter(|it| !it.1.is_empty())?;
                own.holders_of_all(&bulk).contains(me)
            }
            Some(_) => false,
            None => own.holders().contains(me),
        };
        let mut wanted = partition.derived_within_reach(roster).without(&own.derived.held_by(|it| it.contains(me)));
        wanted.add(&partition.bequeathed_table(roster).map(Table::number).into_iter().collect());
        // A pack may be all that is left of its sources.
        let is_last_copy = |&batch: &u64| {
            let sources = Derived::numbered(batch).and_then(|it| partition.row_groups().get(it.index));
            Derived::is_pack(batch) && sources.is_some_and(|sources| sources.meets(&partition.in_doubt(roster)))
        };
        let ahead = Vec::from_iter(partition.ahead());
        let cannot_wait = |batch: &u64| ahead.iter().any(|set| set.contains(*batch)) || is_last_copy(batch);
        Some(if is_free { wanted } else { wanted.iter().filter(cannot_wait).collect() }).filter(|it| !it.is_empty())
    }

    /// Leads one repair pipeline, unless a fellow's comes first.
    async fn lead_in_turn(&self, failed: &mut Ranges, failures: u32) -> Result<(), Setback> {
        let wanted = || self.wants_derived(&self.seat.node.replica().current()).unwrap_or_default();
        let shortage = await_room(&self.seat, wanted).await;
        let wants = |current: &Snapshot| {
            let has_room = |&batch: &u64| shortage.is_none_or(|it| !it.keeps_out(batch));
            Some(Ranges::from_iter(self.wants_derived(current)?.iter().filter(has_room))).filter(|it| !it.is_empty())
        };
        // Its saved batches may need the allowance, and its fellows have room for one repair pipeline of each leader's.
        while !self.own_limit(RateLimit::can_spare) || self.helm(Track::Derived).try_lock().is_err() {
            sleep(TURN).await;
        }
        let _floor = self.await_floor(Track::Derived, |it| wants(it)).await.ok_or(Setback::Overtaken)?;
        let current = self.seat.node.caught_up().await;
        self.seat.reach(&current).await;
        let wanted = wants(&current).ok_or(Setback::Overtaken)?;
        if wanted.without(failed).is_empty() {
            *failed = Ranges::default();
        }
        let partition = custody_of(&self.seat, &current).ok_or(Setback::Overtaken)?.0;
        let wanted = first_set(partition, &wanted.without(failed));
        let route = match partition.bequeathed_table(current.state.roster()) {
            Some(table) if wanted.contains(table.number()) => self.salvage(&current, &wanted).await,
            _ => self.route_by_the_log(&current, &wanted, failed).await,
        };
        let Some(route) = route else {
            failed.add(&wanted);
            return Err(Setback::Senders);
        };
        let _helm = self.helm(Track::Derived).try_lock().map_err(|_| Setback::Overtaken)?;
        self.serving.await_dock(self.seat.place, &route.batches()).await;
        let outcome =
            RepairPipeline::new(self, Track::Derived, &route, None, ATTEMPTS * (1 + failures.min(7))).run().await;
        outcome.inspect_err(|_| failed.add(&route.repair_sessions[0].batches))
    }
}

/// Those of some batches that travel next. A load is of one kind, and of the others the last is the dearest to make again.
fn first_set(partition: &Partition, wanted: &Ranges) -> Ranges {
    let series = wanted.iter().last().unwrap_or(0) / Derived::SERIES;
    let set = partition.ahead().find(|set| set.meets(wanted)).unwrap_or((series * Derived::SERIES..u64::MAX).into());
    wanted.without(&wanted.without(&set))
}
