//! Working out the driver's own clock from the ways in which exports write times.

use std::sync::LazyLock;

use chrono::{DateTime, FixedOffset, NaiveDateTime, Offset, TimeZone};
use chrono_tz::Tz;
use ledgerline_query::Timestamp;
use regex_lite::Regex;

static TIME: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i)^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:[0-5]\d(?:\.\d{1,9})?)? ?(Z|UTC|[+-]\d\d:?[0-5]\d)?$";
    Regex::new(pattern).expect("the tests compile it")
});

static AMERICAN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)^(\d\d?)/(\d\d?)/(\d{4}),? (\d\d?)((?::\d\d){1,2}) ?([AP]M)?$").expect("the tests compile it")
});

/// No clock is further from UTC.
const MAX_OFFSET_MINUTES: i64 = 14 * 60;

/// What else is known of a time.
pub enum Hint<'a> {
    Nothing,
    /// The same moment in UTC.
    Utc(&'a str),
    /// The name of its zone.
    Zone(&'a str),
}

pub fn timestamp(text: &str, hint: Hint) -> Result<Timestamp, String> {
    let (wall, offset) = read(text)?;
    let local = match hint {
        Hint::Nothing => at(wall, offset.ok_or_else(|| format!("\"{text}\" does not say which time zone it is in"))?),
        Hint::Utc(utc) => at(wall, ((wall - read(utc)?.0).num_milliseconds() + 30_000).div_euclid(60_000)),
        Hint::Zone(name) => {
            let zone: Tz =
                name.parse().map_err(|_| format!("\"{name}\" is not a time zone, such as America/Chicago"))?;
            let zoned = match offset {
                Some(minutes) => at(wall, minutes).map(|moment| moment.with_timezone(&zone)),
                None => zone.from_local_datetime(&wall).earliest(),
            };
            zoned.map(|moment| moment.with_timezone(&moment.offset().fix()))
        }
    };
    local.and_then(|it| it.to_rfc3339().parse().ok()).ok_or_else(|| format!("no local clock showed \"{text}\""))
}

/// The clock's reading, and the minutes by which it says that it is ahead of UTC.
fn read(text: &str) -> Result<(NaiveDateTime, Option<i64>), String> {
    let parse = || {
        let sorted = year_first(text).unwrap_or_else(|| text.to_owned());
        let parts = TIME.captures(&sorted)?;
        let seconds = parts.get(3).map_or(":00", |it| it.as_str());
        let wall: NaiveDateTime = format!("{}T{}{seconds}", &parts[1], &parts[2]).parse().ok()?;
        let number = parts.get(4).map(|it| it.as_str().replace(':', "").parse::<i64>().unwrap_or(0));
        Some((wall, number.map(|it| it / 100 * 60 + it % 100)))
    };
    parse().ok_or_else(|| format!("\"{text}\" is not a date and time, such as 2024-03-01 17:30"))
}

/// Rewrites such as 6/1/2024 7:00 PM, which is in June.
fn year_first(text: &str) -> Option<String> {
    let parts = AMERICAN.captures(text)?;
    let hour = match (parts[4].parse::<u32>().ok()?, parts.get(6)) {
        (hour, None) => hour,
        (hour @ 1..=12, Some(half)) => hour % 12 + 12 * u32::from(half.as_str().eq_ignore_ascii_case("pm")),
        _ => return None,
    };
    Some(format!("{}-{:0>2}-{:0>2} {hour:02}{}", &parts[3], &parts[1], &parts[2], &parts[5]))
}

fn at(wall: NaiveDateTime, minutes: i64) -> Option<DateTime<FixedOffset>> {
    let offset = FixedOffset::east_opt((minutes.abs() <= MAX_OFFSET_MINUTES).then_some(minutes)? as i32 * 60)?;
    offset.from_local_datetime(&wall).single()
}
