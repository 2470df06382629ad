//! What the nodes have logged of each job's rounds: how many chunks they had, and who fell back. See `jobs/src/summing.rs`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Context;
use serde::Serialize;
use serde_json::Value;

/// By the start of the job's id.
#[derive(Default)]
pub struct Rounds(BTreeMap<String, Tally>);

/// The rounds of one job, or of several.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Tally {
    pub rounds: u32,
    /// The most in any round.
    pub chunks: u64,
    /// How often a member finished a round, and how often it had by then fallen back for any chunk.
    pub summed: u32,
    pub fell_back: u32,
}

impl Rounds {
    pub fn read(logs: &[PathBuf]) -> anyhow::Result<Self> {
        let mut rounds = Self::default();
        for path in logs {
            let log = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
            rounds.add(&String::from_utf8_lossy(&log));
        }
        Ok(rounds)
    }

    fn add(&mut self, log: &str) {
        let lines = log.lines().filter(|line| line.contains(" a round\""));
        for line in lines.filter_map(|line| serde_json::from_str::<Value>(line).ok()) {
            let tally = self.0.entry(line["job"].as_str().unwrap_or_default().into()).or_default();
            tally.rounds = tally.rounds.max(1 + line["round"].as_u64().unwrap_or(0) as u32);
            tally.chunks = tally.chunks.max(line["chunks"].as_u64().unwrap_or(0));
            if line["message"] == "summed a round" {
                tally.summed += 1;
                // A release that falls back by chunk may log a count.
                tally.fell_back += u32::from(line["fell_back"] == true || line["fell_back"].as_u64() > Some(0));
            }
        }
    }

    /// Those of the job of a `done` event.
    pub fn of(&self, done: &Value) -> anyhow::Result<Tally> {
        let id = done["job"].as_str().context("an answer names no job")?;
        Ok(*self.0.iter().find(|(start, _)| id.starts_with(*start)).context("no node has logged the job's rounds")?.1)
    }

    /// Those of all jobs that an `earlier` reading lacked.
    pub fn since(&self, earlier: &Self) -> Tally {
        Tally::of(self.0.iter().filter(|(job, _)| !earlier.0.contains_key(*job)).map(|(_, tally)| *tally))
    }
}

impl Tally {
    pub fn of(jobs: impl Iterator<Item = Self>) -> Self {
        jobs.fold(Self::default(), |sum, job| Self {
            rounds: sum.rounds + job.rounds,
            chunks: sum.chunks.max(job.chunks),
            summed: sum.summed + job.summed,
            fell_back: sum.fell_back + job.fell_back,
        })
    }

    pub fn percent_fell_back(self) -> f64 {
        100.0 * f64::from(self.fell_back) / f64::from(self.summed.max(1))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_jobs_rounds_are_counted_once_and_its_fallbacks_for_each_member() {
        let mut rounds = Rounds::default();
        for (job, round, fell_back) in [("ab", 0, false), ("ab", 0, true), ("ab", 1, true), ("cd", 0, true)] {
            let begun = json!({"message": "summing a round", "job": job, "round": round, "chunks": 17 + round});
            let ended = json!({"message": "summed a round", "job": job, "round": round, "fell_back": fell_back});
            rounds.add(&format!("{begun}\n{ended}\n{{\"message\":\"summed a round\",\"jo"));
        }
        let tally = rounds.of(&json!({"job": "ab12"})).unwrap();
        assert_eq!(tally, Tally { rounds: 2, chunks: 18, summed: 3, fell_back: 2 });
        assert!(rounds.of(&json!({"job": "ef12"})).is_err());
    }
}
