//! What the parts print: a line of JSON for each thing that they saw.

use std::path::Path;
use std::time::SystemTime;

use anyhow::Context;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::bench::jobs::questions::Kind;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) enum Line {
    /// The receipts that follow are for the drivers that this seed makes.
    Drivers {
        phase: String,
        seed: u64,
        rows: u64,
        at: f64,
    },
    /// A driver's number, its receipt's position, and the milliseconds from when it was due. There are millions.
    Saved(u64, u64, u64),
    /// So many drivers began, and none is still waiting.
    Ended {
        drivers: u64,
        at: f64,
    },
    Job(Job),
    Seen(Seen),
    Used(Used),
}

#[derive(Serialize, Deserialize)]
pub(super) struct Job {
    pub phase: String,
    pub kind: Kind,
    /// Decides its filter.
    pub coins: u64,
    pub at: f64,
    pub seconds: f64,
    /// The command's last line, or its error.
    pub last: Value,
}

/// The log's state.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Seen {
    pub at: f64,
    pub height: u64,
    pub position: u64,
    pub absent: usize,
    pub partitions: usize,
    /// Those with fewer than n holders that are not absent.
    pub short: usize,
    pub fewest_holders: usize,
    /// Those in a handoff.
    pub moving: usize,
    pub open_jobs: usize,
    pub verdicts: usize,
}

/// One machine's running nodes, since each started.
#[derive(Serialize, Deserialize)]
pub(super) struct Used {
    pub at: f64,
    pub cpu_seconds: f64,
    /// The most that each has held at once, in megabytes.
    pub peaks: Vec<u64>,
}

impl Line {
    pub fn print(&self) {
        println!("{}", serde_json::to_string(self).expect("a line has no map with odd keys"));
    }

    pub fn read(path: &Path) -> anyhow::Result<Vec<Self>> {
        let parse = |text: String| Ok(text.lines().map(serde_json::from_str).collect::<Result<_, _>>()?);
        let lines = std::fs::read_to_string(path).map_err(anyhow::Error::from).and_then(parse);
        lines.with_context(|| format!("cannot read {}", path.display()))
    }
}

/// Unix time, in seconds.
pub(super) fn now() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
