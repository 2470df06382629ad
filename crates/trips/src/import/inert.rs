//! Columns that tell of a trip and cannot change it: addresses, shops, ids and the like. The heading alone is never enough,
//! since a driver may put a mark or an amount in any column. Every cell must be of its kind too.

use std::collections::HashSet;
use std::sync::LazyLock;

use regex::Regex;
use serde::Deserialize;

use super::amount::{own_parts, unit_called};
use crate::text::clock::time_of_day;
use crate::text::words::{looks, names_other_money, says, usual_name, words};
use crate::text::{embedded, pattern};

#[derive(Deserialize)]
struct Kinds {
    /// The words that may come before or after any kind's own, as in "Pickup ZIP".
    qualifiers: String,
    kinds: Vec<Kind<String>>,
    /// Headings under which any difference matters, as one between two drivers does.
    must_not_vary: String,
    /// Cells that are no amount under any heading, such as long ids.
    anywhere: String,
}

#[derive(Deserialize)]
struct Kind<P> {
    heading: P,
    /// Without a pattern, they are names.
    cells: Option<P>,
    /// A column with fewer different cells may be a status.
    #[serde(default)]
    fewest: usize,
    /// Whether the heading may as well be that of a figure.
    #[serde(default)]
    may_be_other: bool,
}

static WRITTEN: LazyLock<Kinds> = LazyLock::new(|| embedded(include_str!("../../recipes/inert.json")));
static ANYWHERE: LazyLock<Regex> = LazyLock::new(|| pattern(&WRITTEN.anywhere));
static MUST_NOT_VARY: LazyLock<Regex> = LazyLock::new(|| pattern(&WRITTEN.must_not_vary));
static KINDS: LazyLock<Vec<Kind<Regex>>> = LazyLock::new(|| {
    let compiled = |kind: &Kind<String>| Kind {
        heading: pattern(&format!("^(({0}) )*({1})( ({0}))*$", WRITTEN.qualifiers, kind.heading)),
        cells: kind.cells.as_deref().map(pattern),
        fewest: kind.fewest,
        may_be_other: kind.may_be_other,
    };
    WRITTEN.kinds.iter().map(compiled).collect()
});

fn kinds_of(heading: &str) -> impl Iterator<Item = &'static Kind<Regex>> {
    let heading = words(&heading.replace('#', " number "));
    KINDS.iter().filter(move |kind| kind.heading.is_match(&heading))
}

/// Whether a heading is that of such a column, whatever is under it.
pub fn is_headed_so(heading: &str) -> bool {
    kinds_of(heading).any(|kind| !kind.may_be_other)
}

/// Whether a column is one, by its filled cells in a table of so many rows. Words in only a few rows may set those apart.
pub fn is_inert(heading: &str, cells: &[&str], rows: usize) -> bool {
    let different = HashSet::<&str>::from_iter(cells.iter().copied());
    let all_fit = |fits: &Regex| different.iter().all(|it| fits.is_match(&it.to_lowercase()));
    let is_of = |kind: &Kind<Regex>| match &kind.cells {
        Some(fits) => all_fit(fits) && !different.iter().any(|it| looks(it, "remark")),
        None => 2 * cells.len() > rows && different.len() >= kind.fewest && different.iter().all(|it| is_name(it)),
    };
    let may_be_figure = || ["money", "total", "length", "harmless"].iter().any(|it| says(heading, it));
    if different.len() > 1 && MUST_NOT_VARY.is_match(&words(heading)) {
        return false;
    }
    kinds_of(heading).any(is_of) || cells.len() >= rows && !may_be_figure() && all_fit(&ANYWHERE)
}

fn is_name(cell: &str) -> bool {
    let has_unit = |field| own_parts(cell, field, None).is_some_and(|it| unit_called(field, &it[0].1).is_some());
    (cell.contains(char::is_alphabetic) || cell.len() > 2 && cell.bytes().all(|it| it.is_ascii_digit()))
        && !["mark", "remark", "yes", "no", "dollars"].iter().any(|it| looks(cell, it))
        && !["duration_s", "distance_m"].into_iter().any(has_unit)
        && time_of_day(cell).is_none()
        && usual_name("status", cell).is_none_or(|_| cell == "OK")
        && (!names_other_money(cell) || cell.contains(' '))
}
