//! A start and an end in one cell, such as 9:30-9:55.

use std::sync::LazyLock;

use regex::Regex;

use super::Table;
use super::twelve_hours::{from_hour, is_bare};
use crate::text::clock::{is_dateless, time_of_day};
use crate::text::pattern;
use crate::text::words::{is_plain_figure, looks, most};

/// A time is hardly followed by an offset that, as a time, would be so soon after it.
const LONGEST_S: i64 = 3 * 3600;

static RANGE: LazyLock<Regex> = LazyLock::new(|| {
    let half = r" ?[ap]\.?m?\.?";
    let time = format!(r"\d\d?(?:(?::\d\d){{1,2}}(?:{half})?|{half})");
    pattern(&format!(r"(?i)^((?:.* )?{time})(?: ?[-–—~→/] ?| ?-> ?| to | a | until )({time})$"))
});
/// An hour alone at one end of a range whose other end has AM or PM, as in 7 to 7:25pm.
static BARE_HOURS: LazyLock<[Regex; 2]> = LazyLock::new(|| {
    let (to, time) = (r"(?: ?[-–—] ?| to )", r"\d\d?(?::\d\d)? ?[ap]\.?m?\.?");
    [format!(r"(?i)^(\d\d?)({to}{time})$"), format!(r"(?i)^({time}{to}\d\d?)()$")].map(|it| pattern(&it))
});
/// As a program writes an offset from UTC.
static OFFSET: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?i)\d:\d\d( ?[ap]\.?m\.?)? ?-(0\d|1[0-2]):[03]0$"));

/// Gives such hours their minutes, so that they are seen to be times. Returns whether there were any.
pub fn complete(table: &mut Table) -> bool {
    let mut has_any = false;
    for at in 0..table.header.len() {
        let fits = |cell: &str| BARE_HOURS.iter().find(|it| !is_plain_figure(cell) && it.is_match(cell));
        if table.filled(&table.header[at]).into_iter().any(|it| fits(it).is_some()) {
            has_any |= table.rewrite(at, |_, cell| Some(fits(cell)?.replace(cell, "$1:00$2").into()));
        }
    }
    has_any
}

/// Leaves the starts in a column of ranges, and moves the ends to a new column, whose heading it returns.
pub fn split(table: &mut Table, column: &str) -> Option<String> {
    let at = table.find(column)?;
    has_ranges(table, column).then(|| table.split(at, halves))
}

/// Whether what follows the times of a column is their ends, and not their offsets.
pub fn has_ranges(table: &Table, column: &str) -> bool {
    let ranges = Vec::from_iter(table.filled(column).into_iter().filter_map(|cell| Some((cell, halves(cell)?))));
    most(&ranges, |(cell, halves)| !is_offset(cell, halves))
}

/// One AM or PM does for both.
pub fn halves(cell: &str) -> Option<[String; 2]> {
    let parts = RANGE.captures(cell)?;
    let (start, end) = (&parts[1], &parts[2]);
    let hour = |time| Some((time_of_day(time)? / 3600) as u32);
    Some(match [start, end].map(|it| looks(it, "half_day")) {
        [true, false] if is_bare(end) => [start.into(), from_hour(end, hour(start)?)],
        [false, true] if is_bare(start) => [from_hour(start, (hour(end)? + 13) % 24), end.into()],
        _ => [start.into(), end.into()],
    })
}

/// Only programs write offsets. They give a date or seconds, or put one after AM or PM with a sign of its own.
fn is_offset(cell: &str, [start, end]: &[String; 2]) -> bool {
    let length = time_of_day(start).zip(time_of_day(end)).map(|(start, end)| end - start);
    let is_short = length.is_some_and(|it| (1..=LONGEST_S).contains(&it));
    let is_signed = looks(start, "half_day") && (cell.contains(" -") || !is_short);
    OFFSET.is_match(cell) && (is_signed || start.matches(':').count() > 1 || !is_dateless(start) && !is_short)
}
