//! The `ledgerline` command: a module for each group of subcommands, and what they share.

mod analysis;
mod archive;
mod blueprint;
mod charter;
mod contribute;
mod demo;
mod exhibit;
mod explain;
mod export;
mod failure;
mod group;
mod home;
mod jobs;
mod key;
mod lists;
mod load;
mod loader;
pub mod local;
mod node;
mod output;
mod plan;
mod poster;
mod progress;
mod recheck;
mod recover;
mod review;
mod series;
mod status;
mod study;
mod synth;
mod unreadable;
mod web;
mod withdraw;

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use clap::{Args, Parser, Subcommand};

pub use crate::blueprint::Blueprint;
pub use crate::failure::{Failure, exit, lasting_runtime};
pub use crate::home::Home;
pub use crate::lists::Lists;
pub use crate::loader::{LoadError, Loaded, Loader};
pub use crate::node::{LINK_THREADS, log_to_stderr};
pub use crate::output::Output;
pub use crate::progress::Progress;

/// Exact statistics on gig drivers' earnings, from data that nobody can read.
#[derive(Parser)]
#[command(name = "ledgerline", version, after_help = "Exit codes: 0 done, 2 bad input, 3 refused, 4 not done in time.")]
pub struct Cli {
    #[command(flatten)]
    options: Options,
    #[command(subcommand)]
    command: Command,
}

/// What every subcommand takes.
#[derive(Args, Clone)]
struct Options {
    /// The folder with the network's charter and your keys
    #[arg(long, global = true, value_name = "DIR")]
    network: Option<PathBuf>,
    /// Print JSON lines, and nothing else
    #[arg(long, global = true)]
    json: bool,
    /// Give up after this long, such as 60s or 5m
    #[arg(long, global = true, value_parser = parse_duration)]
    timeout: Option<Duration>,
}

#[derive(Subcommand)]
enum Command {
    /// Start a network, load made-up trips, and answer two questions
    Demo(demo::Command),
    /// Run a network on this machine
    #[command(subcommand)]
    Local(local::Command),
    /// Run a test network on several machines
    #[command(subcommand)]
    Trial(local::trial::Command),
    /// Make a key of your own
    #[command(subcommand)]
    Key(key::Command),
    /// Found a real network, or take up one that exists
    #[command(subcommand)]
    Charter(charter::Command),
    /// As a member group, say who takes part, and approve questions
    Group(group::Command),
    /// Run a volunteer's node
    #[command(subcommand)]
    Node(node::Command),
    /// Ask for statistics on the trips, in SQL
    Query(analysis::Query),
    /// Fit a linear model to the trips
    Regress(analysis::Regress),
    /// Ask a file's questions together: one review, one version and one exhibit
    Study(study::Study),
    /// Show what a standing study has found so far, period by period
    Series(series::Series),
    /// Wait for the answer to a job that was asked earlier
    Result(analysis::Rejoin),
    /// List what has been asked of the trips, by whom, and what became of it
    Jobs(jobs::List),
    /// Show held questions in plain words, beside the earlier ones from which they differ little
    Review(review::Show),
    /// Give up a job of yours that has not ended
    Cancel(jobs::Cancel),
    /// Write a job's question and answer to a file that proves them
    Export(exhibit::Export),
    /// Check such a file against the charter, with no network
    Verify(exhibit::Verify),
    /// Contribute your own trips
    Contribute(contribute::Contribute),
    /// Take back all the trips that you have contributed, and have their shares erased
    Withdraw(withdraw::Command),
    /// Contribute the trips of many drivers, each under a key of their own
    Load(load::Load),
    /// Show the log's position, the committees, and who holds what
    Status,
    /// Keep a whole copy of the archive, or reseed the network from one
    #[command(subcommand)]
    Archive(archive::Command),
    /// List the nodes that were caught lying
    Verdicts,
    /// Check the evidence behind a verdict for yourself
    Recheck(recheck::Command),
    /// Forecast the risks of a network, and what each node needs
    Plan(plan::Command),
    /// As a member group, replace a council that has lost its quorum for good
    #[command(subcommand)]
    Recover(recover::Command),
    /// As the cooperative, invite drivers and serve the web pages
    #[command(subcommand)]
    Web(web::Command),
    /// Make up believable trips
    Synth(synth::Command),
}

impl Cli {
    /// Does what the command line says. It may leave threads at work, so the process should then end by [`exit`].
    pub fn run(self) -> anyhow::Result<()> {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        if let Command::Node(_) = self.command {
            ledgerline_node::share_one_heap();
            runtime.worker_threads(node::LINK_THREADS).max_blocking_threads(ledgerline_node::BLOCKING_THREADS);
        }
        lasting_runtime(&mut runtime)?.block_on(self.command.run(&self.options))
    }
}

impl Command {
    async fn run(self, options: &Options) -> anyhow::Result<()> {
        match self {
            Self::Demo(command) => command.run(options).await,
            Self::Local(command) => command.run(options).await,
            Self::Trial(command) => command.run(options).await,
            Self::Key(command) => command.run(options.output()),
            Self::Charter(command) => command.run(options.output()),
            Self::Group(command) => command.run(options).await,
            Self::Node(command) => command.run(options).await,
            Self::Query(command) => command.run(options).await,
            Self::Regress(command) => command.run(options).await,
            Self::Study(command) => command.run(options).await,
            Self::Series(command) => command.run(options).await,
            Self::Result(command) => command.run(options).await,
            Self::Jobs(command) => command.run(options).await,
            Self::Review(command) => command.run(options).await,
            Self::Cancel(command) => command.run(options).await,
            Self::Export(command) => command.run(options).await,
            Self::Verify(command) => command.run(options),
            Self::Contribute(command) => command.run(options).await,
            Self::Withdraw(command) => command.run(options).await,
            Self::Load(command) => command.run(options).await,
            Self::Status => status::status(options).await,
            Self::Archive(command) => command.run(options).await,
            Self::Verdicts => status::verdicts(options).await,
            Self::Recheck(command) => command.run(options).await,
            Self::Plan(command) => command.run(options.output()),
            Self::Recover(command) => command.run(options).await,
            Self::Web(command) => command.run(options).await,
            Self::Synth(command) => command.run(options).await,
        }
    }
}

impl Options {
    fn home(&self) -> anyhow::Result<Home> {
        let missing = || Failure::BadInput("say which network with --network DIR".into());
        Home::open(self.network.as_deref().ok_or_else(missing)?)
    }

    fn output(&self) -> Output {
        Output { json: self.json }
    }

    /// Does `work` within `--timeout`, or else within `usual`. `awaited` says what did not happen.
    async fn within<T>(&self, usual: Duration, awaited: &str, work: impl Future<Output = T>) -> Result<T, Failure> {
        let limit = self.timeout.unwrap_or(usual);
        let late = |_| Failure::Late(format!("gave up after {}: {awaited}", humantime::format_duration(limit)));
        tokio::time::timeout(limit, work).await.map_err(late)
    }

    /// The same for work that puts an entry in the log, and notes in `unsecured` whether it waits only for a committee.
    async fn within_for_good<T>(
        &self,
        usual: Duration,
        awaited: &str,
        unsecured: &AtomicBool,
        work: impl Future<Output = T>,
    ) -> Result<T, Failure> {
        const UNSECURED: &str = "it is in the log, and in force, but no committee has confirmed that, so a decree could still \
                                 undo it. Give the same command again when 2t+1 members of one are up";
        let reason = || if unsecured.load(Relaxed) { UNSECURED } else { awaited };
        self.within(usual, "", work).await.map_err(|late| Failure::Late(format!("{late}{}", reason())))
    }
}

/// A bare number counts seconds.
fn parse_duration(text: &str) -> Result<Duration, humantime::DurationError> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds.map_or_else(|| humantime::parse_duration(text), Ok)
}
