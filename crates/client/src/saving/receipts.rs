//! Finding uploads in the log.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Era, Event, History, PartitionId, Position, Record, Snapshot, Upload};
use ledgerline_sharing::Digest;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::{OnceCell, broadcast, watch};

use super::courier::unless;
use crate::{Client, Step, lock};

/// How many fetched records are kept. Drivers who are loaded together were mostly saved together.
const RECORDS_KEPT: usize = 128;

/// A driver, and a sequence number. The log gives each to one upload.
pub(super) type Slot = (PublicKey, u64);

/// The upload that took a slot.
#[derive(Clone, Copy)]
pub(super) struct Taken {
    pub digest: Digest,
    /// The index of its batch in the partition's history.
    pub record: u64,
    pub position: Position,
}

impl Taken {
    fn new(upload: &Upload, index: u64, record: &Record) -> Self {
        Self { digest: upload.digest, record: index, position: record.position }
    }

    /// Some upload whose record is blank or retired. Only a recall tells more.
    pub fn unknown() -> Self {
        Self { digest: Digest::default(), record: 0, position: Position(0) }
    }

    /// What the driver's next manifest says of it.
    pub fn link(&self) -> Digest {
        ledgerline_ledger::archive::link(self.record, self.position, Some(self.digest))
    }
}

type Fetched = ((Era, PartitionId, u64), Arc<OnceCell<Record>>);

pub(super) struct Receipts {
    client: Client,
    awaited: Mutex<HashMap<Slot, watch::Sender<Option<Taken>>>>,
    fetched: Mutex<VecDeque<Fetched>>,
    /// How many records have been asked for.
    pub fetches: AtomicUsize,
}

impl Receipts {
    pub fn new(client: Client) -> Self {
        Self { client, awaited: Mutex::default(), fetched: Mutex::default(), fetches: 0.into() }
    }

    /// Waits to see a final block give a slot away. That may be missed, when the client jumps to a snapshot.
    pub async fn sight(&self, slot: Slot) -> Taken {
        let mut sighting = lock(&self.awaited).entry(slot).or_default().subscribe();
        let taken = sighting.wait_for(Option::is_some).await.ok().and_then(|taken| *taken);
        taken.expect("a sender with a receiver is dropped only after it has sent")
    }

    /// Reads the blocks that the client verifies, for those who wait for a [sight](Self::sight).
    pub async fn watch(self: Arc<Self>, mut steps: broadcast::Receiver<Arc<Step>>) {
        loop {
            let step = match steps.recv().await {
                Ok(step) => step,
                Err(RecvError::Lagged(_)) => continue,
                Err(RecvError::Closed) => return,
            };
            let mut awaited = lock(&self.awaited);
            for filed in step.applied.iter().filter_map(|applied| applied.outcome.as_ref().ok()?.filed.as_ref()) {
                for upload in uploads(&filed.record) {
                    let taken = Taken::new(upload, filed.index, &filed.record);
                    awaited.remove(&(upload.driver, upload.sequence)).inspect(|it| _ = it.send(Some(taken)));
                }
            }
            awaited.retain(|_, sighting| !sighting.is_closed());
        }
    }

    /// Checks a member's word that a record gave a slot away. If the history has no such record, this waits for ever.
    pub async fn check(&self, partition: PartitionId, index: u64, slot: Slot) -> Option<Taken> {
        let is_unkept = |now: &Arc<Snapshot>| {
            (!now.state.partition(partition).is_ok_and(|it| index >= it.unkept().count())).then_some(())
        };
        let cell = self.cell((self.client.replica().current().state.era(), partition, index));
        let fetch = || {
            self.fetches.fetch_add(1, Relaxed);
            self.client.record(History::Partition(partition), index)
        };
        let record = unless(self.client.replica().until(is_unkept), cell.get_or_init(fetch)).await?;
        let upload = uploads(record).iter().find(|upload| (upload.driver, upload.sequence) == slot)?;
        Some(Taken::new(upload, index, record))
    }

    /// Whether the groups have given a batch up. One that is forgotten too takes no sequence number, whatever members that lag may say.
    pub fn may_be_blank(&self, partition: PartitionId, batch: u64) -> bool {
        let current = self.client.replica().current();
        current.state.partition(partition).is_ok_and(|it| it.lost.contains(batch) && batch >= it.forgotten.count())
    }

    fn cell(&self, place: (Era, PartitionId, u64)) -> Arc<OnceCell<Record>> {
        let mut fetched = lock(&self.fetched);
        let known = fetched.iter().position(|entry| entry.0 == place).and_then(|at| fetched.remove(at));
        fetched.truncate(RECORDS_KEPT - 1);
        fetched.push_front(known.unwrap_or((place, Arc::default())));
        fetched[0].1.clone()
    }
}

fn uploads(record: &Record) -> &[Upload] {
    match &record.event {
        Event::Saved { batch, .. } => &batch.uploads,
        _ => &[],
    }
}
