//! How `ledgerline contribute` reads a file that some app wrote.

use std::path::Path;

use clap::Args;
use ledgerline_query::{Schema, Trip};
use ledgerline_trips::import::{ImportError, Imported, Recipe, Source, Table, import};
use serde_json::json;

use crate::{Failure, Output};

/// What the driver knows of the file that the file does not say.
#[derive(Args, Default, PartialEq)]
#[command(next_help_heading = "Reading an export")]
pub struct Mapping {
    /// Find a field in this column, such as base_pay_cents=Earned:dollars. Units: dollars, minutes, hours, miles, km, times
    #[arg(long = "map", value_name = "FIELD=COLUMN[:UNIT]", value_parser = pair)]
    columns: Vec<(String, String)>,
    /// Give a field one value wherever the file has none, such as city=chicago
    #[arg(long = "set", value_name = "FIELD=VALUE", value_parser = pair)]
    values: Vec<(String, String)>,
    /// Read the file's name for a city, platform or service as the cooperative's, such as "New York City=new-york"
    #[arg(long = "rename", value_name = "THEIRS=OURS", value_parser = pair)]
    renames: Vec<(String, String)>,
    /// The time zone that you drove in, such as America/Chicago
    #[arg(long, value_name = "ZONE")]
    timezone: Option<String>,
    /// Say what would be sent, and send nothing
    #[arg(long)]
    pub dry_run: bool,
}

fn pair(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

impl Mapping {
    /// The usable trips of an export, after listing the other rows. A file in Ledgerline's own columns is no export, unless
    /// some of these options are given: it is held to the stricter rules of `load`.
    pub fn read(&self, file: &Path, schema: &Schema, output: Output) -> Result<Option<Vec<Trip>>, Failure> {
        let table = std::fs::read_to_string(file).map_err(Failure::bad_input);
        let table = table.and_then(|text| Table::parse(&text).map_err(Failure::bad_input));
        if *self == Self::default() && table.as_ref().ok().is_none_or(Table::is_canonical) {
            return Ok(None);
        }
        let table = table?;
        let recipe = self.amend(Recipe::of(&table));
        let Imported { trips, skipped } = import(&table, &recipe, schema).map_err(|why| unusable(file, &table, why))?;
        output.say(format!("Read as {}. {}", recipe.name, recipe.note.unwrap_or_default()).trim_end());
        for row in &skipped {
            output.record(&json!({"event": "skipped", "row": row.row, "reason": row.reason}));
            output.say(format!("Left out row {}: {}", row.row, row.reason));
        }
        output.record(&json!({"event": "read", "trips": trips.len(), "skipped": skipped.len()}));
        output.say(format!("{} trips can be used, and {} rows cannot.", trips.len(), skipped.len()));
        if trips.is_empty() {
            return Err(Failure::BadInput(format!("{} has no trip that can be used", file.display())));
        }
        Ok(Some(trips))
    }

    fn amend(&self, mut recipe: Recipe) -> Recipe {
        for (field, place) in &self.columns {
            let (column, unit) =
                place.rsplit_once(':').map_or((&place[..], None), |(column, unit)| (column, Some(unit)));
            let source = Source { column: Some(column.into()), unit: unit.map(String::from), ..Source::default() };
            recipe.fields.insert(field.clone(), source);
        }
        for (field, value) in &self.values {
            recipe.fields.entry(field.clone()).or_default().value = Some(value.clone());
        }
        recipe.fields.entry("started_at".into()).or_default().zone.clone_from(&self.timezone);
        recipe.renames.extend(self.renames.iter().cloned());
        recipe
    }
}

fn unusable(file: &Path, table: &Table, why: ImportError) -> Failure {
    let advice = format!("Its columns are {}; see --map and --set", table.header().join(", "));
    Failure::BadInput(format!("{}: {why}. {advice}. Nothing was sent", file.display()))
}
