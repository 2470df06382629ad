//! One node's private opinion of the others. It decides whom to wait for, never what is true.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::{Committee, PublicKey};

/// Marks for lateness count quarters of a timeout. Fewer than this many make nobody a laggard.
const FEWEST_MARKS: u32 = 12;
/// When anybody has more, everybody's are halved. A ceiling would in the end make all look alike.
const MOST_MARKS: u32 = 512;

/// Who has been slow, absent or named. A node keeps one for all its tasks; clones share it.
#[derive(Clone, Default)]
pub struct Bench(Arc<Mutex<Opinion>>);

#[derive(Default)]
struct Opinion {
    /// The number of each node's latest strike. Crews take those struck longest ago, so nobody is left out for good, and
    /// once only liars get strikes, they sink below all the honest.
    strikes: BTreeMap<PublicKey, u64>,
    /// The number of each node's latest verdict.
    named: BTreeMap<PublicKey, u64>,
    /// Numbers the strikes and verdicts.
    count: u64,
    /// How long each node has kept this one waiting, in anybody's attempts. A lying conductor can make the honest look late,
    /// so marks never outweigh a strike.
    marks: BTreeMap<PublicKey, u32>,
    absent: BTreeSet<PublicKey>,
}

impl Bench {
    /// Notes a checked verdict on a node, which is also a strike. Returns whether it is the first.
    pub fn name(&self, node: PublicKey) -> bool {
        let number = self.strike(node);
        self.opinion().named.insert(node, number).is_none()
    }

    /// Whether a member may not conduct: it is among the last t of its committee to be named. If more have been, the
    /// committee can go on only if the earlier ones have been mended.
    pub fn is_barred(&self, committee: &Committee, node: &PublicKey) -> bool {
        let named = &self.opinion().named;
        let later = |number| committee.members.iter().filter(|member| named.get(&member.id) > Some(number)).count();
        named.get(node).is_some_and(|number| later(number) < committee.t())
    }

    /// Whether a member has been far later than most of its committee, as at most t can have been.
    pub fn is_laggard(&self, committee: &Committee, node: &PublicKey) -> bool {
        let marks = &self.opinion().marks;
        let comparable = |own| committee.members.iter().filter(|it| marks.get(&it.id) >= Some(&(own / 2))).count();
        marks.get(node).is_some_and(|&own| own >= FEWEST_MARKS && comparable(own) <= committee.t())
    }

    /// Stops waiting for a node until it is heard from.
    pub fn miss(&self, node: PublicKey) {
        self.opinion().absent.insert(node);
    }

    /// Waits for a node again.
    pub fn hear(&self, node: &PublicKey) {
        self.opinion().absent.remove(node);
    }

    /// Whether a node is worth waiting for at all.
    pub fn is_expected(&self, node: &PublicKey) -> bool {
        !self.opinion().absent.contains(node)
    }

    /// Whether a member can be left to act in its turn.
    pub fn is_reliable(&self, committee: &Committee, node: &PublicKey) -> bool {
        self.is_expected(node) && !self.is_barred(committee, node) && !self.is_laggard(committee, node)
    }

    pub(super) fn strike(&self, node: PublicKey) -> u64 {
        let opinion = &mut *self.opinion();
        opinion.count += 1;
        opinion.strikes.insert(node, opinion.count);
        opinion.count
    }

    pub(super) fn mark(&self, node: PublicKey, more: u32) {
        let marks = &mut self.opinion().marks;
        let own = marks.entry(node).or_default();
        *own += more;
        if *own > MOST_MARKS {
            marks.values_mut().for_each(|marks| *marks /= 2);
        }
    }

    /// Takes away an eighth of a node's marks.
    pub(super) fn credit(&self, node: PublicKey) {
        self.opinion().marks.entry(node).and_modify(|marks| *marks -= marks.div_ceil(8));
    }

    pub(super) fn forgive(&self, node: &PublicKey) {
        let mut opinion = self.opinion();
        opinion.strikes.remove(node);
        opinion.marks.remove(node);
    }

    /// Zero for a node in good standing; higher is worse.
    pub(super) fn latest_strike(&self, node: &PublicKey) -> u64 {
        self.opinion().strikes.get(node).copied().unwrap_or(0)
    }

    fn opinion(&self) -> MutexGuard<'_, Opinion> {
        self.0.lock().expect("nothing panics while it holds the bench")
    }
}
