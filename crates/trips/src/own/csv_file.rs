//! CSV, with a header line.

use std::io::{self, Cursor, Read};

use csv::{ByteRecord, ReaderBuilder, Terminator};

use super::columns::{self, Positions, Record, Source};
use super::error::{Place, ReadError};
use super::extra::Extra;
use crate::text::header;
use crate::text::quoting::{Checked, Quoting};
use crate::text::words::speaks_of_other_money;

/// The header is looked for in so many bytes.
const OPENING: u64 = 1 << 16;

/// The opening of a file, and the rest.
type Resumed<R> = io::Chain<Cursor<Vec<u8>>, R>;

pub(crate) struct CsvSource<R> {
    reader: csv::Reader<io::Chain<Checked<Resumed<R>>, &'static [u8]>>,
    record: ByteRecord,
    header: Vec<String>,
    positions: Positions,
    extras: Vec<Extra>,
}

impl<R: Read> CsvSource<R> {
    pub fn new(mut input: R, needs_driver: bool) -> Result<Self, ReadError> {
        let mut opening = Vec::new();
        input.by_ref().take(OPENING).read_to_end(&mut opening)?;
        let found = header::find(&opening);
        if found.strays.is_empty() {
            if let Some(at) = found.above.iter().position(|it| speaks_of_other_money(it)) {
                return Err(ReadError::OtherMoney(at + 1));
            }
            // A title's lines still count.
            let breaks = Vec::from_iter(opening[..found.offset].iter().copied().filter(|&byte| byte == b'\n'));
            opening.splice(..found.offset, breaks);
        }
        // When every record ends just after a line feed, the reader's count of lines says where the record was.
        let input = Checked(Cursor::new(opening).chain(input), Quoting::new(found.separator)).chain(b"\n".as_slice());
        let mut builder = ReaderBuilder::new();
        let mut reader =
            builder.delimiter(found.separator).flexible(true).terminator(Terminator::Any(b'\n')).from_reader(input);
        let header = reader.byte_headers().map_err(io::Error::from)?;
        if header.as_slice().contains(&0) {
            return Err(ReadError::NotText);
        }
        if header.as_slice().trim_ascii_end().windows(2).any(|pair| pair[0] == b'\r' && pair[1] != b'\n') {
            return Err(ReadError::BareReturn);
        }
        let header = header.iter().map(|name| Some(str::from_utf8(name).ok()?.trim().to_owned()));
        let header: Vec<_> = header.collect::<Option<_>>().ok_or(ReadError::NotText)?;
        let positions = columns::find(&header, needs_driver)?;
        Ok(Self { positions, extras: Extra::all(&header, &positions), reader, record: ByteRecord::new(), header })
    }

    /// The line on which the record just read began.
    fn place(&self) -> Place {
        let breaks = self.record.as_slice().iter().filter(|&&byte| byte == b'\n').count() as u64;
        let earliest = self.record.position().map_or(1, csv::Position::line);
        Place::Line(self.reader.position().line().saturating_sub(1 + breaks).max(earliest))
    }
}

impl<R: Read + Send> Source for CsvSource<R> {
    fn next(&mut self) -> Result<Option<Record<'_>>, ReadError> {
        loop {
            if !self.reader.read_byte_record(&mut self.record).map_err(io::Error::from)? {
                return Ok(None);
            }
            if !self.record.as_slice().trim_ascii().is_empty() {
                break;
            }
        }
        let (place, width) = (self.place(), self.header.len());
        if let Some(column) = self.header.get(self.record.len()) {
            return Err(ReadError::ShortLine { place, column: column.clone() });
        }
        if self.record.len() > width {
            return Err(ReadError::LongLine { place, column: width + 1 });
        }
        let cell = |position: usize| {
            let cell = &self.record[position];
            cell.strip_suffix(b"\r").filter(|_| position + 1 == width).unwrap_or(cell)
        };
        let cells = self.positions.map(|position| position.map(cell).unwrap_or_default());
        Ok(Some(Record { place, cells, extras: self.extras.iter().map(|it| cell(it.position)).collect() }))
    }

    fn extras(&self) -> &[Extra] {
        &self.extras
    }
}
