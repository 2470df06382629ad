//! `ledgerline-lab bench phases`: where each job's time went, summed up from what its nodes logged of their phases.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use anyhow::Context;
use serde::{Deserialize, Serialize};

/// What marks the lines.
const MESSAGE: &str = "a phase is over";

/// Where the lines are.
#[derive(clap::Args)]
pub struct Options {
    /// Nodes' logs, or their lines that say "a phase is over"
    #[arg(required = true)]
    logs: Vec<PathBuf>,
    /// Only the job whose id begins with this
    #[arg(long, default_value = "")]
    job: String,
}

/// A table for each job.
#[derive(Serialize)]
pub struct Findings(Vec<Table>);

/// One job's phases.
#[derive(Serialize)]
pub struct Table {
    job: String,
    rows: Vec<Row>,
}

/// One node's line. See `jobs/src/stopwatch.rs`.
#[derive(Clone, Deserialize, Serialize)]
struct Lap {
    job: String,
    node: String,
    partition: u64,
    #[serde(flatten)]
    phase: Phase,
    ended_ms: f64,
    #[serde(flatten)]
    split: Split,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
struct Phase {
    role: String,
    round: u32,
    phase: String,
    waits_for: String,
}

/// The first four make up the time. The last two are what the whole node used in it.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct Split {
    computing_ms: f64,
    disk_ms: f64,
    sending_ms: f64,
    waiting_ms: f64,
    cpu_ms: f64,
    sent_bytes: f64,
}

#[derive(Serialize)]
struct Row {
    #[serde(flatten)]
    phase: Phase,
    nodes: usize,
    half_ended_ms: f64,
    nine_tenths_ended_ms: f64,
    /// The mean of the nine tenths that ended first.
    usual: Split,
    last: Lap,
}

impl Options {
    /// Reads the logs.
    pub fn measure(&self) -> anyhow::Result<Findings> {
        Ok(Findings(Table::read(&self.logs, &self.job)?))
    }
}

impl Table {
    /// Those of the jobs whose ids begin with `job`, in the order in which the logs first have them.
    pub(super) fn read(logs: &[PathBuf], job: &str) -> anyhow::Result<Vec<Self>> {
        let mut laps = Vec::new();
        for path in logs {
            let log = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            laps.extend(Lap::all(&String::from_utf8_lossy(&log)).filter(|lap| lap.job.starts_with(job)));
        }
        Ok(Self::all(laps))
    }

    fn all(mut laps: Vec<Lap>) -> Vec<Self> {
        let mut tables = Vec::new();
        while let Some(job) = laps.first().map(|lap| lap.job.clone()) {
            let mut by_phase = BTreeMap::<Phase, Vec<Lap>>::new();
            for lap in laps.extract_if(.., |lap| lap.job == job) {
                by_phase.entry(lap.phase.clone()).or_default().push(lap);
            }
            let mut rows = Vec::from_iter(by_phase.into_values().map(Row::of));
            rows.sort_by(|a, b| b.phase.role.cmp(&a.phase.role).then(a.began_ms().total_cmp(&b.began_ms())));
            tables.push(Self { job, rows });
        }
        tables
    }

    /// Adds up a role's phases.
    fn write_total(f: &mut fmt::Formatter<'_>, rows: &[Row]) -> fmt::Result {
        // A phase that few nodes logged counts for that much less.
        let nodes = rows.iter().map(|row| row.nodes).max().unwrap_or(1) as f64;
        let part = |row: &Row, of: fn(&Split) -> f64| of(&row.usual) * row.nodes as f64 / nodes;
        let sum = |of| rows.iter().map(|row| part(row, of)).sum::<f64>();
        let percent = |ms: f64| 100.0 * ms / sum(Split::ms).max(1.0);
        let (computing, disk, sending) = (sum(|it| it.computing_ms), sum(|it| it.disk_ms), sum(|it| it.sending_ms));
        write!(f, "{}: computing {:.0}%, disk {:.0}%", rows[0].phase.role, percent(computing), percent(disk))?;
        write!(f, ", sending {:.0}%, waiting for", percent(sending))?;
        let mut waits = BTreeMap::<&str, f64>::new();
        rows.iter().for_each(|row| *waits.entry(&row.phase.waits_for).or_default() += part(row, |it| it.waiting_ms));
        waits.into_iter().try_for_each(|(what, ms)| write!(f, " {what} {:.0}%,", percent(ms)))?;
        writeln!(f, " with {:.2} s of CPU and {:.2} MB", sum(|it| it.cpu_ms) / 1e3, sum(|it| it.sent_bytes) / 1e6)
    }
}

impl Lap {
    /// Whatever precedes a line's JSON is passed over, such as the name of its file. So is a line that a crash cut short.
    fn all(log: &str) -> impl Iterator<Item = Self> {
        let lines = log.lines().filter(|line| line.contains(MESSAGE));
        lines.filter_map(|line| serde_json::from_str(&line[line.find('{')?..]).ok())
    }
}

impl Split {
    fn ms(&self) -> f64 {
        self.computing_ms + self.disk_ms + self.sending_ms + self.waiting_ms
    }

    fn mean(laps: &[Lap]) -> Self {
        let mean = |of: fn(&Self) -> f64| laps.iter().map(|lap| of(&lap.split)).sum::<f64>() / laps.len() as f64;
        Self {
            computing_ms: mean(|it| it.computing_ms),
            disk_ms: mean(|it| it.disk_ms),
            sending_ms: mean(|it| it.sending_ms),
            waiting_ms: mean(|it| it.waiting_ms),
            cpu_ms: mean(|it| it.cpu_ms),
            sent_bytes: mean(|it| it.sent_bytes),
        }
    }
}

impl Row {
    fn of(mut laps: Vec<Lap>) -> Self {
        laps.sort_by(|a, b| a.ended_ms.total_cmp(&b.ended_ms));
        let first = |percent: usize| &laps[..(laps.len() * percent).div_ceil(100)];
        let last_of = |percent| first(percent).last().expect("some node logged the phase");
        Self {
            phase: laps[0].phase.clone(),
            nodes: laps.len(),
            half_ended_ms: last_of(50).ended_ms,
            nine_tenths_ended_ms: last_of(90).ended_ms,
            usual: Split::mean(first(90)),
            last: last_of(100).clone(),
        }
    }

    /// About when it began. A phase that takes no time ends with the one before it.
    fn began_ms(&self) -> f64 {
        self.half_ended_ms - self.usual.ms() / 2.0
    }

    /// What took the last node longest, beyond what it usually took.
    fn excuse(&self) -> &'static str {
        let (usual, last) = (&self.usual, &self.last.split);
        let excesses = [
            ("began late", (self.last.ended_ms - last.ms()) - (self.half_ended_ms - usual.ms())),
            ("more CPU", (last.cpu_ms - usual.cpu_ms).min(last.computing_ms - usual.computing_ms)),
            ("a busy core", (last.computing_ms - usual.computing_ms) - (last.cpu_ms - usual.cpu_ms).max(0.0)),
            ("disk", last.disk_ms - usual.disk_ms),
            ("sending", last.sending_ms - usual.sending_ms),
            ("waiting", last.waiting_ms - usual.waiting_ms),
        ];
        excesses.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).map_or("", |(why, _)| why)
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|table| writeln!(f, "{table}"))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "Job {:.12}. Seconds since the log began it, and then the mean of the first 90%.", self.job)?;
        write!(f, "{:21} nodes    half     90%    last", "")?;
        writeln!(f, "  compute   disk   send   wait  for      CPU     MB  the last: node, partition, why")?;
        for rows in self.rows.chunk_by(|a, b| a.phase.role == b.phase.role) {
            rows.iter().try_for_each(|row| writeln!(f, "{row}"))?;
            Self::write_total(f, rows)?;
        }
        Ok(())
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { phase: Phase { role, round, phase, waits_for }, nodes, usual, last, .. } = self;
        write!(f, "{role:9} {round:>2} {phase:8} {nodes:>5}")?;
        let ends = [self.half_ended_ms, self.nine_tenths_ended_ms, last.ended_ms];
        ends.iter().try_for_each(|ms| write!(f, "{:>8.2}", ms / 1e3))?;
        write!(f, "  ")?;
        let parts = [usual.computing_ms, usual.disk_ms, usual.sending_ms, usual.waiting_ms];
        parts.iter().try_for_each(|ms| write!(f, "{:>7.2}", ms / 1e3))?;
        write!(f, "  {waits_for:5}{:>7.2}{:>7.2}", usual.cpu_ms / 1e3, usual.sent_bytes / 1e6)?;
        write!(f, "  {:.8}, {}, {}", last.node, last.partition, self.excuse())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_straggler_is_named_with_its_cause_and_left_out_of_the_mean() {
        let line = |node: u64| {
            let disk_ms = if node == 3 { 9000 } else { 10 * node };
            let line = json!({
                "message": MESSAGE, "job": "ab", "node": format!("n{node}"), "role": "partition", "partition": node / 5,
                "round": 0, "phase": "sum", "waits_for": "peers", "ended_ms": 1000 + disk_ms, "computing_ms": 200,
                "disk_ms": disk_ms, "sending_ms": 100, "waiting_ms": 600, "cpu_ms": 250, "sent_bytes": 1000,
            });
            format!("node.log:{line}\n{{\"message\":\"{MESSAGE}\",\"jo\n")
        };
        let tables = Table::all(Lap::all(&String::from_iter((0..10).map(line))).collect());
        let [Table { rows, .. }] = &tables[..] else { panic!("there is one job") };
        let [row] = &rows[..] else { panic!("there is one phase") };
        assert_eq!([row.half_ended_ms, row.nine_tenths_ended_ms, row.last.ended_ms], [1050.0, 1090.0, 10_000.0]);
        assert_eq!((row.nodes, row.usual.disk_ms.round(), &row.last.node[..], row.excuse()), (10, 47.0, "n3", "disk"));
        assert!(tables[0].to_string().contains("computing 21%, disk 5%, sending 11%, waiting for peers 63%"));
    }
}
