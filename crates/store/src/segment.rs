//! A committed segment, and reading from it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use crate::disk::DiskFile;
use crate::error::Fault;
use crate::file_name::{Contents, FileName, SegmentName};
use crate::layout::{self, Entry, FORMAT, Head, Location, Piece, TAG};
use crate::vault::{Cipher, Vault};
use crate::{BatchId, Error, Held};

/// Keeps its file in being, though not open: a snapshot may span more files than a process has descriptors.
pub(crate) struct Segment {
    pub name: SegmentName,
    pub length: u64,
    /// Some of its batches may have been forgotten, or taken over by a newer segment, since it was last looked at.
    pub overlapped: AtomicBool,
    /// Rot or a failed read stopped a merge of it, and nothing in its range has been repaired since.
    pub stuck: AtomicBool,
    /// Its file is to be deleted, once nobody reads it.
    pub retired: AtomicBool,
    vault: Arc<Vault>,
    file: FileName,
}

/// A batch, and where it is.
pub(crate) struct Stored {
    pub id: BatchId,
    pub position: u64,
    pub entry: Entry,
    pub location: Location,
    pub segment: Arc<Segment>,
}

impl Stored {
    pub fn held(&self) -> Held {
        Held { id: self.id, position: self.position, shapes: self.entry.shapes.clone() }
    }
}

impl Segment {
    pub fn new(vault: Arc<Vault>, name: SegmentName, length: u64) -> Self {
        Self::in_file(FileName::Committed(name), vault, name, length)
    }

    /// One whose file may have yet to get its name.
    pub fn in_file(file: FileName, vault: Arc<Vault>, name: SegmentName, length: u64) -> Self {
        Self { name, length, overlapped: false.into(), stuck: false.into(), retired: false.into(), vault, file }
    }

    pub fn overlaps(&self, sequences: &RangeInclusive<u64>) -> bool {
        let own = self.name.sequences();
        own.start() <= sequences.end() && sequences.start() <= own.end()
    }

    pub fn open(&self) -> Result<Reader, Fault> {
        self.vault.check_alive()?;
        Reader::new(&self.vault, self.file()?, self.length)
    }

    pub fn file(&self) -> Result<Box<dyn DiskFile>, Fault> {
        self.vault.disk.open(&self.file.to_string())?.ok_or(Fault::Rot)
    }

    /// Every batch in the file, whether or not a newer segment has taken it over.
    pub fn batches(self: &Arc<Self>) -> Result<Vec<Stored>, Fault> {
        let reader = self.open()?;
        let entries = reader.entries()?;
        let locations = layout::locate(&entries, reader.directory.end());
        let stored = |(entry, location): (Entry, Location)| {
            let (sequence, position) = match (self.name.contents, entry.place) {
                (Contents::Batch { sequence, position }, None) => (sequence, position),
                (Contents::Merged { .. }, Some(place)) => place,
                _ => return Err(Fault::Rot),
            };
            Ok(Stored { id: BatchId { sequence, name: entry.name }, position, entry, location, segment: self.clone() })
        };
        entries.into_iter().zip(locations).map(stored).collect()
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        if self.retired.load(SeqCst) {
            // A file that survives this holds nothing that counts, and is retired again after the next start.
            let _ = self.vault.disk.remove(&self.file.to_string());
        }
    }
}

/// An open segment.
pub(crate) struct Reader {
    file: Box<dyn DiskFile>,
    cipher: Cipher,
    directory: Piece,
    /// Some of the file, still encrypted, and its offset.
    ahead: Option<(u64, Vec<u8>)>,
}

impl Reader {
    pub fn new(vault: &Vault, file: Box<dyn DiskFile>, length: u64) -> Result<Self, Fault> {
        let mut head = [0; Head::SIZE];
        file.read(0, &mut head)?.then_some(()).ok_or(Fault::Rot)?;
        let head: Head = borsh::from_slice(&head).map_err(|_| Fault::Rot)?;
        let fits = head.directory as u64 <= length;
        let directory = Piece { offset: Head::SIZE as u64, length: head.directory };
        let reader = Self { file, cipher: vault.cipher(&Head { format: FORMAT, ..head })?, directory, ahead: None };
        // If the directory is authentic under this format, it is only the format's number that has rotted.
        if head.names_another_format() && !(fits && reader.is_authentic()?) {
            return Err(Error::UnknownFormat(head.format.escape_ascii().to_string()).into());
        }
        if fits && head.format == FORMAT { Ok(reader) } else { Err(Fault::Rot) }
    }

    fn is_authentic(&self) -> Result<bool, Fault> {
        match self.read(self.directory) {
            Err(Fault::Rot) => Ok(false),
            read => read.map(|_| true),
        }
    }

    /// The first and the last sequence number in the file, if it knows them.
    pub fn sequences(&self) -> Result<Option<(u64, u64)>, Fault> {
        let entries = self.entries()?;
        let sequence = |entry: Option<&Entry>| Some(entry?.place?.0);
        Ok(sequence(entries.first()).zip(sequence(entries.last())))
    }

    fn entries(&self) -> Result<Vec<Entry>, Fault> {
        borsh::from_slice(&self.read(self.directory)?).map_err(|_| Fault::Rot)
    }

    pub fn read(&self, piece: Piece) -> Result<Vec<u8>, Fault> {
        let mut bytes = Vec::new();
        self.read_each([piece].into_iter(), &mut bytes, |_| ())?;
        bytes.truncate(piece.length);
        Ok(bytes)
    }

    /// Fetches a stretch that later reads will lie in, once. If that fails, they go to the file, and say which part is bad.
    pub fn read_ahead(&mut self, offset: u64, length: usize) {
        self.ahead.get_or_insert_with(|| {
            let mut bytes = vec![0; length];
            let read = self.file.read(offset, &mut bytes);
            (offset, if matches!(read, Ok(true)) { bytes } else { Vec::new() })
        });
    }

    fn fetched(&self, offset: u64, length: usize) -> Option<&[u8]> {
        let (start, bytes) = self.ahead.as_ref()?;
        bytes.get(offset.checked_sub(*start)? as usize..)?.get(..length)
    }

    /// Reads pieces that lie end to end with one call, and decrypts them in turn, in `buffer`.
    pub fn read_each(
        &self,
        pieces: impl Iterator<Item = Piece> + Clone,
        buffer: &mut Vec<u8>,
        mut take: impl FnMut(&[u8]),
    ) -> Result<(), Fault> {
        let (Some(first), Some(last)) = (pieces.clone().next(), pieces.clone().last()) else { return Ok(()) };
        let length = (last.end() - first.offset) as usize;
        buffer.resize(buffer.len().max(length), 0);
        match self.fetched(first.offset, length) {
            Some(bytes) => buffer[..length].copy_from_slice(bytes),
            None => self.file.read(first.offset, &mut buffer[..length])?.then_some(()).ok_or(Fault::Rot)?,
        }
        for piece in pieces {
            let bytes = &mut buffer[(piece.offset - first.offset) as usize..][..piece.length + TAG];
            self.cipher.decrypt(piece.offset, bytes)?;
            take(&bytes[..piece.length]);
        }
        Ok(())
    }
}
