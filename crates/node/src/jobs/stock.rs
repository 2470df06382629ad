//! Masks made while no job is running, so that a job's home need not make them while the researcher waits.
//!
//! A committee has a shelf for each round of a usual median. Stock lives in memory alone: it is lost at a restart or a
//! handoff, so it can be neither replayed from an old disk nor found on one. Without it a job is slower, and no less exact.

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use futures::future::join_all;
use ledgerline_committee::gadget::Stock;
use ledgerline_committee::{Committee, Context, Halt, Input, Program, Task};
use ledgerline_engine::masks_a_round;
use ledgerline_ledger::{History, Snapshot};
use ledgerline_sharing::Digest;
use tokio::sync::watch;

use super::running;
use crate::lock;
use crate::seat::Seat;
use crate::tasks::{Report, Tasks};

const SHELVES: usize = 4;
/// Two conductors may each make a lot for one shelf, and members need not get them in the same order.
const LOTS_A_SHELF: usize = 2;

/// The stock of each committee that the node sits on.
#[derive(Default)]
pub(super) struct Stocks(Mutex<HashMap<Digest, Weak<Shelves>>>);

#[derive(Default)]
pub(super) struct Shelves([Arc<Shelf>; SHELVES]);

/// Lots for one round, each under the name of the attempt that made it.
#[derive(Default)]
pub(super) struct Shelf(watch::Sender<Vec<(Digest, Stock)>>);

impl Stocks {
    /// A committee's shelves, which last for as long as anybody uses them.
    pub fn of(&self, committee: &Committee) -> Arc<Shelves> {
        let (mut all, name) = (lock(&self.0), Digest::of("committee", committee));
        all.retain(|_, shelves| shelves.strong_count() > 0);
        let shelves = all.get(&name).and_then(Weak::upgrade).unwrap_or_default();
        all.insert(name, Arc::downgrade(&shelves));
        shelves
    }

    /// Fills a seat's empty shelves whenever the network has trips and no running job.
    pub fn keep(&self, tasks: Arc<Tasks>, seat: Arc<Seat>) -> impl Future<Output = ()> + use<> {
        let shelves = self.of(&seat.committee);
        async move {
            seat.node.caught_up().await;
            loop {
                let spell = seat.node.replica().until(|current| idle_spell(current, &seat)).await;
                let over =
                    seat.node.replica().until(|current| (idle_spell(current, &seat) != Some(spell)).then_some(()));
                tokio::select! {
                    () = over => {}
                    () = shelves.fill(&tasks, &seat, spell) => {}
                }
            }
        }
    }
}

/// Names the present time without jobs, alike at all members, if the seat's committee should use it to make stock.
///
/// Stock does not survive a handoff and is costly beside a small one. So a new committee first sees its handoff through, and
/// then makes stock again only if anybody has ever asked for a job.
fn idle_spell(current: &Snapshot, seat: &Seat) -> Option<u64> {
    let state = &current.state;
    let is_wanted = state.extent().rows > 0 && (seat.tenure.number == 0 || state.jobs().last_version().is_some());
    let is_idle =
        running(current).next().is_none() && state.partition(seat.tenure.partition).ok()?.outgoing().next().is_none();
    // The two halves of a split have one committee, and would both make the same lots.
    state
        .history(History::Public)
        .ok()
        .filter(|_| is_wanted && is_idle && seat.forebear.is_none())
        .map(|history| history.count())
}

impl Shelves {
    pub fn for_round(&self, round: u32) -> Option<Arc<Shelf>> {
        self.0.get(round as usize).cloned()
    }

    /// Serves every member's wish for a lot, for ever, and wishes for one of its own for each empty shelf in turn.
    async fn fill(&self, tasks: &Arc<Tasks>, seat: &Seat, spell: u64) {
        let fill = |index: usize| async move {
            let (shelf, work) = (&self.0[index], Digest::of("lot of masks", &(spell, index)));
            let task =
                Task { network: seat.node.network().id(), work, committee: seat.committee.clone(), senders: None };
            let mut running = tasks.stand_by(Arc::new(task), seat.place, MakeLot(masks_a_round(&seat.format)));
            let mut turn = std::pin::pin!(join_all(self.0[..index].iter().map(|earlier| earlier.stocked())));
            let mut waiting = true;
            loop {
                tokio::select! {
                    _ = &mut turn, if waiting => {
                        waiting = false;
                        if shelf.0.borrow().is_empty() {
                            running.conduct();
                        }
                    }
                    report = running.next() => if let Report::Done { name, output, .. } = report {
                        shelf.put(name, output);
                    },
                }
            }
        };
        join_all((0..SHELVES).map(fill)).await;
    }
}

impl Shelf {
    pub fn offers(&self, slot: usize) -> Vec<Input> {
        self.0.borrow().iter().map(|lot| Input { slot, name: lot.0 }).collect()
    }

    /// Gives up a lot, which is then spent whatever becomes of the attempt.
    pub fn take(&self, name: &Digest) -> Option<Stock> {
        let mut taken = None;
        self.0.send_modify(|lots| taken = lots.extract_if(.., |lot| lot.0 == *name).next());
        taken.map(|lot| lot.1)
    }

    pub fn clear(&self) {
        self.0.send_modify(Vec::clear);
    }

    fn put(&self, name: Digest, lot: Stock) {
        self.0.send_modify(|lots| {
            lots.insert(0, (name, lot));
            lots.truncate(LOTS_A_SHELF);
        });
    }

    async fn stocked(&self) {
        _ = self.0.subscribe().wait_for(|lots| !lots.is_empty()).await;
    }
}

/// Makes so many masks.
struct MakeLot(usize);

impl Program for MakeLot {
    type Output = Stock;

    async fn run(&self, cx: &mut Context) -> Result<Stock, Halt> {
        Stock::new(cx, self.0).await
    }
}
