//! Where one field of a trip comes from.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Table;
use super::amount::{either_length, signed_in};
use super::table::Row;
use crate::text::clock::Order;
use crate::text::words::looks;

/// With neither a column nor a value, the driver has yet to say.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Source {
    /// The column that has it.
    pub column: Option<String>,
    /// The columns to try in turn, in a row where that one is empty.
    pub or: Vec<String>,
    /// Further columns, whose amounts are added.
    pub plus: Vec<Source>,
    /// Whether such a column is taken off instead, whichever sign its cells have.
    pub is_subtracted: bool,
    /// What stands in where there is no column, or the cell is empty. It is in the field's own unit, and not in `unit`.
    pub value: Option<String>,
    /// For the service, what stands in before that in the rows of each app.
    pub by_app: BTreeMap<String, String>,
    /// One of `recipes/units.json`. Without any, a number must be whole. Empty while the driver has yet to say.
    pub unit: Option<String>,
    /// The column that names each row's unit.
    pub unit_column: Option<String>,
    /// A cell that contains the first of a pair is read as the second.
    pub words: Vec<(String, String)>,
    /// What a cell is read as if it contains none of those.
    pub unmatched: Option<String>,
    /// The time zone, such as America/Chicago. Empty while the driver has yet to say.
    pub zone: Option<String>,
    /// The column that names each row's time zone.
    pub zone_column: Option<String>,
    /// The column with the same moment in UTC. The time's own offset is then ignored.
    pub utc_column: Option<String>,
    /// Whether the driver named the column.
    #[serde(skip_deserializing)]
    pub is_told: bool,
    /// Whether they named the zone, or have it in view.
    #[serde(skip)]
    pub is_zone_told: bool,
    /// Whether some of the column's times have AM or PM.
    #[serde(skip)]
    pub has_half_days: bool,
    /// Whether its dates have times of their own, which may show that a trip was on another day.
    #[serde(skip)]
    pub has_moments: bool,
    /// The columns that put the field in doubt. A value for the field answers for them all.
    #[serde(skip)]
    pub candidates: Vec<String>,
}

impl Source {
    /// It, and what is added to it.
    pub fn parts(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(&self.plus)
    }

    /// Whether anything stands in for its cells.
    pub(super) fn has_value(&self) -> bool {
        self.value.is_some() || !self.by_app.is_empty()
    }

    /// All that it reads.
    pub(super) fn columns(&self) -> impl Iterator<Item = &String> {
        let others = [&self.unit_column, &self.zone_column, &self.utc_column].into_iter().flatten();
        self.parts().flat_map(|part| &part.column).chain(&self.or).chain(others)
    }

    /// Whether its column's cells can still be read in two ways.
    pub(super) fn lacks_unit(&self, table: &Table, field: &str) -> bool {
        let (Some(column), Some(unit)) = (&self.column, &self.unit) else { return false };
        match field {
            "started_at" | "started_on" | "ended_at" => Order::called(unit).is_none(),
            _ => unit.is_empty() || unit == "minutes" && either_length(&table.filled(column)).is_some(),
        }
    }

    /// The column that gives it in a row.
    pub(super) fn column_in(&self, table: &Table, row: &Row) -> Option<&String> {
        self.column.iter().chain(&self.or).find(|it| !table.cell(row, it).is_empty()).or(self.column.as_ref())
    }

    pub(super) fn cell<'a>(&self, table: &Table, row: &'a Row) -> &'a str {
        self.column_in(table, row).map_or("", |column| table.cell(row, column))
    }

    /// What its own cell adds to a field. An empty one adds nothing.
    pub(super) fn term(&self, table: &Table, row: &Row, field: &str) -> Result<i128, String> {
        let amount = match self.cell(table, row) {
            cell if cell.is_empty() || is_no_extra(cell, field) => 0,
            cell => signed_in(table, cell, field, self.unit.as_deref())?,
        };
        Ok(if self.is_subtracted { -amount.abs() } else { amount })
    }

    /// What all of its cells in a row come to, if they can be read.
    pub(super) fn sum(&self, table: &Table, row: &Row, field: &str) -> Option<i128> {
        self.parts().map(|part| part.term(table, row, field).ok()).sum()
    }
}

/// Whether a cell says no to a tip or a bonus.
pub(super) fn is_no_extra(cell: &str, field: &str) -> bool {
    matches!(field, "tip_cents" | "bonus_cents") && looks(cell, "no")
}
