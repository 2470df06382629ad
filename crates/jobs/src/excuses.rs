//! Letting a few slow members miss chunks.
//!
//! A member that is left out of a chunk would have it summed again, and would lack what the next round takes from it. Either
//! costs the whole committee, which is how one slow member makes all slow. But a total needs only 2t+1 who have every chunk.
//! So the first t-1 members to be left out of a job are *excused*, until a total turns out to have too few holders.

use std::collections::BTreeSet;

use ledgerline_committee::{Committee, Place};
use tokio::sync::watch;

/// Whom one member has excused, in one job.
pub(super) struct Excuses {
    most: usize,
    /// `None` once they are withdrawn.
    excused: watch::Sender<Option<BTreeSet<Place>>>,
}

impl Excuses {
    pub(crate) fn new(committee: &Committee) -> Self {
        Self { most: committee.t().saturating_sub(1), excused: watch::Sender::new(Some(BTreeSet::new())) }
    }

    /// Excuses a member, if it may be.
    pub(crate) fn grant(&self, member: Place) -> bool {
        self.excused.send_if_modified(|excused| {
            let open = excused.as_mut().filter(|excused| excused.len() < self.most || excused.contains(&member));
            open.map(|excused| excused.insert(member)).is_some()
        })
    }

    /// How many of the members who answer a roll call must hold what the round before left, for it to be used.
    pub(crate) fn enough(&self, present: usize, quorum: usize) -> usize {
        let excused = self.excused.borrow().as_ref().map_or(0, BTreeSet::len);
        present.saturating_sub(excused).max(quorum + 1).min(present).max(quorum)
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
    use super::*;

    #[test]
    fn only_the_first_few_are_excused_and_nobody_once_a_total_was_short_of_holders() {
        let excuses = Excuses { most: 2, excused: watch::Sender::new(Some(BTreeSet::new())) };
        assert_eq!(excuses.enough(13, 9), 13);
        let granted = [4, 4, 5, 6, 5].map(|member| excuses.grant(member));
        assert_eq!(granted, [true, true, true, false, true]);
        assert_eq!([13, 12, 10, 8].map(|present| excuses.enough(present, 9)), [11, 10, 10, 9]);
        excuses.withdraw();
        assert_eq!((excuses.grant(4), excuses.enough(13, 9)), (false, 13));
    }
}
