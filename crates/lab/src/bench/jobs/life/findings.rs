//! What a long life cost, early and late.

use std::fmt;

use serde::Serialize;

use super::Options;
use crate::bench::jobs::network::Usage;
use crate::bench::jobs::questions::Kind;
use crate::bench::jobs::report::Spread;

/// The figures of one step.
#[derive(Serialize)]
pub(super) struct Step {
    /// Of the partition that has the fewest.
    pub objects: u64,
    pub archived_rows: u64,
    pub indexed_rows: u64,
    /// All that crossed the loopback interface meanwhile but the leavers' fragments, over the partitions.
    pub handoff_bytes: u64,
    /// Those fragments, likewise. They are a part of the whole archive, and grow with it.
    pub fragment_bytes: u64,
    /// The most that any node has on disk for its seats.
    pub seat_bytes: u64,
    /// The log's state, as every client fetches it.
    pub state_bytes: u64,
    /// The most that any node held in the handoffs.
    pub memory_bytes: u64,
    pub receipt: Usage,
    pub median: Usage,
    pub regression: Usage,
    /// Of the whole step.
    pub seconds: f64,
}

/// The figures of one run.
#[derive(Serialize)]
pub struct Findings {
    pub(super) options: Options,
    pub(super) steps: Vec<Step>,
    /// The seconds of each job that read all history.
    pub(super) last: Vec<(Kind, f64)>,
}

type Figure = fn(&Step) -> f64;

const FIGURES: [(&str, Figure); 9] = [
    ("a handoff, MB", |step| step.handoff_bytes as f64 / 1e6),
    ("memory, MB", |step| step.memory_bytes as f64 / 1e6),
    ("a receipt, s", |step| step.receipt.seconds),
    ("a median, s", |step| step.median.seconds),
    ("its traffic, MB", |step| step.median.bytes as f64 / 1e6),
    ("a regression, s", |step| step.regression.seconds),
    ("a seat's disk, MB", |step| step.seat_bytes as f64 / 1e6),
    ("the state, kB", |step| step.state_bytes as f64 / 1e3),
    ("fragments, MB", |step| step.fragment_bytes as f64 / 1e6),
];

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Options { nodes, committee, seed, .. }, count) = (&self.options, self.steps.len());
        let (seed, rows) = (seed.unwrap_or_default(), self.steps.last().map_or(0, |step| step.archived_rows));
        writeln!(f, "{nodes} nodes in committees of {committee} retired {rows} rows in {count} steps; seed {seed}.")?;
        writeln!(f, "Every answer was checked. Each figure is the median of a tenth of the steps.\n")?;
        write!(f, "{:18}{:>10}{:>10}{:>10}", "", "second", "last", "change")?;
        for (name, figure) in FIGURES {
            let tenth =
                |at: usize| Spread::of(self.steps[count * at / 10..(count * (at + 1)).div_ceil(10)].iter().map(figure));
            let (Some(second), Some(last)) = (tenth(1), tenth(9)) else { continue };
            let change = 100.0 * (last.median / second.median - 1.0);
            write!(f, "\n{name:18}{:>10.2}{:>10.2}{change:>+9.0}%", second.median, last.median)?;
        }
        self.last.iter().try_for_each(|(kind, seconds)| write!(f, "\nAt the end, {kind} took {seconds:.1} s."))
    }
}
