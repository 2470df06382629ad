//! Summing chunks in [crew-only](ledgerline_committee::Plan::is_crew_only) attempts.

use std::collections::BTreeSet;
use std::sync::Mutex;

use ledgerline_committee::{Context, Fallback, Halt, Input};
use ledgerline_engine::{Round, Run, Summed};
use ledgerline_sharing::Digest;

use crate::lock;

/// What a member knows of such attempts in one job.
#[derive(Default)]
pub(super) struct Crews {
    pub(crate) fallback: Fallback,
    /// The results of which it has only the sums.
    followed: Mutex<BTreeSet<Digest>>,
    /// The ranks of the chunks whose latest columns only a crew has.
    left_to_crews: Mutex<BTreeSet<u64>>,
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

    /// Notes who will hold what an attempt keeps of a chunk.
    pub(crate) fn note_keepers(&self, cx: &Context, round: &Round, rank: u64) {
        let mut left_to_crews = lock(&self.left_to_crews);
        if cx.is_crew_only() && !round.shares_columns() {
            left_to_crews.insert(rank);
        } else {
            left_to_crews.remove(&rank);
        }
    }

    /// A chunk's own fallback for its next round, if only a crew can go on from its last.
    ///
    /// An ordinary attempt would repeat all the earlier rounds, so such a chunk keeps its crew until that has failed it too. After
    /// the job has fallen back, liars can thus spoil each chunk once.
    pub(crate) fn own_fallback(&self, rank: u64) -> Option<Fallback> {
        lock(&self.left_to_crews).contains(&rank).then(Fallback::default)
    }

    /// Whether this member has the columns that were kept with a result. The next round cannot go on from the sums alone.
    pub(crate) fn has_kept(&self, result: &Input) -> bool {
        !lock(&self.followed).contains(&result.name)
    }
}
