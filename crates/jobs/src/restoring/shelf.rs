//! Keeping restored pieces for later jobs.
//!
//! A piece is named by its very uploads, so it serves only a job that would have restored the same. It has none that is erased for the
//! committee, and is dropped once that no longer sits.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use ledgerline_committee::budget::Use;
use ledgerline_ledger::State;
use ledgerline_ledger::archive::Reading;
use ledgerline_node_core::Node;
use ledgerline_seat::Tenure;
use ledgerline_sharing::Digest;
use ledgerline_tasks::spill::SpillStore;
use tokio::time::Instant;

use super::parts::{Made, Part, Working};
use crate::lock;

/// How long a piece is kept after its last job.
const LIFE: Duration = Duration::from_secs(3600);

/// A node's restored pieces.
pub(crate) struct Shelf {
    pub(super) spill_store: Arc<SpillStore>,
    pieces: Mutex<BTreeMap<(Tenure, Digest), Kept>>,
}

struct Kept {
    rows: usize,
    parts: BTreeMap<Part, Made>,
    /// Its tasks, while any job has them open.
    working: Weak<Working>,
    used: Instant,
}

impl Shelf {
    pub fn new(node: &Arc<Node>) -> Arc<Self> {
        Arc::new(Self { spill_store: SpillStore::on_disk(node, Use::Results), pieces: Mutex::default() })
    }

    /// The tasks of a piece with so many rows. If no job has them open, `open` is given what earlier jobs have made.
    pub(super) fn working(
        &self,
        (name, rows): ((Tenure, Digest), usize),
        open: impl FnOnce(&BTreeMap<Part, Made>) -> Working,
    ) -> Arc<Working> {
        let mut pieces = lock(&self.pieces);
        let new = || Kept { rows, parts: BTreeMap::new(), working: Weak::new(), used: Instant::now() };
        let kept = pieces.entry(name).or_insert_with(new);
        kept.working.upgrade().unwrap_or_else(|| {
            let working = Arc::new(open(&kept.parts));
            (kept.parts, kept.working) = (working.parts.clone(), Arc::downgrade(&working));
            working
        })
    }

    /// Lets go of the pieces that no job has open, but for the latest that one job could read. What the disk did not take goes at once.
    pub fn tidy(&self, state: &State) {
        let (mut pieces, now) = (lock(&self.pieces), Instant::now());
        let is_open = |kept: &Kept| kept.working.strong_count() > 0;
        pieces.values_mut().filter(|kept| is_open(kept)).for_each(|kept| kept.used = now);
        let mut latest = Vec::from_iter(pieces.iter().map(|(name, kept)| (now - kept.used, *name, kept.rows as u64)));
        latest.sort();
        let mut rows = 0;
        for (idle, name @ (tenure, _), own) in latest {
            rows += own;
            let sits = state.partition(tenure.partition).is_ok_and(|it| it.tenure == tenure.number);
            let is_on_disk = || pieces[&name].parts.values().flat_map(|it| it.results()).all(|it| it.1.is_on_disk());
            let is_worth_keeping = || sits && idle < LIFE && rows <= Reading::MOST_ROWS && is_on_disk();
            if !is_open(&pieces[&name]) && !is_worth_keeping() {
                pieces.remove(&name);
            }
        }
    }
}
