//! One node's private opinion of the others. It decides whom to wait for, never what is true.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::PublicKey;

/// Who has been slow, absent or named. A node keeps one for all its tasks; clones share it.
#[derive(Clone, Default)]
pub struct Bench(Arc<Mutex<Opinion>>);

#[derive(Default)]
struct Opinion {
    /// The number of each node's latest strike. Crews take those struck longest ago, so nobody is barred for good, and
    /// once only stallers get strikes, they sink below all the honest.
    strikes: BTreeMap<PublicKey, u64>,
    struck: u64,
    absent: BTreeSet<PublicKey>,
    named: BTreeSet<PublicKey>,
}

impl Bench {
    /// Bars a node that a checked verdict names. Returns whether that is news.
    pub fn name(&self, node: PublicKey) -> bool {
        self.opinion().named.insert(node)
    }

    /// Whether a node is barred.
    pub fn is_named(&self, node: &PublicKey) -> bool {
        self.opinion().named.contains(node)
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
        !opinion.absent.contains(node) && !opinion.named.contains(node)
    }

    pub(super) fn strike(&self, node: PublicKey) {
        let mut opinion = self.opinion();
        opinion.struck += 1;
        let number = opinion.struck;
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
