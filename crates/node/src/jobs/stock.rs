//! Preprocessing: [masks](super::shelf) for the home's comparisons, made ahead of time so that a job need not make them while
//! the researcher waits. Products need none.
//!
//! It is little, so it is made whatever else is running. It is lost at a restart or a handoff, so it can be neither replayed
//! from an old disk nor found on one. Without it a job is slower, and no less exact.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use futures::FutureExt;
use futures::future::join_all;
use ledgerline_client::wire::Stocked;
use ledgerline_committee::{Committee, Task};
use ledgerline_engine::masks_a_round;
use ledgerline_ledger::Snapshot;
use ledgerline_sharing::Digest;

use super::shelf::{MakeLot, Shelf};
use crate::lock;
use crate::seat::Seat;
use crate::tasks::{Report, Tasks};

/// One for each round of a usual median.
const SHELVES: usize = 3;

/// The stock of each committee that the node sits on.
#[derive(Default)]
pub(super) struct Stocks(Mutex<HashMap<Digest, Weak<Stock>>>);

#[derive(Default)]
pub(super) struct Stock {
    shelves: [Arc<Shelf>; SHELVES],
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
    pub fn keep(&self, tasks: Arc<Tasks>, seat: Arc<Seat>) -> impl Future<Output = ()> + use<> {
        let stock = self.of(&seat.committee);
        async move {
            seat.node.caught_up().await;
            loop {
                let ended = seat.node.replica().until(|current| occasion(current, &seat)).await;
                let over = seat.node.replica().until(|current| (occasion(current, &seat) != Some(ended)).then_some(()));
                tokio::select! {
                    () = over => {}
                    _ = join_all((0..SHELVES).map(|shelf| stock.fill(shelf, &tasks, &seat, ended))) => {}
                }
            }
        }
    }
}

/// A name for the next refill that all members share, if the seat's committee should keep stock.
///
/// Stock does not survive a handoff and is costly beside a small one. So a new committee first sees its handoff through, and
/// then makes stock again only if anybody has ever asked for a job.
fn occasion(current: &Snapshot, seat: &Seat) -> Option<u64> {
    let (state, partition) = (&current.state, current.state.partition(seat.tenure.partition).ok()?);
    let is_wanted = state.extent().rows > 0 && (seat.tenure.number == 0 || state.jobs().has_versions());
    // The two halves of a split have one committee, and would both make the same lots.
    let is_settled = partition.outgoing().next().is_none() && seat.forebear.is_none();
    (is_wanted && is_settled).then(|| state.public().count())
}

impl Stock {
    pub fn shelf(&self, round: u32) -> Option<Arc<Shelf>> {
        self.shelves.get(round as usize).cloned()
    }

    pub fn level(&self, seat: &Seat) -> Stocked {
        let lots = self.shelves.iter().filter(|shelf| !shelf.is_empty()).count();
        Stocked { masks: (lots * masks_a_round(&seat.format)) as u64 }
    }

    /// Serves every member's wish for a lot, for ever, and wishes for one too if the shelves before it are full and it is not.
    async fn fill(&self, index: usize, tasks: &Arc<Tasks>, seat: &Seat, occasion: u64) {
        let (network, committee) = (seat.node.network().id_with_rules(), seat.committee.clone());
        let task = Task { network, work: Digest::of("lot of masks", &(occasion, index)), committee, senders: None };
        let mut running = tasks.stand_by(Arc::new(task), seat.place, MakeLot(masks_a_round(&seat.format)));
        let mut its_turn = join_all(self.shelves[..index].iter().map(|earlier| earlier.stocked())).fuse();
        loop {
            tokio::select! {
                _ = &mut its_turn => if self.shelves[index].is_empty() {
                    running.conduct();
                },
                report = running.next() => if let Report::Done { name, output, .. } = report {
                    tracing::info!(lot = %name, "masks are in stock");
                    self.shelves[index].put(name, output);
                },
            }
        }
    }
}
