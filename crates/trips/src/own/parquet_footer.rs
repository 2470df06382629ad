//! Opening a Parquet file. The library builds its schema by recursion, so a very deep one would overflow the stack.

use std::fs::File;

use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;
use parquet::file::reader::{ChunkReader, FileReader, Length, SerializedFileReader};
use parquet::schema::types::Type;

use super::error::ReadError;

/// Columns and groups of them. No schema is deeper than it has those.
const MOST_FIELDS: u64 = 10_000;
const MOST_LEVELS: usize = 100;
/// Enough for so many fields, each within the last.
pub(crate) const STACK_BYTES: usize = 8192 * MOST_FIELDS as usize;

/// It must be called on such a stack. What it returns needs none.
pub(crate) fn open(file: File) -> Result<SerializedFileReader<File>, ReadError> {
    let end = file.len().checked_sub(FOOTER_SIZE as u64).ok_or(ReadError::Damaged)?;
    let length = FooterTail::try_from(&file.get_bytes(end, FOOTER_SIZE)?[..])?.metadata_length();
    let start = end.checked_sub(length as u64).ok_or(ReadError::Damaged)?;
    if count_fields(&file.get_bytes(start, length.min(32))?).ok_or(ReadError::Damaged)? > MOST_FIELDS {
        return Err(ReadError::LargeSchema);
    }
    let reader = SerializedFileReader::new(file)?;
    if levels(reader.metadata().file_metadata().schema()) > MOST_LEVELS {
        Err(ReadError::LargeSchema)
    } else {
        Ok(reader)
    }
}

/// In Thrift's compact encoding, a footer begins with its version and then the length of its schema.
fn count_fields(footer: &[u8]) -> Option<u64> {
    let [0x15, _version, 0x19, list, rest @ ..] = footer else { return None };
    if list >> 4 < 15 {
        return Some((list >> 4).into());
    }
    let digits = &rest[..=rest.iter().take(9).position(|it| it & 0x80 == 0)?];
    Some(digits.iter().rev().fold(0, |count, digit| count << 7 | u64::from(digit & 0x7f)))
}

fn levels(field: &Type) -> usize {
    if field.is_group() { 1 + field.get_fields().iter().map(|it| levels(it)).max().unwrap_or(0) } else { 0 }
}
