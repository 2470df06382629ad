//! Roughly how large each of a partition's batches is. After a bulk load, one may be a thousand times another.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Extent, Partition, Ranges};

/// Neighbours are merged only while they make up a sixteenth of the whole at most, which bounds the error.
const MOST_STRETCHES: usize = 32;

/// Stretches of batches from the first on, each as its end and its size in rows. Before rules 5 there are none.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sizes(Vec<(u64, u64)>);

impl Sizes {
    /// Takes in the next batches.
    pub fn add(&mut self, batches: Extent) {
        let end = self.0.last().map_or(0, |last| last.0) + batches.batches;
        self.0.extend((batches.batches > 0).then_some((end, batches.to_hand_over())));
        if self.0.len() > MOST_STRETCHES {
            let both = |at: usize| self.0[at].1.saturating_add(self.0[at + 1].1);
            let least = (0..MOST_STRETCHES).min_by_key(|&at| both(at)).expect("there are stretches");
            self.0[least + 1].1 = both(least);
            self.0.remove(least);
        }
    }

    /// Follows a split.
    pub fn halve(&mut self) {
        self.0.iter_mut().for_each(|(_, size)| *size = size.div_ceil(2));
    }

    fn stretches(&self) -> impl Iterator<Item = (Range<u64>, u64)> {
        self.0.iter().scan(0, |start, &(end, size)| Some((std::mem::replace(start, end)..end, size)))
    }
}

impl Partition {
    /// How much some saved batches are to hand over, in units that serve only to compare.
    pub(crate) fn weigh(&self, batches: &Ranges) -> u128 {
        let of_stretch = |(stretch, size): (Range<u64>, u64)| {
            let within = batches.below(stretch.end).without(&(0..stretch.start).into());
            u128::from(self.retired.weigh(&within)) * u128::from(size) / u128::from(stretch.end - stretch.start)
        };
        self.sizes
            .stretches()
            .map(of_stretch)
            .reduce(|a, b| a + b)
            .unwrap_or_else(|| self.retired.weigh(batches).into())
    }
}
