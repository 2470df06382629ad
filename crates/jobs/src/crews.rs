//! Summing chunks in [crew-only](ledgerline_committee::Plan::is_crew_only) attempts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use ledgerline_committee::{Context, Fallback, Halt, Input};
use ledgerline_engine::{Round, Run, Summed};
use ledgerline_sharing::Digest;

use crate::lock;

/// What a member knows of such attempts in one job.
#[derive(Default)]
pub(super) struct Crews {
    /// By the chunk's rank. One that has fallen back stays so, or liars could have its earlier rounds repeated in every later one.
    fallbacks: Mutex<BTreeMap<u64, Fallback>>,
    /// The results of which it has only the sums.
    followed: Mutex<BTreeSet<Digest>>,
}

impl Crews {
    /// Takes what the crew has made of a chunk with these runs.
    pub(crate) async fn follow(&self, cx: &mut Context, round: &Round, runs: &[Run]) -> Result<Summed, Halt> {
        let summed = round.follow(cx, runs).await?;
        if !round.shares_columns() {
            lock(&self.followed).insert(cx.awaited_name());
        }
        Ok(summed)
    }

    pub(crate) fn fallback(&self, rank: u64) -> Fallback {
        lock(&self.fallbacks).entry(rank).or_default().clone()
    }

    /// How many of the job's chunks have fallen back.
    pub(crate) fn fallen(&self) -> usize {
        lock(&self.fallbacks).values().filter(|fallback| fallback.is_taken()).count()
    }

    /// Whether this member has the columns that were kept with a result. The next round cannot go on from the sums alone.
    pub(crate) fn has_kept(&self, result: &Input) -> bool {
        !lock(&self.followed).contains(&result.name)
    }
}
