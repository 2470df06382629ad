//! One node's private opinion of the others. It decides whom to wait for, never what is true.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::{Committee, PublicKey};

/// Who has been slow, absent or named. A node keeps one for all its tasks; clones share it.
#[derive(Clone, Default)]
pub struct Bench(Arc<Mutex<Opinion>>);

#[derive(Default)]
struct Opinion {
    /// The number of each node's latest strike. Crews take those struck longest ago, so nobody is barred for good, and
    /// once only stallers get strikes, they sink below all the honest.
    strikes: BTreeMap<PublicKey, u64>,
    /// Numbers the strikes and verdicts.
    count: u64,
    absent: BTreeSet<PublicKey>,
    /// The number of each node's latest verdict.
    named: BTreeMap<PublicKey, u64>,
}

impl Opinion {
    fn next(&mut self) -> u64 {
        self.count += 1;
        self.count
    }
}

/// Whether a member has one of the t highest marks in its committee.
fn is_among_latest(marks: &BTreeMap<PublicKey, u64>, committee: &Committee, node: &PublicKey) -> bool {
    let later = |mark| committee.members.iter().filter(|member| marks.get(&member.id) > Some(mark)).count();
    marks.get(node).is_some_and(|mark| later(mark) < committee.t())
}

impl Bench {
    /// Notes a checked verdict on a node. Returns whether it is the first.
    pub fn name(&self, node: PublicKey) -> bool {
        let mut opinion = self.opinion();
        let number = opinion.next();
        opinion.named.insert(node, number).is_none()
    }

    /// Whether a member is left out while the others suffice: it is among the last t of its committee to be named. If more
    /// have been, the committee can go on only if the earlier ones have been mended.
    pub fn is_barred(&self, committee: &Committee, node: &PublicKey) -> bool {
        is_among_latest(&self.opinion().named, committee, node)
    }

    /// Stops waiting for a node until it is heard from.
    pub fn miss(&self, node: PublicKey) {
        self.opinion().absent.insert(node);
    }

    /// Waits for a node again.
    pub fn hear(&self, node: &PublicKey) {
        self.opinion().absent.remove(node);
    }

    /// Whether a node is worth waiting for.
    pub fn is_expected(&self, node: &PublicKey) -> bool {
        let opinion = self.opinion();
        !opinion.absent.contains(node) && !opinion.named.contains_key(node)
    }

    pub(super) fn is_absent(&self, node: &PublicKey) -> bool {
        self.opinion().absent.contains(node)
    }

    /// Zero for a node that was never named; higher is more recent.
    pub(super) fn latest_verdict(&self, node: &PublicKey) -> u64 {
        self.opinion().named.get(node).copied().unwrap_or(0)
    }

    pub(super) fn strike(&self, node: PublicKey) {
        let mut opinion = self.opinion();
        let number = opinion.next();
        opinion.strikes.insert(node, number);
    }

    pub(super) fn forgive(&self, node: &PublicKey) {
        self.opinion().strikes.remove(node);
    }

    /// Zero for a node in good standing; higher is worse.
    pub(super) fn latest_strike(&self, node: &PublicKey) -> u64 {
        self.opinion().strikes.get(node).copied().unwrap_or(0)
    }

    fn opinion(&self) -> MutexGuard<'_, Opinion> {
        self.0.lock().expect("nothing panics while it holds the bench")
    }
}
