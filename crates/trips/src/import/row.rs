//! One row of an export, as a trip or as the reason why it is none.

use chrono::{DateTime, Datelike, Days, TimeDelta, Timelike};
use ledgerline_query::{Attribute, Schema, Service, Timestamp, Trip};

use super::amount::{amount_in, stand_in};
use super::clock::{Hint, date_in, is_dateless, nears_change_of_clocks, own_offset, respelt, timestamp};
use super::guess::date_order;
use super::left_out::NOT_COMPLETED;
use super::plausible::MOST_AT_ONCE;
use super::recipe::NOT_DOLLARS;
use super::swapped_dates::as_meant;
use super::table::Row;
use super::twelve_hours::{first_hour, from_hour};
use super::words::{is_completed, is_undone, looks, names_other_money, says, slug, usual_name};
use super::{Recipe, Source, Table, services, totals};
use crate::columns::with_numbers;

/// A clock of twelve hours shows a time again after so long.
const HALF_DAY_S: u128 = 12 * 3600;

pub struct RowReader<'a> {
    pub table: &'a Table,
    pub row: &'a Row,
    pub recipe: &'a Recipe,
}

impl RowReader<'_> {
    pub fn trip(&self, schema: &Schema) -> Result<Trip, String> {
        self.table.check_width(self.row)?;
        self.check_is_trip()?;
        if !self.is_in_dollars() {
            return Err(NOT_DOLLARS.into());
        }
        let start = self.start()?;
        let services = Service::ALL.map(|service| service.name().to_owned());
        let others = (
            start,
            schema.cities()[self.choice("city", schema.cities())?].clone(),
            schema.platforms()[self.choice("platform", schema.platforms())?].clone(),
            Service::ALL[self.choice("service", &services)?],
        );
        with_numbers(
            others,
            || Ok(!self.text(&self.recipe.fields["rider_fare_cents"]).is_empty()),
            |it| match it {
                Attribute::Duration => self.duration(start),
                Attribute::BasePay => self.base_pay(),
                _ => self.number(it),
            },
        )
    }

    /// Where the recipe gives one, whatever else it lacks.
    pub fn platform<'s>(&self, schema: &'s Schema) -> Option<&'s String> {
        self.recipe.fields.get("platform")?;
        schema.platforms().get(self.choice("platform", schema.platforms()).ok()?)
    }

    /// The seconds from a trip's start to the row's other times that could be taken for it.
    pub fn other_starts(&self, start: Timestamp) -> Vec<i64> {
        let own = self.recipe.fields["started_at"].column_in(self.table, self.row);
        let others = self.recipe.other_starts.iter().filter(|&it| Some(it) != own);
        let times = others.filter_map(|it| self.moment(self.filled(Some(it))?, &Source::default()).ok());
        times.map(|time| time.local().and_utc().timestamp() - start.local().and_utc().timestamp()).collect()
    }

    fn check_is_trip(&self) -> Result<(), String> {
        for check in &self.recipe.checks {
            if self.cell(Some(&check.column)).is_some_and(|cell| !check.allowed.contains(&cell.to_lowercase())) {
                return Err(check.otherwise.clone());
            }
        }
        let status = |text: &str, source: &Source| {
            is_completed(source.column.as_deref().unwrap_or_default(), self.recipe.renamed(text))
                .ok_or_else(|| format!("it is not known whether \"{text}\" means completed"))
        };
        if self.recipe.has("status") && !self.field("status", status)? {
            return Err(NOT_COMPLETED.into());
        }
        let count = self.cell(self.recipe.count_column.as_ref()).and_then(|it| stand_in(it, "count").ok());
        let is_shifts = |(field, column)| {
            self.recipe.fields.get(field).is_some_and(|it| Some(self.text(it)) == self.filled(Some(column)))
        };
        let fills_shift =
            self.recipe.shift_columns.iter().any(|it| ["started_at", "ended_at"].into_iter().zip(it).all(is_shifts));
        if fills_shift || count > Some(MOST_AT_ONCE) { Err("it is a shift, and not one trip".into()) } else { Ok(()) }
    }

    fn base_pay(&self) -> Result<u32, String> {
        let mut pay = self.number(Attribute::BasePay)?;
        if self.recipe.is_overruled && totals::adds_up(self.table, self.recipe, self.row) == Some(true) {
            return Ok(pay);
        }
        for (question, part, reason) in [
            ("pay_has_tips", Attribute::Tip, "its tip is more than the pay that includes it"),
            ("pay_has_bonus", Attribute::Bonus, "its bonus is more than the pay that includes it"),
        ] {
            if self.recipe.answer(question) == Some(true) {
                // A column that was added to the tip or the bonus comes on top of the pay.
                let included = self
                    .field(part.column(), |text, it| within(self.own_amount(part.column(), text, it)?, part, text))?;
                pay = pay.checked_sub(included).ok_or(reason)?;
            }
        }
        Ok(pay)
    }

    fn cell(&self, column: Option<&String>) -> Option<&str> {
        Some(&self.row.cells[self.table.find(column?)?])
    }

    fn text<'a>(&'a self, source: &'a Source) -> &'a str {
        let cell = source.cell(self.table, self.row);
        let meaning = source.words.iter().find(|(word, _)| cell.to_lowercase().contains(word));
        let stand_in = match cell {
            "" => services::said_in(self.table, self.recipe, self.row, source).or(source.value.as_ref()),
            _ => source.unmatched.as_ref(),
        };
        meaning.map(|(_, meaning)| meaning).or(stand_in).map_or(cell, String::as_str)
    }

    fn is_in_dollars(&self) -> bool {
        let mut money =
            self.recipe.fields.iter().filter(|(name, _)| name.ends_with("_cents")).flat_map(|(_, it)| it.parts());
        let is_other =
            |it: &Source| names_other_money(&format!("{} {}", it.column.as_deref().unwrap_or_default(), self.text(it)));
        !money.any(is_other) && self.text(&self.recipe.fields["currency"]).eq_ignore_ascii_case("usd")
    }

    /// Reads a field that must not be empty. A reason begins with the column that it is about.
    fn field<T>(&self, name: &str, read: impl FnOnce(&str, &Source) -> Result<T, String>) -> Result<T, String> {
        let source = &self.recipe.fields[name];
        let value = match self.text(source) {
            "" => Err("it is empty".to_owned()),
            text => read(text, source),
        };
        value.map_err(|why| format!("{}: {why}", source.column_in(self.table, self.row).map_or(name, String::as_str)))
    }

    fn filled(&self, column: Option<&String>) -> Option<&str> {
        self.cell(column).filter(|cell| !cell.is_empty())
    }

    fn start(&self) -> Result<Timestamp, String> {
        self.field("started_at", |text, source| {
            if source.has_half_days && first_hour(self.recipe).is_none() && looks(text, "no_half_day") {
                return Err(format!("\"{text}\" has no AM or PM, though other times have"));
            }
            let time = self.moment(text, source)?;
            self.check_date(text, time)?;
            within(time.local().year().unsigned_abs().into(), Attribute::Year, text).map(|_| time)
        })
    }

    /// A start that has a date of its own must be on the row's, or in the night that follows.
    fn check_date(&self, text: &str, start: Timestamp) -> Result<(), String> {
        let date = self.recipe.cell(self.table, self.row, "started_on");
        if date.is_empty() || is_dateless(text) {
            return Ok(());
        }
        // A time with an offset may have been dated in another zone.
        let hours = if own_offset(text).is_some() { -36..36 } else { -12..18 };
        let agrees = match self.moment("12:00 PM", &Source::default()) {
            Ok(noon) => hours.contains(&(start.local() - noon.local()).num_seconds().div_euclid(3600)),
            // It may lack its year, or only count the days.
            Err(_) => {
                let days = [0, 6].map(|hours| (start.local() - TimeDelta::hours(hours)).day());
                let mut numbers = date.split(|it: char| !it.is_ascii_digit()).flat_map(str::parse::<u32>);
                let is_date = [" 2024", "/2024"].iter().any(|year| looks(&respelt(&format!("{date}{year}")), "date"));
                !is_undone(date) && (!is_date || numbers.any(|it| days.contains(&it)))
            }
        };
        if agrees { Ok(()) } else { Err(format!("\"{text}\" is not on the date of its row, {date}")) }
    }

    /// A dated time of the row's, on the day that the driver means.
    fn on_its_day(&self, text: &str, source: &Source, utc: Option<&str>) -> Result<Timestamp, String> {
        if self.recipe.next_day_rows.contains(&self.row.place.row) && own_offset(text).is_none() {
            return self.time(&self.day_after(text)?, source, None);
        }
        self.time(text, source, utc)
    }

    /// The driver's clock may have skipped that time on the day before, so their zone is left out of it.
    fn day_after(&self, text: &str) -> Result<String, String> {
        let hint = if own_offset(text).is_some() { Hint::Nothing } else { Hint::Zone("UTC") };
        Ok(format!("{:?}", timestamp(text, self.recipe.date_order(), hint)?.local() + Days::new(1)))
    }

    /// A time, on the row's date unless it has its own.
    fn moment(&self, text: &str, source: &Source) -> Result<Timestamp, String> {
        let text = &as_meant(self.recipe, text);
        let text = &first_hour(self.recipe).map_or(text.into(), |first| from_hour(text, first));
        let utc = self.filled(source.utc_column.as_ref());
        if !self.recipe.has("started_on") || !is_dateless(text) {
            return self.on_its_day(text, source, utc);
        }
        let whole = self.field("started_on", |date, dates| {
            if dates.cell(self.table, self.row).is_empty() && date_order(&[date]) == Some("") {
                return Err(format!("\"{date}\" could be two dates. Write it as 2024-03-01"));
            }
            let date = &as_meant(self.recipe, date);
            Ok(format!("{} {text}", date_in(date)))
        })?;
        self.on_its_day(&whole, source, utc)
    }

    fn time(&self, text: &str, source: &Source, utc: Option<&str>) -> Result<Timestamp, String> {
        let start = &self.recipe.fields["started_at"];
        let zone = self.filled(start.zone_column.as_ref()).or(start.zone.as_deref());
        let hint = utc.map(Hint::Utc).or(zone.map(Hint::Zone)).unwrap_or(Hint::Nothing);
        // Nobody who is paid in dollars has a clock that shows UTC.
        match own_offset(text) {
            Some(0) if matches!(hint, Hint::Nothing) && !self.recipe.own_columns => {
                Err(format!("\"{text}\" is in UTC, and the time zone is not known"))
            }
            None if source.column.as_deref().is_some_and(|it| says(it, "utc")) => {
                Err(format!("\"{text}\" is not the time on your clock. If it is in UTC, put a Z after it"))
            }
            _ => timestamp(text, self.recipe.date_order(), hint),
        }
    }

    fn duration(&self, start: Timestamp) -> Result<u32, String> {
        let fields = &self.recipe.fields;
        let has_end = fields.get("ended_at").is_some_and(|it| !it.cell(self.table, self.row).is_empty());
        // An end gives all of the length, so it outranks a guessed duration.
        let is_mapped = fields.get("duration_s").is_some_and(|it| it.is_told);
        let is_given = is_mapped || self.recipe.has("duration_s") && !has_end;
        let added = fields.get("added_s").filter(|it| is_given || it.is_told);
        let added = match added {
            Some(source) if self.text(source).is_empty() => self.with_parts("added_s", 0, source)?,
            Some(_) => self.field("added_s", |text, source| self.amount("added_s", text, source))?,
            None => 0,
        };
        self.field(if is_given { "duration_s" } else { "ended_at" }, |text, source| {
            let seconds =
                if is_given { self.amount("duration_s", text, source)? } else { self.until(start, text, source)? };
            let held = if is_given { 0 } else { self.held_pickup(seconds as i128).clamp(0, added as i128) as u128 };
            within(seconds + added - held, Attribute::Duration, text)
        })
    }

    /// The added drive to the pickup, if it already lies between the start and the end: they run from accepting, or leave
    /// room for it beside the row's own length.
    fn held_pickup(&self, span: i128) -> i128 {
        let Self { table, row, recipe } = *self;
        let parts = recipe.fields.get("added_s").into_iter().flat_map(Source::parts);
        let drives = parts.filter(|it| it.column.as_deref().is_some_and(|it| says(it, "approach")));
        let drive: i128 = drives.flat_map(|it| it.term(table, row, "added_s")).sum();
        let length = || recipe.fields.get("duration_s").and_then(|it| it.sum(table, row, "duration_s")).unwrap_or(0);
        let starts_at = |what| recipe.column("started_at").is_some_and(|it| says(it, what));
        let has_room = || !starts_at("approach") && length() > 0 && 4 * (span - length()) >= 3 * drive;
        if (1..span).contains(&drive) && (starts_at("accepted") || has_room()) { drive } else { 0 }
    }

    /// An end without a date is the next time that the clock shows it.
    fn until(&self, start: Timestamp, end: &str, source: &Source) -> Result<u128, String> {
        let end = &as_meant(self.recipe, end);
        let end = &first_hour(self.recipe).map_or(end.into(), |_| from_hour(end, start.local().hour()));
        let seconds = |time: Timestamp| DateTime::parse_from_rfc3339(&time.to_string()).map_or(0, |it| it.timestamp());
        let since =
            |text: &str| self.time(text, source, None).map(|time| u128::try_from(seconds(time) - seconds(start)).ok());
        let (date, is_dated) = (start.local().date(), !is_dateless(end));
        let length = if is_dated && self.recipe.answer("next_day") == Some(true) && !matches!(since(end), Ok(Some(_))) {
            since(&self.day_after(end)?)?.filter(|&it| it < HALF_DAY_S)
        } else if is_dated {
            since(end)?
        } else if let Some(length) = since(&format!("{date} {end}"))? {
            Some(length)
        } else {
            since(&format!("{} {end}", date + Days::new(1)))?
        };
        let (length, began) = (length.unwrap_or(0), start.local().and_utc().timestamp());
        if !is_dated && length >= HALF_DAY_S {
            return Err(format!("\"{end}\" is 12 hours or more after the start. Add AM or PM, or a date"));
        }
        // In November the clock shows one hour twice.
        if date.month() >= 10 && own_offset(end).is_none() && nears_change_of_clocks(began, began + length as i64) {
            return Err("the clocks changed that night, so its length is not known".into());
        }
        Ok(length)
    }

    pub fn choice(&self, name: &str, known: &[String]) -> Result<usize, String> {
        self.field(name, |text, _| {
            let renamed = self.recipe.renamed(text);
            let find = |wanted: &str| known.iter().position(|it| it == wanted);
            let unknown = || format!("the cooperative does not list \"{text}\"");
            find(renamed)
                .or_else(|| find(&slug(renamed)))
                .or_else(|| find(usual_name(name, renamed)?))
                .ok_or_else(unknown)
        })
    }

    fn number(&self, attribute: Attribute) -> Result<u32, String> {
        self.field(attribute.column(), |text, source| {
            within(self.amount(attribute.column(), text, source)?, attribute, text)
        })
    }

    fn amount(&self, field: &str, text: &str, source: &Source) -> Result<u128, String> {
        self.with_parts(field, self.own_amount(field, text, source)?, source)
    }

    fn own_amount(&self, field: &str, text: &str, source: &Source) -> Result<u128, String> {
        match source.cell(self.table, self.row) {
            "" => stand_in(text, field),
            _ => amount_in(self.table, text, field, self.cell(source.unit_column.as_ref()).or(source.unit.as_deref())),
        }
    }

    fn with_parts(&self, field: &str, own: u128, source: &Source) -> Result<u128, String> {
        let term = |part: &Source| {
            let column = part.column.as_deref().unwrap_or(field);
            part.term(self.table, self.row, field).map_err(|why| format!("{column}: {why}"))
        };
        let added = source.plus.iter().map(term).sum::<Result<_, _>>()?;
        own.checked_add_signed(added).ok_or_else(|| "it comes to less than nothing".into())
    }
}

fn within(value: u128, attribute: Attribute, text: &str) -> Result<u32, String> {
    let (min, max) = attribute.range().into_inner();
    match value {
        _ if value < min.into() => Err(format!("\"{text}\" is less than the pool takes")),
        _ if value > max.into() => Err(format!("\"{text}\" is more than the pool takes")),
        _ => Ok(value as u32),
    }
}
