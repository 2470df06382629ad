//! One row of an export, as a trip or as the reason why it is none.

use chrono::Datelike;
use ledgerline_query::{Attribute, Schema, Service, Timestamp, Trip};

use super::amount::amount;
use super::clock::{Hint, timestamp};
use super::{Recipe, Source, Table};
use crate::columns::with_numbers;

pub struct Row<'a> {
    pub table: &'a Table,
    pub cells: &'a [String],
    pub recipe: &'a Recipe,
}

impl Row<'_> {
    pub fn trip(&self, schema: &Schema) -> Result<Trip, String> {
        let (cells, columns) = (self.cells.len(), self.table.header.len());
        if cells != columns {
            return Err(format!("it has {cells} cells, and the header has {columns}"));
        }
        for check in &self.recipe.checks {
            if self.cell(Some(&check.column)).is_some_and(|cell| !check.allowed.contains(&cell.to_lowercase())) {
                return Err(check.otherwise.clone());
            }
        }
        let services = Service::ALL.map(|service| service.name().to_owned());
        let others = (
            self.time()?,
            schema.cities()[self.choice("city", schema.cities())?].clone(),
            schema.platforms()[self.choice("platform", schema.platforms())?].clone(),
            Service::ALL[self.choice("service", &services)?],
        );
        with_numbers(
            others,
            || Ok(!self.text(&self.recipe.fields["rider_fare_cents"]).is_empty()),
            |it| self.number(it),
        )
    }

    fn cell(&self, column: Option<&String>) -> Option<&str> {
        Some(&self.cells[self.table.find(column?)?])
    }

    fn text<'a>(&'a self, source: &'a Source) -> &'a str {
        let cell = self.cell(source.column.as_ref()).unwrap_or_default();
        let meaning = source.words.iter().find(|(word, _)| cell.to_lowercase().contains(word));
        match (meaning, &source.value) {
            (Some((_, meaning)), _) => meaning,
            (None, Some(value)) if cell.is_empty() || !source.words.is_empty() => value,
            _ => cell,
        }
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

    fn time(&self) -> Result<Timestamp, String> {
        self.field("started_at", |text, source| {
            let zone = self.cell(source.zone_column.as_ref()).filter(|it| !it.is_empty()).or(source.zone.as_deref());
            let hint = self.cell(source.utc_column.as_ref()).map(Hint::Utc).or(zone.map(Hint::Zone));
            let time = timestamp(text, hint.unwrap_or(Hint::Nothing))?;
            within(time.local().year().unsigned_abs().into(), Attribute::Year, text).map(|_| time)
        })
    }

    fn choice(&self, name: &str, known: &[String]) -> Result<usize, String> {
        self.field(name, |text, _| {
            let renamed = self.recipe.renames.get(text).map_or(text, String::as_str);
            let find = |wanted: &str| known.iter().position(|it| it == wanted);
            let unknown = || format!("\"{text}\" is not a {name} that the cooperative lists");
            find(renamed).or_else(|| find(&slug(renamed))).ok_or_else(unknown)
        })
    }

    fn number(&self, attribute: Attribute) -> Result<u32, String> {
        self.field(attribute.column(), |text, source| {
            let unit = self.cell(source.unit_column.as_ref()).or(source.unit.as_deref());
            within(amount(text, attribute.column(), unit)?, attribute, text)
        })
    }
}

fn within(value: u128, attribute: Attribute, text: &str) -> Result<u32, String> {
    let (min, max) = attribute.range().into_inner();
    let is_within = (min.into()..=max.into()).contains(&value);
    let direction = if value < min.into() { "less" } else { "more" };
    is_within.then_some(value as u32).ok_or_else(|| format!("\"{text}\" is {direction} than the pool takes"))
}

fn slug(name: &str) -> String {
    let lower = name.to_lowercase();
    lower.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).collect::<Vec<_>>().join("-")
}
