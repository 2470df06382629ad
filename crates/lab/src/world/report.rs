//! What a run came to.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One seed's outcome and counts. Every time in it is virtual.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The seed.
    pub seed: u64,
    /// How it failed, if it did.
    pub violation: Option<String>,
    /// A hash of every byte that arrived, with where and when.
    pub trace: u64,
    /// How many nodes lied.
    pub liars: usize,
    /// How many of them the log named.
    pub named: usize,
    /// The handoffs that were finished.
    pub handoffs: u64,
    /// The fewest who signed any re-sharing or Release that an honest node posted.
    pub fewest_signers: Option<usize>,
    /// The most bytes of memory that an honest node counted at once.
    pub memory: usize,
    /// How many calls on files were made to fail.
    pub failed_calls: usize,
    /// Its parts, in order.
    pub phases: Vec<Phase>,
}

/// A part of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    /// What the scenario calls it.
    pub name: String,
    /// What it took.
    pub counts: Counts,
    /// How long each contribution that began in it took, quickest first.
    pub receipts: Vec<Duration>,
    /// The time and the hops of each job that began in it.
    pub jobs: Vec<(Duration, u32)>,
}

/// Totals over all machines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub time: Duration,
    pub bytes: u64,
    pub messages: u64,
    pub tasks: usize,
    pub attempts: usize,
    /// How many of those were crew-only.
    pub crew_only: usize,
    /// How many of those went on from what a chunk's last round had kept.
    pub resumed: usize,
    /// For how long the first partition was seen without a summary.
    pub unsummarised: Duration,
}

impl std::ops::Sub for Counts {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            time: self.time - earlier.time,
            bytes: self.bytes - earlier.bytes,
            messages: self.messages - earlier.messages,
            tasks: self.tasks - earlier.tasks,
            attempts: self.attempts - earlier.attempts,
            crew_only: self.crew_only - earlier.crew_only,
            resumed: self.resumed - earlier.resumed,
            unsummarised: self.unsummarised - earlier.unsummarised,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, trace, liars, named, handoffs, .. } = self;
        writeln!(f, "seed {seed}, trace {trace:016x}: {handoffs} handoffs; {named} of {liars} liars named")?;
        self.phases.iter().try_for_each(|phase| writeln!(f, "  {phase}"))?;
        write!(f, "  {}", self.violation.as_deref().unwrap_or("every promise was kept"))
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Counts { time, bytes, messages, tasks, attempts, crew_only, resumed, unsummarised }, name) =
            (self.counts, &self.name);
        write!(
            f,
            "{name}: {time:.1?}, {:.1} MB, {messages} messages, {attempts} attempts at {tasks} tasks",
            bytes as f64 / 1e6
        )?;
        if crew_only > 0 {
            write!(f, " ({crew_only} crew-only, {resumed} resumed)")?;
        }
        if !unsummarised.is_zero() {
            write!(f, "\n    {unsummarised:.1?} without a summary")?;
        }
        if let (Some(median), Some(slowest)) = (self.receipts.get(self.receipts.len() / 2), self.receipts.last()) {
            write!(f, "\n    {} receipts: median {median:.2?}, slowest {slowest:.2?}", self.receipts.len())?;
        }
        let jobs = Vec::from_iter(self.jobs.iter().map(|(time, hops)| format!("{time:.2?} in {hops} hops")));
        if jobs.is_empty() { Ok(()) } else { write!(f, "\n    jobs: {}", jobs.join(", ")) }
    }
}
