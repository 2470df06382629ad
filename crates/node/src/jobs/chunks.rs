//! Cutting a partition's version into chunks, and summing one.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use ledgerline_committee::{
    Context, Fallback, Halt, Input, Place, Program, PublicKey, one_of_each, one_of_each_and_extra,
};
use ledgerline_engine::{Chunk, ChunkLimit, Gathered, PackLimit, Portion, Round, Run, Summed, Unpacked, Wanted};
use ledgerline_ledger::{Position, Ranges, Snapshot};
use ledgerline_sharing::{Digest, Shares};
use ledgerline_store::{BatchId, Error};

use super::crews::Crews;
use super::derived::DerivedBatches;
use super::disk_mask_pool::Allotment;
use super::excuses::Excuses;
use super::packs::Source;
use super::pieces::Pieces;
use super::scattered::Scattered;
use super::slices::Slices;
use super::slot::Slot;
use super::spill_store::{SpillStore, Stowed};
use super::summary::Term;
use crate::lock;
use crate::seat::{LOGBOOKS, Seat, Selection, TRIPS, Tenure};

/// Where a chunk lies. It may begin and end anywhere, even inside a run, or be some drivers' runs from all over.
pub(crate) struct Cut {
    pub batches: Ranges,
    /// Its rows, and its runs' headers, counted from the start of its first batch.
    pub(super) rows: Scattered,
    pub(super) headers: Scattered,
    pub runs: Vec<Run>,
    pub portion: Portion,
    pub term: Term,
    /// How many rows the earlier chunks have.
    first: usize,
    /// What unpacking takes besides, in bytes, if it may have to be unpacked.
    pub unpacking: Option<usize>,
    /// The name of the sharings that the store was last found to have of its batches.
    found: Mutex<Option<Digest>>,
}

/// Gives one stored column of a chunk's trips, or of its headers.
type Reader<'a> = &'a mut dyn FnMut(usize) -> Result<Shares, Error>;

impl Cut {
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
            found,
        }
    }

    pub fn being(self, term: Term) -> Self {
        Self { term, ..self }
    }

    /// The same as one that may have to be unpacked, and comes after so many rows that do not.
    pub(super) fn packed_after(self, rows: usize, limit: PackLimit) -> Self {
        Self { first: self.first + rows, unpacking: Some(limit.memory(&self.runs)), ..self }
    }

    /// A member that cannot read its store abstains, and has it scrubbed.
    pub(super) fn abstain(&self, seat: &Seat, error: &Error) -> Halt {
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

    fn locate<'a>(&'a self, seat: &Seat, source: &'a Source) -> Result<Located<'a>, Error> {
        let snapshot = match source {
            Source::Batches(ids) => seat.store.snapshot(ids)?,
            Source::Unpacked(tables) => return Ok(Located::Unpacked(tables)),
        };
        let trips = snapshot.select_all(TRIPS, &self.rows.windows)?;
        Ok(Located::Stored(self, [trips, snapshot.select_all(LOGBOOKS, &self.headers.windows)?]))
    }
}

/// A chunk's trips and headers. It gives the same shares each time, whatever the store merges or replaces meanwhile.
enum Located<'a> {
    Stored(&'a Cut, [ledgerline_store::Selection; 2]),
    Unpacked(&'a [Unpacked; 2]),
}

impl Located<'_> {
    fn read<T>(&self, load: impl FnOnce(Reader, Reader) -> Result<T, Error>) -> Result<T, Error> {
        let get = |columns: &Unpacked, table, at| columns.get(&at).cloned().ok_or(Error::OutOfRange(table));
        let (Cut { rows, headers, .. }, mut trips, mut logbooks) = match self {
            Self::Stored(cut, [trips, logbooks]) => (cut, trips.columns(), logbooks.columns()),
            Self::Unpacked([trips, headers]) => {
                return load(&mut |at| get(trips, TRIPS, at), &mut |at| get(headers, LOGBOOKS, at));
            }
        };
        load(&mut |at| Ok(rows.pick(trips.read(at)?.into())), &mut |at| Ok(headers.pick(logbooks.read(at)?.into())))
    }
}

/// Cuts the runs that a version counts into chunks within `limit`.
pub(crate) fn cut(
    Selection { batches: version, excluded, .. }: &Selection,
    is_old: impl Fn(Position, &PublicKey) -> bool,
    limit: ChunkLimit,
) -> Vec<Cut> {
    // For each run its batch, its first row and its header, and for each batch its first row and its first header.
    let (mut runs, mut places, mut starts, mut rows, mut headers) = (Vec::new(), Vec::new(), Vec::new(), 0, 0);
    for (batch, saved) in version.iter().enumerate() {
        starts.push((rows, headers));
        for &(driver, length) in saved.runs.iter() {
            if !excluded.contains(&(saved.number, driver)) {
                runs.push(Run {
                    rows: length,
                    driver: Digest(driver.0),
                    is_old: is_old(saved.position, &driver),
                    saved: saved.position.0,
                });
                places.push((batch, rows, headers));
            }
            (rows, headers) = (rows + length, headers + 1);
        }
    }
    let mut earlier = 0;
    let cut = |(portion, own): Gathered| {
        let length: usize = own.iter().map(|(_, part)| part.len()).sum();
        earlier += length;
        let (first, last) = (places[own[0].0].0, own.iter().map(|(run, _)| places[*run].0).max().unwrap_or(0));
        let (row, header): (usize, usize) = starts[first];
        let stretch = |start: usize, length| -> Range<usize> { start..start + length };
        Cut {
            batches: version[first..=last].iter().map(|saved| saved.number).collect(),
            rows: Scattered::new(own.iter().map(|(run, part)| stretch(places[*run].1 + part.start - row, part.len()))),
            headers: Scattered::new(own.iter().map(|(run, _)| stretch(places[*run].2 - header, 1))),
            runs: own.iter().map(|(run, part)| Run { rows: part.len(), ..runs[*run] }).collect(),
            portion,
            term: Term::Added,
            first: earlier - length,
            unpacking: None,
            found: Mutex::default(),
        }
    };
    limit.cut(&runs).into_iter().map(cut).collect()
}

/// Commits to the batches, the runs and the term of each chunk.
pub(crate) fn name(cuts: &[Cut]) -> Digest {
    let runs = |cut: &Cut| Vec::from_iter(cut.runs.iter().map(|run| (run.driver, run.rows)));
    Digest::of("cut", &Vec::from_iter(cuts.iter().map(|cut| (&cut.batches, runs(cut), cut.term.name()))))
}

/// For each chunk, the first of its long driver's pieces, or else itself.
pub(super) fn firsts(portions: impl Iterator<Item = Portion>) -> Arc<[usize]> {
    let mut firsts = Vec::new();
    for (at, portion) in portions.enumerate() {
        let pieces = portion.pieces(at);
        firsts.push(pieces.start);
        firsts[pieces.clone()].fill(pieces.start);
    }
    firsts.into()
}

/// The task of summing one chunk. Its first input is the sharings of the chunk's batches, named together, and then come any
/// pieces that it closes. Last is what the round before made of the chunk, and mask batches of masks, unless somebody lacks them.
#[derive(Clone)]
pub(super) struct SumChunk {
    pub seat: Arc<Seat>,
    pub round: Arc<Round>,
    pub cut: Arc<Cut>,
    pub pieces: Pieces,
    pub slices: Slices,
    pub before: Arc<Slot<Stowed<Summed>>>,
    /// Whether attempts have failed on inputs that some lacked. Liars may be claiming what the round before left with too few honest members.
    pub is_doubted: Arc<AtomicBool>,
    pub masks: Allotment,
    pub excuses: Arc<Excuses>,
    pub crews: Arc<Crews>,
    pub spill_store: Arc<SpillStore>,
    pub memory: usize,
    /// The same, if it lacks what the round before left.
    pub memory_afresh: usize,
    /// By its job's position in the log, and then by its index.
    pub rank: u64,
}

impl SumChunk {
    /// Waits until the log says that the committee has been given the chunk's batches. A round that went on without them would
    /// be found lacking again and again, and each time have all the rest summed anew.
    pub async fn handed_over(&self) {
        let (Tenure { partition, number }, batches) = (self.seat.tenure, &self.cut.batches);
        let has_them = |current: &Arc<Snapshot>| {
            let custody = current.state.partition(partition).ok()?.custody(number)?;
            (!custody.unshared().meets(batches)).then(|| current.clone())
        };
        self.seat.reach(&*self.seat.node.replica().until(has_them).await).await;
    }

    pub fn has_rows(&self) -> bool {
        self.held().is_some()
    }

    pub fn is_crew_only(&self) -> bool {
        self.fallback().is_some_and(|fallback| !fallback.is_taken())
    }

    /// What an attempt is expected to hold, but for unpacking. One member that lacks the round before has all the others begin afresh
    /// too, and they go no faster than it admits their attempts.
    pub fn memory_to_sum(&self) -> usize {
        let has_before = if self.is_crew_only() { !self.before.is_empty() } else { self.kept().next().is_some() };
        let resumes = (has_before || self.before.is_excused()) && !self.is_doubted.load(Relaxed);
        if resumes { self.memory } else { self.memory_afresh }
    }

    /// How many inputs it cannot do without.
    fn needed(&self) -> usize {
        1 + self.pieces.range.len()
    }

    /// What it can offer of the round before.
    fn kept(&self) -> impl Iterator<Item = Input> {
        self.before.offers(self.needed()).into_iter().filter(|result| self.crews.has_kept(result))
    }

    /// Chooses inputs, and with them what the round before left if `enough` hold that.
    fn choose_resuming_with(&self, enough: usize, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        // Of a piece that was summed again, the result that most hold is taken, so that whoever asked for it can join.
        let widest = if self.pieces.range.is_empty() { quorum } else { offers.len() };
        let without_before = || (quorum..=widest).rev().find_map(|it| one_of_each_and_extra(self.needed(), offers, it));
        let mut inputs = one_of_each(self.needed() + 1, offers, enough).or_else(without_before)?;
        inputs.retain(|input| input.slot <= self.needed());
        let resumes = inputs.len() > self.needed();
        if resumes && self.round.derived_circuit(true).is_none() {
            return Some(inputs);
        }
        [self.derived(), DerivedBatches::default()].iter().find_map(|derived| {
            let inputs = inputs.iter().copied().chain(derived.offer()).collect();
            self.slices.choose(inputs, &self.lacking(derived, resumes), offers, quorum)
        })
    }

    /// The rows of a sliced chunk that need derived columns, and have none in some batches.
    fn lacking(&self, derived: &DerivedBatches, resumes: bool) -> Vec<usize> {
        if self.slices.is_empty() || self.round.derived_circuit(resumes).is_none() {
            return Vec::new();
        }
        derived.locate(&self.seat, &self.cut.batches, &self.cut.rows).lacking()
    }

    /// Those that are expected to. This blocks.
    pub fn rows_to_derive(&self) -> Vec<usize> {
        let logged = DerivedBatches::logged(&self.seat, &self.cut.batches, self.round.derived_sets());
        self.lacking(&logged, !self.before.is_empty() || self.before.is_excused())
    }

    /// The sharings that the store has of the chunk's batches, or of their packs, if it has one of each.
    ///
    /// A live chunk has thousands of batches, and this is asked several times a round. So the store's directories are read again
    /// only if the log has named other sharings since.
    pub fn held(&self) -> Option<(Input, Vec<BatchId>)> {
        let named = |ids: Vec<BatchId>| {
            let name = Digest::of("sharings of a chunk", &())
                .keyed(Vec::from_iter(ids.iter().map(|id| id.name.0)).as_flattened());
            (Input { slot: 0, name }, ids)
        };
        let (index, found) = (self.seat.index(), *lock(&self.cut.found));
        let stored = self.seat.retired().stored_for(&self.cut.batches);
        let current = {
            let index = index.borrow();
            stored.iter().map(|number| Some(index.get(number)?.id())).collect::<Option<_>>()
        };
        if let Some(current) = current.map(named).filter(|(input, _)| Some(input.name) == found) {
            return Some(current);
        }
        // A job checks no seals, so it takes no sharing that the log has not named.
        let mut ids = self.seat.sharings(&stored).ok()?;
        ids.retain(|id| index.borrow().knows(id));
        let held = ids.iter().map(|id| id.sequence).eq(stored.iter()).then(|| named(ids))?;
        *lock(&self.cut.found) = Some(held.0.name);
        Some(held)
    }

    fn derived(&self) -> DerivedBatches {
        DerivedBatches::held(&self.seat, &self.cut.batches, self.round.derived_sets())
    }

    async fn sum(
        &self,
        cx: &mut Context,
        (source, derived): (&Source, &DerivedBatches),
        before: Option<Arc<Summed>>,
        completed: impl FnOnce(Chunk) -> Chunk,
    ) -> Result<Summed, Halt> {
        let Cut { batches, rows, runs, first, .. } = &*self.cut;
        let located = self.cut.locate(&self.seat, source).map_err(|error| self.abstain(&error))?;
        let derived = derived.locate(&self.seat, batches, rows);
        let trip = |stored: Reader, at| derived.read(at).unwrap_or_else(|| stored(at));
        let chunk = located.read(|stored, city| {
            self.round.chunk((*first, runs.clone()), before.as_deref(), derived.lacking(), |at| trip(stored, at), city)
        });
        drop(before);
        let chunk = completed(chunk.map_err(|error| self.abstain(&error))?);
        let reader = |wanted: &Wanted| {
            located.read(|stored, city| wanted.read(|at| trip(stored, at), city)).map_err(|error| self.abstain(&error))
        };
        self.round.sum_chunk(cx, &chunk, &reader).await
    }

    pub fn abstain(&self, error: &Error) -> Halt {
        self.cut.abstain(&self.seat, error)
    }

    fn stow(&self, mut summed: Summed) -> Stowed<Summed> {
        summed.sums = self.cut.term.of(summed.sums);
        self.spill_store.stow(summed)
    }
}

impl Program for SumChunk {
    type Output = Stowed<Summed>;

    fn holdings(&self) -> Vec<Input> {
        let pieces = self.pieces.offers().into_iter().chain(self.masks.offers()).chain(self.derived().offer());
        self.held()
            .map(|held| held.0)
            .into_iter()
            .chain(pieces)
            .chain(self.slices.offers())
            .chain(self.kept())
            .collect()
    }

    fn choose(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        // A coordinator that lacks what the round before made, and was not excused from it, must not leave itself out.
        let may_spare = (!self.before.is_empty() || self.before.is_excused()) && !self.is_doubted.load(Relaxed);
        let enough = if may_spare { self.excuses.enough(offers.len(), quorum) } else { offers.len() };
        let inputs = self.choose_resuming_with(enough, offers, quorum)?;
        Some(self.masks.choose(inputs, offers))
    }

    /// A piece's subtotals are for everybody. A lookup has no product to spare.
    fn fallback(&self) -> Option<&Fallback> {
        let is_plain = self.cut.portion == Portion::Whole && matches!(self.cut.term, Term::Added | Term::Tested(_));
        Some(&self.crews.fallback).filter(|_| is_plain && self.cut.unpacking.is_none() && self.round.suits_crew_only())
    }

    /// The crew of the round before goes on from what it has kept, if the coordinator was one of it.
    fn choose_for_crew(&self, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        let enough = if self.kept().next().is_some() { quorum } else { offers.len() };
        let inputs = self.choose_resuming_with(enough, offers, quorum)?;
        Some(self.masks.choose_for_crew(inputs, offers, quorum))
    }

    fn excuses(&self, left_out: Place) -> bool {
        !matches!(self.cut.portion, Portion::Piece { .. }) && self.excuses.grant(left_out)
    }

    fn is_chunk(&self) -> bool {
        true
    }

    fn memory(&self) -> usize {
        self.memory_to_sum() + self.cut.unpacking.unwrap_or(0)
    }

    fn rank(&self) -> u64 {
        self.rank
    }

    /// It is the same in every round, so that a chunk keeps its crew.
    fn rotation(&self) -> Option<usize> {
        Some(self.rank as usize)
    }

    async fn run(&self, cx: &mut Context) -> Result<Self::Output, Halt> {
        if cx.is_idle() {
            self.masks.discard(cx.inputs());
            return Ok(self.stow(self.crews.follow(cx, &self.round, &self.cut.runs).await?));
        }
        let (batches, ids) = self.held().ok_or(Halt::Abstained)?;
        let mut inputs = cx.inputs().to_vec();
        cx.allow_masks();
        cx.bring(self.masks.take(&mut inputs).ok_or(Halt::Abstained)?);
        let derived = self.derived().chosen(&mut inputs).ok_or(Halt::Abstained)?;
        let resumes = inputs.iter().any(|input| input.slot == self.needed());
        let slices = self.slices.chosen(&mut inputs, &self.lacking(&derived, resumes)).ok_or(Halt::Abstained)?;
        if inputs.first() != Some(&batches) {
            return Err(Halt::Abstained);
        }
        if let Term::LookedUp(lookup) = &self.cut.term {
            let sums = lookup.sums(ids.iter().map(|&id| self.seat.page(id))).map_err(|error| self.abstain(&error))?;
            return Ok(self.stow(Summed::from_vectors(0, vec![sums])));
        }
        let (pieces, len) = (inputs.get(1..self.needed()), self.round.subtotals(self.cut.runs.len()));
        let subtotals = pieces.and_then(|inputs| self.pieces.chosen(inputs, len)).ok_or(Halt::Abstained)?;
        let before = match &inputs[self.needed()..] {
            [] => None,
            [before] if self.crews.has_kept(before) => {
                Some(self.before.fetch(self.needed(), before).ok_or(Halt::Abstained)?)
            }
            _ => return Err(Halt::Abstained),
        };
        let members = cx.members().len();
        tracing::debug!(batches = ?self.cut.batches, members, resumes, "summing a chunk");
        let source = Source::open(cx, (&self.seat, &self.cut), &ids, || self.round.reads(resumes)).await?;
        let completed = |chunk: Chunk| chunk.being(self.cut.portion, subtotals).given(&self.round, slices);
        let mut summed = self.sum(cx, (&source, &derived), before, completed).await?;
        if let Term::Subtracted = self.cut.term {
            summed.sums = self.round.without_stripes(cx, summed.sums).await?;
        }
        Ok(self.stow(self.round.share(cx, summed).await?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::seat::Saved;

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
        let version = Selection {
            batches: lengths.iter().enumerate().map(batch).collect(),
            excluded: [].into(),
            bereft: [].into(),
        };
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
