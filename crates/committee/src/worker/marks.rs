//! A running tally of lost time, in timeouts. Honest members cause some, and liars far more.

use std::collections::BTreeMap;

use crate::{Committee, PublicKey};

/// Less than this makes nobody stand out.
const FEWEST: f32 = 3.0;
/// When anybody has more, everybody's are halved. A ceiling would in the end make all look alike.
const MOST: f32 = 128.0;

#[derive(Default)]
pub(super) struct Marks(BTreeMap<PublicKey, f32>);

impl Marks {
    pub fn add(&mut self, node: PublicKey, more: f32) {
        let own = self.0.entry(node).or_default();
        *own += more;
        if *own > MOST {
            self.0.values_mut().for_each(|marks| *marks /= 2.0);
        }
    }

    /// Takes away an eighth of a node's.
    pub fn credit(&mut self, node: PublicKey) {
        self.0.entry(node).and_modify(|marks| *marks *= 0.875);
    }

    pub fn clear(&mut self, node: &PublicKey) {
        self.0.remove(node);
    }

    /// Whether a member has twice as much as 2t+1 of its committee, as at most t can.
    pub fn stands_out(&self, committee: &Committee, node: &PublicKey) -> bool {
        let comparable = |own| committee.members.iter().filter(|it| self.0.get(&it.id) >= Some(&(own / 2.0))).count();
        self.0.get(node).is_some_and(|&own| own >= FEWEST && comparable(own) <= committee.t())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{EpochKey, Member};

    fn outliers(marks: &Marks) -> Vec<u8> {
        let member = |index| Member { id: PublicKey([index; 32]), epoch_key: EpochKey([0; 32]) };
        let committee = Committee { members: (0..7).map(member).collect() };
        (0..7).filter(|&index| marks.stands_out(&committee, &member(index).id)).collect()
    }

    #[test]
    fn a_few_stand_out_until_they_mend_and_nobody_does_when_many_are_marked() {
        let mut marks = Marks::default();
        for _ in 0..1000 {
            [2.25, 2.25, 0.25, 0.25, 0.25]
                .into_iter()
                .zip(0..)
                .for_each(|(more, index)| marks.add(PublicKey([index; 32]), more));
        }
        assert_eq!(outliers(&marks), [0, 1]);
        (0..30).for_each(|_| marks.credit(PublicKey([1; 32])));
        assert_eq!(outliers(&marks), [0]);
        (4..7).for_each(|index| marks.add(PublicKey([index; 32]), 100.0));
        assert_eq!(outliers(&marks), [0; 0]);
    }
}
