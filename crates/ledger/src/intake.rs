//! What was saved on each day. That gives `saved_at` its meaning, and lets a job be charged for only the days that it reads.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::Sample;

use crate::{Declaration, Extent, Position, Ranges};

const DAY_MS: u64 = 86_400_000;
/// What one long driver adds to its partition.
const SKEW: u64 = 1 << 18;

/// The runs of batches that were saved on one day, in order. Days run backwards when the council's clocks are put right.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DailyIntake(Vec<Run>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Run {
    day: u32,
    first: Position,
    rows: u64,
    logbooks: u64,
}

impl DailyIntake {
    pub(crate) fn note(&mut self, unix_ms: u64, at: Position, Extent { rows, logbooks, .. }: Extent) {
        let day = (unix_ms / DAY_MS) as u32;
        match self.0.last_mut().filter(|last| last.day == day) {
            Some(last) => (last.rows, last.logbooks) = (last.rows + rows, last.logbooks + logbooks),
            None => self.0.push(Run { day, first: at, rows, logbooks }),
        }
    }

    /// Makes one run of all that begin before the switch from rules 1, on the day of that switch. The second release kept there
    /// whichever batches a node had replayed since its last snapshot, so the outcome must depend on nothing else in those runs.
    pub(crate) fn mend(&mut self, switch: Position, saved: Extent) {
        let later = self.0.split_off(self.0.partition_point(|run| run.first < switch));
        let earlier = self.0.last().map(|last| Run {
            day: last.day,
            first: Position(0),
            rows: saved.rows.saturating_sub(later.iter().map(|run| run.rows).sum()),
            logbooks: saved.logbooks.saturating_sub(later.iter().map(|run| run.logbooks).sum()),
        });
        self.0 = earlier.into_iter().chain(later).collect();
    }

    /// Each run whose day is still to come at some date, while its neighbours' have come and are in order, with the day that it was saved
    /// on or after. Any other may be right. If several in a row are still to come, it may be that date which is wrong.
    pub(crate) fn misdated(&self, unix_ms: u64, next: Position) -> Vec<(Range<Position>, u32)> {
        let today = (unix_ms / DAY_MS) as u32;
        let days = Vec::from_iter(self.0.iter().map(|run| run.day).chain([today]));
        let alone = (1..self.0.len()).filter(|&at| days[at] > today && (days[at - 1]..=today).contains(&days[at + 1]));
        alone.map(|at| (self.0[at].first..self.0.get(at + 1).map_or(next, |run| run.first), days[at - 1])).collect()
    }

    /// The first position and the day of each run that a version has.
    pub(crate) fn runs(&self, version: Position) -> Vec<(Position, u32)> {
        self.0.iter().take_while(|run| run.first <= version).map(|run| (run.first, run.day)).collect()
    }

    /// The rows of the runs that begin before a position.
    pub(crate) fn before(&self, position: Position) -> u64 {
        self.0.iter().take_while(|run| run.first < position).map(|run| run.rows).sum()
    }

    /// The day of the block that saved the batch at a position.
    pub(crate) fn day(&self, batch: Position) -> u32 {
        self.0[..self.0.partition_point(|run| run.first <= batch)].last().map_or(0, |run| run.day)
    }

    /// The rows and the logbooks of the runs that begin at some positions, without the first so many of all that were saved.
    pub(crate) fn within(&self, positions: &Ranges, mut skipped: Extent) -> Extent {
        let mut sum = Extent::default();
        for &Run { first, rows, logbooks, .. } in &self.0 {
            let own = Extent { rows, logbooks, ..Extent::default() };
            if positions.contains(first.0) {
                sum = sum + own.each(skipped, u64::saturating_sub);
            }
            skipped = skipped.each(own, u64::saturating_sub);
        }
        sum
    }

    /// The most that a job reads of a version. A sample is taken to have just its share.
    pub fn read(&self, declaration: Declaration, version: Extent) -> Extent {
        self.since(declaration).map_or(version, |since| since.each(version, u64::min))
    }

    /// About the most that it reads in one partition, given the most that any holds. A partition's range of drivers is at most twice
    /// the average. A member that meets far more than this gives the job up.
    pub fn widest(&self, declaration: Declaration, held: Extent, partitions: usize) -> Extent {
        let part = |all: u64| all.min(2 * all / partitions.max(1) as u64 + SKEW);
        let parts = |all: Extent| Extent { rows: part(all.rows), logbooks: part(all.logbooks), ..all };
        self.since(declaration).map_or(held, |since| parts(since).each(held, u64::min))
    }

    fn since(&self, declaration: Declaration) -> Option<Extent> {
        let (days, ranges) = declaration.bounds()?;
        let share = |all: u64| (all * u64::from(ranges)).div_ceil(Sample::RANGES.into());
        let uncounted = Extent { batches: u64::MAX, uploads: u64::MAX, ..Extent::default() };
        let read = self.0.iter().filter(|run| (days.first..days.end).contains(&run.day));
        let all = read.fold(uncounted, |sum, &Run { rows, logbooks, .. }| sum + Extent { rows, logbooks, ..uncounted });
        Some(Extent { rows: share(all.rows), logbooks: share(all.logbooks), ..all })
    }
}
