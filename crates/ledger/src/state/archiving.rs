//! Whether a network archives, how many rows stay indexed, how large row groups and objects are, and the entries of key tables.

use std::sync::Arc;

use super::State;
use super::apply::Filing;
use crate::archive::{Archiving, Draft};
use crate::{Attested, Confirmation, Event, Feature, History, Moment, Network, Partition, Ranges, Rejection};

/// An object has so many row groups, unless the window is small.
const ROW_GROUPS_AN_OBJECT: u64 = 8;
/// A small window has about so many row groups, and half as many objects.
const ROW_GROUPS_A_WINDOW: u64 = 8;
/// Whatever the window, a row group has so many rows, and a quarter as many more for each before it beyond the fourth. So a million
/// rows make a few hundred objects at most.
const FEWEST_ROWS: u64 = 64;

impl State {
    /// The terms, if the network archives. Once it does, it always will.
    pub fn archiving(&self) -> Option<Archiving> {
        Some(Archiving { indexed_rows: self.indexed_rows(), after_ms: self.fourth.archive_after_ms? })
    }

    /// How many of a partition's latest rows stay indexed, if the network archives. A third of its bound is left for those on their way out.
    pub fn window(&self, network: &Network, partition: &Partition) -> Option<u64> {
        let most = self.roster().groups().partition_rows(network) / 3 * 2;
        self.archiving().map(|_| self.indexed_rows_of(partition).map_or(most, |rows| rows.min(most)))
    }

    /// The row group with some number ends with the batch that brings it to so many rows.
    pub fn row_group_rows(&self, network: &Network, partition: &Partition, group: u32) -> u64 {
        let (usual, fewest) = (network.parameters().row_group_rows(), FEWEST_ROWS * u64::from(group.max(4)) / 4);
        self.window(network, partition).map_or(usual, |window| usual.min(fewest.max(window / ROW_GROUPS_A_WINDOW)))
    }

    /// An object ends with the row group that brings it to so many rows.
    pub fn object_rows(&self, network: &Network, partition: &Partition) -> u64 {
        let usual = ROW_GROUPS_AN_OBJECT * network.parameters().row_group_rows();
        let rows = self.window(network, partition).map_or(usual, |window| usual.min(window / ROW_GROUPS_A_WINDOW * 2));
        (rows >> partition.archive.setbacks).max(1)
    }

    pub(super) fn archive_on(&mut self, after: u64, terms: Archiving) -> Result<(), Rejection> {
        if after != self.indexed_rows_changes() {
            return Err(Rejection::Outdated);
        }
        self.extension.indexed_rows = Some((terms.indexed_rows, after + 1));
        self.fourth.archive_after_ms = Some(terms.after_ms);
        Ok(())
    }

    /// Follows every entry of a network that archives.
    pub(super) fn tend_archives(&mut self, network: &Network) {
        for index in 0..self.partitions.len() {
            let partition = &self.partitions[index];
            let has_outgrown = |window| partition.extent.bulk() > window;
            if !partition.archive.has_begun && self.window(network, partition).is_some_and(has_outgrown) {
                Arc::make_mut(&mut self.partitions[index]).archive.has_begun = true;
            }
            while self.partitions[index].must_fall_back(&self.roster) {
                Arc::make_mut(&mut self.partitions[index]).fall_back();
            }
            if self.has(Feature::VoidAnnouncements) && self.partitions[index].has_void_announcement() {
                Arc::make_mut(&mut self.partitions[index]).retiring.announced = None;
            }
            if self.partitions[index].must_tend_summaries(&self.roster) {
                Arc::make_mut(&mut self.partitions[index]).tend_summaries(&self.roster);
            }
        }
    }

    /// Whether a partition's committee may make the next table. Only its members know whether there are the rows for an object.
    /// An heir may have a later table than the log's.
    pub fn may_draft(&self, partition: &Partition) -> bool {
        let archive = partition.archive();
        let is_at_rest = partition.custodies().count() == 1 || partition.blocking_object(self.roster()).is_some();
        archive.has_begun() && archive.draft().is_none() && is_at_rest && !self.seeks_heirs()
    }

    pub(super) fn draft(&mut self, network: &Network, now: Moment, it: &Draft) -> Result<Filing, Rejection> {
        let (derivation, at) = (&it.derivation.statement, self.next());
        self.may_draft(self.partition(derivation.partition)?).then_some(()).ok_or(Rejection::Outdated)?;
        let signers = self.partition_mut(derivation.partition)?.take_draft(network, (at, now), it)?;
        self.begin_slots();
        let (resharing, taken) = (derivation.resharing(), Ranges::from_iter([derivation.batch.number()]));
        let history = History::Custody(derivation.partition, derivation.tenure);
        Ok(Some((history, Event::Reshared { resharing, signers, taken })))
    }

    pub(super) fn confirm_draft(
        &mut self,
        network: &Network,
        now: Moment,
        attested: &Attested<Confirmation>,
    ) -> Result<(), Rejection> {
        let roster = self.roster.clone();
        self.partition_mut(attested.statement.partition)?.confirm_draft((network, &roster), now, attested)
    }
}
