//! The loads that a member has staged for one leader, and that the log has yet to take.
//!
//! A leader need never take them there, so it has room for one repair pipeline. A new load pushes out those that it overlaps. One
//! that the member has signed for is never pushed out, until the log takes it or no longer can.

use std::collections::VecDeque;

use ledgerline_ledger::{Ranges, Resharing};
use ledgerline_sharing::Digest;
use tokio::time::Instant;

#[derive(Default)]
pub struct Dock(VecDeque<Staged>);

struct Staged {
    name: Digest,
    batches: Ranges,
    /// When the member joined its first part.
    set_out: Instant,
    /// When the seat discards it in any case.
    until_ms: u64,
    /// When the member's last signature on it stops counting, if that is yet to come.
    signed_until_ms: Option<u64>,
}

impl Dock {
    /// The batches that a signature of this member's may still take to the log.
    pub(crate) fn pledged(&self) -> Ranges {
        let mut pledged = Ranges::default();
        self.0.iter().filter(|staged| staged.signed_until_ms.is_some()).for_each(|staged| pledged.add(&staged.batches));
        pledged
    }

    /// When the last of some loads set out.
    pub(crate) fn set_out(&self, names: &[Digest]) -> Option<Instant> {
        self.0.iter().filter(|staged| names.contains(&staged.name)).map(|staged| staged.set_out).max()
    }

    pub(crate) fn has(&self, name: &Digest) -> bool {
        self.0.iter().any(|staged| staged.name == *name)
    }

    /// Whether a load of some batches could come in without pushing out one that is pledged.
    pub(crate) fn has_room(&self, batches: &Ranges) -> bool {
        let pledged = || self.0.iter().filter(|staged| staged.signed_until_ms.is_some());
        pledged().count() < Resharing::MAX_LOADS && !pledged().any(|staged| staged.batches.meets(batches))
    }

    /// Takes a load in, if there is room. Returns the names of those that are to be discarded for it.
    pub(crate) fn admit(
        &mut self,
        name: Digest,
        batches: Ranges,
        set_out: Instant,
        until_ms: u64,
    ) -> Option<Vec<Digest>> {
        self.has_room(&batches).then_some(())?;
        let mut ousted = Vec::from_iter(self.0.iter().filter(|it| it.batches.meets(&batches)).map(|it| it.name));
        self.0.retain(|staged| !ousted.contains(&staged.name));
        if self.0.len() == Resharing::MAX_LOADS {
            let oldest = self.0.iter().position(|staged| staged.signed_until_ms.is_none())?;
            ousted.extend(self.0.remove(oldest).map(|it| it.name));
        }
        self.0.push_back(Staged { name, batches, set_out, until_ms, signed_until_ms: None });
        Some(ousted)
    }

    /// Whether it has all of some loads, and keeps them for as long as a signature of that time counts.
    pub(crate) fn can_pledge(&self, names: &[Digest], made_ms: u64) -> bool {
        let outlasts = |staged: &Staged| made_ms.saturating_add(Resharing::LIFE_MS) <= staged.until_ms;
        names.iter().all(|name| self.0.iter().any(|staged| staged.name == *name && outlasts(staged)))
    }

    /// Notes such a signature, unless it must not be given.
    pub(crate) fn pledge(&mut self, names: &[Digest], made_ms: u64) -> Option<()> {
        self.can_pledge(names, made_ms).then_some(())?;
        for staged in self.0.iter_mut().filter(|staged| names.contains(&staged.name)) {
            staged.signed_until_ms = staged.signed_until_ms.max(Some(made_ms + Resharing::LIFE_MS));
        }
        Some(())
    }

    /// Takes note of the log up to some time, and of which loads it has taken by then. Says whether that ends a pledge.
    pub(crate) fn follow(&mut self, now_ms: u64, is_taken: impl Fn(&Digest) -> bool) -> bool {
        let pledged = self.pledged();
        self.0.retain(|staged| now_ms <= staged.until_ms && !is_taken(&staged.name));
        self.0.iter_mut().for_each(|staged| _ = staged.signed_until_ms.take_if(|until_ms| *until_ms < now_ms));
        pledged != self.pledged()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNTIL_MS: u64 = 100_000;

    fn admit(dock: &mut Dock, name: u8, batch: u64) -> Option<Vec<u8>> {
        let ousted = dock.admit(Digest([name; 32]), (batch..batch + 1).into(), Instant::now(), UNTIL_MS)?;
        Some(ousted.iter().map(|name| name.0[0]).collect())
    }

    #[test]
    fn a_leader_has_one_copy_of_a_batch_staged_and_one_repair_pipeline_of_loads() {
        let mut dock = Dock::default();
        (0..Resharing::MAX_LOADS as u8).for_each(|name| assert_eq!(admit(&mut dock, name, name.into()), Some(vec![])));
        assert_eq!((admit(&mut dock, 100, 7), admit(&mut dock, 101, 500)), (Some(vec![7]), Some(vec![0])));
        assert_eq!(dock.pledge(&[Digest([7; 32])], 0), None);
    }

    #[test]
    fn other_loads_come_in_beside_those_that_are_signed_for_and_never_push_them_out() {
        let mut dock = Dock::default();
        for name in 0..Resharing::MAX_LOADS as u8 - 1 {
            assert_eq!(admit(&mut dock, name, name.into()), Some(vec![]));
            dock.pledge(&[Digest([name; 32])], 0).unwrap();
        }
        assert_eq!((admit(&mut dock, 100, 100), admit(&mut dock, 101, 101)), (Some(vec![]), Some(vec![100])));
        dock.pledge(&[Digest([101; 32])], 0).unwrap();
        assert_eq!(admit(&mut dock, 102, 102), None);
    }

    #[test]
    fn a_load_stays_for_as_long_as_a_signature_on_it_counts() {
        let (mut dock, names) = (Dock::default(), [Digest([1; 32])]);
        admit(&mut dock, 1, 0).unwrap();
        assert_eq!(dock.pledge(&names, UNTIL_MS - Resharing::LIFE_MS + 1), None);
        [1_000, 0].into_iter().for_each(|made_ms| dock.pledge(&names, made_ms).unwrap());
        assert!(!dock.follow(1_000 + Resharing::LIFE_MS, |_| false));
        assert_eq!(admit(&mut dock, 2, 0), None);
        assert!(dock.follow(1_001 + Resharing::LIFE_MS, |_| false));
        assert_eq!(admit(&mut dock, 2, 0), Some(vec![1]));
    }
}
