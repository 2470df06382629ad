//! Making new batches out of a partition's saved ones: derived columns, the pages of its summary, and packs.
//!
//! Each kind has a [recipe], which cuts it into parts that the committee [works out and seals](deriving). The log says
//! [which is due](backfill). A pack is then [confirmed](confirming), so that its sources can be retired. Once the log has a derived
//! batch it is repaired and handed over like any other, and nothing here has a part in that.

mod backfill;
mod confirming;
mod deriving;
mod figuring;
mod packing;
mod recipe;
mod results;
mod summarising;

use std::panic::AssertUnwindSafe;
use std::sync::{Arc, Mutex};

use futures::FutureExt;
use ledgerline_seat::Seat;
use ledgerline_tasks::Tasks;

use self::backfill::Sealings;
use self::confirming::Waits;
use self::results::Shared;
use crate::archiving::Spreader;
use crate::canvass::Canvass;
use crate::read;

/// Makes and confirms one seat's derived batches.
pub(crate) struct Deriver {
    seat: Arc<Seat>,
    tasks: Arc<Tasks>,
    canvass: Arc<Canvass>,
    sealings: Sealings,
    waits: Mutex<Waits>,
    shared: Shared,
    spreader: Spreader,
}

impl Deriver {
    pub fn new(seat: Arc<Seat>, tasks: Arc<Tasks>, canvass: Arc<Canvass>) -> Arc<Self> {
        let spreader = Spreader::new(seat.clone(), tasks.scheduler.clone());
        let ((sealings, waits), shared) = (Default::default(), Shared::new(&seat.node));
        Arc::new(Self { seat, tasks, canvass, spreader, sealings, waits, shared })
    }

    /// A member without its keys can take no part in an attempt. A panic here would come again at each start, and at every member,
    /// so it ends only that part of the seat's work.
    pub async fn run(&self) {
        if self.seat.keys.is_some() {
            let spreading = self.contained("spreading objects", self.spreader.run());
            let confirming = self.contained("confirming packs", self.confirm_packs());
            tokio::join!(self.contained("deriving", self.backfill()), confirming, spreading);
        }
    }

    async fn contained(&self, work: &str, doing: impl Future) {
        if AssertUnwindSafe(doing).catch_unwind().await.is_err() {
            tracing::error!(tenure = ?self.seat.tenure, work, "a part of the seat's work has panicked, and is given up");
        }
    }
}
