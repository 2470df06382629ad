//! Dates that a spreadsheet took the wrong way round: 11/6 was typed for June, and stored as November 6.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex::Regex;

use super::guess::date_order;
use super::{Recipe, Table};
use crate::text::clock::{date_in, respelt};
use crate::text::pattern;

static STORED: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(\d{4})([/-])(\d\d?)[/-](\d\d?)"));
static YEARLESS: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\d\d?[/.-]\d\d?\.?( |$)"));

/// Whether a table has dates with the year first.
pub fn has_stored(table: &Table) -> bool {
    table.rows.iter().flat_map(|row| row.cells.texts()).any(|it| STORED.is_match(it))
}

/// A spreadsheet writes all its dates in one way. If that is in figures, those in words are the driver's own.
fn in_figures(recipe: &Recipe, cell: &str) -> String {
    if recipe.has_stored_dates { cell.into() } else { respelt(cell) }
}

/// One that may be. All stored dates must allow it, and either others were left as text, or a workbook has fewer days than months.
pub fn example<'a>(table: &'a Table, recipe: &Recipe) -> Option<&'a str> {
    let cells = table.filled(recipe.column("started_on").or(recipe.column(recipe.timed())).filter(|_| recipe.guessed)?);
    let parts = |cell: &'a str| {
        let text = in_figures(recipe, cell);
        let parts = STORED.captures(&text)?;
        Some((cell, [parts[3].parse::<u8>().ok()?, parts[4].parse().ok()?], &parts[2] == "/"))
    };
    let stored = Vec::from_iter(cells.iter().copied().filter_map(parts));
    let [months, days] = [0, 1].map(|at| BTreeSet::from_iter(stored.iter().map(|it| it.1[at])));
    let &(first, _, is_workbooks) = stored.iter().find(|it| it.1[0] != it.1[1]).filter(|_| days.last() <= Some(&12))?;
    let has_text = date_order(&cells).is_some() || cells.iter().any(|it| YEARLESS.is_match(it));
    (is_workbooks && days.len() < months.len() || has_text).then(|| date_in(first))
}

/// A cell with its date as the driver meant it.
pub fn as_meant(recipe: &Recipe, cell: &str) -> String {
    let text = (recipe.answer("dates_swapped") == Some(true))
        .then(|| in_figures(recipe, cell))
        .filter(|it| STORED.is_match(it));
    text.map_or(cell.into(), |it| STORED.replace(&it, "$1$2$4$2$3").into())
}
