//! A node that has lost [its mark](super::watermark) cannot tell how far it has vouched: blocks that look whole may have been cut short.
//!
//! So it pledges itself to no decree until it has a block that was made since. The start writes those files anew, so an empty one
//! remembers this.

use ledgerline_client::now_ms;
use ledgerline_disk::{Dir, Result};
use ledgerline_ledger::Snapshot;

use super::watermark::Watermark;

pub const FILE: &str = "doubt";

pub struct Doubt {
    since_ms: u64,
}

impl Doubt {
    /// That of a node which has just found such a loss, or had found one at an earlier start.
    pub fn recall(dir: &Dir, has_found_loss: bool) -> Result<Option<Self>> {
        if has_found_loss {
            tracing::error!("the word of how far this node has vouched is lost, and its last blocks may be too");
            dir.overwrite(FILE, &[])?;
        }
        Ok(dir.has(FILE)?.then(|| Self { since_ms: now_ms() }))
    }

    /// Whether a state on disk has ended it.
    pub fn ends_at(&self, reached: &Snapshot, dir: &Dir, vouched: &Watermark) -> bool {
        let level = (reached.state.era(), reached.state.position());
        reached.tip.moment.unix_ms() > self.since_ms
            && vouched.raise_here(level).and_then(|()| dir.remove(FILE)).is_ok()
    }
}
