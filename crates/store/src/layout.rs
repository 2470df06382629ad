//! Where things lie in a segment.
//!
//! ```text
//! head        format (8 bytes), salt (32), length of the directory (8)
//! directory   one piece: an entry for each batch, in order of sequence
//! metadata    one piece for each batch, or pieces of 16 kB beyond the first series
//! sections    one for each table and width, column after column; a column runs through all the batches, in pieces of
//!             8,192 rows, or as few as 512 if the table is wide
//! ```
//!
//! A piece is encrypted and authenticated on its own, under a key derived from the head, with its offset as the nonce.
//! So a piece that is changed, moved or taken from another file fails. Every offset follows from the directory.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use crate::Shape;

/// A later format must change only the last character, to a digit or a letter. Anything else is taken for rot.
pub(crate) const FORMAT: [u8; 8] = *b"ledgseg2";
pub(crate) const TAG: usize = 16;
pub(crate) const ELEMENT: usize = 8;
/// 64 kB, which stays in the processor's cache between being read, decrypted and copied.
pub(crate) const STRETCH: usize = 8192;

/// A pack's directory has megabytes, of which a driver wants a few hundred bytes.
const METADATA_PIECE: usize = 16 << 10;

/// The rows of a piece. Reads are rounded out to whole pieces, and the wider a table, the fewer rows are read at a time.
pub(crate) fn block_rows(columns: usize) -> usize {
    ((1 << 18) / columns.next_power_of_two()).clamp(512, STRETCH)
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Head {
    pub format: [u8; 8],
    pub salt: [u8; 32],
    pub directory: usize,
}

impl Head {
    pub const SIZE: usize = 48;

    pub fn names_another_format(&self) -> bool {
        let [family @ .., number] = self.format;
        FORMAT.starts_with(&family) && number.is_ascii_alphanumeric() && self.format != FORMAT
    }
}

/// One batch in a directory.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Entry {
    pub name: Digest,
    /// Its sequence number and log position. A batch as it was staged has them in its file's name.
    pub place: Option<(u64, u64)>,
    pub shapes: Vec<Shape>,
    pub metadata: usize,
}

impl Entry {
    /// The length of each piece of its metadata but the last. The first release kept saved batches only, and cut none.
    pub fn metadata_piece(&self) -> usize {
        let is_cut = self.place.is_some_and(|(sequence, _)| series(sequence) > 0);
        if is_cut { METADATA_PIECE } else { self.metadata.max(1) }
    }

    /// The pieces that some bytes of its metadata are in, which begins at an offset. Even empty metadata has one.
    pub fn metadata_pieces(&self, offset: u64, bytes: Range<usize>) -> impl Iterator<Item = Piece> + Clone + use<> {
        let (full, all) = (self.metadata_piece(), self.metadata);
        let piece = move |at| Piece { offset: offset + (at * (full + TAG)) as u64, length: full.min(all - at * full) };
        (bytes.start / full..bytes.end.div_ceil(full).max(1)).map(piece)
    }

    fn metadata_length(&self) -> u64 {
        self.metadata_pieces(0, 0..self.metadata).last().map_or(0, |last| last.end())
    }

    /// Roughly the bytes that it takes.
    pub fn weight(&self) -> usize {
        size_of::<Self>() + self.metadata + self.shapes.iter().map(|s| s.rows * s.columns * ELEMENT).sum::<usize>()
    }
}

/// The sequence numbers with one top byte are a series.
pub(crate) fn series(sequence: u64) -> u8 {
    sequence.to_be_bytes()[0]
}

/// A piece's offset, and its length without the tag.
#[derive(Clone, Copy)]
pub(crate) struct Piece {
    pub offset: u64,
    pub length: usize,
}

impl Piece {
    pub fn end(&self) -> u64 {
        self.offset + (self.length + TAG) as u64
    }
}

/// A segment's rows of one table at one width.
#[derive(Clone, Copy)]
pub(crate) struct Section {
    pub offset: u64,
    pub shape: Shape,
}

impl Section {
    pub fn block(&self, column: usize, block: usize) -> Piece {
        let full = block_rows(self.shape.columns);
        let within = column * self.column_length() + block * (full * ELEMENT + TAG);
        let rows = full.min(self.shape.rows - block * full);
        Piece { offset: self.offset + within as u64, length: rows * ELEMENT }
    }

    pub fn length(&self) -> usize {
        self.column_length() * self.shape.columns
    }

    fn column_length(&self) -> usize {
        self.shape.rows * ELEMENT + self.shape.rows.div_ceil(block_rows(self.shape.columns)) * TAG
    }
}

/// Where one batch lies.
pub(crate) struct Location {
    /// The offset of its first piece of metadata.
    pub metadata: u64,
    /// For each of its shapes, the section and its first row there.
    pub tables: Vec<(Section, usize)>,
}

/// The shapes of the sections that hold `entries`, in the order in which they lie.
pub(crate) fn sections<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Vec<Shape> {
    let mut rows = BTreeMap::new();
    for shape in entries.into_iter().flat_map(|entry| &entry.shapes) {
        *rows.entry((shape.table, shape.columns)).or_default() += shape.rows;
    }
    rows.into_iter().map(|((table, columns), rows)| Shape { table, columns, rows }).collect()
}

/// Locates each of a directory's entries, given where the directory ends.
pub(crate) fn locate(entries: &[Entry], mut metadata_offset: u64) -> Vec<Location> {
    let mut offset = metadata_offset + entries.iter().map(Entry::metadata_length).sum::<u64>();
    let mut next_rows = BTreeMap::new();
    for shape in sections(entries) {
        let section = Section { offset, shape };
        offset += section.length() as u64;
        next_rows.insert((shape.table, shape.columns), (section, 0));
    }
    let locate_one = |entry: &Entry| {
        let metadata = metadata_offset;
        metadata_offset += entry.metadata_length();
        let tables = entry.shapes.iter().map(|shape| {
            let (section, next) = next_rows.get_mut(&(shape.table, shape.columns)).expect("each shape has a section");
            (*section, std::mem::replace(next, *next + shape.rows))
        });
        Location { metadata, tables: tables.collect() }
    };
    entries.iter().map(locate_one).collect()
}
