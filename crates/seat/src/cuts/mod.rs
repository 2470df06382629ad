//! Cutting a seat's rows into chunks, and reading one. Jobs sum such chunks, and packs and summaries are made of them.

mod archived;
mod figures;
mod logbooks;
mod packs;
mod scattered;
mod term;
mod totals;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Mutex;

use ledgerline_committee::{Halt, Input, PublicKey};
use ledgerline_engine::{ChunkLimit, Gathered, PackLimit, Portion, Run, Unpacked};
use ledgerline_ledger::{Derived, Position, Ranges};
use ledgerline_sharing::{Digest, Fp, Shares};
use ledgerline_store::{BatchId, Error};

pub use self::archived::{ArchivedRuns, cut_archived, cut_with_archive};
use self::archived::{Retired, Spot};
pub use self::figures::{FigureCuts, FigurePart, cut_to_figure};
pub use self::logbooks::Chains;
pub use self::packs::cut_with_packs;
pub use self::scattered::Scattered;
pub use self::term::Term;
pub use self::totals::{Change, Changing};
use crate::lock;
use crate::{LOGBOOKS, Seat, Selection, TRIPS};

/// Where an attempt gets a chunk's stored columns.
pub enum Source {
    /// These sharings of its batches.
    Batches(Vec<BatchId>),
    /// All that it wants of the trips, and of the headers.
    Unpacked([Unpacked; 2]),
}

/// Where a chunk lies. It may begin and end anywhere, even inside a run, or be some drivers' runs from all over.
pub struct Cut {
    /// The batches that it spans.
    pub batches: Ranges,
    /// Its rows, and its runs' headers, counted from the start of its first batch. Retired ones are not among them.
    pub rows: Scattered,
    pub(crate) headers: Scattered,
    /// Its runs, or its parts of them.
    pub runs: Vec<Run>,
    /// Whether it has whole drivers, or a piece of a long one.
    pub portion: Portion,
    /// How it counts towards the total.
    pub term: Term,
    /// How many rows the earlier chunks have.
    pub first: usize,
    /// What unpacking takes besides, in bytes, if it may have to be unpacked.
    pub unpacking: Option<usize>,
    /// Where its retired runs are, if it has any.
    pub archived: Option<ArchivedRuns>,
    /// The name of the sharings that the store was last found to have of its batches.
    found: Mutex<Option<Digest>>,
}

/// Gives one stored column of a chunk's trips, or of its headers.
pub type Reader<'a> = &'a mut dyn FnMut(usize) -> Result<Shares, Error>;

impl Cut {
    /// One that reads only derived batches.
    pub fn without_rows(batches: Ranges) -> Self {
        let (runs, portion, term, first, unpacking, found) = Default::default();
        Self {
            batches,
            rows: Scattered::new([]),
            headers: Scattered::new([]),
            runs,
            portion,
            term,
            first,
            unpacking,
            archived: None,
            found,
        }
    }

    /// The same, counted in another way.
    pub fn being(self, term: Term) -> Self {
        Self { term, ..self }
    }

    /// The same, after so many more rows.
    pub fn after(self, rows: usize) -> Self {
        Self { first: self.first + rows, ..self }
    }

    /// The same as one that may have to be unpacked, and comes after so many rows that do not.
    pub(crate) fn packed_after(self, rows: usize, limit: PackLimit) -> Self {
        Self { unpacking: Some(limit.memory(&self.runs)), ..self.after(rows) }
    }

    /// The sharings that the store has of the chunk's batches, or of their packs, if it has one of each.
    ///
    /// A live chunk has thousands of batches, and this is asked several times a round. So the store's directories are read again
    /// only if the log has named other sharings since.
    pub fn held(&self, seat: &Seat) -> Option<(Input, Vec<BatchId>)> {
        let named = |ids: Vec<BatchId>| {
            let name = Digest::of("sharings of a chunk", &())
                .keyed(Vec::from_iter(ids.iter().map(|id| id.name.0)).as_flattened());
            (Input { slot: 0, name }, ids)
        };
        let (index, found) = (seat.index(), *lock(&self.found));
        let stored = seat.retired().stored_for(&self.batches);
        // The key table stands for archived batches, and has none of their rows.
        let decrypts = self.archived.as_ref().is_some_and(|it| it.decrypts);
        (decrypts || self.batches.below(index.borrow().start()).is_empty()).then_some(())?;
        let current = {
            let index = index.borrow();
            stored.iter().map(|number| Some(index.get(number)?.id())).collect::<Option<_>>()
        };
        if let Some(current) = current.map(named).filter(|(input, _)| Some(input.name) == found) {
            return Some(current);
        }
        // A job checks no seals, so it takes no sharing that the log has not named.
        let mut ids = seat.sharings(&stored).ok()?;
        ids.retain(|id| index.borrow().knows(id));
        let held = ids.iter().map(|id| id.sequence).eq(stored.iter()).then(|| named(ids))?;
        *lock(&self.found) = Some(held.0.name);
        Some(held)
    }

    /// A member that cannot read its store abstains, and has it scrubbed.
    pub fn abstain(&self, seat: &Seat, error: &Error) -> Halt {
        tracing::warn!(%error, "cannot read a chunk");
        lock(&self.found).take();
        seat.doubt();
        Halt::Abstained
    }

    /// Has `load` read its trips and its headers. This blocks.
    pub fn read<T>(
        &self,
        seat: &Seat,
        source: &Source,
        load: impl FnOnce(Reader, Reader) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.locate(seat, source)?.read(load)
    }

    /// Finds its trips and headers, to be read more than once.
    pub fn locate<'a>(&'a self, seat: &Seat, source: &'a Source) -> Result<Located<'a>, Error> {
        let snapshot = match source {
            Source::Batches(ids) if let Term::Figures { .. } = self.term => {
                let (saved, figures) = ids.split_at(ids.partition_point(|id| id.sequence < Derived::SERIES));
                let figures = seat.store.snapshot(figures)?.select_all(TRIPS, &self.rows.windows)?;
                let headers = seat.store.snapshot(saved)?.select_all(LOGBOOKS, &self.headers.windows)?;
                return Ok(Located::Stored(self, [figures, headers]));
            }
            Source::Batches(ids) => seat.store.snapshot(ids)?,
            Source::Unpacked(tables) => return Ok(Located::Unpacked(tables)),
        };
        let trips = snapshot.select_all(TRIPS, &self.rows.windows)?;
        Ok(Located::Stored(self, [trips, snapshot.select_all(LOGBOOKS, &self.headers.windows)?]))
    }
}

/// A chunk's trips and headers. It gives the same shares each time, whatever the store merges or replaces meanwhile.
pub enum Located<'a> {
    /// In the store.
    Stored(&'a Cut, [ledgerline_store::Selection; 2]),
    /// In memory.
    Unpacked(&'a [Unpacked; 2]),
}

impl Source {
    /// Columns that were worked out, and laid end to end: some of so many rows, and then some of so many headers.
    pub fn of_columns(mut all: &[Fp], wanted: [BTreeSet<usize>; 2], lengths: [usize; 2]) -> Self {
        Self::Unpacked([0, 1].map(|table| {
            wanted[table].iter().filter_map(|&at| Some((at, all.split_off(..lengths[table])?.into()))).collect()
        }))
    }
}

impl Located<'_> {
    /// Has `load` read them. This blocks.
    pub fn read<T>(&self, load: impl FnOnce(Reader, Reader) -> Result<T, Error>) -> Result<T, Error> {
        let get = |columns: &Unpacked, table, at| columns.get(&at).cloned().ok_or(Error::OutOfRange(table));
        let (Cut { rows, headers, term, .. }, mut trips, mut logbooks) = match self {
            Self::Stored(cut, [trips, logbooks]) => (cut, trips.columns(), logbooks.columns()),
            Self::Unpacked([trips, headers]) => {
                return load(&mut |at| get(trips, TRIPS, at), &mut |at| get(headers, LOGBOOKS, at));
            }
        };
        load(&mut |at| Ok(rows.pick(trips.read(term.first_column() + at)?.into())), &mut |at| {
            Ok(headers.pick(logbooks.read(at)?.into()))
        })
    }
}

/// Cuts the runs that a version counts into chunks within `limit`.
pub fn cut(version: &Selection, is_old: impl Fn(Position, &PublicKey) -> bool, limit: ChunkLimit) -> Vec<Cut> {
    cut_after(&[], version, is_old, limit).into_iter().map(|(cut, _)| cut).collect()
}

/// The same after some retired runs. Each chunk comes with where its runs are among those.
fn cut_after(
    retired: &[Retired],
    Selection { batches: version, excluded, .. }: &Selection,
    is_old: impl Fn(Position, &PublicKey) -> bool,
    limit: ChunkLimit,
) -> Vec<(Cut, Vec<Option<Spot>>)> {
    let run = |rows, driver: &PublicKey, saved: Position| Run {
        rows,
        driver: Digest(driver.0),
        is_old: is_old(saved, driver),
        saved: saved.0,
    };
    let mut runs = Vec::from_iter(retired.iter().map(|it| run(it.spot.rows.len(), &it.driver, it.saved)));
    // For each other run its batch, its first row and its header, and for each batch its first row and its first header.
    let (mut places, mut starts, mut rows, mut headers) = (Vec::new(), Vec::new(), 0, 0);
    for (batch, saved) in version.iter().enumerate() {
        starts.push((rows, headers));
        for &(driver, length) in saved.runs.iter() {
            if !excluded.contains(&(saved.number, driver)) {
                runs.push(run(length, &driver, saved.position));
                places.push((batch, rows, headers));
            }
            (rows, headers) = (rows + length, headers + 1);
        }
    }
    let mut earlier = 0;
    let cut = |(portion, own): Gathered| {
        let length: usize = own.iter().map(|(_, part)| part.len()).sum();
        earlier += length;
        let stretch = |start: usize, length| -> Range<usize> { start..start + length };
        let spot = |(run, part): &(usize, Range<usize>)| {
            let spot = &retired.get(*run)?.spot;
            Some(Spot { rows: stretch(spot.rows.start + part.start, part.len()), ..*spot })
        };
        let stored = own.iter().filter_map(|(run, part)| Some((places[run.checked_sub(retired.len())?], part)));
        let batches = stored.clone().map(|(place, _)| place.0);
        let batches = batches.clone().min().unwrap_or(0)..batches.max().map_or(0, |last| last + 1);
        let (row, header): (usize, usize) = starts.get(batches.start).copied().unwrap_or_default();
        let cut = Cut {
            batches: version[batches].iter().map(|saved| saved.number).collect(),
            rows: Scattered::new(stored.clone().map(|(place, part)| stretch(place.1 + part.start - row, part.len()))),
            headers: Scattered::new(stored.map(|(place, _)| stretch(place.2 - header, 1))),
            runs: own.iter().map(|(run, part)| Run { rows: part.len(), ..runs[*run] }).collect(),
            portion,
            first: earlier - length,
            ..Cut::without_rows(Ranges::default())
        };
        (cut, own.iter().map(spot).collect())
    };
    limit.cut(&runs).into_iter().map(cut).collect()
}

/// Commits to the batches, the runs and the term of each chunk.
pub fn name_of_cuts(cuts: &[Cut]) -> Digest {
    let runs = |cut: &Cut| Vec::from_iter(cut.runs.iter().map(|run| (run.driver, run.rows)));
    let retired = |cut: &Cut| cut.archived.as_ref().map(|_| Vec::from_iter(cut.runs.iter().map(|run| run.saved)));
    Digest::of("cut", &Vec::from_iter(cuts.iter().map(|cut| (&cut.batches, runs(cut), retired(cut), cut.term.name()))))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Saved;

    #[test]
    fn chunks_cover_every_row_once_under_its_own_header_and_keep_to_the_limit() {
        let lengths: [&[usize]; 4] = [&[3, 40], &[1], &[2, 2, 2, 2, 2, 2, 2], &[17, 5]];
        let batch = |(number, runs): (usize, &&[usize])| Saved {
            number: number as u64,
            position: Position(0),
            sharing: Digest::default(),
            signers: Default::default(),
            runs: runs.iter().map(|&rows| (PublicKey([0; 32]), rows)).collect(),
        };
        let version = Selection { batches: lengths.iter().enumerate().map(batch).collect(), ..Selection::default() };
        // Each row, as the number of its run in the whole version.
        let flat = lengths.concat();
        let owners: Vec<_> = flat.iter().enumerate().flat_map(|(run, &rows)| vec![run; rows]).collect();
        for (rows, runs) in [(1, 1), (7, 3), (16, 100), (1000, 2), (1000, 100)] {
            let mut covered = Vec::new();
            for cut in cut(
                &version,
                |_, _| false,
                ChunkLimit {
                    rows,
                    runs,
                    drivers: None,
                    short_runs: runs,
                    short_drivers: runs,
                    sparse_rows: [0; 2],
                    cities: 1,
                    closes_in_parts: false,
                    stretch: 1,
                },
            ) {
                let [Range { start, end }] = *cut.batches.as_slice() else { panic!("no batch is lost") };
                let before = lengths[..start as usize].concat();
                assert_eq!(before.iter().sum::<usize>() + cut.rows.windows[0].start, covered.len());
                assert_eq!(cut.first, covered.len());
                let first_run = before.len() + cut.headers.windows[0].start;
                assert!(first_run + cut.runs.len() <= lengths[..end as usize].concat().len());
                assert!(cut.runs.len() <= runs && cut.runs.iter().map(|run| run.rows).sum::<usize>() <= rows);
                covered.extend(cut.runs.iter().enumerate().flat_map(|(at, run)| vec![first_run + at; run.rows]));
            }
            assert_eq!(covered, owners);
        }
    }
}
