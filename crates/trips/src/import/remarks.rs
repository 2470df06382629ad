//! The lines of words above and below a table. They say nothing of any one row, but may of all.

use super::{ImportError, Table};
use crate::text::words::{is_undone, looks, says, speaks_of_other_money};

const MOST_QUOTED: usize = 160;

/// Refuses a table that is said to be in another currency. If a line may change what its rows mean, they are all in doubt.
pub fn heed(table: &mut Table) -> Result<(), ImportError> {
    let worded = table.rows.iter().filter(|row| !row.cells.texts().any(|it| looks(it, "digit")));
    let others = worded.chain(&table.totals).map(|it| (it.place.row, it.cells.joined()));
    if let Some((row, _)) = table.remarks.iter().cloned().chain(others).find(|(_, text)| speaks_of_other_money(text)) {
        return Err(ImportError::OtherMoney(row));
    }
    let [first, last] = [table.rows.first(), table.rows.last()].map(|it| it.map_or(0, |it| it.place.row));
    let mut outside = table.remarks.iter().filter(|(row, _)| !(first..last).contains(row));
    if let Some((_, text)) = outside.find(|(_, text)| is_telling(text)) {
        let text = beginning(text);
        for row in &table.rows {
            table.signs.entry(row.place.row).or_insert_with(|| format!("the line \"{text}\" may be about it"));
        }
    }
    Ok(())
}

/// No more than the beginning of a line, since each row that it bears on has a copy.
pub fn beginning(line: &str) -> String {
    line.char_indices().nth(MOST_QUOTED).map_or_else(|| line.into(), |(at, _)| line[..at].to_owned() + "…")
}

/// Whether a remark on all the rows may change what they mean.
pub fn is_telling(text: &str) -> bool {
    is_undone(text) || says(text, "utc") || says(text, "gross") || speaks_of_other_money(text)
}
