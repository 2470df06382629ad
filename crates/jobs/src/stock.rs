//! Preprocessing: masks that are made ahead of time, so that a job need not make them while the researcher waits. Products need none.
//!
//! The [home's](super::shelf) are few, and are made whatever else is running. The [chunks'](super::disk_mask_pool) are made by the latest
//! committee, while no job runs that may soon end.
//! All are lost at a restart or a handoff, so they can be neither replayed from an old disk nor found on one. Without them a job
//! is slower, and no less exact.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use ledgerline_committee::{Committee, Task, gadget};
use ledgerline_engine::masks_a_round;
use ledgerline_ledger::{Partition, Snapshot};
use ledgerline_messages::wire::Stocked;
use ledgerline_seat::Seat;
use ledgerline_sharing::Digest;
use ledgerline_tasks::{Report, Running, Tasks};
use tokio::time::sleep;

use super::disk_mask_pool::{DiskMaskPool, MASKS_A_BAY};
use super::shelf::{Attempts, MakeMaskBatch, Shelf, UnderWay};
use crate::{blocking, lock};

/// A shelf for a round that takes [`FEW`] masks at most, as a regression's does, and then one for each round of a usual median.
const ROUNDS: usize = 3;
const SHELVES: usize = ROUNDS + 1;
const FEW: usize = 16;
/// How long an attempt at a shelf's masks may go on after its occasion. Liars could drag one out.
const OVERTIME: Duration = Duration::from_secs(60);
/// What the median driver takes. The disk mask pool holds that, and twice as much once a job has drawn on it.
const MASKS_A_LOGBOOK: usize = 3;
/// Twice this is 403 MB.
const MOST_BAYS: usize = 64;
/// With two, one can send while the other proves.
const BAYS_AT_ONCE: usize = 2;
/// How long things must have been quiet, so that no bay is begun between jobs that follow each other, or during a bulk load.
const QUIET: Duration = Duration::from_secs(2);
/// A job that has run so long may go on for hours, and must not keep the disk mask pool empty for all who ask meanwhile.
const LONG_JOB_MS: u64 = 180_000;
/// Shares come first: no masks go on a disk with less room than this.
const ROOM: u64 = 1 << 30;

/// The stock of each committee that the node sits on.
#[derive(Default)]
pub(super) struct Stocks(Mutex<HashMap<Digest, Weak<Stock>>>);

#[derive(Default)]
pub(super) struct Stock {
    shelves: [Arc<Shelf>; SHELVES],
    /// Those that are for the shelves.
    attempts: Attempts,
    pub(crate) disk_mask_pool: Arc<DiskMaskPool>,
}

impl Stocks {
    /// A committee's stock, which lasts for as long as anybody uses it.
    pub fn of(&self, committee: &Committee) -> Arc<Stock> {
        let (mut all, name) = (lock(&self.0), Digest::of("committee", committee));
        all.retain(|_, stock| stock.strong_count() > 0);
        let stock = all.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(name, Arc::downgrade(&stock));
        stock
    }

    /// Makes what a seat lacks, at first and whenever a job has ended.
    pub(crate) fn keep(&self, tasks: Arc<Tasks>, seat: Arc<Seat>) -> impl Future<Output = ()> + use<> {
        let stock = self.of(&seat.committee);
        async move {
            seat.node.caught_up().await;
            let (stock, tasks, seat) = (&stock, &tasks, &seat);
            let shelves = |ended| join_all((0..SHELVES).map(move |shelf| stock.fill(shelf, tasks, seat, ended)));
            let bays =
                |spell: Spell| join_all((0..2 * spell.bays).map(move |bay| stock.fill_bay(bay, tasks, seat, spell)));
            let (of_shelves, of_bays) = (&stock.attempts, &Attempts::default());
            tokio::join!(at_each(seat, occasion, shelves, of_shelves), at_each(seat, idle_spell, bays, of_bays));
        }
    }
}

/// Works at each of some occasions for as long as it lasts, and sees some attempts through. Jobs may end more often than one of those does.
async fn at_each<T: Copy + PartialEq, Work: Future>(
    seat: &Seat,
    occasion: fn(&Snapshot, &Seat) -> Option<T>,
    work: impl Fn(T) -> Work,
    attempts: &Attempts,
) {
    loop {
        let now = seat.node.replica().until(|current| occasion(current, seat)).await;
        let over = seat.node.replica().until(|current| (occasion(current, seat) != Some(now)).then_some(()));
        tokio::select! {
            () = over.then(|()| attempts.seen_through(OVERTIME)) => {}
            _ = work(now) => {}
        }
    }
}

/// A name for the next refill that all members share, if the seat's committee should keep stock.
///
/// Stock does not survive a handoff, and is made again only if anybody has ever asked for a job. It is costly beside a small handoff,
/// so that is seen through first. After a large one, jobs would go without for minutes. So its incoming committee makes them once it has
/// half the batches. By then the worst of a rescue is over too.
fn occasion(current: &Snapshot, seat: &Seat) -> Option<u64> {
    let (state, partition) = (&current.state, current.state.partition(seat.tenure.partition).ok()?);
    let is_wanted = state.extent().rows > 0 && (seat.tenure.number == 0 || state.jobs().has_versions());
    let custody = partition.custody(seat.tenure.number).filter(|it| partition.receives(it.tenure))?;
    let is_due = match bays(partition) {
        0 => custody.tenure == partition.tenure && partition.outgoing().next().is_none(),
        _ => partition.is_past_halfway(custody),
    };
    // The two halves of a split have one committee, and would both make the same mask batches.
    let makes_any = is_wanted && is_due && seat.forebear.is_none();
    // A job has a record when it is asked for, and another when it ends. Only the second should begin a refill anew.
    makes_any.then(|| state.public().count().saturating_sub(state.jobs().open().len() as u64))
}

/// How many the median driver takes.
fn bays(partition: &Partition) -> usize {
    (partition.indexed().logbooks as usize * MASKS_A_LOGBOOK / MASKS_A_BAY).min(MOST_BAYS)
}

/// A time with no jobs but long ones, by a name that all members share, and how many bays the median driver takes.
#[derive(Clone, Copy, PartialEq)]
struct Spell {
    name: u64,
    bays: usize,
}

/// The present spell. A partition that is too small for one bay has none.
fn idle_spell(current: &Snapshot, seat: &Seat) -> Option<Spell> {
    let (name, partition) = (occasion(current, seat)?, current.state.partition(seat.tenure.partition).ok()?);
    let (bays, is_last) = (bays(partition), partition.incoming().is_none_or(|it| it.tenure == seat.tenure.number));
    let is_long = |began_ms: u64| began_ms.saturating_add(LONG_JOB_MS) <= current.tip.moment.time_ms;
    let is_idle = is_last && current.state.jobs().under_way().all(|job| is_long(job.0.began_ms));
    (is_idle && bays > 0).then_some(Spell { name, bays })
}

fn masks_on(shelf: usize, seat: &Seat) -> usize {
    shelf.checked_sub(1).map_or(FEW, |round| masks_a_round(&seat.format, round))
}

/// Joins in whenever a member wishes for a mask batch. Once its occasion is over nobody would keep them, so it does not linger.
fn stand_by(tasks: &Arc<Tasks>, seat: &Seat, work: Digest, make: MakeMaskBatch) -> Running<(gadget::Stock, UnderWay)> {
    let (network, committee) = (seat.node.network().id_with_rules(), seat.committee.clone());
    let task = Arc::new(Task { network, work, committee, senders: None });
    tasks.stand_by(task, seat.place, make).without_lingering()
}

impl Stock {
    /// For a round that takes so many masks.
    pub(crate) fn shelf(&self, round: u32, masks: usize) -> Option<Arc<Shelf>> {
        self.shelves.get(if masks <= FEW { 0 } else { 1 + round as usize }).cloned()
    }

    pub(crate) fn level(&self, seat: &Seat) -> Stocked {
        let shelved = (0..SHELVES).filter(|&shelf| !self.shelves[shelf].is_empty()).map(|shelf| masks_on(shelf, seat));
        Stocked { masks: (shelved.sum::<usize>() + self.disk_mask_pool.masks()) as u64 }
    }

    /// Serves every member's wish for a mask batch, for ever, and wishes for one too if the shelves before it are full and it is not.
    async fn fill(&self, index: usize, tasks: &Arc<Tasks>, seat: &Seat, occasion: u64) {
        let work = Digest::of("lot of masks", &(occasion, index));
        let mut running = stand_by(tasks, seat, work, MakeMaskBatch(masks_on(index, seat), self.attempts.clone()));
        let mut its_turn = join_all(self.shelves[..index].iter().map(|earlier| earlier.stocked())).fuse();
        loop {
            tokio::select! {
                _ = &mut its_turn => if self.shelves[index].is_empty() {
                    running.coordinate();
                },
                report = running.next() => if let Report::Done { name, output: (masks, _under_way), .. } = report {
                    tracing::info!(mask_batch = %name, shelf = index, "masks are in stock");
                    self.shelves[index].put(name, masks);
                    self.attempts.note_result();
                },
            }
        }
    }

    /// The same for a bay. A member whose disk takes none gets no further than the first, and so costs the others little.
    async fn fill_bay(&self, bay: usize, tasks: &Arc<Tasks>, seat: &Seat, spell: Spell) {
        let work = Digest::of("bay of masks", &(spell.name, bay));
        let mut running = stand_by(tasks, seat, work, MakeMaskBatch(MASKS_A_BAY, Attempts::default()));
        let its_turn = async {
            sleep(QUIET).await;
            // Every quantile draws on the shelves, and few jobs on the bays.
            join_all(self.shelves.iter().map(|shelf| shelf.stocked())).await;
            self.disk_mask_pool.full(0..(bay + 1).saturating_sub(BAYS_AT_ONCE)).await;
        };
        let mut its_turn = pin!(its_turn.fuse());
        loop {
            tokio::select! {
                () = &mut its_turn => if !self.disk_mask_pool.is_full(bay) && (bay < spell.bays || self.disk_mask_pool.was_lent()) {
                    running.coordinate();
                },
                report = running.next() => if let Report::Done { name, output: (output, _), .. } = report {
                    let (node, disk_mask_pool) = (seat.node.clone(), self.disk_mask_pool.clone());
                    let put = move || match node.free_bytes().is_ok_and(|free| free > ROOM) {
                        true => disk_mask_pool.put(node.folder().data_dir()?, bay, name, output),
                        false => Ok(()),
                    };
                    if let Err(error) = blocking(put).await {
                        tracing::warn!(%error, "cannot put masks on disk");
                    }
                },
            }
        }
    }
}
