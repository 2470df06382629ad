//! Randomness made while no job is running, so that jobs need not make it while the researcher waits: [masks](shelf) for
//! the home's comparisons, and [random sharings](rack) for the partitions' kings.
//!
//! Stock is lost at a restart or a handoff, so it can be neither replayed from an old disk nor found on one. Without it a
//! job is slower, and no less exact.

mod rack;
mod shelf;

use std::collections::HashMap;
use std::sync::{Arc, Mutex, Weak};

use futures::future::join_all;
use ledgerline_client::wire::Stocked;
use ledgerline_committee::{Committee, Program, Task};
use ledgerline_engine::masks_a_round;
use ledgerline_ledger::Snapshot;
use ledgerline_sharing::Digest;

pub(super) use self::rack::Reserved;
use self::rack::{MakeCrate, Rack};
pub(super) use self::shelf::{MakeLot, Shelf};
use crate::lock;
use crate::seat::Seat;
use crate::tasks::{Report, Tasks};

/// One for each round of a usual median.
const SHELVES: usize = 4;

/// The stock of each committee that the node sits on.
#[derive(Default)]
pub(super) struct Stocks(Mutex<HashMap<Digest, Weak<Stock>>>);

#[derive(Default)]
pub(super) struct Stock {
    shelves: [Arc<Shelf>; SHELVES],
    pub rack: Rack,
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

    /// Makes what a seat lacks whenever the network has trips and no running job.
    pub fn keep(&self, tasks: Arc<Tasks>, seat: Arc<Seat>) -> impl Future<Output = ()> + use<> {
        let stock = self.of(&seat.committee);
        async move {
            seat.node.caught_up().await;
            loop {
                let spell = seat.node.replica().until(|current| idle_spell(current, &seat)).await;
                let over =
                    seat.node.replica().until(|current| (idle_spell(current, &seat) != Some(spell)).then_some(()));
                let workshop = Workshop { tasks: &tasks, seat: &seat, spell };
                tokio::select! {
                    () = over => {}
                    () = stock.fill(&workshop) => {}
                }
            }
        }
    }
}

/// A time without jobs, named alike at all members, and how many crates the partition's rows call for.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Spell {
    name: u64,
    crates: usize,
}

/// The present spell, if the seat's committee should use it to make stock.
///
/// Stock does not survive a handoff and is costly beside a small one. So a new committee first sees its handoff through, and
/// then makes stock again only if anybody has ever asked for a job.
fn idle_spell(current: &Snapshot, seat: &Seat) -> Option<Spell> {
    let (state, partition) = (&current.state, current.state.partition(seat.tenure.partition).ok()?);
    let is_wanted = state.extent().rows > 0 && (seat.tenure.number == 0 || state.jobs().last_version().is_some());
    // The two halves of a split have one committee, and would both make the same lots.
    let is_settled = partition.outgoing().next().is_none() && seat.forebear.is_none();
    let name = state.public().count();
    let spell = Spell { name, crates: rack::crates_for(partition.extent.rows) };
    (is_wanted && is_settled && current.state.jobs().under_way().next().is_none()).then_some(spell)
}

impl Stock {
    pub fn shelf(&self, round: u32) -> Option<Arc<Shelf>> {
        self.shelves.get(round as usize).cloned()
    }

    pub fn level(&self, seat: &Seat) -> Stocked {
        let lots = self.shelves.iter().filter(|shelf| !shelf.is_empty()).count();
        Stocked {
            masks: (lots * masks_a_round(&seat.format)) as u64,
            products: self.rack.len() as u64,
            used: self.rack.used(),
        }
    }

    /// Fills the shelves and the rack side by side, each in order.
    async fn fill(&self, workshop: &Workshop<'_>) {
        let (masks, rack) = (masks_a_round(&workshop.seat.format), &self.rack);
        let shelves = self.shelves.iter().enumerate().map(|(index, shelf)| {
            let is_due = async move {
                join_all(self.shelves[..index].iter().map(|earlier| earlier.stocked())).await;
                shelf.is_empty()
            };
            let put = move |name, lot| async move { shelf.put(name, lot) };
            workshop.make(("lot of masks", index), MakeLot(masks), is_due, put)
        });
        let (node, wanted) = (&workshop.seat.node, rack.take_stock(workshop.spell.crates));
        let crates = (0..wanted).map(|bay| {
            let put = move |name, lots| rack.put(node, bay, name, lots);
            workshop.make(("crate of randoms", bay), MakeCrate, rack.is_due(bay), put)
        });
        tokio::join!(join_all(shelves), join_all(crates));
    }
}

struct Workshop<'a> {
    tasks: &'a Arc<Tasks>,
    seat: &'a Seat,
    spell: Spell,
}

impl Workshop<'_> {
    /// Serves every member's wish for one piece of stock, for ever, and wishes for it too if it turns out to be due.
    async fn make<P: Program, Put: Future<Output = ()>>(
        &self,
        (kind, index): (&str, usize),
        program: P,
        is_due: impl Future<Output = bool>,
        put: impl Fn(Digest, P::Output) -> Put,
    ) {
        let (network, committee) = (self.seat.node.network().id(), self.seat.committee.clone());
        let task = Task { network, work: Digest::of(kind, &(self.spell.name, index)), committee, senders: None };
        let mut running = self.tasks.stand_by(Arc::new(task), self.seat.place, program);
        let (mut is_due, mut waiting) = (std::pin::pin!(is_due), true);
        loop {
            tokio::select! {
                is_due = &mut is_due, if waiting => {
                    waiting = false;
                    if is_due {
                        running.conduct();
                    }
                }
                report = running.next() => if let Report::Done { name, output, .. } = report {
                    put(name, output).await;
                },
            }
        }
    }
}
