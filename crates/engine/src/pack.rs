//! Packing rows on shares, and how many may be packed or [unpacked](crate::unpack) at once. The circuits are the [`PackFormat`]'s.

use std::collections::BTreeSet;
use std::iter::repeat_n;

use ledgerline_committee::gadget::open_is_zero;
use ledgerline_committee::{Context, Halt};
use ledgerline_query::PackFormat;
use ledgerline_sharing::{Shares, vector};

use crate::cost::{Load, Loads};
use crate::unpack::{Pruned, apply};
use crate::{ChunkLimit, Job, Round, Run, Unpacked};

/// A wrong pack passes each random sum of differences with chance 1/p.
const COMPARISONS: usize = 3;
/// The elements that the archive's cipher holds for a row, and for an upload's keys and key check.
const DECRYPTING: [usize; 2] = [500, 2000];

/// Packs runs of some lengths, given all their stored columns and all their headers'. Returns a column for each element.
///
/// The result is unpacked again in full. All that is opened of that is whether it equals what was given, and if not this is `None`.
pub async fn pack(
    cx: &mut Context,
    format: &PackFormat,
    runs: &[usize],
    (trips, headers): (Unpacked, Unpacked),
) -> Result<Option<Vec<Shares>>, Halt> {
    let (cities, rows) = (apply(&format.city, runs.len(), &headers), runs.iter().sum());
    let city_of_each = cities.iter().zip(runs).flat_map(|(&city, &rows)| repeat_n(city, rows)).collect();
    let inputs = trips.clone().into_iter().chain([(trips.len(), city_of_each)]).collect();
    let elements = Vec::from_iter(Pruned::whole(&format.pack).run(cx, rows, inputs).await?.into_values());

    let starts = Vec::from_iter(runs.iter().scan(0, |next, rows| Some(std::mem::replace(next, *next + rows))));
    let firsts = Vec::from_iter(elements.iter().map(|column| starts.iter().map(|&row| column[row]).collect()));
    let trips_again = Pruned::whole(&format.trips).unpack(cx, &elements).await?;
    let headers_again = Pruned::whole(&format.headers).unpack(cx, &firsts).await?;

    let pairs = trips_again.into_values().zip(trips.values()).chain(headers_again.into_values().zip(headers.values()));
    let differences = Shares::concat(pairs.map(|(again, given)| again - given));
    Ok(are_zeros(cx, &differences).await?.then_some(elements))
}

/// Opens whether all of some values are zero, and nothing else.
pub async fn are_zeros(cx: &mut Context, values: &Shares) -> Result<bool, Halt> {
    let mut coins = cx.challenge();
    let sums = Shares::from_iter((0..COMPARISONS).map(|_| vector::dot(values, &coins.elements(values.len()))));
    Ok(open_is_zero(cx, &sums).await?.into_iter().all(|is_zero| is_zero))
}

/// What it takes to unpack some columns of each row and some cities of each run, and about how many steps.
pub(crate) fn unpacking(
    format: &PackFormat,
    columns: impl IntoIterator<Item = usize>,
    cities: impl IntoIterator<Item = usize>,
) -> (Loads, usize) {
    let (trips, headers) = (Pruned::new(&format.trips, columns), Pruned::new(&format.headers, cities));
    (Loads { row: trips.load(), run: headers.load(), ..Loads::default() }, trips.steps() + headers.steps())
}

/// The same from the rows' fields.
pub(crate) fn spelling(format: &PackFormat, reads: [BTreeSet<usize>; 2]) -> (Loads, usize) {
    let [columns, cities] = reads;
    let [trips, headers] = [(0, columns), (1, cities)].map(|(at, it)| Pruned::new(&format.staged[at].rest, it));
    let loads = Loads { row: trips.load_of_gates(), run: headers.load_of_gates(), ..Loads::default() };
    (loads, trips.steps_of_gates() + headers.steps_of_gates())
}

/// Roughly how many bytes it takes to decrypt so many archived rows, in so many runs.
pub fn memory_to_decrypt(rows: usize, runs: usize) -> usize {
    (rows * DECRYPTING[0] + runs * DECRYPTING[1]) * size_of::<u64>()
}

impl Round {
    /// How large its chunks may be if they spell their columns from fields. It goes by all that its question's rounds are likely to
    /// read, so that each can use what the last kept. A chunk works its derived columns out by itself.
    pub fn limit_for_restored(&self) -> ChunkLimit {
        let limit = PackLimit::of_fields(self.job.format.pack(), self.job.reads()).narrow(self.limit());
        let most_rows = self.job.plausible_rounds().map(|round| round.pass.derived().most_rows());
        ChunkLimit { rows: most_rows.chain([self.pass.derived().most_rows()]).fold(limit.rows, usize::min), ..limit }
    }
}

impl Job {
    /// The columns and the cities that each round is likely to read, if it has what the one before it kept.
    pub fn reads_of_rounds(&self) -> Vec<[BTreeSet<usize>; 2]> {
        self.plausible_rounds().map(|round| round.reads(true)).collect()
    }

    pub(crate) fn reads(&self) -> [BTreeSet<usize>; 2] {
        let all = self.reads_of_rounds();
        [0, 1].map(|table| all.iter().flat_map(|reads| &reads[table]).copied().collect())
    }
}

/// How much one attempt may pack or unpack.
#[derive(Clone, Copy)]
pub struct PackLimit(Loads);

impl PackLimit {
    /// That of a format, whichever columns are wanted.
    pub fn new(format: &PackFormat) -> Self {
        Self(unpacking(format, 0..format.trips.outputs.len(), 0..format.headers.outputs.len()).0)
    }

    /// That for some columns and cities alone, where the rows have been [split](crate::split) already.
    pub fn of_fields(format: &PackFormat, reads: [BTreeSet<usize>; 2]) -> Self {
        Self(spelling(format, reads).0)
    }

    /// The same, where the attempt first decrypts the rows. What that holds is free before they are unpacked.
    #[must_use]
    pub fn after_decrypting(self) -> Self {
        let after = |load: Load, held: usize| Load { held: load.held.max(held), ..load };
        Self(Loads { row: after(self.0.row, DECRYPTING[0]), run: after(self.0.run, DECRYPTING[1]), ..self.0 })
    }

    /// The limit for chunks that are only packed. The runs get a quarter of the memory.
    pub fn chunks(self) -> ChunkLimit {
        // Gates take as many steps as masks do, and so get as much memory.
        let masked = |load| Load { masks: 1.0, ..load };
        let either = Loads { row: masked(self.0.row), run: masked(self.0.run), ..self.0 }.limit(false, 1);
        let (rows, runs) = (either.rows - either.rows / 4, either.runs.div_ceil(4));
        ChunkLimit { rows, runs, short_runs: runs, ..either }
    }

    /// A job's limit, for chunks that may have to be unpacked.
    pub fn narrow(self, limit: ChunkLimit) -> ChunkLimit {
        let ChunkLimit { rows, runs, .. } = self.chunks();
        limit.min(ChunkLimit { rows, runs, short_runs: runs, ..limit })
    }

    /// Roughly how many bytes an attempt holds for some runs.
    pub fn memory(self, runs: &[Run]) -> usize {
        self.memory_of(runs.iter().map(|run| run.rows).sum(), runs.len())
    }

    /// The same for so many rows and headers.
    pub fn memory_of(self, rows: usize, headers: usize) -> usize {
        (rows * self.0.row.held + headers * self.0.run.held) * size_of::<u64>()
    }
}
