//! One row of an export, as a trip or as the reason why it is none.

use ledgerline_query::{Attribute, Schema, Service, Trip};

use super::amount::{amount_in, own_parts, stand_in};
use super::consent::Inference;
use super::left_out::NOT_COMPLETED;
use super::plausible::MOST_AT_ONCE;
use super::recipe::NOT_DOLLARS;
use super::source::is_no_extra;
use super::table::Row;
use super::times::Times;
use super::{Recipe, Source, Table, agreeing, services, totals, zones};
use crate::own::columns::with_numbers;
use crate::text::words::{is_completed, is_plain_figure, looks, names_other_money, says, slug, usual_name};

/// Why a row makes no trip.
#[derive(Debug, PartialEq)]
pub struct Fault {
    pub reason: String,
    /// That of the cell which is to blame, if one is.
    pub column: Option<String>,
}

impl<T: Into<String>> From<T> for Fault {
    fn from(reason: T) -> Self {
        Self { reason: reason.into(), column: None }
    }
}

impl Fault {
    /// A reason begins with the column that is to blame, which is the first that was named.
    pub fn under(self, column: Option<&String>, field: &str) -> Self {
        let column = self.column.or(column.cloned());
        let name = format!("{}: ", column.as_deref().unwrap_or(field));
        Self { reason: if self.reason.starts_with(&name) { self.reason } else { name + &self.reason }, column }
    }
}

#[derive(Clone, Copy)]
pub struct RowReader<'a> {
    pub table: &'a Table,
    pub row: &'a Row,
    pub recipe: &'a Recipe,
}

impl RowReader<'_> {
    pub fn trip(&self, schema: &Schema) -> Result<Trip, Fault> {
        self.table.check_width(self.row)?;
        self.check_is_trip()?;
        if !self.is_in_dollars() {
            return Err(NOT_DOLLARS.into());
        }
        let start = Times(*self).start()?;
        let others = (
            start,
            schema.cities()[self.choice("city", schema.cities())?].clone(),
            schema.platforms()[self.choice("platform", schema.platforms())?].clone(),
            self.service()?,
        );
        let trip = with_numbers(
            others,
            || Ok(!self.text(&self.recipe.fields["rider_fare_cents"]).is_empty()),
            |it| match it {
                Attribute::Duration => Times(*self).duration(start),
                Attribute::BasePay => self.base_pay(),
                _ => self.number(it),
            },
        )?;
        let has_surge = self.cell(self.recipe.surge_mark.as_ref()).is_some_and(|it| looks(it, "yes"));
        if has_surge && trip.surge_pct == 100 && !self.allows(Inference::NoSurge) {
            return Err("it had a surge, whose size is not known".into());
        }
        if agreeing::is_in_other_state(self.table, self.recipe, self.row, &trip.city)
            && !self.allows(Inference::OtherState)
        {
            return Err("it began and ended in another state".into());
        }
        Ok(Trip { started_at: zones::local_start(self, &trip)?, ..trip })
    }

    fn allows(&self, inference: Inference) -> bool {
        self.recipe.consent.allows(inference, self.row.place.row)
    }

    /// Where the recipe gives one, whatever else it lacks.
    pub fn platform<'s>(&self, schema: &'s Schema) -> Option<&'s String> {
        self.recipe.fields.get("platform")?;
        schema.platforms().get(self.choice("platform", schema.platforms()).ok()?)
    }

    fn service(&self) -> Result<Service, Fault> {
        let service = Service::ALL[self.choice("service", &Service::ALL.map(|it| it.name().to_owned()))?];
        let app = services::app_in(self.table, self.recipe, self.row).filter(|_| service == Service::Delivery);
        Ok(match app.and_then(|app| self.recipe.finer_deliveries.get(app)) {
            Some(&(finer, is_sure)) if is_sure || self.allows(Inference::Parcels) => finer,
            Some(_) => Service::Grocery,
            None => service,
        })
    }

    fn check_is_trip(&self) -> Result<(), Fault> {
        for check in &self.recipe.checks {
            if self.cell(Some(&check.column)).is_some_and(|cell| !check.allowed.contains(&cell.to_lowercase())) {
                return Err(check.otherwise.as_str().into());
            }
        }
        let status = |text: &str, source: &Source| {
            is_completed(source.column.as_deref().unwrap_or_default(), self.recipe.renamed(text))
                .ok_or_else(|| format!("it is not known whether \"{text}\" means completed").into())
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

    fn base_pay(&self) -> Result<u32, Fault> {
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
                let included =
                    self.field(part.column(), |text, it| within(self.included(part, text, it)?, part, text))?;
                pay = pay.checked_sub(included).ok_or(reason)?;
            }
        }
        Ok(pay)
    }

    /// How much of a tip or a bonus is in the pay. No figure of an app includes what came by hand.
    fn included(&self, part: Attribute, text: &str, source: &Source) -> Result<u128, Fault> {
        let (field, whole) = (part.column(), self.own_amount(part.column(), text, source)?);
        let in_cash = own_parts(text, field, None).into_iter().flatten().filter(|(_, word)| says(word, "cash"));
        let cash = match source.column.as_deref().is_some_and(|it| says(it, "cash")) {
            true => whole,
            false => in_cash
                .map(|(number, _)| amount_in(self.table, &number, field, Some("dollars")))
                .sum::<Result<_, _>>()?,
        };
        Ok(if cash > 0 && self.allows(Inference::CashOnTop) { whole.saturating_sub(cash) } else { whole })
    }

    pub fn cell(&self, column: Option<&String>) -> Option<&str> {
        Some(self.row.cells.get(self.table.find(column?)?))
    }

    pub fn text<'a>(&'a self, source: &'a Source) -> &'a str {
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
        let is_other = |it: &Source| match (it.column.as_deref().unwrap_or_default(), self.text(it)) {
            (column, text) if !is_plain_figure(text) => names_other_money(&format!("{column} {text}")),
            // The sign may end the name of a currency, as in R $.
            (column, text) if text.starts_with('$') => names_other_money(&[column, "$"].join(" ")),
            (column, _) => names_other_money(column),
        };
        !money.any(is_other) && self.text(&self.recipe.fields["currency"]).eq_ignore_ascii_case("usd")
    }

    /// Reads a field that must not be empty.
    pub fn field<T>(&self, name: &str, read: impl FnOnce(&str, &Source) -> Result<T, Fault>) -> Result<T, Fault> {
        let source = &self.recipe.fields[name];
        let value = match self.text(source) {
            "" => Err("it is empty".into()),
            text => read(text, source),
        };
        value.map_err(|why| why.under(source.column_in(self.table, self.row), name))
    }

    pub fn filled(&self, column: Option<&String>) -> Option<&str> {
        self.cell(column).filter(|cell| !cell.is_empty())
    }

    pub fn choice(&self, name: &str, known: &[String]) -> Result<usize, Fault> {
        self.field(name, |text, _| {
            let renamed = self.recipe.renamed(text);
            let find = |wanted: &str| known.iter().position(|it| it == wanted);
            let unknown = || format!("the cooperative does not list \"{text}\"").into();
            find(renamed)
                .or_else(|| find(&slug(renamed)))
                .or_else(|| find(usual_name(name, renamed)?))
                .ok_or_else(unknown)
        })
    }

    fn number(&self, attribute: Attribute) -> Result<u32, Fault> {
        self.field(attribute.column(), |text, source| {
            within(self.amount(attribute.column(), text, source)?, attribute, text)
        })
    }

    pub fn amount(&self, field: &str, text: &str, source: &Source) -> Result<u128, Fault> {
        self.with_parts(field, self.own_amount(field, text, source)?, source)
    }

    pub fn own_amount(&self, field: &str, text: &str, source: &Source) -> Result<u128, Fault> {
        let unit = self.cell(source.unit_column.as_ref()).or(source.unit.as_deref());
        Ok(match source.cell(self.table, self.row) {
            "" => stand_in(text, field)?,
            cell if is_no_extra(cell, field) => 0,
            _ => amount_in(self.table, text, field, unit)?,
        })
    }

    pub fn with_parts(&self, field: &str, own: u128, source: &Source) -> Result<u128, Fault> {
        let term = |part: &Source| {
            part.term(self.table, self.row, field).map_err(|why| Fault::from(why).under(part.column.as_ref(), field))
        };
        let added = source.plus.iter().map(term).sum::<Result<_, _>>()?;
        own.checked_add_signed(added).ok_or_else(|| "it comes to less than nothing".into())
    }
}

pub fn within(value: u128, attribute: Attribute, text: &str) -> Result<u32, Fault> {
    let (min, max) = attribute.range().into_inner();
    match value {
        _ if value < min.into() => Err(format!("\"{text}\" is less than the pool takes").into()),
        _ if value > max.into() => Err(format!("\"{text}\" is more than the pool takes").into()),
        _ => Ok(value as u32),
    }
}
