//! Which segment holds which batch. Memory has an entry for each file; what a file holds is read when asked.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use crate::Error;
use crate::error::Fault;
use crate::file_name::SegmentName;
use crate::segment::{Segment, Stored};

#[derive(Default)]
pub(crate) struct Catalogue {
    /// By generation.
    segments: BTreeMap<u64, Arc<Segment>>,
    last_generation: u64,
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
        self.last_generation = self.last_generation.max(segment.name.generation);
        self.segments.insert(segment.name.generation, Arc::new(segment));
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
    /// For each sequence number, the batch in the newest readable segment.
    pub batches: BTreeMap<u64, Stored>,
    /// Segments whose directories have rotted.
    pub unreadable: Vec<SegmentName>,
}

impl Survey {
    /// `segments` come oldest first.
    pub fn of(segments: &[Arc<Segment>], sequences: &RangeInclusive<u64>) -> Result<Self, Error> {
        let mut survey = Self { batches: BTreeMap::new(), unreadable: Vec::new() };
        for segment in segments.iter().filter(|segment| segment.overlaps(sequences)) {
            match segment.batches() {
                Ok(batches) => {
                    let wanted = batches.into_iter().filter(|batch| sequences.contains(&batch.id.sequence));
                    survey.batches.extend(wanted.map(|batch| (batch.id.sequence, batch)));
                }
                Err(Fault::Rot) => survey.unreadable.push(segment.name),
                Err(Fault::Other(error)) => return Err(error),
            }
        }
        Ok(survey)
    }

    /// Whether the batch that counts at `sequence` may be in an unreadable segment.
    pub fn in_doubt(&self, sequence: u64) -> bool {
        let found = self.batches.get(&sequence).map(|batch| batch.segment.name.generation);
        self.unreadable.iter().any(|name| name.sequences().contains(&sequence) && Some(name.generation) > found)
    }
}
