//! Which segment holds which batch. Memory has an entry for each file; what a file holds is read when asked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use ledgerline_sharing::Digest;

use crate::error::Fault;
use crate::file_name::SegmentName;
use crate::segment::{Segment, Stored};
use crate::{BatchId, Error};

#[derive(Default)]
pub(crate) struct Catalogue {
    /// By generation.
    segments: BTreeMap<u64, Arc<Segment>>,
    last_generation: u64,
    forgotten: BTreeSet<BatchId>,
}

impl Catalogue {
    pub fn next_generation(&mut self) -> u64 {
        self.last_generation += 1;
        self.last_generation
    }

    /// Adds a segment, and marks for review those that it may shadow or be shadowed by.
    pub fn insert(&mut self, segment: Segment) {
        let sequences = segment.name.sequences();
        for other in self.segments.values().filter(|other| other.overlaps(&sequences)) {
            let older = if other.name.generation < segment.name.generation { other } else { &segment };
            older.overlapped.store(true, SeqCst);
            other.stuck.store(false, SeqCst);
        }
        if self.forgotten.range(ids_among(&sequences)).next().is_some() {
            segment.overlapped.store(true, SeqCst);
        }
        self.last_generation = self.last_generation.max(segment.name.generation);
        self.segments.insert(segment.name.generation, Arc::new(segment));
    }

    /// Marks for review the segments that may hold a sharing which counts no more.
    pub fn forget(&mut self, id: BatchId) {
        self.forgotten.insert(id);
        for segment in self.segments.values().filter(|segment| segment.name.sequences().contains(&id.sequence)) {
            segment.overlapped.store(true, SeqCst);
            segment.stuck.store(false, SeqCst);
        }
    }

    pub fn has_forgotten(&self, id: &BatchId) -> bool {
        self.forgotten.contains(id)
    }

    /// Takes what is forgotten out of a survey.
    pub fn sift(&self, mut survey: Survey) -> Survey {
        survey.batches.retain(|id, _| !self.forgotten.contains(id));
        survey
    }

    pub fn retire(&mut self, segment: &Segment) {
        segment.retired.store(true, SeqCst);
        self.segments.remove(&segment.name.generation);
    }

    /// The segments that may hold any of `sequences`, oldest first.
    pub fn overlapping(&self, sequences: &RangeInclusive<u64>) -> Vec<Arc<Segment>> {
        self.segments.values().filter(|segment| segment.overlaps(sequences)).cloned().collect()
    }
}

/// What some segments hold of a range of sequence numbers.
pub(crate) struct Survey {
    /// Each sharing, in the newest readable segment that has it.
    pub batches: BTreeMap<BatchId, Stored>,
    /// Segments whose directories have rotted, or are unavailable.
    pub unreadable: Vec<SegmentName>,
    /// Whether any of them is merely unavailable.
    pub has_unavailable: bool,
}

impl Survey {
    /// `segments` come oldest first.
    pub fn of(segments: &[Arc<Segment>], sequences: &RangeInclusive<u64>) -> Result<Self, Error> {
        let mut survey = Self { batches: BTreeMap::new(), unreadable: Vec::new(), has_unavailable: false };
        for segment in segments.iter().filter(|segment| segment.overlaps(sequences)) {
            match segment.batches() {
                Ok(batches) => {
                    let wanted = batches.into_iter().filter(|batch| sequences.contains(&batch.id.sequence));
                    survey.batches.extend(wanted.map(|batch| (batch.id, batch)));
                }
                Err(Fault::Rot) => survey.unreadable.push(segment.name),
                Err(Fault::Unavailable) => {
                    survey.unreadable.push(segment.name);
                    survey.has_unavailable = true;
                }
                Err(Fault::Other(error)) => return Err(error),
            }
        }
        Ok(survey)
    }

    /// Whether an unreadable segment that is newer than some generation may hold a sharing of a batch.
    pub fn in_doubt(&self, sequence: u64, generation: u64) -> bool {
        self.unreadable.iter().any(|name| name.sequences().contains(&sequence) && name.generation > generation)
    }

    /// The sharings of one batch.
    pub fn at(&self, sequence: u64) -> impl Iterator<Item = &Stored> {
        self.batches.range(ids_among(&(sequence..=sequence))).map(|(_, batch)| batch)
    }
}

fn ids_among(sequences: &RangeInclusive<u64>) -> RangeInclusive<BatchId> {
    let id = |sequence: &u64, byte| BatchId { sequence: *sequence, name: Digest([byte; 32]) };
    id(sequences.start(), u8::MIN)..=id(sequences.end(), u8::MAX)
}
