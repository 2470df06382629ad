//! Files of trips, and what the network says that it holds.

use std::collections::HashSet;
use std::path::PathBuf;
use std::process::{Child, Stdio};

use ledgerline_query::Trip;
use ledgerline_trips::{Writer, synthesize};
use serde_json::{Value, json};

use crate::harness::{Cooperative, Ran};

/// A trip, and whose it is.
pub type Row = (String, Trip);

/// Options for `local up` under which every query is answered at once.
pub const UNGUARDED: &str = "--min-drivers 1 --version-gap 0";

/// How many distinct trips there are, and the sum of their distances.
pub fn totals<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Value {
    let distinct: HashSet<_> = rows.into_iter().collect();
    json!([[distinct.len(), distinct.iter().map(|(_, trip)| u64::from(trip.distance_m)).sum::<u64>()]])
}

/// The rows that a line of `load`'s output is about.
pub fn rows_of<'a>(line: &Value, rows: &'a [Row]) -> &'a [Row] {
    &rows[line["first_row"].as_u64().unwrap() as usize..][..line["rows"].as_u64().unwrap() as usize]
}

impl Cooperative {
    pub fn synthesize(&self, rows: u64, seed: u64) -> Vec<Row> {
        let drivers = synthesize(&self.home().network().charter().schema, rows, seed);
        drivers.flat_map(|driver| driver.trips.into_iter().map(move |trip| (driver.id.clone(), trip))).collect()
    }

    /// Writes a new CSV file.
    pub fn file(&self, rows: &[Row]) -> PathBuf {
        let path = tempfile::NamedTempFile::new_in(self.dir()).unwrap().into_temp_path().keep().unwrap();
        let mut writer = Writer::create(&path).unwrap();
        rows.iter().for_each(|(driver, trip)| writer.write(driver, trip).unwrap());
        writer.finish().unwrap();
        path
    }

    pub fn load(&self, rows: &[Row]) -> Ran {
        self.run(&["load", self.file(rows).to_str().unwrap()])
    }

    /// `load` or `contribute`, in the background.
    pub fn begin(&self, verb: &str, rows: &[Row]) -> Child {
        self.command().arg(verb).arg(self.file(rows)).stdout(Stdio::piped()).spawn().unwrap()
    }

    /// What [`totals`] is for all that the network holds.
    pub fn totals(&self) -> Value {
        let lines = self.run(&["query", "SELECT count(*), sum(distance_m) FROM trips", "--timeout", "180s"]).ok();
        lines.last().unwrap()["rows"].clone()
    }
}
