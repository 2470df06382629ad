//! One node's private opinion of the others. It decides whom to wait for, never what is true.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use super::marks::Marks;
use super::probation::Probations;
use super::slowness::{Slowness, Words};
use crate::{Committee, PublicKey, USUAL_RATE};

/// Who has been slow, absent or named. A node keeps one for all its tasks; clones share it.
#[derive(Clone, Default)]
pub struct SuspectList(Arc<Mutex<Opinion>>);

#[derive(Default)]
struct Opinion {
    /// The number of each node's latest strike. Crews take those struck longest ago, so nobody is left out for good, and
    /// once only liars get strikes, they sink below all the honest.
    strikes: BTreeMap<PublicKey, u64>,
    /// The number of each node's latest verdict.
    named: BTreeMap<PublicKey, u64>,
    /// Numbers the strikes and verdicts.
    count: u64,
    /// How long each node has kept this one waiting, in anybody's attempts. A lying coordinator can make the honest look late,
    /// so marks never outweigh a strike.
    lateness: Marks,
    /// How long each node's turns have come to nothing. It costs a node only its turns.
    waste: Marks,
    probations: Probations,
    absent: BTreeSet<PublicKey>,
    /// The bytes a second that each says it can send.
    rates: BTreeMap<PublicKey, u64>,
    words: Words,
    /// The senders of transfers that have been inconclusive since a new liar was last named.
    needed: BTreeSet<PublicKey>,
}

impl SuspectList {
    /// Notes a checked verdict on a node, which is also a strike.
    pub fn name(&self, node: PublicKey) {
        let number = self.strike(node);
        let mut opinion = self.opinion();
        if opinion.named.insert(node, number).is_none() {
            opinion.needed.clear();
        }
    }

    /// Whether a member has no turn to coordinate: it is among the last t of its committee to be named. If more have been, the
    /// committee can go on only if the earlier ones have been mended.
    pub fn is_barred(&self, committee: &Committee, node: &PublicKey) -> bool {
        let named = &self.opinion().named;
        let later = |number| committee.members.iter().filter(|member| named.get(&member.id) > Some(number)).count();
        named.get(node).is_some_and(|number| later(number) < committee.t())
    }

    /// Whether a member has been far later than most of its committee, or is bound to be.
    pub fn is_laggard(&self, committee: &Committee, node: &PublicKey) -> bool {
        self.lag(committee, node).is_some()
    }

    /// Takes a node's word on how many bytes a second it can send. A line that has recovered explains the node's strikes and marks.
    pub fn note_rate(&self, node: PublicKey, rate: Option<u64>) {
        let (Opinion { rates, probations, .. }, Some(rate)) = (&mut *self.opinion(), rate) else { return };
        if rates.insert(node, rate).is_some_and(Self::is_narrow) && !Self::is_narrow(rate) {
            probations.remit(&node);
        }
    }

    /// Whether a member with a line of so many bytes a second is [slow](Self::is_slow) among usual ones.
    pub fn is_narrow(rate: u64) -> bool {
        rate < USUAL_RATE * 2 / 3
    }

    /// What a node has last said, up to the usual rate.
    pub fn rate(&self, node: &PublicKey) -> u64 {
        self.opinion().rates.get(node).map_or(USUAL_RATE, |&rate| rate.min(USUAL_RATE))
    }

    /// Takes a node's word on how it has kept others waiting.
    pub fn note_slowness(&self, node: PublicKey, word: Slowness) {
        self.opinion().words.0.insert(node, word);
    }

    /// What a node has last said of that.
    pub fn slowness(&self, node: &PublicKey) -> Slowness {
        self.opinion().words.of(node)
    }

    /// Whether a member is slow by its own word, on which all agree. It keeps pausing or falls behind, or its line has under two thirds of the usual
    /// one, and of those of 2t+1 of its committee. Without t such members the others have half as much again to send, which is still quicker.
    /// A liar's word can make only itself so, or a member that honest ones outdo.
    pub fn is_slow(&self, committee: &Committee, node: &PublicKey) -> bool {
        let falls_behind = self.opinion().words.falls_behind(committee, node);
        falls_behind || self.keeps_pausing(committee, node) || self.is_outdone(committee, self.rate(node) * 3 / 2)
    }

    /// Whether its line has under half, or it pauses a lot. Measured rates swing by a third, so no work is thrown away for less.
    pub(super) fn is_very_slow(&self, committee: &Committee, node: &PublicKey) -> bool {
        let pauses_a_lot = self.slowness(node).paused >= Slowness::MOST_PAUSED && self.keeps_pausing(committee, node);
        self.is_outdone(committee, self.rate(node) * 2) || pauses_a_lot
    }

    fn keeps_pausing(&self, committee: &Committee, node: &PublicKey) -> bool {
        self.opinion().words.keeps_pausing(committee, node)
    }

    /// Whether a member keeps pausing, and there is a crew without the likes of it. Its next pause is then not waited out.
    pub fn is_better_spared(&self, committee: &Committee, node: &PublicKey) -> bool {
        let reliable = committee.members.iter().filter(|member| self.is_reliable(committee, &member.id));
        self.keeps_pausing(committee, node) && reliable.count() >= committee.quorum()
    }

    /// Orders laggards, the better first. Those who are slow only by their word are at least not known to stall.
    pub(super) fn lag(&self, committee: &Committee, node: &PublicKey) -> Option<(bool, Slowness)> {
        let is_late = self.opinion().lateness.stands_out(committee, node);
        (is_late || self.is_slow(committee, node)).then(|| (is_late, self.slowness(node)))
    }

    fn is_outdone(&self, committee: &Committee, bar: u64) -> bool {
        bar < USUAL_RATE
            && committee.members.iter().filter(|member| self.rate(&member.id) > bar).count() >= committee.quorum()
    }

    /// Whether a member's turns have come to nothing far more often than those of most of its committee.
    pub fn wastes_turns(&self, committee: &Committee, node: &PublicKey) -> bool {
        self.opinion().waste.stands_out(committee, node)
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
        opinion.probations.restart(&node);
        opinion.strikes.insert(node, opinion.count);
        opinion.count
    }

    pub(super) fn mark(&self, node: PublicKey, timeouts: f32) {
        self.opinion().lateness.add(node, timeouts);
    }

    /// Notes that a member has let its turn go by, or that its attempt has stalled.
    pub fn mark_coordinator(&self, node: PublicKey, timeouts: f32) {
        self.opinion().waste.add(node, timeouts);
    }

    /// Notes that an attempt has succeeded.
    pub(super) fn credit(&self, coordinator: PublicKey, speakers: impl Iterator<Item = PublicKey>) {
        let mut opinion = self.opinion();
        opinion.waste.credit(coordinator);
        speakers.for_each(|node| opinion.lateness.credit(node));
    }

    /// Notes that a member has been prompt, and forgives it all but a verdict once it has been so often enough.
    pub(super) fn note_promptness(&self, committee: &Committee, node: PublicKey) {
        let Opinion { strikes, named, lateness, waste, probations, .. } = &mut *self.opinion();
        let is_marked = lateness.stands_out(committee, &node) || waste.stands_out(committee, &node);
        if !named.contains_key(&node) && probations.serve(node, is_marked || strikes.contains_key(&node)) {
            strikes.remove(&node);
            lateness.clear(&node);
            waste.clear(&node);
        }
    }

    /// Clears all that could keep a sender out of a plan, since one that is left out has no way to earn its place back.
    pub(super) fn forgive(&self, node: &PublicKey) {
        let mut opinion = self.opinion();
        opinion.strikes.remove(node);
        opinion.lateness.clear(node);
        opinion.needed.insert(*node);
    }

    /// Whether it may take a sender's shares to outvote a liar, however slow that sender is.
    pub(super) fn is_needed(&self, node: &PublicKey) -> bool {
        self.opinion().needed.contains(node)
    }

    /// Zero for a node in good standing; higher is worse.
    pub(super) fn latest_strike(&self, node: &PublicKey) -> u64 {
        self.opinion().strikes.get(node).copied().unwrap_or(0)
    }

    fn opinion(&self) -> MutexGuard<'_, Opinion> {
        self.0.lock().expect("nothing panics while it holds the bench")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EpochKey, Member};

    /// Those of seven who are slow, if the first few say that they have lines of so many Mbit/s.
    fn slow(mbit: &[u64]) -> Vec<u8> {
        let member = |index| Member { id: PublicKey([index; 32]), epoch_key: EpochKey([0; 32]) };
        let (committee, suspect_list) = (Committee { members: (0..7).map(member).collect() }, SuspectList::default());
        mbit.iter()
            .zip(0..)
            .for_each(|(mbit, index)| suspect_list.note_rate(member(index).id, Some(mbit.saturating_mul(125_000))));
        (0..7).filter(|&index| suspect_list.is_slow(&committee, &member(index).id)).collect()
    }

    #[test]
    fn a_member_that_was_struck_while_its_line_was_narrow_is_forgiven_once_that_has_recovered() {
        let (node, suspect_list) = (PublicKey([0; 32]), SuspectList::default());
        let committee = Committee { members: vec![Member { id: node, epoch_key: EpochKey([0; 32]) }; 4] };
        suspect_list.strike(node);
        let is_struck = [USUAL_RATE, USUAL_RATE / 5, USUAL_RATE].map(|rate| {
            suspect_list.note_rate(node, Some(rate));
            suspect_list.note_promptness(&committee, node);
            suspect_list.latest_strike(&node) > 0
        });
        assert_eq!(is_struck, [true, true, false]);
    }

    #[test]
    fn a_member_is_slow_only_if_a_faster_crew_is_left_and_boasting_liars_make_nobody_so() {
        assert_eq!([slow(&[10]), slow(&[50, 10, 0, 30])], [vec![0], vec![1, 2]]);
        assert_eq!([slow(&[27]), slow(&[35])], [vec![0], vec![]]);
        assert!(slow(&[10, 10, 10]).is_empty());
        assert!(slow(&[u64::MAX, u64::MAX, 10, 10, 10, 10, 10]).is_empty());
        assert!(slow(&[50, 1000, 1000, 1000, 1000, 1000, 1000]).is_empty());
    }
}
