//! What a retirement waits for beyond its partition: the window, the jobs, and enough owners.

use std::sync::Arc;

use super::State;
use crate::archive::{Retirable, Retirement, Spoilage};
use crate::{Attested, Extent, Moment, Network, Partition, Rejection};

impl State {
    /// The objects whose retirement the log would take now, as far as the jobs go. Only members know which have left the window.
    pub fn retirement_due<'a>(&self, partition: &'a Partition) -> Option<Retirable<'a>> {
        let due = partition.retirable(self.roster())?;
        (due.is_forced || self.slots().can_keep_more_than(partition.archived_rows())).then_some(())?;
        let end = match (self.oldest_job_ms().filter(|_| !due.is_forced), &partition.retiring.announced) {
            (Some(began_ms), Some(_)) => partition.boundary_for(began_ms).batches(),
            _ => u64::MAX,
        };
        Some(due.below(end)).filter(|due| !due.objects.is_empty())
    }

    /// Whether so much fills a partition's window. Short uploads count for more, as they do against its bound.
    pub fn fills_window(&self, network: &Network, partition: &Partition, indexed: Extent) -> bool {
        self.window(network, partition).is_some_and(|window| indexed.bulk() >= window)
    }

    pub(super) fn retire(
        &mut self,
        network: &Network,
        now: Moment,
        it: &Attested<Retirement>,
    ) -> Result<(), Rejection> {
        let Retirement { partition: id, ref boundary, ref bereft, .. } = it.statement;
        let partition = self.partition(id)?;
        let due = self.retirement_due(partition).ok_or(Rejection::Outdated)?;
        partition.check_retirement((network, self.roster()), now, due, it)?;
        let rest = partition.extent.each(boundary.extent, u64::saturating_sub);
        if !due.is_forced && !self.fills_window(network, partition, rest) {
            return Err(Rejection::NotDue);
        }
        let is_first_word = !due.is_forced && self.oldest_job_ms().is_some() && partition.retiring.announced.is_none();
        let (table, at) = (due.table.clone(), self.next());
        let partition = self.partition_mut(id)?;
        if is_first_word {
            partition.retiring.announced = Some((now.time_ms, boundary.clone()));
        } else {
            partition.retire_until(network.rules, (at, now), boundary.clone(), &table);
            self.end_salvage(id, &(0..boundary.batches()).into());
            Arc::make_mut(&mut self.extension.third.uploaders).forget_some(bereft);
        }
        Ok(())
    }

    pub(super) fn spoil(&mut self, network: &Network, now: Moment, it: &Attested<Spoilage>) -> Result<(), Rejection> {
        let roster = self.roster.clone();
        self.partition_mut(it.statement.partition)?.spoil((network, &roster), now, it)
    }

    /// Follows every entry of a network that archives.
    pub(super) fn tend_boundaries(&mut self, now: Moment) {
        let (rules, at) = (self.rules(), self.next());
        for partition in &mut self.partitions {
            if let Some(table) = partition.next_to_stand_on(&self.roster).cloned() {
                Arc::make_mut(partition).stand_on(at, now, &table);
            }
            if partition.must_reinstate(&self.roster) {
                Arc::make_mut(partition).reinstate(rules, at, now);
            } else if partition.retiring.remains.is_some() && !partition.has_retired_shares() {
                Arc::make_mut(partition).retiring.remains = None;
            }
        }
    }
}
