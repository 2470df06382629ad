//! Reading one driver's uploads from a partition's objects, for a device that lacks them.
//!
//! That takes a stripe of each object that has any. So drivers take turns, an object at a time, and together have a tenth of the link.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_archive::directory::Located;
use ledgerline_archive::{Name, STRIPE, sample_hash};
use ledgerline_client::{blocking, lock};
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
/// A stripe has other drivers' tags too, which are kept for them, up to so many bytes in all.
const KEPT_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Recalls {
    drivers: Callers,
    kept: Mutex<Kept>,
}

/// Where a range of sample hashes begins in an object.
type Start = (Name, u64);

#[derive(Default)]
struct Kept {
    /// The last hash of each range, and its uploads.
    ranges: BTreeMap<Start, (u64, Arc<[Tagged]>)>,
    /// With their bytes, the oldest first.
    order: VecDeque<(Start, usize)>,
    bytes: usize,
}

impl Kept {
    fn get(&self, name: Name, hash: u64) -> Option<Arc<[Tagged]>> {
        let (_, (last, uploads)) = self.ranges.range((name, 0)..=(name, hash)).next_back()?;
        (hash <= *last).then(|| uploads.clone())
    }

    fn add(&mut self, name: Name, hashes: RangeInclusive<u64>, uploads: Arc<[Tagged]>) {
        let bytes = size_of::<Tagged>() + uploads.iter().map(|it| size_of::<Tagged>() + it.tags.len()).sum::<usize>();
        self.ranges.insert((name, *hashes.start()), (*hashes.end(), uploads));
        self.order.push_back(((name, *hashes.start()), bytes));
        self.bytes += bytes;
        while let Some((start, bytes)) = self.order.pop_front_if(|_| self.bytes > KEPT_BYTES) {
            self.ranges.remove(&start);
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
        let (account, own) = (seat.account(table, &driver).await?, table.clone());
        let first = account.first?;
        let located = blocking(move || seat.locate(&own, &driver)).await.unwrap_or_else(|_| Located::anywhere());

        let objects = self.catalogues.of(self.node.follower(), partition, table).await?;
        let (after, mut bytes) = (signed.statement.after, 0);
        let mut found =
            Recollection { call: (signed.statement, driver), through: after, batches: 0, uploads: Vec::new() };
        for (place, object) in objects.iter().enumerate() {
            let is_given_up = Ranges::from(object.scope.batches.clone()).without(&partition.lost).is_empty();
            let is_early = *object.positions.end() <= after || *object.positions.end() < first;
            let has_all = found.uploads.last().is_some_and(|it| it.upload.sequence + 1 >= account.next_sequence);
            let read = match is_given_up || is_early || has_all || !located.may_be_in(place) {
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
        tracing::info!(after = after.0, through = found.through.0, took = ?began.elapsed(), "answered a recall from the archive");
        Some((self.node.keys().signing.sign(&found.digest(self.node.network())), found))
    }

    /// An object's uploads of a driver, and perhaps of others.
    async fn uploads_in(&self, name: Name, driver: PublicKey) -> Option<Arc<[Tagged]>> {
        let Recalls { drivers, kept } = &self.recalls;
        let hash = sample_hash(&driver);
        let known = || lock(kept).get(name, hash);
        if let uploads @ Some(_) = known() {
            return uploads;
        }
        let _turn = drivers.turn(driver, false).await;
        if let uploads @ Some(_) = known() {
            return uploads;
        }
        let archive = self.node.archive(Class::Repair);
        let header = archive.header(&name).await.ok()?;
        let hashes = header.drivers_beside(hash);
        let listings = archive.read(&header, hashes.clone()).await.ok()?;
        let uploads: Arc<[Tagged]> = listings.iter().map(|listing| listing.tagged()).collect();
        let tags: usize = uploads.iter().map(|it| it.tags.len()).sum();
        // Ciphertext is twice as long as its tags.
        drivers.charge_outsiders(STRIPE.max(3 * tags), self.node.follower().rate());
        lock(kept).add(name, hashes, uploads.clone());
        Some(uploads)
    }
}
