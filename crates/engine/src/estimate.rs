//! What a job will take on a given network. The counts follow from the plan. The prices of time are rough, and are for one
//! core of a server. `journal/estimates.md` has how near they come.

use std::collections::BTreeSet;
use std::ops::Add;

use ledgerline_committee::WORTH_KINGS;
use ledgerline_committee::budget::WINDOW;
use ledgerline_committee::gadget::DIGITS;
use ledgerline_query::ColumnSet;

use crate::circuit::Circuit;
use crate::cost::{Load, Loads};
use crate::pack::{spelling, unpacking};
use crate::tally::Tally;
use crate::{CHUNKS_OF_A_JOB, Figures, Job, PackLimit, Round};

/// Seconds of a member's CPU, in a committee of 22: for an element that is worked on, for a product, for what a mask takes
/// besides its products, and for the signatures of a step.
const AN_ELEMENT: f64 = 8e-9;
const A_PRODUCT: f64 = 0.3e-6;
const A_MASK: f64 = 15e-6;
const A_STEP: f64 = 2.5e-3;
/// The seconds and the hops that the log takes to admit a job or record a round, and the hops of asking and being answered.
const LOG_DELAY: f64 = 0.25;
const LOG_HOPS: f64 = 4.0;
const CLIENT_HOPS: f64 = 12.0;
/// The steps of a roll call and its last proof, of an opening with its proofs, and of making masks.
const ATTEMPT_STEPS: usize = 8;
const OPENING_STEPS: usize = 10;
const MASKING_STEPS: f64 = 20.0;
/// The products of a comparison at the home, with its mask's; and the steps of a round of them.
const COMPARISON: usize = 3 * DIGITS + 40;
const SEARCH_STEPS: usize = 30;
/// A chunk of packed rows takes as much memory as any may.
const UNPACKED_AT_ONCE: f64 = 4.0;

/// The products that decrypt an archived row, and those for each upload's keys and key check; and the steps of a piece of so many rows.
const DECRYPTING: [f64; 2] = [236.0, 850.0];
const PIECE: (f64, f64) = (400.0, 12_288.0);
/// How many pieces are under way at once, and what part of an ordinary attempt's bytes their crews send.
const RESTORED_AT_ONCE: f64 = 6.0;
const AMONG_A_CREW: f64 = 0.7;

/// What lies between the members.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    /// What a member can send.
    pub bytes_a_second: f64,
    /// The seconds that a short message takes.
    pub hop: f64,
}

impl Link {
    /// 50 Mbit/s, less headers and gaps, and a round trip of 60 ms, with some queueing.
    pub const HOME: Self = Self { bytes_a_second: 0.8 * 50e6 / 8.0, hop: 0.035 };
    /// None: all members are on one machine.
    pub const LOOPBACK: Self = Self { bytes_a_second: f64::INFINITY, hop: 0.001 };
}

/// The size of a version, and of the network that holds it.
#[derive(Clone, Copy, Debug)]
pub struct Pool {
    /// How many logbooks. Each is taken for a driver's only one.
    pub logbooks: u64,
    /// How many partitions have rows.
    pub partitions: usize,
    /// The seats of a committee.
    pub committee: usize,
    /// The cores that all its members have between them.
    pub cores: usize,
    /// Each member's link.
    pub link: Link,
    /// The masks that each partition has in stock for its chunks.
    pub stock: u64,
    /// The share of the rows that have the job's [derived columns](Job::derived_sets).
    pub derived: f64,
    /// The share that a summary counts.
    pub summarised: f64,
    /// The share that has the job's [running figures](Job::reads_figures).
    pub figured: f64,
}

/// What a job takes in all, if every cell is published and nothing fails.
#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    /// Products that need traffic.
    pub products: f64,
    /// Masks, from the stock or not.
    pub masks: f64,
    /// Bytes between nodes, with those of making the stock.
    pub bytes: f64,
    /// The wait, if no other job is running.
    pub seconds: f64,
}

impl Add for Estimate {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let sum = |of: fn(Self) -> f64| of(self) + of(other);
        Self {
            products: sum(|it| it.products),
            masks: sum(|it| it.masks),
            bytes: sum(|it| it.bytes),
            seconds: sum(|it| it.seconds),
        }
    }
}

/// Some committees' part in a round.
#[derive(Clone, Copy, Default)]
struct Effort {
    elements: f64,
    products: f64,
    masks: f64,
    /// In all, and one after another.
    steps: f64,
    depth: f64,
    attempts: f64,
    committees: f64,
    /// How many attempts each runs side by side.
    at_once: f64,
}

impl Circuit {
    fn steps(&self) -> usize {
        let layers = BTreeSet::from_iter(self.gates.iter().map(|gate| gate.layer)).len();
        let openings = BTreeSet::from_iter(self.packs.iter().map(|pack| pack.layer)).len();
        2 * layers + openings * OPENING_STEPS
    }
}

impl Effort {
    /// Adds it to an estimate, given how many of its masks are made before anybody waits.
    fn add_to(self, estimate: &mut Estimate, pool: Pool, ready: f64) {
        let waited_for =
            Self { masks: self.masks - ready, products: self.products - 3.0 * DIGITS as f64 * ready, ..self };
        estimate.seconds += waited_for.seconds(pool);
        estimate.bytes += self.bytes(pool.committee);
        estimate.products += self.products;
        estimate.masks += self.masks;
    }

    fn bytes(&self, committee: usize) -> f64 {
        let (n, t) = (committee as f64, (committee / 3) as f64);
        let dealt = (2.0 * t + 1.0) * 2.0 * t;
        let random = dealt / (t + 1.0);
        let a_product = if self.products < WORTH_KINGS as f64 * self.attempts { dealt } else { 2.0 * t + random };
        // A digit takes a random sharing, and one of its products is stated to all.
        let elements = self.products * a_product + self.masks * 1.6 * DIGITS as f64 * random;
        8.0 * elements + self.steps * (2.0 * t + 1.0) * (n - 1.0) * (300.0 + 20.0 * n)
    }

    /// An attempt sends, computes and waits by turns. Several side by side keep the scarcest of those busy.
    fn seconds(&self, pool: Pool) -> f64 {
        let (members, size) = (pool.committee as f64 * self.committees, pool.committee as f64 / 22.0);
        let arithmetic = self.elements * AN_ELEMENT + self.products * A_PRODUCT + self.masks * A_MASK;
        let cpu = pool.committee as f64 * (arithmetic * size.powf(0.3) + self.steps * A_STEP * size);
        let parts = [
            self.bytes(pool.committee) / members / pool.link.bytes_a_second,
            cpu / (members * self.at_once).min(pool.cores as f64),
            self.depth * pool.link.hop,
        ];
        let longest = parts.into_iter().fold(0.0, f64::max);
        longest + (parts.iter().sum::<f64>() - longest) / self.at_once.sqrt()
    }
}

impl Job {
    /// The derived columns that would save it work.
    pub fn derived_sets(&self) -> BTreeSet<ColumnSet> {
        self.plausible_rounds().flat_map(|round| round.derived_sets().clone()).collect()
    }

    /// Estimates what it takes.
    pub fn estimate(&self, pool: Pool) -> Estimate {
        let parts = Vec::from_iter(self.parts().map(|part| {
            let without = part.estimate_over(pool, false);
            (without, if pool.derived > 0.0 { part.estimate_over(pool, true) } else { without })
        }));
        let mixed = |of: fn(Estimate) -> f64| {
            parts.iter().map(|&(without, with)| of(without) + pool.derived * (of(with) - of(without))).sum()
        };
        let mut estimate = Estimate {
            products: mixed(|it| it.products),
            masks: mixed(|it| it.masks),
            bytes: mixed(|it| it.bytes),
            seconds: mixed(|it| it.seconds),
        };
        for deriving in self.parts().filter_map(|part| part.deriving(pool)) {
            deriving.add_to(&mut estimate, pool, deriving.masks.min(pool.stock as f64 * deriving.committees));
        }
        estimate
    }

    /// Working out the derived columns of the rows that have none.
    fn deriving(&self, pool: Pool) -> Option<Effort> {
        let (first, rows) = (self.plausible_rounds().next()?, self.terms.rows as f64 * (1.0 - pool.derived));
        let (circuit, committees) =
            (first.derived_circuit(false).filter(|_| rows > 0.0)?, pool.partitions.max(1) as f64);
        let each = (rows / committees / circuit.most_rows() as f64).ceil();
        let at_once = each.min((WINDOW / circuit.memory(circuit.most_rows())) as f64);
        let steps = (ATTEMPT_STEPS + circuit.preparation.circuit.steps()) as f64 + MASKING_STEPS;
        Some(Effort {
            elements: 0.0,
            products: rows * circuit.load.products as f64,
            masks: rows * circuit.load.masks,
            steps: steps * each * committees,
            depth: steps * (each / at_once).ceil(),
            attempts: each * committees,
            committees,
            at_once,
        })
    }

    /// What it takes besides, if so many of the rows are in packs. Every round unpacks what it reads.
    pub fn estimate_unpacking(&self, pool: Pool, rows: u64) -> Estimate {
        let (format, all, mut estimate) = (self.format.pack(), self.terms.rows.max(1) as f64, Estimate::default());
        let (limit, partitions) = (PackLimit::new(format).chunks(), pool.partitions.max(1) as f64);
        for round in self.parts().filter(|_| rows > 0).flat_map(|part| Vec::from_iter(part.plausible_rounds())) {
            // A summary counts the oldest rows.
            let rows = rows as f64 - if rows > 0 && round.lookup().is_some() { pool.summarised * all } else { 0.0 };
            if rows < 1.0 {
                continue;
            }
            let runs = pool.logbooks as f64 * rows / all;
            let each = ((rows / limit.rows as f64).max(runs / limit.runs as f64) / partitions).ceil();
            let [columns, cities] = round.reads(true);
            let (Loads { row, run, .. }, steps) = unpacking(format, columns, cities);
            let (steps, at_once) = ((steps + round.steps(false)) as f64, each.min(UNPACKED_AT_ONCE));
            let effort = Effort {
                products: row.products as f64 * rows
                    + run.products as f64 * runs
                    + round.sums() as f64 * each * partitions,
                masks: row.masks * rows + run.masks * runs,
                steps: steps * each * partitions,
                depth: steps * (each / at_once).ceil(),
                attempts: each * partitions,
                committees: partitions,
                at_once,
                ..Effort::default()
            };
            effort.add_to(&mut estimate, pool, 0.0);
        }
        estimate
    }

    /// Whether it is likely to have a round that no summary serves.
    pub fn scans(&self) -> bool {
        self.plausible_rounds().any(|round| round.lookup().is_none())
    }

    /// What it takes besides, if so many of the rows that it reads are archived, and none of them has been kept from an earlier job.
    pub fn estimate_restoring(&self, pool: Pool, rows: u64) -> Estimate {
        let (format, rows, partitions) = (self.format.pack(), rows as f64, pool.partitions.max(1) as f64);
        let runs = pool.logbooks as f64 * rows / self.terms.rows.max(1) as f64;
        let in_all = |Loads { row, run, .. }: Loads, of: fn(Load) -> f64| of(row) * rows + of(run) * runs;
        let [columns, cities] = self.reads();
        let (unpacked, steps) = unpacking(format, columns.clone(), cities.clone());
        let spelt = Vec::from_iter(self.reads_of_rounds().into_iter().map(|reads| spelling(format, reads)));
        let products = |loads| in_all(loads, |load| load.products as f64);
        let to_split = products(unpacked) - products(spelling(format, [columns, cities]).0);
        let to_spell: f64 = spelt.iter().map(|it| products(it.0)).sum();
        let steps = PIECE.0 + (steps + spelt.iter().map(|it| it.1).sum::<usize>()) as f64;
        let (each, mut estimate) = ((rows / partitions / PIECE.1).ceil(), Estimate::default());
        let at_once = each.clamp(1.0, RESTORED_AT_ONCE);
        let effort = Effort {
            // Dealing the fields to the followers takes what the crew saves on making them.
            products: AMONG_A_CREW * (DECRYPTING[0] * rows + DECRYPTING[1] * runs + to_spell) + to_split,
            masks: in_all(unpacked, |load| load.masks),
            steps: AMONG_A_CREW * steps * each * partitions,
            depth: steps * (each / at_once).ceil(),
            attempts: each * partitions,
            committees: partitions,
            at_once,
            ..Effort::default()
        };
        (rows > 0.0).then(|| effort.add_to(&mut estimate, pool, 0.0));
        estimate
    }

    fn has_guess(&self) -> bool {
        self.query.as_ref().is_some_and(|query| query.guess.is_some())
    }

    fn estimate_over(&self, pool: Pool, has_derived: bool) -> Estimate {
        let limit = self.limit();
        let [most_rows, most_runs] = match limit.sparse_rows {
            [0, _] => [limit.rows, limit.short_runs.min(limit.drivers.map_or(usize::MAX, |_| limit.short_drivers))],
            [_, rows] => [rows.min(limit.rows), usize::MAX],
        };
        let partitions = pool.partitions.max(1) as f64;
        let logging = LOG_DELAY + LOG_HOPS * pool.link.hop;
        let mut estimate = Estimate { seconds: logging + CLIENT_HOPS * pool.link.hop, ..Estimate::default() };
        let mut stock = pool.stock as f64 * partitions;
        // A guess seldom misses.
        let rounds = if self.has_guess() { 1 } else { usize::MAX };
        for round in self.plausible_rounds().take(rounds) {
            let scanned = if pool.summarised > 0.0 && round.lookup().is_some() { 1.0 - pool.summarised } else { 1.0 };
            let figures = Some(&round).filter(|_| pool.figured > 0.0).and_then(Round::figures);
            let scanned = if figures.is_some() { 1.0 - pool.figured } else { scanned };
            let (rows, runs) = (scanned * self.terms.rows as f64, scanned * pool.logbooks as f64);
            let each = ((rows / most_rows as f64).max(runs / most_runs as f64) / partitions).ceil().max(1.0);
            let chunks = each * partitions;
            let (Loads { row, run, driver, .. }, sums) = (round.loads_over(has_derived), round.sums() as f64);
            let in_all = |row: usize, run: usize| row as f64 * rows + run as f64 * runs;
            let run = run + driver;
            let masks = row.masks * rows + run.masks * runs;
            let ready = masks.min(stock);
            let steps = round.steps(has_derived) as f64 + if masks - ready >= 1.0 { MASKING_STEPS } else { 0.0 };
            let memory = 8.0 * in_all(row.held, run.held) / chunks;
            let at_once = (WINDOW as f64 / memory).floor().clamp(1.0, each.min(CHUNKS_OF_A_JOB as f64));
            let transfers = partitions.log(8.0).ceil().clamp(1.0, 2.0);
            let partitions_part = Effort {
                elements: in_all(row.held * usize::from(row.masks == 0.0), run.held * usize::from(run.masks == 0.0)),
                products: in_all(row.products, run.products) + sums * (chunks + partitions),
                masks,
                steps: steps * chunks + ATTEMPT_STEPS as f64 * partitions,
                depth: steps * (each / at_once).ceil() + ATTEMPT_STEPS as f64 * transfers,
                attempts: chunks,
                committees: partitions,
                at_once,
            };
            partitions_part.add_to(&mut estimate, pool, ready);
            figures.iter().for_each(|it| it.effort(pool).add_to(&mut estimate, pool, 0.0));
            // The home makes its masks while the partitions sum.
            let at_home = round.at_home();
            at_home.add_to(&mut estimate, pool, at_home.masks);
            estimate.seconds += logging;
            stock -= ready;
        }
        estimate
    }
}

impl Figures {
    /// It goes on beside the chunks that divide, and so adds no steps to the wait.
    fn effort(&self, pool: Pool) -> Effort {
        let (Loads { row, run, .. }, rows) = (self.round.loads(), pool.figured * pool.logbooks as f64);
        let committees = pool.partitions.max(1) as f64;
        let attempts = (rows / committees / self.most_rows() as f64).ceil() * committees;
        Effort {
            elements: rows * (row.held + self.round.reads(true)[1].len()) as f64,
            products: rows * (row + run).products as f64 + attempts * self.round.sums() as f64,
            steps: attempts * self.round.steps(false) as f64,
            attempts,
            committees,
            at_once: (attempts / committees).max(1.0),
            ..Effort::default()
        }
    }
}

impl Round {
    fn loads_over(&self, has_derived: bool) -> Loads {
        self.pass_over(has_derived).loads_of_any(!self.resumes())
    }

    fn steps(&self, has_derived: bool) -> usize {
        let pass = self.pass_over(has_derived);
        let is_due = |circuit| !self.resumes() && !std::ptr::eq(circuit, &pass.derived().preparation.circuit);
        let circuits: usize = pass.circuits().filter(|&it| is_due(it)).map(Circuit::steps).sum();
        ATTEMPT_STEPS + circuits.max(pass.tallies.circuit.steps())
    }

    fn at_home(&self) -> Effort {
        let (masks, k) = (self.masks(), self.pass.tallies.powers.div_ceil(2));
        let tested: usize = self.pass.tallies.list.iter().map(Tally::cells_tested).sum();
        let steps = (ATTEMPT_STEPS + k * tested.min(1) + OPENING_STEPS + masks.min(1) * SEARCH_STEPS) as f64;
        let products = (tested * k * k * k / 6 + masks * COMPARISON) as f64;
        let alone = Effort { attempts: 1.0, committees: 1.0, at_once: 1.0, ..Effort::default() };
        Effort { products, masks: masks as f64, steps, depth: steps, ..alone }
    }
}
