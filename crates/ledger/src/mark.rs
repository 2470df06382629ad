//! Proving that a state is current, with no clock.
//!
//! Whoever is about to give a final word from what it has read, and not from what it has written, first makes up a *mark*.
//! No block can hold that before, so a state that follows from such a block has all that was final when the mark was made.
//! Many marks travel as the root of a hash tree, and a [`Trail`] leads from each to the root.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

/// The hashes that a mark is joined with, in order, each with whether it goes on the left.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Trail(Vec<(bool, Digest)>);

impl Trail {
    /// The root of some marks, of which there must be one at least, and each one's trail to it.
    pub fn gather(marks: &[Digest]) -> (Digest, Vec<Self>) {
        if let [only] = marks {
            return (*only, vec![Self::default()]);
        }
        let (left, right) = marks.split_at(marks.len() / 2);
        let ((left, mut lefts), (right, mut rights)) = (Self::gather(left), Self::gather(right));
        lefts.iter_mut().for_each(|trail| trail.0.push((false, right)));
        rights.iter_mut().for_each(|trail| trail.0.push((true, left)));
        lefts.append(&mut rights);
        (join(left, right), lefts)
    }

    /// Whether it is no longer than one tree can make it.
    pub fn is_short(&self) -> bool {
        self.0.len() <= 64
    }

    /// Where it leads from a mark. Nobody can have known that before the mark.
    pub fn follow(&self, mark: Digest) -> Digest {
        self.0.iter().fold(mark, |own, &(is_left, other)| if is_left { join(other, own) } else { join(own, other) })
    }

    /// This trail, and then another.
    pub fn then(mut self, next: &Self) -> Self {
        self.0.extend(&next.0);
        self
    }
}

fn join(left: Digest, right: Digest) -> Digest {
    Digest::of("two marks", &(left, right))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_mark_has_its_own_trail_to_the_root() {
        for count in 1..20 {
            let marks = Vec::from_iter((0..count).map(|index| Digest::of("mark", &index)));
            let (root, trails) = Trail::gather(&marks);
            assert!(trails.iter().zip(&marks).all(|(trail, &mark)| trail.follow(mark) == root));
            assert!(trails.iter().all(|trail| trail.follow(Digest::default()) != root));
        }
    }
}
