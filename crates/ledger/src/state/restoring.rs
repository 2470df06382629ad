//! What a job would [read of the archive](crate::Reading), as far as the log can tell, and the log's leave to do so.

use std::ops::RangeInclusive;
use std::sync::Arc;

use ledgerline_query::Days;

use super::State;
use crate::archive::Reading;
use crate::{Boundary, Extent, Moment, Network, Partition, Position, Ranges, Rejection, Signed, Summary, Version};

/// What a pass over some of a version's trips reads of one partition's archive. It is the same for as long as a job runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scan {
    /// The positions of its days, as far as any of them is retired.
    pub positions: Ranges,
    /// About how many rows that is, going by the widths of the partition's range and of the sample. For all of them it is exact.
    pub rows: u64,
}

/// The part of some rows that a range of hashes is taken to have.
fn share(rows: u64, hashes: &RangeInclusive<u64>) -> u64 {
    ((u128::from(rows) * (u128::from(hashes.end() - hashes.start()) + 1)) >> u64::BITS) as u64
}

impl Partition {
    /// About how many of its rows before a boundary were among the first so many of the whole pool's.
    fn archived_among(&self, boundary: &Boundary, rows: u64) -> u64 {
        share(rows, &(self.range.first..=self.range.last)).min(boundary.extent.rows)
    }

    /// About how many of its rows before a boundary only a version counts, or only a summary. Exclusions add to that.
    pub fn archived_beside(&self, boundary: &Boundary, version: Version, summary: &Summary) -> u64 {
        let all = boundary.extent.rows;
        let later = if version.position < boundary.position {
            all - self.archived_among(boundary, version.extent.rows)
        } else {
            0
        };
        let uncounted = Ranges::from(0..boundary.batches()).without(&self.lost).without(&summary.batches).count();
        later + (u128::from(all) * u128::from(uncounted) / u128::from(boundary.batches().max(1))) as u64
    }
}

impl State {
    /// That of a sample's trips that were saved on some days.
    pub fn scan(
        &self,
        (partition, boundary): (&Partition, &Boundary),
        version: Version,
        (days, hashes): (Days, &RangeInclusive<u64>),
    ) -> Scan {
        let (is_read, end) = (self.saved_on(days, version.position), Position(version.position.0 + 1));
        let retired = if boundary.batches() > 0 { boundary.position.0 + 1 } else { 0 };
        let changes = self.changes_of_day(version.position);
        let starts = Vec::from_iter([Position(0)].into_iter().chain(changes.range(..end).copied()).chain([end]));
        let mut positions = Ranges::default();
        let read = starts.windows(2).filter(|pair| is_read(pair[0]));
        read.for_each(|pair| positions.insert(pair[0].0..pair[1].0));
        let positions = positions.below(retired);
        let before = |position: u64| match Position(position) {
            _ if position == retired => boundary.extent.rows,
            it if it == end => partition.archived_among(boundary, version.extent.rows),
            it => partition.archived_among(boundary, self.jobs.intake().before(it)),
        };
        let rows = positions.as_slice().iter().map(|it| before(it.end).saturating_sub(before(it.start))).sum();
        Scan { positions, rows: share(rows, hashes) }
    }

    /// The most that a job can read in any one partition.
    pub fn widest_read(&self) -> Extent {
        let read = |partition: &Partition| {
            let (indexed, archived) = (partition.indexed(), partition.boundary().extent);
            let rows = archived.rows.min(Reading::MOST_ROWS);
            let logbooks = (u128::from(archived.logbooks) * u128::from(rows) / u128::from(archived.rows.max(1))) as u64;
            Extent { rows: indexed.rows + rows, logbooks: indexed.logbooks + logbooks, ..partition.extent }
        };
        self.partitions().fold(Extent::default(), |most, partition| most.each(read(partition), u64::max))
    }

    pub(super) fn allow_reading(
        &mut self,
        network: &Network,
        now: Moment,
        word: &Signed<Reading>,
    ) -> Result<(), Rejection> {
        let partition = self.partition(word.statement.partition)?;
        if word.statement.tenure != partition.tenure {
            return Err(Rejection::Outdated);
        } else if word.statement.rows > Reading::CEILING || partition.boundary_for(u64::MAX).batches() == 0 {
            return Err(Rejection::Malformed);
        }
        let seat = partition.committee.seat_of(&word.signer).ok_or(Rejection::NotAMember)?;
        let (t, present) = (partition.committee.t(), self.present(network, now));
        word.verify(network)?;
        Arc::make_mut(&mut self.jobs).allow_reading(word.statement, (seat, t), present)
    }
}
