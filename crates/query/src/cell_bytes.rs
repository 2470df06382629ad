//! How a table's cells are written for the log, in its answer and in its progress.
//!
//! Up to half of a table's values are tests, which are 0 or 1. At 16 bytes each the largest tables would not fit in an entry. So a
//! long table is written *compactly*: its count of cells has the top bit set, and a 0 or a 1 takes one byte.

use std::io::{Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Table;

/// Up to so many bytes, cells are written as borsh writes any list.
const LONG: usize = 256 << 10;
const IS_COMPACT: u32 = 1 << 31;

#[derive(BorshSerialize, BorshDeserialize)]
enum Compact {
    Zero,
    One,
    Other(i128),
}

impl Compact {
    fn of(value: i128) -> Self {
        match value {
            0 => Self::Zero,
            1 => Self::One,
            _ => Self::Other(value),
        }
    }

    fn value(self) -> i128 {
        match self {
            Self::Zero => 0,
            Self::One => 1,
            Self::Other(value) => value,
        }
    }
}

/// For borsh's `serialize_with`.
pub fn write(cells: &[Option<Vec<i128>>], writer: &mut impl Write) -> Result<()> {
    let compact = |values: &Vec<i128>| Vec::from_iter(values.iter().copied().map(Compact::of));
    let compact = cells.iter().map(|cell| cell.as_ref().map(compact));
    let plain = borsh::object_length(cells)?;
    if plain <= LONG || plain <= compact.clone().map(|cell| borsh::object_length(&cell)).sum::<Result<usize>>()? {
        return cells.serialize(writer);
    }
    (cells.len() as u32 | IS_COMPACT).serialize(writer)?;
    compact.into_iter().try_for_each(|cell| cell.serialize(writer))
}

/// For borsh's `deserialize_with`.
pub fn read(reader: &mut impl Read) -> Result<Vec<Option<Vec<i128>>>> {
    let count = u32::deserialize_reader(reader)?;
    let cell = |_| {
        if count & IS_COMPACT == 0 {
            return Option::deserialize_reader(reader);
        }
        let cell = Option::<Vec<Compact>>::deserialize_reader(reader)?;
        Ok(cell.map(|values| values.into_iter().map(Compact::value).collect()))
    };
    (0..count & !IS_COMPACT).map(cell).collect()
}

/// No fewer bytes than a table's cells take, with the tests of its audit.
pub fn most(table: &Table) -> usize {
    let values: usize = table.measures.iter().map(|it| if it.is_a_test() { 1 } else { 1 + size_of::<i128>() }).sum();
    let cells = size_of::<u32>() + table.grouping.cells() * (1 + size_of::<u32>() + values);
    cells.max(LONG) + table.audit.as_ref().map_or(0, |audit| audit.tested().len())
}
