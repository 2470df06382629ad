//! Reading batches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ledgerline_sharing::{Fp, Shares};

use crate::error::Fault;
use crate::layout::{self, ELEMENT, STRETCH, Section};
use crate::segment::{Reader, Segment, Stored};
use crate::{BatchId, Error, Held, Shape};

/// The rows of one column that a merge or a scrub has in memory at a time.
const WINDOW: usize = 16 * STRETCH;
/// How many files a selection keeps open. It may span more than a process has descriptors.
const KEPT_OPEN: usize = 24;
/// A section of up to this many bytes is read with one call, and not with one for each column.
const SMALL: usize = 256 << 10;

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

    /// Those of some bytes of it that there are. Beyond the first series, little else is read.
    pub fn some_metadata(&self, index: usize, bytes: Range<usize>) -> Result<Vec<u8>, Error> {
        some_metadata(&self.batches[index], bytes)
    }

    /// How many rows of `table` the batches hold in all.
    pub fn rows(&self, table: u32) -> usize {
        let shapes = self.batches.iter().flat_map(|batch| &batch.entry.shapes);
        shapes.filter(|shape| shape.table == table).map(|shape| shape.rows).sum()
    }

    /// All that the batches hold: table after table, and column after column, each running through all the batches.
    pub fn elements(&self) -> Result<Shares, Error> {
        let shapes = self.batches.iter().flat_map(|batch| &batch.entry.shapes);
        let mut elements = Shares::zeros(shapes.map(|shape| shape.rows * shape.columns).sum());
        let mut rest = &mut elements[..];
        read_through(&self.batches, |_, rows| {
            rest.split_off_mut(..rows.len()).expect("the shapes have counted them").copy_from_slice(rows);
            Ok(())
        })?;
        Ok(elements)
    }

    /// Finds some rows of `table`, to be read a column at a time.
    pub fn select(&self, table: u32, rows: Range<usize>) -> Result<Selection, Error> {
        self.select_all(table, &[rows])
    }

    /// The same for several stretches of rows, which must be in order and apart.
    pub fn select_all(&self, table: u32, rows: &[Range<usize>]) -> Result<Selection, Error> {
        if !rows.iter().flat_map(|rows| [rows.start, rows.end]).chain([self.rows(table)]).is_sorted() {
            return Err(Error::OutOfRange(table));
        }
        Ok(Selection::of(&self.batches, |shape| shape.table == table, rows))
    }
}

pub(crate) fn metadata(batch: &Stored) -> Result<Vec<u8>, Error> {
    some_metadata(batch, 0..batch.entry.metadata)
}

fn some_metadata(batch: &Stored, bytes: Range<usize>) -> Result<Vec<u8>, Error> {
    let end = bytes.end.min(batch.entry.metadata);
    let (bytes, mut read) = (bytes.start.min(end)..end, Vec::new());
    let pieces = batch.entry.metadata_pieces(batch.location.metadata, bytes.clone());
    let reading = batch.segment.open().and_then(|it| it.read_each(pieces, &mut Vec::new(), |piece| read.extend(piece)));
    reading.map_err(|fault| fault.in_batch(batch.id))?;
    Ok(read.into_iter().skip(bytes.start % batch.entry.metadata_piece()).take(bytes.len()).collect())
}

/// Reads every byte of some batches.
pub(crate) fn check(batches: &[Stored]) -> Result<(), Error> {
    batches.iter().try_for_each(|batch| metadata(batch).map(drop))?;
    read_through(batches, |_, _| Ok(()))
}

/// Reads all the columns of `batches`, a window at a time, in the order in which one segment would hold them.
/// `take` is also told the width of their table.
pub(crate) fn read_through(
    batches: &[Stored],
    mut take: impl FnMut(usize, &[Fp]) -> Result<(), Error>,
) -> Result<(), Error> {
    for section in layout::sections(batches.iter().map(|batch| &batch.entry)) {
        let belongs = |shape: &Shape| (shape.table, shape.columns) == (section.table, section.columns);
        let window =
            |start| Selection::of(batches, belongs, std::slice::from_ref(&(start..section.rows.min(start + WINDOW))));
        let windows: Vec<_> = (0..section.rows).step_by(WINDOW).map(window).collect();
        let mut windows: Vec<_> = windows.iter().map(Selection::columns).collect();
        for column in 0..section.columns {
            windows.iter_mut().try_for_each(|window| take(section.columns, &window.read(column)?))?;
        }
    }
    Ok(())
}

/// Rows of one table, located on disk.
pub struct Selection {
    spans: Vec<Span>,
    /// How many of those lie end to end, again and again. A live pool's chunk has thousands of batches, in a few segments.
    adjacent: Vec<usize>,
    sources: Vec<Source>,
    rows: usize,
}

/// The rows that come from one batch.
struct Span {
    batch: BatchId,
    source: usize,
    /// In the source's section.
    rows: Range<usize>,
}

/// One section of one segment. Its spans may alternate with another's, since only segments of like size are merged.
struct Source {
    segment: Arc<Segment>,
    section: Section,
}

impl Selection {
    fn of(batches: &[Stored], belongs: impl Fn(&Shape) -> bool, rows: &[Range<usize>]) -> Self {
        let (mut spans, mut sources, mut known) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut next = 0;
        for batch in batches {
            let Some(index) = batch.entry.shapes.iter().position(&belongs) else { continue };
            let (section, first) = batch.location.tables[index];
            let start = next;
            next += batch.entry.shapes[index].rows;
            let reaching =
                rows[rows.partition_point(|rows| rows.end <= start)..].iter().take_while(|rows| rows.start < next);
            for (from, to) in
                reaching.map(|rows| (start.max(rows.start), next.min(rows.end))).filter(|(from, to)| from < to)
            {
                let source = *known.entry((batch.segment.name.generation, section.offset)).or_insert_with(|| {
                    sources.push(Source { segment: batch.segment.clone(), section });
                    sources.len() - 1
                });
                spans.push(Span { batch: batch.id, source, rows: first + (from - start)..first + (to - start) });
            }
        }
        let adjacent = spans.chunk_by(|a, b| a.source == b.source && a.rows.end == b.rows.start);
        Self {
            adjacent: adjacent.map(<[Span]>::len).collect(),
            spans,
            sources,
            rows: rows.iter().map(Range::len).sum(),
        }
    }

    /// Reads, checks and decrypts one column.
    pub fn column(&self, column: usize) -> Result<Vec<Fp>, Error> {
        self.columns().read(column)
    }

    /// For reading many columns, without opening the files again for each.
    pub fn columns(&self) -> Columns<'_> {
        Columns { selection: self, readers: BTreeMap::new(), buffer: Vec::new() }
    }
}

/// A selection, with its files open.
pub struct Columns<'a> {
    selection: &'a Selection,
    /// By source.
    readers: BTreeMap<usize, Box<Reader>>,
    buffer: Vec<u8>,
}

impl Columns<'_> {
    /// Reads, checks and decrypts one column.
    pub fn read(&mut self, column: usize) -> Result<Vec<Fp>, Error> {
        let Selection { spans, adjacent, sources, rows } = self.selection;
        if let Some(narrow) = sources.iter().find(|source| column >= source.section.shape.columns) {
            return Err(Error::OutOfRange(narrow.section.shape.table));
        }
        let mut elements = Vec::with_capacity(*rows);
        let mut rest = &spans[..];
        for adjacent in adjacent.iter().filter_map(|&count| rest.split_off(..count)) {
            let (rows, before) = (adjacent[0].rows.start..adjacent[adjacent.len() - 1].rows.end, elements.len());
            self.append(adjacent[0].source, column, rows.clone(), &mut elements).map_err(|fault| {
                let failed = rows.start + elements.len() - before;
                fault.in_batch(adjacent.iter().find(|span| failed < span.rows.end).unwrap_or(&adjacent[0]).batch)
            })?;
        }
        Ok(elements)
    }

    fn append(
        &mut self,
        at: usize,
        column: usize,
        mut rows: Range<usize>,
        elements: &mut Vec<Fp>,
    ) -> Result<(), Fault> {
        let Source { segment, section } = &self.selection.sources[at];
        let reader = match self.readers.remove(&at) {
            // Whoever comes back for a second column of a small section wants most of them.
            Some(mut reader) if section.length() <= SMALL => {
                reader.read_ahead(section.offset, section.length());
                reader
            }
            Some(reader) => reader,
            None => Box::new(segment.open()?),
        };
        let full = layout::block_rows(section.shape.columns);
        while !rows.is_empty() {
            let first = rows.start / full;
            let blocks = first..rows.end.div_ceil(full).min(first + STRETCH / full);
            reader.read_each(blocks.map(|block| section.block(column, block)), &mut self.buffer, |block| {
                let skip = rows.start % full;
                let words = &block.as_chunks::<ELEMENT>().0[skip..full.min(skip + rows.len())];
                extend(elements, words);
                rows.start += words.len();
            })?;
        }
        if self.readers.len() < KEPT_OPEN {
            self.readers.insert(at, reader);
        }
        Ok(())
    }
}

/// The baseline instruction set cannot compare 64-bit words in bulk.
#[multiversion::multiversion(targets("x86_64+avx2"))]
fn extend(elements: &mut Vec<Fp>, words: &[[u8; ELEMENT]]) {
    elements.extend(words.iter().map(|word| Fp::new(u64::from_le_bytes(*word))));
}
