//! What a conductor learns about inputs from its own failures.
//!
//! Liars can make a sharing that only t+1 honest members hold, claim it, and then give wrong shares. All are heard, no
//! 2t+1 agree, and nothing tells who lied. So the sharing takes the blame, and its rivals get their turn.
//! Or they play along, and the result is as thin as the input. So it takes the blame too if the result is wanted again, or
//! if it leaves the conductor itself out.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Input, Program};

/// For each input, how often choosing it has come to nothing while some members lacked it.
#[derive(Default)]
pub(super) struct Doubts(BTreeMap<Input, u32>);

impl Doubts {
    pub fn raise(&mut self, inputs: &[Input]) {
        inputs.iter().for_each(|&input| *self.0.entry(input).or_default() += 1);
    }

    /// Has the program choose among the least doubted inputs of each slot or, if those will not do, among all.
    pub fn choose(&self, program: &impl Program, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        if self.0.is_empty() {
            return program.choose(offers, quorum);
        }
        let least = self.least_by_slot(offers, quorum);
        let is_least = |input: &Input| least.get(&input.slot) == Some(&self.of(input));
        let narrowed: Vec<Vec<_>> =
            offers.iter().map(|offer| offer.iter().copied().filter(is_least).collect()).collect();
        let narrowed: Vec<_> = narrowed.iter().map(Vec::as_slice).collect();
        program.choose(&narrowed, quorum).or_else(|| program.choose(offers, quorum))
    }

    /// For each slot, the least doubt about an input that `quorum` offers contain.
    fn least_by_slot(&self, offers: &[&[Input]], quorum: usize) -> BTreeMap<usize, u32> {
        let mut holders = BTreeMap::<&Input, usize>::new();
        offers
            .iter()
            .flat_map(|&offer| BTreeSet::from_iter(offer))
            .for_each(|input| *holders.entry(input).or_default() += 1);
        let mut least = BTreeMap::new();
        for (input, _) in holders.into_iter().filter(|&(_, count)| count >= quorum) {
            let doubt = least.entry(input.slot).or_insert(u32::MAX);
            *doubt = self.of(input).min(*doubt);
        }
        least
    }

    fn of(&self, input: &Input) -> u32 {
        self.0.get(input).copied().unwrap_or(0)
    }
}
