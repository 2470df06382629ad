//! One row of an export, as a trip or as the reason why it is none.

use std::sync::LazyLock;

use chrono::{DateTime, Datelike, Days};
use ledgerline_query::{Attribute, Schema, Service, Timestamp, Trip};
use regex_lite::Regex;

use super::amount::{amount, own_parts};
use super::clock::{Hint, nears_change_of_clocks, own_offset, timestamp};
use super::guess::{names_other_money, names_utc};
use super::recipe::NOT_DOLLARS;
use super::table::Row;
use super::{Recipe, Source, Table, pattern};
use crate::columns::with_numbers;

static TIME_OF_DAY: LazyLock<Regex> = LazyLock::new(|| pattern(r"^\d\d?:"));
static DECIMAL_COMMA: LazyLock<Regex> = LazyLock::new(|| pattern(r"^[^.]*(\.\d{3})*,\d+\D*$"));
/// A number whose one mark could part the thousands or the fraction.
static EITHER_MARK: LazyLock<Regex> = LazyLock::new(|| pattern(r"(?:^|[^\d.,])[1-9]\d{0,2}([.,])\d{3}(?:$|[^\d.,])"));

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
        for check in &self.recipe.checks {
            if self.cell(Some(&check.column)).is_some_and(|cell| !check.allowed.contains(&cell.to_lowercase())) {
                return Err(check.otherwise.clone());
            }
        }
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
                Attribute::BasePay if self.recipe.pay_has_tips() == Some(true) => {
                    let pay = self.number(it)?.checked_sub(self.number(Attribute::Tip)?);
                    pay.ok_or_else(|| "its tip is more than the pay that includes it".to_owned())
                }
                _ => self.number(it),
            },
        )
    }

    /// Where the recipe gives one, whatever else it lacks.
    pub fn platform<'s>(&self, schema: &'s Schema) -> Option<&'s String> {
        self.recipe.fields.get("platform")?;
        schema.platforms().get(self.choice("platform", schema.platforms()).ok()?)
    }

    fn cell(&self, column: Option<&String>) -> Option<&str> {
        Some(&self.row.cells[self.table.find(column?)?])
    }

    fn text<'a>(&'a self, source: &'a Source) -> &'a str {
        let cell = self.cell(source.column.as_ref()).unwrap_or_default();
        let meaning = source.words.iter().find(|(word, _)| cell.to_lowercase().contains(word));
        let stand_in = if cell.is_empty() { &source.value } else { &source.unmatched };
        meaning.map(|(_, meaning)| meaning).or(stand_in.as_ref()).map_or(cell, String::as_str)
    }

    fn is_in_dollars(&self) -> bool {
        let mut money =
            self.recipe.fields.iter().filter(|(name, _)| name.ends_with("_cents")).map(|(_, source)| source);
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
        value.map_err(|why| format!("{}: {why}", source.column.as_deref().unwrap_or(name)))
    }

    fn filled(&self, column: Option<&String>) -> Option<&str> {
        self.cell(column).filter(|cell| !cell.is_empty())
    }

    fn start(&self) -> Result<Timestamp, String> {
        self.field("started_at", |text, source| {
            let date = self.recipe.fields.get("started_on").and_then(|it| self.filled(it.column.as_ref()));
            let whole = match date.and_then(|date| date.split(['T', ' ']).next()) {
                Some(date) if TIME_OF_DAY.is_match(text) => format!("{date} {text}"),
                _ => text.to_owned(),
            };
            let time = self.time(&whole, source, self.filled(source.utc_column.as_ref()))?;
            within(time.local().year().unsigned_abs().into(), Attribute::Year, text).map(|_| time)
        })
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
            None if source.column.as_deref().is_some_and(names_utc) => {
                Err(format!("\"{text}\" is not the time on your clock. If it is in UTC, put a Z after it"))
            }
            _ => timestamp(text, self.recipe.date_order(), hint),
        }
    }

    fn duration(&self, start: Timestamp) -> Result<u32, String> {
        let fields = &self.recipe.fields;
        let has_end = fields.get("ended_at").is_some_and(|it| self.filled(it.column.as_ref()).is_some());
        // An end gives all of the length, so it outranks a guessed duration and what was guessed as to be added to that.
        let is_mapped = fields.get("duration_s").is_some_and(|it| it.column.is_some() && !it.guessed);
        let is_given = is_mapped || self.recipe.has("duration_s") && !has_end;
        let added = fields.get("added_s").filter(|it| (is_given || !it.guessed) && !self.text(it).is_empty());
        let added =
            added.map_or(Ok(0), |_| self.field("added_s", |text, source| self.amount("added_s", text, source)))?;
        self.field(if is_given { "duration_s" } else { "ended_at" }, |text, source| {
            let seconds =
                if is_given { self.amount("duration_s", text, source)? } else { self.until(start, text, source)? };
            within(seconds + added, Attribute::Duration, text)
        })
    }

    /// An end without a date is the next time that the clock shows it.
    fn until(&self, start: Timestamp, end: &str, source: &Source) -> Result<u128, String> {
        let seconds = |time: Timestamp| DateTime::parse_from_rfc3339(&time.to_string()).map_or(0, |it| it.timestamp());
        let since =
            |text: &str| self.time(text, source, None).map(|time| u128::try_from(seconds(time) - seconds(start)).ok());
        let (date, is_dated) = (start.local().date(), !TIME_OF_DAY.is_match(end));
        let length = if is_dated {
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

    fn choice(&self, name: &str, known: &[String]) -> Result<usize, String> {
        self.field(name, |text, _| {
            let renamed = self.recipe.renames.get(text).map_or(text, String::as_str);
            let find = |wanted: &str| known.iter().position(|it| it == wanted);
            let unknown = || format!("the cooperative does not list \"{text}\"");
            find(renamed).or_else(|| find(&slug(renamed))).ok_or_else(unknown)
        })
    }

    fn number(&self, attribute: Attribute) -> Result<u32, String> {
        self.field(attribute.column(), |text, source| {
            within(self.amount(attribute.column(), text, source)?, attribute, text)
        })
    }

    fn amount(&self, field: &str, text: &str, source: &Source) -> Result<u128, String> {
        if self.filled(source.column.as_ref()).is_none() {
            return stand_in(text, field);
        }
        amount_in(self.table, text, field, self.cell(source.unit_column.as_ref()).or(source.unit.as_deref()))
    }
}

/// A value that the driver has set is in its field's unit, unless it names another. 2.00 was hardly meant as cents.
fn stand_in(text: &str, field: &str) -> Result<u128, String> {
    let unit = text.starts_with('$').then_some("dollars");
    if field.ends_with("_cents") && text.contains('.') && unit.is_none() && own_parts(text, field, None).is_none() {
        return Err(format!("\"{text}\" is not a whole number"));
    }
    amount(text, field, unit)
}

/// A cell's amount, by the decimal mark of its table.
pub fn amount_in(table: &Table, text: &str, field: &str, unit: Option<&str>) -> Result<u128, String> {
    let mark = EITHER_MARK.captures(text).map(|it| it[1].to_owned());
    if mark.is_some_and(|mark| table.doubts(&mark)) {
        return Err(format!("\"{text}\" could be thousands, or a fraction"));
    }
    if table.decimal_comma && DECIMAL_COMMA.is_match(text) {
        return amount(&text.replace('.', "").replacen(',', ".", 1), field, unit);
    }
    amount(text, field, unit)
}

fn within(value: u128, attribute: Attribute, text: &str) -> Result<u32, String> {
    let (min, max) = attribute.range().into_inner();
    let is_within = (min.into()..=max.into()).contains(&value);
    let direction = if value < min.into() { "less" } else { "more" };
    is_within.then_some(value as u32).ok_or_else(|| format!("\"{text}\" is {direction} than the pool takes"))
}

/// A name as the charter would spell it.
pub fn slug(name: &str) -> String {
    let lower = name.to_lowercase();
    lower.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect::<Vec<_>>().join("-")
}
