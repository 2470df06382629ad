//! Dates that a spreadsheet took the wrong way round: 11/6 was typed for June, and stored as November 6.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use regex_lite::Regex;

use super::guess::date_order;
use super::{Recipe, Table, pattern};

static STORED: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(\d{4})([/-])(\d\d)[/-](\d\d)"));

/// One that may be. All stored dates must allow it, and either others were left as text, or a workbook has one day in many months.
pub fn example<'a>(table: &'a Table, recipe: &Recipe) -> Option<&'a str> {
    let cells = table.filled(recipe.column("started_on").or(recipe.column("started_at")).filter(|_| recipe.guessed)?);
    let stored = Vec::from_iter(cells.iter().filter_map(|cell| STORED.captures(cell)));
    let [months, days] = [3, 4].map(|at| BTreeSet::from_iter(stored.iter().map(|it| &it[at])));
    let first = stored.iter().find(|it| it[3] != it[4]).filter(|_| days.last() <= Some(&"12"))?;
    let is_monthly = &first[2] == "/" && days.len() == 1 && months.len() > 1;
    (is_monthly || date_order(&cells).is_some()).then_some(first.get(0)?.as_str())
}

/// A cell with its date as the driver meant it.
pub fn as_meant(recipe: &Recipe, cell: &str) -> String {
    if recipe.answer("dates_swapped") == Some(true) { STORED.replace(cell, "$1$2$4$2$3").into() } else { cell.into() }
}
