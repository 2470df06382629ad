//! `ledgerline-lab world`: one seed in this process, or many, each in a process of its own.
//!
//! A process is the only fresh start that there is: Tokio numbers its runtimes, and a node is built never to free itself.

use std::fmt;
use std::num::NonZero;
use std::path::Path;
use std::process::{self, Command};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use ledgerline_client::lock;
use ledgerline_sharing::Seed;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::format::Writer;

use super::links::Meter;
use super::run::Run;
use super::scenario::{Family, Recipe};
use super::{Report, Scenario, kernel, system};

/// Where the nodes' folders are. It must be a file system in memory.
const MEMORY: &str = "/dev/shm";
const STACK: usize = 64 << 20;

/// Which runs to make.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Run this seed alone, and show what it is made of. It goes the same way every time, until the code changes
    #[arg(long)]
    seed: Option<u64>,
    /// How many seeds
    #[arg(long, default_value_t = 100, conflicts_with = "seed")]
    seeds: u64,
    /// The first seed
    #[arg(long, default_value_t = 0, conflicts_with = "seed")]
    from: u64,
    /// How many to run at once [default: one for each core]
    #[arg(long, conflicts_with = "seed")]
    threads: Option<NonZero<usize>>,
    #[command(flatten)]
    recipe: Recipe,
    /// Show the nodes' and clients' logs down to this level, each line with its virtual time and its machine
    // Off by default, since a run of many seeds needs only their verdicts. Use it to see why one seed failed. Neither
    // gain nor cost was measured. journal/whole-nodes.md covers the simulator, though not this.
    #[arg(long, requires = "seed", value_name = "LEVEL")]
    log: Option<LevelFilter>,
    /// Show every segment as it arrives
    // Off by default, since it prints a line for every segment. Use it when a seed's log does not explain it. Neither
    // gain nor cost was measured. journal/whole-nodes.md covers the simulator, though not this.
    #[arg(long, requires = "seed")]
    trace: bool,
    /// Print JSON, a line for each seed
    #[arg(long)]
    json: bool,
}

impl Options {
    /// Makes the runs, and fails if any broke a promise.
    pub fn run(&self) -> anyhow::Result<()> {
        let reports = match self.seed {
            Some(seed) => vec![self.simulate(seed)?],
            None => self.sweep()?,
        };
        match (self.json, self.seed) {
            (true, _) => reports.iter().try_for_each(|it| serde_json::to_string(it).map(|line| println!("{line}")))?,
            (false, Some(_)) => println!("{}", reports[0]),
            (false, None) => self.summarise(&reports),
        }
        ensure!(reports.iter().all(|report| report.violation.is_none()), "a promise was broken");
        Ok(())
    }

    fn simulate(&self, seed: u64) -> anyhow::Result<Report> {
        let scenario = Scenario::new(self.recipe, seed);
        if !self.json && self.recipe.family == Family::Faults {
            println!("{scenario}");
        }
        let most = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
        if let Some(level) = self.log {
            let timer = stamp as fn(&mut Writer<'_>) -> fmt::Result;
            tracing_subscriber::fmt()
                .with_ansi(false)
                .with_max_level(level)
                .with_timer(timer)
                .with_writer(std::io::stderr)
                .init();
        }
        let folder = tempfile::Builder::new().prefix("ledgerline-world-").tempdir_in(MEMORY)?;
        end_at_any_panic(folder.path());
        let (root, mut meter) = (folder.path().to_owned(), Meter::default());
        meter.prints = self.trace;
        on_simulators_thread(Seed([0; 32]).derive(&("world", seed)), meter, move || Run::play(&scenario, seed, &root))
    }

    fn sweep(&self) -> anyhow::Result<Vec<Report>> {
        let (program, seeds) = (std::env::current_exe()?, Mutex::new(self.from..self.from + self.seeds));
        let work =
            || std::iter::from_fn(|| lock(&seeds).next()).map(|seed| self.in_a_process(&program, seed)).collect();
        let threads = self.threads.unwrap_or_else(crate::default_threads);
        let shares: anyhow::Result<Vec<Vec<Report>>> = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..threads.get()).map(|_| scope.spawn(work)));
            threads.into_iter().map(|thread| thread.join().expect("it only waits for processes")).collect()
        });
        let mut reports = shares?.concat();
        reports.sort_by_key(|report| report.seed);
        Ok(reports)
    }

    fn in_a_process(&self, program: &Path, seed: u64) -> anyhow::Result<Report> {
        let output = Command::new(program).args(self.replay(seed).split(' ')).arg("--json").output();
        let output = output.context("cannot start a simulation")?;
        let last_words = || format!("{}: {}", output.status, String::from_utf8_lossy(&output.stderr).trim());
        let died = |_| Report { seed, violation: Some(last_words()), ..Report::default() };
        let report = serde_json::from_slice(&output.stdout).unwrap_or_else(died);
        if let Some(violation) = &report.violation {
            eprintln!("{violation}; replay: ledgerline-lab {}", self.replay(seed));
        }
        Ok(report)
    }

    fn replay(&self, seed: u64) -> String {
        format!("world --seed {seed} {}", self.recipe)
    }

    fn summarise(&self, reports: &[Report]) {
        if self.recipe.family != Family::Faults {
            reports.iter().for_each(|report| println!("{report}"));
        }
        let phases = || reports.iter().flat_map(|report| &report.phases);
        let sum = |count: fn(&Report) -> usize| reports.iter().map(count).sum::<usize>();
        let (failed, handoffs) = (sum(|it| it.violation.iter().count()), sum(|it| it.handoffs as usize));
        let (receipts, jobs) = phases().fold((0, 0), |sum, it| (sum.0 + it.receipts.len(), sum.1 + it.jobs.len()));
        let hours = phases().map(|phase| phase.counts.time).sum::<Duration>().as_secs_f64() / 3600.0;
        println!("{} seeds, {failed} failed; {hours:.1} hours of virtual time", reports.len());
        println!(
            "  {receipts} receipts, {jobs} jobs, {handoffs} handoffs; {} of {} liars named",
            sum(|it| it.named),
            sum(|it| it.liars)
        );
        let healing = |report: &Report| {
            report.phases.iter().find(|it| it.name == "healing").map(|it| (it.counts.time, report.seed))
        };
        if let Some((time, seed)) = reports.iter().filter_map(healing).max() {
            println!("  slowest to heal: {time:.1?} (seed {seed})");
        }
    }
}

/// Makes this process a simulation, and plays it on a new thread.
pub(super) fn on_simulators_thread<T: Send + 'static>(
    seed: Seed,
    meter: Meter,
    play: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (done, outcome) = std::sync::mpsc::channel();
    std::thread::Builder::new().stack_size(STACK).spawn(move || {
        kernel::boot(&seed, meter);
        _ = done.send(play());
        // The machines are not taken apart: their connections would outlive the kernel.
        loop {
            std::thread::park();
        }
    })?;
    outcome.recv()?
}

/// Tokio would catch a task's panic, and the run might go on to pass.
fn end_at_any_panic(folder: &Path) {
    let (folder, usual) = (folder.to_owned(), std::panic::take_hook());
    std::panic::set_hook(Box::new(move |panic| {
        usual(panic);
        _ = std::fs::remove_dir_all(&folder);
        // Exiting as usual would take the machines apart.
        process::abort();
    }));
}

fn stamp(line: &mut Writer<'_>) -> fmt::Result {
    let machine = kernel::with(|kernel| kernel.running).map_or("-".into(), |machine| machine.to_string());
    write!(line, "{:10.6} {machine:>3}", system::now().as_secs_f64())
}
