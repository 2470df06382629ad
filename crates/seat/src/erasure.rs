//! Destroying the shares and epoch keys of committees that have been released.
//!
//! It goes by what is on disk, and not by what the node saw happen, so it also serves a node that was away. What it asks
//! of the state stays true once it is true, so an old state erases less and never more.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_disk::Dir;
use ledgerline_ledger::{Snapshot, State};
use ledgerline_node_core::Node;
use ledgerline_store::{Error, Store};

use super::seating::is_released;
use super::{SEATS, SHARES, Seat, Seating, Tenure};
use crate::blocking;

const RETRY: Duration = Duration::from_secs(1);

impl Seating {
    pub(super) async fn erase_all(&self) -> Infallible {
        loop {
            let changing = self.changing.lock().await;
            let current = self.node.replica().current();
            if !self.node.log.remembers(&current.state).await {
                // After a restart it would pledge itself to a decree, as a holder of what it has erased. No handoff needs its keys.
                drop(changing);
                let node = self.node.clone();
                _ = blocking(move || erase_keys(&node, &current.state)).await;
                tokio::time::sleep(RETRY).await;
                continue;
            }
            let (mut ended, estates) = (Vec::new(), self.estates(&current.state));
            self.seats.send_if_modified(|seats| {
                ended.extend(seats.extract_if(.., |tenure, _| is_spent(&current.state, &estates, *tenure)));
                !ended.is_empty()
            });
            let (node, seen) = (self.node.clone(), current.clone());
            let erased = blocking(move || {
                // Whoever still has a handle on one of these can read nothing more through it.
                let closed = ended.iter().filter_map(|(_, seat)| seat.as_ref()).map(|seat| erase_store(seat));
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
                (state.registration(), self.tenures(state, |_, _| true), releases(state), state.seeks_heirs())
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

fn releases(state: &State) -> u64 {
    state.partitions().map(|partition| partition.handoffs).sum()
}

/// The store of a partition that has split outlasts its tenure, for as long as it is among the `estates`.
/// So does one that a decree has dropped, while the log may yet take it back.
fn is_spent(state: &State, estates: &[Tenure], tenure: Tenure) -> bool {
    is_released(state, tenure) && !estates.contains(&tenure) && !state.is_orphan(tenure.partition, tenure.number)
}

fn erase_keys(node: &Node, state: &State) -> Result<(), Error> {
    let needed: Vec<_> =
        state.custodies_of(node.id()).map(|(_, it, seat)| it.committee.members[seat].epoch_key).collect();
    let spent = node.keys().spent(state.registration(), &needed).into_iter();
    spent.map(|registration| Ok(node.keys().erase(registration)?)).fold(Ok(()), Result::and)
}

fn erase(node: &Node, state: &State, estates: &[Tenure]) -> Result<(), Error> {
    // What cannot be erased yet must not keep the rest on the disk.
    let keys = erase_keys(node, state);
    let Some(seats) = node.folder().data_dir()?.folder(SEATS)? else { return keys };
    let spent = Tenure::on_disk(node.folder())?.into_iter().filter(|&tenure| is_spent(state, estates, tenure));
    let erase = |tenure: Tenure| Ok(node.folder().erase_part(&tenure.path(), || Ok(erase_seat(&seats, tenure)?))?);
    spent.map(erase).fold(keys, Result::and)
}

fn erase_store(seat: &Seat) -> Result<(), Error> {
    let _retiring = seat.node.folder().retire(&seat.origin.map_or(seat.tenure, Tenure::from).path())?;
    seat.store.erase()
}

fn erase_seat(seats: &Dir, tenure: Tenure) -> Result<(), Error> {
    let Some(seat) = seats.folder(tenure.folder_name())? else { return Ok(()) };
    for entry in seat.list()?.iter().filter(|it| it.is_folder && it.aside_from().unwrap_or(&it.name) == SHARES) {
        seat.folder(&entry.name)?.iter().try_for_each(Store::erase_folder)?;
    }
    seats.remove_folder(tenure.folder_name())?;
    tracing::info!(?tenure, "erased the shares of a committee that was released");
    Ok(())
}

#[cfg(test)]
mod tests {
    use ledgerline_disk::faults::{self, Call};
    use ledgerline_ledger::PartitionId;
    use ledgerline_node_core::storage::open_store;
    use ledgerline_sharing::Digest;

    use super::*;

    #[test]
    fn a_store_outlasts_failed_reads_of_its_key_and_if_that_is_lost_it_lies_aside_until_release() {
        let (scratch, tenure) = (tempfile::tempdir().unwrap(), Tenure { partition: PartitionId(0), number: 0 });
        let seats = Dir::open(scratch.path()).unwrap();
        let seat = seats.make_folder(tenure.folder_name()).unwrap();
        let open = || open_store(&seat, || Ok(()));
        open().unwrap().stage(&Digest::default(), &[], &[]).unwrap();
        let shares = seat.make_folder(SHARES).unwrap();
        let failing = ["key", "key2"].map(|name| faults::fail(&shares.path().join(name), Call::Read));
        assert!(open().is_err());
        drop(failing);
        assert_eq!(open().unwrap().staged().unwrap().len(), 1);

        let (files, keys) = (shares.list().unwrap(), ["key", "key2"].map(|name| shares.file_to_write(name).unwrap()));
        keys.iter().for_each(|key| key.write_at(40, b"some rot").unwrap());
        assert_eq!(open().unwrap().staged().unwrap(), []);
        assert_eq!(seat.make_folder("shares.aside-0").unwrap().list().unwrap(), files);
        erase_seat(&seats, tenure).unwrap();
        assert!(seats.list().unwrap().is_empty() && keys.iter().all(|key| key.read().unwrap() == [0; 64]));
    }
}
