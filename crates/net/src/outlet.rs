//! What the sender sees of a connection.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use ledgerline_committee::Class;

use crate::Standing;
use crate::frame::{LONGEST_CHUNK, Lane, SHORTEST_CHUNK};
use crate::outbox::Outbox;
use crate::party::Party;

/// The frames that wait for one connection, and where they go.
pub(crate) struct Outlet {
    pub outbox: Arc<Outbox>,
    pub peer: Party,
    /// The peer's standing, if it opened the link, so that what is written is replies.
    pub caller: Option<Standing>,
    /// What its flight had room for, by class, when turns were last asked for.
    pub room: [AtomicUsize; Class::ALL.len()],
}

impl Outlet {
    /// Whether some class had no room, and so waits for an acknowledgement.
    pub fn is_full(&self) -> bool {
        self.room.iter().any(|room| room.load(Relaxed) == 0)
    }

    /// The most bytes that a lane should send in one turn.
    pub fn longest_turn(&self, lane: Lane) -> usize {
        if lane.is_bulk() { self.room[lane.class as usize].load(Relaxed).max(SHORTEST_CHUNK) } else { LONGEST_CHUNK }
    }
}
