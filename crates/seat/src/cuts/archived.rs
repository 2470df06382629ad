//! Chunks that have retired rows.
//!
//! Such a chunk either decrypts its own rows, or is given the fields of the pieces that they lie in, which other tasks have made.
//! If its job sums by driver, it has the same drivers' runs in the window too.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;

use ledgerline_committee::{Context, Halt, PublicKey};
use ledgerline_engine::{ChunkLimit, PackLimit, Unpacked, unpack};
use ledgerline_ledger::archive::sample_hash;
use ledgerline_ledger::{Position, Ranges};
use ledgerline_sharing::Shares;
use ledgerline_store::BatchId;

use super::packs::divide_by;
use super::{Cut, Scattered, Source, cut_after, cut_with_packs};
use crate::archived::{Archived, Chosen};
use crate::{Seat, Selection};

/// Where a chunk's retired runs are.
pub struct ArchivedRuns {
    /// What they were fetched with.
    pub from: Arc<Archived>,
    /// For each of the chunk's runs, unless it is in the window.
    pub(super) spots: Vec<Option<Spot>>,
    /// Whether its own attempt decrypts them. Their batches are then the chunk's, and so it reads the key table.
    pub(super) decrypts: bool,
    /// All the chunk's rows, as if they were stored together.
    pub all: Scattered,
}

/// One run, or a part of it.
#[derive(Clone)]
pub(super) struct Spot {
    pub batch: u64,
    pub run: usize,
    pub rows: Range<usize>,
}

/// A run that comes before those of the window.
pub(super) struct Retired {
    pub driver: PublicKey,
    pub saved: Position,
    pub spot: Spot,
}

impl ArchivedRuns {
    fn new(chosen: &Chosen, (cut, spots): (&Cut, Vec<Option<Spot>>), decrypts: bool) -> Self {
        let all = Scattered::new(std::iter::once(0..cut.runs.iter().map(|run| run.rows).sum()));
        Self { from: chosen.from.clone(), spots, decrypts, all }
    }

    /// The stretches of the [rows](crate::archived::Piece::rows) that it has, in its own order, and those of the runs.
    pub fn stretches(&self) -> [Vec<Range<usize>>; 2] {
        let spots = || self.spots.iter().flatten();
        [spots().map(|spot| spot.rows.clone()).collect(), spots().map(|spot| spot.run..spot.run + 1).collect()]
    }
}

impl Chosen {
    /// A job that sums by driver needs each one's together, and in order.
    fn runs(&self, by_driver: bool) -> Vec<Retired> {
        let mut uploads = Vec::from_iter(self.uploads.iter().map(|&at| &self.from.uploads[at]));
        if by_driver {
            uploads.sort_by_cached_key(|upload| (sample_hash(&upload.driver), upload.driver, upload.saved));
        }
        let runs =
            uploads.into_iter().flat_map(|upload| upload.rows_of_runs().zip(upload.run..).map(move |it| (upload, it)));
        let retired = |(upload, (rows, run)): (&crate::archived::Found, _)| Retired {
            driver: upload.driver,
            saved: upload.saved,
            spot: Spot { batch: upload.batch, run, rows },
        };
        runs.map(retired).collect()
    }
}

/// Cuts some retired uploads into chunks within `limit`, each of which decrypts and unpacks its own rows when it is [opened](Source::open).
pub fn cut_archived(
    seat: &Seat,
    chosen: &Chosen,
    is_old: impl Fn(Position, &PublicKey) -> bool,
    limit: ChunkLimit,
) -> Vec<Cut> {
    let (limits, runs) = (PackLimit::new(seat.format.pack()).after_decrypting(), chosen.runs(limit.drivers.is_some()));
    let with_batches = |(cut, spots): (Cut, Vec<Option<Spot>>)| Cut {
        batches: Ranges::from_iter(BTreeSet::from_iter(spots.iter().flatten().map(|spot| spot.batch))),
        archived: Some(ArchivedRuns::new(chosen, (&cut, spots), true)),
        ..cut.packed_after(0, limits)
    };
    cut_after(&runs, &Selection::default(), is_old, limits.narrow(limit)).into_iter().map(with_batches).collect()
}

/// Cuts some runs of the window and some retired uploads. The chunks that have any of the latter come last, keep within `narrow`,
/// and must be [given](Source::beside) their columns.
pub fn cut_with_archive(
    (packs @ (seat, packed), window): ((&Seat, &Ranges), &Selection),
    chosen: &Chosen,
    is_old: impl Fn(Position, &PublicKey) -> bool,
    [limit, narrow]: [ChunkLimit; 2],
) -> Vec<Cut> {
    let runs = chosen.runs(limit.drivers.is_some());
    let drivers = HashSet::<_>::from_iter(runs.iter().map(|run| run.driver).filter(|_| limit.drivers.is_some()));
    let [apart, together] = divide_by(window, |_, driver| drivers.contains(driver));
    let (mut cuts, limits) = (cut_with_packs(packs, &apart, &is_old, limit), PackLimit::new(seat.format.pack()));
    let has_packs = together.batches.iter().any(|saved| packed.contains(saved.number));
    let earlier = apart.rows();
    let with_spots = |(cut, spots): (Cut, _)| Cut {
        unpacking: Some(if has_packs { limits.memory(&cut.runs) } else { 0 }),
        archived: Some(ArchivedRuns::new(chosen, (&cut, spots), false)),
        ..cut.after(earlier)
    };
    let narrow = if has_packs { limits.narrow(narrow) } else { narrow };
    cuts.extend(cut_after(&runs, &together, is_old, narrow).into_iter().map(with_spots));
    cuts
}

impl Source {
    /// Decrypts and unpacks a chunk that has only retired rows. `ids` is the key table alone.
    pub(super) async fn decrypt(
        cx: &mut Context,
        (seat, archived): (&Seat, &ArchivedRuns),
        ids: &[BatchId],
        [columns, cities]: [BTreeSet<usize>; 2],
    ) -> Result<Self, Halt> {
        let (&[table], [rows, _]) = (ids, archived.stretches()) else { return Err(Halt::Abstained) };
        // A closing chunk has its runs' headers alone, and each row has its run's.
        let read = Vec::from_iter(rows.iter().map(|rows| rows.start..rows.end.max(rows.start + 1)));
        let (packed, format) = (archived.from.restore(cx, (seat, table), &read).await?, seat.format.pack());
        let starts = Vec::from_iter(read.iter().scan(0, |next, it| Some(std::mem::replace(next, *next + it.len()))));
        let firsts = Vec::from_iter(packed.iter().map(|column| starts.iter().map(|&row| column[row]).collect()));
        let trips = if rows.iter().all(Range::is_empty) { vec![Shares::default(); packed.len()] } else { packed };
        let trips = unpack(cx, &format.trips, columns, &trips).await?;
        Ok(Self::Unpacked([trips, unpack(cx, &format.headers, cities, &firsts).await?]))
    }

    /// Puts some columns of a chunk's retired rows, and of their headers, together with those of its rows in the window.
    pub async fn beside(
        cx: &mut Context,
        (seat, cut): (&Seat, &Cut),
        ids: &[BatchId],
        retired: [Unpacked; 2],
    ) -> Result<Self, Halt> {
        let spots = &cut.archived.as_ref().ok_or(Halt::Abstained)?.spots;
        if spots.iter().all(Option::is_some) {
            return Ok(Self::Unpacked(retired));
        }
        let wanted = retired.each_ref().map(|columns| columns.keys().copied().collect());
        let ([trips, headers], [old_trips, old_headers]) = (Self::unpack(cx, (seat, cut), ids, wanted).await?, retired);
        let merge = |window: Unpacked, retired: Unpacked, len: &dyn Fn(usize) -> usize| {
            let merge = |((at, window), retired): ((usize, Shares), Shares)| {
                let mut sides = [&window[..], &retired[..]];
                let next =
                    |(run, spot): (usize, &Option<Spot>)| sides[usize::from(spot.is_some())].split_off(..len(run));
                (at, Shares::concat(spots.iter().enumerate().filter_map(next)))
            };
            window.into_iter().zip(retired.into_values()).map(merge).collect()
        };
        Ok(Self::Unpacked([merge(trips, old_trips, &|run| cut.runs[run].rows), merge(headers, old_headers, &|_| 1)]))
    }
}
