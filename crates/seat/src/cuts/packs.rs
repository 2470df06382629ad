//! Reading rows from packs.
//!
//! Rows that a job may find retired are cut into chunks of their own, small enough to be unpacked. Each attempt then reads whatever its
//! members store for those, and the cut stays the same. So a version is covered once, whatever is retired meanwhile.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use ledgerline_committee::{Context, Halt, PublicKey};
use ledgerline_engine::{ChunkLimit, PackLimit, Unpacked, unpack};
use ledgerline_ledger::{Derived, Position, Ranges};
use ledgerline_query::{Gates, PackFormat};
use ledgerline_sharing::Shares;
use ledgerline_store::{BatchId, Error, Snapshot};

use super::{Cut, Scattered, Source, cut};
use crate::{LOGBOOKS, Seat, Selection, TRIPS};

/// Cuts runs into chunks within `limit`, of which those in some batches may have to be unpacked.
pub fn cut_with_packs(
    (seat, packed): (&Seat, &Ranges),
    selection: &Selection,
    is_old: impl Fn(Position, &PublicKey) -> bool,
    limit: ChunkLimit,
) -> Vec<Cut> {
    if !selection.batches.iter().any(|saved| packed.contains(saved.number)) {
        return cut(selection, is_old, limit);
    }
    let [indexed, packed] = divide(selection, packed, limit.drivers.is_some());
    let mut cuts = cut(&indexed, &is_old, limit);
    let (earlier, limits) = (indexed.rows(), PackLimit::new(seat.format.pack()));
    cuts.extend(cut(&packed, is_old, limits.narrow(limit)).into_iter().map(|cut| cut.packed_after(earlier, limits)));
    cuts
}

/// The runs that are not packed, and those that are. A job that sums by driver has all of one's runs on the same side.
fn divide(selection: &Selection, packed: &Ranges, by_driver: bool) -> [Selection; 2] {
    let of_packs = selection.batches.iter().filter(|saved| by_driver && packed.contains(saved.number));
    let drivers = HashSet::<_>::from_iter(of_packs.flat_map(|saved| saved.runs.iter().map(|run| run.0)));
    divide_by(selection, |batch, driver| packed.contains(batch) || drivers.contains(driver))
}

/// The runs that fail a test of their batches' numbers and their drivers, and those that pass.
pub(super) fn divide_by(selection: &Selection, test: impl Fn(u64, &PublicKey) -> bool) -> [Selection; 2] {
    [false, true].map(|side| {
        let mut own = Selection::default();
        for saved in &selection.batches {
            let counts = |driver| !selection.excluded.contains(&(saved.number, driver));
            own.push(saved, saved.runs.iter().map(|run| counts(run.0) && test(saved.number, &run.0) == side));
        }
        own
    })
}

/// Where a trip or a header is stored, counted through the saved batches that are read, or through the packs.
#[derive(Clone, Copy)]
enum Place {
    Indexed(usize),
    /// A header is in the first row of its run.
    Packed(usize),
}

/// What a member has read of a chunk's trips, or of its headers.
struct Table {
    places: Vec<Place>,
    /// The wanted columns, on the rows that are indexed.
    indexed: Unpacked,
    /// The elements of the others.
    packed: Vec<Shares>,
}

impl Source {
    /// Unpacks the `wanted` columns, if any of the sharings that are stored for a chunk is a pack's, or it decrypts its rows.
    pub async fn open(
        cx: &mut Context,
        (seat, cut): (&Seat, &Cut),
        ids: &[BatchId],
        wanted: impl FnOnce() -> [BTreeSet<usize>; 2],
    ) -> Result<Self, Halt> {
        match &cut.archived {
            Some(archived) if archived.decrypts => Self::decrypt(cx, (seat, archived), ids, wanted()).await,
            Some(_) => Err(Halt::Abstained),
            None if ids.iter().any(|id| Derived::is_pack(id.sequence)) => {
                Self::unpack(cx, (seat, cut), ids, wanted()).await.map(Self::Unpacked)
            }
            None => Ok(Self::Batches(ids.into())),
        }
    }

    /// Some columns of all its rows that are not retired, and some cities of their headers.
    pub(super) async fn unpack(
        cx: &mut Context,
        (seat, cut): (&Seat, &Cut),
        ids: &[BatchId],
        [columns, cities]: [BTreeSet<usize>; 2],
    ) -> Result<[Unpacked; 2], Halt> {
        let (packs, saved): (Vec<_>, Vec<_>) = ids.iter().partition(|id| Derived::is_pack(id.sequence));
        let (format, first) = (seat.format.pack(), *ids.last().ok_or(Halt::Abstained)?);
        let read = || {
            let [trips, headers] = locate(seat, cut, &packs).ok_or(Error::Missing(first))?;
            let snapshots = [seat.store.snapshot(&saved)?, seat.store.snapshot(&packs)?];
            let read = |table, places, wanted| Table::read(format, &snapshots, table, places, wanted);
            Ok((read(TRIPS, trips, columns)?, read(LOGBOOKS, headers, cities)?))
        };
        let (trips, headers) = read().map_err(|error| cut.abstain(seat, &error))?;
        Ok([trips.unpack(cx, &format.trips).await?, headers.unpack(cx, &format.headers).await?])
    }
}

/// The places of a chunk's trips, and of its headers.
fn locate(seat: &Seat, cut: &Cut, packs: &[BatchId]) -> Option<[Vec<Place>; 2]> {
    let (mut first_rows, mut next) = (BTreeMap::new(), 0);
    for pack in packs {
        for source in seat.sources_of(pack.sequence).filter(|sources| !sources.is_empty())? {
            first_rows.insert(source.number, next);
            next += source.rows();
        }
    }
    // For each run of the chunk's batches: its first row among all of those, and the places of that row and of its header.
    let (mut runs, index) = (Vec::new(), seat.index());
    let (mut row, mut indexed_rows, mut indexed_headers) = (0, 0, 0);
    for number in cut.batches.iter() {
        let mut packed_row = first_rows.get(&number).copied();
        for &(_, rows) in index.borrow().get(number)?.runs.iter() {
            if let Some(packed_row) = &mut packed_row {
                runs.push((row, [Place::Packed(*packed_row); 2]));
                *packed_row += rows;
            } else {
                runs.push((row, [indexed_rows, indexed_headers].map(Place::Indexed)));
                (indexed_rows, indexed_headers) = (indexed_rows + rows, indexed_headers + 1);
            }
            row += rows;
        }
    }
    let trip = |row| match runs[runs.partition_point(|run| run.0 <= row) - 1] {
        (first, [Place::Indexed(place), _]) => Place::Indexed(place + row - first),
        (first, [Place::Packed(place), _]) => Place::Packed(place + row - first),
    };
    Some([cut.rows.wanted().map(trip).collect(), cut.headers.wanted().map(|run| runs[run].1[1]).collect()])
}

impl Table {
    fn read(
        format: &PackFormat,
        [saved, packs]: &[Snapshot; 2],
        table: u32,
        places: Vec<Place>,
        wanted: BTreeSet<usize>,
    ) -> Result<Self, Error> {
        let (mut indexed_rows, mut packed_rows) = (Vec::new(), Vec::new());
        for &place in &places {
            match place {
                Place::Indexed(row) => indexed_rows.push(row),
                Place::Packed(row) => {
                    packed_rows.push((row / PackFormat::TRIPS_A_SEAL, row % PackFormat::TRIPS_A_SEAL))
                }
            }
        }
        let sealed_rows = Vec::from_iter(BTreeSet::from_iter(packed_rows.iter().map(|row| row.0)));
        let (sealed, elements) = (columns(packs, TRIPS, &sealed_rows, 0..format.sealed_width())?, format.bits.len());
        let element = |at, &(row, trip): &(usize, usize)| {
            sealed[&(trip * elements + at)][sealed_rows.partition_point(|&it| it < row)]
        };
        let packed = (0..elements).map(|at| packed_rows.iter().map(|row| element(at, row)).collect()).collect();
        Ok(Self { places, indexed: columns(saved, table, &indexed_rows, wanted)?, packed })
    }

    async fn unpack(self, cx: &mut Context, circuit: &Gates) -> Result<Unpacked, Halt> {
        let unpacked = unpack(cx, circuit, self.indexed.keys().copied().collect(), &self.packed).await?;
        let merge = |((at, indexed), unpacked): ((usize, Shares), Shares)| {
            let mut sides = [indexed.iter(), unpacked.iter()];
            let next = |place: &Place| sides[usize::from(matches!(place, Place::Packed(_)))].next().copied();
            (at, self.places.iter().filter_map(next).collect())
        };
        Ok(self.indexed.into_iter().zip(unpacked.into_values()).map(merge).collect())
    }
}

/// Some columns of some rows, no two of which are the same.
fn columns(
    snapshot: &Snapshot,
    table: u32,
    rows: &[usize],
    wanted: impl IntoIterator<Item = usize>,
) -> Result<Unpacked, Error> {
    let rows = Scattered::new(rows.iter().map(|&row| row..row + 1));
    let selection = snapshot.select_all(table, &rows.windows)?;
    let mut columns = selection.columns();
    wanted.into_iter().map(|at| Ok((at, rows.pick(columns.read(at)?.into())))).collect()
}
