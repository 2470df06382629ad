//! A seat's packs: which batches they stand for, and those batches' papers.

use std::sync::Arc;

use ledgerline_ledger::{Derived, Load, Ranges, Retired};
use ledgerline_messages::saving::{MAX_ROWS, Papers};
use ledgerline_store::Store;

use super::{Directory, Saved, Seat};

impl Seat {
    /// The batches that the log has retired so far.
    pub fn retired(&self) -> Arc<Retired> {
        let current = self.node.replica().current();
        current.state.partition(self.tenure.partition).map(|it| it.retired.clone()).unwrap_or_default()
    }

    /// Whether some batches are derived ones that stand for no saved ones.
    pub fn can_remake(&self, batches: &Ranges) -> bool {
        self.node.replica().current().state.partition(self.tenure.partition).is_ok_and(|it| it.can_remake(batches))
    }

    /// The sources of the pack with some number, if the seat has read of them.
    pub(crate) fn sources_of(&self, pack: u64) -> Option<Vec<Saved>> {
        let (current, group) = (self.node.replica().current(), Derived::numbered(pack)?.index);
        let sources = self.row_group(current.state.partition(self.tenure.partition).ok()?, group)?;
        let index = self.index.borrow();
        sources.iter().map(|number| index.get(number).cloned()).collect()
    }

    /// Reads some saved batches' papers from their packs, which may still be in the store of the whole. This blocks.
    pub(super) fn packed_papers(&self, batches: &[Saved]) -> Option<Vec<Vec<Papers>>> {
        let current = self.node.replica().current();
        let (partition, mut all) = (current.state.partition(self.tenure.partition).ok()?, Vec::new());
        for alike in batches.chunk_by(|a, b| partition.pack_of(a.number) == partition.pack_of(b.number)) {
            let in_store = |store: Store| {
                let pack = partition.pack_of(alike[0].number)?;
                store.batches(pack..=pack).ok()?.into_iter().find_map(|held| {
                    let snapshot = store.snapshot(&[held.id]).ok()?;
                    let directory = Directory::open(&snapshot, 0, held.id).ok()?;
                    alike.iter().map(|saved| self.papers_in(&directory, saved)).collect()
                })
            };
            let mut stores = [self.store.clone()].into_iter().chain(self.estate());
            all.extend(stores.find_map(in_store).or_else(|| self.dropped_papers(alike))?);
        }
        Some(all)
    }

    /// What a directory has of a batch's papers, in the seat's range. This blocks.
    pub(super) fn papers_in(&self, directory: &Directory, saved: &Saved) -> Option<Vec<Papers>> {
        let (_, mut papers) = directory.get(saved.number).ok().filter(|_| directory.has(saved))?;
        papers.retain(|it| self.range.covers(&it.manifest.driver));
        Some(papers)
    }

    /// The papers of all a pack's sources, as many at a time as a fellow will send.
    pub(super) async fn fetch_directory(self: &Arc<Self>, pack: u64) -> Option<Vec<Papers>> {
        let (sources, mut papers) = (self.sources_of(pack)?, Vec::new());
        let mut rest = &sources[..];
        while !rest.is_empty() {
            let (mut numbers, mut rows) = (Ranges::default(), 0);
            let fits = |saved: &&Saved| {
                numbers.insert(saved.number..saved.number + 1);
                rows += saved.rows();
                Load::may_cover(&numbers) && rows <= MAX_ROWS
            };
            let some = rest.split_off(..rest.iter().take_while(fits).count().max(1))?;
            papers.extend(self.fetch_saved_papers(some).await?.into_iter().flatten());
        }
        Some(papers)
    }
}
