//! Checks the records of one network, and sums them up.

use std::collections::{BTreeMap, HashMap};
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, bail};
use ledgerline_client::lock;
use ledgerline_query::Schema;
use ledgerline_trips::synthesize;
use serde::Serialize;

use super::analyst::question;
use super::record::{Job, Line, Seen};
use crate::bench::jobs::pool::Pool;
use crate::bench::jobs::questions::Kind;
use crate::bench::jobs::report::Spread;

/// The figures of one network. There are none unless every answer was right.
#[derive(Serialize)]
pub struct Findings {
    contributions: BTreeMap<String, Contributions>,
    jobs: Vec<Waits>,
    /// The most that any node of each machine held at once, in megabytes.
    memory_mb: Option<Spread>,
    /// The log, as it was watched.
    timeline: Vec<Seen>,
}

#[derive(Default, Serialize)]
struct Contributions {
    trips: usize,
    began: f64,
    ended: f64,
    acknowledgement_seconds: Option<Spread>,
    #[serde(skip)]
    waits: Vec<f64>,
}

#[derive(Serialize)]
struct Waits {
    phase: String,
    kind: Kind,
    /// Refused, failed or given up on. In `seconds` each counts as waiting for ever.
    unanswered: usize,
    seconds: Option<Spread>,
    /// When each was asked, and how long it took.
    each: Vec<(f64, f64)>,
}

/// What one part printed.
#[derive(Default)]
struct Record {
    pool: Pool,
    contributions: Option<(String, Contributions)>,
    jobs: Vec<Job>,
    timeline: Vec<Seen>,
    memory_mb: Option<u64>,
}

impl Findings {
    pub(super) fn of(schema: &Schema, paths: &[PathBuf]) -> anyhow::Result<Self> {
        let read = |path: &PathBuf| Record::read(schema, path).with_context(|| path.display().to_string());
        let (mut all, mut peaks) = (Record::default(), Vec::new());
        let mut contributions = BTreeMap::<_, Contributions>::new();
        for record in side_by_side(paths, read)? {
            all.pool.absorb(record.pool);
            all.jobs.extend(record.jobs);
            all.timeline.extend(record.timeline);
            peaks.extend(record.memory_mb.map(|peak| peak as f64));
            if let Some((phase, more)) = record.contributions {
                contributions.entry(phase).or_insert(Contributions { began: more.began, ..<_>::default() }).add(more);
            }
        }
        side_by_side(&all.jobs, |job| check(schema, &all.pool, job))?;
        contributions.values_mut().for_each(|it| it.acknowledgement_seconds = Spread::of(it.waits.drain(..)));
        all.timeline.sort_by(|a, b| a.at.total_cmp(&b.at));
        Ok(Self { contributions, jobs: waits(all.jobs), memory_mb: Spread::of(peaks), timeline: all.timeline })
    }
}

impl Contributions {
    fn add(&mut self, more: Self) {
        (self.began, self.ended) = (self.began.min(more.began), self.ended.max(more.ended));
        self.trips += more.trips;
        self.waits.extend(more.waits);
    }
}

impl Record {
    fn read(schema: &Schema, path: &Path) -> anyhow::Result<Self> {
        let (mut record, mut receipts, mut source, mut end) = (Self::default(), HashMap::new(), None, None);
        for line in Line::read(path)? {
            match line {
                Line::Drivers { phase, seed, rows, at } if source.is_none() => source = Some((phase, seed, rows, at)),
                Line::Drivers { .. } => bail!("it holds two records of drivers"),
                Line::Saved(number, position, wait_ms) => _ = receipts.insert(number, (position, wait_ms)),
                Line::Ended { drivers, at } => end = Some((drivers, at)),
                Line::Job(job) => record.jobs.push(job),
                Line::Seen(seen) => record.timeline.push(seen),
                Line::Used(used) => record.memory_mb = record.memory_mb.max(used.peaks.into_iter().max()),
            }
        }
        if let Some((phase, seed, rows, began)) = source {
            let (drivers, ended) = end.context("some drivers were still waiting, so nobody knows what was saved")?;
            let mut made = Contributions { began, ended, ..<_>::default() };
            for (number, driver) in (0..drivers).zip(synthesize(schema, rows, seed)) {
                let (position, wait_ms) = receipts.get(&number).context("a driver got no receipt")?;
                made.trips += driver.trips.len();
                made.waits.push(*wait_ms as f64 / 1000.0);
                record.pool.add(*position, driver);
            }
            record.contributions = Some((phase, made));
        }
        Ok(record)
    }
}

fn is_answered(job: &Job) -> bool {
    job.last["event"] == "done"
}

fn check(schema: &Schema, pool: &Pool, job: &Job) -> anyhow::Result<()> {
    if !is_answered(job) {
        return Ok(());
    }
    question(schema, job.kind, job.coins).check_against(pool, &job.last)
}

fn waits(mut jobs: Vec<Job>) -> Vec<Waits> {
    jobs.sort_by(|a, b| (&a.phase, a.kind).cmp(&(&b.phase, b.kind)).then(a.at.total_cmp(&b.at)));
    let alike = jobs.chunk_by(|a, b| (&a.phase, a.kind) == (&b.phase, b.kind));
    let sum_up = |jobs: &[Job]| Waits {
        phase: jobs[0].phase.clone(),
        kind: jobs[0].kind,
        unanswered: jobs.iter().filter(|job| !is_answered(job)).count(),
        seconds: Spread::of(jobs.iter().map(|job| if is_answered(job) { job.seconds } else { f64::INFINITY })),
        each: jobs.iter().map(|job| (job.at, job.seconds)).collect(),
    };
    alike.map(sum_up).collect()
}

/// Maps `items` on all cores, in no particular order.
fn side_by_side<T: Sync, U: Send>(
    items: &[T],
    work: impl Fn(&T) -> anyhow::Result<U> + Sync,
) -> anyhow::Result<Vec<U>> {
    let (left, done) = (Mutex::new(items.iter()), Mutex::new(Vec::new()));
    let next = || lock(&left).next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(|| std::iter::from_fn(next).map(&work).for_each(|outcome| lock(&done).push(outcome)));
        }
    });
    std::mem::take(&mut *lock(&done)).into_iter().collect()
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:42}{:>9}{:>9}{:>9}{:>9}{:>9}", "seconds of waiting", "samples", "median", "p95", "p99", "most")?;
        let row = |name: String, spread: &Option<Spread>| match spread {
            Some(Spread { samples, median, p95, p99, most, .. }) => {
                format!("{name:42}{samples:>9}{median:>9.2}{p95:>9.2}{p99:>9.2}{most:>9.2}")
            }
            None => name,
        };
        for (phase, Contributions { trips, began, ended, acknowledgement_seconds, .. }) in &self.contributions {
            let row = row(format!("{phase}: a receipt"), acknowledgement_seconds);
            writeln!(f, "{row}   {trips} trips in {:.0} s", ended - began)?;
        }
        for Waits { phase, kind, unanswered, seconds, .. } in &self.jobs {
            let never = if *unanswered > 0 { format!("   {unanswered} never answered") } else { String::new() };
            writeln!(f, "{}{never}", row(format!("{phase}: {kind}"), seconds))?;
        }
        if let Some(Spread { median, most, .. }) = self.memory_mb {
            writeln!(f, "No node ever held more than {most} MB; on half the machines, none more than {median} MB.")?;
        }
        write!(f, "Every answer was right.")
    }
}
