//! `ledgerline-lab bench home`: one committee of real processes, each behind a link like a volunteer's.
//!
//! The trips are loaded before the links are capped. Then one thing is measured at a time, at two delays, and the slope
//! between the two waits counts its round trips. See journal/home-links.md.

mod archiving;
mod carrier;
pub(super) mod committee;
mod drivers;
pub mod endpoints;
mod faults;
mod findings;
mod hard;
pub(super) mod hosts;
mod kept;
pub(super) mod links;
mod meter;
mod traffic;

use std::collections::BTreeMap;
use std::mem::take;
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_query::Schema;
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::{cities, default_platforms, synthesize};
use serde::Serialize;
use serde_json::Value;

use self::committee::Committee;
use self::drivers::drivers;
pub use self::findings::Findings;
use self::findings::{Line, Sample};
use self::hosts::Hosts;
use self::kept::Kept;
use self::links::Link;
use self::meter::Cost;
use self::traffic::{Traffic, Waits};
use super::answer;
use super::network::Network;
use super::phases::Table;
use super::pool::Pool;
use super::questions::{Asked, Kind};

/// The reference's table of medians and regressions.
const MAIN_JOBS: &str = "median,trimmed-median,windowed-median,percentile99,totals,regression,dated-regression";
/// Those that were timed at full size. The short ones come twice, since one pause weighs more on them.
const HARD_JOBS: &str = "median,regression,driver-median,median,regression,windowed-median";
/// The most trips in the upload whose receipt is timed. Half of the drivers have no more.
const UPLOAD: u64 = 12;
/// How long the nodes may take to fall idle before anything is measured, even if `--pause` is shorter.
const FIRST_PAUSE: Duration = Duration::from_secs(180);
/// How long a job takes to put its derived columns in demand, at most.
const FOR_A_DEMAND: Duration = Duration::from_secs(3);

/// How to run the benchmark.
#[derive(clap::Args, Clone, Serialize)]
pub struct Options {
    /// The size at which speed is judged: a committee of 22, with 1,250,000 trips in 512 cities
    // Off by default, since it takes hours and about 30 idle cores. Use it for any figure that is compared with a
    // target: at small sizes round trips hide the cost of bytes. See journal/home-links.md.
    #[arg(long, conflicts_with_all = ["committee", "rows", "cities"])]
    reference: bool,
    /// Stand for the full size: 22 members that are not the council, a summary and running figures, slow members and storms
    // Off by default, since it takes about a quarter of an hour and 26 idle cores. Use it after a change to whom members wait
    // for, or to repairs: an idle committee hides both. See journal/hard-bench.md.
    #[arg(long, conflicts_with_all = ["reference", "epoch"])]
    hard: bool,
    /// The committee size
    #[arg(long, default_value_t = 7, default_value_ifs([("reference", "true", "22"), ("hard", "true", "22")]))]
    committee: u8,
    /// How many trips to load first
    #[arg(long, default_value_t = 100_000)]
    #[arg(default_value_ifs([("reference", "true", "1250000"), ("hard", "true", "130000")]))]
    rows: u64,
    /// How many cities
    #[arg(long, default_value_t = 512)]
    cities: usize,
    /// The rate of a member's link, each way, in Mbit/s
    #[arg(long, default_value = "50")]
    mbit: NonZero<u32>,
    /// Give one member a link of this rate instead
    #[arg(long, value_name = "MBIT")]
    slow: Option<NonZero<u32>>,
    /// The round trip between any two hosts
    #[arg(long, value_name = "MS", default_value_t = 60)]
    round_trip: u16,
    /// How long a packet may wait for a link before it is dropped
    #[arg(long, value_name = "MS", default_value_t = 100)]
    queue: u16,
    /// Measure everything again with a round trip that is this much longer, to count round trips; 0 does not
    #[arg(long, value_name = "MS", default_value_t = 100, default_value_if("hard", "true", "0"))]
    extra_delay: u16,
    /// What to measure
    #[arg(long, value_enum, value_delimiter = ',', default_value = "status,receipt,jobs,repair,handoff")]
    #[arg(default_value_if("hard", "true", "slow,slow-handoff,storm"))]
    measure: Vec<Part>,
    /// How many members lose a third of their time, and pause for 1 to 4 s about four times a minute
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    slow_members: usize,
    /// How many members each storm kills
    #[arg(long, value_name = "COUNT", value_delimiter = ',', default_value = "3,5,8")]
    storm: Vec<usize>,
    /// Free the links if a storm is not mended in so many seconds
    #[arg(long, value_name = "SECONDS", default_value_t = 900)]
    patience: u64,
    /// Copy the nodes' logs to this folder, after the jobs beside slow members and after each storm
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
    /// In a busy repair, the seconds from the start of one job to that of the next. In a little day, their mean
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    job_every: u64,
    /// How many seconds a little day has before each departure, before its epoch's end, and after that
    #[arg(long, value_name = "SECONDS", default_value_t = 300)]
    lull: u64,
    /// Further options of `trial write`, such as --charter=--partition-rows=500000
    #[arg(long, value_name = "OPTION")]
    charter: Vec<String>,
    /// How many jobs a burst has
    #[arg(long, default_value_t = 60)]
    burst: u64,
    /// Only these kinds of job
    #[arg(long, value_enum, value_delimiter = ',', default_value = MAIN_JOBS, default_value_if("hard", "true", HARD_JOBS))]
    only: Vec<Kind>,
    /// Have the committee store the derived columns, running figures and summary that those jobs read, before the links are capped
    // Off by default, since one set of ratios takes each core minutes at the reference. Turn it on to time what every job but a
    // pool's first would wait. See journal/timing-comparisons.md.
    #[arg(long)]
    derive: bool,
    /// How many times, at each delay. A repair and a handoff are measured once at each
    #[arg(long, default_value = "3", default_value_if("hard", "true", "1"))]
    runs: NonZero<u64>,
    /// The most seconds to wait for the nodes to fall idle after each thing. What they use then is reported apart
    #[arg(long, default_value_t = 120)]
    pause: u64,
    /// Have epochs of this many seconds, and measure the handoffs at their ends, instead of having all members leave
    // Off by default, since all else must fit in the first epoch, and the rest of it is spent waiting. Use it after a
    // change that treats an epoch's handoff unlike a repair. See journal/home-links.md.
    #[arg(long, value_name = "SECONDS")]
    epoch: Option<u64>,
    /// Decides the trips and the filters [default: a new one]
    #[arg(long)]
    seed: Option<u32>,
    /// The program to measure, of this release or another [default: ledgerline, beside this one]
    #[arg(long)]
    program: Option<PathBuf>,
    /// Keep the loaded committee in this folder, or start from the one that is there
    // Off by default, since it leaves the members' folders on the disk, and a run inherits what the earlier ones derived.
    // Use it to run two programs by turns: it saves loading, which is minutes at the reference. See journal/home-links.md.
    #[arg(long, value_name = "DIR", requires_all = ["seed", "measure"], conflicts_with = "epoch")]
    keep: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
enum Part {
    Status,
    Receipt,
    Jobs,
    /// Many jobs at once, beside uploads
    Burst,
    Repair,
    /// A repair beside jobs and uploads
    BusyRepair,
    Handoff,
    /// Archiving and retiring beside uploads, jobs and a repair. All else is measured afterwards
    Archive,
    /// Jobs, uploads and withdrawals at random, through two departures and an epoch's handoff
    Day,
    /// Each job with a member killed halfway
    Loss,
    /// Each job with t members who stall
    Stallers,
    /// Each job beside uploads, in the calm and then with slow members
    Slow,
    /// The same, with one handoff after another too
    SlowHandoff,
    /// Members killed at once, under uploads and unbroken jobs
    Storm,
}

fn bytes_a_second(mbit: NonZero<u32>) -> f64 {
    f64::from(mbit.get()) * 1e6 / 8.0
}

impl Options {
    /// Starts a committee, loads it, caps its links, measures, and checks every answer. It does so in another process
    /// with the same arguments, and only that one returns.
    pub fn measure(&self) -> anyhow::Result<Findings> {
        let schema = Schema::new(cities(self.cities), default_platforms())?;
        hosts::isolate()?;
        let seed = self.seed.unwrap_or_else(|| u32::from_le_bytes(Prg::new(&Seed::fresh()).bytes()));
        let kept = self.keep.as_deref().map(|folder| Kept::new(folder, self)).transpose()?;
        let loaded = kept.as_ref().map(Kept::read).transpose()?.flatten();
        eprintln!("Starting {} nodes, with seed {seed}...", self.committee);
        let hosts = Hosts::new(self.committee.into())?;
        let epoch = self.epoch.map_or(Duration::from_hours(7 * 24), Duration::from_secs);
        let network = match &kept {
            Some(kept) => Network::kept(self.program.clone(), &kept.folder)?,
            None => Network::empty(self.program.clone())?,
        };
        let is_new = loaded.is_none();
        let mut committee = if is_new {
            Committee::up(&hosts, hosts.members(), network, &schema, (epoch, &self.terms()))?
        } else {
            Committee::start(&hosts, network)?
        };
        // At full size few members are councillors. So the founders keep the log, and give their seats to others.
        committee.is_council_apart = self.hard;
        if self.hard && is_new {
            committee.replace_all(Duration::ZERO)?;
        }
        let mut run = Run {
            options: self,
            hosts: &hosts,
            committee,
            schema,
            seed: u64::from(seed) << 32,
            pause: Duration::from_secs(self.pause),
            pool: loaded.unwrap_or_default(),
            kept,
            round_trip_ms: 0,
            samples: Vec::new(),
            waits: BTreeMap::new(),
            stretches: 0.into(),
        };
        let first_epoch = run.committee.status()?["epoch"].take();
        let loading = is_new.then(|| run.load()).transpose()?;
        run.committee.until_whole()?;
        if self.derive || (self.hard && is_new) {
            run.derive()?;
        }
        let settling = run.committee.meter()?.until_quiet(run.pause.max(FIRST_PAUSE));
        eprintln!("The nodes were busy for {:.0} s more", settling.seconds);
        if let Some(derived) = run.committee.partition()?.get("derived") {
            eprintln!("Batches with derived columns: {derived}");
        }
        if let Some(figures) = run.committee.partition()?.get("figures") {
            eprintln!("Batches with running figures: {figures}");
        }
        if let Some(summarised) = run.committee.partition()?.get("summarised") {
            eprintln!("Batches in the summary: {summarised}");
        }
        hosts.carrier.take_lateness();
        let pace = self.measure.contains(&Part::Archive).then(|| run.archive()).transpose()?;
        let tenure = run.committee.partition()?["tenure"].take();
        (0..self.runs.get()).try_for_each(|turn| run.at_each_delay(|run| run.clients(turn)))?;
        if self.measure.contains(&Part::Burst) {
            run.burst()?;
        }
        ensure!(run.committee.partition()?["tenure"] == tenure, "the committee changed, which spoils the figures");
        if self.measure.contains(&Part::Repair) {
            run.at_each_delay(Run::repair)?;
        }
        if self.measure.contains(&Part::BusyRepair) {
            run.busy_repair()?;
        }
        ensure!(run.committee.status()?["epoch"] == first_epoch, "the epoch ended too soon; give a longer --epoch");
        if self.measure.contains(&Part::Handoff) {
            run.at_each_delay(Run::handoff)?;
        }
        if self.measure.contains(&Part::Day) {
            run.day()?;
        }
        if self.measure.contains(&Part::Loss) {
            run.losses()?;
        }
        if self.measure.contains(&Part::Stallers) {
            run.stallers()?;
        }
        let hard = run.hard_parts()?;
        Ok(Findings {
            options: Self { seed: Some(seed), ..self.clone() },
            core_a_node: hosts.cores.is_some(),
            lateness_ms: 1e3 * hosts.carrier.take_lateness().as_secs_f64(),
            loading,
            pace,
            lines: Line::all(self, &run.samples),
            samples: run.samples,
            waits: run.waits,
            hard,
        })
    }

    /// Further options of `trial write`. A partition has a summary only once it has a quarter of its bound.
    fn terms(&self) -> Vec<String> {
        let is_chosen = self.charter.iter().any(|option| option.starts_with("--partition-rows"));
        let bound = (self.hard && !is_chosen).then(|| format!("--partition-rows={}", 3 * self.rows));
        self.charter.iter().cloned().chain(bound).collect()
    }
}

struct Run<'a> {
    options: &'a Options,
    hosts: &'a Hosts,
    committee: Committee<'a>,
    schema: Schema,
    seed: u64,
    pause: Duration,
    pool: Pool,
    kept: Option<Kept>,
    round_trip_ms: u32,
    samples: Vec<Sample>,
    waits: BTreeMap<&'static str, Waits>,
    /// How many stretches of traffic have begun.
    stretches: AtomicU64,
}

impl Run<'_> {
    fn load(&mut self) -> anyhow::Result<Cost> {
        eprintln!("Loading {} trips...", self.options.rows);
        let meter = self.committee.meter()?;
        let drivers = drivers(&self.schema, self.options.rows, self.seed);
        // An object or a row group ends with a batch, and one load makes few.
        let loads = if self.options.hard || self.options.measure.contains(&Part::Archive) { 24 } else { 1 };
        let mut pieces = drivers.chunks(drivers.len().div_ceil(loads));
        let load = |piece: &[_]| self.pool.contribute(&self.committee.network, piece.to_vec()).map(drop);
        let ((), cost) = meter.watch(|| pieces.try_for_each(load))?;
        eprintln!("Loaded in {:.0} s", cost.seconds);
        self.keep_pool()?;
        Ok(cost)
    }

    /// Begins each job, which puts its columns in demand, and gives it up. Then waits until no more are made.
    fn derive(&self) -> anyhow::Result<()> {
        let network = &self.committee.network;
        for kind in &self.options.only {
            let mut arguments = kind.ask(&self.schema, &mut Prg::new(&Seed::fresh())).arguments;
            arguments.push("--detach".into());
            let admitted = network.run(arguments)?.pop().unwrap_or_default();
            std::thread::sleep(FOR_A_DEMAND);
            // It may have ended by now.
            _ = network.run(["cancel", admitted["job"].as_str().unwrap_or_default()]);
        }
        let meter = self.committee.meter()?;
        // A step that fails is tried again within 40 idle seconds.
        while (0..12).any(|_| meter.until_quiet(Duration::MAX).seconds > 0.5) {}
        Ok(())
    }

    fn keep_pool(&self) -> anyhow::Result<()> {
        self.kept.iter().try_for_each(|kept| kept.write(&self.pool))
    }

    fn at_each_delay(&mut self, work: impl Fn(&mut Self) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let extra_delay = self.options.extra_delay;
        for extra in [0].into_iter().chain((extra_delay > 0).then_some(extra_delay)) {
            self.set_delay(extra);
            work(self)?;
        }
        Ok(())
    }

    /// Caps the links, with a round trip that is so many milliseconds longer than usual.
    fn set_delay(&mut self, extra: u16) {
        let Options { mbit, slow, round_trip, queue, .. } = *self.options;
        self.round_trip_ms = u32::from(round_trip) + u32::from(extra);
        let link = |mbit| Link {
            bytes_a_second: Some(bytes_a_second(mbit)),
            round_trip: Duration::from_millis(self.round_trip_ms.into()),
            queue: Duration::from_millis(queue.into()),
        };
        self.hosts.set_links(link(slow.unwrap_or(mbit)), link(mbit));
    }

    /// Measures what drivers and analysts wait for. A turn has the same filters at both delays.
    fn clients(&mut self, turn: u64) -> anyhow::Result<()> {
        let Options { measure, only, .. } = self.options;
        let meter = self.committee.meter()?;
        if measure.contains(&Part::Status) {
            let (_, cost) = meter.watch(|| self.committee.status())?;
            self.record("status", cost, None);
        }
        if measure.contains(&Part::Receipt) {
            let driver = synthesize(&self.schema, UPLOAD, self.seed + 1 + self.pool.drivers()).take(1).collect();
            let (_, cost) = meter.watch(|| self.pool.contribute(&self.committee.network, driver))?;
            self.keep_pool()?;
            self.record("receipt", cost, Some(meter.until_quiet(self.pause)));
        }
        for kind in only.iter().filter(|_| measure.contains(&Part::Jobs)) {
            let mut asked = self.question(*kind, turn);
            let estimate = self.explain(&asked)?["wait_seconds"].as_f64();
            eprintln!("{kind}: --explain says {:.1} s", estimate.unwrap_or(f64::NAN));
            asked.arguments.push("--timeout=24h".into());
            let ((done, _), cost) = meter.watch(|| answer(&self.committee.network, &asked.arguments))?;
            self.record(&kind.to_string(), cost, Some(meter.until_quiet(self.pause)));
            asked.check_against(&self.pool, &done)?;
            self.show_phases(&done)?;
        }
        Ok(())
    }

    /// Prints where the time of a job that is `done` went, if the program logs that.
    fn show_phases(&self, done: &Value) -> anyhow::Result<()> {
        let tables = Table::read(&self.logs()?, done["job"].as_str().context("an answer names no job")?)?;
        tables.iter().for_each(|table| eprintln!("{table}"));
        Ok(())
    }

    fn logs(&self) -> anyhow::Result<Vec<PathBuf>> {
        Ok(self.committee.network.folders()?.iter().map(|it| it.data().join("node.log")).collect())
    }

    fn explain(&self, asked: &Asked) -> anyhow::Result<Value> {
        let arguments = asked.arguments.iter().map(|it| &it[..]).chain(["--explain"]);
        Ok(self.committee.network.run(arguments)?.pop().unwrap_or_default())
    }

    fn question(&self, kind: Kind, turn: u64) -> Asked {
        kind.ask(&self.schema, &mut Prg::new(&Seed([0; 32]).derive(&(self.seed + turn))))
    }

    fn burst(&mut self) -> anyhow::Result<()> {
        self.set_delay(0);
        let (meter, mut pool) = (self.committee.meter()?, take(&mut self.pool));
        let (waits, cost) = meter.watch(|| self.traffic().burst(&mut pool, self.options.burst))?;
        self.pool = pool;
        // Checking the answers is no part of it.
        let seconds = waits.jobs.as_ref().map_or(cost.seconds, |jobs| jobs.most);
        self.record_waits("burst", waits);
        self.record("burst", Cost { seconds, ..cost }, Some(meter.until_quiet(self.pause)));
        Ok(())
    }

    /// Clients whose drivers are new.
    fn traffic(&self) -> Traffic<'_> {
        let seed = self.seed + ((1 + self.stretches.fetch_add(1, Relaxed)) << 20);
        Traffic { network: &self.committee.network, schema: &self.schema, kinds: &self.options.only, seed }
    }

    fn record_waits(&mut self, name: &'static str, waits: Waits) {
        eprintln!("waits in the {name}: {}", serde_json::json!(waits));
        self.waits.insert(name, waits);
    }

    fn record(&mut self, name: &str, during: Cost, after: Option<Cost>) {
        let (round_trip_ms, megabytes) = (self.round_trip_ms, during.sent_bytes.mean / 1e6);
        let (wait, cpu, memory) = (during.seconds, during.cpu_seconds.mean, during.most_memory_bytes / 1_000_000);
        eprintln!("{name} at {round_trip_ms} ms: {wait:.2} s, {megabytes:.2} MB, {cpu:.2} s of CPU, {memory} MB held");
        self.samples.push(Sample { name: name.into(), round_trip_ms, during, after });
    }
}
