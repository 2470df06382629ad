//! What a summary holds: how many trips each city has at each hourly pay, the cross-products of each platform and service, and
//! the power sums of the drivers of either.
//!
//! It is cut into *pages*, each a small table that is made and stored by itself. Their order and their shapes give stored shares
//! their meaning. So new pages go last, and an update counts every row into those that its source lacks.

use crate::derived::FACTORS;
use crate::{Attribute, Schema, Storage, Tier};

/// What one page holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub enum PageKind {
    /// Counts of trips. There is a row for each of the charter's places, and a column for each value of hourly pay's leading digit.
    Leading,
    /// The same for the trips with one leading digit, which is of the first tier, and with a column for each cent.
    Cents(usize),
    /// A row for each platform and service. Its columns sum the product of each two of 1 and the [numbers](SummaryPage::NUMBERS):
    /// first all their low places, of [`LIMB_BITS`](crate::LIMB_BITS) and not carried, and then their high ones.
    Moments,
    /// A row for each place, and then one for each platform and service. Each column sums a power of the point of each trip's driver.
    Drivers,
}

/// One page of a summary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize)]
pub struct SummaryPage {
    /// What it holds.
    pub kind: PageKind,
    /// How many columns it has.
    pub width: usize,
    /// How many rows.
    pub rows: usize,
}

impl SummaryPage {
    /// Those whose moments are kept.
    pub const NUMBERS: [Attribute; 7] = FACTORS;
    /// How many moments those have, with the count.
    pub const MOMENTS: usize = (FACTORS.len() + 1) * (FACTORS.len() + 2) / 2;
    /// Their leading digits tell the rows of that page apart. The last changes fastest.
    pub const KEYS: [Attribute; 2] = [Attribute::Platform, Attribute::Service];

    /// How many powers are kept, which tells whether there are up to 20 drivers.
    pub const POWERS: usize = 39;

    /// How many elements it has.
    pub fn elements(self) -> usize {
        self.width * self.rows
    }
}

impl Schema {
    /// There are none unless usual pay has just three digits. With more, a summary would take twice the products or worse.
    pub fn summary_pages(&self) -> Vec<SummaryPage> {
        let tiers = |attribute: Attribute| match &self.layout().0[attribute as usize].1 {
            Storage::Indexed(tiers) => &tiers[..],
            Storage::Plain => &[],
        };
        let buckets = |attribute| tiers(attribute).iter().map(|tier| tier.buckets as usize).sum::<usize>();
        let Some(usual) = tiers(Attribute::HourlyPay).first().filter(|tier: &&Tier| tier.radices.len() == 2) else {
            return Vec::new();
        };
        let by_city = |kind, width| SummaryPage { kind, width, rows: self.places() };
        let mut pages = vec![by_city(PageKind::Leading, buckets(Attribute::HourlyPay))];
        pages.extend((0..usual.buckets as usize).map(|it| by_city(PageKind::Cents(it), usual.bucket_width() as usize)));
        let rows = SummaryPage::KEYS.map(buckets).iter().product();
        if rows > 0 {
            pages.push(SummaryPage { kind: PageKind::Moments, width: 2 * SummaryPage::MOMENTS, rows });
            pages.push(SummaryPage { kind: PageKind::Drivers, width: SummaryPage::POWERS, rows: self.places() + rows });
        }
        pages
    }
}
