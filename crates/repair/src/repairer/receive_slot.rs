//! What a receiver keeps for one lane of one leader: a worker for each part that is under way, and the parts that have come.

use std::sync::{Arc, OnceLock};

use ledgerline_committee::Grant;
use ledgerline_messages::repair_sessions::RepairSession;
use ledgerline_seat::{Metadata, Saved};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_tasks::spill::Stowed;
use ledgerline_tasks::{Report, Running};
use tokio::sync::{Mutex, OnceCell};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::jigsaw::Jigsaw;
use super::parts::Parts;
use crate::canvass::Awaited;

pub type Fetched = OnceCell<Metadata>;

/// A request holds the lock of what it waits for, so however many a leader makes, it has no more kept than this.
#[derive(Default)]
pub struct ReceiveSlot {
    pub(crate) arrival: Mutex<Option<Arrival>>,
    workers: [Mutex<Option<Receiving>>; RepairSession::PARTS],
}

/// The worker of one part. It has as many results as its leader likes, and they fit no other part.
pub struct Receiving {
    pub(crate) repair_session: RepairSession,
    pub(crate) part: usize,
    pub(crate) running: Running<Stowed<Shares>>,
    /// Whom its roll calls wait for, if this member leads.
    pub(crate) awaited: Arc<OnceLock<Awaited>>,
    /// The last one.
    pub(crate) result: Option<(Digest, Stowed<Shares>)>,
}

/// What has come of a repair session so far.
pub struct Arrival {
    pub(crate) repair_session: RepairSession,
    /// When a part was first joined,
    pub(crate) set_out: Instant,
    /// and last.
    pub(crate) joined: Instant,
    pub(crate) batches: Vec<Saved>,
    /// They come beside the parts. A member that joined only once it had them would on narrow links be left out.
    pub(crate) papers: JoinSet<Option<Arc<Fetched>>>,
    pub(crate) _memory_of_papers: Grant,
    /// Until they have all come.
    pub(crate) parts: Option<Parts>,
    /// If the senders have only a part of the range.
    pub(crate) jigsaw: Option<Jigsaw>,
}

impl ReceiveSlot {
    /// Where the worker of a part is, unless another has taken its place.
    pub(crate) fn worker(&self, part: usize) -> &Mutex<Option<Receiving>> {
        &self.workers[part % RepairSession::PARTS]
    }

    /// Ends the workers that no request is waiting for.
    pub(crate) fn end_workers(&self) {
        let idle = self.workers.iter().filter_map(|worker| worker.try_lock().ok()?.take());
        idle.for_each(|worker| worker.running.end());
    }
}

impl Arrival {
    pub(crate) fn awaits(&self, repair_session: &RepairSession, part: usize) -> bool {
        self.repair_session == *repair_session && self.parts.as_ref().is_some_and(|parts| parts.lacks(part))
    }
}

impl Receiving {
    /// Waits for the result of some name.
    pub(crate) async fn result(&mut self, wanted: Digest) -> Stowed<Shares> {
        loop {
            if let Some((_, shares)) = self.result.take().filter(|result| result.0 == wanted) {
                return shares;
            } else if let Report::Done { name, output, .. } = self.running.next().await {
                self.result = Some((name, output));
            }
        }
    }
}
