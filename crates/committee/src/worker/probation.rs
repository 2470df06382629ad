//! How a member that has been struck or marked earns its way back, at no cost to anybody: by being prompt where nobody waits for it.

use std::collections::BTreeMap;

use crate::PublicKey;

/// The attempts in which a member must be prompt to be forgiven for the first time. That is five minutes of uploads, or some twenty jobs.
const FIRST_TERM: f32 = 128.0;
/// Each term is so many times the last, so that a liar who serves it only to stall again gets few chances.
const GROWTH: f32 = 4.0;
/// What is left of a term after each attempt in good standing. A liar must be of use 1,400 times to undo one growth.
const REMISSION: f32 = 0.999;

#[derive(Default)]
pub(super) struct Probations(BTreeMap<PublicKey, Probation>);

struct Probation {
    served: f32,
    term: f32,
}

impl Probations {
    /// Notes that a node has been prompt. Returns whether it was under suspicion, and is no longer.
    pub fn serve(&mut self, node: PublicKey, is_suspected: bool) -> bool {
        let Probation { served, term } = self.0.entry(node).or_insert(Probation { served: 0.0, term: FIRST_TERM });
        *served = if is_suspected { *served + 1.0 } else { 0.0 };
        let is_over = *served >= *term;
        match (is_suspected, is_over) {
            (false, _) => *term = FIRST_TERM.max(*term * REMISSION),
            (true, true) => (*served, *term) = (0.0, *term * GROWTH),
            (true, false) => {}
        }
        is_over
    }

    /// Counts a first term as served. A later one is only shortened by that.
    pub fn remit(&mut self, node: &PublicKey) {
        self.0.entry(*node).or_insert(Probation { served: 0.0, term: FIRST_TERM }).served = FIRST_TERM;
    }

    /// Begins a node's term anew.
    pub fn restart(&mut self, node: &PublicKey) {
        self.0.get_mut(node).into_iter().for_each(|probation| probation.served = 0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_term_is_longer_than_the_last_unless_long_good_service_has_come_between() {
        let (mut probations, node) = (Probations::default(), PublicKey([0; 32]));
        let mut term = |good| {
            (0..good).for_each(|_| assert!(!probations.serve(node, false)));
            (1..).find(|_| probations.serve(node, true)).unwrap()
        };
        assert_eq!([0, 0, 0, 10_000].map(&mut term), [128, 512, 2048, 128]);
    }

    #[test]
    fn only_a_first_term_is_remitted_however_often_that_is_asked() {
        let (mut probations, node) = (Probations::default(), PublicKey([0; 32]));
        let mut is_forgiven = || {
            probations.remit(&node);
            probations.serve(node, true)
        };
        assert!(is_forgiven() && !(0..1000).any(|_| is_forgiven()));
    }
}
