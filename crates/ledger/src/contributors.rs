//! Counting the drivers who have contributed since a version, in bounded room. The count is never too high.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::PublicKey;
use ledgerline_sharing::Digest;

use crate::present::Present;
use crate::{Feature, Parameters};

/// So many times the gap of contributors are remembered by their pseudonyms.
const SPARE: usize = 2;
/// Each of the others sets one of so many bits, since the first may yet withdraw.
const BITS: usize = 2048;

/// The driver of an upload that the next version will hold.
pub(crate) struct Contributor {
    pub driver: PublicKey,
    /// Whether it brings that version nearer.
    pub counts: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Contributors {
    first: BTreeSet<PublicKey>,
    /// These came with rules 3, and so are encoded at the end of the state.
    #[borsh(skip)]
    pub others: [u64; BITS / 64],
}

impl Contributors {
    pub fn note(&mut self, drivers: &[Contributor], Present { parameters, rules, .. }: &Present) {
        let counts_others = rules.has(Feature::CountedContributors) && parameters.has_editions();
        for Contributor { driver, .. } in drivers.iter().filter(|it| it.counts) {
            let (word, bit) = place(driver);
            if self.first.contains(driver) || self.others[word] & bit != 0 {
                continue;
            } else if self.first.len() < SPARE * parameters.version_gap as usize {
                self.first.insert(*driver);
            } else if counts_others {
                self.others[word] |= bit;
            }
        }
    }

    /// Keeps only those who still count. Any who do not are among the `excluded`.
    pub fn recount(&mut self, excluded: &[PublicKey], counts: impl Fn(&PublicKey) -> bool) {
        let gone = excluded.iter().filter(|driver| !counts(driver) && !self.first.contains(driver));
        gone.map(place).for_each(|(word, bit)| self.others[word] &= !bit);
        self.first.retain(counts);
    }

    /// For when drivers who cannot be named have ceased to count.
    pub fn forget_others(&mut self) {
        self.others.fill(0);
    }

    /// Those who are remembered by their pseudonyms.
    pub fn named(&self) -> impl Iterator<Item = PublicKey> {
        self.first.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.count() == 0
    }

    fn count(&self) -> usize {
        self.first.len() + self.others.iter().map(|word| word.count_ones() as usize).sum::<usize>()
    }

    /// How far they are short of the gap, without those of the first who may be reserved. The others are too many to matter.
    pub fn lacking_unreserved(&self, parameters: &Parameters) -> usize {
        let reserved = self.first.iter().filter(|driver| crate::sample::may_be_reserved(driver)).count();
        (parameters.version_gap as usize).saturating_sub(self.count() - reserved)
    }

    /// How far they are short of the gap.
    pub fn lacking(&self, parameters: &Parameters) -> usize {
        (parameters.version_gap as usize).saturating_sub(self.count())
    }
}

/// A driver's bit, and the word that has it.
fn place(driver: &PublicKey) -> (usize, u64) {
    let Digest([low, high, ..]) = Digest::of("contributor", driver);
    let index = usize::from(u16::from_le_bytes([low, high])) % BITS;
    (index / 64, 1 << (index % 64))
}
