//! A file that is kept twice, since no other node may have what is in it. The second copy begins with a checksum.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_disk::{Dir, FileError, Result, Stamp};
use ledgerline_messages::wire;
use ledgerline_sharing::Digest;

use super::frames::{Unknown, checksum, is_checksum_of};

/// Copies that differ in more bytes than this are not mended from each other.
const MOST_DIFFERENCES: usize = 8;

/// What the two files hold.
pub struct Copies<T> {
    /// The first, if it decodes. It may be damaged all the same.
    pub(crate) plain: Option<T>,
    /// The second, if it is sound.
    pub(crate) checked: Option<T>,
    /// Whether the first is missing.
    pub(crate) is_absent: bool,
    /// Why one of them cannot be read, if so. It may yet be sound.
    pub(crate) failure: Option<FileError>,
}

fn second(name: &str) -> String {
    format!("{name}.copy")
}

/// Fails if the second is sound and cannot be decoded.
pub fn read<T: BorshDeserialize>(dir: &Dir, name: &str) -> Result<Copies<T>> {
    let files = [dir.read(name), dir.read(second(name))];
    let is_absent = matches!(files[0], Ok(None));
    let mut failure = None;
    let [plain, copy] = files.map(|file| file.map_err(|error| failure = Some(error)).ok().flatten());
    let checked = copy.and_then(|copy| sound_part(&copy, plain.as_deref().unwrap_or_default()));
    let checked =
        checked.map(|bytes| borsh::from_slice(&bytes).map_err(|_| Unknown::at(&dir.path().join(name)))).transpose()?;
    Ok(Copies { plain: plain.and_then(|bytes| borsh::from_slice(&bytes).ok()), checked, is_absent, failure })
}

/// The bytes that have the second copy's checksum: either copy's, or the second's with one byte of the first's.
fn sound_part(copy: &[u8], plain: &[u8]) -> Option<Vec<u8>> {
    let (&sum, body) = copy.split_first_chunk()?;
    let differences = (0..body.len().min(plain.len())).filter(|&at| body[at] != plain[at]).take(MOST_DIFFERENCES);
    let mended = differences.map(|at| [&body[..at], &plain[at..=at], &body[at + 1..]].concat());
    [body, plain].into_iter().map(Vec::from).chain(mended).find(|bytes| is_checksum_of(&Digest(sum), bytes))
}

/// Replaces each file in one step, and waits for the disk.
pub fn write(dir: &Dir, name: &str, value: &impl BorshSerialize) -> Result<()> {
    let bytes = wire::encode(value);
    dir.replace(name, &bytes)?;
    dir.replace(second(name), &[&checksum(&bytes).0[..], &bytes].concat())
}

pub fn stamps(dir: &Dir, name: &str) -> Result<[Option<Stamp>; 2]> {
    Ok([dir.stamp(name)?, dir.stamp(second(name))?])
}

pub fn remove(dir: &Dir, name: &str) -> Result<()> {
    dir.remove(second(name)).and_then(|()| dir.remove(name))
}
