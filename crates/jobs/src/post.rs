//! What a member holds of one job for one of a partition's committees: the rows, and what each round has made of them.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_committee::{Committee, Place, PublicKey};
use ledgerline_engine::{ChunkLimit, Lookup, Portion, Round, Summed};
use ledgerline_ledger::{Custody, Partition, PartitionId, Seats, Snapshot, Summary};
use ledgerline_query::Rate;
use ledgerline_seat::archived::Sought;
use ledgerline_seat::cuts::{Cut, cut_with_packs, name_of_cuts};
use ledgerline_seat::{Seat, Seating};
use ledgerline_sharing::Digest;
use ledgerline_tasks::spill::Stowed;
use tokio::sync::watch;

use super::REPEAT;
use super::chunks::{self};
use super::cover::{PartialSum, Sums};
use super::crews::Crews;
use super::excuses::Excuses;
use super::figures::{self, HeldFigures, ReadFigures};
use super::restoring::{Restoration, Retired};
use super::slot::Slot;
use super::stopwatch::Stopwatch;
use super::summary::cut_around;
use super::totals::Differing;
use super::work::{Leg, Work};
use crate::lock;

/// A job that has run for so long scans, if its committee has the rows. Liars may be among a summary's holders, and a rescue of it may never come.
const SUMMARY_PATIENCE_MS: u64 = 180_000;

/// How long each member leaves it to the one before it to coordinate, where turns are not left to the workers.
const TURN: Duration = Duration::from_millis(250);

/// A member's post in one job, on one of a partition's committees, from its draw to its release.
pub(super) struct Post {
    pub(crate) work: Arc<Work>,
    pub(crate) partition: PartitionId,
    pub(crate) tenure: u64,
    pub(crate) committee: Committee,
    pub(crate) place: Place,
    pub(crate) excuses: Arc<Excuses>,
    pub(crate) crews: Arc<Crews>,
    pub(crate) stopwatch: Arc<Stopwatch>,
    /// Whether the job was running before the committee sat, so that another may have summed some of it.
    pub(crate) is_heir: bool,
    uncut: watch::Sender<Option<Found>>,
    /// Each cut of the whole version that a round has needed.
    rows: tokio::sync::Mutex<Vec<(Limits, Arc<Rows>)>>,
    /// The retired uploads that its rounds have needed.
    pub(crate) restorations: tokio::sync::Mutex<Vec<(Sought, Arc<Restoration>)>>,
    /// The rounds that have been cut without a summary.
    scanned: watch::Sender<BTreeMap<u32, Arc<Rows>>>,
    /// By round.
    partial_sums: Mutex<BTreeMap<u32, Arc<Slot<PartialSum>>>>,
    /// By the round that follows, which takes what they kept, and by cut.
    results: Mutex<BTreeMap<(u32, Digest), Results>>,
}

/// That of a round's chunks, the first batch that is not retired, and the limit of any chunks with retired rows.
type Limits = (ChunkLimit, u64, Option<ChunkLimit>);

type Results = Arc<[Arc<Slot<Stowed<Summed>>>]>;

/// The partition's rows in the job's version, once the committee sits.
type Uncut = dyn Fn(ChunkLimit, Option<Around>, Option<ReadFigures>, Option<Retired>) -> Rows + Send + Sync;

/// Those, with their seat and the boundary that they begin at.
type Found = (Arc<Seat>, u64, Arc<Uncut>);

/// A summary and how a round reads it. If that ranks drivers, also how their logbooks differ from the version's.
type Around = ((Summary, Arc<Lookup>), Option<Differing>);

/// Those rows, cut into chunks.
pub(super) struct Rows {
    pub(crate) seat: Arc<Seat>,
    pub(crate) cuts: Vec<Arc<Cut>>,
    pub(crate) restoration: Option<Arc<Restoration>>,
    name: Digest,
    /// How many of the first are the same in the job's other rounds though the rest are not, and their name.
    lasting: (usize, Digest),
}

impl Post {
    /// The summary that the job's rounds read in some state, if they can: for its trips, or for its drivers.
    pub(crate) fn summary(&self, current: &Snapshot, [of_trips, of_drivers]: [bool; 2]) -> Option<Summary> {
        let (partition, began_ms) = (current.state.partition(self.partition).ok()?, self.work.began_ms);
        // While another partition is rescued, that is most likely what the job waits for, and a scan here would end no sooner.
        let can_scan = partition.unshared().is_empty()
            && partition.boundary_for(began_ms).batches() == 0
            && !current.state.partitions().any(|it| it.holds_up_scans(current.state.roster()));
        let is_weary = current.tip.moment.time_ms >= began_ms.saturating_add(SUMMARY_PATIENCE_MS);
        let (schema, roster) = (self.work.format.schema(), current.state.roster());
        let read = (self.work.version.position, partition.boundary_for(began_ms));
        let with_totals =
            partition.summary(roster).filter(|it| of_drivers && partition.has_totals_for(schema, it, read));
        let summary = with_totals.cloned().or_else(|| of_trips.then(|| partition.summary_of_trips(schema, roster))?);
        summary.filter(|_| !(can_scan && is_weary))
    }

    /// The same for the running figures of some rates. Dividing costs ten times as much, so each round that ends earns them as long again.
    pub(crate) fn figures(&self, current: &Snapshot, rates: &[Rate]) -> HeldFigures {
        let (state, began_ms) = (&current.state, self.work.began_ms);
        let rounds = 1 + state.jobs().get(&self.work.id).map_or(0, |job| u64::from(job.milestones));
        let is_patient = current.tip.moment.time_ms < began_ms.saturating_add(rounds * SUMMARY_PATIENCE_MS);
        let partition = state.partition(self.partition).ok().filter(|_| is_patient);
        partition.map(|it| HeldFigures::new(it, state.roster(), rates, began_ms)).unwrap_or_default()
    }

    pub(crate) fn new(
        work: Arc<Work>,
        partition: &Partition,
        custody: &Custody,
        stopwatch: Arc<Stopwatch>,
    ) -> Arc<Self> {
        let (committee, tenure) = (custody.committee.clone(), custody.tenure);
        let place = committee.seat_of(&work.node.id()).expect("the log gave the node this seat");
        let ((uncut, rows, partial_sums, results), is_heir) = (Default::default(), tenure != partition.tenure);
        let excuses = Excuses::new(committee.clone(), work.tasks.suspect_list().clone()).into();
        Arc::new(Self {
            work,
            partition: partition.id,
            tenure,
            excuses,
            crews: Arc::default(),
            stopwatch,
            committee,
            place,
            is_heir,
            uncut,
            rows,
            restorations: Default::default(),
            scanned: Default::default(),
            partial_sums,
            results,
        })
    }

    pub(crate) fn sits(&self, current: &Snapshot) -> bool {
        current.state.partition(self.partition).is_ok_and(|partition| partition.tenure == self.tenure)
    }

    /// How long this member leaves it to others to ask for what they may all lack, on some occasion.
    pub(crate) fn turn(&self, occasion: &Digest) -> Duration {
        TURN * self.work.tasks.turn(&self.committee, occasion)
    }

    /// The members who lack some of a chunk's batches by the log, and so would let their turns go by. That is nobody, unless over t are left.
    pub(crate) fn lacking(&self, cut: &Cut) -> Seats {
        let (current, all) = (self.work.node.replica().current(), Seats::from_iter(0..self.committee.n()));
        let holders = self.custody(&current).map(|custody| custody.holders_of_all(&cut.batches));
        all.without(holders.filter(|it| it.count() > self.committee.t()).unwrap_or(all))
    }

    /// Ends once the log has taken another re-sharing than it has now, and the seat has read that.
    pub(crate) fn topped_up(&self, seat: &Seat) -> impl Future<Output = ()> {
        let (replica, count) = (self.work.node.replica(), |it: &Snapshot| Some(self.custody(it)?.resharings.count()));
        let before = count(&replica.current());
        async move { seat.reach(&*replica.until(|now| (count(now) != before).then(|| now.clone())).await).await }
    }

    fn custody<'a>(&self, current: &'a Snapshot) -> Option<&'a Custody> {
        current.state.partition(self.partition).ok()?.custody(self.tenure)
    }

    /// Whether a node sits on the committee that this one sends to.
    pub(crate) fn obeys(&self, node: &PublicKey) -> bool {
        let current = self.work.node.replica().current();
        Work::committee(&current, self.work.tree(&current).parent(self.partition)).seat_of(node).is_some()
    }

    /// Waits until the committee has sat, and cuts its rows for a round: around a summary or figures, if the round can read those.
    pub(crate) async fn rows(&self, leg: &Leg, summary: Option<Summary>, held: HeldFigures) -> Arc<Rows> {
        let uncut = self.uncut.subscribe().wait_for(Option::is_some).await.ok().and_then(|uncut| uncut.clone());
        let ((seat, below, uncut), round) = (uncut.expect("the post holds the sender"), leg.round.clone());
        let has_totals = summary.as_ref().is_some_and(|it| it.has_totals(self.work.format.schema()));
        let lookup = move |it: &Round| it.lookup().or_else(|| has_totals.then(|| it.lookup_of_drivers())?).cloned();
        let (limit, lookup, figures) =
            self.work.compute(move || (round.limit(), lookup(&round), held.read_by(&round))).await;
        let has_its_pages =
            |summary: &Summary| lookup.as_ref().is_some_and(|it| it.pages().all(|page| page < summary.pages));
        let mut summary = summary.filter(|summary| has_its_pages(summary) && self.work.reads_all());
        let differing = match summary.as_ref().filter(|_| leg.round.lookup().is_none()) {
            Some(summary) => {
                let figures = leg.round.figures().expect("only a round that figures serve looks drivers up");
                Some(self.differing(&seat, summary.clone(), figures.clone()).await)
            }
            None => None,
        };
        let whole = differing.as_ref().map(|it| it.whole.clone()).unwrap_or_default();
        let retired = self.retired(&seat, &leg.round, (&mut summary, whole)).await;
        // A driver's retired rows must be summed with the rest.
        let (around, figures) = (summary.zip(lookup).map(|it| (it, differing)), figures.filter(|_| retired.is_none()));
        if around.is_some() || figures.is_some() {
            seat.reach(&self.work.node.replica().current()).await;
            return Arc::new(self.work.compute(move || uncut(limit, around, figures, retired)).await);
        }
        let (mut known, limits) = (self.rows.lock().await, (limit, below, retired.as_ref().map(|it| it.narrow)));
        let rows = match known.iter().find(|known| known.0 == limits) {
            Some((_, rows)) => rows.clone(),
            None => {
                let rows = Arc::new(self.work.compute(move || uncut(limit, None, None, retired)).await);
                known.push((limits, rows.clone()));
                rows
            }
        };
        self.scanned.send_modify(|scanned| _ = scanned.insert(leg.number, rows.clone()));
        rows
    }

    /// Waits until a round has been cut for a scan. Cutting one only to pass it on could restore the whole archive.
    pub(crate) async fn scanned(&self, round: u32) -> Arc<Rows> {
        let mut scanned = self.scanned.subscribe();
        scanned.wait_for(|all| all.contains_key(&round)).await.expect("the post holds the sender")[&round].clone()
    }

    pub(crate) fn partial_sums(&self, round: u32) -> Arc<Slot<PartialSum>> {
        lock(&self.partial_sums).entry(round).or_insert_with(Slot::new).clone()
    }

    /// What the round before this one has made of each chunk. That is nothing, if it was cut otherwise.
    pub(crate) fn results_before(&self, rows: &Rows, round: u32) -> Results {
        let (mut results, (count, name)) = (lock(&self.results), rows.lasting);
        let mut of = |name, count| {
            results.entry((round, name)).or_insert_with(|| (0..count).map(|_| Slot::new()).collect()).clone()
        };
        [of(name, count), of(rows.name, rows.cuts.len() - count)].concat().into()
    }

    /// Lets go of what the rounds before one have made.
    pub(crate) fn forget_before(&self, round: u32) {
        lock(&self.partial_sums).retain(|&own, _| own >= round);
        lock(&self.results).retain(|&(following, _), _| following >= round);
    }

    pub(crate) fn sums(&self, rows: &Rows, leg: &Leg) -> Sums {
        let (chunks, partial_sums) = (self.results_before(rows, leg.number + 1), self.partial_sums(leg.number));
        let closings = rows.cuts.iter().filter(|cut| matches!(cut.portion, Portion::Closing { .. }));
        let room = closings.map(|cut| leg.round.subtotals(cut.runs.len())).max().unwrap_or(0);
        Sums {
            cut: rows.name,
            chunks,
            partial_sums,
            firsts: chunks::firsts(rows.cuts.iter().map(|cut| cut.portion)),
            room,
        }
    }

    pub(crate) async fn find_rows(&self, seating: &Seating, below: u64) {
        while self.uncut.borrow().as_ref().is_none_or(|found| found.1 != below) {
            let Some(seat) = seating.get(self.partition).await.filter(|seat| seat.tenure.number == self.tenure) else {
                tokio::time::sleep(REPEAT).await;
                continue;
            };
            let mut version = seat.version(self.work.version.position).await;
            let (position, since) = (self.work.version.position, self.work.old_until);
            let current = self.work.node.replica().current();
            let packed =
                current.state.partition(self.partition).map(|it| it.packed_for(self.work.began_ms)).unwrap_or_default();
            let is_read = current.state.saved_on(self.work.bounds().0, position);
            version.batches.retain(move |batch| batch.number >= below && is_read(batch.position));
            let sampling = self.work.sampling.clone();
            if !sampling.is_whole() {
                version = version.only(|saved, driver| sampling.reads(saved, driver));
            }
            self.rows.lock().await.clear();
            self.uncut.send_replace(Some((
                seat.clone(),
                below,
                Arc::new(move |limit, around, figures, retired| {
                    let may_repeat =
                        |it: &PublicKey| version.bereft.contains(it) || current.state.may_repeat(position, it);
                    let is_old = |saved, driver: &PublicKey| {
                        since.is_some_and(|since| {
                            saved <= since || may_repeat(driver) || sampling.is_anothers(saved, driver)
                        })
                    };
                    let (packs, latest) = ((&*seat, &packed), seat.node.replica().current());
                    let exclusions = latest.state.exclusions();
                    let counts = |saved, driver: &PublicKey| {
                        saved <= position
                            && !exclusions.excludes(position, driver, saved)
                            && sampling.reads(saved, driver)
                    };
                    let mut lasting = 0;
                    let around = around.and_then(|(around, differing): Around| {
                        if let Some(it) = differing {
                            let read = (&version, retired.as_ref());
                            let mut cuts = it.cut(packs, read, counts, limit);
                            lasting = cuts.len();
                            cuts.extend(it.cut_round(packs, (&around, exclusions), read, (counts, is_old)));
                            return Some(cuts);
                        }
                        let mut cuts = cut_around(packs, &around, (&version, position, below), is_old, limit)?;
                        let beside =
                            |it: &Retired| it.cut_beside((packs, &mut cuts), (&around, exclusions), counts, is_old);
                        retired.iter().for_each(beside);
                        Some(cuts)
                    });
                    let cuts = around.unwrap_or_else(|| match &retired {
                        Some(retired) => retired.cut_with((packs, &version), counts, is_old, limit),
                        None if let Some(it) = &figures => {
                            figures::cut_around(packs, it, (&version, position), is_old, limit)
                        }
                        None => cut_with_packs(packs, &version, is_old, limit),
                    });
                    Rows {
                        seat: seat.clone(),
                        restoration: retired.map(|it| it.restoration),
                        name: name_of_cuts(&cuts),
                        lasting: (lasting, Digest::of("lasting chunks", &name_of_cuts(&cuts[..lasting]))),
                        cuts: cuts.into_iter().map(Arc::new).collect(),
                    }
                }),
            )));
        }
    }
}
