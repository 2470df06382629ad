//! `ledgerline contribute`

use std::collections::HashSet;
use std::path::PathBuf;

use clap::Args;
use ledgerline_client::saving::Overlaps;
use ledgerline_query::{Origin, Schema};
use ledgerline_trips::Run;
use ledgerline_trips::import::{Imported, Place};

use crate::export::{Mapping, sum_up};
use crate::load::{Tally, are_in_several_files, deliver, learn_schema, own_loader, send, surveyed};
use crate::{Failure, Options, Output, home};

#[derive(Args)]
pub struct Contribute {
    /// Uber's zip (or its trips and payments files), Argyle's activities, Ledgerline's columns as CSV or Parquet, or any table, as CSV or .xlsx
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Your key file, as the driver's page gives it, if it is not the one in the network's folder
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// Print the file's trips, hours and pay as they would be saved, and send nothing
    // Off by default, since it saves nothing. Use it on a new kind of file, to check the figures before any trip is sent.
    // See journal/unused-columns.md.
    #[arg(long)]
    dry_run: bool,
    /// These rows are other trips than the saved ones that they resemble, such as 4,7, or rides.csv:4 among several files. Give none if there are none
    #[arg(long, value_name = "ROWS", value_parser = rows)]
    other_trips: Option<Rows>,
    /// These rows were driven during the saved trips that they overlap, and give up that time. Give none if they were not
    #[arg(long, value_name = "ROWS", value_parser = rows)]
    at_once: Option<Rows>,
    #[command(flatten)]
    mapping: Mapping,
}

/// Each with its file, if the driver names one.
type Rows = HashSet<(Option<String>, usize)>;

fn rows(text: &str) -> Result<Rows, std::num::ParseIntError> {
    let row = |text: &str| match text.rsplit_once(':') {
        Some((file, row)) => Ok((Some(file.into()), row.parse()?)),
        None => Ok((None, text.parse()?)),
    };
    text.split(',').filter(|&it| it != "none").map(str::trim).map(row).collect()
}

/// The indices of the trips that the rows of an option make.
fn trips_in(rows: &Rows, places: &[Vec<Place>], option: &str) -> Result<HashSet<usize>, Failure> {
    if let Some((_, row)) = rows.iter().find(|(file, _)| file.is_none()).filter(|_| are_in_several_files(places)) {
        let why = format!("the trips are in several files, so say which file has row {row}, as FILE:{row}");
        return Err(Failure::BadInput(format!("--{option}: {why}. Nothing was sent")));
    }
    let is_named =
        |Place { file, row }: &Place| [None, Some(file.clone())].into_iter().any(|it| rows.contains(&(it, *row)));
    Ok((0..places.len()).filter(|&index| is_named(&places[index][0])).collect())
}

impl Contribute {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let home = options.home()?;
        if self.dry_run {
            // A driver may try a file before joining. A key that is named is tried too.
            self.key.clone().map(|key| own_loader(&home, Some(key))).transpose()?;
            let schema = home::trial_schema(&home.client(&home::anonymous()), options.timeout).await;
            return Ok(self.rehearse(&schema, options.output())?);
        }
        let loader = own_loader(&home, self.key.clone())?;
        loader.prepare_for("");
        let (schema, options) = &learn_schema(&loader, options).await?;
        let Some(Imported { trips, places, mut origin, .. }) =
            self.mapping.read(&self.files, schema, options.output())?
        else {
            let indices = self.other_trips.map(|rows| rows.into_iter().map(|(_, row)| row).collect());
            let loader = loader.with_overlaps(indices.map_or(Overlaps::Ask, Overlaps::Others));
            return send(options, &home, loader, &self.files[0], |path| self.mapping.open(path, schema)).await;
        };
        let others = self.other_trips.as_ref().map(|rows| trips_in(rows, &places, "other-trips")).transpose()?;
        let loader = loader.with_overlaps(others.map_or(Overlaps::Ask, Overlaps::Others));
        if let (Some(rows), Origin::Export { traits }) = (&self.at_once, &mut origin) {
            let at_once = trips_in(rows, &places, "at-once")?;
            for (index, traits) in traits.iter_mut().enumerate() {
                traits.iter_mut().for_each(|it| it.is_at_once = Some(at_once.contains(&index)));
            }
        }
        let rows = trips.len() as u64;
        let run = Run { driver_id: String::new(), first_row: 0, rows, trips: Ok(trips), origin };
        let tally = Tally::new(options.output(), rows, places);
        let (tally, holdup) = deliver(options, &home, &loader, tally, std::iter::once(run)).await;
        Ok(tally.conclude(holdup)?)
    }

    /// Reads as the real thing does, and fails where it would.
    fn rehearse(&self, schema: &Schema, output: Output) -> Result<(), Failure> {
        if self.mapping.read(&self.files, schema, output)?.is_some() {
            return Ok(());
        }
        let file = &self.files[0];
        surveyed(file, |path| self.mapping.open(path, schema), output)?;
        let runs = self.mapping.open(file, schema).and_then(|runs| runs.map(|run| run?.trips).collect());
        let runs: Vec<_> = runs.map_err(|why| Failure::BadInput(format!("{}: {why}", file.display())))?;
        output.say("Read as Ledgerline's own columns.");
        let trips = runs.concat();
        sum_up(&trips, output);
        output.record(&serde_json::json!({"event": "read", "trips": trips.len(), "skipped": 0}));
        Ok(())
    }
}
