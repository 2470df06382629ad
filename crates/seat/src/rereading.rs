//! Making a seat's index again, once the boundary has moved back over batches that it had let go.

use std::sync::Arc;

use ledgerline_ledger::{History, Partition, Snapshot};

use super::{Index, Read, Seat, blocking};

impl Seat {
    /// The old index serves until the new one has as much, so nobody sees a part of the history. Returns whether the store is up
    /// to date with it, unless the boundary has moved meanwhile.
    pub(super) async fn reread(self: &Arc<Self>) -> Option<bool> {
        let current = self.node.replica().current();
        let partition = current.state.partition(self.tenure.partition).ok()?;
        let due = self.records_in(&current);
        let has_moved = |now: &Arc<Snapshot>| (self.unkept_in(now) != due.start).then_some(());
        let index = tokio::select! {
            biased;
            () = self.node.replica().until(has_moved) => return None,
            index = self.index_of(partition, due) => index,
        };
        self.index.send_replace(index);
        let seat = self.clone();
        Some(blocking(move || seat.take(due, Vec::new())).await)
    }

    async fn index_of(&self, partition: &Partition, due: Read) -> Index {
        let mut index = Index::new(self.range);
        index.begin_with(partition);
        let batches = (History::Partition(partition.id), due.start..due.batches);
        for (history, mut unread) in [batches, (History::Custody(partition.id, self.tenure.number), 0..due.resharings)]
        {
            while !unread.is_empty() {
                let records = self.read(history, unread.clone()).await;
                unread.start += records.len() as u64;
                records.iter().for_each(|record| index.apply(|tenure| self.is_own(tenure), record));
            }
        }
        index
    }
}
