//! How soon the fullest partition will refuse uploads. Recruiting nodes for a split takes the member groups weeks.

use std::fmt;

use super::State;
use crate::{Feature, Moment, Network};

const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
/// Growth is judged by the last week.
const SAMPLES: usize = 8;
/// How long beforehand the groups are warned.
const NOTICE_DAYS: u64 = 42;

/// A warning that some partition is near its bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Filling {
    /// The size of the fullest.
    pub size: u64,
    /// The size beyond which it takes no uploads.
    pub bound: u64,
    /// The whole days until then, if it is known to be growing.
    pub days_left: Option<u64>,
    /// Whether the groups could resolve to archive, and have not.
    pub could_archive: bool,
}

impl State {
    /// The warning, if a partition is nine tenths full, or will be full in six weeks.
    pub fn filling(&self, network: &Network, now: Moment) -> Option<Filling> {
        let (size, bound) = (self.largest_size(), self.roster.groups().partition_rows(network));
        let days_left = self.extension.sizes.first().and_then(|&(then_ms, then)| {
            let span_ms = now.time_ms.checked_sub(then_ms).filter(|&span_ms| span_ms >= HOUR_MS)?;
            let left_ms = (u128::from(bound.saturating_sub(size)) * u128::from(span_ms))
                .checked_div(size.saturating_sub(then).into())?;
            u64::try_from(left_ms / u128::from(DAY_MS)).ok()
        });
        // A partition that archives stops growing at two thirds.
        let days_left = days_left.filter(|_| self.archiving().is_none());
        let is_near = size > bound - bound / 10 || days_left.is_some_and(|days| days < NOTICE_DAYS);
        let could_archive = self.archiving().is_none() && crate::archive::Archiving::suits(&network.charter().schema);
        is_near.then_some(Filling { size, bound, days_left, could_archive })
    }

    /// Takes a sample a day. Those from before a split would hide the growth since.
    pub(super) fn note_size(&mut self, now: Moment) {
        if !self.has(Feature::SizeSamples) {
            return;
        }
        let (size, samples) = (self.largest_size(), &mut self.extension.sizes);
        samples.retain(|&(_, then)| then <= size);
        if samples.last().is_none_or(|&(then_ms, _)| now.time_ms >= then_ms.saturating_add(DAY_MS)) {
            samples.push((now.time_ms, size));
            samples.drain(..samples.len().saturating_sub(SAMPLES));
        }
    }

    fn largest_size(&self) -> u64 {
        let size = |extent: crate::Extent| if self.has(Feature::BulkSizes) { extent.bulk() } else { extent.rows };
        self.partitions().map(|it| size(it.indexed())).max().unwrap_or(0)
    }
}

impl fmt::Display for Filling {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a partition holds {} rows' worth, and refuses uploads beyond {}.", self.size, self.bound)?;
        match self.days_left {
            Some(0 | 1) => write!(f, " At its recent rate, that is under two days away.")?,
            Some(days) => write!(f, " At its recent rate, that is {days} days away.")?,
            None => {}
        }
        write!(
            f,
            " Add nodes, so that it splits. `ledgerline group raise-bound` also makes room, at a greater risk of loss."
        )?;
        if self.could_archive {
            write!(f, " So does `ledgerline group archive`, for good, by a cipher that nobody outside has reviewed.")?;
        }
        Ok(())
    }
}
