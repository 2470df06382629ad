//! An append-only Merkle forest: one perfect tree for each set bit of the number of leaves.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

fn parent(left: &Digest, right: &Digest) -> Digest {
    Digest::of("merkle branch", &(left, right))
}

/// The roots of the forest, tallest first. They commit to every leaf and its index, in logarithmic space.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Accumulator {
    count: u64,
    roots: Vec<Digest>,
}

impl Accumulator {
    /// How many leaves.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// Whether it has as many leaves as another, and a root for each of their trees.
    pub(crate) fn has_shape_of(&self, other: &Self) -> bool {
        (self.count, self.roots.len()) == (other.count, other.roots.len())
    }

    /// Whether it has a root for each of its trees.
    pub(crate) fn is_well_formed(&self) -> bool {
        self.roots.len() == self.count.count_ones() as usize
    }

    pub(crate) fn push(&mut self, leaf: Digest) {
        let merged = self.roots.len() - self.count.trailing_ones() as usize;
        let root = self.roots.drain(merged..).rev().fold(leaf, |right, left| parent(&left, &right));
        self.roots.push(root);
        self.count += 1;
    }

    /// Whether `path` leads from `leaf`, at `index`, to the root above it.
    pub fn contains(&self, index: u64, leaf: Digest, path: &[Digest]) -> bool {
        let Some(height) = height_above(index, self.count).filter(|&height| height == path.len()) else { return false };
        let root = path.iter().enumerate().fold(leaf, |node, (level, sibling)| match index >> level & 1 {
            0 => parent(&node, sibling),
            _ => parent(sibling, &node),
        });
        self.roots.get((self.count >> height).count_ones() as usize - 1) == Some(&root)
    }
}

/// The height of the tree that holds leaf `index` of `count`.
fn height_above(index: u64, count: u64) -> Option<usize> {
    (index < count).then(|| (index ^ count).ilog2() as usize)
}

/// The forest from some leaf on, at two hashes a leaf. It answers for every size that it has had.
#[derive(Debug, Default)]
pub struct Tree {
    /// How many leaves came before those that it has.
    start: u64,
    /// Each begins with a left child, so that every node has its sibling.
    levels: Vec<Vec<Digest>>,
}

impl Tree {
    /// Goes on from some leaves of which it knows only the roots.
    pub fn after(base: &Accumulator) -> Self {
        let mut roots = base.roots.iter().rev().copied();
        let level = |height| Vec::from_iter((base.count >> height & 1 == 1).then(|| roots.next()).flatten());
        Self { start: base.count, levels: (0..u64::BITS - base.count.leading_zeros()).map(level).collect() }
    }

    /// The index of the first leaf that it can prove.
    pub fn start(&self) -> u64 {
        self.start
    }

    /// How many leaves, those before its start included.
    pub fn count(&self) -> u64 {
        self.levels.first().map_or(0, |leaves| (self.start & !1) + leaves.len() as u64)
    }

    /// Appends a leaf.
    pub fn push(&mut self, leaf: Digest) {
        let mut node = leaf;
        for level in &mut self.levels {
            level.push(node);
            match level.as_slice() {
                [.., left, right] if level.len() % 2 == 0 => node = parent(left, right),
                _ => return,
            }
        }
        self.levels.push(vec![node]);
    }

    /// One of the leaves that it can prove.
    pub fn leaf(&self, index: u64) -> Option<Digest> {
        (self.start..self.count()).contains(&index).then(|| self.node(0, index))
    }

    /// The accumulator of the first `count` leaves, if it has had that size.
    pub fn accumulator(&self, count: u64) -> Option<Accumulator> {
        let heights = (0..self.levels.len()).rev().filter(|height| count >> height & 1 == 1);
        let roots = heights.map(|height| self.node(height, (count >> height) - 1));
        (self.start..=self.count()).contains(&count).then(|| Accumulator { count, roots: roots.collect() })
    }

    /// The siblings from leaf `index` up to its root among the first `count` leaves.
    pub fn path(&self, index: u64, count: u64) -> Option<Vec<Digest>> {
        let height = height_above(index, count).filter(|_| self.start <= index && count <= self.count())?;
        Some((0..height).map(|level| self.node(level, index >> level ^ 1)).collect())
    }

    fn node(&self, height: usize, index: u64) -> Digest {
        self.levels[height][(index - (self.start >> height & !1)) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_proves_one_leaf_at_one_index_for_every_past_size() {
        let leaf = |index: u64| Digest::of("leaf", &index);
        let mut tree = Tree::default();
        (0..40).for_each(|index| tree.push(leaf(index)));
        let mut accumulator = Accumulator::default();
        for count in 1..=40 {
            accumulator.push(leaf(count - 1));
            assert_eq!(tree.accumulator(count).as_ref(), Some(&accumulator));
            for index in 0..count {
                let path = tree.path(index, count).unwrap();
                assert!((0..=40).all(|other| accumulator.contains(other, leaf(index), &path) == (other == index)));
                assert!(!accumulator.contains(index, leaf(99), &path));
            }
        }
        assert_eq!((tree.accumulator(41), tree.path(3, 41), tree.path(7, 7)), (None, None, None));
    }

    #[test]
    fn a_tree_that_starts_late_proves_the_same_of_all_that_follows() {
        let (leaf, mut whole) = (|index: u64| Digest::of("leaf", &index), Tree::default());
        (0..40).for_each(|index| whole.push(leaf(index)));
        for start in 0..=40 {
            let mut late = Tree::after(&whole.accumulator(start).unwrap());
            (start..40).for_each(|index| late.push(leaf(index)));
            for count in 0..=41 {
                assert_eq!(late.accumulator(count), whole.accumulator(count).filter(|_| count >= start));
                assert!(
                    (0..41).all(|index| late.path(index, count) == whole.path(index, count).filter(|_| index >= start))
                );
            }
        }
    }
}
