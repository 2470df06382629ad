//! Parquet. Values of whatever type are turned into the text that a CSV file would have.

use std::cell::Cell;
use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind, set_hook, take_hook};
use std::sync::Once;

use chrono::DateTime;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type as Physical};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescriptor;

use super::columns::{self, Positions, READ, Record, STARTED_AT, Source};
use super::error::{Place, ReadError};
use super::extra::Extra;
use super::parquet_footer;

/// The rows decoded at a time.
const BATCH: usize = 1024;

pub(crate) struct ParquetSource {
    file: SerializedFileReader<File>,
    positions: Positions,
    extras: Vec<Extra>,
    next_group: usize,
    /// Of the current row group, each with its index in `batch`.
    columns: Vec<(usize, Column)>,
    left_in_group: usize,
    /// The values of each of [`READ`], and then of each extra column.
    batch: Vec<Vec<Vec<u8>>>,
    left_in_batch: std::ops::Range<usize>,
    rows_read: u64,
}

impl ParquetSource {
    pub fn new(file: File, needs_driver: bool) -> Result<Self, ReadError> {
        let thread = std::thread::Builder::new().stack_size(parquet_footer::STACK_BYTES);
        let file = thread.spawn(|| guarded(|| parquet_footer::open(file)))?.join().or(Err(ReadError::Damaged))??;
        let leaves = file.metadata().file_metadata().schema_descr().columns();
        let header: Vec<_> =
            leaves.iter().map(|leaf| leaf.path().parts().first().cloned().unwrap_or_default()).collect();
        let positions = columns::find(&header, needs_driver)?;
        let mut extras = Extra::all(&header, &positions);
        // A list is no amount, and no status.
        extras.retain(|it| Meaning::of(&leaves[it.position], READ.len()).is_ok());
        Ok(Self {
            file,
            positions,
            next_group: 0,
            columns: Vec::new(),
            left_in_group: 0,
            batch: vec![Vec::new(); READ.len() + extras.len()],
            extras,
            left_in_batch: 0..0,
            rows_read: 0,
        })
    }

    fn open_group(&mut self) -> Result<(), ReadError> {
        let group = self.file.get_row_group(self.next_group)?;
        self.next_group += 1;
        self.left_in_group = usize::try_from(group.metadata().num_rows()).map_err(ParquetError::from)?;
        self.columns.clear();
        let extras = self.extras.iter().map(|it| Some(it.position));
        for (index, position) in self.positions.into_iter().chain(extras).enumerate() {
            let Some(position) = position else { continue };
            let meaning = Meaning::of(group.metadata().column(position).column_descr(), index)?;
            self.columns.push((index, Column { reader: group.get_column_reader(position)?, meaning }));
        }
        Ok(())
    }

    /// Decodes more rows, if there are any.
    fn refill(&mut self) -> Result<bool, ReadError> {
        while self.left_in_group == 0 {
            if self.next_group == self.file.num_row_groups() {
                return Ok(false);
            }
            self.open_group()?;
        }
        let rows = self.left_in_group.min(BATCH);
        for (index, column) in &mut self.columns {
            self.batch[*index] = column.read(rows)?;
        }
        self.left_in_group -= rows;
        self.left_in_batch = 0..rows;
        Ok(true)
    }
}

impl Source for ParquetSource {
    fn next(&mut self) -> Result<Option<Record<'_>>, ReadError> {
        if self.left_in_batch.is_empty() && !guarded(|| self.refill())? {
            return Ok(None);
        }
        self.rows_read += 1;
        Ok(self.left_in_batch.next().map(|row| {
            let cell = |index: usize| self.batch[index].get(row).map(Vec::as_slice).unwrap_or_default();
            let extras = (READ.len()..self.batch.len()).map(cell).collect();
            Record { place: Place::Row(self.rows_read), cells: std::array::from_fn(cell), extras }
        }))
    }

    fn extras(&self) -> &[Extra] {
        &self.extras
    }

    fn is_zoneless(&self) -> bool {
        let leaves = self.file.metadata().file_metadata().schema_descr().columns();
        let meaning = self.positions[STARTED_AT].map(|position| Meaning::of(&leaves[position], STARTED_AT));
        matches!(meaning, Some(Ok(Meaning::LocalTime { .. })))
    }
}

/// The decoder panics on some damaged files. That is an error like any other, and nothing is printed. A source is dropped
/// after any error, so its state no longer matters.
fn guarded<T>(decode: impl FnOnce() -> Result<T, ReadError>) -> Result<T, ReadError> {
    thread_local!(static IS_DECODING: Cell<bool> = const { Cell::new(false) });
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = take_hook();
        set_hook(Box::new(move |panic| {
            if !IS_DECODING.get() {
                usual(panic);
            }
        }));
    });
    IS_DECODING.set(true);
    let outcome = catch_unwind(AssertUnwindSafe(decode));
    IS_DECODING.set(false);
    outcome.unwrap_or(Err(ReadError::Damaged))
}

/// What a column's stored values stand for.
#[derive(Clone, Copy, PartialEq)]
enum Meaning {
    Plain,
    /// An extra column with no annotation, whose bytes may be text or a blob.
    Untyped,
    Unsigned,
    Uuid,
    Decimal {
        scale: usize,
    },
    /// A wall-clock time without a zone. It is given the offset zero, which queries never see.
    LocalTime {
        nanoseconds: i64,
    },
}

impl Meaning {
    fn of(column: &ColumnDescriptor, index: usize) -> Result<Self, ReadError> {
        use ConvertedType as Type;
        let unreadable = Err(ReadError::ColumnType(READ.get(index).copied().unwrap_or_default()));
        let is_extra = index >= READ.len();
        let has_text = match column.physical_type() {
            Physical::INT96 | Physical::BOOLEAN => is_extra,
            _ => true,
        };
        if !has_text || column.max_rep_level() > 0 || column.path().parts().len() > 1 {
            return unreadable;
        }
        Ok(match (column.logical_type_ref(), column.converted_type()) {
            (Some(LogicalType::Timestamp(time)), _) if index == STARTED_AT || is_extra => match time.unit {
                _ if time.is_adjusted_to_u_t_c && !is_extra => return Err(ReadError::NoLocalTime),
                TimeUnit::MILLIS => Self::LocalTime { nanoseconds: 1_000_000 },
                TimeUnit::MICROS => Self::LocalTime { nanoseconds: 1000 },
                TimeUnit::NANOS => Self::LocalTime { nanoseconds: 1 },
            },
            _ if column.physical_type() == Physical::INT96 => Self::LocalTime { nanoseconds: 1 },
            (_, Type::DATE) if is_extra => Self::LocalTime { nanoseconds: 86_400_000_000_000 },
            (_, Type::TIMESTAMP_MILLIS) if is_extra => Self::LocalTime { nanoseconds: 1_000_000 },
            (_, Type::TIMESTAMP_MICROS) if is_extra => Self::LocalTime { nanoseconds: 1000 },
            (Some(LogicalType::Uuid), _) => Self::Uuid,
            (_, Type::DECIMAL) if (0..=38).contains(&column.type_scale()) => {
                Self::Decimal { scale: column.type_scale() as usize }
            }
            (_, Type::UINT_8 | Type::UINT_16 | Type::UINT_32 | Type::UINT_64) => Self::Unsigned,
            (_, Type::INT_8 | Type::INT_16 | Type::INT_32 | Type::INT_64 | Type::UTF8 | Type::ENUM) => Self::Plain,
            (None, Type::NONE) if is_extra => Self::Untyped,
            (None | Some(LogicalType::Unknown), Type::NONE) => Self::Plain,
            _ => return unreadable,
        })
    }

    fn integer(self, signed: i64, unsigned: u64) -> Vec<u8> {
        let text = match self {
            Self::Plain | Self::Untyped | Self::Uuid => signed.to_string(),
            Self::Unsigned => unsigned.to_string(),
            Self::Decimal { scale } => decimal(signed.into(), scale),
            Self::LocalTime { nanoseconds } => match signed.checked_mul(nanoseconds) {
                Some(time) => DateTime::from_timestamp_nanos(time).to_rfc3339(),
                None => signed.to_string(),
            },
        };
        text.into_bytes()
    }

    fn bytes(self, bytes: &[u8]) -> Vec<u8> {
        match (self, bytes) {
            (Self::Decimal { scale }, [first, rest @ ..]) if rest.len() < 16 => {
                let value = rest.iter().fold(i128::from(*first as i8), |value, &byte| value << 8 | i128::from(byte));
                decimal(value, scale).into_bytes()
            }
            (Self::Uuid, _) => {
                let hyphen = |index| if [4, 6, 8, 10].contains(&index) { "-" } else { "" };
                bytes
                    .iter()
                    .enumerate()
                    .flat_map(|(index, byte)| format!("{}{byte:02x}", hyphen(index)).into_bytes())
                    .collect()
            }
            (Self::Untyped, _) if str::from_utf8(bytes).is_err() => "(bytes)".into(),
            _ => bytes.to_vec(),
        }
    }
}

fn decimal(value: i128, scale: usize) -> String {
    let (sign, unit, digits) = (if value < 0 { "-" } else { "" }, 10u128.pow(scale as u32), value.unsigned_abs());
    if scale == 0 { value.to_string() } else { format!("{sign}{}.{:0scale$}", digits / unit, digits % unit) }
}

/// pandas marks a gap with NaN.
fn float(value: f64) -> Vec<u8> {
    if value.is_nan() { Vec::new() } else { value.to_string().into_bytes() }
}

struct Column {
    reader: ColumnReader,
    meaning: Meaning,
}

impl Column {
    /// The text of the next `rows` values.
    fn read(&mut self, rows: usize) -> Result<Vec<Vec<u8>>, ParquetError> {
        let meaning = self.meaning;
        match &mut self.reader {
            ColumnReader::Int32ColumnReader(r) => cells(r, rows, |&v| meaning.integer(v.into(), (v as u32).into())),
            ColumnReader::Int64ColumnReader(r) => cells(r, rows, |&v| meaning.integer(v, v as u64)),
            ColumnReader::FloatColumnReader(r) => cells(r, rows, |&v| float(v.into())),
            ColumnReader::DoubleColumnReader(r) => cells(r, rows, |&v| float(v)),
            ColumnReader::ByteArrayColumnReader(r) => cells(r, rows, |v| meaning.bytes(v.data())),
            ColumnReader::FixedLenByteArrayColumnReader(r) => cells(r, rows, |v| meaning.bytes(v.data())),
            ColumnReader::BoolColumnReader(r) => cells(r, rows, |v| v.to_string().into_bytes()),
            ColumnReader::Int96ColumnReader(r) => cells(r, rows, |v| meaning.integer(v.to_nanos(), 0)),
        }
    }
}

fn cells<T: DataType>(
    reader: &mut ColumnReaderImpl<T>,
    rows: usize,
    text: impl Fn(&T::T) -> Vec<u8>,
) -> Result<Vec<Vec<u8>>, ParquetError> {
    let (mut present, mut values) = (Vec::new(), Vec::new());
    if reader.read_records(rows, Some(&mut present), None, &mut values)?.0 < rows {
        return Err(ParquetError::EOF("a column is shorter than its row group".into()));
    }
    // A column that cannot have gaps gives no levels.
    present.resize(rows, 1);
    let mut values = values.iter().map(text);
    Ok(present.iter().map(|&level| if level > 0 { values.next().unwrap_or_default() } else { Vec::new() }).collect())
}
