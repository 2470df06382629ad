//! The part of the benchmark in which the committee archives its rows and retires the oldest, beside uploads, jobs and a repair.

use std::fmt;
use std::mem::take;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ledgerline_cli::Loader;
use ledgerline_ledger::{Partition, PartitionId};
use serde::Serialize;
use tokio::runtime::Runtime;

use super::Run;
use super::meter::Cost;

/// The padded rows that one of 32 partitions gets in a second, at 50,000 uploads an hour.
const INTAKE: f64 = 5.9;
/// How long one stage may take.
const PATIENCE: Duration = Duration::from_hours(6);

/// How fast rows left the window.
#[derive(Serialize)]
pub struct Pace {
    objects: usize,
    /// Those that were packed, encrypted and confirmed.
    archived_rows: u64,
    archiving: Cost,
    /// The repair whose Release settled their keys. Nothing is archived meanwhile.
    repair: Cost,
    /// Those of them that were then counted into the summary, restored, compared and retired.
    retired_rows: u64,
    retiring: Cost,
}

impl Run<'_> {
    /// The groups resolve on a window of two thirds of the rows, and so on objects of a sixth.
    pub(super) fn archive(&mut self) -> anyhow::Result<Pace> {
        let runtime = Runtime::new()?;
        let log = Log { loader: self.committee.network.loader(&runtime)?, runtime: &runtime };
        let loaded = log.partition()?.extent.rows;
        let (window, victims, mut pool) = (loaded * 2 / 3, self.victims()?, take(&mut self.pool));
        self.set_delay(0);
        let period = Duration::from_secs(self.options.job_every);
        let (pace, waits) = self.traffic().beside_jobs(&mut pool, period, || {
            // A small partition has no summary until the repair has settled a table, so that is timed with retiring.
            let is_archived =
                |it: &Partition| it.archive().unretired().iter().map(|object| object.rows).sum::<u64>() > window;
            self.resolve_to_archive(window)?;
            let (archived, archiving) = self.committee.meter()?.watch(|| log.until("archived", is_archived))?;
            let objects = archived.archive().unretired();
            let repair = self.committee.repair(&victims, Duration::ZERO)?.transfer;

            let mut later = loaded;
            let have_left = objects.iter().take_while(|object| {
                later = later.saturating_sub(object.rows);
                later >= window
            });
            let end = have_left.last().context("no object has left the window; load more rows")?.scope.batches.end;
            let is_retired = |it: &Partition| it.boundary().batches() >= end;
            let (retired, retiring) = self.committee.meter()?.watch(|| log.until("retired", is_retired))?;
            Ok(Pace {
                objects: objects.len(),
                archived_rows: objects.iter().map(|object| object.rows).sum(),
                archiving,
                repair,
                retired_rows: retired.archived_rows(),
                retiring,
            })
        })?;
        self.pool = pool;
        self.record_waits("archive", waits);
        self.record("archiving", pace.archiving, None);
        self.record("archive-repair", pace.repair, None);
        self.record("retiring", pace.retiring, Some(self.committee.meter()?.until_quiet(self.pause)));
        Ok(pace)
    }

    fn resolve_to_archive(&self, window: u64) -> anyhow::Result<()> {
        let network = &self.committee.network;
        let path = |name: &str| network.file(name).display().to_string();
        for group in 0..=self.hosts.members() / 2 {
            let (key, rows) = (path(&format!("network/keys/group-{group}.key")), format!("--indexed-rows={window}"));
            network.run(["group", "--key", &key, "archive", &rows, "--archive-after=1s", &path("petition")])?;
        }
        Ok(())
    }
}

struct Log<'a> {
    /// It is there for its copy of the log.
    loader: Loader,
    runtime: &'a Runtime,
}

impl Log<'_> {
    fn partition(&self) -> anyhow::Result<Partition> {
        Ok(self.runtime.block_on(self.loader.client().catch_up()).state.partition(PartitionId(0))?.clone())
    }

    fn until(&self, what: &str, holds: impl Fn(&Partition) -> bool) -> anyhow::Result<Partition> {
        let (began, mut last) = (Instant::now(), None);
        loop {
            let partition = self.partition()?;
            let (archive, summary) = (partition.archive(), partition.confirmed_summary().map(|it| it.end()));
            let ends = (archive.next_generation(), archive.end(), summary.unwrap_or(0), partition.boundary().batches());
            if last.replace(ends) != Some(ends) {
                let ((tables, archived, counted, retired), seconds) = (ends, began.elapsed().as_secs());
                eprintln!(
                    "{seconds} s: {tables} tables; batches: {archived} archived, {counted} counted, {retired} retired"
                );
            }
            if holds(&partition) {
                return Ok(partition);
            }
            ensure!(began.elapsed() < PATIENCE, "gave up waiting until the rows are {what}");
            sleep(Duration::from_secs(1));
        }
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { objects, archived_rows, archiving, repair, retired_rows, retiring } = self;
        let seconds_a_row =
            (archiving.seconds + repair.seconds) / *archived_rows as f64 + retiring.seconds / *retired_rows as f64;
        let (pace, times) = (1.0 / seconds_a_row, 1.0 / seconds_a_row / INTAKE);
        write!(f, "{archived_rows} rows were archived in {objects} objects, and {retired_rows} retired. ")?;
        write!(f, "With the repair that is {pace:.1} rows a second, or {times:.1} times a partition's intake.")
    }
}
