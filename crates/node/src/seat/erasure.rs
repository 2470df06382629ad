//! Destroying the shares and epoch keys of committees that have been released.
//!
//! It goes by what is on disk, and not by what the node saw happen, so it also serves a node that was away. What it asks
//! of the state stays true once it is true, so an old state erases less and never more.

use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_ledger::{Snapshot, State};
use ledgerline_store::{Error, Store};

use super::{Seating, Tenure};
use crate::{Node, blocking};

const RETRY: Duration = Duration::from_secs(1);

impl Seating {
    pub(super) async fn erase_all(&self) -> Infallible {
        loop {
            let changing = self.changing.lock().await;
            let current = self.node.replica().current();
            let (mut ended, estates) = (Vec::new(), self.estates(&current.state));
            self.seats.send_if_modified(|seats| {
                ended.extend(seats.extract_if(.., |tenure, _| is_spent(&current.state, &estates, *tenure)));
                !ended.is_empty()
            });
            let (node, seen) = (self.node.clone(), current.clone());
            let erased = blocking(move || {
                // Whoever still has a handle on one of these can read nothing more through it.
                let closed = ended.iter().filter_map(|(_, seat)| seat.as_ref()).map(|seat| seat.store.erase());
                closed.fold(Ok(()), Result::and).and(erase(&node, &seen.state, &estates))
            });
            let erased = erased.await;
            drop(changing);
            if let Err(error) = erased {
                tracing::warn!(%error, "cannot yet erase what has been released");
                tokio::time::sleep(RETRY).await;
                continue;
            }
            let summary = |state: &State| {
                (state.muster(), self.tenures(state, |_, _| true), releases(state), state.seeks_heirs())
            };
            let before = summary(&current.state);
            let changed = |now: &Arc<Snapshot>| (summary(&now.state) != before).then_some(());
            tokio::select! {
                () = self.node.replica().until(changed) => {}
                () = self.bequeathed.notified() => {}
            }
        }
    }
}

/// Whether a node has anything of any seat.
pub(crate) fn is_on_disk(node: &Node) -> bool {
    Tenure::on_disk(node).next().is_some()
}

fn releases(state: &State) -> u64 {
    state.partitions().map(|partition| partition.handoffs).sum()
}

pub(super) fn is_released(state: &State, tenure: Tenure) -> bool {
    state.has_ended(tenure.partition, tenure.number)
}

/// The store of a partition that has split outlasts its tenure, for as long as it is among the `estates`.
/// So does one that a decree has dropped, while the log may yet take it back.
fn is_spent(state: &State, estates: &[Tenure], tenure: Tenure) -> bool {
    is_released(state, tenure) && !estates.contains(&tenure) && !state.is_orphan(tenure.partition, tenure.number)
}

fn erase(node: &Node, state: &State, estates: &[Tenure]) -> Result<(), Error> {
    let needed: Vec<_> =
        state.custodies_of(node.id()).map(|(_, it, seat)| it.committee.members[seat].epoch_key).collect();
    node.keys().spent(state.muster(), &needed).into_iter().try_for_each(|muster| node.keys().erase(muster))?;

    let Ok(folders) = fs::read_dir(Tenure::folders(node)) else { return Ok(()) };
    for folder in folders {
        let folder = folder?;
        if let Some(tenure) =
            folder.file_name().to_str().and_then(Tenure::parse).filter(|it| is_spent(state, estates, *it))
        {
            if folder.path().join("shares/key").exists() {
                Store::erase_folder(folder.path().join("shares"))?;
            }
            fs::remove_dir_all(folder.path())?;
            tracing::info!(?tenure, "erased the shares of a committee that was released");
        }
    }
    Ok(())
}
