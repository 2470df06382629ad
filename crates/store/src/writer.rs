//! Writes a segment from front to back, in the order that [`layout`](crate::layout) gives.

use ledgerline_sharing::{Fp, Seed};

use crate::Error;
use crate::layout::{Entry, FORMAT, Head, block_rows};
use crate::vault::{Cipher, Partial, Vault};

/// Pieces are gathered until there is this much to write.
const BUFFER: usize = 256 << 10;
/// A long file is synced each time that it has grown by this much. Every other sync on the disk waits behind its own, and drivers
/// and the log wait for those. See journal/repairs-that-give-way.md.
const UNSYNCED: u64 = 4 << 20;

pub(crate) struct Writer {
    partial: Partial,
    cipher: Cipher,
    written: u64,
    buffer: Vec<u8>,
}

impl Writer {
    /// Writes the head and the directory.
    pub fn begin(vault: &Vault, entries: &[Entry]) -> Result<Self, Error> {
        let directory = borsh::to_vec(entries)?;
        let head = Head { format: FORMAT, salt: Seed::fresh().0, directory: directory.len() };
        let cipher = vault.cipher(&head)?;
        let mut writer =
            Self { partial: Partial::create(&vault.disk)?, cipher, written: 0, buffer: borsh::to_vec(&head)? };
        writer.piece(&directory)?;
        Ok(writer)
    }

    pub fn piece(&mut self, bytes: &[u8]) -> Result<(), Error> {
        let start = self.buffer.len();
        self.buffer.extend_from_slice(bytes);
        let tag = self.cipher.encrypt(self.written + start as u64, &mut self.buffer[start..]);
        self.buffer.extend_from_slice(&tag);
        if self.buffer.len() >= BUFFER { self.flush() } else { Ok(()) }
    }

    pub fn metadata(&mut self, entry: &Entry, mut bytes: &[u8]) -> Result<(), Error> {
        let mut pieces = entry.metadata_pieces(0, 0..entry.metadata);
        pieces.try_for_each(|piece| self.piece(bytes.split_off(..piece.length).expect("the entry has counted them")))
    }

    /// Writes rows of a column of a table that has so many: whole blocks, unless they are its last.
    pub fn rows(&mut self, columns: usize, rows: &[Fp]) -> Result<(), Error> {
        rows.chunks(block_rows(columns)).try_for_each(|block| self.piece(Fp::as_bytes(block)))
    }

    /// Makes the bytes durable. Returns the file, still to be named, and its length.
    pub fn finish(mut self) -> Result<(Partial, u64), Error> {
        self.flush()?;
        self.partial.file.sync()?;
        Ok((self.partial, self.written))
    }

    fn flush(&mut self) -> Result<(), Error> {
        self.partial.file.write(self.written, &self.buffer)?;
        let before = self.written;
        self.written += self.buffer.len() as u64;
        self.buffer.clear();
        if before / UNSYNCED < self.written / UNSYNCED {
            self.partial.file.sync()?;
        }
        Ok(())
    }
}
