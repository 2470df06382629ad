//! Progress bars, for people at a terminal.

use std::fmt::Display;
use std::time::Duration;

use indicatif::{HumanCount, HumanDuration, ProgressBar, ProgressFinish, ProgressStyle};
use ledgerline_client::{Headway, Holdup};
use ledgerline_ledger::JobId;
use serde_json::{Value, json};

use crate::Output;

/// Shows on stderr how much of some work is done, until it is dropped.
pub struct Progress {
    output: Output,
    bar: ProgressBar,
}

impl Progress {
    /// A bar that counts `total` of `things`, such as "trips".
    pub fn new(output: Output, total: u64, things: &'static str) -> Self {
        let bar = if output.json { ProgressBar::hidden() } else { ProgressBar::new(total) };
        let style = ProgressStyle::with_template("{bar:40} {human_pos} of {human_len} {msg}, {eta} to go");
        let bar = bar.with_style(style.expect("the template is well formed")).with_message(things);
        bar.tick();
        Self { output, bar: bar.with_finish(ProgressFinish::AndClear) }
    }

    /// Counts some more as done.
    pub fn advance(&self, done: u64) {
        self.bar.inc(done);
    }

    /// A line for people, above the bar.
    pub fn say(&self, text: impl Display) {
        self.bar.suspend(|| self.output.say(text));
    }
}

/// Shows how far a job has come, until it is dropped. Scripts get a line whenever that changes.
pub(crate) struct Waiting {
    output: Output,
    job: JobId,
    bar: ProgressBar,
    /// What the last line for scripts said, but for the time left.
    shown: Option<Value>,
    has_told_of_archive: bool,
}

impl Waiting {
    pub fn new(output: Output, job: JobId) -> Self {
        let bar = if output.json { ProgressBar::hidden() } else { ProgressBar::new(1000) };
        let style = ProgressStyle::with_template("{bar:40} {percent}% {msg}").expect("the template is well formed");
        Self {
            output,
            job,
            bar: bar.with_style(style).with_finish(ProgressFinish::AndClear),
            shown: None,
            has_told_of_archive: false,
        }
    }

    pub fn show(&mut self, headway: Headway) {
        let mut line = json!({"event": "progress", "job": self.job.to_string()});
        match headway {
            Headway::Queued { ahead, archive } => {
                self.bar.set_message(match archive.map(|it| it.allowed_in).filter(|wait| !wait.is_zero()) {
                    Some(wait) => {
                        format!("queued; the daily allowance of archived rows has room in {}", HumanDuration(wait))
                    }
                    None => format!("queued; {ahead} older jobs like it are open"),
                });
                archive.into_iter().for_each(|it| line["allowed_in_seconds"] = json!(it.allowed_in.as_secs()));
                line["ahead"] = json!(ahead);
            }
            Headway::Postponed => {
                self.bar.set_message("postponed");
                line["postponed"] = json!(Holdup::Postponed.to_string());
            }
            Headway::Waiting(backlog) => {
                self.bar.set_message(backlog.to_string());
                line["waiting_for"] = json!({"partition": backlog.partition.0, "batches_to_come": backlog.to_come});
            }
            Headway::Running { done, left, .. } => {
                self.bar.set_position((done * 1000.0) as u64);
                self.bar
                    .set_message(left.map(|left| format!("about {} to go", HumanDuration(left))).unwrap_or_default());
                (line["done"], line["seconds_left"]) = (json!(done), json!(left.as_ref().map(Duration::as_secs)));
            }
        }
        if let Headway::Queued { archive: Some(read), .. } | Headway::Running { archive: Some(read), .. } = headway {
            line["archived_rows"] = json!(read.rows);
            if !std::mem::replace(&mut self.has_told_of_archive, true) {
                let rows = HumanCount(read.rows);
                self.bar.suspend(|| {
                    self.output.say(format!("It reads about {rows} archived rows, which are restored first."))
                });
            }
        }
        let now = json!([line["archived_rows"], line["ahead"], line["waiting_for"], line["done"], line["postponed"]]);
        if self.shown.replace(now.clone()) != Some(now) {
            self.output.record(&line);
            if headway == Headway::Postponed {
                self.bar.suspend(|| self.output.say(format!("Job {} is postponed: {}.", self.job, Holdup::Postponed)));
            }
        }
    }
}
