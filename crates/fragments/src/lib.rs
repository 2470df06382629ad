//! A node's part in keeping the archive's fragments. `docs/design/archive.md` describes it.
//!
//! As the owner of some slots it [serves](serving) their fragments, [scrubs](scrubbing) them, and [hands on](handing) those of slots
//! that have passed to others. As a member of a committee it [repairs](repairing) that partition's objects, and [recalls](recalling) drivers' uploads from them.
//! On a network without an archive all of this waits for the first dealing of the slots.

mod alarms;
mod allowance;
mod callers;
mod handing;
mod recalling;
mod recounting;
mod repairing;
mod room;
mod scrubbing;
mod serving;
mod shelves;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_client::{Catalogues, lock};
use ledgerline_ledger::PartitionId;
use ledgerline_messages::fragments::Tally;
use ledgerline_node_core::{Node, NodeError};
use ledgerline_seat::Seating;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::alarms::Alarms;
use crate::callers::Callers;
use crate::recalling::Recalls;
use crate::shelves::Shelves;

/// However short the epoch, nothing here is done more often than a few times in this long.
const SHORTEST_HOUR: Duration = Duration::from_secs(4);

/// One node's.
pub struct Fragments {
    node: Arc<Node>,
    seating: Arc<Seating>,
    shelves: Arc<Shelves>,
    alarms: Alarms,
    callers: Callers,
    catalogues: Catalogues,
    recalls: Recalls,
    /// Held during a recount.
    recounting: tokio::sync::Mutex<()>,
    /// Told of a fragment that has been written after its slot passed on.
    strayed: Arc<Notify>,
    /// This node's latest, of each partition on whose committee it sits, and when that census began.
    tallies: Mutex<BTreeMap<PartitionId, (Tally, Instant)>>,
}

impl Fragments {
    /// It touches no file until it is asked something, or [runs](Self::run).
    pub fn new(node: Arc<Node>, seating: Arc<Seating>) -> Arc<Self> {
        let (alarms, callers, catalogues, recalls, recounting, strayed, tallies) = Default::default();
        Arc::new(Self {
            shelves: Shelves::new(node.clone()),
            node,
            seating,
            alarms,
            callers,
            catalogues,
            recalls,
            recounting,
            strayed,
            tallies,
        })
    }

    /// Does all that nobody asks for. It never ends.
    pub async fn run(self: Arc<Self>) -> Result<(), NodeError> {
        handing::take_stock(&self).await;
        self.node.replica().until(|current| current.state.has_slots().then_some(())).await;
        tokio::join!(
            handing::run(&self),
            scrubbing::run(&self),
            repairing::run(&self),
            room::run(&self),
            self.follow_catalogues()
        );
        Ok(())
    }

    /// Adds each new object to its catalogue as it comes, so that no fragment has to wait while one is fetched.
    async fn follow_catalogues(&self) {
        let mut states = self.node.replica().watch();
        loop {
            let current = states.borrow_and_update().clone();
            for partition in current.state.partitions() {
                let Some(table) = partition.archive().table() else { continue };
                self.catalogues.of(self.node.follower(), partition, table).await;
            }
            _ = states.changed().await;
        }
    }

    /// How many fragments it stores.
    pub fn count(&self) -> usize {
        self.shelves.opened().map_or(0, |store| store.count())
    }

    /// What its latest census of each of its partitions has found.
    pub fn tallies(&self) -> BTreeMap<PartitionId, Tally> {
        let aged = |(tally, began): (Tally, Instant)| Tally { age_ms: began.elapsed().as_millis() as u64, ..tally };
        lock(&self.tallies).iter().map(|(&partition, &latest)| (partition, aged(latest))).collect()
    }

    /// Whether those have found an object that cannot be read.
    pub fn has_unreadable(&self) -> bool {
        lock(&self.tallies).values().any(|(tally, _)| tally.out_of_reach > 0)
    }

    fn hour(&self) -> Duration {
        Duration::from_millis(self.node.network().parameters().archive_hour_ms()).max(SHORTEST_HOUR)
    }
}
