//! Merging small segments, and winning back the space of forgotten sharings.
//!
//! Segments of like size are merged eight or more at a time, so a row is rewritten only a few times, and at most 21
//! segments are short of full. The result takes its generation before its inputs are read: a batch that is repaired
//! during the merge has a higher one, and still counts.
//!
//! Each *series*, the sequence numbers with one top byte, is merged by itself. So rot in one puts no other's batches in doubt.

use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, PoisonError, TryLockError};

use crate::catalogue::Survey;
use crate::error::Fault;
use crate::file_name::{Contents, FileName, SegmentName};
use crate::layout::{self, Entry};
use crate::merges::MERGES;
use crate::segment::{Segment, Stored};
use crate::writer::Writer;
use crate::{Error, Store, lock, snapshot};

/// A segment's tier is the first of these lengths that it is under. One that is under none is full.
const TIERS: [u64; 3] = [512 << 10, 4 << 20, 32 << 20];
const FAN_IN: usize = 8;
const MOST_INPUTS: usize = 512;
const MOST_BYTES: u64 = 256 << 20;

impl Store {
    /// Merges until there is nothing worth merging, which may take seconds, and holds up no call that finds room.
    /// It returns at once if another thread is at it.
    ///
    /// Rotten segments are left alone until their batches have been committed afresh.
    pub fn tidy(&self) -> Result<(), Error> {
        let tidying = self.tidying.try_lock();
        if matches!(tidying, Err(TryLockError::WouldBlock)) {
            return Ok(());
        }
        loop {
            let _merging = MERGES.read().unwrap_or_else(PoisonError::into_inner);
            let segments = lock(&self.catalogue).overlapping(&(0..=u64::MAX));
            let mut by_series = segments.clone();
            by_series.sort_by_key(series);
            if let Some(inputs) = by_series.chunk_by(|a, b| series(a) == series(b)).find_map(mergeable) {
                self.merge(&inputs)?;
            } else if let Some(segment) = segments.iter().find(|segment| segment.overlapped.swap(false, SeqCst)) {
                self.review(segment).inspect_err(|_| segment.overlapped.store(true, SeqCst))?;
            } else {
                return Ok(());
            }
        }
    }

    /// Rewrites or deletes a segment of which half or more no longer counts, and sets aside a rotten one that was replaced.
    fn review(&self, segment: &Arc<Segment>) -> Result<(), Error> {
        let mut sequences = segment.name.sequences();
        let survey = self.survey(&sequences)?;
        match segment.batches() {
            Ok(all) => {
                let live = survey.batches.values().filter(|batch| Arc::ptr_eq(&batch.segment, segment));
                let live: usize = live.map(|batch| batch.entry.weight()).sum();
                if 2 * live <= all.iter().map(|batch| batch.entry.weight()).sum() {
                    self.merge(std::slice::from_ref(segment))?;
                }
            }
            Err(Fault::Rot) => {
                let newer = |batch: &Stored| batch.segment.name.generation > segment.name.generation;
                if sequences.all(|sequence| survey.at(sequence).any(newer)) {
                    let (_naming, name) = (self.naming()?, FileName::Committed(segment.name).to_string());
                    if self.vault.disk.open(&name)?.is_some() {
                        self.vault.disk.rename(&name, &FileName::fresh_aside().to_string())?;
                    }
                    self.retire(std::slice::from_ref(segment))?;
                }
            }
            Err(Fault::Unavailable) => {}
            Err(Fault::Other(error)) => return Err(error),
        }
        Ok(())
    }

    /// Puts one segment in the place of `inputs`, or else marks as stuck an input that stands in the way.
    fn merge(&self, inputs: &[Arc<Segment>]) -> Result<(), Error> {
        let ends = inputs.iter().flat_map(|input| <[u64; 2]>::from(input.name.sequences().into_inner()));
        let sequences = ends.clone().min().unwrap_or(0)..=ends.max().unwrap_or(0);
        let (generation, segments) = {
            let _naming = self.naming()?;
            let mut catalogue = lock(&self.catalogue);
            (catalogue.next_generation(), catalogue.overlapping(&sequences))
        };
        let survey = Survey::of(&segments, &sequences)?;
        let survey = lock(&self.catalogue).sift(survey);
        let is_input = |segment: &Arc<Segment>| inputs.iter().any(|input| Arc::ptr_eq(input, segment));
        // Moved above a segment that may yet become readable again, a batch would be taken for its repair.
        let is_doubtful = |batch: &&Stored| survey.in_doubt(batch.id.sequence, batch.segment.name.generation);
        let doubtful = survey.batches.values().filter(is_doubtful);
        let unreadable = inputs.iter().filter(|input| survey.unreadable.contains(&input.name));
        if let Some(input) = unreadable.chain(doubtful.map(|batch| &batch.segment)).find(|segment| is_input(segment)) {
            input.stuck.store(true, SeqCst);
            return Ok(());
        }
        let live: Vec<_> = survey.batches.into_values().filter(|batch| is_input(&batch.segment)).collect();
        match self.rewrite(&live, generation) {
            Err(Error::Damaged(id) | Error::Unavailable(id)) => {
                live.iter().filter(|batch| batch.id == id).for_each(|batch| batch.segment.stuck.store(true, SeqCst));
                Ok(())
            }
            written => written.and_then(|()| self.retire(inputs)),
        }
    }

    /// Writes batches, which may be another store's, to a file that has no name yet.
    pub(crate) fn copy(&self, batches: &[Stored], entry: impl Fn(&Stored) -> Entry) -> Result<Writer, Error> {
        let mut writer = Writer::begin(&self.vault, &batches.iter().map(&entry).collect::<Vec<_>>())?;
        batches.iter().try_for_each(|batch| writer.metadata(&entry(batch), &snapshot::metadata(batch)?))?;
        snapshot::read_through(batches, |columns, rows| writer.rows(columns, rows)).map(|()| writer)
    }

    pub(crate) fn rewrite(&self, batches: &[Stored], generation: u64) -> Result<(), Error> {
        let (Some(first), Some(last)) = (batches.first(), batches.last()) else { return Ok(()) };
        let entry = |batch: &Stored| Entry { place: Some((batch.id.sequence, batch.position)), ..batch.entry.clone() };
        let (partial, length) = self.copy(batches, entry)?.finish()?;

        let contents = Contents::Merged { first: first.id.sequence, last: last.id.sequence };
        let name = SegmentName { generation, contents };
        // Once it has its name, a restart takes it for the successor of its inputs.
        let written = Arc::new(Segment::in_file(partial.name, self.vault.clone(), name, length));
        if !reads_back(&written) {
            return self.vault.check_alive().and(Err(io::Error::other("a merged segment does not read back").into()));
        }
        self.naming().and_then(|_naming| partial.rename(FileName::Committed(name)))?;
        lock(&self.catalogue).insert(Segment::new(self.vault.clone(), name, length));
        Ok(())
    }

    /// Lets go of segments, once the names of those that took over their batches are durable.
    fn retire(&self, segments: &[Arc<Segment>]) -> Result<(), Error> {
        self.vault.disk.sync()?;
        let mut catalogue = lock(&self.catalogue);
        segments.iter().for_each(|segment| catalogue.retire(segment));
        Ok(())
    }
}

/// Whether the disk gives every byte of a segment.
fn reads_back(segment: &Arc<Segment>) -> bool {
    let batches = segment.file().map(|file| file.drop_cache()).and_then(|()| segment.batches());
    batches.is_ok_and(|batches| snapshot::check(&batches).is_ok())
}

fn series(segment: &Arc<Segment>) -> u8 {
    layout::series(*segment.name.sequences().start())
}

/// The earliest segments of the lowest tier that has enough.
fn mergeable(segments: &[Arc<Segment>]) -> Option<Vec<Arc<Segment>>> {
    let tier_of = |segment: &Segment| TIERS.iter().position(|&bound| segment.length < bound);
    let in_tier = |tier| -> Vec<_> {
        segments.iter().filter(|segment| tier_of(segment) == Some(tier) && !segment.stuck.load(SeqCst)).collect()
    };
    let mut peers = (0..TIERS.len()).map(in_tier).find(|peers| peers.len() >= FAN_IN)?;
    peers.sort_by_key(|segment| *segment.name.sequences().start());
    let mut bytes = 0;
    let fits = |segment: &&Arc<Segment>| {
        bytes += segment.length;
        bytes <= MOST_BYTES
    };
    Some(peers.into_iter().take(MOST_INPUTS).take_while(fits).cloned().collect())
}
