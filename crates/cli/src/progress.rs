//! A progress bar, for people at a terminal.

use std::fmt::Display;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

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
