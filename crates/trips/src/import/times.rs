//! When a row's trip began, and how long it took.

use std::ops::RangeInclusive;

use chrono::{Datelike, Days, TimeDelta, Timelike};
use ledgerline_query::{Attribute, Timestamp, Trip};

use super::consent::Inference;
use super::guess::date_order;
use super::row::{Fault, RowReader, within};
use super::swapped_dates::as_meant;
use super::twelve_hours::{first_hour, from_hour};
use super::zones::{self, Clock};
use super::{Source, agreeing};
use crate::text::clock::{
    Hint, Season, Written, date_in, instant, is_dateless, nears_change_of_clocks, own_offset, respelt, time_of_day,
    timestamp, timestamp_in, wall_text,
};
use crate::text::words::{is_undone, looks, says};

/// A clock of twelve hours shows a time again after so long.
const HALF_DAY_S: u128 = 12 * 3600;
const DAY_S: i64 = 86_400;
/// A date's own time that is so near a start is on the same side of any midnight.
const NEAR_S: i64 = 3 * 3600;
/// Otherwise a trip may have been noted that evening, or its shift begun that morning.
const SAME_DAY_S: RangeInclusive<i64> = -18 * 3600..=14 * 3600;

pub struct Times<'a>(pub RowReader<'a>);

impl Times<'_> {
    pub fn start(&self) -> Result<Timestamp, Fault> {
        let recipe = self.0.recipe;
        let time = self.0.field(recipe.timed(), |text, source| {
            if source.has_half_days && first_hour(recipe).is_none() && looks(text, "no_half_day") {
                return Err(format!("\"{text}\" has no AM or PM, though other times have").into());
            }
            let time = self.moment(text, source)?;
            self.check_date(text, time)?;
            self.check_hour(text, time)?;
            within(time.local().year().unsigned_abs().into(), Attribute::Year, text).map(|_| time)
        })?;
        if recipe.timed() == "started_at" {
            return Ok(time);
        }
        self.before(time, self.duration(time)?.into())
    }

    /// What the clock showed so many seconds before an end. It may have been changed in between.
    fn before(&self, end: Timestamp, seconds: i64) -> Result<Timestamp, Fault> {
        let (start, clock) = (instant(end) - seconds, end.local());
        let ended = clock.and_utc().timestamp();
        if !nears_change_of_clocks(ended - seconds, ended) {
            return Ok(Timestamp::from_unix(start, 60 * i32::from(end.offset_minutes())).unwrap_or(end));
        }
        let is_shown_twice = clock.month() == 11 && clock.hour() == 1;
        let zone = self.zone().filter(|it| !it.is_empty() && !is_shown_twice);
        let zone = zone.ok_or("the clocks changed that night, so its start is not known")?;
        Ok(timestamp(&format!("{}Z", wall_text(start)), self.0.recipe.date_order(), Hint::Zone(zone))?)
    }

    fn zone(&self) -> Option<&str> {
        Clock::of(self.0).map(Clock::zone)
    }

    /// A time that is not on its city's clock may be that of a trip in another city.
    fn check_hour(&self, text: &str, time: Timestamp) -> Result<(), Fault> {
        let RowReader { table, row, recipe } = self.0;
        let may_have_moved = !table.zones.is_empty() || recipe.column("city").is_some();
        let is_asked = may_have_moved && matches!(Clock::of(self.0), Some(Clock::OfCity(_)));
        let is_refused = recipe.consent.is_refused(Inference::CityClock) && zones::names_a_place(table, recipe, row);
        if !is_asked && !is_refused {
            return Ok(());
        }
        let written = time_of_day(&first_hour(recipe).map_or(text.into(), |first| from_hour(text, first)));
        let is_unmoved = written.is_none_or(|it| it == i64::from(time.local().num_seconds_from_midnight()));
        if is_unmoved || recipe.consent.allows(Inference::CityClock, row.place.row) {
            return Ok(());
        }
        Err("it is not in the time zone of its city".into())
    }

    /// The seconds from a trip's start to the row's other times that could be taken for it.
    pub fn other_starts(&self, start: Timestamp) -> Vec<i64> {
        let RowReader { table, row, recipe } = self.0;
        let own = recipe.fields["started_at"].column_in(table, row);
        let others = recipe.other_starts.iter().filter(|&it| Some(it) != own);
        let times = others.filter_map(|it| self.moment(self.0.filled(Some(it))?, &Source::default()).ok());
        times.map(|time| (time.local() - start.local()).num_seconds()).collect()
    }

    /// A start that has a date of its own must be on the row's, or in the night that follows.
    fn check_date(&self, text: &str, start: Timestamp) -> Result<(), Fault> {
        let RowReader { table, row, recipe } = self.0;
        let date = recipe.cell(table, row, "started_on");
        let dated = if is_dateless(text) { "started_on" } else { recipe.timed() };
        if agreeing::has_wrong_weekday(recipe, recipe.day(table, row)) {
            let reason = format!("\"{}\" has the weekday of another date", recipe.day(table, row));
            return Err(Fault { reason, column: recipe.column(dated).map(String::from) });
        }
        if date.is_empty() || is_dateless(text) {
            return Ok(());
        }
        // A time with an offset may have been dated in another zone.
        let hours = if own_offset(text).or(own_offset(date)).is_some() { -36..36 } else { -12..18 };
        let noon = format!("{} 12:00", date_in(&as_meant(recipe, date)));
        let agrees = match timestamp(&noon, recipe.date_order(), Hint::Zone("UTC")) {
            Ok(noon) => hours.contains(&(start.local() - noon.local()).num_seconds().div_euclid(3600)),
            // It may lack its year, or only count the days.
            Err(_) => {
                let days = [0, 6].map(|hours| (start.local() - TimeDelta::hours(hours)).day());
                let mut numbers = date.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse::<u32>);
                !is_undone(date) && (!lacks_year(date) || numbers.any(|it| days.contains(&it)))
            }
        };
        if agrees { Ok(()) } else { Err(format!("\"{text}\" is not on the date of its row, {date}").into()) }
    }

    /// A dated time of the row's, on the day that the driver means.
    fn on_its_day(&self, text: &str, source: &Source, utc: Option<&str>) -> Result<Timestamp, Fault> {
        if self.0.recipe.next_day_rows.contains(&self.0.row.place.row) && own_offset(text).is_none() {
            return self.time(&self.day_after(text)?, source, None);
        }
        self.time(text, source, utc)
    }

    /// The driver's clock may have skipped that time on the day before, so their zone is left out of it.
    fn day_after(&self, text: &str) -> Result<String, String> {
        let hint = if own_offset(text).is_some() { Hint::Nothing } else { Hint::Zone("UTC") };
        Ok(format!("{:?}", timestamp(text, self.0.recipe.date_order(), hint)?.local() + Days::new(1)))
    }

    /// A time, on the row's date unless it has its own.
    fn moment(&self, text: &str, source: &Source) -> Result<Timestamp, Fault> {
        let RowReader { table, row, recipe } = self.0;
        let text = &as_meant(recipe, text);
        let text = &first_hour(recipe).map_or(text.into(), |first| from_hour(text, first));
        let utc = self.0.filled(source.utc_column.as_ref());
        if !recipe.has("started_on") || !is_dateless(text) {
            return self.on_its_day(text, source, utc);
        }
        let date = self.0.field("started_on", |date, dates| {
            if dates.cell(table, row).is_empty() && date_order(&[date]) == Some("") {
                return Err(format!("\"{date}\" could be two dates. Write it as 2024-03-01").into());
            }
            self.date_of(text, source, &as_meant(recipe, date), dates)
        })?;
        self.on_its_day(&format!("{date} {text}"), source, utc).map_err(|why| {
            let is_date = timestamp(&format!("{date} 12:00"), recipe.date_order(), Hint::Zone("UTC")).is_ok();
            let reason = if !is_date && lacks_year(&date) { format!("\"{date}\" has no year") } else { why.reason };
            Fault { column: recipe.column("started_on").filter(|_| !is_date).map(String::from), reason }
        })
    }

    /// The date of a time of day. A date with a time of its own may be in another zone, or just across midnight.
    fn date_of(&self, time: &str, times: &Source, date: &str, dates: &Source) -> Result<String, Fault> {
        let is_utc = |source: &Source| source.column.as_deref().is_some_and(|it| says(it, "utc"));
        if date_in(date) != date {
            timestamp(date, self.0.recipe.date_order(), Hint::Zone("UTC"))?;
        }
        let Some((clock, own)) = time_of_day(time).zip(time_of_day(date)).filter(|_| dates.has_moments) else {
            if is_utc(dates) && !is_utc(times) && !time.ends_with('Z') {
                return Err(format!("\"{date}\" is a date in UTC, and the time is not").into());
            }
            if self.may_be_moment(time, date, dates) {
                return Err(
                    format!("\"{date}\" may be that day, or {time} on the day before. Give the date alone").into()
                );
            }
            return Ok(date_in(date).into());
        };
        if (clock - own).abs() < 60 {
            return Ok(date_in(date).into());
        }
        let stamp = self.time(date, dates, None)?.local();
        let later = clock - i64::from(stamp.num_seconds_from_midnight());
        let days = match later {
            _ if later.abs() >= DAY_S - NEAR_S => -later.signum(),
            _ if SAME_DAY_S.contains(&later) => 0,
            _ => return Err(format!("\"{date}\" is so far from {time} that the trip may be on another day").into()),
        };
        Ok((stamp.date() + TimeDelta::days(days)).to_string())
    }

    /// Whether midnight in UTC is the very time of a start, and no start shows that it only stands for a date.
    fn may_be_moment(&self, time: &str, date: &str, dates: &Source) -> bool {
        let clock = |it: Timestamp| i64::from(it.local().num_seconds_from_midnight());
        self.0.recipe.has_one_start
            && date.len() > date_in(date).len()
            && (own_offset(date), time_of_day(date)) == (Some(0), Some(0))
            && self.time(date, dates, None).is_ok_and(|it| Some(clock(it)) == time_of_day(time))
    }

    fn time(&self, text: &str, source: &Source, utc: Option<&str>) -> Result<Timestamp, Fault> {
        let RowReader { table, recipe, .. } = self.0;
        let hint = || utc.map(Hint::Utc).or(self.zone().map(Hint::Zone)).unwrap_or(Hint::Nothing);
        // One zone in a row does for its start and its end.
        let ends = ["started_at", "ended_at"].into_iter().filter_map(|it| recipe.fields.get(it));
        let mut sources = [source].into_iter().chain(ends).take_while(|_| !table.zones.is_empty());
        let written = sources.find_map(|it| self.written(it.column.as_deref()?));
        let written = written.map(|it| if self.ends_in_winter() { it } else { it.in_any_season() });
        // Nobody who is paid in dollars has a clock that shows UTC.
        match own_offset(text) {
            Some(0) if matches!(hint(), Hint::Nothing) && !recipe.own_columns => {
                Err(format!("\"{text}\" is in UTC, and the time zone is not known").into())
            }
            None if written.is_none() && source.column.as_deref().is_some_and(|it| says(it, "utc")) => {
                Err(if source.column.as_deref().is_some_and(|it| looks(it, "digit")) {
                    "its heading names an offset. If the times are those on your clock, take that out of the heading"
                        .into()
                } else {
                    format!("\"{text}\" is not the time on your clock. If it is in UTC, put a Z after it").into()
                })
            }
            _ => {
                let read = |written| timestamp_in(text, written, recipe.date_order(), hint());
                let time = read(written)?;
                let headed = self.heading_zone(source).filter(|_| written.is_none()).and_then(|it| read(Some(it)).ok());
                let allows = || recipe.consent.allows(Inference::HeadingZone, self.0.row.place.row);
                Ok(headed.filter(|&moved| moved != time && allows()).unwrap_or(time))
            }
        }
    }

    /// The zone that a column's heading seems to name, or else the start's or the end's.
    fn heading_zone(&self, source: &Source) -> Option<Written> {
        let RowReader { table, recipe, .. } = self.0;
        let ends = ["started_at", "ended_at"].into_iter().filter_map(|it| recipe.column(it));
        let mut columns =
            source.column.as_deref().into_iter().chain(ends).take_while(|_| !table.heading_zones.is_empty());
        columns.find_map(|it| Some(table.heading_zones.get(&table.find(it)?)?.in_any_season()))
    }

    fn written(&self, column: &str) -> Option<Written> {
        self.0.table.zones.get(&(self.0.row.place.row, self.0.table.find(column)?)).copied()
    }

    /// Whether the row goes from CDT to CST or the like, and so means what those letters say.
    fn ends_in_winter(&self) -> bool {
        let is = |field, season| matches!(self.0.recipe.column(field).and_then(|it| self.written(it)), Some(Written::Region(_, it)) if it == Some(season));
        is("started_at", Season::Summer) && is("ended_at", Season::Winter)
    }

    pub fn duration(&self, start: Timestamp) -> Result<u32, Fault> {
        let Self(reader @ RowReader { recipe, .. }) = self;
        // An end gives all of the length, so it outranks a guessed duration.
        let is_mapped = recipe.fields.get("duration_s").is_some_and(|it| it.is_told);
        let is_given = is_mapped || recipe.has("duration_s") && self.end().is_none();
        let added = match recipe.fields.get("added_s").filter(|it| is_given || it.is_told) {
            Some(source) if reader.text(source).is_empty() => reader.with_parts("added_s", 0, source)?,
            Some(_) => reader.field("added_s", |text, source| reader.amount("added_s", text, source))?,
            None => 0,
        };
        reader.field(if is_given { "duration_s" } else { "ended_at" }, |text, source| {
            let seconds =
                if is_given { reader.amount("duration_s", text, source)? } else { self.until(start, text, source)? };
            let held = if is_given { 0 } else { self.held_pickup(seconds as i128).clamp(0, added as i128) as u128 };
            within(seconds + added - held, Attribute::Duration, text)
        })
    }

    /// The row's end, if it has a start too.
    fn end(&self) -> Option<(&str, &Source)> {
        let RowReader { table, row, recipe } = self.0;
        let source = recipe.fields.get("ended_at").filter(|_| recipe.timed() == "started_at")?;
        Some((source.cell(table, row), source)).filter(|it| !it.0.is_empty())
    }

    /// The seconds of its trip that are known to run from the start.
    pub fn clocked(&self, trip: &Trip) -> u32 {
        let own = || self.0.field("duration_s", |text, source| self.0.own_amount("duration_s", text, source));
        let seconds = self.end().map_or_else(own, |(end, source)| self.until(trip.started_at, end, source));
        seconds.map_or(trip.duration_s, |it| it.min(trip.duration_s.into()) as u32)
    }

    /// The added drive to the pickup, if it already lies between the start and the end: they run from accepting, or leave
    /// room for it beside the row's own length.
    fn held_pickup(&self, span: i128) -> i128 {
        let RowReader { table, row, recipe } = self.0;
        let parts = recipe.fields.get("added_s").into_iter().flat_map(Source::parts);
        let drives = parts.filter(|it| it.column.as_deref().is_some_and(|it| says(it, "approach")));
        let drive: i128 = drives.flat_map(|it| it.term(table, row, "added_s")).sum();
        let length = || recipe.fields.get("duration_s").and_then(|it| it.sum(table, row, "duration_s")).unwrap_or(0);
        let starts_at = |what| recipe.column("started_at").is_some_and(|it| says(it, what));
        let has_room = || !starts_at("approach") && length() > 0 && 4 * (span - length()) >= 3 * drive;
        if (1..span).contains(&drive) && (starts_at("accepted") || has_room()) { drive } else { 0 }
    }

    /// An end without a date is the next time that the clock shows it.
    fn until(&self, start: Timestamp, end: &str, source: &Source) -> Result<u128, Fault> {
        let recipe = self.0.recipe;
        let end = &as_meant(recipe, end);
        let end = &first_hour(recipe).map_or(end.into(), |_| from_hour(end, start.local().hour()));
        let since =
            |text: &str| self.time(text, source, None).map(|time| u128::try_from(instant(time) - instant(start)).ok());
        let (date, is_dated) = (start.local().date(), !is_dateless(end));
        let length = if is_dated && recipe.answer("next_day") == Some(true) && !matches!(since(end), Ok(Some(_))) {
            since(&self.day_after(end)?)?.filter(|&it| it < HALF_DAY_S)
        } else if is_dated {
            since(end)?
        } else if let Some(length) = since(&format!("{date} {end}"))? {
            // In another zone it may still have been the day before.
            Some(length % (2 * HALF_DAY_S))
        } else {
            since(&format!("{} {end}", date + Days::new(1)))?
        };
        let (length, began) = (length.unwrap_or(0), start.local().and_utc().timestamp());
        if !is_dated && length >= HALF_DAY_S {
            return Err(format!("\"{end}\" is 12 hours or more after the start. Add AM or PM, or a date").into());
        }
        // In November the clock shows one hour twice.
        let is_open = || own_offset(end).is_none() && !self.ends_in_winter();
        if date.month() >= 10 && is_open() && nears_change_of_clocks(began, began + length as i64) {
            return Err("the clocks changed that night, so its length is not known".into());
        }
        Ok(length)
    }
}

/// Whether a year would make a date of it.
fn lacks_year(date: &str) -> bool {
    [" 2024", "/2024"].iter().any(|year| looks(&respelt(&format!("{date}{year}")), "date"))
}
