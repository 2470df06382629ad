//! Telling the log of the objects that have taken the place of its batches in dropped blocks.

use std::sync::Arc;

use ledgerline_ledger::archive::{Heirloom, Name, Table};
use ledgerline_ledger::{Derived, Entry, Partition, Signed, Snapshot};

use super::{Later, RETRY};
use crate::{Seat, blocking};

/// The table is numbered so far beyond the heir's, and so beyond any that the dropped blocks or the kept ones have given out.
const GENERATIONS_AHEAD: u32 = 1 << 16;

impl Seat {
    /// It never ends.
    pub(super) async fn show_heirlooms(self: &Arc<Self>) {
        let (node, mut shown) = (&self.node, None);
        loop {
            let seeking = |now: &Arc<Snapshot>| {
                let partition = now.state.partition(self.tenure.partition).ok()?;
                let heir = partition.custody(self.tenure.number).filter(|_| now.state.archiving().is_some())?;
                let is_due =
                    partition.seeks_objects(heir, now.state.roster()) && shown != Some(partition.archive().end());
                is_due.then(|| (partition.clone(), heir.decreed_after))
            };
            let (partition, kept) = node.replica().until(seeking).await;
            let mut pause = RETRY;
            while self.show_heirloom(&partition, kept).await.is_none() {
                tracing::warn!(tenure = ?self.tenure, "cannot yet read the objects that dropped blocks have retired");
                pause.wait().await;
            }
            shown = Some(partition.archive().end());
        }
    }

    /// The log has `kept` so many batches.
    async fn show_heirloom(self: &Arc<Self>, partition: &Partition, kept: u64) -> Option<()> {
        let (seat, known) = (self.clone(), partition.archive().end());
        let read = move || Some((seat.store.batches(known..Derived::SERIES).ok()?, seat.stored_tables().ok()?));
        let (saved, tables) = blocking(read).await?;
        // Retired shares are not handed on, so every member that has all it was sent begins at the same batch.
        let end = saved.first().map_or(kept, |first| first.id.sequence.min(kept));
        let has_more = |later: &Later| {
            later.catalogue.iter().any(|it| it.name != Name::NONE && (known..end).contains(&it.scope.batches.start))
        };
        let Some(mut later) = tables.into_iter().find(has_more) else { return Some(()) };
        later.catalogue.retain(|it| it.name != Name::NONE && it.scope.batches.start < end);

        let directory = self.rebuild_directory(&later, kept).await?;
        let objects = Vec::from_iter(directory.catalogue.iter().filter(|it| it.scope.batches.start >= known).cloned());
        let drivers_keys = directory.drivers.values().flat_map(|account| &account.keys).map(|it| it.key);
        let keys = drivers_keys.chain(directory.catalogue.iter().map(|it| it.key)).max()? + 1;
        let [(directory, bytes), _] = self.forms_of(directory).await;
        let (last, generation) =
            (objects.last()?.clone(), Derived::numbered(later.id.sequence)?.index + GENERATIONS_AHEAD);
        let (directory_bytes, end) = (bytes.len() as u64, last.scope.batches.end);
        let table = Table { generation, keys, directory, directory_bytes, last, end };
        let heirloom = Heirloom { partition: partition.id, tenure: self.tenure.number, objects, table };
        let word = Signed::new(self.node.network(), &self.node.keys().signing, heirloom);
        let outcome = self.node.submit(&Entry::Heirloom(word.into())).await.map(drop);
        tracing::info!(tenure = ?self.tenure, end, ?outcome, "showed the objects that dropped blocks have retired");
        Some(())
    }
}
