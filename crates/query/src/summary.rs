//! What a summary holds: how many trips each city has at each hourly pay, the cross-products of each platform and service, and
//! the power sums of the drivers of either. Where trips are archived it goes on with how many drivers each city has at each
//! [net rate](crate::Rate::Net), and with what that is worked out from: each driver's *totals* in each city.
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
    /// Counts of drivers. There is a row for each place, and a column for each bucket that a search for their rate leads with.
    LeadingRates,
    /// The same with a column for each cent. The first such page begins at one cent.
    Rates(usize),
    /// A column for each of some drivers. It has its net pay in each place, its seconds online in each, and a mark of whose it is.
    Totals(usize),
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

    /// Drivers are counted by the cent up to this rate.
    pub const MOST_RATE: usize = 8192;
    /// The buckets of rates: 19 within the span of a figure, and one on either side.
    pub const LEADING_RATES: usize = 21;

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

    /// The pages that follow those, where trips are archived. With few places they are wider, and fewer.
    pub fn rate_pages(&self) -> Vec<SummaryPage> {
        let by_city = |kind, width| SummaryPage { kind, width, rows: self.places() };
        let width = if self.places() > 128 { 512 } else { 2048 };
        let by_cent = (0..SummaryPage::MOST_RATE / width).map(|it| by_city(PageKind::Rates(it), width));
        [by_city(PageKind::LeadingRates, SummaryPage::LEADING_RATES)].into_iter().chain(by_cent).collect()
    }

    /// The number of the first page of totals. They come last, and there are as many as the drivers take.
    pub fn first_totals_page(&self) -> usize {
        self.summary_pages().len() + self.rate_pages().len()
    }

    /// Any page, if one of totals has so many drivers.
    pub fn summary_page(&self, number: usize, drivers: usize) -> SummaryPage {
        let kind = PageKind::Totals(number.saturating_sub(self.first_totals_page()));
        let totals = SummaryPage { kind, width: drivers, rows: 2 * self.places() + 1 };
        self.summary_pages().into_iter().chain(self.rate_pages()).nth(number).unwrap_or(totals)
    }
}
