//! How many rows the groups want indexed, and which packs are due for that.

use super::State;
use crate::archive::Table;
use crate::upheaval::Upheaval;
use crate::{Attested, Confirmation, Derived, Feature, Kind, Moment, Network, Partition, Ranges, Rejection};

impl State {
    /// How many of the latest rows stay indexed, over all partitions. Older ones are packed. With `None`, none are.
    pub fn indexed_rows(&self) -> Option<u64> {
        self.extension.indexed_rows?.0
    }

    /// How often the groups have set that. Their next [resolution](crate::Resolution::IndexRows) names this.
    pub fn indexed_rows_changes(&self) -> u64 {
        self.extension.indexed_rows.map_or(0, |(_, changes)| changes)
    }

    /// A partition's part of the indexed rows, by the width of its range. A row group is packed once the later rows fill that.
    pub fn indexed_rows_of(&self, partition: &Partition) -> Option<u64> {
        let width = u128::from(partition.range.width()) + 1;
        self.indexed_rows().map(|rows| ((u128::from(rows) * width) >> u64::BITS) as u64)
    }

    /// Whether a partition has more indexed rows than it should. Only its members know which row groups those are in.
    pub(super) fn wants_packs(&self, partition: &Partition) -> bool {
        match self.archiving() {
            Some(_) => partition.archive.has_begun(),
            None => self.indexed_rows_of(partition).is_some_and(|rows| partition.indexed().rows > rows),
        }
    }

    /// The packs that a quorum of the sitting committee holds, and whose confirmation would be the first, or would retire their sources.
    /// Where rows are archived, a draft of the key table is confirmed, and a pack only if it is all that is left of some batch.
    pub fn confirmations_due(&self, partition: &Partition) -> Vec<Derived> {
        if self.archiving().is_some() {
            return partition
                .archive
                .draft()
                .map(Table::batch)
                .into_iter()
                .chain(self.last_copies(partition))
                .collect();
        } else if !self.wants_packs(partition) {
            return if self.has(Feature::LastPacks) { self.last_copies(partition) } else { Vec::new() };
        }
        let (held, oldest_job_ms) =
            (partition.derived_held(partition.committee.quorum(), &self.roster), self.oldest_job_ms());
        let is_news = |group| partition.would_confirm(group, oldest_job_ms);
        held.iter().filter_map(Derived::numbered).filter(|it| it.kind == Kind::Pack && is_news(it.index)).collect()
    }

    /// The packs that a quorum holds, of row groups with a batch that none does.
    fn last_copies(&self, partition: &Partition) -> Vec<Derived> {
        let scarce = partition.in_doubt(&self.roster);
        if scarce.is_empty() {
            return Vec::new();
        }
        let (held, oldest_job_ms) =
            (partition.derived_held(partition.committee.quorum(), &self.roster), self.oldest_job_ms());
        let groups = partition.row_groups().iter().filter(|(_, sources)| sources.meets(&scarce));
        let groups = groups.filter(|&(group, _)| partition.would_confirm(group, oldest_job_ms));
        groups.map(|(group, _)| Derived::pack(group)).filter(|pack| held.contains(pack.number())).collect()
    }

    /// The packs of retired batches that no committee can rescue. The one that retired those still has them, and can pack them again.
    pub(super) fn lost_packs(&self, partition: &Partition) -> Vec<Derived> {
        if !self.has(Feature::Repacking) || partition.retired.batches().is_empty() {
            return Vec::new();
        }
        let gone = partition.scarce(partition.committee.t() + 1, |committee| self.roster.serving(committee));
        let stored = partition.retired.stored_for(&gone).without(&gone);
        stored.iter().filter_map(Derived::numbered).filter(|batch| batch.kind == Kind::Pack).collect()
    }

    /// What the committee of some tenure may make now. An outgoing one may be the last to have a lost pack's sources.
    pub fn derived_due_from(&self, partition: &Partition, tenure: u64) -> Vec<Derived> {
        match partition.outgoing().find(|it| it.tenure == tenure) {
            Some(outgoing) if outgoing.origin.is_none() => self.lost_packs(partition),
            None if tenure == partition.tenure => self.derived_due(partition),
            _ => Vec::new(),
        }
    }

    pub(super) fn oldest_job_ms(&self) -> Option<u64> {
        self.jobs.under_way().map(|(job, ..)| job.began_ms).min()
    }

    pub(super) fn confirm_pack(
        &mut self,
        network: &Network,
        now: Moment,
        attested: &Attested<Confirmation>,
    ) -> Result<(), Rejection> {
        let Confirmation { partition, batch, .. } = attested.statement;
        if !self.confirmations_due(self.partition(partition)?).contains(&batch) {
            return Err(Rejection::Outdated);
        }
        let (at, roster, oldest_job_ms) = (self.next(), self.roster.clone(), self.oldest_job_ms());
        self.partition_mut(partition)?.confirm((network, &roster), (at, now), oldest_job_ms, attested)
    }

    /// What is retired stays so, and so does a last copy. The other packs are dropped, and made again if they are still due.
    pub(super) fn index_rows(&mut self, after: u64, rows: Option<u64>) -> Result<(), Rejection> {
        if after != self.indexed_rows_changes() {
            return Err(Rejection::Outdated);
        }
        self.extension.indexed_rows = Some((rows, after + 1));
        let (keeps_packs, keeps_last) = (self.archiving().is_some(), self.has(Feature::LastPacks));
        for partition in self.partitions.iter_mut().filter(|_| !keeps_packs).map(std::sync::Arc::make_mut) {
            let scarce = if keeps_last { partition.in_doubt(&self.roster) } else { Ranges::default() };
            partition.undergo(Upheaval::Reindexing(&scarce));
        }
        Ok(())
    }
}
