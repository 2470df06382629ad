//! What a coordinator learns about inputs from its own failures.
//!
//! Liars can make a sharing that only t+1 honest members hold, claim it, and then give wrong shares. All are heard, no
//! 2t+1 agree, and nothing tells who lied. So the sharing takes the blame, and its rivals get their turn.
//! Or they play along, and the result is as thin as the input. So it takes the blame too if the result is wanted again, or
//! if it leaves the coordinator itself out.
//!
//! That is not enough where there are several slots, for a good sharing is blamed with the thin one beside it, nor where liars make
//! fresh ones. But only a lying coordinator makes a sharing thin on purpose. So every other try is on one maker's, and each has its turn.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::{Input, Program};

#[derive(Default)]
pub(super) struct Doubts {
    /// For each input, how often choosing it has come to nothing while some members lacked it.
    inputs: BTreeMap<Input, u32>,
    /// How often that has come of leaning on each maker.
    makers: BTreeMap<u8, u32>,
    /// On whom the last choice leant.
    maker: Option<u8>,
    failures: u32,
}

/// By slot, the inputs that a quorum offer.
type Rivals = BTreeMap<usize, Vec<Input>>;

impl Doubts {
    pub fn raise(&mut self, inputs: &[Input]) {
        inputs.iter().for_each(|&input| *self.inputs.entry(input).or_default() += 1);
        self.maker.into_iter().for_each(|maker| *self.makers.entry(maker).or_default() += 1);
        self.failures += 1;
    }

    /// Has the program choose among the least doubted inputs of each slot or, if those will not do, among all.
    pub fn choose(&mut self, program: &impl Program, offers: &[&[Input]], quorum: usize) -> Option<Vec<Input>> {
        if self.failures == 0 {
            return program.choose(offers, quorum);
        }
        let rivals = rivals(offers, quorum);
        let narrowed = |maker: Option<u8>| {
            let rank = |input: &Input| (Some(input.maker()) != maker, self.inputs.get(input));
            let least = BTreeMap::from_iter(rivals.iter().map(|(slot, rivals)| (slot, rivals.iter().map(rank).min())));
            let is_least = |input: &Input| least.get(&input.slot) == Some(&Some(rank(input)));
            let offers = Vec::from_iter(offers.iter().map(|it| Vec::from_iter(it.iter().copied().filter(is_least))));
            Some((maker, program.choose(&Vec::from_iter(offers.iter().map(Vec::as_slice)), quorum)?))
        };
        let makers = if self.failures.is_multiple_of(2) { self.makers_in_turn(&rivals) } else { Vec::new() };
        let narrowed = makers.into_iter().map(Some).chain([None]).find_map(narrowed);
        let (maker, inputs) = narrowed.or_else(|| Some((None, program.choose(offers, quorum)?)))?;
        self.maker = maker;
        Some(inputs)
    }

    /// Those who have been tried least come first, and of them whoever has made something for the most slots.
    fn makers_in_turn(&self, rivals: &Rivals) -> Vec<u8> {
        let mut slots = BTreeMap::<u8, BTreeSet<usize>>::new();
        for input in rivals.values().filter(|rivals| rivals.len() > 1).flatten() {
            slots.entry(input.maker()).or_default().insert(input.slot);
        }
        let mut makers = Vec::from_iter(slots.keys().copied());
        makers.sort_by_key(|maker| (self.makers.get(maker), Reverse(slots[maker].len())));
        makers
    }
}

fn rivals(offers: &[&[Input]], quorum: usize) -> Rivals {
    let (mut holders, mut rivals) = (BTreeMap::<Input, usize>::new(), Rivals::new());
    for &input in offers.iter().flat_map(|&offer| BTreeSet::from_iter(offer)) {
        *holders.entry(input).or_default() += 1;
    }
    for (input, _) in holders.into_iter().filter(|&(_, count)| count >= quorum) {
        rivals.entry(input.slot).or_default().push(input);
    }
    rivals
}
