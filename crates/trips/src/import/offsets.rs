//! Notes whose times were rewritten to the offset of some other place, as a phone or a server far away does.

use std::collections::HashMap;
use std::sync::LazyLock;

use super::clock::{Hint, Order, own_offset, timestamp};
use super::table::Row;
use super::words::usual_name;
use super::{Recipe, Table, embedded};

/// The usual cities, by their time zones.
static ZONES: LazyLock<HashMap<String, Vec<String>>> =
    LazyLock::new(|| embedded(include_str!("../../recipes/zones.json")));

/// Whether some start has an offset that its city had not, and nothing says in which zone it was driven.
pub fn need_zone(table: &Table, recipe: &Recipe) -> bool {
    let is_foreign = |row: &Row| {
        let start = recipe.cell(table, row, "started_at");
        let offset = own_offset(start).filter(|&it| it != 0)?;
        let name = Some(recipe.cell(table, row, "city")).filter(|it| !it.is_empty());
        let name = name.or(recipe.fields.get("city")?.value.as_deref())?;
        let city = usual_name("city", recipe.renames.get(name).map_or(name, String::as_str))?;
        let (zone, _) = ZONES.iter().find(|(_, cities)| cities.iter().any(|it| it == city))?;
        Some(i64::from(timestamp(start, Order::Month, Hint::Zone(zone)).ok()?.offset_minutes()) != offset)
    };
    recipe.guessed
        && recipe.fields.get("started_at").is_some_and(|it| it.zone.is_none() && it.zone_column.is_none())
        && table.rows.iter().any(|row| is_foreign(row) == Some(true))
}
