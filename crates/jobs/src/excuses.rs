//! Letting a few slow members miss chunks.
//!
//! A member that is left out of a chunk would have it summed again, and would lack what the next round takes from it. Either
//! costs the whole committee, which is how one slow member makes all slow. But a total needs only 2t+1 who have every chunk.
//! So up to t who are left out of a job are *excused*, until a total turns out to have too few holders. The last of those places
//! is only for a member that is slow by its own word, since any other is soon done, and is a holder to spare.

use std::collections::BTreeSet;

use ledgerline_committee::{Committee, Place, SuspectList};
use tokio::sync::watch;

/// Whom one member has excused, in one job.
pub(super) struct Excuses {
    committee: Committee,
    suspect_list: SuspectList,
    /// `None` once they are withdrawn.
    excused: watch::Sender<Option<BTreeSet<Place>>>,
}

impl Excuses {
    pub(crate) fn new(committee: Committee, suspect_list: SuspectList) -> Self {
        Self { committee, suspect_list, excused: watch::Sender::new(Some(BTreeSet::new())) }
    }

    /// Excuses a member, if it may be.
    pub(crate) fn grant(&self, member: Place) -> bool {
        let Self { committee, suspect_list, .. } = self;
        let is_slow = |&seat: &Place| suspect_list.is_slow(committee, &committee.members[seat].id);
        let has_room = |excused: &BTreeSet<Place>| match is_slow(&member) {
            true => excused.len() < committee.t(),
            false => {
                (0..committee.n()).filter(|seat| excused.contains(seat) || is_slow(seat)).count() + 1 < committee.t()
            }
        };
        self.excused.send_if_modified(|excused| {
            let open = excused.as_mut().filter(|excused| excused.contains(&member) || has_room(excused));
            open.map(|excused| excused.insert(member)).is_some()
        })
    }

    /// How many of the members who answer a roll call must hold what the round before left, for it to be used.
    pub(crate) fn enough(&self, present: usize, quorum: usize) -> usize {
        let excused = self.excused.borrow().as_ref().map_or(0, BTreeSet::len);
        let spare = usize::from(excused < self.committee.t());
        present.saturating_sub(excused).max(quorum + spare).min(present).max(quorum)
    }

    pub(crate) fn withdraw(&self) {
        self.excused.send_replace(None);
    }

    pub(crate) async fn withdrawn(&self) {
        _ = self.excused.subscribe().wait_for(Option::is_none).await;
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_committee::{EpochKey, Member, PublicKey, Slowness};

    use super::*;

    /// Those of a committee of ten, of which some keep pausing.
    fn excuses(slow: &[u8]) -> Excuses {
        let member = |index| Member { id: PublicKey([index; 32]), epoch_key: EpochKey([0; 32]) };
        let suspect_list = SuspectList::default();
        slow.iter().for_each(|&index| suspect_list.note_slowness(member(index).id, Slowness::LEAST));
        Excuses::new(Committee { members: (0..10).map(member).collect() }, suspect_list)
    }

    #[test]
    fn all_of_t_slow_members_are_excused_and_no_other_takes_their_places() {
        let excuses = excuses(&[1, 2, 3]);
        assert_eq!([4, 1, 2, 3, 4].map(|member| excuses.grant(member)), [false, true, true, true, false]);
        assert_eq!(excuses.enough(10, 7), 7);
    }

    #[test]
    fn only_the_first_few_are_excused_and_nobody_once_a_total_was_short_of_holders() {
        let excuses = excuses(&[]);
        assert_eq!(excuses.enough(13, 9), 13);
        let granted = [4, 4, 5, 6, 5].map(|member| excuses.grant(member));
        assert_eq!(granted, [true, true, true, false, true]);
        assert_eq!([13, 12, 10, 8].map(|present| excuses.enough(present, 9)), [11, 10, 10, 9]);
        excuses.withdraw();
        assert_eq!((excuses.grant(4), excuses.enough(13, 9)), (false, 13));
    }
}
