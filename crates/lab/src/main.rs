//! The lab's commands.

mod interpose;

use std::fmt::Display;
use std::num::NonZero;
use std::sync::Arc;

use anyhow::ensure;
use clap::Parser;
use ledgerline_cli::LINK_THREADS;
use ledgerline_lab::bench::{cipher, core, fragments, jobs, reading};
use ledgerline_lab::corrupt::Orders;
use ledgerline_lab::holding::Holding;
use ledgerline_lab::sweep::Sweep;
use ledgerline_lab::trial::Trial;
use ledgerline_lab::{committee_size, flood, world};
use serde::Serialize;

/// Attacks and measures Ledgerline.
#[derive(Parser)]
#[command(name = "ledgerline-lab", version)]
enum Command {
    /// Restart a node of a local network as a liar. Once it is killed, `ledgerline local start` brings back an honest one
    Corrupt(Orders),
    /// What `corrupt` starts, and tests that hold a job
    #[command(hide = true, subcommand)]
    Node(NodeCommand),
    /// Assault a local network as an outsider, a driver, an analyst and a node, and count the refusals
    Flood {
        #[command(flatten)]
        options: flood::Options,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Simulate tasks with t liars in bad weather, one for each seed, and check the protocol core's promises
    Simulate {
        /// The committee size: 4, 7, 10, ...
        #[arg(long, default_value_t = 13, value_parser = committee_size)]
        committee: usize,
        /// How many seeds
        #[arg(long, default_value_t = 100)]
        seeds: u64,
        /// The first seed
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many to run at once [default: one for each core]
        #[arg(long)]
        threads: Option<NonZero<usize>>,
    },
    /// Run one seed again, and show what it is made of
    Replay {
        /// The committee size
        #[arg(long, default_value_t = 13, value_parser = committee_size)]
        committee: usize,
        /// The seed
        seed: u64,
    },
    /// Simulate whole networks with their clients and faults, one for each seed, and check the promises
    World(world::Options),
    /// Measure the figures of docs/reference/performance.md: whole jobs on a real network, unless a part is named
    Bench {
        #[command(subcommand)]
        part: Option<BenchPart>,
        #[command(flatten)]
        options: jobs::Options,
        /// Print JSON
        #[arg(long, global = true)]
        json: bool,
    },
}

#[derive(clap::Subcommand)]
enum NodeCommand {
    Run { folder: std::path::PathBuf },
}

#[derive(clap::Subcommand)]
enum BenchPart {
    /// The protocol core's CPU and bytes in a committee of 13, beside plain arithmetic and MPyC
    Core(core::Options),
    /// How fast one committee encrypts rows for the archive, or restores them, on simulated home links
    Cipher(cipher::Options),
    /// Time the reading of archived rows by one committee, on simulated home links
    Reading(reading::Options),
    /// The CPU and bytes of building, reading and repairing one object of the archive
    Fragments(fragments::Options),
    /// Whole jobs on a network that is spread over machines, in parts that each run by themselves
    #[command(subcommand)]
    Apart(jobs::apart::Part),
    /// Receipts, jobs and recovery when one node in eight vanishes, beside the calm before
    Storm(jobs::storm::Options),
    /// Whether handoffs, memory, receipts and jobs cost more as an archive grows, amid churn, storms and withdrawals
    Life(jobs::life::Options),
    /// Where each job's time went, by the logs of its nodes
    Phases(jobs::phases::Options),
    /// The time, traffic, CPU and memory of handing one partition over
    Handoff(jobs::handoff::Options),
    /// A receipt, jobs, a repair and a handoff, with each member behind a home link of its own. It needs root
    #[cfg(target_os = "linux")]
    Home(Box<jobs::home::Options>),
    /// How full bare endpoints keep home links, and how long urgent messages then wait. It needs root
    #[cfg(target_os = "linux")]
    Links(jobs::home::endpoints::Options),
}

fn print(report: &(impl Display + Serialize), json: bool) -> serde_json::Result<()> {
    println!("{}", if json { serde_json::to_string(report)? } else { report.to_string() });
    Ok(())
}

fn block_on(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    ledgerline_cli::lasting_runtime(runtime.worker_threads(LINK_THREADS))?.block_on(work)
}

fn main() {
    // A hard link to this program under such a name stands in for the next release of `ledgerline`, in tests of the switch.
    if std::env::current_exe().is_ok_and(|path| path.ends_with("ledgerline-next")) {
        ledgerline_ledger::Rules::play_next_release();
        ledgerline_cli::exit(ledgerline_cli::Cli::parse().run())
    }
    ledgerline_cli::exit(run(Command::parse()))
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Corrupt(orders) => block_on(orders.carry_out())?,
        Command::Node(NodeCommand::Run { folder }) => {
            ledgerline_node::share_one_heap();
            ledgerline_cli::log_to_stderr()?;
            let folder = ledgerline_node::Folder::new(folder);
            match Holding::of(&folder).filter(|_| !Orders::are_left_in(&folder)) {
                Some(tap) => block_on(async { match ledgerline_node::run_tapped(folder, Arc::new(tap)).await? {} })?,
                None => block_on(Orders::obey(folder))?,
            }
        }
        Command::Flood { options, json } => block_on(async {
            let report = options.run().await?;
            print(&report, json)?;
            ensure!(!report.is_breach(), "an assault got in");
            Ok(())
        })?,
        Command::Simulate { committee, seeds, from, threads } => {
            let threads = threads.unwrap_or_else(ledgerline_lab::default_threads);
            let sweep = Sweep::run(committee, from..from + seeds, threads.get());
            println!("{sweep}");
            ensure!(sweep.failures.is_empty(), "a promise was broken");
        }
        Command::Replay { committee, seed } => {
            let trial = Trial::random(seed, committee);
            println!("{trial:?}");
            println!("{:?}", trial.run()?);
        }
        Command::World(options) => options.run()?,
        Command::Bench { part: Some(BenchPart::Core(options)), json, .. } => {
            print(&core::Report::measure(&options)?, json)?
        }
        Command::Bench { part: Some(BenchPart::Apart(part)), json, .. } => {
            part.run()?.map_or(Ok(()), |findings| print(&findings, json))?
        }
        Command::Bench { part: Some(BenchPart::Reading(options)), json, .. } => print(&options.measure()?, json)?,
        Command::Bench { part: Some(BenchPart::Cipher(options)), json, .. } => print(&options.measure()?, json)?,
        Command::Bench { part: Some(BenchPart::Fragments(options)), json, .. } => print(&options.measure()?, json)?,
        Command::Bench { part: Some(BenchPart::Storm(options)), json, .. } => print(&options.measure()?, json)?,
        Command::Bench { part: Some(BenchPart::Phases(options)), json, .. } => print(&options.measure()?, json)?,
        Command::Bench { part: Some(BenchPart::Life(options)), json, .. } => print(&options.measure()?, json)?,
        Command::Bench { part: Some(BenchPart::Handoff(options)), json, .. } => print(&options.measure()?, json)?,
        #[cfg(target_os = "linux")]
        Command::Bench { part: Some(BenchPart::Home(options)), json, .. } => print(&options.measure()?, json)?,
        #[cfg(target_os = "linux")]
        Command::Bench { part: Some(BenchPart::Links(options)), json, .. } => {
            options.measure()?.map_or(Ok(()), |findings| print(&findings, json))?
        }
        Command::Bench { part: None, options, json } => print(&jobs::Report::measure(&options)?, json)?,
    }
    Ok(())
}
