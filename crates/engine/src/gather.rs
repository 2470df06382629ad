//! Cutting a partition's rows into chunks.
//!
//! For most jobs a chunk is any consecutive rows. For one that sums by driver it is nearly always some whole drivers.
//! One who alone is too much for an attempt is cut into *pieces*, each of which
//! leaves its subtotals, still shared. A *closing* chunk, which has no rows, adds those up and does the rest. By city,
//! that rest is done for each of the driver's [slots](crate::rollup), so there may be several closing chunks, each for some slots.

use std::collections::HashMap;
use std::ops::Range;

use ledgerline_query::MAX_DRIVER_ROWS;

use crate::Run;

/// How many chunks one job works towards at once, if they fit. Some compute while the others wait for the network.
pub const CHUNKS_OF_A_JOB: usize = 16;

/// A driver with no more rows than this is *short*. Their sums are narrower, so they have chunks of their own, and a cheaper circuit.
pub(crate) const SHORT: usize = 1024;

/// Each driver's runs must be side by side.
pub(crate) fn are_short(runs: &[Run]) -> bool {
    drivers_rows(runs).all(|rows| rows <= SHORT)
}

/// How many rows each has.
pub(crate) fn drivers_rows(runs: &[Run]) -> impl Iterator<Item = usize> {
    runs.chunk_by(|a, b| a.driver == b.driver).map(|own| own.iter().map(|run| run.rows).sum())
}

/// How large a chunk may be, so that an attempt fits in some tens of megabytes, or about a hundred with masks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkLimit {
    /// The most rows.
    pub rows: usize,
    /// The most runs.
    pub runs: usize,
    /// The most drivers, if the job sums by driver.
    pub drivers: Option<usize>,
    /// The most runs in a chunk of short drivers. It is no less than `runs`.
    pub short_runs: usize,
    /// The same for its drivers.
    pub short_drivers: usize,
    /// The most rows of a driver who is taken a trip at a time, and of a chunk of such drivers. Both are zero if none is.
    pub sparse_rows: [usize; 2],
    /// How many cities there are. One driver may have so many runs in a piece, since its subtotals would be no fewer.
    pub cities: usize,
    /// Whether drivers have slots by city that can be closed apart. No chunk then closes more slots than `runs`.
    pub closes_in_parts: bool,
    /// Unless the job sums by driver, a run is cut only after a multiple of so many of its rows.
    pub stretch: usize,
}

/// How much of its drivers a chunk has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Portion {
    /// All that the job needs together.
    #[default]
    Whole,
    /// Some rows of one driver.
    Piece {
        /// Which of the driver's runs it begins in.
        first: usize,
        /// How many runs the driver has.
        of: usize,
    },
    /// The end of the driver whose pieces come just before. It has that driver's runs without their rows,
    /// or as many of them as show that there are more than cities.
    Closing {
        /// How many pieces there are.
        pieces: usize,
        /// How many of the driver's closing chunks come between those and this one.
        part: usize,
        /// How many slots each of them closes, at most.
        slots: usize,
    },
}

impl Portion {
    /// The chunks whose results it needs, if it is chunk number `at`.
    pub fn pieces(self, at: usize) -> Range<usize> {
        if let Self::Closing { pieces, part, .. } = self { at - part - pieces..at - part } else { at..at }
    }

    /// Which of a driver's slots it closes, of so many.
    pub(crate) fn slots(self, all: usize) -> Range<usize> {
        if let Self::Closing { part, slots, .. } = self { part * slots..all.min((part + 1) * slots) } else { 0..all }
    }
}

/// A chunk, as some rows of each of some runs, which are given by number.
pub type Gathered = (Portion, Vec<(usize, Range<usize>)>);

impl ChunkLimit {
    /// For chunks that may be cut anywhere, and cost the same whoever their drivers are.
    pub fn plain(rows: usize, runs: usize) -> Self {
        Self {
            rows,
            runs,
            drivers: None,
            short_runs: runs,
            short_drivers: runs,
            sparse_rows: [0; 2],
            cities: 1,
            closes_in_parts: false,
            stretch: 1,
        }
    }

    /// Cuts all of a partition's runs into chunks.
    ///
    /// # Panics
    /// If the job sums by driver and one has more rows than may be saved, and so sums that are beyond their bounds.
    pub fn cut(&self, runs: &[Run]) -> Vec<Gathered> {
        if self.drivers.is_some() { self.gather(runs) } else { self.slice(runs) }
    }

    /// Chunks of consecutive rows, and of about one size, so that none is left to the end alone.
    fn slice(&self, runs: &[Run]) -> Vec<Gathered> {
        let rows = runs.iter().map(|run| run.rows).sum::<usize>();
        let fewest = rows.div_ceil(self.rows).max(runs.len().div_ceil(self.runs));
        // Three crews go round a committee twice and a little more. After a multiple of three, a few members have a chunk more than all others.
        let most_rows = rows.div_ceil(fewest + usize::from(fewest.is_multiple_of(3)));
        let parts = fill(runs.iter().map(|run| 0..run.rows).enumerate(), most_rows, self.runs, self.stretch);
        parts.into_iter().map(|part| (Portion::Whole, part)).collect()
    }

    /// Puts each driver's runs side by side. Short drivers come later, sparse ones last, and each kind goes by first run, which keeps reads close together.
    fn gather(&self, runs: &[Run]) -> Vec<Gathered> {
        let (mut places, mut drivers) = (HashMap::new(), Vec::<Vec<_>>::new());
        for (at, run) in runs.iter().enumerate() {
            let place = *places.entry(run.driver).or_insert(drivers.len());
            drivers.resize(drivers.len().max(place + 1), Vec::new());
            drivers[place].push((at, 0..run.rows));
        }
        let most_of_each = [
            [self.rows, self.runs, self.drivers.unwrap_or(usize::MAX)],
            [self.rows, self.short_runs, self.short_drivers],
            [self.rows.min(self.sparse_rows[1]), usize::MAX, usize::MAX],
        ];
        let kind = |own: &[(usize, Range<usize>)]| {
            let rows: usize = own.iter().map(|(_, rows)| rows.len()).sum();
            usize::from(rows <= SHORT) + usize::from((1..=self.sparse_rows[0]).contains(&rows))
        };
        drivers.sort_by_cached_key(|own| kind(own));
        let (mut last_kind, mut used) = (0, [0; 3]);
        let (mut chunks, mut long) = (Vec::<Gathered>::new(), Vec::new());
        for own in drivers {
            let size = [own.iter().map(|(_, rows)| rows.len()).sum(), own.len(), 1];
            assert!(size[0] as u64 <= MAX_DRIVER_ROWS, "no committee saves so many rows of one driver");
            if size[0] > self.rows || size[1] > self.runs_of_one() || self.closings(size[1]) > 1 {
                long.extend(self.pieces(&own));
                continue;
            }
            let is_alike = std::mem::replace(&mut last_kind, kind(&own)) == last_kind;
            let most = most_of_each[last_kind];
            match chunks.last_mut().filter(|_| is_alike && (0..3).all(|i| used[i] + size[i] <= most[i])) {
                Some((_, last)) => last.extend(own),
                None => {
                    used = [0; 3];
                    chunks.push((Portion::Whole, own));
                }
            }
            (0..3).for_each(|i| used[i] += size[i]);
        }
        [long, chunks].concat()
    }

    fn runs_of_one(&self) -> usize {
        self.runs.max(self.cities)
    }

    /// How many chunks it takes to close a driver with so many runs.
    fn closings(&self, runs: usize) -> usize {
        if self.closes_in_parts { runs.min(self.cities).div_ceil(self.runs) } else { 1 }
    }

    /// The most chunks that so many rows in so many runs are cut into, whoever's they are.
    pub(crate) fn most_chunks(&self, rows: usize, runs: usize) -> usize {
        let (by_rows, by_runs) = (rows.div_ceil(self.rows), runs.div_ceil(self.runs));
        match self.drivers {
            None => self.stretch.min(2) * by_rows.max(by_runs) + by_runs,
            // A driver just beyond a limit takes three chunks, and two chunks of whole drivers are beyond one between them.
            Some(drivers) if let [most @ (1..), in_a_chunk] = self.sparse_rows => {
                let sparse = 2 * rows.min(runs.saturating_mul(most)).div_ceil(in_a_chunk);
                3 * (by_rows + by_runs) + runs.min(rows / most).div_ceil(drivers) + sparse
            }
            Some(drivers) => 3 * (by_rows + by_runs) + runs.div_ceil(drivers),
        }
    }

    /// The tighter of each of two limits on one job.
    #[must_use]
    pub fn min(self, other: Self) -> Self {
        Self {
            rows: self.rows.min(other.rows),
            runs: self.runs.min(other.runs),
            drivers: self.drivers.min(other.drivers),
            short_runs: self.short_runs.min(other.short_runs),
            short_drivers: self.short_drivers.min(other.short_drivers),
            sparse_rows: [0, 1].map(|at| self.sparse_rows[at].min(other.sparse_rows[at])),
            ..self
        }
    }

    /// The limit for a round that goes on from this one's. A new cut loses what was kept, so it is made only if a chunk would
    /// otherwise take over three times its room.
    pub(crate) fn followed_by(self, own: Self) -> Self {
        // A run has a row at least.
        let sizes = |Self { rows, runs, drivers, short_runs, short_drivers, sparse_rows, .. }| {
            [rows, runs, drivers.unwrap_or(0), short_runs, short_drivers, sparse_rows[1]].map(|it| it.min(self.rows))
        };
        if sizes(self).into_iter().zip(sizes(own)).any(|(planned, own)| planned > 3 * own) {
            self.min(own)
        } else {
            self
        }
    }

    /// One driver's pieces, and then the closing chunks.
    fn pieces(&self, own: &[(usize, Range<usize>)]) -> Vec<Gathered> {
        let piece = |part: Vec<(usize, _)>| {
            let first = own.partition_point(|(run, _)| *run < part[0].0);
            (Portion::Piece { first, of: own.len() }, part)
        };
        let mut pieces =
            Vec::from_iter(fill(own.iter().cloned(), self.rows, self.runs_of_one(), 1).into_iter().map(piece));
        let headers = own.iter().take(self.cities + 1).map(|(run, _)| (*run, 0..0));
        let (count, slots) = (pieces.len(), if self.closes_in_parts { self.runs } else { self.cities });
        let closing = |part| (Portion::Closing { pieces: count, part, slots }, headers.clone().collect());
        pieces.extend((0..self.closings(own.len())).map(closing));
        pieces
    }
}

/// Fills one part after another with some rows of numbered runs, cutting a run between two stretches. A run of no rows is listed
/// too, since it has a header.
fn fill(
    runs: impl Iterator<Item = (usize, Range<usize>)>,
    most_rows: usize,
    most_runs: usize,
    stretch: usize,
) -> Vec<Vec<(usize, Range<usize>)>> {
    let (mut parts, mut room) = (Vec::<Vec<_>>::new(), 0);
    for (run, mut rows) in runs {
        loop {
            if parts.last().is_none_or(|last| room < rows.len().clamp(1, stretch) || last.len() == most_runs) {
                parts.push(Vec::new());
                room = most_rows.max(stretch);
            }
            let taken = rows.len().min(room);
            parts.last_mut().expect("there is one by now").push((run, rows.start..rows.start + taken));
            (rows.start, room) = (rows.start + taken, room - taken);
            if rows.is_empty() {
                break;
            }
        }
    }
    parts
}
