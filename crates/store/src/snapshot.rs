//! Reading batches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_sharing::Fp;

use crate::layout::{self, BLOCK_ROWS, ELEMENT, Section};
use crate::segment::{Segment, Stored};
use crate::{BatchId, Error, Held, Shape};

/// The rows of one column that a merge or a scrub has in memory at a time.
const WINDOW: usize = 16 * BLOCK_ROWS;

/// Some batches, which stay readable whatever is merged or replaced meanwhile. Their rows run on from one to the next.
pub struct Snapshot {
    pub(crate) batches: Vec<Stored>,
}

impl Snapshot {
    /// The batches, in the order in which they were asked for.
    pub fn batches(&self) -> impl Iterator<Item = Held> {
        self.batches.iter().map(Stored::held)
    }

    /// The metadata of the batch at `index` in that order.
    ///
    /// # Panics
    /// If there is no such batch.
    pub fn metadata(&self, index: usize) -> Result<Vec<u8>, Error> {
        metadata(&self.batches[index])
    }

    /// How many rows of `table` the batches hold in all.
    pub fn rows(&self, table: u32) -> usize {
        let shapes = self.batches.iter().flat_map(|batch| &batch.entry.shapes);
        shapes.filter(|shape| shape.table == table).map(|shape| shape.rows).sum()
    }

    /// Finds some rows of `table`, to be read a column at a time.
    pub fn select(&self, table: u32, rows: Range<usize>) -> Result<Selection, Error> {
        if rows.start > rows.end || rows.end > self.rows(table) {
            return Err(Error::OutOfRange(table));
        }
        Ok(Selection::of(&self.batches, |shape| shape.table == table, rows))
    }
}

pub(crate) fn metadata(batch: &Stored) -> Result<Vec<u8>, Error> {
    let read = batch.segment.open().and_then(|reader| reader.read(batch.location.metadata));
    read.map_err(|fault| fault.in_batch(batch.id))
}

/// Reads all the columns of `batches`, a window at a time, in the order in which one segment would hold them.
pub(crate) fn read_through(batches: &[Stored], mut take: impl FnMut(&[Fp]) -> Result<(), Error>) -> Result<(), Error> {
    for section in layout::sections(batches.iter().map(|batch| &batch.entry)) {
        let belongs = |shape: &Shape| (shape.table, shape.columns) == (section.table, section.columns);
        let window = |start| Selection::of(batches, belongs, start..section.rows.min(start + WINDOW));
        let windows: Vec<_> = (0..section.rows).step_by(WINDOW).map(window).collect();
        for column in 0..section.columns {
            windows.iter().try_for_each(|window| take(&window.column(column)?))?;
        }
    }
    Ok(())
}

/// Rows of one table, located on disk.
pub struct Selection {
    sources: Vec<Source>,
    rows: usize,
}

/// The rows that come from one section of one segment.
struct Source {
    segment: Arc<Segment>,
    section: Section,
    spans: Vec<Span>,
}

/// The rows that come from one batch.
struct Span {
    batch: BatchId,
    /// In the section.
    rows: Range<usize>,
    /// Where the first of them goes in the selection.
    target: usize,
}

impl Selection {
    fn of(batches: &[Stored], belongs: impl Fn(&Shape) -> bool, rows: Range<usize>) -> Self {
        let mut sources = BTreeMap::new();
        let mut next = 0;
        for batch in batches {
            let Some(index) = batch.entry.shapes.iter().position(&belongs) else { continue };
            let (section, first) = batch.location.tables[index];
            let start = next;
            next += batch.entry.shapes[index].rows;
            let (from, to) = (start.max(rows.start), next.min(rows.end));
            if from < to {
                let new = || Source { segment: batch.segment.clone(), section, spans: Vec::new() };
                let source = sources.entry((batch.segment.name.generation, section.offset)).or_insert_with(new);
                let within = first + (from - start)..first + (to - start);
                source.spans.push(Span { batch: batch.id, rows: within, target: from - rows.start });
            }
        }
        Self { sources: sources.into_values().collect(), rows: rows.len() }
    }

    /// Reads, checks and decrypts one column.
    pub fn column(&self, column: usize) -> Result<Vec<Fp>, Error> {
        // Zeroed words cost nothing until they are touched, and are collected into elements where they lie.
        let mut words = vec![0; self.rows];
        let mut block = Vec::new();
        for source in &self.sources {
            source.read(column, &mut block, &mut words)?;
        }
        Ok(words.into_iter().map(Fp::new).collect())
    }
}

impl Source {
    fn read(&self, column: usize, block: &mut Vec<u8>, words: &mut [u64]) -> Result<(), Error> {
        if column >= self.section.shape.columns {
            return Err(Error::OutOfRange(self.section.shape.table));
        }
        let reader = self.segment.open().map_err(|fault| fault.in_batch(self.spans[0].batch))?;
        let mut loaded = None;
        for span in &self.spans {
            let mut row = span.rows.start;
            while row < span.rows.end {
                let (index, skip) = (row / BLOCK_ROWS, row % BLOCK_ROWS);
                if loaded.replace(index) != Some(index) {
                    let piece = self.section.block(column, index);
                    reader.read_into(piece, block).map_err(|fault| fault.in_batch(span.batch))?;
                }
                let count = (BLOCK_ROWS - skip).min(span.rows.end - row);
                let target = &mut words[span.target + (row - span.rows.start)..][..count];
                for (word, bytes) in target.iter_mut().zip(&block.as_chunks::<ELEMENT>().0[skip..]) {
                    *word = u64::from_le_bytes(*bytes);
                }
                row += count;
            }
        }
        Ok(())
    }
}
