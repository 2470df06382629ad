//! Looking on: at the log, or at the kernel's counters for this machine's nodes.

use std::path::{Path, PathBuf};
use std::time::Duration;

use ledgerline_cli::{Home, local};
use ledgerline_committee::SigningKey;
use ledgerline_ledger::{Partition, Snapshot};
use ledgerline_sharing::Seed;

use super::record::{Line, Seen, Used, now};
use crate::counters::{cpu_ticks, peak_memory};

#[derive(clap::Args)]
pub struct Options {
    /// A folder of a trial network
    network: PathBuf,
    /// Watch the nodes in that folder, not the log
    // Off by default, since it needs the nodes' folders. Use it on each machine that has nodes, to record what they
    // use. It has no gain to measure. journal/separate-machines.md describes the parts.
    #[arg(long)]
    nodes: bool,
    /// The seconds between two looks
    #[arg(long, default_value_t = 5)]
    every: u64,
}

impl Options {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let home = Home::open(&self.network)?;
        let client = (!self.nodes).then(|| home.client(&SigningKey::new(&Seed::fresh())));
        loop {
            match &client {
                Some(client) => Line::Seen(seen(&*client.ready().await)).print(),
                None => Line::Used(used(home.path())?).print(),
            }
            tokio::time::sleep(Duration::from_secs(self.every)).await;
        }
    }
}

fn seen(Snapshot { tip, state }: &Snapshot) -> Seen {
    let roster = state.roster();
    let holders =
        |it: &Partition| it.holders().iter().filter(|&seat| !roster.is_absent(&it.committee.members[seat].id)).count();
    Seen {
        at: now(),
        height: tip.height,
        position: state.position().0,
        absent: roster.nodes().filter(|node| roster.is_absent(&node.id)).count(),
        partitions: state.partitions().len(),
        short: state.partitions().filter(|it| holders(it) < it.committee.n()).count(),
        fewest_holders: state.partitions().map(holders).min().unwrap_or(0),
        moving: state.partitions().filter(|it| it.custodies().count() > 1).count(),
        open_jobs: state.jobs().open().len(),
        verdicts: state.verdicts().len(),
    }
}

fn used(home: &Path) -> anyhow::Result<Used> {
    let running = local::folders(home)?.into_iter().filter(local::is_running);
    let pids: Vec<_> = running.filter_map(|folder| folder.last_pid()).map(u64::from).collect();
    let ticks: u64 = pids.iter().filter_map(cpu_ticks).sum();
    let peaks = pids.iter().filter_map(|pid| Some(peak_memory(pid).ok()? / 1_000_000)).collect();
    Ok(Used { at: now(), cpu_seconds: ticks as f64 / rustix::param::clock_ticks_per_second() as f64, peaks })
}
