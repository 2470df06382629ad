//! What a driver says of an export. It is heard all at once, and outranks every guess.

use std::collections::BTreeMap;

use serde::Deserialize;

use super::amount::units_of;
use super::consent::Consent;
use super::{ImportError, Recipe, Source, Table};
use crate::text::clock::own_offset;

/// All that a driver has said of an export. It has no guesses in it.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Said {
    /// The columns to leave unread.
    pub ignored: Vec<String>,
    /// The fields whose guessed columns are wrong.
    pub cleared: Vec<String>,
    /// A field's column, its value, its unit, its zone or what is added to it, and the answers about the whole table.
    pub fields: BTreeMap<String, Source>,
    /// As in a [`Recipe`].
    pub renames: BTreeMap<String, String>,
    /// Each is a row, a column and what to read there. They hold for this file alone.
    pub corrections: Vec<(usize, String, String)>,
    /// The time zone to offer if one is needed, and neither the driver nor the city of their notes gives it.
    pub usual_zone: Option<String>,
}

impl Said {
    /// Whether the table has every column that is named, and amounts are added only to amounts.
    pub(super) fn check(&self, table: &Table) -> Result<(), ImportError> {
        let mut columns = self.fields.values().flat_map(Source::parts).flat_map(|it| &it.column).chain(&self.ignored);
        if let Some(column) = columns.find(|it| table.find(it).is_none()) {
            return Err(ImportError::MissingColumn(column.clone()));
        }
        let mut sums = self.fields.iter().filter(|(_, it)| !it.plus.is_empty()).map(|(field, _)| field);
        let odd = sums.find(|&field| units_of(field).is_empty() || field == "surge_pct");
        odd.map_or(Ok(()), |field| Err(ImportError::NoSum(field.clone())))
    }

    pub(super) fn consent(&self) -> Consent {
        Consent::new(|key| self.fields.get(key)?.value.as_deref())
    }

    /// A recipe with all of this in it. A column may be taken from the field that it was guessed for, so values come last.
    pub(super) fn over(&self, table: &Table, mut recipe: Recipe) -> Recipe {
        recipe.renames.extend(self.renames.clone());
        for column in &self.ignored {
            recipe.free(column, None);
            recipe.ignored.push(column.clone());
        }
        for field in &self.cleared {
            match Recipe::usual_value(field) {
                None => recipe.fields.remove(field),
                value => recipe.fields.insert(field.clone(), Source { value, ..Source::default() }),
            };
        }
        for (field, column) in self.fields.iter().filter_map(|(field, it)| Some((field, it.column.as_ref()?))) {
            map(table, &mut recipe, field, column);
        }
        for (field, said) in &self.fields {
            said.plus.iter().for_each(|part| add(table, &mut recipe, field, part));
        }
        for (field, said) in &self.fields {
            set(recipe.fields.entry(field.clone()).or_default(), field, said);
        }
        recipe.settle_end(table);
        recipe
    }
}

fn map(table: &Table, recipe: &mut Recipe, field: &str, column: &str) {
    recipe.free(column, Some(field));
    let mapped = Source::of(table, field, column);
    let usual = Recipe::usual_value(field).filter(|_| recipe.guessed);
    let source = recipe.fields.entry(field.into()).or_default();
    let Source { value, zone, zone_column, .. } = std::mem::take(source);
    let zone = if zone_column.is_some() { zone } else { mapped.zone.clone() };
    // What an empty status means depends on its column.
    let value = value.filter(|_| field != "status").or(usual);
    *source = Source { value, zone, zone_column, is_told: true, ..mapped };
}

fn add(table: &Table, recipe: &mut Recipe, field: &str, said: &Source) {
    let column = said.column.as_deref().unwrap_or_default();
    recipe.free(column, None);
    // Time is added to a trip's length however that is known, and an end is not asked to give way to it.
    let field = if field == "duration_s" && recipe.column("ended_at").is_some() { "added_s" } else { field };
    let part = Source::of(table, field, column);
    let unit = said.unit.clone().or(part.unit.clone());
    recipe.add(field, Source { unit, is_subtracted: said.is_subtracted, is_told: true, ..part });
}

fn set(source: &mut Source, field: &str, said: &Source) {
    let lacks_zone = field == "started_at" && said.value.as_deref().is_some_and(|it| own_offset(it).is_none());
    source.value = said.value.clone().or(source.value.take());
    source.by_app.extend(said.by_app.clone());
    source.unit = said.unit.clone().or(source.unit.take());
    source.zone = said.zone.clone().or(source.zone.take()).or(lacks_zone.then(String::new));
    source.is_zone_told = said.zone.is_some();
}
