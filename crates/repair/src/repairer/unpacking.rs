//! Making saved batches again from rows that were salvaged out of packs: a new key, and then part after part unpacked and sealed.
//!
//! The result is a re-sharing like any other, so the log need not know that there ever was a pack. One key serves all the batches of
//! a load, as it does all the rows of a large batch.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_committee::{Class, Context, Halt, Input, Place, Program, SealKey, SealedTable, one_of_each};
use ledgerline_engine::{ChunkLimit, PackLimit, unpack};
use ledgerline_query::{Format, PackFormat};
use ledgerline_seat::{Saved, Shape};
use ledgerline_sharing::{Digest, Field, Fp, Shares};
use ledgerline_tasks::spill::{SpillStore, Stowed};

use super::parts::Parts;
use super::payload::{Payload, SealedRow};

/// Rows that have come, and the key that they are to be sealed under.
pub struct Unsealed {
    pub(crate) key: Arc<Parts>,
    pub(crate) rows: Parts,
    pub(crate) is_packed: bool,
}

/// Makes that key.
pub(super) struct NewKey {
    pub(crate) leader: Place,
    pub(crate) spill_store: Arc<SpillStore>,
    pub(crate) width: usize,
}

impl Program for NewKey {
    type Output = Stowed<Shares>;

    fn class(&self) -> Class {
        Class::Rescue
    }

    fn wants_everybody(&self) -> bool {
        true
    }

    fn sole_coordinator(&self) -> Option<Place> {
        Some(self.leader)
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        self.spill_store.try_stow(SealKey::generate(cx, self.width).await?.stored().into()).ok_or(Halt::Abstained)
    }
}

/// Works out one part's sealed tables.
pub(super) struct Reseal {
    leader: Place,
    spill_store: Arc<SpillStore>,
    format: Arc<Format>,
    unsealed: Arc<Unsealed>,
    /// Of all the batches together.
    shape: Shape,
    tables: Vec<Vec<SealedRow>>,
    /// The trips and the runs that those have, in order.
    trips: Vec<usize>,
    runs: Vec<usize>,
    /// The first trip of each of those runs, which has its city in a pack.
    firsts: Vec<usize>,
}

impl Reseal {
    /// Cuts batches into parts that one attempt can unpack, be their sealed rows all trips or all of different headers.
    pub(crate) fn payload(format: &Format, shapes: Vec<Shape>) -> Option<Payload> {
        let ChunkLimit { rows, runs, .. } = PackLimit::new(format.pack()).chunks();
        Payload::in_tables(shapes, rows.min(3 * runs))
    }

    pub(crate) fn new(
        (leader, spill_store): (Place, Arc<SpillStore>),
        format: Arc<Format>,
        unsealed: Arc<Unsealed>,
        batches: &[Saved],
        tables: Vec<Vec<SealedRow>>,
    ) -> Self {
        let (mut trips, mut runs) = (Vec::new(), BTreeSet::new());
        for &row in tables.iter().flatten() {
            match row {
                SealedRow::Trip(trip) => trips.push(trip),
                SealedRow::Strip { run, .. } => _ = runs.insert(run),
            }
        }
        let lengths = || batches.iter().flat_map(|saved| saved.runs.iter().map(|run| run.1));
        let starts = Vec::from_iter(lengths().scan(0, |next, rows| Some(std::mem::replace(next, *next + rows))));
        let (shape, firsts) = (Shape::new(&format, lengths()), runs.iter().map(|&run| starts[run]).collect());
        Self { leader, spill_store, format, unsealed, shape, tables, trips, runs: Vec::from_iter(runs), firsts }
    }

    /// The stored columns of its trips, and of its runs' headers.
    async fn columns(&self, cx: &mut Context) -> Result<[Vec<Shares>; 2], Halt> {
        let (Shape { width, cities, rows, logbooks }, format) = (self.shape, self.format.pack());
        let (source, _) = self.unsealed.rows.assemble().ok_or(Halt::Abstained)?;
        if !self.unsealed.is_packed {
            let pick = |first: usize, wanted: &[usize]| wanted.iter().map(|at| source[first + at]).collect();
            let headers = (0..cities).map(|city| pick((width + 1) * rows + city * logbooks, &self.runs));
            return Ok([(0..width).map(|column| pick(column * rows, &self.trips)).collect(), headers.collect()]);
        }
        let (each, together) = (format.bits.len(), PackFormat::TRIPS_A_SEAL);
        let element = |at, trip: &usize| source[(trip % together * each + at) * (rows / together) + trip / together];
        let [trips, firsts] = [&self.trips, &self.firsts].map(|wanted| {
            Vec::<Shares>::from_iter((0..each).map(|at: usize| wanted.iter().map(|trip| element(at, trip)).collect()))
        });
        let trips = unpack(cx, &format.trips, (0..width).collect(), &trips).await?;
        let headers = unpack(cx, &format.headers, (0..cities).collect(), &firsts).await?;
        Ok([trips, headers].map(|columns| columns.into_values().collect()))
    }
}

impl Program for Reseal {
    type Output = Stowed<Shares>;

    fn class(&self) -> Class {
        Class::Rescue
    }

    fn holdings(&self) -> Vec<Input> {
        let names = (self.unsealed.key.names(), self.unsealed.rows.names());
        vec![Input { slot: 0, name: Digest::of("rows and their new key", &names) }]
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        one_of_each(1, offers, quorum)
    }

    fn wants_everybody(&self) -> bool {
        true
    }

    fn sole_coordinator(&self) -> Option<Place> {
        Some(self.leader)
    }

    fn memory(&self) -> usize {
        PackLimit::new(self.format.pack()).memory_of(self.trips.len(), self.runs.len())
            + self.unsealed.rows.elements() * size_of::<Fp>()
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        let key = self.unsealed.key.assemble().filter(|_| cx.inputs() == self.holdings());
        let key = key.and_then(|(key, _)| SealKey::from_stored(key)).ok_or(Halt::Abstained)?;
        let ([trips, headers], width) = (self.columns(cx).await?, self.shape.width);
        let element = |row, column: usize| match row {
            SealedRow::Trip(trip) => trips[column][self.trips.partition_point(|&it| it < trip)],
            SealedRow::Strip { run, strip } => {
                let city = headers.get(strip * width + column);
                city.map_or(Fp::ZERO, |city| city[self.runs.partition_point(|&it| it < run)])
            }
        };
        let by_row = self.tables.iter().flatten().flat_map(|&row| (0..width).map(move |column| (row, column)));
        let by_row = Shares::from_iter(by_row.map(|(row, column)| element(row, column)));
        // A range may have none of these batches' rows.
        let seals =
            if by_row.is_empty() { by_row } else { cx.product(key.sealing(by_row.chunks(width).collect())).await? };

        let mut seals = seals.iter().copied();
        let table = |rows: &Vec<SealedRow>| {
            let columns = (0..width).map(|column| rows.iter().map(|&row| element(row, column)).collect());
            let columns = columns.chain([seals.by_ref().take(rows.len()).collect()]).collect();
            SealedTable { key: key.clone(), columns }.flatten()
        };
        self.spill_store.try_stow(Shares::concat(self.tables.iter().map(table))).ok_or(Halt::Abstained)
    }
}
