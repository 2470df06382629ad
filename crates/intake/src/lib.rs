//! Saving, at a member: taking parcels from drivers, and turning them into batches. See `docs/design/saving.md`.
//!
//! Nothing here is on disk before a batch is staged. A member that restarts has an empty pool, and drivers, who keep asking
//! about their uploads until the log shows them, fill it again.

mod accounts;
mod choice;
mod desk;
mod guests;
mod pool;
mod program;
mod quota;
mod round;
mod slices;
mod staged;
mod trial;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use futures::FutureExt;
use futures::future::join;
use ledgerline_client::{blocking, lock};
use ledgerline_committee::budget::Use;
use ledgerline_committee::{Place, PublicKey};
use ledgerline_ledger::{PartitionId, Position};
use ledgerline_messages::saving::{AwaitSaved, Fate, Inquire, Introduce, Offer, Recall, Recalled, Refusal};
use ledgerline_messages::wire::{BatchSignature, Follow, Passed, Secured};
use ledgerline_node_core::{Node, NodeError, log};
use ledgerline_seat::Seating;
use ledgerline_tasks::Tasks;
use ledgerline_tasks::spill::SpillStore;
use tokio::time::timeout;

use self::desk::Desk;
use self::guests::Guests;

/// The part of a node that drivers talk to.
pub struct Intake {
    node: Arc<Node>,
    seating: Arc<Seating>,
    guests: Mutex<Guests>,
    /// A desk goes when its committee stops sitting, and with it the shares in its pool.
    desks: Mutex<BTreeMap<PartitionId, Weak<Desk>>>,
}

impl Intake {
    /// It takes nothing in until it [runs](Self::run).
    pub fn new(node: Arc<Node>, seating: Arc<Seating>) -> Arc<Self> {
        Arc::new(Self { node, seating, guests: Mutex::default(), desks: Mutex::default() })
    }

    /// Makes batches at each of the node's seats.
    pub async fn run(self: Arc<Self>, tasks: Arc<Tasks>) -> Result<(), NodeError> {
        let spill_store = SpillStore::at(&self.node, Use::Uploads);
        let open = |seat| {
            let desk = Arc::new(Desk::new(seat, spill_store.clone()));
            lock(&self.desks).insert(desk.seat.tenure.partition, Arc::downgrade(&desk));
            let testing = trial::test_large_uploads(desk.clone(), tasks.clone());
            join(round::make_batches(desk, tasks.clone()), testing).map(drop)
        };
        self.seating.each(open).await
    }

    /// How many bytes of uploads wait for a batch.
    pub fn pooled_bytes(&self) -> u64 {
        let desks = Vec::from_iter(lock(&self.desks).values().filter_map(Weak::upgrade));
        desks.iter().map(|desk| desk.pool.borrow().bytes() as u64).sum()
    }

    /// Whether a caller has shown its enrolment.
    pub fn knows(&self, caller: &PublicKey) -> bool {
        lock(&self.guests).contains(caller)
    }

    /// Gives an enrolled driver room for parcels, and says whether the caller is one.
    pub async fn introduce(&self, caller: PublicKey, Introduce(enrolment): Introduce) -> bool {
        let enrolled = enrolment.driver == caller && enrolment.verify(self.node.network()).is_ok();
        if enrolled {
            lock(&self.guests).insert(caller);
        }
        enrolled
    }

    /// Checks one piece of an upload's parcel, and pools it.
    pub async fn offer(&self, offer: Offer) -> Fate {
        match self.desk_of(&offer.manifest.driver) {
            Ok(desk) => desk.offer(offer).await,
            Err(fate) => fate,
        }
    }

    /// Says what has become of an upload.
    pub async fn inquire(&self, Inquire(manifest): Inquire) -> Fate {
        self.desk_of(&manifest.driver).map_or_else(|fate| fate, |desk| desk.inquire(&manifest))
    }

    /// The papers of a driver's saved uploads, unless the node has no desk for that driver.
    pub async fn recall(&self, recall: Recall) -> Option<Recalled> {
        self.desk_after(&recall.driver, recall.seen).await?.recall(recall).await
    }

    /// Waits a little for an upload to be saved, and for its block to be on this node's disk.
    pub async fn await_saved(&self, AwaitSaved { driver, sequence }: AwaitSaved) -> Option<Secured> {
        let desk = self.desk_of(&driver).ok()?;
        let saved = async {
            desk.accounts.await_sequence(&driver, sequence.checked_add(1)?).await?;
            let index = desk.seat.index();
            let index = index.borrow();
            Some(index.upload(&driver, sequence).map_or(index.retired_until(), |saved| saved.position))
        };
        let era = self.node.replica().current().state.era();
        let secured = Secured { era, position: timeout(Follow::WAIT, saved).await.ok()?? };
        log::serve_secured(&self.node, secured).await.then_some(secured)
    }

    /// The batch and the position of each of a driver's uploads.
    pub fn places_of(&self, driver: &PublicKey) -> Option<Vec<(u64, Position)>> {
        Some(self.desk_of(driver).ok()?.places_of(driver))
    }

    /// A driver's desk, once it has every batch up to a position, unless that takes too long.
    async fn desk_after(&self, driver: &PublicKey, seen: Option<Position>) -> Option<Arc<Desk>> {
        let Some(seen) = seen else { return self.desk_of(driver).ok() };
        let reading = async {
            let current = self.node.replica().until(|now| (now.state.position() >= seen).then(|| now.clone())).await;
            let (desk, batches) = (self.desk_of(driver).ok()?, current.state.partition_of(driver).ok()?.extent.batches);
            desk.seat.index().wait_for(|index| index.end() >= batches).await.ok()?;
            Some(desk)
        };
        timeout(desk::WAIT, reading).await.ok()?
    }

    /// Takes a fellow's signature on a batch.
    pub fn take_signature(&self, from: PublicKey, signed: BatchSignature) {
        if let Some((desk, seat)) = self.desk_with(signed.partition, &from) {
            desk.signatures.send_modify(|signatures| signatures.keep(seat, signed.batch, signed.signature));
        }
    }

    /// Takes a fellow's word on a large upload.
    pub fn take_claim(&self, from: PublicKey, passed: Passed) {
        if let Some((desk, seat)) = self.desk_with(passed.partition, &from) {
            desk.claims.send_if_modified(|claims| claims.keep(seat, passed));
        }
    }

    /// A partition's desk, and a fellow's seat there.
    fn desk_with(&self, partition: PartitionId, fellow: &PublicKey) -> Option<(Arc<Desk>, Place)> {
        let desk = lock(&self.desks).get(&partition)?.upgrade()?;
        desk.seat.committee.seat_of(fellow).map(|seat| (desk, seat))
    }

    fn desk_of(&self, driver: &PublicKey) -> Result<Arc<Desk>, Fate> {
        let current = self.node.replica().current();
        let partition = current.state.partition_of(driver).map_err(|_| Fate::Unknown)?;
        partition.committee.seat_of(&self.node.id()).ok_or(Fate::Refused(Refusal::WrongCommittee))?;
        let desk = lock(&self.desks).get(&partition.id).and_then(Weak::upgrade);
        desk.filter(|desk| desk.seat.tenure.number == partition.tenure).ok_or(Fate::Unknown)
    }
}
