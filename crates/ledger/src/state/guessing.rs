//! The last answers to some questions about rates. A job with the same question looks for its quantiles near those first.
//!
//! All members must make the same plan of a job, whenever they take it up. So nothing that it could read here changes once it has begun.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_query::{MAX_CITIES, Question};
use ledgerline_sharing::Digest;

use super::State;
use crate::{Declaration, Feature, Job, JobId, Network, Stage};

/// How many are kept.
const MOST: usize = 8;
/// Each has room for two figures of every city, such as a median and a count, and for what frames them.
const MOST_BYTES: usize = MAX_CITIES * (2 * size_of::<i128>() + 16);
/// A guess serves while the pool has changed by at most its rows a city, cubed, over this. About one job in 30 then misses.
/// See journal/starting-from-the-last-answer.md.
const STEADINESS: u128 = 1 << 26;
/// And by at most this part of it.
const MOST_CHANGE: u64 = 16;

/// The oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Guesses(Vec<Guess>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Guess {
    question: Digest,
    /// Of its version.
    rows: u64,
    /// By how many a later version's may differ.
    leeway: u64,
    outputs: Arc<Vec<u8>>,
}

fn name(job: &Job) -> Digest {
    name_of(&job.request.question)
}

fn name_of(question: &Question) -> Digest {
    Digest::of("guessed question", question)
}

impl State {
    /// The outputs of the last job with the same question as one that runs, if its answer is likely to be near them.
    pub fn guess_for(&self, job: &Job) -> Option<Arc<Vec<u8>>> {
        self.guess(&job.request.question, job.stage.version()?.extent.rows)
    }

    /// The same for a question that is asked of so many rows.
    pub fn guess(&self, question: &Question, rows: u64) -> Option<Arc<Vec<u8>>> {
        let question = name_of(question);
        let guess = self.fourth.guesses.0.iter().find(|guess| guess.question == question)?;
        (rows.abs_diff(guess.rows) <= guess.leeway).then(|| guess.outputs.clone())
    }

    /// Takes the outputs of a job that is about to end, if every partition has a summary.
    pub(super) fn keep_guess(&mut self, network: &Network, id: &JobId, outputs: &[u8]) {
        let is_summarised = self.partitions.iter().all(|partition| partition.summary(&self.roster).is_some());
        let is_wanted = self.has(Feature::Guesses) && is_summarised && outputs.len() <= MOST_BYTES;
        let job = self.jobs.get(id).filter(|job| is_wanted && job.request.declaration == Declaration::Rates);
        let Some((question, version)) = job.and_then(|job| Some((name(job), job.stage.version()?))) else { return };

        let has_begun = |job: &&Job| job.id != *id && (job.openings > 0 || matches!(job.stage, Stage::Running { .. }));
        let in_use = Vec::from_iter(self.jobs.open().iter().filter(has_begun).map(name));
        let kept = &self.fourth.guesses.0;
        let replaced = kept.iter().position(|guess| guess.question == question);
        let evicted = || kept.iter().position(|guess| !in_use.contains(&guess.question)).filter(|_| kept.len() >= MOST);
        let gone = replaced.or_else(evicted);
        if in_use.contains(&question) || (gone.is_none() && kept.len() >= MOST) {
            return;
        }
        let (rows, guesses) = (version.extent.rows, &mut Arc::make_mut(&mut self.fourth.guesses).0);
        let a_city = u128::from(rows / network.charter().schema.places() as u64);
        let leeway = (a_city.saturating_pow(3) / STEADINESS).min((rows / MOST_CHANGE).into()) as u64;
        gone.into_iter().for_each(|at| drop(guesses.remove(at)));
        guesses.push(Guess { question, rows, leeway, outputs: outputs.to_vec().into() });
    }
}
