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

    /// Whether this member has the columns that were kept with a result. The next round cannot go on from the sums alone.
    pub(crate) fn has_kept(&self, result: &Input) -> bool {
        !lock(&self.followed).contains(&result.name)
    }
}
