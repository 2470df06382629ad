//! A few of the log's blocks, ever fewer the older they are, by which a follower that jumps to a snapshot tells its branch.
//!
//! Two states always have a landmark in common that is within a third of the way between them, counted back from the earlier.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

/// A block is kept for this many times as long as the highest power of two in its height. So four of each power are.
const SPAN: u64 = 8;

/// Blocks' digests, by their heights.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Landmarks(BTreeMap<u64, Digest>);

impl Landmarks {
    pub fn pass(&mut self, height: u64, digest: Digest) {
        self.0.insert(height, digest);
        self.0.retain(|&kept, _| height.saturating_sub(kept) / SPAN < kept & kept.wrapping_neg());
    }

    /// The last block's height.
    pub fn height(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(&height, _)| height)
    }

    /// The first height that both have, with different blocks.
    pub fn differ(&self, other: &Self) -> Option<u64> {
        let differs = |(height, ours): &(&u64, &Digest)| other.0.get(height).is_some_and(|theirs| theirs != *ours);
        self.0.iter().find(differs).map(|(&height, _)| height)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_branch_is_seen_if_it_is_a_third_as_long_as_the_jump() {
        let after = |forked: u64, last: u64| {
            let mut landmarks = Landmarks::default();
            (1..=last).for_each(|height| landmarks.pass(height, Digest([u8::from(height > forked); 32])));
            landmarks
        };
        for (known, jump) in (1000..1040).flat_map(|known| [1, 7, 30, 200, 1500].map(|jump| (known, jump))) {
            let snapshot = after(u64::MAX, known + jump);
            assert_eq!(snapshot.differ(&after(u64::MAX, known)), None);
            assert!(snapshot.differ(&after(known - jump.div_ceil(3), known)).is_some(), "{known} {jump}");
            assert!(snapshot.0.len() <= 4 * 12);
        }
    }
}
