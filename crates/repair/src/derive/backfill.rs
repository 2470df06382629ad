//! Making the derived batches that the log says are due, one at a time, as background work.
//!
//! Every member reads the same state, so all take up the same batch. Whoever coordinated its sealing gathers the signatures. Members
//! that were left out are then [topped up](crate::repairer). Nothing of an unfinished batch outlives the process.

mod tries;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_all;
use ledgerline_client::is_current;
use ledgerline_committee::{Place, PublicKey, Signature, Task};
use ledgerline_ledger::archive::Draft;
use ledgerline_ledger::{Derivation, Entry, History, Kind, Ranges, Snapshot, Statement};
use ledgerline_messages::repair_sessions::Certify;
use ledgerline_seat::{Bid, Metadata, Saved};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_tasks::{Report, Running};
use tokio::sync::{OnceCell, watch};
use tokio::time::{Instant, sleep, sleep_until};

use self::tries::Tries;
use super::Deriver;
use super::deriving::{Deriving, Step};
use super::recipe::Due;
use crate::archiving::{Outline, TableDue};
use crate::dock::Dock;
use crate::{ABANDONED, await_room, blocking, custody_of, lock, shortage};

/// A batch that t+1 members are said to hold is made again only if they have failed for this long to rescue it.
const FOR_A_RESCUE: Duration = Duration::from_secs(120);
/// How long the sealing may come to nothing before it is [tried again](tries).
const FIRST_PATIENCE: Duration = Duration::from_secs(20);

/// What each coordinator has had sealed.
#[derive(Default)]
pub(super) struct Sealings {
    /// Its last batch, in memory.
    last: watch::Sender<BTreeMap<Place, Arc<Sealed>>>,
    /// Those on disk.
    docks: Mutex<BTreeMap<Place, Dock>>,
}

struct Sealed {
    /// But for its time.
    derivation: Derivation,
    batch: Saved,
    elements: Shares,
    /// If it is a key table.
    outline: Option<Arc<Outline>>,
    /// Set once it is on disk.
    staged: OnceCell<()>,
}

impl Deriver {
    pub(super) async fn backfill(&self) {
        let (replica, mut failed) = (self.seat.node.replica(), Ranges::default());
        loop {
            let due = replica.until(|current| self.next_due(current, &failed)).await;
            let is_overtaken = |current: &Arc<Snapshot>| match self.next_due(current, &failed) {
                Some(next) => next != due,
                None => !self.may_finish(current, &due),
            };
            let has_failed = tokio::select! {
                biased;
                () = replica.until(|current| is_overtaken(current).then_some(())) => false,
                _ = AssertUnwindSafe(self.make(due.clone())).catch_unwind() => true,
            };
            if has_failed {
                let (tenure, batch) = (self.seat.tenure, due.batch());
                tracing::error!(?tenure, ?batch, "the node cannot make this derived batch, and goes on without it");
                failed.insert(batch.number()..batch.number() + 1);
            }
            self.sealings.last.send_replace(BTreeMap::new());
            if self.next_due(&replica.current(), &failed).is_none() {
                self.shared.clear().await;
            }
        }
    }

    fn may_finish(&self, current: &Snapshot, due: &Due) -> bool {
        custody_of(&self.seat, current).is_some_and(|(it, own)| current.state.may_finish(it, own.tenure, due.batch()))
    }

    /// A key table, since it takes long and an interruption would lose its parts, and a pack for one. Or else a page of the summary, which takes a tenth of
    /// the time once it has caught up. Or else the first batch that is due and has a whole row group. Those that may yet be rescued come last.
    /// One that has `failed` is left to the other members, or to the next committee.
    fn next_due(&self, current: &Snapshot, failed: &Ranges) -> Option<Due> {
        let is_untried = |due: &Due| !failed.contains(due.batch().number());
        let (partition, own) = custody_of(&self.seat, current)?;
        let of_a_row_group = || {
            let mut due = Some(current.state.derived_due_from(partition, own.tenure)).filter(|due| !due.is_empty())?;
            let within_reach = partition.derived_within_reach(current.state.roster());
            due.sort_by_key(|batch| within_reach.contains(batch.number()));
            // An object is made long before it leaves the window.
            let kept = current.state.indexed_rows_of(partition).filter(|_| current.state.archiving().is_none());
            let old = kept.map_or(u64::MAX, |rows| self.seat.index().borrow().before_last(rows));
            due.retain(
                |batch| !matches!(batch.kind, Kind::Figures(it) if !it.can_be_stored(self.seat.format.schema())),
            );
            due.into_iter().find_map(|batch| {
                let sources = self.seat.row_group(partition, batch.index)?;
                let can_make = match partition.retired.sources(batch.number()) {
                    Some(_) => self.seat.index().borrow().has_shared(&sources),
                    None => batch.kind != Kind::Pack || sources.is_tidy_below(old),
                };
                can_make.then(|| Due::of_row_group(partition, batch, sources)).filter(is_untried)
            })
        };
        // One generation of the summary can follow another for hours, and the partition would fill up meanwhile. So can objects.
        let is_to_archive = |due: &Due| due.batch().kind == Kind::Pack && partition.archive().has_begun();
        let table = TableDue::next(&self.seat, current, partition).map(|it| Due::Table(it.into())).filter(is_untried);
        let table = table.or_else(|| of_a_row_group().filter(is_to_archive));
        let page = || (own.tenure == partition.tenure).then(|| self.seat.next_page(&current.state, partition))?;
        let page = || page().map(|page| Due::Page(page.into())).filter(is_untried);
        let first = (partition.is_before_first_object() || partition.retirement_awaits_summary()).then(page).flatten();
        first.or(table).or_else(page).or_else(of_a_row_group)
    }

    /// It ends only if a worker dies. A job ends the attempts at columns or figures, and the parts that are done wait in memory.
    async fn make(&self, due: Due) {
        let (seat, replica) = (self.seat.clone(), self.seat.node.replica());
        let current = seat.node.caught_up().await;
        seat.reach(&current).await;
        let roster = current.state.roster();
        let may_be_rescued = custody_of(&seat, &current).is_some_and(|(partition, _)| match &due {
            Due::Page(page) => page.to.pages == 0 && partition.may_rescue_summary(roster),
            Due::Table(_) => false,
            _ => partition.derived_within_reach(roster).contains(due.batch().number()),
        });
        if may_be_rescued {
            sleep(FOR_A_RESCUE).await;
        }
        // An analyst must not keep a partition from getting smaller, or from its summary.
        let gives_way = matches!(due.batch().kind, Kind::Columns(_) | Kind::Figures(_));
        let is_held_up = |current: &Snapshot| gives_way && current.state.jobs().under_way().next().is_some();
        let deriving = Arc::new(Deriving::new(seat, due, &self.tasks.scheduler, &self.shared).await);
        loop {
            await_room(&self.seat, || Ranges::from_iter([deriving.number()])).await;
            replica.until(|current| (!is_held_up(current)).then_some(())).await;
            let mut workers = BTreeMap::new();
            let outcome = tokio::select! {
                biased;
                () = replica.until(|current| is_held_up(current).then_some(())) => ControlFlow::Continue(()),
                outcome = self.work_through(&deriving, &mut workers) => outcome,
            };
            workers.into_values().for_each(Running::end);
            if outcome.is_break() {
                return;
            }
        }
    }

    fn stand_by(&self, step: Step) -> Running<Shares> {
        let (network, committee) = (self.seat.node.network().id_with_rules(), self.seat.committee.clone());
        let task = Task { network, work: step.name(), committee, senders: None };
        self.tasks.stand_by(task.into(), self.seat.place, step)
    }

    /// Works towards one part after another, and then the sealing. It ends only if the disk has no room for the result, or breaks if a worker dies.
    async fn work_through(
        &self,
        deriving: &Arc<Deriving>,
        workers: &mut BTreeMap<usize, Running<Shares>>,
    ) -> ControlFlow<()> {
        let (sealing, mut tries, mut lacks) = (deriving.sealing(), Tries::default(), vec![0u32; deriving.sealing()]);
        let (mut wanted, mut begun) = (Vec::from_iter((0..=sealing).map(|step| !deriving.has(step))), None);
        let (mut deadline, mut sealer) = (None, None);
        let (committee, suspect_list) = (&self.seat.committee, self.tasks.suspect_list());
        // One that can never have the last part says so at once.
        if !deriving.may_have_every_part().await {
            workers.extend((0..=sealing).map(|step| (step, self.stand_by(deriving.step(step)))));
        }
        loop {
            if !wanted[..sealing].contains(&true) {
                deriving.conclude(&self.tasks.scheduler).await;
            }
            // A roll call waits for a member that is silent, and leaves out one that answers a moment before it has the last part.
            for step in 0..sealing + usize::from(!wanted[..sealing].contains(&true)) {
                if !workers.contains_key(&step) && deriving.needs(step).into_iter().all(|part| deriving.has(part)) {
                    workers.insert(step, self.stand_by(deriving.step(step)));
                }
            }
            if let Some(next) = wanted.iter().position(|&it| it).filter(|&next| begun != Some(next)) {
                workers[&next].coordinate();
                begun = Some(next);
            }
            if deadline.is_none() && !wanted[..sealing].contains(&true) {
                deadline = Some(Instant::now() + tries.patience(self.seat.committee.t()));
            }
            let reports = select_all(
                workers.iter_mut().map(|(&step, worker)| Box::pin(worker.next_unless_dead().map(move |it| (it, step)))),
            );
            let (report, step) = tokio::select! {
                biased;
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => {
                    if shortage(&self.seat).await.is_some_and(|it| it.keeps_out(deriving.number())) {
                        return ControlFlow::Continue(());
                    }
                    // The sealing is cheap, so it has a second chance by itself.
                    let first = if tries.is_empty() { sealing } else { deriving.stages };
                    // A late log is not the sealer's doing, and jobs go by the same marks.
                    if let Some(sealer) = sealer.take().filter(|_| is_current(&self.seat.node.replica().current())) {
                        suspect_list.mark_coordinator(sealer, FIRST_PATIENCE.as_secs_f32());
                    }
                    tries.add(!wanted[sealing]);
                    wanted[first..].fill(true);
                    (begun, deadline) = (None, None);
                    continue;
                }
                (report, ..) = reports => report,
            };
            let Some(report) = report else { return ControlFlow::Break(()) };
            if let (Report::Lacking, Some(lacks)) = (&report, lacks.get_mut(step)) {
                // Members may hold different results of a stage. But what they lack may also be a batch.
                *lacks += 1;
                deriving.needs(step).into_iter().for_each(|stage| wanted[stage] |= lacks.is_power_of_two());
            }
            let Report::Done { name, coordinator, output } = report else { continue };
            wanted[step] = false;
            if step < sealing {
                deriving.keep(step, coordinator, name, output).await;
                continue;
            }
            let derivation = self.keep_sealed(deriving, coordinator, name, output);
            let id = committee.members[coordinator].id;
            if coordinator == self.seat.place {
                self.submit(derivation, (name, workers[&step].roll()), deriving.outline()).await;
            } else if suspect_list.wastes_turns(committee, &id) {
                // It has kept sealings from the log, so this member goes on to make its own.
                (wanted[step], begun) = (sealer.is_none(), None);
            } else {
                sealer = Some(id);
            }
        }
    }

    /// A coordinator has room for one in memory.
    fn keep_sealed(&self, deriving: &Deriving, coordinator: Place, name: Digest, elements: Shares) -> Derivation {
        let (derivation, batch) = deriving.result(name);
        let sealed = Sealed {
            derivation: derivation.clone(),
            batch,
            elements,
            outline: deriving.outline(),
            staged: OnceCell::new(),
        };
        self.sealings.last.send_modify(|all| _ = all.insert(coordinator, sealed.into()));
        derivation
    }

    /// Gives a coordinator's last sealing its place on disk, unless a signature on an earlier one of that batch still counts.
    /// Returns those to discard for it. The seat must have reached the log's time `now_ms`.
    fn admit_sealed(
        &self,
        coordinator: Place,
        sealed: &Arc<Sealed>,
        now_ms: u64,
        until_ms: u64,
    ) -> Option<Vec<Digest>> {
        // One that was pushed out must not come back, since its file may be about to go.
        let mut docks = lock(&self.sealings.docks);
        self.sealings.last.borrow().get(&coordinator).filter(|last| Arc::ptr_eq(last, sealed))?;
        let (dock, id) = (docks.entry(coordinator).or_default(), sealed.batch.id());
        dock.follow(now_ms, |name| self.seat.index().borrow().has_load(name));
        let mut ousted = dock.admit(id.name, [id.sequence].into_iter().collect(), Instant::now(), until_ms)?;
        ousted.retain(|name| *name != id.name);
        Some(ousted)
    }

    /// Only those on the sealing's roll can sign, so no other is waited for.
    async fn submit(
        &self,
        derivation: Derivation,
        (sealing, roll): (Digest, Vec<Place>),
        outline: Option<Arc<Outline>>,
    ) {
        let (node, present) = (&self.seat.node, self.tasks.detector.of(&self.seat.committee).await);
        let present = present.among(roll.into_iter().collect());
        // The statement's short life begins at the last block's date.
        node.follower().wake().await;
        let made_ms = node.caught_up().await.tip.moment.time_ms;
        let attested = self.canvass.attest(present, Derivation { made_ms, ..derivation }, Certify).await;
        self.canvass.note_idlers(present.without(attested.signatures.iter().map(|it| usize::from(it.0)).collect()));
        let (batch, holders) = (attested.statement.batch, attested.signatures.len());
        tracing::info!(tenure = ?self.seat.tenure, ?batch, holders, "made a derived batch");
        if holders >= self.seat.committee.quorum() {
            let entry = match outline {
                Some(it) => {
                    Entry::Draft(Draft { derivation: attested, sealing, from: it.from, table: it.table.clone() }.into())
                }
                None => Entry::Derivation(attested),
            };
            _ = node.submit(&entry).await;
        }
    }

    /// Writes a batch that the caller has had sealed to disk, and signs for it.
    pub(crate) async fn certify(&self, caller: PublicKey, derivation: Derivation) -> Option<Signature> {
        let (node, coordinator) = (&self.seat.node, self.seat.committee.seat_of(&caller)?);
        let undated = Derivation { made_ms: 0, ..derivation.clone() };
        let has_it = |all: &BTreeMap<_, Arc<Sealed>>| all.get(&coordinator).is_some_and(|it| it.derivation == undated);
        let sealed = self.sealings.last.subscribe().wait_for(has_it).await.ok()?[&coordinator].clone();
        // Waiting for the log's clock keeps a signature from being dated ahead.
        let reached = |now: &Arc<Snapshot>| (now.tip.moment.time_ms >= derivation.made_ms).then(|| now.clone());
        let current = node.replica().until(reached).await;
        self.seat.reach(&current).await;

        let (seat, it) = (self.seat.clone(), sealed.clone());
        let now_ms = current.tip.moment.time_ms;
        let until_ms = now_ms + ABANDONED.as_millis() as u64;
        let stage = async move {
            let ousted = self.admit_sealed(coordinator, &it, now_ms, until_ms).ok_or(())?;
            let owner = seat.clone();
            _ = blocking(move || owner.discard_loads(&ousted)).await;
            let batches = [it.batch.clone()];
            let papers = match &it.outline {
                Some(outline) => Metadata::Directory(outline.directory.clone()),
                None => seat.fetch_metadata(&batches).await.ok_or(())?,
            };
            let stage = move || seat.stage_together(Bid::Load { until_ms }, &batches, &papers, &it.elements);
            blocking(stage).await.map_err(drop)
        };
        sealed.staged.get_or_try_init(|| stage).await.ok()?;
        lock(&self.sealings.docks).get_mut(&coordinator)?.pledge(&[sealed.batch.sharing], derivation.made_ms)?;
        let is_kept = node.has_on_disk(History::Custody(derivation.partition, derivation.tenure), &current).await;
        is_kept.then(|| node.keys().signing.sign(&derivation.digest(node.network())))
    }
}
