//! How `ledgerline contribute` reads a file that some app wrote.

mod asking;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use clap::Args;
use ledgerline_client::files::read_as;
use ledgerline_query::{Schema, Trip};
use ledgerline_trips::import::{
    Export, File, ImportError, Imported, Opened, Payments, Place, Said, Skipped, Source, dollars, import, is_workbook,
    oddity,
};
use ledgerline_trips::{ReadError, Reader};
use serde_json::json;

use self::asking::{METRES_A_MILE, advice, columns, described, open_statuses};
pub use self::asking::{MOST_LISTED, quoted};
use crate::output::plain;
use crate::{Failure, Output};

/// What the driver knows of the file that the file does not say.
#[derive(Args, Default, PartialEq)]
#[command(next_help_heading = "Reading an export")]
pub struct Mapping {
    /// Find a field in this column, such as distance_m=Distance:miles. Units: dollars, seconds, minutes, hours, miles, km, times, month-first, day-first, year-first
    #[arg(long = "map", value_name = "FIELD=COLUMN[:UNIT]", value_parser = pair)]
    columns: Vec<(String, String)>,
    /// Add a column that no other includes to a field, such as "tip_cents=Cash tip"
    #[arg(long = "add", value_name = "FIELD=COLUMN[:UNIT]", value_parser = pair)]
    added: Vec<(String, String)>,
    /// Take a column off a field, such as base_pay_cents=Commission
    #[arg(long = "subtract", value_name = "FIELD=COLUMN[:UNIT]", value_parser = pair)]
    subtracted: Vec<(String, String)>,
    /// Leave a column unread, such as Tolls
    #[arg(long = "ignore", value_name = "COLUMN")]
    ignored: Vec<String>,
    /// Read a cell as this in place of what the file has, such as 4:Miles=5.2 for row 4
    #[arg(long = "cell", value_name = "ROW:COLUMN=TEXT", value_parser = cell)]
    cells: Vec<(usize, String, String)>,
    /// Give a field one value wherever the file has none, such as city=chicago, currency=usd or, for one app, service:Lyft=ride
    #[arg(long = "set", value_name = "FIELD=VALUE", value_parser = pair)]
    values: Vec<(String, String)>,
    /// Read the file's name for a city, platform, service or status as the cooperative's, such as "New York City=new-york"
    #[arg(long = "rename", value_name = "THEIRS=OURS", value_parser = pair)]
    renames: Vec<(String, String)>,
    /// The time zone that you drove in, such as America/Chicago
    #[arg(long, value_name = "ZONE")]
    timezone: Option<String>,
    /// The sheet that has the trips, if a workbook has several
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
}

fn pair(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("expected NAME=VALUE")
}

fn cell(text: &str) -> Result<(usize, String, String), &'static str> {
    let parts = || {
        let (place, value) = text.rsplit_once('=')?;
        let (row, column) = place.split_once(':')?;
        Some((row.parse().ok()?, column.into(), value.into()))
    };
    parts().ok_or("expected ROW:COLUMN=TEXT")
}

impl Mapping {
    /// The usable trips of an export, after listing the other rows. A file in Ledgerline's own columns is no export, unless
    /// some of these options are given or needed: it is held to the stricter rules of `load`.
    pub fn read(&self, files: &[PathBuf], schema: &Schema, output: Output) -> Result<Option<Imported>, Failure> {
        let unusable = |why: &dyn Display, advice: &[String]| {
            let first = format!("{}: {why}. Nothing was sent", files[0].display());
            Failure::BadInput(Vec::from_iter([&first].into_iter().chain(advice).map(|line| plain(line))).join("\n"))
        };
        let read = |file: &PathBuf| read_as(file, |bytes| Ok((file.display().to_string(), bytes)));
        let unread = |why| Failure::BadInput(plain(&format!("{why}. Nothing was sent")));
        let given: Vec<File> = files.iter().map(read).collect::<Result<_, _>>().map_err(unread)?;
        let is_plain = *self == Self::default() && files.len() == 1 && !is_workbook(&given[0].0, &given[0].1);
        if given.iter().any(|(_, bytes)| bytes.starts_with(b"PAR1")) {
            let why = "Parquet files are read one at a time and as they are, with no options that change them";
            let only_ignores = *self == Self { ignored: self.ignored.clone(), ..Self::default() };
            return if only_ignores && files.len() == 1 { Ok(None) } else { Err(unusable(&why, &[])) };
        }
        let names_own_columns = given[0].1.windows(10).any(|it| it.eq_ignore_ascii_case(b"started_at"));
        let refused = |why: ImportError, header: &[String]| match why {
            ImportError::NoTable | ImportError::TooLarge if is_plain && names_own_columns => Ok(None),
            ImportError::Sheets(_) => Err(unusable(&why, &["Give one by --sheet NAME.".into()])),
            ImportError::MissingColumn(_) => Err(unusable(&why, &[columns(header)])),
            why => Err(unusable(&why, &[])),
        };
        let opened = match Opened::new(given, self.sheet.as_deref()) {
            Ok(opened) => opened,
            Err(why) => return refused(why, &[]),
        };
        let header = opened.header().to_vec();
        let export = match opened.hear(&self.said(&header).map_err(|why| unusable(&why, &[columns(&header)]))?) {
            Ok(export) if is_plain && export.table.is_canonical() && !needs_answers(&export) => return Ok(None),
            Ok(export) => export,
            Err(why) => return refused(why, &header),
        };
        explain(&export, output);
        let imported = import(&export, schema).map_err(|why| unusable(&why, &advice(&export, &why, output)))?;
        report(&export, &imported, output);
        if imported.trips.is_empty() {
            let first = imported.skipped.first().map(|it| format!("Row {}, for one: {}", it.place.row, it.reason));
            return Err(unusable(
                &"it has no trip that can be used",
                &Vec::from_iter(first.into_iter().chain(open_statuses(&export))),
            ));
        }
        Ok(Some(imported))
    }

    /// Opens a file that is no export.
    pub fn open(&self, file: &Path, schema: &Schema) -> Result<Reader, ReadError> {
        Ok(Reader::own(file, schema)?.ignoring(&self.ignored))
    }

    fn said(&self, header: &[String]) -> anyhow::Result<Said> {
        let header = Vec::from_iter(header.iter().map(|it| it.to_lowercase()));
        let mut named = BTreeMap::from_iter(self.ignored.iter().map(|it| (it.to_lowercase(), "--ignore".to_owned())));
        let mut source = |field: &String, place: &String| {
            // A heading may have colons in it, and so may a unit.
            let mut splits = place.rmatch_indices(':').map(|(at, _)| (&place[..at], Some(place[at + 1..].to_owned())));
            let whole = (&place[..], None);
            let known =
                [whole.clone()].into_iter().chain(splits.clone()).find(|it| header.contains(&it.0.to_lowercase()));
            let (column, unit) = known.or(splits.next()).unwrap_or(whole);
            if let Some(other) = named.insert(column.to_lowercase(), field.clone()).filter(|other| other != field) {
                anyhow::bail!("the column {column} is mapped to both {other} and {field}");
            }
            Ok(Source { column: Some(column.into()), unit, ..Source::default() })
        };
        let mut fields = BTreeMap::<String, Source>::new();
        for (field, place) in &self.columns {
            fields.insert(field.clone(), source(field, place)?);
        }
        for (parts, is_subtracted) in [(&self.added, false), (&self.subtracted, true)] {
            for (field, place) in parts {
                fields.entry(field.clone()).or_default().plus.push(Source { is_subtracted, ..source(field, place)? });
            }
        }
        for (field, value) in &self.values {
            match field.strip_prefix("service:") {
                Some(app) => _ = fields.entry("service".into()).or_default().by_app.insert(app.into(), value.clone()),
                None => fields.entry(field.clone()).or_default().value = Some(value.clone()),
            }
        }
        fields.entry("started_at".into()).or_default().zone = self.timezone.clone();
        let (ignored, corrections) = (self.ignored.clone(), self.cells.clone());
        Ok(Said { ignored, fields, corrections, renames: self.renames.iter().cloned().collect(), ..Said::default() })
    }
}

/// Whether a file has all of Ledgerline's own columns, and another that could change its trips.
fn needs_answers(export: &Export) -> bool {
    export.recipe.own_columns && !export.questions().is_empty()
}

/// Says what the file is taken for. Headings that were guessed at are listed, to be checked.
fn explain(Export { recipe, table, .. }: &Export, output: Output) {
    output.say(format!("Read as {}. {}", recipe.name, recipe.note.as_deref().unwrap_or_default()));
    if !recipe.guessed {
        return;
    }
    let mut guesses = BTreeMap::new();
    for (field, source) in recipe
        .fields
        .iter()
        .filter(|(field, it)| it.parts().any(|it| it.column.is_some()) && !recipe.is_outranked(table, field))
    {
        let origin = |it: &Source| json!({"column": it.column, "unit": it.unit});
        let guess = guesses.entry(field).or_insert(origin(source));
        if !source.plus.is_empty() {
            guess["plus"] = source.plus.iter().map(origin).collect();
        }
        for (at, Source { column, unit, is_subtracted, .. }) in
            source.parts().enumerate().filter(|(_, it)| it.column.is_some())
        {
            let option = match (at, is_subtracted) {
                (0, _) => "map",
                (_, false) => "add",
                (_, true) => "subtract",
            };
            let unit = unit.as_ref().map(|it| format!(":{it}")).unwrap_or_default();
            output.say(format!(
                "  --{option} {}",
                quoted(&format!("{field}={}{unit}", column.as_deref().unwrap_or_default()))
            ));
        }
    }
    output.record(&json!({"event": "guessed", "fields": guesses}));
}

/// Shows the first trip, the best paid and the last beside their rows, for the driver to compare.
fn show_samples(Imported { trips, places, .. }: &Imported, output: Output) {
    let earned = |trip: &Trip| trip.base_pay_cents + trip.tip_cents + trip.bonus_cents;
    let last = trips.len().saturating_sub(1);
    let best = (1..last).max_by_key(|&at| earned(&trips[at]));
    for at in BTreeSet::from_iter([0, last].into_iter().chain(best).filter(|&at| at < trips.len())) {
        let (trip, Place { file, row }) = (&trips[at], &places[at][0]);
        output.record(&json!({"event": "sample", "file": file, "row": row, "trip": trip}));
        output.say(format!("Row {row}: {}", described(trip)));
    }
}

fn report(export: &Export, imported: &Imported, output: Output) {
    let Imported { trips, skipped, payments, shared_s, .. } = imported;
    let unused = Vec::from_iter(export.unused().into_iter().map(|it| plain(it)));
    if export.recipe.guessed && !unused.is_empty() {
        output.record(&json!({"event": "unused", "columns": unused}));
        output.say(format!("Not needed: {}.", unused.join(", ")));
    }
    for Skipped { place, reason, .. } in skipped {
        output.record(&json!({"event": "skipped", "file": place.file, "row": place.row, "reason": reason}));
        output.say(plain(&format!("Left out row {} of {}: {reason}", place.row, place.file)));
    }
    let completed = export.statuses().into_iter().filter(|(_, meaning)| *meaning == Some(true));
    let completed = Vec::from_iter(completed.take(MOST_LISTED).map(|(word, _)| quoted(word)));
    if !completed.is_empty() {
        output.say(format!("Taken to mean a completed trip: {}.", completed.join(", ")));
    }
    open_statuses(export).filter(|_| !trips.is_empty()).for_each(|line| output.say(line));
    if let Some(Payments { all, imported }) = payments {
        output.record(&json!({"event": "payments", "all": all, "imported": imported}));
        output.say(format!(
            "These trips paid {}, with {} of tips, after {} of commission. Another {} in the payments is for none of them.",
            dollars(imported.earned()),
            dollars(imported.tips),
            dollars(-imported.commission),
            dollars(all.earned() - imported.earned()),
        ));
    }
    if *shared_s > 0 {
        output.record(&json!({"event": "shared", "seconds": shared_s}));
        let minutes = *shared_s as f64 / 60.0;
        output.say(format!(
            "Some trips were driven at once. They share that time, or {minutes:.0} minutes would count twice."
        ));
    }
    show_samples(imported, output);
    sum_up(trips, output);
    output.record(&json!({"event": "read", "trips": trips.len(), "skipped": skipped.len()}));
    output.say(format!("{} trips can be used, and {} rows cannot.", trips.len(), skipped.len()));
}

/// Prints the figures by which a driver can tell that their file was read rightly.
pub fn sum_up(trips: &[Trip], output: Output) {
    let starts = || trips.iter().map(|trip| trip.started_at.local());
    let Some((first, last)) = starts().min().zip(starts().max()) else { return };
    let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    for (start, why) in trips.iter().filter_map(|trip| Some((trip.started_at, oddity(trip, now_s)?))) {
        output.record(&json!({"event": "odd", "started_at": start, "reason": why}));
        output.say(format!("Check the trip of {}: {why}", start.local()));
    }
    let sum = |of: fn(&Trip) -> u32| trips.iter().map(|trip| i128::from(of(trip))).sum::<i128>();
    let (seconds, metres) = (sum(|it| it.duration_s), sum(|it| it.distance_m));
    let (tips, bonuses) = (sum(|it| it.tip_cents), sum(|it| it.bonus_cents));
    let pay = sum(|it| it.base_pay_cents) + tips + bonuses;
    let hourly = (pay * 3600 + seconds / 2) / seconds;
    output.record(&json!({
        "event": "figures", "trips": trips.len(), "first": first.to_string(), "last": last.to_string(), "duration_s": seconds,
        "distance_m": metres, "pay_cents": pay, "tip_cents": tips, "bonus_cents": bonuses, "hourly_pay": hourly,
    }));
    let (hours, miles) = (seconds as f64 / 3600.0, metres as f64 / METRES_A_MILE);
    output.say(format!("{} trips, from {first} to {last}: {hours:.2} hours and {miles:.1} miles.", trips.len()));
    let [pay, tips, bonuses, hourly] = [pay, tips, bonuses, hourly].map(dollars);
    output.say(format!("Pay of {pay}, with {tips} of tips and {bonuses} of bonuses in it: {hourly} an hour."));
}
