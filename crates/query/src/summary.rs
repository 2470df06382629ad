//! What a summary holds: how many trips each city has at each hourly pay.
//!
//! It is cut into *pages*, each a small table that is made and stored by itself. Their order and their shapes give stored shares
//! their meaning: append a page, and change none.

use crate::{Attribute, Schema, Storage};

/// One page of a summary. It has a row for each of the charter's places, spare ones too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub struct SummaryPage {
    /// The first page has none, and a column for each value of the leading digit. Each later one has the trips with this leading
    /// digit, which is of the first tier, and a column for each cent.
    pub bucket: Option<usize>,
    /// How many columns it has.
    pub width: usize,
    /// How many rows.
    pub rows: usize,
}

impl SummaryPage {
    /// How many counts it has.
    pub fn elements(self) -> usize {
        self.width * self.rows
    }
}

impl Schema {
    /// There are none unless usual pay has just three digits. With more, a summary would take twice the products or worse.
    pub fn summary_pages(&self) -> Vec<SummaryPage> {
        let Storage::Indexed(tiers) = &self.layout().0[Attribute::HourlyPay as usize].1 else { return Vec::new() };
        if tiers[0].radices.len() != 2 {
            return Vec::new();
        }
        let rows = self.places();
        let leading = SummaryPage { bucket: None, width: tiers.iter().map(|tier| tier.buckets as usize).sum(), rows };
        let by_cent = |bucket| SummaryPage { bucket: Some(bucket), width: tiers[0].bucket_width() as usize, rows };
        [leading].into_iter().chain((0..tiers[0].buckets as usize).map(by_cent)).collect()
    }
}
