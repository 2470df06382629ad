//! Keeping alive what a node's seats hold: their shares ([`Keeping`]), and their partitions' records ([`Amending`]).
//!
//! Each seat has a repairer, which gets every batch to every member that should hold it, and a deriver, which makes new batches
//! out of the saved ones. Neither uses the other.

mod amending;
mod archiving;
mod audit;
mod canvass;
mod derive;
mod dock;
mod keeping;
mod repairer;
mod retiring;

use std::sync::Arc;
use std::time::Duration;

use ledgerline_client::{blocking, lock};
use ledgerline_committee::Halt;
use ledgerline_ledger::{Custody, Partition, Snapshot};
use ledgerline_seat::Seat;
use ledgerline_store::Error;

pub use amending::Amending;
pub use keeping::Keeping;

/// How long a member usually takes at most to reach the state that a request rests on, and to read or fetch what it needs.
const READYING: Duration = Duration::from_secs(5);
/// The same for one that is overloaded, and as far behind the log as a working member can be. It is waited for only if it is needed.
const SLOW_READYING: Duration = ledgerline_client::RECENT;
/// How long each member waits for each one ahead of it in turn.
const TURN: Duration = Duration::from_secs(1);
/// How long a signature that retires batches waits for fellows to be topped up. It is longer than a liar's repair pipeline can keep the
/// floor, or a Release waits for the same.
const FOR_TOP_UPS: Duration = Duration::from_secs(300);
/// A repair session whose leader has said nothing for this long is forgotten.
const ABANDONED: Duration = Duration::from_secs(180);

/// A seat's partition and its own committee's custody, unless that has ended.
fn custody_of<'a>(seat: &Seat, current: &'a Snapshot) -> Option<(&'a Partition, &'a Custody)> {
    let partition = current.state.partition(seat.tenure.partition).ok()?;
    Some((partition, partition.custody(seat.tenure.number)?))
}

async fn has_room_to_spare(seat: &Arc<Seat>) -> bool {
    let seat = seat.clone();
    blocking(move || seat.has_room_to_spare()).await
}

/// A member that cannot read its store abstains, and has it scrubbed.
fn read<T>(seat: &Seat, read: impl FnOnce() -> Result<T, Error>) -> Result<T, Halt> {
    read().inspect_err(|_| seat.doubt()).map_err(|_| Halt::Abstained)
}
