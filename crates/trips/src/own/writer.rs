//! Writing trips.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use ledgerline_query::Trip;
use parquet::basic::Compression;
use parquet::data_type::{ByteArray, ByteArrayType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use super::columns::{COLUMNS, FIRST_NUMBER, Row};

/// The rows of a Parquet row group, which wait in memory.
const GROUP: usize = 1 << 16;

/// Writes a file that [`Reader`](crate::Reader) reads. It is whole only after [`Writer::finish`].
pub struct Writer(Format);

enum Format {
    Csv(Box<csv::Writer<File>>),
    Parquet(Box<SerializedFileWriter<File>>, Vec<Row>),
}

impl Writer {
    /// Writes Parquet if the name ends in `.parquet`, and otherwise CSV.
    pub fn create(path: impl AsRef<Path>) -> io::Result<Self> {
        let file = File::create(&path)?;
        if path.as_ref().extension().is_some_and(|extension| extension.eq_ignore_ascii_case("parquet")) {
            return Ok(Self(Format::Parquet(Box::new(parquet_writer(file)?), Vec::new())));
        }
        let mut writer = csv::Writer::from_writer(file);
        writer.write_record(COLUMNS)?;
        Ok(Self(Format::Csv(Box::new(writer))))
    }

    /// Adds a row.
    pub fn write(&mut self, driver_id: &str, trip: &Trip) -> io::Result<()> {
        let row = Row::new(driver_id, trip);
        match &mut self.0 {
            Format::Csv(writer) => {
                let numbers = row.numbers.map(|number| number.map(|number| number.to_string()).unwrap_or_default());
                writer.write_record(row.texts.iter().chain(&numbers))?;
            }
            Format::Parquet(writer, rows) => {
                if rows.len() == GROUP {
                    write_group(writer, rows)?;
                    rows.clear();
                }
                rows.push(row);
            }
        }
        Ok(())
    }

    /// Writes all that is left.
    pub fn finish(self) -> io::Result<()> {
        match self.0 {
            Format::Csv(mut writer) => writer.flush(),
            Format::Parquet(mut writer, rows) => {
                write_group(&mut writer, &rows)?;
                Ok(writer.close().map(drop)?)
            }
        }
    }
}

/// Times are text, since Parquet's own have no room for an offset.
fn parquet_writer(file: File) -> Result<SerializedFileWriter<File>, ParquetError> {
    let (texts, numbers) = COLUMNS.split_at(FIRST_NUMBER);
    let texts = texts.iter().map(|name| format!("required binary {name} (STRING);"));
    let fields: String = texts.chain(numbers.iter().map(|name| format!("optional int64 {name};"))).collect();
    let schema = parse_message_type(&format!("message trips {{ {fields} }}"))?;
    let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
    SerializedFileWriter::new(file, Arc::new(schema), Arc::new(properties))
}

fn write_group(writer: &mut SerializedFileWriter<File>, rows: &[Row]) -> Result<(), ParquetError> {
    let mut group = writer.next_row_group()?;
    let mut index = 0usize;
    while let Some(mut column) = group.next_column()? {
        if let Some(number) = index.checked_sub(FIRST_NUMBER) {
            let cells = rows.iter().map(|row| row.numbers[number]);
            let present: Vec<_> = cells.clone().map(|cell| i16::from(cell.is_some())).collect();
            let values: Vec<_> = cells.flatten().map(i64::from).collect();
            column.typed::<Int64Type>().write_batch(&values, Some(&present), None)?;
        } else {
            let values: Vec<_> = rows.iter().map(|row| ByteArray::from(row.texts[index].as_str())).collect();
            column.typed::<ByteArrayType>().write_batch(&values, None, None)?;
        }
        column.close()?;
        index += 1;
    }
    group.close().map(drop)
}
