//! A file that only grows, of checksummed values. Damage never cuts it: whatever lies behind may be the last copy.

use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_disk::{Dir, File, FileError, Result};
use ledgerline_messages::wire;
use ledgerline_sharing::Digest;

/// A frame starts with the length of its value and the value's hash.
const HEAD: usize = 4 + 32;

/// Longer than any block or record, so that a damaged length cannot ask for all memory.
const MAX_VALUE: usize = 8 << 20;

/// So many bytes of a checksum tell its value from all others, whatever has become of the rest.
const TELLING_BYTES: usize = 24;

/// Data whose checksum is right, and which this program cannot decode. It is not damage, and must be left as it is.
#[derive(Debug, thiserror::Error)]
#[error("it is sound, but this program cannot read it; run the release of ledgerline that wrote it, or a later one")]
pub struct Unknown;

impl Unknown {
    pub fn at(path: &Path) -> FileError {
        FileError::at(path)(io::Error::other(Self))
    }

    pub fn is_cause_of(error: &FileError) -> bool {
        error.cause.get_ref().is_some_and(|cause| cause.is::<Self>())
    }
}

pub struct Frames {
    file: File,
    /// Where each frame ends, of those that have been counted.
    ends: Vec<u64>,
    length: u64,
}

impl Frames {
    /// Opens or makes a file. None of its frames is counted before [`Self::advance`].
    pub fn open(dir: &Dir, name: &str) -> Result<Self> {
        let file = dir.file_to_write(name)?;
        // What an earlier process failed to sync may be in the cache alone.
        file.drop_cache();
        Ok(Self { length: file.length()?, file, ends: Vec::new() })
    }

    /// Replaces a file with one of these values, in one step, and waits for the disk.
    pub fn replace<T: BorshSerialize>(dir: &Dir, name: &str, values: &[T]) -> Result<Self> {
        let frames = Self::replace_with(dir, name, |draft| values.iter().try_for_each(|value| draft.append(value)))?;
        dir.sync().map(|()| frames)
    }

    /// After an error the old file is still in its place. The folder is not synced.
    fn replace_with(dir: &Dir, name: &str, fill: impl FnOnce(&mut Self) -> Result<()>) -> Result<Self> {
        let draft = format!("{name}.draft");
        let mut frames = Self { file: dir.file_to_write(&draft)?, ends: Vec::new(), length: 0 };
        frames.file.set_length(0)?;
        let replaced = fill(&mut frames).and_then(|()| frames.sync()).and_then(|()| dir.rename(&draft, name));
        replaced.inspect_err(|_| _ = dir.remove(&draft)).map(|()| frames)
    }

    /// Replaces the file with one that has `first` in place of its first `count` frames. The rest is copied, damage and all.
    pub fn replace_front(&mut self, dir: &Dir, name: &str, count: usize, first: &impl BorshSerialize) -> Result<()> {
        self.copy(dir, name, count, |draft| draft.append(first))
    }

    /// Whether it still has its name.
    pub fn is_named(&self, dir: &Dir, name: &str) -> Result<bool> {
        dir.leads_to(name, &self.file)
    }

    /// Whether the file is as long as what was written to it.
    pub fn has_its_length(&self) -> Result<bool> {
        Ok(self.file.length()? == self.length)
    }

    /// Goes on in a copy of itself that has its name again. The folder is not synced.
    pub fn restore(&mut self, dir: &Dir, name: &str) -> Result<()> {
        self.copy(dir, name, 0, |_| Ok(()))
    }

    fn copy(&mut self, dir: &Dir, name: &str, count: usize, front: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let from = self.start_of(count);
        *self = Self::replace_with(dir, name, |draft| {
            front(draft)?;
            let to = draft.length;
            for at in (from..self.length).step_by(MAX_VALUE) {
                draft.file.write_at(at - from + to, &self.bytes(at, MAX_VALUE)?)?;
            }
            draft.ends.extend(self.ends[count..].iter().map(|end| end - from + to));
            draft.length = self.length - from + to;
            Ok(())
        })?;
        Ok(())
    }

    /// Counts frames up to the next sound one. Returns how many damaged ones came first, and its value.
    ///
    /// Where the lengths of damaged frames lead to no sound one, it cannot tell how many they are, and counts none. Values that are
    /// appended then take their places, and from the end of the damage it can go on.
    pub fn advance<T: BorshDeserialize>(&mut self) -> Result<Option<(usize, T)>> {
        let (mut start, mut damaged) = (self.end(), Vec::new());
        while let Some((length, _)) = self.head(start)? {
            if let Some((value, end)) = self.read_within(start, self.length)? {
                self.ends.extend(damaged.iter().chain([&end]));
                return Ok(Some((damaged.len(), value)));
            } else if length == 0 {
                break;
            }
            start += (HEAD + length) as u64;
            damaged.push(start);
        }
        Ok(None)
    }

    /// The sound values as far as [`Self::advance`] gets.
    pub fn read_on<T: BorshDeserialize>(&mut self) -> Result<Vec<T>> {
        std::iter::from_fn(|| self.advance().transpose()).map(|next| next.map(|(_, value)| value)).collect()
    }

    /// Looks for frames at every byte beyond those that are counted. A value may hold what looks like one, so they need checking.
    pub fn search<T: BorshDeserialize>(&self) -> Result<Vec<T>> {
        let parse = |bytes: &[u8]| {
            let (length, sum) = parse_head(bytes)?;
            let body = bytes.get(HEAD..HEAD + length)?;
            borsh::from_slice(body).ok().filter(|_| checksum(body) == sum).map(|value| (value, HEAD + length))
        };
        let (bytes, mut at, mut values) = (self.bytes(self.end(), usize::MAX)?, 0, Vec::new());
        while at < bytes.len() {
            let (value, length) = parse(&bytes[at..]).unzip();
            values.extend(value);
            at += length.unwrap_or(1);
        }
        Ok(values)
    }

    /// How many frames are counted.
    pub fn count(&self) -> usize {
        self.ends.len()
    }

    /// Whether the file goes on beyond them.
    pub fn has_more(&self) -> bool {
        self.end() < self.length
    }

    /// Adds a value, without waiting for the disk. After an error, the next value overwrites what was written.
    pub fn append(&mut self, value: &impl BorshSerialize) -> Result<()> {
        let frame = frame(value);
        self.file.write_at(self.end(), &frame)?;
        self.ends.push(self.end() + frame.len() as u64);
        self.length = self.length.max(self.end());
        Ok(())
    }

    /// The value of a frame that is counted, unless it is damaged.
    pub fn read<T: BorshDeserialize>(&self, index: usize) -> Result<Option<T>> {
        let start = self.start_of(index);
        let frame = self.bytes(start, (self.ends[index] - start) as usize)?;
        let sound = frame.split_at_checked(HEAD).filter(|(head, body)| *head == head_of(body));
        sound.map(|(_, body)| self.decode(body)).transpose()
    }

    /// The same, though its head may be damaged.
    pub fn recover<T: BorshDeserialize>(&self, index: usize) -> Result<Option<T>> {
        Ok(self.read_within(self.start_of(index), self.ends[index])?.map(|(value, _)| value))
    }

    /// Writes a frame again where it lies, unless the value is of another length. Says whether it did.
    pub fn rewrite(&self, index: usize, value: &impl BorshSerialize) -> Result<bool> {
        let (frame, start) = (frame(value), self.start_of(index));
        let fits = start + frame.len() as u64 == self.ends[index];
        if fits { self.file.write_at(start, &frame).map(|()| true) } else { Ok(false) }
    }

    /// Whether a frame that is counted, or the next, still has a value's checksum.
    pub fn was(&self, index: usize, value: &impl BorshSerialize) -> Result<bool> {
        let bytes = wire::encode(value);
        Ok(self.head(self.start_of(index))?.is_some_and(|(_, sum)| is_checksum_of(&sum, &bytes)))
    }

    /// Waits until all that was appended is on disk.
    pub fn sync(&self) -> Result<()> {
        self.file.sync()
    }

    /// Has the next reads go to the disk.
    pub fn drop_cache(&self) {
        self.file.drop_cache();
    }

    /// Counts only the first so many frames.
    pub fn rewind(&mut self, count: usize) {
        self.ends.truncate(count);
    }

    /// Keeps only the first so many frames, and waits for the disk.
    pub fn truncate(&mut self, count: usize) -> Result<()> {
        self.rewind(count);
        self.file.set_length(self.end())?;
        self.length = self.end();
        self.sync()
    }

    fn start_of(&self, index: usize) -> u64 {
        index.checked_sub(1).map_or(0, |previous| self.ends[previous])
    }

    fn end(&self) -> u64 {
        self.start_of(self.count())
    }

    /// The value at `start` and where it ends, unless it is damaged. Damage to the head alone is mended, since a value tells its own length.
    fn read_within<T: BorshDeserialize>(&self, start: u64, limit: u64) -> Result<Option<(T, u64)>> {
        let Some((length, sum)) = self.head(start)? else { return Ok(None) };
        let body_at = start + HEAD as u64;
        let room = limit.saturating_sub(body_at).min(MAX_VALUE as u64) as usize;
        let mut body = self.bytes(body_at, length.min(room))?;
        if (body.len(), checksum(&body)) != (length, sum) {
            if !is_checksum_of(&sum, &body) {
                body = self.bytes(body_at, room)?;
                let mut rest = &body[..];
                let Ok(_) = T::deserialize(&mut rest) else { return Ok(None) };
                body.truncate(body.len() - rest.len());
            }
            if !is_checksum_of(&sum, &body) {
                return Ok(None);
            }
            // If this fails, the next read does the same again.
            _ = self.file.write_at(start, &head_of(&body));
        }
        Ok(Some((self.decode(&body)?, body_at + body.len() as u64)))
    }

    fn decode<T: BorshDeserialize>(&self, sound: &[u8]) -> Result<T> {
        borsh::from_slice(sound).map_err(|_| Unknown::at(self.file.path()))
    }

    fn head(&self, start: u64) -> Result<Option<(usize, Digest)>> {
        self.bytes(start, HEAD).map(|bytes| parse_head(&bytes))
    }

    /// So many bytes, or as many as there are.
    fn bytes(&self, start: u64, most: usize) -> Result<Vec<u8>> {
        let within = |length: u64| length.saturating_sub(start).min(most as u64) as usize;
        let mut bytes = vec![0; within(self.length)];
        if !bytes.is_empty() && !self.file.read_at(start, &mut bytes)? {
            bytes.truncate(within(self.file.length()?));
            self.file.read_at(start, &mut bytes)?;
        }
        Ok(bytes)
    }
}

fn parse_head(bytes: &[u8]) -> Option<(usize, Digest)> {
    borsh::from_slice(bytes.get(..HEAD)?).ok().map(|(length, sum): (u32, Digest)| (length as usize, sum))
}

fn head_of(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32).to_le_bytes(), &checksum(body).0[..]].concat()
}

fn frame(value: &impl BorshSerialize) -> Vec<u8> {
    let body = wire::encode(value);
    [&head_of(&body)[..], &body].concat()
}

pub fn checksum(bytes: &[u8]) -> Digest {
    Digest::of("frame", bytes)
}

/// Whether some bytes have a checksum, which may itself be a little damaged.
pub fn is_checksum_of(sum: &Digest, bytes: &[u8]) -> bool {
    checksum(bytes).0.iter().zip(&sum.0).filter(|(ours, theirs)| ours == theirs).count() >= TELLING_BYTES
}
