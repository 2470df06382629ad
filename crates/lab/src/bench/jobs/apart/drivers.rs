//! New drivers, each contributing once through the real client.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex};
use std::time::{Duration, Instant};

use anyhow::ensure;
use ledgerline_cli::{Home, Loaded, Loader};
use ledgerline_client::lock;
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{PartitionId, Snapshot};
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::{Driver, Run, synthesize};
use tokio::signal::unix::{SignalKind, signal};

use super::record::{Line, now};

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
    #[arg(long)]
    hourly: Option<f64>,
    /// Flat out, how many drivers wait at once
    #[arg(long, default_value_t = 1000)]
    at_once: usize,
    /// Only drivers whose pseudonyms fall in this partition. A loader with few links sends far fewer packets
    #[arg(long)]
    partition: Option<u32>,
}

/// The drivers that wait for a receipt, and since when.
#[derive(Default)]
struct Queue {
    waiting: Mutex<HashMap<u64, Instant>>,
    served: Condvar,
    closed: AtomicBool,
}

impl Options {
    pub(super) async fn run(self) -> anyhow::Result<()> {
        let (home, seed) = (Home::open(&self.network)?, Prg::new(&Seed::fresh()).below(1 << 53));
        let (loader, queue) = (Loader::for_many(&home)?, Arc::<Queue>::default());
        let (mut terminated, closing) = (signal(SignalKind::terminate())?, queue.clone());
        let first = loader.client().ready().await;
        tokio::spawn(async move { closing.closed.store(terminated.recv().await.is_some(), Relaxed) });

        Line::Drivers { phase: self.phase.clone(), seed, rows: self.rows, at: now() }.print();
        let drivers = synthesize(&home.network().charter().schema, self.rows, seed);
        let drivers = confine(drivers, self.partition, first, loader.pseudonyms())?;
        let (mut ended, mut failures) = (0, Vec::new());
        let report = |Loaded { first_row: number, outcome, .. }| {
            let due = lock(&queue.waiting).remove(&number).expect("it was waiting");
            queue.served.notify_one();
            ended += 1;
            match outcome {
                Ok(receipt) => Line::Saved(number, receipt.position.0, due.elapsed().as_millis() as u64).print(),
                Err(error) => failures.push(error),
            }
        };
        loader.load(self.arrivals(drivers, queue.clone()), report).await;
        Line::Ended { drivers: ended, at: now() }.print();
        ensure!(failures.is_empty(), "{} contributions failed, the first because {}", failures.len(), failures[0]);
        Ok(())
    }

    /// Yields each driver when it is due, with its number in place of a row's.
    fn arrivals<D>(&self, drivers: D, queue: Arc<Queue>) -> impl Iterator<Item = Run> + Send + use<D>
    where
        D: Iterator<Item = Driver> + Send,
    {
        let (hourly, at_once) = (self.hourly, self.hourly.map_or(self.at_once, |_| usize::MAX));
        let (mut due, mut coins) = (Instant::now(), Prg::new(&Seed::fresh()));
        (0..).zip(drivers).map_while(move |(number, Driver { id, trips })| {
            drop(queue.served.wait_while(lock(&queue.waiting), |waiting| waiting.len() >= at_once));
            let uniform = (1 + coins.below(1 << 32)) as f64 / (1u64 << 32) as f64;
            due = hourly.map_or_else(Instant::now, |rate| due + Duration::from_secs_f64(-uniform.ln() * 3600.0 / rate));
            std::thread::sleep(due.saturating_duration_since(Instant::now()));
            (!queue.closed.load(Relaxed)).then(|| {
                lock(&queue.waiting).insert(number, due);
                Run { driver_id: id, first_row: number, rows: trips.len() as u64, trips: Ok(trips) }
            })
        })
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
