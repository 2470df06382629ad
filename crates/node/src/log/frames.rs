//! A file that only grows, of checksummed values.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

/// A frame starts with the length of its value and the value's hash.
const HEAD: usize = 4 + 32;

/// Longer than any block or record, so that a damaged length cannot ask for all memory.
const MAX_VALUE: usize = 8 << 20;

pub struct Frames {
    file: File,
    /// Where each frame ends.
    ends: Vec<u64>,
}

impl Frames {
    /// Gives `each` the values in the file, up to the first that is torn or damaged, and cuts off the rest.
    pub fn open<T: BorshDeserialize>(path: &Path, mut each: impl FnMut(T)) -> io::Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let mut frames = Self { file, ends: Vec::new() };
        while let Ok((value, end)) = frames.read_at(frames.end()) {
            frames.ends.push(end);
            each(value);
        }
        frames.file.set_len(frames.end())?;
        Ok(frames)
    }

    /// Adds a value, without waiting for the disk. After an error, the next value overwrites what was written.
    pub fn append(&mut self, value: &impl BorshSerialize) -> io::Result<()> {
        let frame = frame(value)?;
        self.file.write_all_at(&frame, self.end())?;
        self.ends.push(self.end() + frame.len() as u64);
        Ok(())
    }

    /// Value number `index`, which must have been appended.
    pub fn read<T: BorshDeserialize>(&self, index: usize) -> io::Result<T> {
        self.read_at(self.start_of(index)).map(|(value, _)| value)
    }

    /// Writes value number `index` again, where it lies. It must be the same value.
    pub fn rewrite(&self, index: usize, value: &impl BorshSerialize) -> io::Result<()> {
        self.file.write_all_at(&frame(value)?, self.start_of(index))
    }

    fn start_of(&self, index: usize) -> u64 {
        index.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    /// Replaces a file with one of these values, in one step, and waits for the disk.
    pub fn replace<T: BorshSerialize>(path: &Path, values: &[T]) -> io::Result<Self> {
        let draft = path.with_extension("draft");
        let file = File::options().read(true).write(true).create(true).truncate(true).open(&draft)?;
        let mut frames = Self { file, ends: Vec::new() };
        values.iter().try_for_each(|value| frames.append(value))?;
        frames.sync()?;
        std::fs::rename(draft, path)?;
        path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all()).map(|()| frames)
    }

    /// Waits until all that was appended is on disk.
    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Keeps only the first so many values, and waits for the disk.
    pub fn truncate(&mut self, count: usize) -> io::Result<()> {
        self.ends.truncate(count);
        self.file.set_len(self.end()).and_then(|()| self.sync())
    }

    pub fn clear(&mut self) -> io::Result<()> {
        self.ends.clear();
        self.file.set_len(0)
    }

    fn end(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    fn read_at<T: BorshDeserialize>(&self, start: u64) -> io::Result<(T, u64)> {
        let mut head = [0; HEAD];
        self.file.read_exact_at(&mut head, start)?;
        let (length, sum): (u32, Digest) = borsh::from_slice(&head)?;
        let mut bytes = vec![0; MAX_VALUE.min(length as usize)];
        self.file.read_exact_at(&mut bytes, start + HEAD as u64)?;
        if checksum(&bytes) != sum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a frame's checksum is wrong"));
        }
        Ok((borsh::from_slice(&bytes)?, start + (HEAD + bytes.len()) as u64))
    }
}

fn frame(value: &impl BorshSerialize) -> io::Result<Vec<u8>> {
    let bytes = borsh::to_vec(value)?;
    Ok([&(bytes.len() as u32).to_le_bytes(), &checksum(&bytes).0[..], &bytes].concat())
}

fn checksum(bytes: &[u8]) -> Digest {
    Digest::of("frame", bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_anywhere_loses_only_what_follows_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("frames");
        let mut frames = Frames::open(&path, |_: u64| ()).unwrap();
        (0..3u64).for_each(|value| frames.append(&value).unwrap());
        let whole = std::fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut flipped = whole.clone();
            flipped[at] ^= 0x80;
            for damaged in [&whole[..at], &flipped] {
                std::fs::write(&path, damaged).unwrap();
                let mut found = Vec::new();
                let mut frames = Frames::open(&path, |value: u64| found.push(value)).unwrap();
                assert_eq!(found, [0, 1, 2][..at / (HEAD + 8)]);
                frames.append(&9u64).unwrap();
                assert_eq!(frames.read::<u64>(found.len()).unwrap(), 9);
            }
        }
    }
}
