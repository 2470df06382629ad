//! What a job will take on a given network. The counts follow from the plan. The prices of time were measured on one
//! server, with committees of 13, and are only a first guess for any other.

use std::collections::BTreeSet;

use ledgerline_committee::WORTH_KINGS;
use ledgerline_committee::gadget::DIGITS;

use crate::circuit::Circuit;
use crate::cost::Loads;
use crate::tally::Tally;
use crate::{CHUNKS_OF_A_JOB, Job, Round};

/// Seconds of CPU, over a whole committee of 13: for an element that is worked on, for a product, for what a mask takes
/// besides its products, and for the signatures of a step.
const AN_ELEMENT: f64 = 0.1e-6;
const A_PRODUCT: f64 = 4e-6;
const A_MASK: f64 = 0.9e-3;
const A_STEP: f64 = 0.01;
/// The seconds that a step takes even with cores to spare, and that the log takes to admit a job or record a round.
const STEP_DELAY: f64 = 0.002;
const LOG_DELAY: f64 = 0.25;
/// The steps of a roll call and its last proof, of an opening with its proof, and of making masks.
const ATTEMPT_STEPS: usize = 16;
const OPENING_STEPS: usize = 14;
const MASKING_STEPS: usize = 24;
/// The products of a comparison at the home, with its mask's; and the steps of a round of them.
const COMPARISON: usize = 64 + 50;
const SEARCH_STEPS: usize = 60;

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
}

/// What a job takes in all, if every cell is published and nothing fails.
#[derive(Clone, Copy, Debug, Default)]
pub struct Estimate {
    /// Products that need traffic.
    pub products: f64,
    /// Masks. Only those of the home can come from its stock.
    pub masks: f64,
    /// Bytes between nodes, with those of making the stock.
    pub bytes: f64,
    /// The wait, if no other job is running.
    pub seconds: f64,
}

/// Some committees' part in a round.
#[derive(Default)]
struct Effort {
    elements: f64,
    products: f64,
    masks: f64,
    /// In all, and one after another.
    steps: f64,
    depth: f64,
}

impl Circuit {
    fn steps(&self) -> usize {
        let layers = BTreeSet::from_iter(self.gates.iter().map(|gate| gate.layer)).len();
        let openings = BTreeSet::from_iter(self.packs.iter().map(|pack| pack.layer)).len();
        layers * 3 / 2 + openings * OPENING_STEPS + openings.min(1) * MASKING_STEPS
    }
}

impl Effort {
    /// Adds it to an estimate, given how many cores it can use.
    fn add_to(self, estimate: &mut Estimate, committee: usize, attempts: f64, cores: f64) {
        let (n, t) = (committee as f64, (committee / 3) as f64);
        let dealt = (2.0 * t + 1.0) * 2.0 * t;
        let a_product = if self.products < WORTH_KINGS as f64 * attempts { dealt } else { 2.0 * t + dealt / (t + 1.0) };
        let elements = self.products * a_product + self.masks * 1.6 * DIGITS as f64 * dealt / (t + 1.0);
        estimate.bytes += 8.0 * elements + self.steps * (2.0 * t + 1.0) * (n - 1.0) * (300.0 + 20.0 * n);
        let each_member = self.elements * AN_ELEMENT + self.products * A_PRODUCT + self.masks * A_MASK;
        let cpu = each_member * (n / 13.0).powf(1.3) + self.steps * A_STEP * (n / 13.0).powi(2);
        estimate.seconds += (cpu / cores).max(self.depth * STEP_DELAY * (n / 13.0).sqrt());
        (estimate.products, estimate.masks) = (estimate.products + self.products, estimate.masks + self.masks);
    }
}

impl Job {
    /// Estimates what it takes.
    pub fn estimate(&self, pool: Pool) -> Estimate {
        let (rows, runs, limit) = (self.terms.rows as f64, pool.logbooks as f64, self.limit());
        let (partitions, most_runs) =
            (pool.partitions.max(1) as f64, limit.runs.min(limit.drivers.unwrap_or(usize::MAX)));
        let each = ((rows / limit.rows as f64).max(runs / most_runs as f64) / partitions).ceil();
        let (chunks, members) = (each * partitions, pool.committee as f64);
        let mut estimate = Estimate { seconds: LOG_DELAY, ..Estimate::default() };
        for round in self.plausible_rounds() {
            let (Loads { row, run, driver, .. }, sums) = (round.loads(), round.sums() as f64);
            let in_all = |row: usize, run: usize| row as f64 * rows + run as f64 * runs;
            let (run, steps) = (run + driver, round.steps() as f64);
            let partitions_part = Effort {
                elements: in_all(row.held * usize::from(row.masks == 0.0), run.held * usize::from(run.masks == 0.0)),
                products: in_all(row.products, run.products) + sums * (chunks + partitions),
                masks: row.masks * rows + run.masks * runs,
                steps: steps * chunks + ATTEMPT_STEPS as f64 * partitions,
                depth: steps * (each / CHUNKS_OF_A_JOB as f64).ceil() + ATTEMPT_STEPS as f64,
            };
            // A node computes on one core for each chunk.
            let busy = members * partitions * each.clamp(1.0, CHUNKS_OF_A_JOB as f64);
            partitions_part.add_to(&mut estimate, pool.committee, chunks, busy.min(pool.cores as f64) * 0.7);
            round.at_home().add_to(&mut estimate, pool.committee, 1.0, members.min(pool.cores as f64) * 0.7);
            estimate.seconds += LOG_DELAY;
        }
        estimate
    }
}

impl Round {
    fn steps(&self) -> usize {
        let circuits = self.pass.circuits().filter(|_| !self.resumes()).map(Circuit::steps).sum::<usize>();
        ATTEMPT_STEPS + circuits.max(self.pass.tallies.circuit.steps())
    }

    fn at_home(&self) -> Effort {
        let (masks, k) = (self.masks(), self.pass.tallies.powers.div_ceil(2));
        let tested: usize = self.pass.tallies.list.iter().map(Tally::cells_tested).sum();
        let steps = (ATTEMPT_STEPS + k * tested.min(1) + OPENING_STEPS + masks.min(1) * SEARCH_STEPS) as f64;
        let products = (tested * k * k * k / 6 + masks * COMPARISON) as f64;
        Effort { products, masks: masks as f64, steps, depth: steps, ..Effort::default() }
    }
}
