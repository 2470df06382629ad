//! A further column whose heading says nothing that is known. It may be a status or an amount in any language, so it is passed
//! over only while its cells can be neither.

use crate::text::clock::time_of_day;
use crate::text::words::{is_amount, looks, says, words};

/// The patterns of `headings.json` that tell what a column is.
const KNOWN: &str = "status undone money total currency kind numbering harmless describes named length count remarks \
                     other_matter calendar zone state no_money beside";

/// What a cell is, as far as that could set its row apart.
#[derive(Clone, PartialEq)]
enum Sort {
    Nothing,
    /// An id or a time.
    Label,
    Word(String),
}

#[derive(Clone, Default)]
pub(crate) struct Unknown {
    first: Option<Sort>,
}

impl Unknown {
    /// Nothing if the heading is known. Programs number their rows in a first column that has none.
    pub fn of(heading: &str, position: usize) -> Option<Self> {
        let plain = words(heading);
        let is_index =
            position == 0 && matches!(plain.as_str(), "" | "column 1" | "c0") || plain.starts_with("unnamed 0");
        // A status may be called a code.
        let is_label = heading.ends_with('#') || says(heading, "label") && !plain.ends_with("code");
        (!is_index && !is_label && !KNOWN.split(' ').any(|it| says(heading, it))).then(Self::default)
    }

    /// Whether the next row's cell may be an amount, or is of another sort than those above it.
    pub fn matters(&mut self, cell: &str) -> bool {
        let sort = match cell {
            _ if matches!(&self.first, Some(Sort::Word(first)) if first == cell) => return false,
            _ if looks(cell, "zero") || looks(cell, "nothing") => Sort::Nothing,
            _ if is_id(cell) || looks(cell, "date") || time_of_day(cell).is_some() => Sort::Label,
            _ if is_amount(cell) && !looks(cell, "us_money") => return true,
            _ if looks(cell, "us_money") => Sort::Nothing,
            _ => Sort::Word(cell.into()),
        };
        *self.first.get_or_insert_with(|| sort.clone()) != sort
    }
}

/// Whether it has too many figures for a status, and is too long for an amount.
fn is_id(cell: &str) -> bool {
    let digits = cell.bytes().filter(u8::is_ascii_digit).count();
    let is_plain = cell.bytes().all(|it| it.is_ascii_alphanumeric() || b"#_-".contains(&it));
    is_plain && digits >= 3 && cell.len() >= 5 && (digits == cell.len() || cell.len() >= 8 || !is_amount(cell))
}
