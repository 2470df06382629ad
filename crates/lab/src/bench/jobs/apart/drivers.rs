//! The drivers' part.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;
use ledgerline_cli::{Home, Loaded, Loader};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{PartitionId, Snapshot};
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::{Driver, synthesize};
use tokio::signal::unix::{SignalKind, signal};

use super::record::{Line, now};
use crate::bench::jobs::crowd::Crowd;

#[derive(clap::Args)]
pub struct Options {
    /// A folder of a trial network
    network: PathBuf,
    /// What the report calls this
    #[arg(long, default_value = "load")]
    phase: String,
    /// How many trips, at twenty a driver
    #[arg(long)]
    rows: u64,
    /// So many drivers an hour, at random moments and whether or not the others have their receipts [default: flat out]
    // Off by default, since a first load should go flat out. Use it afterwards, to time receipts at a steady intake. It
    // has no gain to measure. journal/earlier-runs.md has such a run.
    #[arg(long)]
    hourly: Option<f64>,
    /// Flat out, how many drivers wait at once
    #[arg(long, default_value_t = 1000)]
    at_once: usize,
    /// Only drivers whose pseudonyms fall in this partition. A loader with few links sends far fewer packets
    // Off by default, since it takes a loader for each partition. Use it for a large load on separate machines. With
    // it, and with fewer blocks, 1,800 trips were saved a second where 1,300 had been; it was not measured alone. See
    // journal/separate-machines.md.
    #[arg(long)]
    partition: Option<u32>,
}

impl Options {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let (home, seed) = (Home::open(&self.network)?, Prg::new(&Seed::fresh()).below(1 << 53));
        let (loader, crowd) = (Loader::for_many(&home)?, Arc::<Crowd>::default());
        let (mut terminated, closing) = (signal(SignalKind::terminate())?, crowd.clone());
        let first = loader.client().ready().await;
        tokio::spawn(async move { terminated.recv().await.map(|()| closing.close()) });

        Line::Drivers { phase: self.phase.clone(), seed, rows: self.rows, at: now() }.print();
        let drivers = synthesize(&home.network().charter().schema, self.rows, seed);
        let drivers = confine(drivers, self.partition, first, loader.pseudonyms())?;
        let (mut ended, mut failures) = (0, Vec::new());
        let report = |Loaded { first_row: number, outcome, .. }, due: Instant| {
            ended += 1;
            match outcome {
                Ok(receipt) => Line::Saved(number, receipt.position.0, due.elapsed().as_millis() as u64).print(),
                Err(error) => failures.push(error),
            }
        };
        crowd.contribute(&loader, drivers, self.hourly, self.hourly.map_or(self.at_once, |_| usize::MAX), report).await;
        Line::Ended { drivers: ended, at: now() }.print();
        ensure!(failures.is_empty(), "{} contributions failed, the first because {}", failures.len(), failures[0]);
        Ok(())
    }
}

/// Renames each driver until its pseudonym falls in the `wanted` partition. Its trips stay as they are.
fn confine(
    drivers: impl Iterator<Item = Driver> + Send,
    wanted: Option<u32>,
    current: Arc<Snapshot>,
    pseudonym: impl Fn(&str) -> PublicKey + Send,
) -> anyhow::Result<impl Iterator<Item = Driver> + Send> {
    wanted.map(|id| current.state.partition(PartitionId(id))).transpose()?;
    Ok(drivers.map(move |Driver { id, trips }| {
        let falls_in =
            |name: &str, wanted| current.state.partition_of(&pseudonym(name)).is_ok_and(|it| it.id.0 == wanted);
        let mut names = (0u64..).map(|attempt| format!("{id}-{attempt}"));
        let id = names.find(|name| wanted.is_none_or(|wanted| falls_in(name, wanted))).expect("there is no last name");
        Driver { id, trips }
    }))
}
