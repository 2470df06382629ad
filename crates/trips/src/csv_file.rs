//! CSV, with a header line.

use std::io::{self, Read};

use csv::{ByteRecord, ReaderBuilder, Terminator};

use crate::columns::{self, Positions, Record, Source};
use crate::quoting::{Checked, Quoting};
use crate::{Place, ReadError};

pub(crate) struct CsvSource<R> {
    reader: csv::Reader<io::Chain<Checked<R>, &'static [u8]>>,
    record: ByteRecord,
    header: Vec<String>,
    positions: Positions,
}

impl<R: Read> CsvSource<R> {
    pub fn new(input: R, needs_driver: bool) -> Result<Self, ReadError> {
        // When every record ends just after a line feed, the reader's count of lines says where the record was.
        let input = Checked(input, Quoting::new(b',')).chain(b"\n".as_slice());
        let mut reader = ReaderBuilder::new().flexible(true).terminator(Terminator::Any(b'\n')).from_reader(input);
        let header = reader.byte_headers().map_err(io::Error::from)?;
        if header.as_slice().trim_ascii_end().windows(2).any(|pair| pair[0] == b'\r' && pair[1] != b'\n') {
            return Err(ReadError::BareReturn);
        }
        let header: Vec<_> = header.iter().map(|name| String::from_utf8_lossy(name).trim().to_owned()).collect();
        Ok(Self { positions: columns::find(&header, needs_driver)?, reader, record: ByteRecord::new(), header })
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
            if self.record.len() > 1 || !self.record.as_slice().trim_ascii().is_empty() {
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
        Ok(Some(Record { place, cells: self.positions.map(|position| position.map(cell).unwrap_or_default()) }))
    }
}
