//! `ledgerline-lab bench`: a researcher's wait, and the nodes' CPU and bytes, for each kind of job on a real network.
//!
//! It drives only the public commands, on new data each time, while drivers go on contributing. Every answer is checked
//! against the trips whose receipts are at or before its version.

pub mod apart;
mod crowd;
mod fits;
pub mod handoff;
#[cfg(target_os = "linux")]
pub mod home;
pub mod life;
mod network;
pub mod phases;
mod pool;
mod questions;
mod report;
pub mod storm;
mod tables;

use std::num::NonZero;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use ledgerline_query::{Layout, Schema};
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::{cities, default_platforms, synthesize};
use serde_json::Value;

use self::network::{Loss, Network, Usage};
use self::pool::Pool;
use self::questions::{Asked, Kind};
pub use self::report::Report;
use crate::corrupt;

/// How often the drivers who contribute during the jobs send what they have.
const TRICKLE: Duration = Duration::from_secs(1);
const TRIPS_A_DRIVER: f64 = 20.0;
/// How long the nodes are watched with no job, to tell what the log and the contributions cost alone.
const CALM: Duration = Duration::from_secs(5);

/// How to run the benchmark.
#[derive(clap::Args, Clone, serde::Serialize)]
pub struct Options {
    /// How many nodes
    #[arg(long, default_value_t = 60)]
    nodes: usize,
    /// The committee size
    #[arg(long, default_value_t = 13)]
    committee: usize,
    /// How many trips to load first
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    /// How many cities
    #[arg(long, default_value_t = 512)]
    cities: usize,
    /// Found the network with the compact layout
    // Off by default, as it is in a charter. Use it to compare the layouts: 400,000 trips loaded in 48 s against 57-58
    // s, and a median without short trips took 5.4 s against 2.5-2.8 s. See journal/layout.md.
    #[arg(long)]
    compact: bool,
    /// How many jobs of each kind
    #[arg(long, default_value = "5")]
    runs: NonZero<usize>,
    /// The seconds between one job's answer and the next job. What the nodes use then is reported apart
    #[arg(long, default_value_t = 3)]
    pause: u64,
    /// Ask each question again, lose one committee member in the middle of that job, and bring it back afterwards
    // Off by default, since it asks every question twice. Use it after a change to timeouts, to see what a lost member
    // costs a job. It showed such a median's time fall from 5.6 s to 2.4 s. See journal/running-jobs.md.
    #[arg(long, value_enum)]
    lose: Option<Loss>,
    /// Only these kinds of job
    #[arg(long, value_enum, value_delimiter = ',')]
    only: Vec<Kind>,
    /// How many drivers contribute in an hour while the jobs run
    #[arg(long, default_value_t = 50_000)]
    contributions: u64,
    /// After loading, corrupt t members of each committee in this way
    // Off by default, so that the figures are an honest network's. Use it after a change to whom members wait for. It
    // showed that four dawdlers of 13 made the usual job 3.0 times as long. See journal/stallers.md.
    #[arg(long, value_name = "KIND")]
    liars: Option<corrupt::Kind>,
    /// Decides the trips and the filters [default: a new one]
    #[arg(long)]
    seed: Option<u32>,
    /// The program to measure [default: ledgerline, beside this one]
    #[arg(long)]
    program: Option<PathBuf>,
}

/// One job, as it was measured.
struct Sample {
    asked: Asked,
    done: Value,
    usage: Usage,
    /// In the pause that followed.
    after: Usage,
    /// The answer when it was asked again and a member was lost, and the wait unless the job was over before that.
    bereft: Option<(Value, Option<f64>)>,
}

impl Report {
    /// Starts a network, loads it, runs the jobs, checks them, and deletes the network.
    pub fn measure(options: &Options) -> anyhow::Result<Self> {
        let seed = options.seed.unwrap_or_else(|| u32::from_le_bytes(Prg::new(&Seed::fresh()).bytes()));
        let options = Options { seed: Some(seed), ..options.clone() };
        let layout = if options.compact { Layout::compact } else { Layout::standard }(default_platforms().len());
        let schema = Schema::with_layout(cities(options.cities), default_platforms(), layout)?;
        eprintln!("Starting {} nodes...", options.nodes);
        let network = Network::up(options.program.clone(), options.nodes, options.committee, &schema)?;
        let idle = network.watch(|| std::thread::sleep(CALM))?.1;

        eprintln!("Loading {} trips...", options.rows);
        let mut pool = Pool::default();
        let loading = pool.contribute(&network, synthesize(&schema, options.rows, u64::from(seed) << 32).collect())?;
        if let Some(kind) = options.liars {
            network.corrupt(kind)?;
        }

        let over = AtomicBool::new(false);
        let (measured, acknowledged) = std::thread::scope(|scope| {
            let drivers = scope.spawn(|| trickle(&options, &network, &schema, &mut pool, &over));
            let measured = run_jobs(&options, &network, &schema);
            over.store(true, Ordering::Relaxed);
            (measured, drivers.join().expect("contributing does not panic"))
        });
        let (calm, samples) = measured?;
        for Sample { asked, done, bereft, .. } in &samples {
            let mut answers = bereft.iter().map(|again| &again.0).chain([done]);
            answers.try_for_each(|done| asked.check_against(&pool, done))?;
        }
        Ok(Self::new(options, idle, loading, calm, &acknowledged?, &samples, network.most_memory()?))
    }
}

/// Takes the kinds by turns, so that a slow spell of the machine falls on all of them.
fn run_jobs(options: &Options, network: &Network, schema: &Schema) -> anyhow::Result<(Usage, Vec<Sample>)> {
    let calm = network.watch(|| std::thread::sleep(CALM))?.1;
    let (mut coins, mut samples) = (Prg::new(&Seed([0; 32]).derive(&options.seed)), Vec::new());
    let mut dice = Prg::new(&Seed([1; 32]).derive(&options.seed));
    let pause = || network.watch(|| std::thread::sleep(Duration::from_secs(options.pause)));
    for run in 1..=options.runs.get() {
        for &kind in if options.only.is_empty() { &Kind::USUAL[..] } else { &options.only } {
            let asked = kind.ask(schema, &mut coins);
            let (done, usage) = answer(network, &asked.arguments)?;
            eprintln!("{kind}, run {run}: {:.2} s", usage.seconds);
            let (after, mut bereft) = (pause()?.1, None);
            if let Some(loss) = options.lose {
                let at = Duration::from_secs_f64(usage.seconds * (10 + dice.below(60)) as f64 / 100.0);
                let again = || answer(network, &asked.arguments);
                let (done, Usage { seconds, .. }) =
                    network.losing(loss, dice.below(u64::MAX) as usize, at, again)??;
                eprintln!("again, losing a member after {at:.2?}: {seconds:.2} s");
                bereft = Some((done, Some(seconds).filter(|&seconds| seconds > at.as_secs_f64())));
                pause()?;
            }
            samples.push(Sample { asked, done, usage, after, bereft });
        }
    }
    Ok((calm, samples))
}

fn answer(network: &Network, arguments: &[String]) -> anyhow::Result<(Value, Usage)> {
    let (lines, usage) = network.watch(|| network.run(arguments))?;
    Ok((lines?.pop().filter(|line| line["event"] == "done").context("a job was not answered")?, usage))
}

/// Contributes at a steady rate until it is `over`. Returns how long each second's drivers waited for their last receipt.
fn trickle(
    options: &Options,
    network: &Network,
    schema: &Schema,
    pool: &mut Pool,
    over: &AtomicBool,
) -> anyhow::Result<Vec<f64>> {
    let (began, mut sent, mut waits) = (Instant::now(), 0, Vec::new());
    let a_second = options.contributions as f64 / 3600.0 * TRIPS_A_DRIVER;
    while !over.load(Ordering::Relaxed) {
        let (turn, due) = (Instant::now(), (began.elapsed().as_secs_f64() * a_second) as u64);
        if due > sent {
            let seed = (u64::from(options.seed.unwrap_or_default()) << 32) + 1 + waits.len() as u64;
            waits.push(pool.contribute(network, synthesize(schema, due - sent, seed).collect())?.seconds);
            sent = due;
        }
        std::thread::sleep(TRICKLE.saturating_sub(turn.elapsed()));
    }
    Ok(waits)
}
