//! `ledgerline-lab bench life`: real nodes through a long life with an archive, to see whether anything grows with its age.
//!
//! In each *step* drivers fill about one object of each partition, one withdraws, one sends its trips again, a member of each
//! committee leaves for a new node, and questions are asked. Now and then one node in eight vanishes.

mod findings;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ledgerline_cli::Loader;
use ledgerline_ledger::{Partition, Snapshot, partition_count};
use ledgerline_query::Schema;
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::{cities, default_platforms, synthesize};
use serde::Serialize;
use tokio::runtime::Runtime;

pub use self::findings::Findings;
use self::findings::Step;
use super::answer;
use super::network::{Loss, Network, Usage};
use super::pool::Pool;
use super::questions::Kind;

/// How long the network may go without retiring a row, or take to mend itself.
const PATIENCE: Duration = Duration::from_mins(15);
/// A node that computes for less than this part of a second is idle.
const IDLE: f64 = 0.05;
const SECOND: Duration = Duration::from_secs(1);

/// How to run the benchmark.
#[derive(clap::Args, Clone, Serialize)]
pub struct Options {
    /// How many nodes there are at any time
    #[arg(long, default_value_t = 30)]
    nodes: usize,
    /// The committee size
    #[arg(long, default_value_t = 7)]
    committee: usize,
    /// How many cities
    #[arg(long, default_value_t = 16)]
    cities: usize,
    /// An object's rows. A partition's window has four times as many
    #[arg(long, default_value_t = 4096)]
    object_rows: u64,
    /// Go on until each partition has so many objects
    #[arg(long, default_value_t = 100)]
    objects: u64,
    /// How many steps there are from one storm to the next
    #[arg(long, default_value_t = 10)]
    storm_every: usize,
    /// An epoch's seconds. Fragments are repaired the sooner for a short one
    #[arg(long, default_value_t = 600)]
    epoch: u64,
    /// The jobs that are asked once, at the end, and read all history
    #[arg(long, value_enum, value_delimiter = ',', default_value = "driver-median,windowed-median")]
    last: Vec<Kind>,
    /// Decides the trips, and who leaves [default: a new one]
    #[arg(long)]
    seed: Option<u32>,
}

impl Options {
    /// Founds a network, takes it through its life, and deletes it. Any wrong answer is an error.
    pub fn measure(&self) -> anyhow::Result<Findings> {
        let (schema, runtime) = (Schema::new(cities(self.cities), default_platforms())?, Runtime::new()?);
        let seed = self.seed.unwrap_or_else(|| u32::from_le_bytes(Prg::new(&Seed::fresh()).bytes()));
        eprintln!("Starting {} nodes, with seed {seed}...", self.nodes);
        let (windows, bound) = (4 * self.rows_a_step(), 32 * self.object_rows);
        let terms = format!(
            "--indexed-rows {windows} --partition-rows {bound} --archive-after 1s --epoch {}s --grace 4s",
            self.epoch
        );
        let network = Network::up_with(None, &terms, [self.nodes, self.committee], &schema)?;
        let mut life = Life {
            options: self,
            runtime: &runtime,
            loader: network.loader(&runtime)?,
            network,
            schema,
            pool: Pool::default(),
            leavers: Vec::new(),
            seed: u64::from(seed) << 32,
            coins: Prg::new(&Seed([0; 32]).derive(&seed)),
        };
        (0..4).try_for_each(|_| life.contribute(self.rows_a_step(), usize::MAX).map(drop))?;
        let (mut steps, mut headway) = (Vec::<Step>::new(), Instant::now());
        while steps.last().is_none_or(|step| step.objects < self.objects) {
            if (steps.len() + 1).is_multiple_of(self.storm_every) {
                life.storm()?;
            }
            let step = life.step()?;
            eprintln!("{}", serde_json::json!(step));
            if steps.last().is_none_or(|last| step.archived_rows > last.archived_rows) {
                headway = Instant::now();
            }
            ensure!(headway.elapsed() < PATIENCE, "no rows are being retired");
            steps.push(step);
        }
        let last = self.last.iter().map(|&kind| Ok((kind, life.ask(kind)?.seconds))).collect::<anyhow::Result<_>>()?;
        Ok(Findings { options: Self { seed: Some(seed), ..self.clone() }, steps, last })
    }

    /// With their padding, these trips fill an object of each partition.
    fn rows_a_step(&self) -> u64 {
        self.object_rows * partition_count(self.nodes, self.committee) as u64
    }
}

struct Life<'a> {
    options: &'a Options,
    runtime: &'a Runtime,
    /// It is there for its copy of the log.
    loader: Loader,
    network: Network,
    schema: Schema,
    pool: Pool,
    /// The nodes that have handed everything over, and still run since the council needs them.
    leavers: Vec<usize>,
    /// Of the last drivers.
    seed: u64,
    coins: Prg,
}

impl Life<'_> {
    fn step(&mut self) -> anyhow::Result<Step> {
        let began = Instant::now();
        self.contribute(self.options.rows_a_step(), usize::MAX)?;
        let leaving = self.some_driver();
        self.pool.absorb(Pool::withdraw(&self.network, &leaving)?);
        let returning = self.some_driver();
        self.pool.resend(&self.network, &returning)?;

        self.until_idle()?;
        self.network.forget_peaks()?;
        let ((handoff_bytes, fragment_bytes), memory_bytes) = (self.replace_members()?, self.network.most_memory()?);
        self.switch_off_leavers()?;
        self.until_idle()?;
        let current = self.current();
        let objects = |it: &Partition| it.archive().table().map_or(0, |table| table.directory.catalogue.count());
        Ok(Step {
            objects: current.state.partitions().map(objects).min().unwrap_or(0),
            archived_rows: current.state.partitions().map(Partition::archived_rows).sum(),
            indexed_rows: current.state.partitions().map(|it| it.indexed().rows).sum(),
            handoff_bytes,
            fragment_bytes,
            seat_bytes: self.network.folders()?.iter().map(|it| bytes_in(&it.data().join("seats"))).max().unwrap_or(0),
            state_bytes: borsh::object_length(&current.state)? as u64,
            memory_bytes,
            receipt: self.contribute(12, 1)?,
            median: self.ask(Kind::Median)?,
            regression: self.ask(Kind::Regression)?,
            seconds: began.elapsed().as_secs_f64(),
        })
    }

    /// Loads so many trips, of so many new drivers at most.
    fn contribute(&mut self, rows: u64, drivers: usize) -> anyhow::Result<Usage> {
        self.seed += 1;
        let drivers = synthesize(&self.schema, rows, self.seed).take(drivers).collect();
        self.pool.contribute(&self.network, drivers)
    }

    /// Any of those who have not withdrawn, so in the end nearly always one whose trips are archived.
    fn some_driver(&mut self) -> String {
        let remaining = Vec::from_iter(self.pool.remaining());
        remaining[self.coins.below(remaining.len() as u64) as usize].into()
    }

    fn ask(&mut self, kind: Kind) -> anyhow::Result<Usage> {
        let mut asked = kind.ask(&self.schema, &mut self.coins);
        asked.arguments.push("--timeout=24h".into());
        let (done, usage) = answer(&self.network, &asked.arguments)?;
        asked.check_against(&self.pool, &done).and(Ok(usage))
    }

    /// Has a member of each committee leave for good. Returns the bytes of one partition's handoff, and apart from those of the
    /// fragments that its leaver hands on.
    fn replace_members(&mut self) -> anyhow::Result<(u64, u64)> {
        let (current, ids) = (self.current(), self.network.ids()?);
        let mut leaver = |partition: &Partition| {
            let member = &partition.committee.members[self.coins.below(partition.committee.n() as u64) as usize];
            ids.iter().position(|&id| id == member.id).context("a member is no node of this network")
        };
        let leavers =
            Vec::from_iter(current.state.partitions().map(&mut leaver).collect::<anyhow::Result<BTreeSet<_>>>()?);
        self.network.local("add", [leavers.len()])?;
        let folders = self.network.folders()?;
        let fragments: u64 = leavers.iter().map(|&index| bytes_in(&folders[index].data().join("fragments"))).sum();
        let options = ["--shares-only".into(), format!("--timeout={}s", PATIENCE.as_secs())];
        let (left, usage) =
            self.network.watch(|| self.network.local("leave", leavers.iter().map(usize::to_string).chain(options)))?;
        self.leavers.extend(leavers);
        let partitions = current.state.partitions().len() as u64;
        left.map(|()| (usage.bytes.saturating_sub(fragments) / partitions, fragments / partitions))
    }

    /// The council may take minutes to let one go.
    fn switch_off_leavers(&mut self) -> anyhow::Result<()> {
        let (current, ids, living) = (self.current(), self.network.ids()?, self.network.living()?);
        let is_free =
            |&mut index: &mut usize| !current.state.council().needs(self.loader.client().network(), &ids[index]);
        let free = self.leavers.extract_if(.., is_free).filter(|index| living.contains(index));
        self.network.destroy(&Vec::from_iter(free), Loss::Killed).map(drop)
    }

    /// One node in eight vanishes with its disk, and as many join.
    fn storm(&mut self) -> anyhow::Result<()> {
        let mut living = self.network.living()?;
        living.retain(|index| !self.leavers.contains(index));
        let draw = |_| living.swap_remove(self.coins.below(living.len() as u64) as usize);
        let victims = Vec::from_iter((0..self.options.nodes / 8).map(draw));
        let gone = self.network.destroy(&victims, Loss::Killed)?;
        self.network.local("add", [victims.len()])?;
        self.until("the committees are whole after a storm", |life| {
            let is_whole = |it: &Partition| {
                it.custodies().count() == 1 && it.committee.members.iter().all(|member| !gone.contains(&member.id))
            };
            Ok(life.current().state.partitions().all(is_whole))
        })
    }

    fn until_idle(&self) -> anyhow::Result<()> {
        self.until("the nodes are idle", |life| {
            let ((), usage) = life.network.watch(|| sleep(SECOND))?;
            Ok(usage.cpu_seconds < IDLE * life.options.nodes as f64)
        })
    }

    fn until(&self, what: &str, holds: impl Fn(&Self) -> anyhow::Result<bool>) -> anyhow::Result<()> {
        let began = Instant::now();
        while !holds(self)? {
            ensure!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
            sleep(SECOND);
        }
        Ok(())
    }

    fn current(&self) -> Arc<Snapshot> {
        self.runtime.block_on(self.loader.client().catch_up())
    }
}

/// Of the files in a folder and below it. They may come and go meanwhile.
fn bytes_in(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| {
        entry.metadata().map_or(0, |it| if it.is_dir() { bytes_in(&entry.path()) } else { it.len() })
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}
