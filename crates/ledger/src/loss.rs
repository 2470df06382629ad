//! Batches that too few members hold, and giving them up.

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_committee::Committee;
use ledgerline_sharing::Digest;

use crate::{Partition, Position, Ranges, Rejection, Roster, Rules, Seats, State};

/// What the member groups saw when they began to sign for a loss. Signatures take days and can be kept, so they count only
/// against members who have lacked the batches, or been away, ever since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outage {
    /// The log's position.
    pub position: Position,
    /// The last registration that had closed.
    pub registration: u64,
    /// The batches have fewer holders than this.
    pub needed: u32,
}

impl Outage {
    /// As a state has it.
    pub fn in_state(state: &State, needed: usize) -> Self {
        Self { position: state.position(), registration: state.roster().counted(), needed: needed as u32 }
    }
}

impl Partition {
    /// The batches that no committee can have `needed` holders of among those `present`, but for those that are given up.
    pub fn scarce(&self, needed: usize, present: impl Fn(&Committee) -> Seats) -> Ranges {
        self.scarce_since(Position(u64::MAX), needed, present)
    }

    /// Those that have been scarce all through an outage.
    pub(crate) fn scarce_throughout(&self, outage: Outage, roster: &Roster) -> Ranges {
        let needed = self.committee.quorum().min(outage.needed as usize);
        let scarce = self
            .scarce_since(outage.position, needed, |committee| roster.serving_since(outage.registration, committee));
        self.lost_with(&scarce, needed, roster)
    }

    fn scarce_since(&self, since: Position, needed: usize, present: impl Fn(&Committee) -> Seats) -> Ranges {
        let kept = Ranges::from(0..self.extent.batches).without(&self.lost);
        self.custodies().fold(kept.clone(), |scarce, custody| {
            let missing = present(&custody.committee).iter().filter_map(|seat| custody.lacked_since(since, seat));
            scarce.without(&held_by(needed, &kept, missing))
        })
    }

    /// The batches that the member groups could give up. No receipt is given for those.
    pub fn in_doubt(&self, roster: &Roster) -> Ranges {
        self.scarce(self.committee.quorum(), |committee| roster.serving(committee))
    }

    /// Whether some batches have all been given up.
    pub fn has_given_up(&self, batches: &Ranges) -> bool {
        batches.is_tidy_below(self.extent.batches) && !batches.is_empty() && batches.without(&self.lost).is_empty()
    }

    /// Gives up some of the batches that are `lost`, so that nobody lacks them any more. Returns a position that none of them was saved before.
    ///
    /// With t liars among them, 2t holders may be unable to rescue a batch. So it is the groups who judge, below a quorum.
    pub(crate) fn give_up(
        &mut self,
        rules: Rules,
        at: Position,
        lost: &Ranges,
        batches: &Ranges,
    ) -> Result<Position, Rejection> {
        let is_tidy = batches.is_tidy_below(self.extent.batches) && !batches.is_empty();
        let first_saved = self.first_saved.filter(|_| is_tidy).ok_or(Rejection::Malformed)?;
        if !batches.without(lost).is_empty() {
            return Err(Rejection::NotLost);
        }
        self.lost.add(batches);
        self.dissolve_row_groups(rules);
        self.drop_draft();
        if self.lost.count() == self.extent.batches {
            self.begin_again();
        }
        if self.give_up_tables() {
            self.retiring.renumbered = at;
        }
        self.custodies_mut().for_each(|custody| custody.give_up(batches));
        Ok(first_saved)
    }

    /// The records may have gone with the shares, and no member can work without those that it is meant to have. So a
    /// partition that has lost everything forgets them too, and its latest committee sits at once under a new tenure.
    fn begin_again(&mut self) {
        let committee = self.latest().committee.clone();
        self.sitting = self.next_custody(committee);
        (self.succession.incoming, self.succession.outgoing) = (None, Vec::new());
        (self.forgotten, self.head, self.first_saved) = (self.history.clone(), Digest::default(), None);
    }
}

/// Those of `all` that at least `needed` members hold, given what each is missing.
fn held_by(needed: usize, all: &Ranges, members: impl Iterator<Item = Ranges>) -> Ranges {
    let mut at_least = vec![Ranges::default(); needed + 1];
    at_least[0] = all.clone();
    for missing in members {
        for count in (0..needed).rev() {
            let gained = at_least[count].without(&missing);
            at_least[count + 1].add(&gained);
        }
    }
    at_least.swap_remove(needed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holders_are_counted_for_each_batch_and_not_for_all_together() {
        let (all, missing) = (Ranges::from(0..4), [0..1, 1..2, 2..4, 3..4].map(Ranges::from));
        let held = [1, 2, 3, 4].map(|needed| held_by(needed, &all, missing.iter().cloned()));
        assert_eq!(held, [all.clone(), all, Ranges::from(0..3), Ranges::default()]);
    }
}
