//! How `ledgerline contribute` reads a file that some app wrote.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use clap::Args;
use ledgerline_query::Schema;
use ledgerline_trips::import::{Export, ImportError, Imported, Payments, Skipped, Source, import};
use serde_json::json;

use crate::{Failure, Output};

/// What the driver knows of the file that the file does not say.
#[derive(Args, Default, PartialEq)]
#[command(next_help_heading = "Reading an export")]
pub struct Mapping {
    /// Find a field in this column, such as distance_m=Distance:miles. Units: dollars, seconds, minutes, hours, miles, km, times, day-first
    #[arg(long = "map", value_name = "FIELD=COLUMN[:UNIT]", value_parser = pair)]
    columns: Vec<(String, String)>,
    /// Give a field one value wherever the file has none, such as city=chicago or currency=usd
    #[arg(long = "set", value_name = "FIELD=VALUE", value_parser = pair)]
    values: Vec<(String, String)>,
    /// Read the file's name for a city, platform or service as the cooperative's, such as "New York City=new-york"
    #[arg(long = "rename", value_name = "THEIRS=OURS", value_parser = pair)]
    renames: Vec<(String, String)>,
    /// The time zone that you drove in, such as America/Chicago
    #[arg(long, value_name = "ZONE")]
    timezone: Option<String>,
    /// Say what would be sent, and send nothing
    // Off by default, since it saves nothing. Use it on a new kind of file, to see the rows that cannot be used before
    // any is sent. That gain was not measured, and no journal entry covers it.
    #[arg(long)]
    pub dry_run: bool,
}

fn pair(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

impl Mapping {
    /// The usable trips of an export, after listing the other rows. A file in Ledgerline's own columns is no export, unless
    /// some of these options are given: it is held to the stricter rules of `load`.
    pub fn read(&self, files: &[PathBuf], schema: &Schema, output: Output) -> Result<Option<Imported>, Failure> {
        let unusable = |why: String| Failure::BadInput(format!("{}: {why}. Nothing was sent", files[0].display()));
        let read = |file: &PathBuf| Ok((file.display().to_string(), std::fs::read(file)?));
        let given = files.iter().map(read).collect::<std::io::Result<_>>().map_err(|why| unusable(why.to_string()))?;
        let is_plain = *self == Self::default() && files.len() == 1;
        let mut export = match Export::open(given) {
            Ok(export) if is_plain && export.table.is_canonical() => return Ok(None),
            // Parquet, for one.
            Err(ImportError::NoTable | ImportError::TooLarge) if is_plain && !is_zip(&files[0]) => return Ok(None),
            opened => opened.map_err(|why| unusable(why.to_string()))?,
        };
        self.amend(&mut export);
        output.say(reading(&export));
        if export.recipe.guessed {
            let columns = export.recipe.fields.iter().filter(|(_, source)| source.column.is_some());
            let guesses = columns.map(|(field, it)| (field, json!({"column": it.column, "unit": it.unit})));
            output.record(&json!({"event": "guessed", "fields": BTreeMap::from_iter(guesses)}));
        }
        let imported = import(&export, schema).map_err(|why| match why {
            ImportError::Implausible(why) => unusable(why),
            _ => unusable(format!("{why}; see --map, --set and --timezone{}", columns(&export))),
        })?;
        report(&imported, output);
        if imported.trips.is_empty() {
            return Err(unusable("it has no trip that can be used".into()));
        }
        Ok(Some(imported))
    }

    fn amend(&self, export: &mut Export) {
        for (field, place) in &self.columns {
            let (column, unit) =
                place.rsplit_once(':').map_or((&place[..], None), |(column, unit)| (column, Some(unit.into())));
            export.tell(field.clone(), Source { column: Some(column.into()), unit, ..Source::default() });
        }
        for (field, value) in &self.values {
            export.tell(field.clone(), Source { value: Some(value.clone()), ..Source::default() });
        }
        export.tell("started_at".into(), Source { zone: self.timezone.clone(), ..Source::default() });
        export.recipe.renames.extend(self.renames.iter().cloned());
    }
}

fn is_zip(file: &Path) -> bool {
    file.extension().is_some_and(|it| it == "zip" || it == "xlsx")
}

/// What the file is taken for. Headings that were guessed at are listed, to be checked.
fn reading(Export { recipe, .. }: &Export) -> String {
    let mut text = format!("Read as {}. {}", recipe.name, recipe.note.as_deref().unwrap_or_default());
    for (field, Source { column, unit, .. }) in recipe.fields.iter().filter(|_| recipe.guessed) {
        if let Some(column) = column {
            let unit = unit.as_ref().map(|it| format!(":{it}")).unwrap_or_default();
            text += &format!("\n  --map \"{field}={column}{unit}\"");
        }
    }
    text
}

fn columns(Export { table, recipe, .. }: &Export) -> String {
    if recipe.guessed { format!(". Its columns are {}", table.header().join(", ")) } else { String::new() }
}

fn report(Imported { trips, skipped, payments, .. }: &Imported, output: Output) {
    for Skipped { place, reason } in skipped {
        output.record(&json!({"event": "skipped", "file": place.file, "row": place.row, "reason": reason}));
        output.say(format!("Left out row {} of {}: {reason}", place.row, place.file));
    }
    if let Some(Payments { all, imported }) = payments {
        let dollars = |cents: i128| format!("${:.2}", cents as f64 / 100.0);
        output.record(&json!({"event": "payments", "all": all, "imported": imported}));
        output.say(format!(
            "These trips paid {}, with {} of tips, after {} of commission. Another {} in the payments is for none of them.",
            dollars(imported.earned()),
            dollars(imported.tips),
            dollars(-imported.commission),
            dollars(all.earned() - imported.earned()),
        ));
    }
    output.record(&json!({"event": "read", "trips": trips.len(), "skipped": skipped.len()}));
    output.say(format!("{} trips can be used, and {} rows cannot.", trips.len(), skipped.len()));
}
