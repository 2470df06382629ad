//! Making new batches out of a partition's saved ones: derived columns, the pages of its summary, and packs.
//!
//! Each kind has a [recipe], which cuts it into parts that the committee [works out and seals](deriving). The log says
//! [which is due](backfill). A pack is then [confirmed](confirming), so that its sources can be retired. Once the log has a derived
//! batch it is repaired and handed over like any other, and nothing here has a part in that.

mod backfill;
mod confirming;
mod deriving;
mod packing;
mod recipe;
mod summarising;

use std::sync::{Arc, Mutex};

use ledgerline_committee::Halt;
use ledgerline_seat::Seat;
use ledgerline_store::Error;
use ledgerline_tasks::Tasks;

use self::backfill::Sealings;
use self::confirming::Waits;
use crate::canvass::Canvass;

/// Makes and confirms one seat's derived batches.
pub(crate) struct Deriver {
    seat: Arc<Seat>,
    tasks: Arc<Tasks>,
    canvass: Arc<Canvass>,
    sealings: Sealings,
    waits: Mutex<Waits>,
}

impl Deriver {
    pub fn new(seat: Arc<Seat>, tasks: Arc<Tasks>, canvass: Arc<Canvass>) -> Arc<Self> {
        Arc::new(Self { seat, tasks, canvass, sealings: Sealings::default(), waits: Mutex::default() })
    }

    /// A member without its keys can take no part in an attempt.
    pub async fn run(&self) {
        if self.seat.keys.is_some() {
            _ = tokio::join!(self.backfill(), self.confirm_packs());
        }
    }
}

/// A member that cannot read its store abstains, and has it scrubbed.
fn read<T>(seat: &Seat, read: impl FnOnce() -> Result<T, Error>) -> Result<T, Halt> {
    read().inspect_err(|_| seat.doubt()).map_err(|_| Halt::Abstained)
}
