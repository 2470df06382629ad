//! `ledgerline-lab bench handoff`: what it costs to move one partition, with nothing else going on.

use std::fmt;
use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_cli::local::folders;
use ledgerline_cli::{Loaded, Loader};
use ledgerline_client::Client;
use ledgerline_ledger::Snapshot;
use ledgerline_messages::wire;
use ledgerline_messages::wire::Probe;
use ledgerline_query::{Format, Schema};
use ledgerline_seat::Shape;
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::{cities, default_platforms, synthesize};
use serde::Serialize;
use tokio::runtime::Runtime;

use super::crowd::Crowd;
use super::network::{Network, Usage};
use super::pool::Pool;
use super::questions::Kind;

/// By then the nodes have merged their segments, and given back the memory that loading took.
const SETTLING: Duration = Duration::from_secs(10);

/// How to run the benchmark.
#[derive(clap::Args, Clone, Serialize)]
pub struct Options {
    /// The committee size
    #[arg(long, default_value_t = 13)]
    committee: usize,
    /// How many trips the partition has
    #[arg(long, default_value_t = 100_000)]
    rows: u64,
    /// How many cities
    #[arg(long, default_value_t = 512)]
    cities: usize,
    /// How many drivers load at once. The fewer, the smaller the batches
    #[arg(long, default_value = "200")]
    at_once: NonZero<usize>,
    /// How many members leave [default: all]
    #[arg(long)]
    replace: Option<usize>,
}

/// The figures of one handoff, from the members' asking to leave until Release.
#[derive(Serialize)]
pub struct Findings {
    options: Options,
    batches: u64,
    /// The elements in one member's store.
    stored: usize,
    /// The elements' worth that all nodes sent for each of those, whatever it was for.
    moved: f64,
    usage: Usage,
    /// The most bytes that any node held at the start, and at any moment until the end.
    memory: [u64; 2],
}

impl Options {
    /// Starts a committee, loads it, replaces members, checks an answer, and deletes the network.
    pub fn measure(&self) -> anyhow::Result<Findings> {
        let (schema, runtime) = (Schema::new(cities(self.cities), default_platforms())?, Runtime::new()?);
        let network = Network::up(None, self.committee, self.committee, &schema)?;
        let loader = network.loader(&runtime)?;
        let pool = runtime.block_on(self.load(&loader, &schema))?;
        let (client, leavers) = (loader.client(), self.replace.unwrap_or(self.committee));
        let is_whole =
            |it: &Arc<Snapshot>| it.state.partitions().all(|it| it.holders().count() == self.committee).then_some(());
        runtime.block_on(client.replica().until(is_whole));
        network.local("add", [leavers])?;
        std::thread::sleep(SETTLING);

        let (before, idle) = (runtime.block_on(sent(&network, client))?, network.forget_peaks()?);
        let indices = (0..leavers).map(|index| index.to_string());
        let (left, usage) = network.watch(|| network.local("leave", indices.chain(["--shares-only".into()])))?;
        let (bytes, memory) =
            (left.and(runtime.block_on(sent(&network, client)))? - before, [idle, network.most_memory()?]);
        let asked = Kind::Regression.ask(&schema, &mut Prg::new(&Seed::fresh()));
        asked.check_against(&pool, &network.run(&asked.arguments)?.pop().context("the job was not answered")?)?;

        let (extent, none) = (client.replica().current().state.extent(), Shape::new(&Format::new(&schema), []));
        let all = Shape { rows: extent.rows as usize, logbooks: extent.logbooks as usize, ..none };
        let stored = all.stored_len() + none.stored_len() * (extent.batches as usize - 1);
        let moved = bytes as f64 / (8 * stored) as f64;
        Ok(Findings { options: self.clone(), batches: extent.batches, stored, moved, usage, memory })
    }

    async fn load(&self, loader: &Loader, schema: &Schema) -> anyhow::Result<Pool> {
        let (drivers, mut positions) = (|| synthesize(schema, self.rows, 1), Vec::new());
        let report = |it: Loaded, _| positions.push((it.first_row, it.outcome.map(|receipt| receipt.position.0)));
        Arc::<Crowd>::default().contribute(loader, drivers(), None, self.at_once.get(), report).await;
        positions.sort_by_key(|(number, _)| *number);
        ensure!(!positions.is_empty(), "there are no trips");
        let mut pool = Pool::default();
        for ((_, position), driver) in positions.into_iter().zip(drivers()) {
            pool.add(position?, driver);
        }
        Ok(pool)
    }
}

/// The bytes that all nodes have sent, the council's own links aside.
async fn sent(network: &Network, client: &Client) -> anyhow::Result<u64> {
    let mut sum = 0;
    for folder in folders(&network.file("network"))? {
        let peer = folder.peer()?;
        sum += wire::call(client.follower().endpoint(), peer, Probe, SETTLING).await?.sent;
    }
    Ok(sum)
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { options, batches, stored, moved, usage: Usage { seconds, cpu_seconds, .. }, memory } = self;
        let (megabytes, [idle, most]) = ((8 * stored) >> 20, memory.map(|bytes| bytes >> 20));
        writeln!(
            f,
            "{} trips in {batches} batches, {megabytes} MB a member, were handed over in {seconds:.1} s.",
            options.rows
        )?;
        let nanoseconds = 1e9 * cpu_seconds / *stored as f64;
        writeln!(f, "For each element stored, {moved:.1} were moved, at {nanoseconds:.0} ns of CPU in all.")?;
        write!(f, "No node held more than {idle} MB before, or {most} MB meanwhile. The answer afterwards was right.")
    }
}
