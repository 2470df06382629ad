//! Summing chunks in [crew-only](ledgerline_committee::Plan::is_crew_only) attempts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use ledgerline_committee::{Context, Fallback, Halt, Input};
use ledgerline_engine::{Round, Run, Summed};
use ledgerline_ledger::Seats;
use ledgerline_sharing::Digest;

use super::post::Post;
use super::slot::Slot;
use crate::lock;

/// What a member knows of such attempts in one job.
#[derive(Default)]
pub(super) struct Crews {
    /// By the chunk's rank. One that has fallen back stays so, or liars could have its earlier rounds repeated in every later one.
    fallbacks: Mutex<BTreeMap<u64, Fallback>>,
    /// The results of which it has only the sums.
    followed: Mutex<BTreeSet<Digest>>,
    /// By the chunk's rank, the crew that alone has its latest columns.
    keepers: Mutex<BTreeMap<u64, Seats>>,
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

    /// Notes who will hold what an attempt has kept of a chunk.
    pub(crate) fn note_keepers(&self, cx: &Context, round: &Round, rank: u64) {
        let mut keepers = lock(&self.keepers);
        if cx.is_crew_only() && !round.shares_columns() {
            keepers.insert(rank, cx.crew().into_iter().collect());
        } else {
            keepers.remove(&rank);
        }
    }

    /// Who cannot go on from a chunk's last round, as far as this member knows. `before` has what that left it.
    pub(crate) fn outsiders<O>(&self, post: &Post, rank: u64, before: &Slot<O>) -> Seats {
        let all = Seats::from_iter(0..post.committee.n());
        match before.is_empty() {
            true => before.is_excused().then_some(post.place).into_iter().collect(),
            false => all.without(lock(&self.keepers).get(&rank).copied().unwrap_or(all)),
        }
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
