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
use ledgerline_ledger::{Custody, Partition, Ranges, Snapshot};
use ledgerline_seat::{Seat, Shortage};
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

async fn shortage(seat: &Arc<Seat>) -> Option<Shortage> {
    let seat = seat.clone();
    blocking(move || seat.shortage()).await
}

/// Waits until the disk has room for any of the derived batches that are `wanted`. Gives what it still lacks for others.
async fn await_room(seat: &Arc<Seat>, wanted: impl Fn() -> Ranges) -> Option<Shortage> {
    let mut has_said = false;
    loop {
        let Shortage { bytes, is_total } = match shortage(seat).await {
            Some(shortage) if wanted().iter().all(|batch| shortage.keeps_out(batch)) => shortage,
            other => return other,
        };
        if !std::mem::replace(&mut has_said, true) {
            let what = if is_total { "the summary, packs or derived columns" } else { "derived columns" };
            tracing::warn!(tenure = ?seat.tenure, lacking_mb = bytes.div_ceil(1_000_000), "the disk has no room for {what}");
        }
        tokio::time::sleep(READYING).await;
    }
}

/// A member that cannot read its store abstains, and has it scrubbed.
fn read<T>(seat: &Seat, read: impl FnOnce() -> Result<T, Error>) -> Result<T, Halt> {
    read().inspect_err(|_| seat.doubt()).map_err(|_| Halt::Abstained)
}
