//! Working a summary's pages about drivers out again, from the trips on the disks.

use std::collections::BTreeMap;

use ledgerline_query::{Format, PageKind, SummaryPage};
use ledgerline_sharing::{Field, Fp};

use super::figures::{Logbook, logbook, net_rate};
use super::summary::Stored;

/// Each driver's trips, by the value of its point.
pub(super) struct Drivers {
    trips: BTreeMap<u64, Vec<Logbook>>,
    places: usize,
}

impl Drivers {
    pub fn new<'a>(format: &Format, all: impl Iterator<Item = &'a Stored>) -> Self {
        let mut trips = BTreeMap::<_, Vec<_>>::new();
        for Stored { city, point, row, .. } in all {
            trips.entry(point.value()).or_default().push(logbook(format, *city, [row.clone()].into_iter()));
        }
        Self { trips, places: format.schema().places() }
    }

    /// The numbers of a page that counts them by their rates, row after row.
    pub fn count(&self, page: SummaryPage) -> Vec<u64> {
        let column = |rate: usize| match (page.kind, rate) {
            (PageKind::Rates(nth), _) => rate.checked_sub(1 + nth * page.width).filter(|&it| it < page.width),
            (_, 0..=4096) => Some(rate.div_ceil(256)),
            _ => Some(15 + rate.div_ceil(4096)),
        };
        let mut counts = vec![0; page.elements()];
        for (trips, city) in self.trips.values().flat_map(|trips| (0..self.places).map(move |city| (trips, city))) {
            if let Some(column) = net_rate(trips, city).and_then(|rate| column(rate as usize)) {
                counts[city * page.width + column] += 1;
            }
        }
        counts
    }

    /// Whether some pages have each one's totals once, and zeros besides.
    pub fn are_just(&self, pages: &[Vec<Vec<Fp>>]) -> bool {
        let sorted = |all: Vec<Vec<Fp>>| {
            let mut values = Vec::from_iter(all.iter().map(|it| Vec::from_iter(it.iter().map(|it| it.value()))));
            values.sort();
            values
        };
        sorted(pages.iter().flat_map(|rows| columns(rows)).collect()) == sorted(self.totals().collect())
    }

    /// Whether a page has no totals but theirs, and none with more seconds than its driver has.
    pub fn cover(&self, rows: &[Vec<Fp>]) -> bool {
        let (seconds, mark) = (self.places..2 * self.places, 2 * self.places);
        let is_within = |column: &[Fp], (&point, most): (&u64, Vec<Fp>)| {
            column[mark] == Fp::new(point) * column[seconds.clone()].iter().copied().sum::<Fp>()
                && seconds.clone().all(|at| column[at].value() <= most[at].value())
        };
        columns(rows).all(|column| self.trips.keys().zip(self.totals()).any(|own| is_within(&column, own)))
    }

    /// Whether a page counts no more of them in any city than drive there.
    pub fn outnumber(&self, rows: &[Vec<Fp>]) -> bool {
        rows.iter().enumerate().all(|(city, counts)| {
            let drivers = self.trips.values().filter(|trips| trips.iter().any(|trip| trip.0 == city)).count();
            counts.iter().map(|count| u128::from(count.value())).sum::<u128>() <= drivers as u128
        })
    }

    fn totals(&self) -> impl Iterator<Item = Vec<Fp>> {
        self.trips.iter().map(|(&point, trips)| {
            let mut column = vec![Fp::ZERO; 2 * self.places + 1];
            for &(city, pay, seconds) in trips {
                column[city] += Fp::signed(pay);
                column[self.places + city] += Fp::signed(seconds);
                column[2 * self.places] += Fp::new(point) * Fp::signed(seconds);
            }
            column
        })
    }
}

/// Those of a page that are not all zeros.
fn columns(rows: &[Vec<Fp>]) -> impl Iterator<Item = Vec<Fp>> {
    let all = (0..rows[0].len()).map(|at| Vec::from_iter(rows.iter().map(|row| row[at])));
    all.filter(|column| column.iter().any(|&it| it != Fp::ZERO))
}
