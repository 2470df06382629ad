//! `ledgerline-lab bench storm`: one node in eight vanishes, disk and all, while drivers contribute and a researcher asks.
//!
//! It fails if an answer is wrong, a contribution is refused, a node panics, or some partition does not get back to n holders. The waits are
//! reported against those of the calm before, and fail nothing.

mod findings;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::join_all;
use ledgerline_cli::{Loaded, Loader};
use ledgerline_client::Client;
use ledgerline_committee::{PublicKey, USUAL_RATE};
use ledgerline_ledger::{Custody, Partition, PartitionId, Snapshot};
use ledgerline_query::{Format, Schema};
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::{cities, default_platforms, synthesize};
use serde_json::Value;
use tokio::runtime::Runtime;

pub use self::findings::Findings;
use super::crowd::Crowd;
use super::home::committee::{Committee, sent_in_a_transfer};
use super::home::hosts::{self, Hosts};
use super::home::links::Link;
use super::network::{Loss, Network, Usage};
use super::pool::Pool;
use super::questions::{Asked, Kind};

/// The kinds of job, which take turns.
const KINDS: [Kind; 2] = [Kind::Median, Kind::Regression];

/// How to run the benchmark.
#[derive(clap::Args, Clone, serde::Serialize)]
pub struct Options {
    /// How many nodes
    #[arg(long, default_value_t = 200)]
    nodes: usize,
    /// The committee size
    #[arg(long, default_value_t = 13)]
    committee: usize,
    /// How many trips to load first
    #[arg(long, default_value_t = 400_000)]
    rows: u64,
    /// How many cities
    #[arg(long, default_value_t = 512)]
    cities: usize,
    /// How many drivers contribute in an hour, at random moments
    #[arg(long, default_value_t = 50_000)]
    contributions: u64,
    /// The seconds of calm before the storm
    #[arg(long, default_value_t = 90)]
    calm: u64,
    /// The seconds between one job's answer and the next job
    #[arg(long, default_value_t = 2)]
    pause: u64,
    /// One node in this many vanishes
    #[arg(long, default_value_t = 8)]
    one_in: usize,
    /// Have t+1 of those be members of the first committee, so that it loses its quorum
    // Off by default, so that chance decides. Use it to time the redraw and the rescue. See journal/storms.md.
    #[arg(long)]
    lose_quorum: bool,
    /// Put each node behind a link of 50 Mbit/s with a round trip of 60 ms, once the trips are loaded
    // Off by default, since it needs root. Use it for any figure that is compared with a target. See journal/storms.md.
    #[arg(long)]
    home_links: bool,
    /// How they vanish
    #[arg(long, value_enum, default_value = "killed")]
    lose: Loss,
    /// The seconds within which every partition must be whole again
    #[arg(long, default_value_t = 900)]
    patience: u64,
    /// Decides the trips, and which indices vanish [default: a new one]
    #[arg(long)]
    seed: Option<u32>,
}

/// A contribution that was acknowledged.
struct Acknowledged {
    driver: PublicKey,
    position: u64,
    /// Which of the synthetic drivers it was.
    number: u64,
    due: Instant,
    took: Duration,
}

struct Answered {
    asked: Asked,
    done: Value,
    began: Instant,
    took: Duration,
}

/// What became of the partitions.
struct Storm {
    /// The state that it struck.
    before: Arc<Snapshot>,
    gone: BTreeSet<PublicKey>,
    struck: Instant,
    /// When the last partition had 2t+1 live holders, and n.
    quorate: Instant,
    whole: Instant,
    /// By partition.
    recoveries: Vec<Recovery>,
}

/// The seconds from the storm until a partition had a successor if it needed one, 2t+1 live holders, and n.
#[derive(Clone, Copy, serde::Serialize)]
struct Recovery {
    drawn: f64,
    quorate: f64,
    whole: f64,
    /// How long the bytes of one transfer would keep its members' home links full.
    link: f64,
}

impl Options {
    /// Starts a network, loads it, lets the storm strike, checks every answer, and deletes the network.
    pub fn measure(&self) -> anyhow::Result<Findings> {
        if self.home_links {
            hosts::isolate()?;
        }
        let seed = self.seed.unwrap_or_else(|| u32::from_le_bytes(Prg::new(&Seed::fresh()).bytes()));
        let (schema, runtime) = (Schema::new(cities(self.cities), default_platforms())?, Runtime::new()?);
        eprintln!("Starting {} nodes, and loading {} trips...", self.nodes, self.rows);
        let hosts = self.home_links.then(|| Hosts::new(self.nodes)).transpose()?;
        let (network, mut pool) = (self.network(hosts.as_ref(), &schema)?, Pool::default());
        pool.contribute(&network, synthesize(&schema, self.rows, u64::from(seed) << 32).collect())?;
        hosts.iter().for_each(|hosts| hosts.set_links(Link::HOME, Link::HOME));
        let loader = network.loader(&runtime)?;

        let drivers = || synthesize(&schema, u64::MAX, (u64::from(seed) << 32) + 1);
        let (crowd, over) = (Arc::<Crowd>::default(), AtomicBool::new(false));
        let (weather, receipts, jobs) = std::thread::scope(|scope| {
            let receipts = scope.spawn(|| runtime.block_on(self.contribute(&loader, &crowd, drivers())));
            let jobs = scope.spawn(|| self.ask(&network, &schema, &over));
            let weather = self.weather(&network, loader.client(), &runtime, seed);
            // Neither drivers nor a researcher ever give up on a network that has not recovered.
            if let Err(error) = &weather {
                eprintln!("error: {error:#}");
                std::process::exit(1);
            }
            crowd.close();
            let receipts = receipts.join().expect("contributing does not panic");
            over.store(true, Relaxed);
            (weather, receipts, jobs.join().expect("asking does not panic"))
        });
        let ((storm, used), mut receipts, jobs) = (weather?, receipts?, jobs?);
        receipts.sort_by_key(|receipt| receipt.number);
        receipts.iter().zip(drivers()).for_each(|(receipt, driver)| pool.add(receipt.position, driver));
        jobs.iter().try_for_each(|job| job.asked.check_against(&pool, &job.done))?;
        let (last, options) = (jobs.last().context("no job ran")?, Self { seed: Some(seed), ..self.clone() });
        ensure!(
            receipts.iter().all(|it| Some(it.position) <= last.done["version"].as_u64()),
            "a receipt is in no version"
        );
        ensure!(loader.client().replica().current().state.verdicts().is_empty(), "an honest node was named");
        for folder in network.folders()? {
            let log = std::fs::read_to_string(folder.data().join("node.log"))?;
            let panic = log.lines().find(|line| line.contains("panicked"));
            ensure!(panic.is_none(), "a node has logged: {}", panic.unwrap_or_default());
        }
        Findings::of(options, &storm, used, &receipts, &jobs)
    }

    fn network(&self, hosts: Option<&Hosts>, schema: &Schema) -> anyhow::Result<Network> {
        let Some(hosts) = hosts else { return Network::up(None, self.nodes, self.committee, schema) };
        // These nodes end with this process, and its temporary folder is deleted only then.
        let empty = Network::kept(None, &std::env::temp_dir())?;
        let network = Committee::up(hosts, self.committee, empty, schema, (Duration::from_hours(4), &[]))?.network;
        network.find_hosted_nodes()?;
        Ok(network)
    }

    async fn contribute(
        &self,
        loader: &Loader,
        crowd: &Arc<Crowd>,
        drivers: impl Iterator<Item = ledgerline_trips::Driver> + Send + 'static,
    ) -> anyhow::Result<Vec<Acknowledged>> {
        let (mut receipts, pseudonym) = (Vec::new(), loader.pseudonyms());
        let report = |Loaded { driver_id, first_row: number, outcome, .. }, due: Instant| {
            let (took, driver) = (due.elapsed(), pseudonym(&driver_id));
            receipts.push(outcome.map(|it| Acknowledged { driver, position: it.position.0, number, due, took }));
        };
        crowd.contribute(loader, drivers, Some(self.contributions as f64), usize::MAX, report).await;
        Ok(receipts.into_iter().collect::<Result<_, _>>()?)
    }

    /// Asks until it is `over`, and then once more, so that the last answer rests on every receipt.
    fn ask(&self, network: &Network, schema: &Schema, over: &AtomicBool) -> anyhow::Result<Vec<Answered>> {
        let (mut coins, mut jobs) = (Prg::new(&Seed::fresh()), Vec::new());
        for kind in KINDS.into_iter().cycle() {
            let (is_last, asked, began) = (over.load(Relaxed), kind.ask(schema, &mut coins), Instant::now());
            let done = network.run(&asked.arguments)?.pop().filter(|line| line["event"] == "done");
            jobs.push(Answered { asked, done: done.context("a job was not answered")?, began, took: began.elapsed() });
            if is_last {
                break;
            }
            std::thread::sleep(Duration::from_secs(self.pause));
        }
        Ok(jobs)
    }

    /// Lets the calm pass, strikes, and waits until every partition is whole. Also returns what the nodes used meanwhile.
    fn weather(
        &self,
        network: &Network,
        client: &Client,
        runtime: &Runtime,
        seed: u32,
    ) -> anyhow::Result<(Storm, Used)> {
        eprintln!("Calm for {} s...", self.calm);
        let calm = network.watch(|| std::thread::sleep(Duration::from_secs(self.calm)))?.1;
        let (mut indices, mut coins) = (Vec::from_iter(0..self.nodes), Prg::new(&Seed([0; 32]).derive(&seed)));
        indices.sort_by_cached_key(|_| coins.bytes::<8>());
        let (before, memory) = (client.replica().current(), network.most_memory()?);
        if self.lose_quorum {
            let (first, folders) = (&before.state.partition(PartitionId(0))?.committee, network.folders()?);
            let is_member = |&index: &usize| folders[index].id().is_ok_and(|id| first.seat_of(&id).is_some());
            let (members, others): (Vec<_>, Vec<_>) = indices.into_iter().partition(is_member);
            indices = [&members[..=first.t()], &others].concat();
        }
        let struck = Instant::now();
        let gone = network.destroy(&indices[..self.nodes / self.one_in], self.lose)?;
        eprintln!("{} nodes have vanished.", gone.len());

        let live =
            |it: &Partition| it.holders().iter().filter(|&at| !gone.contains(&it.committee.members[at].id)).count();
        let format = Format::new(&client.network().charter().schema);
        // A member that has just missed a new batch does not undo what a partition has reached.
        let recover = async |then: &Partition| {
            let until = async |has: &dyn Fn(&Partition) -> bool| {
                let reached = |current: &Arc<Snapshot>| current.state.partition(then.id).is_ok_and(has).then_some(());
                client.replica().until(reached).await;
                struck.elapsed().as_secs_f64()
            };
            let spare = Partition::spare_seats(then.committee.n());
            let vacancies = |it: &Custody| it.committee.members.iter().filter(|it| gone.contains(&it.id)).count();
            let is_drawn = |it: &Partition| it.custodies().any(|it| vacancies(it) <= spare);
            let is_quorate = |it: &Partition| live(it) >= it.committee.quorum();
            let is_whole = |it: &Partition| live(it) + spare.min(vacancies(it)) == it.committee.n();
            let (drawn, quorate, whole) = tokio::join!(until(&is_drawn), until(&is_quorate), until(&is_whole));
            Recovery { drawn, quorate, whole, link: seconds_on_the_link(then, &format) }
        };
        let recovery = async {
            tokio::time::timeout(Duration::from_secs(self.patience), join_all(before.state.partitions().map(&recover)))
                .await
        };
        let (recovered, storm) = network.watch(|| runtime.block_on(recovery))?;
        let recoveries = recovered.context("some partition is still short of holders")?;
        let last =
            |of: fn(&Recovery) -> f64| struck + Duration::from_secs_f64(recoveries.iter().map(of).fold(0.0, f64::max));
        let (quorate, whole) = (last(|it| it.quorate), last(|it| it.whole));
        let used = Used { calm, storm, memory: [memory, network.most_memory()?] };
        Ok((Storm { before: before.clone(), gone: gone.clone(), struck, quorate, whole, recoveries }, used))
    }
}

/// It counts the parcels of the rows and of one header an upload, and nothing else.
fn seconds_on_the_link(partition: &Partition, format: &Format) -> f64 {
    let [row, header] = [format.trips().stored_width(), format.headers().stored_width()].map(|width| width as u64 + 1);
    let stored = 8 * (partition.extent.rows * row + partition.extent.uploads * header);
    stored as f64 * sent_in_a_transfer(partition.committee.n()) / USUAL_RATE as f64
}

/// What the nodes used.
#[derive(serde::Serialize)]
struct Used {
    calm: Usage,
    storm: Usage,
    /// The most bytes that any node had held at once, before the storm and after.
    memory: [u64; 2],
}
