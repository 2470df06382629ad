//! `ledgerline-lab bench fragments`: the CPU that one core spends on an object of the archive.

use std::fmt;
use std::num::NonZero;

use anyhow::ensure;
use futures::executor::block_on;
use ledgerline_archive::cipher::{Ciphertext, Nonce};
use ledgerline_archive::fake::InMemory;
use ledgerline_archive::repair::{Repair, due_at};
use ledgerline_archive::{Archive, Encrypted, Listing, Object, SLOTS, Scope, Slot, SlotSet, Slots, sample_hash};
use ledgerline_committee::PublicKey;
use ledgerline_ledger::{Candidate, PartitionId, Position, Upload};
use ledgerline_sharing::{Digest, Prg, Seed};
use serde::Serialize;

use super::cipher::{ROW, UPLOAD_ROWS};
use super::work::timed;

const NODES: usize = 800;
const STEPS: [&str; 6] = [
    "dealing all slots",
    "building an object",
    "reading it",
    "reading one driver",
    "repairing it when due",
    "counting 1,000 objects",
];

/// How to run the benchmark.
#[derive(clap::Args)]
pub struct Options {
    /// The uploads in the object. They have 13.5 rows on average
    #[arg(long, default_value = "19418", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    uploads: u32,
    /// How many times to run each step
    #[arg(long, default_value = "5")]
    runs: NonZero<usize>,
}

/// The outcome. The 800 owners are in memory, and their work counts too.
#[derive(Serialize)]
pub struct Findings {
    object_bytes: usize,
    fragment_bytes: usize,
    steps: Vec<Step>,
}

#[derive(Serialize)]
struct Step {
    description: &'static str,
    /// In order of size.
    cpu_ms: Vec<f64>,
    /// Of requests and replies.
    bytes: usize,
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "An object of {} bytes, in fragments of {}.", self.object_bytes, self.fragment_bytes)?;
        self.steps.iter().try_for_each(|Step { description, cpu_ms, bytes }| {
            let [best, median, worst] = [0, cpu_ms.len() / 2, cpu_ms.len() - 1].map(|run| cpu_ms[run]);
            write!(f, "\n{description:24}{bytes:>10} bytes{median:>8.1} ms ({best:.1} to {worst:.1})")
        })
    }
}

impl Options {
    /// Measures, and checks all that is read.
    pub fn measure(&self) -> anyhow::Result<Findings> {
        let steps = STEPS.map(|description| Step { description, cpu_ms: Vec::new(), bytes: 0 }).into();
        let mut findings = Findings { object_bytes: 0, fragment_bytes: 0, steps };
        (0..self.runs.get()).try_for_each(|_| self.run(&mut findings))?;
        findings.steps.iter_mut().for_each(|step| step.cpu_ms.sort_by(f64::total_cmp));
        Ok(findings)
    }

    fn run(&self, findings: &mut Findings) -> anyhow::Result<()> {
        let (mut coins, owners) = (Prg::new(&Seed::fresh()), InMemory::default());
        let mut meter = Meter { owners: &owners, steps: findings.steps.iter_mut() };
        let candidate =
            |node| Candidate { id: PublicKey(coins.bytes()), group: PublicKey([node as u8 % 40; 32]), room: SLOTS };
        let (roster, mut slots) = (Vec::from_iter((0..NODES).map(candidate)), Slots::default());
        meter.time(|| slots.deal(&roster, Slots::cap(22, 40), &Digest::default(), true));

        let mut listings = Vec::from_iter((0..self.uploads as usize).map(|number| listing(number, &mut coins)));
        let (scope, copy) = (Scope { partition: PartitionId(0), batches: 0..1 }, listings.clone());
        let object = meter.time(|| Object::new(scope, copy))?;
        let (archive, header) = (Archive { transport: &owners, slots, seed: coins.seed() }, object.header());
        let missing = SlotSet::from_iter(Slot::all().filter(|slot| slot.index() * 67 % SLOTS >= due_at(NODES)));
        block_on(archive.put(&object, &SlotSet::from_iter(Slot::all()).without(&missing)));

        let driver = sample_hash(&listings[0].upload.driver);
        let all = meter.time(|| block_on(archive.read(header, 0..=u64::MAX)))?;
        ensure!(meter.time(|| block_on(archive.read(header, driver..=driver)))? == listings[..1], "a run is wrong");
        listings.sort_by_cached_key(|listing| sample_hash(&listing.upload.driver));
        ensure!(all == listings, "the object is wrong");
        ensure!(
            meter.time(|| block_on(archive.repair(&Repair {
                name: header.name(),
                missing,
                held: due_at(NODES),
                is_late: false
            })))?
                == missing
        );
        let census = meter.time(|| block_on(archive.held(&[header.name(); 1000])));
        ensure!(census.held[&header.name()].count() == SLOTS, "the repair left fragments out");

        findings.object_bytes = object.bytes().len();
        findings.fragment_bytes = Slot::all().next().map_or(0, |slot| object.fragment(slot).encode().len());
        Ok(())
    }
}

struct Meter<'a> {
    owners: &'a InMemory,
    steps: std::slice::IterMut<'a, Step>,
}

impl Meter<'_> {
    fn time<T>(&mut self, work: impl FnOnce() -> T) -> T {
        self.owners.network().bytes = 0;
        let ((made, cpu), step) = (timed(work), self.steps.next().expect("each step has a description"));
        step.cpu_ms.push(1e3 * cpu.as_secs_f64());
        step.bytes = self.owners.network().bytes;
        made
    }
}

fn listing(number: usize, coins: &mut Prg) -> Listing {
    let (rows, nonce) = (UPLOAD_ROWS[number % UPLOAD_ROWS.len()], Nonce::random(coins));
    let ciphertext = Ciphertext { nonce, key_check: coins.element(), elements: coins.elements(ROW * rows) };
    let (driver, digest) = (PublicKey(coins.bytes()), Digest(coins.bytes()));
    Listing {
        upload: Upload { driver, sequence: 0, digest, runs: vec![rows as u32] },
        batch: 0,
        record: 0,
        position: Position(0),
        tags_nonce: coins.bytes(),
        tags: (0..rows).flat_map(|_| coins.bytes::<16>()).collect(),
        rows: Some(Encrypted { key: number as u64, ciphertext }),
    }
}
