//! Getting a draft's fragments to the owners of the slots.
//!
//! Each member sends those of its own part of the slots, and then counts them all. In each later round it answers for twice as many
//! parts, so a few rounds make up for any t fellows who send nothing.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use ledgerline_archive::{Header, Name, Object, Slot, SlotSet};
use ledgerline_committee::{Class, Scheduler};
use ledgerline_disk::FileError;
use ledgerline_ledger::{ENOUGH_SLOTS, Snapshot};
use ledgerline_messages::wire;
use ledgerline_seat::Seat;
use tokio::time::{Instant, sleep};

use crate::{blocking, custody_of, lock};

/// The wait after the first round, which then doubles.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// For how long a member confirms on one count.
const COUNT_LIFE: Duration = Duration::from_secs(120);
/// An object with its fragments takes so many times its length, while it is built.
pub(super) const COPIES: usize = 6;

/// Writes an object to disk before this member signs for it. So its fragments can be sent though all its signers restart. This blocks.
pub(super) fn keep(seat: &Seat, object: &Object) -> Result<(), FileError> {
    seat.keep_object(&wire::encode(&(object.header().encode(), object.bytes())))
}

/// One seat's.
pub(crate) struct Spreader {
    seat: Arc<Seat>,
    scheduler: Scheduler,
    /// The object that it has last found with enough owners, and when.
    counted: Mutex<Option<(Name, Instant)>>,
}

impl Spreader {
    pub fn new(seat: Arc<Seat>, scheduler: Scheduler) -> Self {
        Self { seat, scheduler, counted: Mutex::default() }
    }

    /// Whether this member has itself just heard from enough owners of the draft's object.
    pub fn has_counted(&self, current: &Snapshot) -> bool {
        lock(&self.counted).is_some_and(|(name, at)| self.drafted(current) == Some(name) && at.elapsed() < COUNT_LIFE)
    }

    fn drafted(&self, current: &Snapshot) -> Option<Name> {
        let (partition, _) = custody_of(&self.seat, current).filter(|(it, own)| it.tenure == own.tenure)?;
        Some(partition.archive().draft()?.last.name)
    }

    pub async fn run(&self) {
        let replica = self.seat.node.replica();
        loop {
            let name = replica.until(|current| self.drafted(current)).await;
            tokio::select! {
                biased;
                () = replica.until(|current| (self.drafted(current) != Some(name)).then_some(())) => {}
                () = self.spread(name) => {}
            }
        }
    }

    /// It never ends.
    async fn spread(&self, name: Name) {
        let (n, place) = (self.seat.committee.n(), self.seat.place);
        self.seat.node.replica().until(|current| (!current.state.slots().owners().is_empty()).then_some(())).await;
        let mut missing = SlotSet::from_iter(Slot::all());
        for round in 0.. {
            let parts = 1 << round.min(6);
            self.send(name, missing.iter().filter(|slot| (slot.index() + n - place) % n < parts).collect()).await;
            sleep(LONGEST_PAUSE.min(FIRST_PAUSE * (1 << round.min(16)))).await;
            let census = self.seat.node.archive(Class::Background).held(&[name]).await;
            let held = census.held.get(&name).cloned().unwrap_or_default();
            missing = census.answered.without(&held);
            let is_done = held.count() >= ENOUGH_SLOTS && (missing.count() == 0 || parts >= n);
            *lock(&self.counted) = is_done.then(|| (name, Instant::now()));
        }
    }

    /// A member that did not build the object sends nothing.
    async fn send(&self, name: Name, slots: SlotSet) -> Option<()> {
        let seat = Some(self.seat.clone()).filter(|_| slots.count() > 0)?;
        let kept = blocking(move || seat.kept_object()).await.ok()??;
        let (header, bytes): (Vec<u8>, Vec<u8>) = borsh::from_slice(&{ kept }).ok()?;
        let header = Header::decode(&name, &header)?;
        let _memory = self.scheduler.admit(Class::Background, COPIES * bytes.len()).await;
        let object = blocking(move || Object::rebuild(&header, &bytes)).await.ok()?;
        let stored = self.seat.node.archive(Class::Background).put(&object, &slots).await;
        tracing::info!(tenure = ?self.seat.tenure, %name, sent = slots.count(), stored = stored.count(), "sent fragments");
        Some(())
    }
}
