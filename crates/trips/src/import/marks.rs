//! Rows of a workbook that are hidden, merged, coloured, styled or struck through, as drivers mark the offers that they did not take.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;

use super::Table;
use super::table::Row;

/// What sets a cell apart from black on white.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Mark {
    pub is_struck: bool,
    /// Those of its text and its fill.
    pub colours: [Option<[u8; 3]>; 2],
    /// Whether it is bold, italic and underlined.
    pub emphasis: [bool; 3],
    /// Whether its fill is hatched or graded, or its format shows nothing.
    pub is_patterned: bool,
    /// Whether parts of its text have fonts of their own.
    pub is_rich: bool,
}

/// All that a sheet shows beside its text. Rows count from 1, and columns from 0.
#[derive(Clone, Default)]
pub struct Marks {
    pub cells: HashMap<(usize, usize), Mark>,
    pub hidden: BTreeSet<usize>,
    /// The rows with a comment on some cell.
    pub noted: BTreeSet<usize>,
    /// The rows that share a figure.
    pub merged: BTreeSet<usize>,
    /// The rows that a rule may colour or strike. No rule is worked out.
    pub ruled: Vec<RangeInclusive<usize>>,
}

/// Adds to the table's signs.
pub fn note(table: &mut Table, marks: &Marks) {
    let mark = |row: &Row, at| marks.cells.get(&(row.place.row, at)).copied();
    // A column that is all in one colour says nothing of any row.
    let tells_apart = |&at: &usize| {
        let has_text = |row: &Row| !row.cells.get(at).is_empty();
        let is_blank = !table.rows.iter().any(has_text);
        let seen =
            BTreeSet::from_iter(table.rows.iter().filter(|row| is_blank || has_text(row)).map(|row| mark(row, at)));
        seen.len() > 1 || !is_blank && seen.iter().flatten().any(|it| it.is_struck)
    };
    let columns =
        Vec::from_iter(BTreeSet::from_iter(marks.cells.keys().map(|it| it.1)).into_iter().filter(tells_apart));
    let of_row = |row| BTreeSet::from_iter(columns.iter().filter_map(|&at| mark(row, at)));
    let rows = Vec::from_iter(table.rows.iter().map(of_row));
    let is_struck = |own: &BTreeSet<Mark>| own.iter().any(|it| it.is_struck);
    // A colour may as well mark the trips that were taken, so then the plain rows are in doubt too.
    let unstruck = || rows.iter().filter(|own| !is_struck(own)).flatten();
    let has_colours = unstruck().any(|it| it.colours != [None; 2]);
    let has_styles = unstruck().next().is_some();
    let mut firsts = HashMap::new();
    for (row, own) in table.rows.iter().map(|it| it.place.row).zip(&rows) {
        let sign = match own {
            _ if marks.hidden.contains(&row) => "it is hidden".into(),
            _ if is_struck(own) => "it is struck through".into(),
            _ if marks.merged.contains(&row) => "it shares a merged cell with another row".into(),
            _ if marks.noted.contains(&row) => "it has a comment".into(),
            _ if has_colours && own.is_empty() => "it has no colour, and other rows have".into(),
            _ if has_colours => format!("it is coloured like row {}", firsts.entry(own).or_insert(row)),
            _ if has_styles => format!("it is styled like row {}", firsts.entry(own).or_insert(row)),
            _ if marks.ruled.iter().any(|it| it.contains(&row)) => "a conditional format may mark it".into(),
            _ => continue,
        };
        table.signs.insert(row, sign);
    }
}
