//! `ledgerline-lab bench core`: what the protocol core costs a committee of 13, beside plain arithmetic and MPyC.

use std::num::NonZero;
use std::path::PathBuf;

use serde::Serialize;

use super::mpyc::Mpyc;
pub use super::work::Work;
use super::work::{COMMITTEE, Chunk, Cost};

/// How to run the benchmark.
#[derive(clap::Args)]
pub struct Options {
    /// How many times to run each piece of work
    #[arg(long, default_value = "5")]
    runs: NonZero<usize>,
    /// Run only the lines whose description has this text
    #[arg(long, default_value = "", hide_default_value = true)]
    only: String,
    /// Leave MPyC out, and with it Python and the targets for CPU
    // Off by default, since the targets for CPU are fractions of MPyC's. Use it where Python is missing, or to compare
    // two builds. The time that it saves was not measured. journal/kings.md has such a run.
    #[arg(long)]
    without_mpyc: bool,
    /// Where to install MPyC [default: mpyc, beside this program]
    #[arg(long)]
    virtualenv: Option<PathBuf>,
}

/// A line of the benchmark.
struct Case {
    description: &'static str,
    work: Work,
    /// The products, rows or elements in one attempt.
    units: usize,
    target: Option<Target>,
}

/// What the core was designed to cost.
#[derive(Clone, Copy, Serialize)]
pub struct Target {
    /// The most bytes a unit.
    pub bytes: f64,
    /// The work of MPyC's that CPU is compared with.
    pub mpyc_work: Work,
    /// How many times less CPU than that.
    pub times_less_cpu: f64,
}

const fn target(bytes: f64, mpyc_work: Work, times_less_cpu: f64) -> Option<Target> {
    Some(Target { bytes, mpyc_work, times_less_cpu })
}

#[rustfmt::skip]
const CASES: [Case; 13] = [
    Case { description: "a proved product", work: Work::Product, units: 1 << 17, target: target(620., Work::Product, 30.) },
    Case { description: "cross-products of 8 columns, a row", work: Work::CrossProducts, units: 1_000_000, target: target(1., Work::CrossProducts, 25.) },
    Case { description: "handing over one element", work: Work::Handover, units: 1 << 17, target: target(380., Work::Product, 60.) },
    Case { description: "handing over one element by dealing", work: Work::DealtHandover, units: 1 << 17, target: None },
    Case { description: "a product through kings", work: Work::KingProduct, units: 1 << 17, target: None },
    Case { description: "a random sharing", work: Work::RandomSharing, units: 1 << 17, target: None },
    Case { description: "a product through kings, in a short chunk", work: Work::KingProduct, units: 1 << 13, target: None },
    Case { description: "a product, in a short chunk", work: Work::Product, units: 1 << 13, target: None },
    Case { description: "cross-products, in a short chunk", work: Work::CrossProducts, units: 1 << 16, target: None },
    Case { description: "a sum of 8 products in a row", work: Work::Gate, units: 1 << 16, target: None },
    Case { description: "8 sums over logbooks of 20, a row", work: Work::LogbookSums, units: 1 << 16, target: None },
    Case { description: "a random digit", work: Work::RandomDigit, units: 1 << 16, target: None },
    Case { description: "opening one element", work: Work::Opening, units: 1 << 16, target: None },
];

/// What each figure includes and leaves out.
const NOTES: [&str; 4] = [
    "Ledgerline: one whole task, with CPU (user and kernel) and bytes summed over all members, and over both \
     committees of a handover. It includes the roll call, commitments, every signature, check and proof, and encoding \
     and decoding each message. All members take turns on one thread of the simulator, whose own work is included: a \
     short hash and a queue entry a message. It leaves out TLS and sockets (links carry about 1 GB a CPU-second, so add \
     about 1 ns a byte), the disk, dealing the inputs, and checking the answer, which is done after every run.",
    "Plain: the same arithmetic in the same field, once, in the clear, with the same vector code.",
    "MPyC: 13 processes on loopback with --no-prss and the same field and threshold (4), on numpy arrays, with gmpy2 and \
     uvloop. It is secure only against members who follow the protocol, and proves nothing. CPU and bytes are summed over \
     the processes and include their sockets, without TLS. They leave out start-up, sharing the inputs, and opening \
     the answer, which is checked. Its cross-products are the upper triangle only, reshared once. It has no handover.",
    "Each run times Ledgerline and then MPyC. A target for CPU is judged on the medians; the worst ratio sets \
     Ledgerline's slowest run against MPyC's fastest.",
];

/// All that a benchmark found.
#[derive(Serialize)]
pub struct Report {
    /// The committee's size.
    pub committee: usize,
    /// One for each piece of work.
    pub lines: Vec<Line>,
    /// What each figure includes.
    pub notes: &'static [&'static str],
}

/// The figures for one piece of work, each for one unit of it.
#[derive(Serialize)]
pub struct Line {
    /// What a unit is.
    pub description: &'static str,
    /// The units in one attempt.
    pub units: usize,
    /// Ledgerline's cost.
    pub ledgerline: Figures,
    /// The cost in the clear.
    pub plain: Option<Figures>,
    /// The cost of the target's work in MPyC.
    pub mpyc: Option<Figures>,
    /// The target.
    pub target: Option<Target>,
    /// Whether the target for bytes is met.
    pub meets_bytes: Option<bool>,
    /// Whether the target for CPU is met.
    pub meets_cpu: Option<bool>,
}

/// The cost of a unit over several runs.
#[derive(Serialize)]
pub struct Figures {
    /// The most bytes in any run.
    pub bytes: f64,
    /// The CPU time in every run, in nanoseconds, in the order run.
    pub cpu_ns: Vec<f64>,
    /// The least of those.
    pub best_ns: f64,
    /// Their median, or the worse of two.
    pub median_ns: f64,
    /// The greatest.
    pub worst_ns: f64,
}

impl Figures {
    fn of(runs: &[Cost], units: usize) -> Option<Self> {
        let cpu_ns: Vec<_> = runs.iter().map(|run| run.cpu.as_nanos() as f64 / units as f64).collect();
        let mut sorted = cpu_ns.clone();
        sorted.sort_by(f64::total_cmp);
        Some(Self {
            bytes: runs.iter().map(|run| run.bytes).max()? as f64 / units as f64,
            cpu_ns,
            best_ns: sorted[0],
            median_ns: sorted[sorted.len() / 2],
            worst_ns: sorted[sorted.len() - 1],
        })
    }
}

impl Report {
    /// Runs the benchmark, telling standard error how far it has come.
    pub fn measure(options: &Options) -> anyhow::Result<Self> {
        let mpyc = (!options.without_mpyc).then(|| Mpyc::install(options.virtualenv.as_deref())).transpose()?;
        let cases = CASES.iter().filter(|case| case.description.contains(&options.only));
        let lines = cases.map(|case| case.measure(options.runs, mpyc.as_ref())).collect::<Result<_, _>>()?;
        Ok(Self { committee: COMMITTEE, lines, notes: &NOTES })
    }
}

impl Case {
    fn measure(&self, runs: NonZero<usize>, mpyc: Option<&Mpyc>) -> anyhow::Result<Line> {
        let Self { description, work, units, target } = *self;
        eprintln!("timing {description}");
        let chunk = Chunk::new(work, units, COMMITTEE);
        let mut parties = mpyc.zip(target).map(|(mpyc, target)| mpyc.start(target.mpyc_work, units)).transpose()?;
        let (mut ours, mut plain, mut theirs) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..runs.get() {
            ours.push(chunk.on_shares()?);
            plain.extend(chunk.in_the_clear().map(|cpu| Cost { cpu, bytes: 0 }));
            theirs.extend(parties.as_mut().map(|parties| parties.run()).transpose()?);
        }
        let [ledgerline, plain, mpyc] = [ours, plain, theirs].map(|runs| Figures::of(&runs, units));
        let ledgerline = ledgerline.expect("there is at least one run");
        let meets_bytes = target.map(|target| ledgerline.bytes <= target.bytes);
        let ratio = mpyc.as_ref().map(|mpyc| mpyc.median_ns / ledgerline.median_ns);
        let meets_cpu = target.zip(ratio).map(|(target, ratio)| ratio >= target.times_less_cpu);
        Ok(Line { description, units, ledgerline, plain, mpyc, target, meets_bytes, meets_cpu })
    }
}
