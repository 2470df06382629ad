//! Seats on committees that a decree has dropped. They may have the only shares of a partition that did not pledge.
//!
//! Their tenures will be given out again, so as a node obeys the decree it sets their folders aside, as *orphans*. It also notes the
//! committees, to [name](Bequest) them if it has erased its own shares. An orphan is opened again if the log takes its committee back,
//! and erased once no committee from before the decree is left.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use ledgerline_client::{files, wire};
use ledgerline_committee::Committee;
use ledgerline_ledger::{Bequest, Custody, Entry, Era, PartitionId, Signed, State};
use ledgerline_sharing::Digest;

use super::{Seat, Tenure};
use crate::{Folder, blocking};

const PREFIX: &str = "orphan-of-";

/// The era in which they were last noted, and the committees.
type Heirs = (Era, Vec<(PartitionId, Committee)>);

fn heirs(node: &Folder) -> PathBuf {
    node.data().join("heirs")
}

fn seats(node: &Folder) -> PathBuf {
    node.data().join("seats")
}

fn orphan(node: &Folder, partition: PartitionId, committee: &Committee) -> PathBuf {
    seats(node).join(format!("{PREFIX}{partition}-{}", hex::encode(Digest::of("heir", committee).0)))
}

/// The partition, if this is the name of an orphan's folder.
pub(super) fn parse(folder_name: &str) -> Option<PartitionId> {
    Some(PartitionId(folder_name.strip_prefix(PREFIX)?.split_once('-')?.0.parse().ok()?))
}

/// Whether a node has any. It must then keep the books too, for the committee before may have been the last that had them.
pub(crate) fn has_orphans(node: &Folder) -> bool {
    let mut folders = fs::read_dir(seats(node)).into_iter().flatten().flatten();
    folders.any(|folder| folder.file_name().to_str().and_then(parse).is_some())
}

/// The first of a partition's committees that are older than a decree.
pub(super) fn oldest(state: &State, partition: PartitionId) -> Option<u64> {
    state.partition(partition).ok()?.custodies().filter(|it| it.decreed_after > 0).map(|it| it.tenure).min()
}

/// Sets aside what a node has of the committees that only its `dropped` state knows. No seat is open yet.
pub(crate) fn set_aside(node: &Folder, dropped: &State, kept: &State) -> io::Result<()> {
    let ((era, _), mut all): (Heirs, _) = (files::read(&heirs(node)).unwrap_or_default(), Vec::new());
    // A node that cannot save its snapshot comes from the same state again, and by then the folders may be the new log's.
    if era == kept.era() {
        return Ok(());
    }
    for old in
        dropped.partitions().filter(|it| kept.council().restarts().iter().any(|by| by.unpledged.contains(&it.id)))
    {
        let Some((new, first)) = kept.partition(old.id).ok().zip(oldest(kept, old.id)) else { continue };
        // Half of a batch, or one with zeros for trips that still count, must not be taken for it.
        if old.range != new.range || !dropped.exclusions().erase_no_more_than(kept.exclusions(), old.range) {
            continue;
        }
        let is_kept = |it: &Custody| new.custody(it.tenure).is_some_and(|same| same.committee == it.committee);
        for custody in old.custodies().filter(|it| it.tenure > first && !is_kept(it)) {
            let folder = seats(node).join(Tenure::of(old, custody).folder_name());
            move_if_there(&folder, &orphan(node, old.id, &custody.committee))?;
            all.push((old.id, custody.committee.clone()));
        }
    }
    if all.is_empty() { Ok(()) } else { files::replace_durably(&heirs(node), &wire::encode(&(kept.era(), all))) }
}

/// Gives a seat that is about to be opened the folder of its committee's orphan, if there is one.
pub(super) fn take_back(node: &Folder, state: &State, tenure: Tenure) -> io::Result<()> {
    let custody = state.partition(tenure.partition).ok().and_then(|it| it.custody(tenure.number));
    custody.filter(|it| it.decreed_after > 0).map_or(Ok(()), |custody| {
        move_if_there(&orphan(node, tenure.partition, &custody.committee), &seats(node).join(tenure.folder_name()))
    })
}

fn move_if_there(from: &Path, to: &Path) -> io::Result<()> {
    if from.exists() && !to.exists() {
        fs::rename(from, to)?;
        to.parent().map_or(Ok(()), |seats| fs::File::open(seats)?.sync_all())?;
    }
    Ok(())
}

impl Seat {
    /// Names the committees that this one may have handed its batches to, if it is older than a decree and has none of them.
    pub(super) async fn name_heirs(self: Arc<Self>) {
        let (node, Tenure { partition, number: tenure }, seat) = (&self.node, self.tenure, self.clone());
        let current = node.replica().current();
        let custody = current.state.partition(partition).ok().and_then(|it| it.custody(tenure));
        if custody.is_none_or(|it| it.decreed_after == 0) {
            return;
        }
        let read = move || -> Option<Heirs> {
            seat.store.batches(..).ok()?.is_empty().then(|| files::read(&heirs(seat.node.folder())).ok())?
        };
        // Those of an earlier decree are long gone, and their keys may be anybody's.
        let (_, all) = blocking(read).await.filter(|it| it.0 == current.state.era()).unwrap_or_default();
        for (_, heir) in all.into_iter().filter(|it| it.0 == partition && it.1 != self.committee) {
            let bequest = Signed::new(node.network(), &node.keys().signing, Bequest { partition, tenure, heir });
            _ = node.submit(&Entry::Bequest(bequest)).await;
        }
    }
}
