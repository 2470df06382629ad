//! What the benchmark of jobs found.

use std::fmt;

use clap::ValueEnum;
use serde::Serialize;

use super::network::Usage;
use super::questions::Kind;
use super::{Options, Sample};

/// The figures of one run.
#[derive(Serialize)]
pub struct Report {
    options: Options,
    cores: usize,
    /// With no data and no clients.
    idle: Usage,
    loading: Usage,
    /// With the contributions that go on during the jobs, and no job.
    calm: Usage,
    /// How long a second's worth of those waited for the last receipt, the client's start included.
    acknowledgement_seconds: Option<Spread>,
    jobs: Vec<Line>,
    /// How much longer a job that lost a member took than the same job just before.
    loss_seconds: Option<Spread>,
    most_node_memory_bytes: u64,
}

/// One kind of job.
#[derive(Serialize)]
struct Line {
    kind: Kind,
    wait_seconds: Spread,
    during: Cost,
    /// In the pause after it.
    after: Cost,
}

/// All that the nodes used, over the trips first loaded.
#[derive(Serialize)]
struct Cost {
    cpu_us_a_trip: Spread,
    bytes_a_trip: Spread,
}

#[derive(Serialize)]
pub(super) struct Spread {
    pub samples: usize,
    pub least: f64,
    pub median: f64,
    /// By nearest rank, so with fewer than 20 samples it is the worst.
    pub p95: f64,
    pub p99: f64,
    pub most: f64,
}

impl Spread {
    pub fn of(values: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        let rank = |percent: usize| values[(values.len() * percent).div_ceil(100) - 1];
        Some(Self {
            samples: values.len(),
            least: *values.first()?,
            median: rank(50),
            p95: rank(95),
            p99: rank(99),
            most: rank(100),
        })
    }
}

impl Report {
    pub(super) fn new(
        options: Options,
        idle: Usage,
        loading: Usage,
        calm: Usage,
        acknowledged: &[f64],
        samples: &[Sample],
        most_node_memory_bytes: u64,
    ) -> Self {
        let line = |kind| {
            let spread = |figure: &dyn Fn(&Sample) -> f64| {
                Spread::of(samples.iter().filter(|s| s.asked.kind == kind).map(figure))
            };
            let cost = |of: fn(&Sample) -> Usage| {
                let us_a_trip = spread(&|sample| of(sample).cpu_seconds * 1e6 / options.rows as f64)?;
                Some(Cost {
                    cpu_us_a_trip: us_a_trip,
                    bytes_a_trip: spread(&|sample| of(sample).bytes as f64 / options.rows as f64)?,
                })
            };
            let wait_seconds = spread(&|sample| sample.usage.seconds)?;
            Some(Line { kind, wait_seconds, during: cost(|sample| sample.usage)?, after: cost(|sample| sample.after)? })
        };
        let (jobs, cores) = (
            Kind::value_variants().iter().copied().filter_map(line).collect(),
            std::thread::available_parallelism().map_or(1, usize::from),
        );
        let acknowledgement_seconds = Spread::of(acknowledged.iter().copied());
        let loss_seconds = Spread::of(samples.iter().filter_map(|it| Some(it.bereft.as_ref()?.1? - it.usage.seconds)));
        Self {
            options,
            cores,
            idle,
            loading,
            calm,
            acknowledgement_seconds,
            jobs,
            loss_seconds,
            most_node_memory_bytes,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Options { nodes, committee, rows, cities, contributions, seed, .. } = &self.options;
        let (seed, cores, memory) = (seed.unwrap_or_default(), self.cores, self.most_node_memory_bytes >> 20);
        writeln!(
            f,
            "{nodes} nodes in committees of {committee} on {cores} cores; {rows} trips in {cities} cities; seed {seed}."
        )?;
        writeln!(f, "Loading took {:.1} s. No node ever held more than {memory} MB.", self.loading.seconds)?;
        for (what, Usage { seconds, cpu_seconds, bytes }) in
            [("Idle", self.idle), ("With contributions alone", self.calm)]
        {
            let (cores, rate) = (cpu_seconds / seconds, bytes as f64 / seconds / 1e6);
            writeln!(f, "{what}, the nodes used {cores:.2} cores and {rate:.1} MB/s in all.")?;
        }
        if let Some(Spread { median, p95, .. }) = self.acknowledgement_seconds {
            writeln!(
                f,
                "{contributions} contributions an hour went on, acknowledged in {median:.2} s (p95 {p95:.2} s)."
            )?;
        }
        if let Some(Spread { samples, least, median, most, .. }) = self.loss_seconds {
            writeln!(
                f,
                "A lost member added {median:.2} s to the wait ({least:.2} to {most:.2} s in {samples} jobs)."
            )?;
        }
        writeln!(
            f,
            "Every answer was checked. CPU and bytes are medians a trip, and include the log and the contributions.\n"
        )?;
        writeln!(
            f,
            "{:26}{:>27}{:>18}{:>22}",
            "",
            "wait, in seconds",
            "during the job",
            format!("in the {} s after", self.options.pause)
        )?;
        writeln!(
            f,
            "{:20}{:>6}{:>9}{:>9}{:>9}{:>9}{:>9}{:>13}{:>9}",
            "job", "runs", "least", "median", "p95", "CPU µs", "bytes", "CPU µs", "bytes"
        )?;
        self.jobs.iter().try_for_each(
            |Line { kind, wait_seconds: Spread { samples, least, median, p95, .. }, during, after }| {
                let [during, after] = [during, after]
                    .map(|cost| format!("{:>9.1}{:>9.0}", cost.cpu_us_a_trip.median, cost.bytes_a_trip.median));
                writeln!(f, "{kind:20}{samples:>6}{least:>9.2}{median:>9.2}{p95:>9.2}{during}    {after}")
            },
        )
    }
}
