//! Summing chunks in [crew-only](ledgerline_committee::Plan::is_crew_only) attempts.

use std::collections::BTreeSet;
use std::sync::Mutex;

use ledgerline_committee::{Context, Fallback, Halt, Input};
use ledgerline_engine::Summed;
use ledgerline_sharing::Digest;

use crate::lock;

/// What a member knows of such attempts in one job.
pub(super) struct Crews {
    /// `None` if they are switched off.
    pub fallback: Option<Fallback>,
    /// The results of which it has only the sums.
    followed: Mutex<BTreeSet<Digest>>,
}

impl Crews {
    pub fn new() -> Self {
        // Off by default. It takes a third off the bytes of a job of one round, but on real home links a median gained little and
        // a windowed one lost. Make it the default once it wins those, also with stallers.
        // To measure it, turn it on at all nodes. See journal/crew-only.md.
        let is_on = std::env::var_os("LEDGERLINE_CREW_ONLY").is_some_and(|value| value == "1");
        Self { fallback: is_on.then(Fallback::default), followed: Mutex::default() }
    }

    /// Takes so many sums from the crew.
    pub async fn follow(&self, cx: &mut Context, sums: usize) -> Result<Summed, Halt> {
        let sums = cx.await_result(sums).await?;
        lock(&self.followed).insert(cx.awaited_name());
        Ok(Summed::from_vectors(0, vec![sums]))
    }

    /// Whether this member has the columns that were kept with a result. The next round cannot go on from the sums alone.
    pub fn has_kept(&self, result: &Input) -> bool {
        !lock(&self.followed).contains(&result.name)
    }
}
