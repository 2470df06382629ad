//! Working out the driver's own clock from the ways in which exports write times.

use std::sync::LazyLock;

use chrono::{DateTime, Datelike, FixedOffset, NaiveDate, NaiveDateTime, TimeZone, Timelike, Weekday};
use ledgerline_query::Timestamp;
use regex::Regex;

use super::memo::Memo;
use super::pattern;
use super::tzdb::Zone;
use super::words::{CELLS, is_plain_figure};

static TIME: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"(?i)^(19[7-9]|20\d)\d-\d\d-\d\d[T ]\d\d:\d\d(:[0-5]\d(\.\d{1,9})?)? ?(Z|UTC|[+-]\d\d:?(00|30|45))?$")
});

static LOOSE: LazyLock<Regex> = LazyLock::new(|| {
    pattern(
        r"(?i)^(\d{1,4})[/.-](\d\d?)[/.-](\d{1,4}),? (\d\d?):(\d\d?)(?:(:\d\d)(?:\.\d{1,9})?)? ?(?:([AP])\.? ?M?\.?)?$",
    )
});

static REWRITES: LazyLock<Vec<(Regex, &str)>> =
    LazyLock::new(|| CELLS.rewrites.iter().map(|(from, to)| (pattern(from), to.as_str())).collect());
static NAMED_MONTH: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(\d\d?) ([a-z]{3,}) (\d{4}|\d\d)([ ,]|$)"));
/// Such as 24-Jun-15, either of whose numbers could be the year.
pub static SHORT_NAMED: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(\d\d)([ /-][A-Za-z]{3,}\.?[ /-])(\d\d)\b"));
static CLOCK: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"(?:^|\dt|\d,? )(\d\d?):(\d\d?)(?::(\d\d))? ?(?:([ap])\.? ?m?\.?$)?"));
static AFTER_DATE: LazyLock<Regex> = LazyLock::new(|| pattern(r"(T|,? )\d\d?:\d"));
static DATELESS: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\d\d?:"));

/// No clock is further from UTC.
const MAX_OFFSET_MINUTES: i64 = 14 * 60;

/// Which number comes first in a date such as 12/11/24. Its name serves as the date's unit.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Order {
    #[default]
    Month,
    Year,
    Day,
}

impl Order {
    pub fn name(self) -> &'static str {
        match self {
            Self::Month => "month-first",
            Self::Year => "year-first",
            Self::Day => "day-first",
        }
    }

    pub fn called(name: &str) -> Option<Self> {
        [Self::Month, Self::Year, Self::Day].into_iter().find(|order| order.name() == name)
    }
}

/// What else is known of a time.
pub enum Hint<'a> {
    Nothing,
    /// The same moment in UTC.
    Utc(&'a str),
    /// The name of its zone.
    Zone(&'a str),
}

/// The zone that followed a time in its cell.
#[derive(Clone, Copy, PartialEq)]
pub enum Written {
    /// Minutes ahead of UTC.
    Offset(i64),
    /// People write CST all the year round, so such a name gives little but the region.
    Region(&'static str, Option<Season>),
}

/// What the middle letter of CST or CDT says.
#[derive(Clone, Copy, PartialEq)]
pub enum Season {
    Winter,
    Summer,
}

impl Written {
    pub fn in_any_season(self) -> Self {
        if let Self::Region(region, _) = self { Self::Region(region, None) } else { self }
    }

    /// Nothing if it names the driver's own region. Of a time that the clock shows twice, winter's is the second.
    fn offset(self, wall: NaiveDateTime, hint: &Hint) -> Option<i64> {
        let (region, season) = match self {
            Self::Offset(minutes) => return Some(minutes),
            Self::Region(region, season) => (Zone::called(region)?, season),
        };
        let new_year = NaiveDateTime::from(wall.date().with_ordinal(1)?).and_utc().timestamp();
        let is_own = |own| Zone::called(own).and_then(|it| it.offset_at(new_year)) == region.offset_at(new_year);
        let seconds = match region.offsets_showing(wall)? {
            [first, second] if first != second && season == Some(Season::Winter) => second,
            _ if matches!(hint, Hint::Zone(own) if is_own(own)) => return None,
            [first, _] => first,
        };
        Some(i64::from(seconds) / 60)
    }
}

pub fn timestamp(text: &str, order: Order, hint: Hint) -> Result<Timestamp, String> {
    timestamp_in(text, None, order, hint)
}

/// The same for a time whose zone was taken out of its cell.
pub fn timestamp_in(text: &str, written: Option<Written>, order: Order, hint: Hint) -> Result<Timestamp, String> {
    let (wall, offset) = read(text, order)?;
    let offset = offset.or_else(|| written?.offset(wall, &hint));
    let local = match hint {
        Hint::Nothing => at(wall, offset.ok_or_else(|| format!("\"{text}\" does not say which time zone it is in"))?),
        Hint::Utc(utc) => {
            at(wall, ((wall - read(utc, Order::Month)?.0).num_milliseconds() + 30_000).div_euclid(60_000))
        }
        Hint::Zone(name) => {
            let zone = zone(name)?;
            let shown = |moment: DateTime<FixedOffset>| {
                Some(moment.with_timezone(&FixedOffset::east_opt(zone.offset_at(moment.timestamp())?)?))
            };
            match offset {
                Some(minutes) => at(wall, minutes).and_then(shown),
                None => zone.offsets_showing(wall).and_then(|[first, _]| at(wall, i64::from(first) / 60)),
            }
        }
    };
    local
        .and_then(|it| Timestamp::from_unix(it.timestamp(), it.offset().local_minus_utc()))
        .ok_or_else(|| format!("no local clock showed \"{text}\""))
}

fn zone(name: &str) -> Result<Zone, String> {
    Zone::called(name).ok_or_else(|| format!("\"{name}\" is not a time zone, such as America/Chicago"))
}

/// The same moment on the clock of a zone.
pub fn shown_in(time: Timestamp, name: &str) -> Result<Timestamp, String> {
    let (zone, moment) = (zone(name)?, instant(time));
    Ok(zone.offset_at(moment).and_then(|offset| Timestamp::from_unix(moment, offset)).unwrap_or(time))
}

/// The minutes by which a time says that it is ahead of UTC, if it says.
pub fn own_offset(text: &str) -> Option<i64> {
    TIME.is_match(text).then(|| parts_of(text))??.1
}

/// Its Unix time, in whole seconds.
pub fn instant(time: Timestamp) -> i64 {
    time.local().and_utc().timestamp() - 60 * i64::from(time.offset_minutes())
}

/// What the clock showed, in seconds, whatever zone the text claims.
pub fn wall_seconds(text: &str) -> Result<i64, String> {
    Ok(read(text, Order::Month)?.0.and_utc().timestamp())
}

/// Whether it is a time that lacks its seconds, or is not written with its year first.
pub fn is_loose(text: &str) -> bool {
    let is_whole = TIME.is_match(text) && has_seconds(text);
    !is_whole && read(text, Order::Month).is_ok()
}

pub fn wall_text(wall_seconds: i64) -> String {
    format!("{:?}", DateTime::from_timestamp(wall_seconds, 0).unwrap_or_default().naive_utc())
}

/// Whether a span on the clock touches 1:00 to 3:00 on a night when the United States changes its clocks.
pub fn nears_change_of_clocks(from: i64, to: i64) -> bool {
    let midnight = to - to.rem_euclid(86_400);
    let day = DateTime::from_timestamp(midnight, 0).unwrap_or_default();
    let changes = day.weekday() == Weekday::Sun && matches!((day.month(), day.day()), (3, 8..=14) | (11, 1..=7));
    changes && from < midnight + 3 * 3600 && to >= midnight + 3600
}

/// The clock's reading, and the minutes by which it says that it is ahead of UTC.
fn read(text: &str, order: Order) -> Result<(NaiveDateTime, Option<i64>), String> {
    let parse = || {
        if TIME.is_match(text) {
            parts_of(text)
        } else {
            parts_of(&year_first(text, order).filter(|it| TIME.is_match(it))?)
        }
    };
    parse().ok_or_else(|| format!("\"{text}\" is not a date and time, such as 2024-03-01 17:30"))
}

/// Those of a time that fits [`TIME`], where each has its place.
fn parts_of(text: &str) -> Option<(NaiveDateTime, Option<i64>)> {
    let number = |from: usize, to: usize| text[from..to].parse::<u32>().ok();
    let second = if has_seconds(text) { number(17, 19)? } else { 0 };
    let date = NaiveDate::from_ymd_opt(number(0, 4)? as i32, number(5, 7)?, number(8, 10)?)?;
    let wall = date.and_hms_opt(number(11, 13)?, number(14, 16)?, second)?;
    let zone = text[16..].trim_start_matches(|it: char| it.is_ascii_digit() || ":. ".contains(it));
    let ahead = match zone.as_bytes() {
        [] => None,
        [b'+' | b'-', ..] => zone.replace(':', "").parse::<i64>().ok(),
        _ => Some(0),
    };
    Some((wall, ahead.map(|it| it / 100 * 60 + it % 100)))
}

fn has_seconds(time: &str) -> bool {
    time[16..].starts_with(':')
}

/// A date or a time in figures: "Wed, Dec 16, 2026 at 5pm" is "2026-12-16 5:00 p".
pub fn respelt(text: &str) -> String {
    let rewrite = |text: String, (from, to): &(Regex, &str)| {
        if from.is_match(&text) { from.replace_all(&text, *to).into_owned() } else { text }
    };
    // Each rewrite needs a space or a letter.
    if TIME.is_match(text) || text.bytes().all(|it| it.is_ascii_graphic() && !it.is_ascii_alphabetic()) {
        return text.to_lowercase();
    }
    let text = REWRITES.iter().fold(text.to_lowercase(), rewrite);
    let numbered = NAMED_MONTH.captures(&text).and_then(|parts| {
        let month = 1 + CELLS.months.iter().position(|names| names.iter().any(|it| it.starts_with(&parts[2])))?;
        let century = if parts[3].len() == 2 { "20" } else { "" };
        Some(format!("{century}{}-{month}-{}{}", &parts[3], &parts[1], &text[parts.get(3)?.end()..]))
    });
    numbered.unwrap_or(text)
}

/// A date without any time that follows it.
pub fn date_in(text: &str) -> &str {
    AFTER_DATE.split(text).next().unwrap_or(text)
}

/// Whether it is a time of day alone.
pub fn is_dateless(text: &str) -> bool {
    DATELESS.is_match(text) || !TIME.is_match(text) && !LOOSE.is_match(text) && DATELESS.is_match(&respelt(text))
}

/// The seconds since midnight, whatever the date and the zone.
pub fn time_of_day(text: &str) -> Option<i64> {
    static MEMO: LazyLock<Memo<Option<i64>>> = LazyLock::new(Memo::default);
    if is_plain_figure(text) {
        return None;
    }
    if let Some((wall, _)) = TIME.is_match(text).then(|| parts_of(text)).flatten() {
        return Some(wall.num_seconds_from_midnight().into());
    }
    MEMO.of(text, || {
        let text = respelt(text);
        let parts = CLOCK.captures(&text)?;
        let number = |at| parts.get(at).and_then(|it| it.as_str().parse().ok()).unwrap_or(0);
        let hour = parts.get(4).map_or(number(1), |half| number(1) % 12 + 12 * i64::from(half.as_str() == "p"));
        Some(3600 * hour + 60 * number(2) + number(3))
    })
}

/// Rewrites such as 6/1/24 7:00 PM.
fn year_first(text: &str, order: Order) -> Option<String> {
    let text = if order == Order::Year { SHORT_NAMED.replace(text, "$3$2$1") } else { text.into() };
    // Most are in figures already.
    let text = if LOOSE.is_match(&text) { text } else { respelt(&text).into() };
    let parts = LOOSE.captures(&text)?;
    let (year, month, day) = match (&parts[1], &parts[2], &parts[3]) {
        (year, month, day) if year.len() == 4 || order == Order::Year => (year, month, day),
        (day, month, year) if order == Order::Day => (year, month, day),
        (month, day, year) => (year, month, day),
    };
    let hour = match (parts[4].parse::<u32>().ok()?, parts.get(7)) {
        (hour, None) => hour,
        (hour @ 1..=12, Some(half)) => hour % 12 + 12 * u32::from(half.as_str().eq_ignore_ascii_case("p")),
        _ => return None,
    };
    let century = if year.len() == 2 { "20" } else { "" };
    let second = parts.get(6).map_or("", |it| it.as_str());
    Some(format!("{century}{year}-{month:0>2}-{day:0>2} {hour:02}:{:0>2}{second}", &parts[5]))
}

fn at(wall: NaiveDateTime, minutes: i64) -> Option<DateTime<FixedOffset>> {
    let offset = FixedOffset::east_opt((minutes.abs() <= MAX_OFFSET_MINUTES).then_some(minutes)? as i32 * 60)?;
    offset.from_local_datetime(&wall).single()
}
