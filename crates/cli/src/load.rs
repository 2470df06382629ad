//! `ledgerline load`, and the sending that `ledgerline contribute` shares with it
//!
//! A file that is malformed anywhere changes nothing, so it is read to its end before anything is sent. In a well-formed
//! file, a value that the charter does not allow spoils only its own contribution.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use clap::Args;
use ledgerline_client::saving::{ContributeError, LeftOut};
use ledgerline_client::{Holdup, files};
use ledgerline_committee::Signature;
use ledgerline_query::Schema;
use ledgerline_trips::import::Place;
use ledgerline_trips::{ReadError, Reader, Run};
use serde_json::{Value, json};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::export::{MOST_LISTED, quoted};
use crate::home::{self, key_path};
use crate::{Failure, Home, LoadError, Loaded, Loader, Options, Output, Progress};

/// Without `--timeout`, the command gives up when nothing has been acknowledged for this long, the time of sending aside.
const STALL: Duration = Duration::from_secs(300);
const ADVICE: &str = "It is safe to send the file again: no trip counts twice";
const RIVAL: &str = "you have sent a trip at that time before, and it differs. To correct it, withdraw and send again. \
                     If it is another trip, see --other-trips";
const WITHIN: &str = "nearly all of its time is that of saved trips, which cannot be shortened. To count it, withdraw, and send \
                      them all in one file";

#[derive(Args)]
pub struct Load {
    /// CSV or Parquet. Each run of rows with one driver_id is one contribution
    file: PathBuf,
    /// Leave an extra column unread, though it may be money or a status
    #[arg(long = "ignore", value_name = "COLUMN")]
    ignored: Vec<String>,
}

impl Load {
    pub async fn run(self, options: &Options) -> anyhow::Result<()> {
        let home = options.home()?;
        let loader = Loader::for_many(&home)?;
        let (schema, options) = &learn_schema(&loader, options).await?;
        send(options, &home, loader, &self.file, |path| Ok(Reader::open(path, schema)?.ignoring(&self.ignored))).await
    }
}

/// What a trip is now, and the options with what is then left of `--timeout`.
pub(crate) async fn learn_schema(loader: &Loader, options: &Options) -> Result<(Schema, Options), Failure> {
    const AWAITED: &str = "the log could not be reached, to learn which cities there are. Nothing was sent";
    let began = Instant::now();
    let schema = options.within(STALL, AWAITED, home::schema(loader.client())).await?;
    let timeout = options.timeout.map(|limit| limit.saturating_sub(began.elapsed()));
    Ok((schema, Options { timeout, ..options.clone() }))
}

/// Acts as the driver whose key is in a file, or else in the network's folder.
pub(crate) fn own_loader(home: &Home, key: Option<PathBuf>) -> Result<Loader, Failure> {
    let secret =
        key.as_ref().map_or_else(|| home.secret("driver"), |it| files::read_key(it).map_err(Failure::bad_input));
    Loader::for_one(home, secret?, read_enrolment(&key.unwrap_or_else(|| key_path(home.path(), "driver")))?)
}

/// A key file from the driver's page has the enrolment on a second line.
fn read_enrolment(path: &Path) -> Result<Option<Signature>, Failure> {
    let text = std::fs::read_to_string(path).unwrap_or_default();
    let enrolment = text.split_whitespace().nth(1).map(hex::FromHex::from_hex).transpose();
    Ok(enrolment.map_err(|_| Failure::BadInput(format!("{} is damaged", path.display())))?.map(Signature))
}

pub(crate) async fn send(
    options: &Options,
    home: &Home,
    loader: Loader,
    file: &Path,
    open: impl Fn(&Path) -> Result<Reader, ReadError>,
) -> anyhow::Result<()> {
    let output = options.output();
    let rows = surveyed(file, &open, output)?;
    let changed = Arc::new(OnceLock::new());
    let note = changed.clone();
    let runs = open(file).map_err(|error| unusable(file, error))?;
    let runs = runs.map_while(move |run| run.map_err(|error| note.set(error)).ok());
    let (tally, holdup) = deliver(options, home, &loader, Tally::new(output, rows, Vec::new()), runs).await;
    if let Some(error) = changed.get() {
        return Err(Failure::BadInput(format!("{} changed while it was sent: {error}", file.display())).into());
    }
    Ok(tally.conclude(holdup)?)
}

/// Contributes runs, and tallies them. If time runs out first, it also says why.
pub(crate) async fn deliver(
    options: &Options,
    home: &Home,
    loader: &Loader,
    mut tally: Tally,
    runs: impl Iterator<Item = Run> + Send + 'static,
) -> (Tally, Option<Holdup>) {
    let heard = Notify::new();
    let loading = loader.load(runs, |loaded| {
        tally.add(loaded);
        heard.notify_one();
    });
    let watchdog = async {
        match options.timeout {
            Some(limit) => tokio::time::sleep(limit).await,
            None => stall(STALL, &heard, || loader.is_sending()).await,
        }
    };
    let finished = tokio::select! {
        () = loading => true,
        () = watchdog => false,
    };
    home.remember(loader.client());
    (tally, if finished { None } else { Some(loader.client().holdup(None).await) })
}

/// Waits until nothing has been heard for some time. Only the time in which nothing is being sent counts.
async fn stall(patience: Duration, heard: &Notify, is_sending: impl Fn() -> bool) {
    const LOOKS: u32 = 100;
    let mut quiet = 0;
    while quiet < LOOKS {
        let has_heard = timeout(patience / LOOKS, heard.notified()).await.is_ok();
        quiet = if has_heard { 0 } else { quiet + u32::from(!is_sending()) };
    }
}

fn unusable(file: &Path, why: impl std::fmt::Display) -> Failure {
    Failure::BadInput(format!("{}: {why}. Nothing was sent", file.display()))
}

/// Counts a file's rows, unless it is malformed.
pub(crate) fn surveyed(
    file: &Path,
    open: impl Fn(&Path) -> Result<Reader, ReadError>,
    output: Output,
) -> Result<u64, Failure> {
    if std::fs::metadata(file).is_ok_and(|it| !it.is_file()) {
        return Err(unusable(file, "it must be a plain file, since it is read twice"));
    }
    open(file).and_then(|reader| survey(reader, output)).map_err(|error| unusable(file, error))
}

fn survey(reader: Reader, output: Output) -> Result<u64, ReadError> {
    let mut total = 0;
    for run in reader {
        let run = run?;
        total += run.rows;
        if let Some(error) = run.trips.err().filter(ReadError::is_malformed) {
            let (driver_id, first_row, rows) = (run.driver_id, run.first_row, run.rows);
            output.record(
                &json!({"driver_id": driver_id, "first_row": first_row, "rows": rows, "error": error.to_string()}),
            );
            return Err(error);
        }
    }
    Ok(total)
}

pub(crate) fn are_in_several_files(places: &[Vec<Place>]) -> bool {
    places.iter().any(|it| it[0].file != places[0][0].file)
}

/// What has been acknowledged, and what has not.
pub(crate) struct Tally {
    output: Output,
    progress: Progress,
    rows: u64,
    /// Where each row is, if they are from an export.
    places: Vec<Vec<Place>>,
    saved_rows: u64,
    left_out: u64,
    new_trips: u64,
    saved: u64,
    failed: u64,
    /// The first of the gravest kind.
    failure: Option<(bool, String)>,
}

impl Tally {
    pub(crate) fn new(output: Output, rows: u64, places: Vec<Vec<Place>>) -> Self {
        let progress = Progress::new(output, rows, "trips");
        Self {
            output,
            progress,
            rows,
            places,
            saved_rows: 0,
            left_out: 0,
            new_trips: 0,
            saved: 0,
            failed: 0,
            failure: None,
        }
    }

    fn add(&mut self, Loaded { driver_id, pseudonym, first_row, rows, outcome, left_out, missing }: Loaded) {
        let mut line = json!({"driver_id": driver_id, "first_row": first_row, "rows": rows});
        self.progress.advance(rows);
        match outcome {
            Ok(receipt) => {
                line["position"] = receipt.position.0.into();
                line["pseudonym"] = pseudonym.to_string().into();
                line["range"] = ledgerline_ledger::sample_range(&pseudonym).into();
                self.saved += 1;
                self.saved_rows += rows;
                self.new_trips += receipt.new_trips as u64;
            }
            Err(ref error @ LoadError::Contribute(ContributeError::InDoubt(ref indices))) => {
                line["error"] = error.to_string().into();
                self.failed += 1;
                line["in_doubt"] = self.ask(indices.iter().map(|index| first_row as usize + index)).into();
            }
            Err(ref error @ LoadError::Contribute(ContributeError::Overlapping(ref trips))) => {
                line["error"] = error.to_string().into();
                self.failed += 1;
                line["overlapping"] = self.ask_about_time(trips).into();
            }
            Err(error) => {
                line["error"] = error.to_string().into();
                self.failed += 1;
                self.progress.say(format!("Not saved: the {rows} trips from row {first_row} ({driver_id}): {error}"));
                let refused =
                    matches!(error, LoadError::Contribute(ContributeError::Refused(_) | ContributeError::Overtaken));
                if self.failure.as_ref().is_none_or(|(was_refused, _)| refused && !was_refused) {
                    self.failure = Some((refused, error.to_string()));
                }
            }
        }
        if !left_out.is_empty() {
            left_out.iter().for_each(|&(row, why)| self.leave_out(row, why));
            line["left_out"] = left_out.into_iter().map(|(row, _)| row).collect();
        }
        if !missing.is_empty() {
            self.progress.say(format!(
                "These saved trips are not among this file's: {}. If they were no trips, withdraw and send the file again.",
                missing.join(", ")
            ));
            line["missing"] = missing.into();
        }
        self.output.record(&line);
    }

    /// The numbers of some trips' rows, and the same as an option takes them.
    fn rows_of(&self, indices: impl Iterator<Item = usize>) -> (Vec<usize>, String) {
        let indices = Vec::from_iter(indices);
        let rows = Vec::from_iter(indices.iter().map(|&index| self.places.get(index).map_or(index, |it| it[0].row)));
        let list = if are_in_several_files(&self.places) {
            let places = indices.iter().map(|&index| &self.places[index][0]);
            quoted(&Vec::from_iter(places.map(|it| format!("{}:{}", it.file, it.row))).join(","))
        } else {
            Vec::from_iter(rows.iter().map(usize::to_string)).join(",")
        };
        (rows, list)
    }

    /// Puts some trips to the driver, and returns the numbers of their rows.
    fn ask(&mut self, indices: impl Iterator<Item = usize>) -> Vec<usize> {
        let (rows, list) = self.rows_of(indices);
        let counting = if self.places.is_empty() { ", counting from 0," } else { "" };
        let question = format!(
            "row {list}{counting} may be work that you have sent before: a saved trip overlaps it, or differs only in its \
             start or its app. To save it as another trip, give --other-trips {list}. To leave it out, give --other-trips none"
        );
        self.failure.get_or_insert((false, question));
        rows
    }

    /// The same for trips that overlap saved ones, each with the seconds that it would keep.
    fn ask_about_time(&mut self, trips: &[(usize, Option<u32>)]) -> Vec<Value> {
        let (rows, list) = self.rows_of(trips.iter().map(|it| it.0));
        let outcomes = || rows.iter().zip(trips).map(|(row, (_, kept_s))| (row, kept_s));
        let mut question = format!(
            "row {list} overlaps a trip that you saved earlier. If you drove them at once, give --at-once {list}, so that no \
             minute counts twice. To keep its whole length, give --at-once none"
        );
        question.extend(outcomes().take(MOST_LISTED).map(|(row, kept_s)| match kept_s {
            Some(seconds) => format!("\nRow {row} would keep {:.0} minutes.", f64::from(*seconds) / 60.0),
            None => format!("\nRow {row} would be left out: {WITHIN}."),
        }));
        self.failure.get_or_insert((false, question));
        outcomes().map(|(row, kept_s)| json!({"row": row, "duration_s": kept_s})).collect()
    }

    fn leave_out(&mut self, row: u64, why: LeftOut) {
        self.left_out += 1;
        let reason = if why == LeftOut::Rival { RIVAL } else { WITHIN };
        if let Some(places) = self.places.get(row as usize) {
            for Place { file, row } in places {
                self.output.record(&json!({"event": "skipped", "file": file, "row": row, "reason": reason}));
                self.progress.say(format!("Left out row {row} of {file}: {reason}"));
            }
        } else {
            self.progress.say(format!("Left out row {row}, counting from 0: {reason}"));
        }
    }

    pub(crate) fn conclude(self, holdup: Option<Holdup>) -> Result<(), Failure> {
        let Self { output, progress, rows, saved_rows, left_out, new_trips, saved, failed, failure, .. } = self;
        drop(progress);
        let repeats = match saved_rows.saturating_sub(new_trips + left_out) {
            0 => String::new(),
            repeats => format!(" {repeats} more had been sent before, and count once."),
        };
        let rivals = if left_out > 0 { format!(" {left_out} were left out.") } else { String::new() };
        output.say(format!("Saved {new_trips} trips. Contributions acknowledged: {saved}.{repeats}{rivals}"));
        if let Some(holdup) = holdup {
            let tally = format!("{saved_rows} of {rows} trips acknowledged");
            return Err(Failure::Late(format!("gave up with {tally}: {holdup}. {ADVICE}")));
        }
        let Some((refused, reason)) = failure else { return Ok(()) };
        let text = format!("{failed} of {} contributions not saved: {reason}", failed + saved);
        Err(if refused { Failure::Refused(text) } else { Failure::BadInput(text) })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn the_command_gives_up_only_once_it_has_stopped_sending() {
        let looks = Cell::new(0);
        stall(Duration::from_millis(100), &Notify::new(), || looks.replace(looks.get() + 1) < 300).await;
        assert!(looks.get() > 300);
    }
}
