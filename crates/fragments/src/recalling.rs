//! Reading one driver's uploads from a partition's objects, for a device that lacks them.
//!
//! That takes a stripe of each object. So drivers take turns, an object at a time, and together have a tenth of the link.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_archive::{Name, STRIPE, sample_hash};
use ledgerline_client::lock;
use ledgerline_committee::{Class, PublicKey, Signature};
use ledgerline_ledger::archive::Tagged;
use ledgerline_ledger::{Ranges, Statement};
use ledgerline_messages::saving::{RecallArchived, Recollection};
use tokio::time::{Instant, timeout_at};

use crate::Fragments;
use crate::callers::Callers;

/// An answer takes no further object after so long, or with so many bytes of tags, and none is waited for beyond the patience.
const WHILE: Duration = Duration::from_secs(3);
const BYTES: usize = 256 << 10;
const PATIENCE: Duration = Duration::from_secs(12);
const GOOD_FOR_MS: u64 = 3_600_000;
/// All of so short an object costs as much as one driver's part, so its tags are kept for the next driver, up to so many bytes in all.
const SHORT: usize = 2;
const KEPT_BYTES: usize = 8 << 20;

#[derive(Default)]
pub(crate) struct Recalls {
    drivers: Callers,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    objects: BTreeMap<Name, Arc<[Tagged]>>,
    /// With their bytes, the oldest first.
    order: VecDeque<(Name, usize)>,
    bytes: usize,
}

impl Kept {
    fn add(&mut self, name: Name, uploads: Arc<[Tagged]>) {
        let bytes = uploads.iter().map(|it| size_of::<Tagged>() + it.tags.len()).sum();
        self.objects.insert(name, uploads);
        self.order.push_back((name, bytes));
        self.bytes += bytes;
        while let Some((name, bytes)) = self.order.pop_front_if(|_| self.bytes > KEPT_BYTES) {
            self.objects.remove(&name);
            self.bytes -= bytes;
        }
    }
}

impl Fragments {
    /// It refuses a driver that has nothing archived in a partition of this node's.
    pub async fn recall(&self, RecallArchived(signed): RecallArchived) -> Option<(Signature, Recollection)> {
        let (current, began, driver) = (self.node.replica().current(), Instant::now(), signed.signer);
        (signed.statement.made_ms.abs_diff(current.tip.moment.unix_ms()) < GOOD_FOR_MS).then_some(())?;
        signed.verify(self.node.network()).ok()?;
        let partition = current.state.partition_of(&driver).ok()?;
        let (table, seat) = (partition.archive().table()?, self.seating.get(partition.id).await?);
        (seat.account(table, &driver).await?.next_sequence > 0).then_some(())?;

        let objects = self.catalogues.of(self.node.follower(), partition, table).await?;
        let (after, mut bytes) = (signed.statement.after, 0);
        let mut found =
            Recollection { call: (signed.statement, driver), through: after, batches: 0, uploads: Vec::new() };
        for object in objects.iter() {
            let is_given_up = Ranges::from(object.scope.batches.clone()).without(&partition.lost).is_empty();
            let read = match is_given_up || *object.positions.end() <= after {
                true => Some(Arc::default()),
                false => timeout_at(began + PATIENCE, self.uploads_in(object.name, driver)).await.ok().flatten(),
            };
            let Some(uploads) = read else { break };
            for upload in uploads.iter().filter(|it| it.upload.driver == driver && it.position > after) {
                bytes += upload.tags.len();
                found.uploads.push(upload.clone());
            }
            (found.through, found.batches) = (found.through.max(*object.positions.end()), object.scope.batches.end);
            if found.through > after && (began.elapsed() > WHILE || bytes > BYTES) {
                break;
            }
        }
        Some((self.node.keys().signing.sign(&found.digest(self.node.network())), found))
    }

    /// An object's uploads of a driver, and perhaps of others.
    async fn uploads_in(&self, name: Name, driver: PublicKey) -> Option<Arc<[Tagged]>> {
        let Recalls { drivers, kept } = &self.recalls;
        let known = || lock(kept).objects.get(&name).cloned();
        if let uploads @ Some(_) = known() {
            return uploads;
        }
        let _turn = drivers.turn(driver, false).await;
        if let uploads @ Some(_) = known() {
            return uploads;
        }
        let archive = self.node.archive(Class::Repair);
        let (header, hash) = (archive.header(&name).await.ok()?, sample_hash(&driver));
        let is_short = header.stripes() <= SHORT;
        let listings = archive.read(&header, if is_short { 0..=u64::MAX } else { hash..=hash }).await.ok()?;
        let uploads: Arc<[Tagged]> = listings.iter().map(|listing| listing.tagged()).collect();
        let tags: usize = uploads.iter().map(|it| it.tags.len()).sum();
        // Ciphertext is twice as long as its tags.
        drivers.charge_outsiders(STRIPE.max(3 * tags), self.node.follower().rate());
        if is_short {
            lock(kept).add(name, uploads.clone());
        }
        Some(uploads)
    }
}
