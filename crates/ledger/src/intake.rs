//! What was saved on each day. That gives `saved_at` its meaning, and lets a job be charged for only the days that it reads.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::Days;

use crate::{Declaration, Extent, Position};

const DAY_MS: u64 = 86_400_000;
/// What one long driver adds to its partition.
const SKEW: u64 = 1 << 18;

/// For each day on which anything was saved, the position at which that began, and its rows and logbooks.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DailyIntake(BTreeMap<u32, (Position, [u64; 2])>);

impl DailyIntake {
    /// Days never run backwards, though the council's clocks may.
    pub(crate) fn note(&mut self, unix_ms: u64, at: Position, saved: Extent) {
        let today = ((unix_ms / DAY_MS) as u32).max(self.0.keys().next_back().copied().unwrap_or(0));
        let (_, [rows, logbooks]) = self.0.entry(today).or_insert((at, [0; 2]));
        (*rows, *logbooks) = (rows.saturating_add(saved.rows), logbooks.saturating_add(saved.logbooks));
    }

    /// The positions of the batches that were saved on some days.
    pub fn positions(&self, days: Days) -> Range<Position> {
        let from = |day| self.0.range(day..).next().map_or(Position(u64::MAX), |(_, (first, _))| *first);
        from(days.first)..from(days.end)
    }

    /// The most that a job reads of a version.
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
        let Declaration::ReviewSince(day) = declaration else { return None };
        let uncounted = Extent { batches: u64::MAX, uploads: u64::MAX, ..Extent::default() };
        Some(
            self.0
                .range(day..)
                .fold(uncounted, |sum, (_, &(_, [rows, logbooks]))| sum + Extent { rows, logbooks, ..uncounted }),
        )
    }
}
