//! One member's shares of one batch.
//!
//! A batch stands alone: it has its own logbooks and its own seal key. One key serves both of its tables, because a header
//! is sealed as a few *strips*, each as wide as a trip.

use std::iter::{repeat, repeat_n};
use std::ops::RangeFrom;

use ledgerline_committee::SealKey;
use ledgerline_query::Format;
use ledgerline_sharing::{Fp, Shares};
use ledgerline_store::Table;

/// The stored columns of the trips' encoding, and then the seal.
pub const TRIPS: u32 = 0;
/// A row for each run: a column for each city, and then the seal of each strip.
pub const LOGBOOKS: u32 = 1;
/// One column: the seal key.
const KEY: u32 = 2;

/// The public size of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    /// The stored elements of a trip, without its seal.
    pub width: usize,
    /// The stored elements of a header, without its seals.
    pub cities: usize,
    /// Its trips, padding included.
    pub rows: usize,
    /// Its runs.
    pub logbooks: usize,
}

impl Shape {
    /// The shape of a batch with runs of these lengths.
    pub fn new(format: &Format, runs: impl IntoIterator<Item = usize>) -> Self {
        let (logbooks, rows) = runs.into_iter().fold((0, 0), |(count, sum), rows| (count + 1, sum + rows));
        Self { width: format.trips().stored_width(), cities: format.headers().stored_width(), rows, logbooks }
    }

    /// The rows of its sealed table.
    pub fn sealed_rows(&self) -> usize {
        self.rows + self.strips() * self.logbooks
    }

    /// How many elements are stored for it.
    pub fn stored_len(&self) -> usize {
        self.tables().iter().map(|table| table.columns * table.rows).sum()
    }

    /// The sizes of its tables in the store.
    pub(super) fn tables(&self) -> [ledgerline_store::Shape; 3] {
        let (headers, key) = (self.cities + self.strips(), SealKey::stored_len(self.width));
        [(TRIPS, self.width + 1, self.rows), (LOGBOOKS, headers, self.logbooks), (KEY, 1, key)]
            .map(|(table, columns, rows)| ledgerline_store::Shape { table, columns, rows })
    }

    /// Says of each of some batches' [elements](super::Seat::elements) whether it stays, given each run's length and whether
    /// that does. Every key stays. Only the shape's widths matter.
    pub(super) fn mark(self, runs: &[(usize, bool)]) -> impl Iterator<Item = bool> {
        let rows = runs.iter().flat_map(|&(rows, stays)| repeat_n(stays, rows));
        let ([trips, logbooks, _], headers) = (self.tables(), runs.iter().map(|run| run.1));
        repeat_n(rows, trips.columns).flatten().chain(repeat_n(headers, logbooks.columns).flatten()).chain(repeat(true))
    }

    /// Puts a `part` of some batches in its places among the elements of the `whole`, given each batch's runs as for [`Self::mark`].
    ///
    /// A part that has none of a batch's runs has no papers either, and may be of another batch of that number. So its key is not taken.
    pub(super) fn scatter(self, batches: &[Vec<(usize, bool)>], part: &[Fp], whole: &mut [Fp]) {
        let (runs, key) = (batches.concat(), SealKey::stored_len(self.width));
        let has_key = |runs: &Vec<(usize, bool)>| repeat_n(runs.is_empty() || runs.iter().any(|run| run.1), key);
        let is_taken = repeat_n(true, whole.len() - key * batches.len()).chain(batches.iter().flat_map(has_key));
        let places = whole.iter_mut().zip(is_taken).zip(self.mark(&runs)).filter(|it| it.1);
        for (((place, is_taken), _), &element) in places.zip(part) {
            if is_taken {
                *place = element;
            }
        }
    }

    /// How many sealed rows a header makes.
    pub fn strips(&self) -> usize {
        self.cities.div_ceil(self.width)
    }
}

/// One member's shares of the stored form of an upload, as the rows that are to be sealed: its trips, and then the strips
/// of each header.
pub struct Unsealed {
    shape: Shape,
    rows: Shares,
}

impl Unsealed {
    /// Works out the stored form from shares of the headers and the trips as their driver dealt them.
    pub fn new(format: &Format, (headers, trips): (&[Fp], &[Fp])) -> Self {
        let logbooks = headers.len() / format.headers().upload_width();
        let shape = Shape { logbooks, ..Shape::new(format, [trips.len() / format.trips().upload_width()]) };
        let mut rows = Shares::zeros(shape.sealed_rows() * shape.width);
        let (trip_rows, strips) = rows.split_at_mut(shape.rows * shape.width);
        format.trips().store_rows(trips, trip_rows.chunks_mut(shape.width));
        format.headers().store_rows(headers, strips.chunks_mut(shape.strips() * shape.width));
        Self { shape, rows }
    }

    /// Each is as wide as a stored trip.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = &[Fp]> {
        self.rows.chunks(self.shape.width)
    }
}

/// One member's shares of a batch.
pub struct Contents {
    key: SealKey,
    trips: Vec<Shares>,
    logbooks: Vec<Shares>,
    next_trip: RangeFrom<usize>,
    next_logbook: RangeFrom<usize>,
}

impl Contents {
    /// Room for a batch, whose rows must then be [appended](Self::append).
    pub fn new(shape: Shape, key: SealKey) -> Self {
        let trips = vec![Shares::zeros(shape.rows); shape.width + 1];
        let logbooks = vec![Shares::zeros(shape.logbooks); shape.cities + shape.strips()];
        Self { key, trips, logbooks, next_trip: 0.., next_logbook: 0.. }
    }

    /// Lays rows after the last ones, with their seals under the key.
    pub fn append(&mut self, Unsealed { shape, rows }: &Unsealed, seals: &[Fp]) {
        let (trip_rows, strips) = rows.split_at(shape.rows * shape.width);
        let (trip_seals, strip_seals) = seals.split_at(shape.rows);
        for ((row, seal), at) in trip_rows.chunks(shape.width).zip(trip_seals).zip(&mut self.next_trip) {
            self.trips.iter_mut().zip(row.iter().chain([seal])).for_each(|(column, &share)| column[at] = share);
        }
        let headers = strips.chunks(shape.strips() * shape.width).zip(strip_seals.chunks(shape.strips()));
        for ((header, seals), at) in headers.zip(&mut self.next_logbook) {
            let row = header[..shape.cities].iter().chain(seals);
            self.logbooks.iter_mut().zip(row).for_each(|(column, &share)| column[at] = share);
        }
    }

    /// What the store is given.
    pub fn tables(&self) -> [Table<'_>; 3] {
        [
            Table { id: TRIPS, columns: self.trips.iter().map(AsRef::as_ref).collect() },
            Table { id: LOGBOOKS, columns: self.logbooks.iter().map(AsRef::as_ref).collect() },
            Table { id: KEY, columns: vec![self.key.stored()] },
        ]
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_query::Schema;
    use ledgerline_sharing::vector::dot;
    use ledgerline_sharing::{Prg, Seed};

    use super::*;

    /// The upper half is from a rival decree's log, which gave the first batch's number to another.
    #[test]
    fn a_half_that_has_nothing_of_a_batch_does_not_give_it_its_key() {
        let shape = Shape { width: 3, cities: 2, rows: 0, logbooks: 0 };
        let is_lower = [vec![(2, true)], vec![(1, true), (3, false)], vec![(1, false)], Vec::new()];
        let mut coins = Prg::new(&Seed([1; 32]));
        let (key, rows) = (SealKey::stored_len(shape.width), Shape { rows: 7, logbooks: 4, ..shape }.stored_len());
        let truth = coins.elements(rows + 3 * key);
        let mut whole = Shares::zeros(truth.len());
        for half in [true, false] {
            let runs = is_lower.clone().map(|runs| Vec::from_iter(runs.into_iter().map(|it| (it.0, it.1 == half))));
            let marked = runs.concat();
            let mut part = Vec::from_iter(truth.iter().zip(shape.mark(&marked)).filter(|it| it.1).map(|it| *it.0));
            if !half {
                let first_key = part.len() - 4 * key;
                part[first_key..][..key].copy_from_slice(&coins.elements(key));
            }
            shape.scatter(&runs, &part, &mut whole);
        }
        assert!(whole[..] == truth[..], "a batch has another's key");
    }

    #[test]
    fn uploads_lie_end_to_end_in_the_stored_form() {
        let cities = (0..300).map(|city| format!("city-{city}")).collect();
        let format = Format::new(&Schema::new(cities, vec!["app".into()]).unwrap());
        let (mut coins, width) = (Prg::new(&Seed([1; 32])), format.trips().stored_width());
        let key = coins.elements(SealKey::stored_len(width));
        let (mut headers, mut trips, mut uploads) = (Vec::new(), Vec::new(), Vec::new());
        for (runs, rows) in [(2, 12), (1, 4), (3, 20)] {
            let header = coins.elements(runs * format.headers().upload_width());
            let run = coins.elements(rows * format.trips().upload_width());
            let unsealed = Unsealed::new(&format, (&header, &run));
            let seals: Shares = unsealed.rows().map(|row| dot(row, &key[..width])).collect();
            uploads.push((unsealed, seals));
            headers.extend(header);
            trips.extend(run);
        }
        let mut contents = Contents::new(
            Shape { logbooks: 6, ..Shape::new(&format, [36]) },
            SealKey::from_stored(key.into()).unwrap(),
        );
        uploads.iter().for_each(|(unsealed, seals)| contents.append(unsealed, seals));
        let begins_with =
            |table: &[Shares], stored: Vec<Vec<Fp>>| stored.iter().zip(table).all(|(a, b)| a[..] == b[..]);
        assert!(begins_with(&contents.trips, format.trips().store(&trips)));
        assert!(begins_with(&contents.logbooks, format.headers().store(&headers)));
    }
}
