//! The way from the node's links to one worker.

use std::collections::HashSet;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::{PublicKey, SuspectList, Task};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::Instant;

/// The longest silence that is borne for the sake of the work that is [at stake](crate::Running::stake). Attempts time out soon after.
const MOST_FORBEARANCE: Duration = Duration::from_secs(3);
/// Messages from one place that may wait for one worker. Their bytes count against the sender's link meanwhile.
pub(crate) const INBOX: usize = 1024;

pub(crate) struct Route {
    pub task: Arc<Task>,
    pub inbox: mpsc::UnboundedSender<Delivery>,
    /// For each place, its room in the inbox.
    pub room: Vec<Arc<Semaphore>>,
    /// Those whose loss is the last that the worker has heard of them.
    pub lost: Mutex<HashSet<PublicKey>>,
    /// Whether it has a sole coordinator, as repair sessions do.
    pub is_repair_session: bool,
    /// When the work began that may be lost with one of its members.
    pub stake: Arc<OnceLock<Instant>>,
}

impl Route {
    /// Whether it is still better to wait for a member that has been silent for so long. Most silences are a machine's pauses,
    /// but they add up: one that has told of others has had its due.
    pub fn forbears(&self, suspect_list: &SuspectList, member: &PublicKey, silence: Duration) -> bool {
        let committees = [&self.task.committee, self.task.source()];
        let mut own = committees.into_iter().filter(|committee| committee.seat_of(member).is_some());
        let is_spared = own.any(|committee| suspect_list.is_better_spared(committee, member));
        let at_stake = self.stake.get().map_or(Duration::ZERO, |since| since.elapsed().saturating_sub(silence));
        self.is_repair_session || (!is_spared && silence < forbearance(at_stake))
    }
}

/// The silence that is borne for the sake of so much work.
pub(crate) fn forbearance(at_stake: Duration) -> Duration {
    MOST_FORBEARANCE.min(at_stake / 2)
}

pub(crate) enum Delivery {
    Message {
        from: PublicKey,
        envelope: Envelope,
        arrived: Instant,
        _held: (OwnedSemaphorePermit, Bytes),
    },
    /// The link to this node has broken.
    Loss(PublicKey, OwnedSemaphorePermit),
}

impl Delivery {
    pub fn sender(&self) -> PublicKey {
        let (Self::Message { from, .. } | Self::Loss(from, _)) = self;
        *from
    }

    /// When it came, if it is a step's.
    pub fn arrival(&self) -> Option<Instant> {
        match self {
            Self::Message { envelope: Envelope { message: Message::Step { .. }, .. }, arrived, .. } => Some(*arrived),
            _ => None,
        }
    }
}
