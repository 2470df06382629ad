//! Many random trials, on every core.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::time::Duration;

use ledgerline_committee::Offence;

use crate::trial::Trial;

/// The sum of some trials at one committee size.
#[derive(Debug, Default)]
pub struct Sweep {
    /// The committee size.
    pub n: usize,
    /// How many trials ran.
    pub trials: usize,
    /// Each seed that failed, and how.
    pub failures: BTreeMap<u64, String>,
    /// How many liars were named for each offence.
    pub named: BTreeMap<Offence, usize>,
    attempts: usize,
    lies: usize,
    lies_checked: usize,
    /// The longest that any trial went on after its network healed, and its seed.
    pub slowest: (Duration, u64),
}

impl Sweep {
    /// Runs the trial of each seed.
    pub fn run(n: usize, seeds: Range<u64>, threads: usize) -> Self {
        let (sweep, seeds) = (Mutex::new(Self { n, ..Self::default() }), Mutex::new(seeds));
        let work = || {
            while let Some(seed) = { seeds.lock().expect("it is held for one call").next() } {
                let trial = Trial::random(seed, n);
                let outcome = catch_unwind(|| trial.run().map_err(|violation| violation.to_string()));
                let mut sweep = sweep.lock().expect("adding up does not panic");
                sweep.trials += 1;
                match outcome.unwrap_or_else(|_| Err("something panicked".into())) {
                    Err(why) => drop(sweep.failures.insert(seed, why)),
                    Ok(summary) => {
                        summary.named.iter().for_each(|&(_, offence)| *sweep.named.entry(offence).or_default() += 1);
                        sweep.attempts += summary.attempts;
                        sweep.lies += summary.lies;
                        sweep.lies_checked += summary.lies_checked;
                        sweep.slowest =
                            sweep.slowest.max((summary.finished_at.saturating_sub(trial.weather.heals_at), seed));
                    }
                }
            }
        };
        std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
        sweep.into_inner().expect("adding up does not panic")
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { n, trials, attempts, lies, lies_checked, slowest: (slowest, seed), .. } = self;
        writeln!(f, "n = {n}: {trials} trials, {} failed; {attempts} attempts", self.failures.len())?;
        writeln!(f, "  {lies} lies told, {lies_checked} reached a check; named: {:?}", self.named)?;
        write!(f, "  slowest to finish after healing: {slowest:.1?} of virtual time (seed {seed})")?;
        self.failures
            .iter()
            .try_for_each(|(seed, why)| write!(f, "\n  {why}; replay: ledgerline-lab replay --committee {n} {seed}"))
    }
}
