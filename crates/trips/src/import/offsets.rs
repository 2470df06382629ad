//! Notes whose times were rewritten to the offset of some other place, as a phone or a server far away does.

use std::collections::HashMap;
use std::sync::LazyLock;

use super::clock::{Hint, Order, own_offset, timestamp};
use super::table::Row;
use super::words::usual_name;
use super::{Recipe, Table, embedded};

/// Some programs write one offset all the year round, beside the right time.
const SEASONS: [&str; 2] = ["2024-01-01 12:00", "2024-07-01 12:00"];

/// The usual cities, by their time zones.
static ZONES: LazyLock<HashMap<String, Vec<String>>> =
    LazyLock::new(|| embedded(include_str!("../../recipes/zones.json")));

/// Whether some start has an offset that its city never has, and nothing says in which zone it was driven.
pub fn need_zone(table: &Table, recipe: &Recipe) -> bool {
    let is_foreign = |row: &Row| {
        let start = recipe.cell(table, row, "started_at");
        let offset = own_offset(start).filter(|&it| it != 0)?;
        let name = Some(recipe.cell(table, row, "city")).filter(|it| !it.is_empty());
        let name = name.or(recipe.fields.get("city")?.value.as_deref())?;
        let city = usual_name("city", recipe.renamed(name))?;
        let (zone, _) = ZONES.iter().find(|(_, cities)| cities.iter().any(|it| it == city))?;
        let mut own = SEASONS.iter().flat_map(|it| timestamp(it, Order::Month, Hint::Zone(zone)));
        Some(own.all(|it| i64::from(it.offset_minutes()) != offset))
    };
    recipe.guessed
        && recipe.fields.get("started_at").is_some_and(|it| it.zone.is_none() && it.zone_column.is_none())
        && table.rows.iter().any(|row| is_foreign(row) == Some(true))
}
