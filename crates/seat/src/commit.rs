//! Which sharings go into the store, and which leave it.
//!
//! A member may be the last of t+1 honest holders of any sharing that the log has taken, current or not. So each goes in,
//! in whatever order they come, and none leaves until it is [spent](super::formers), in a block that no decree can drop, and
//! a later sharing of its batch has been read back from this disk.

use std::collections::BTreeSet;

use ledgerline_ledger::Position;
use ledgerline_sharing::Digest;
use ledgerline_store::{BatchId, Error, Store};
use tokio::sync::watch;

use super::Index;

/// How many batches are read back together.
const WINDOW: u64 = 256;

/// Commits those of the `staged` files that the log has taken. This blocks.
pub(super) fn commit_taken(index: &watch::Sender<Index>, store: &Store, staged: &[Digest]) -> Result<(), Error> {
    let taken = index.borrow().taken(staged);
    taken.into_iter().map(|file| store.commit(file.first, file.saved_at.0)).fold(Ok(()), Result::and)
}

/// Has the store forget the sharings that were spent up to a position, as far as it can spare them. Returns whether it could
/// spare all. This blocks.
pub(super) fn forget_spent(index: &watch::Sender<Index>, store: &Store, through: Position) -> bool {
    let spent = index.borrow().spent.clone();
    let mut due = Vec::from_iter(spent.iter().filter(|(at, _)| *at <= through).map(|&(_, id)| id));
    due.sort();
    let spent = BTreeSet::from_iter(spent.into_iter().map(|(_, id)| id));
    let is_named = |id: &BatchId| index.borrow().knows(id);
    let spare_among = |ids: &[BatchId]| {
        let sequences = ids[0].sequence..=ids[ids.len() - 1].sequence;
        let listing = store.list(sequences.clone()).ok()?;
        let may_be_held = |id: &BatchId| !listing.is_complete || listing.held.iter().any(|held| held.id == *id);
        let (at_stake, mut spare): (Vec<_>, Vec<_>) = ids.iter().partition(|id| is_named(id) && may_be_held(id));
        let has_batch = |ids: &[BatchId], id: &BatchId| ids.iter().any(|other| other.sequence == id.sequence);
        let is_later = |id: &BatchId| has_batch(&at_stake, id) && is_named(id) && !spent.contains(id);
        let sound = store.read_back(sequences, is_later).ok()?;
        spare.extend(at_stake.iter().filter(|id| has_batch(&sound, id)));
        Some(spare)
    };
    let runs = due.chunk_by(|a, b| b.sequence - a.sequence <= 1 && a.sequence / WINDOW == b.sequence / WINDOW);
    let spare = BTreeSet::from_iter(runs.filter_map(spare_among).flatten());
    store.forget(spare.iter().copied());
    index.send_if_modified(|index| {
        index.spent.retain(|(_, id)| !spare.contains(id));
        false
    });
    due.iter().all(|id| spare.contains(id))
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use ledgerline_disk::faults::{self, Call};
    use ledgerline_ledger::{Load, PartitionId, Resharing, Seats};
    use ledgerline_sharing::Fp;
    use ledgerline_store::{Held, Shape};

    use super::*;

    struct Member {
        index: watch::Sender<Index>,
        store: Store,
        folder: tempfile::TempDir,
    }

    /// A re-sharing of one load, which the log takes at the position after `previous`.
    fn resharing(previous: u64, batches: Range<u64>) -> Resharing {
        let loads = vec![Load { from: vec![0], batches: batches.into(), transcripts: Digest([previous as u8; 32]) }];
        Resharing {
            partition: PartitionId(0),
            tenure: 0,
            made_ms: previous,
            loads,
            passed_over: Seats::default(),
            sponsor: None,
        }
    }

    impl Member {
        /// It knows of three batches, and holds none.
        fn new() -> Self {
            let (folder, mut index) = (tempfile::tempdir().unwrap(), Index::default());
            (0..3).for_each(|number| index.apply(|_| false, &crate::index::tests::saved(number, &[])));
            Self { index: watch::Sender::new(index), store: Store::open(folder.path()).unwrap(), folder }
        }

        fn stage(&self, resharing: &Resharing) {
            let shapes = vec![Shape { table: 0, columns: 1, rows: 1 }];
            let held =
                |(sequence, name)| (Held { id: BatchId { sequence, name }, position: 0, shapes: shapes.clone() }, []);
            let listing = Vec::from_iter(resharing.sharings(&resharing.loads[0]).map(held));
            self.store.stage_together(&listing, &vec![Fp::new(1); listing.len()]).unwrap();
        }

        /// Reads some records in one go, and returns the batches whose current sharings it then holds.
        fn read(&self, resharings: &[&Resharing]) -> Vec<u64> {
            for resharing in resharings {
                let (at, signers) = (Position(resharing.made_ms + 1), Seats::from_iter(0..4));
                self.index.send_modify(|index| index.reshare(at, resharing, signers, &resharing.loads[0].batches));
            }
            commit_taken(&self.index, &self.store, &self.store.staged().unwrap()).unwrap();
            forget_spent(&self.index, &self.store, Position(u64::MAX));
            let held = self.store.batches(..).unwrap().into_iter().filter(|held| self.index.borrow().has(&held.id));
            held.map(|held| held.id.sequence).collect()
        }
    }

    #[test]
    fn a_member_that_was_away_keeps_the_rest_of_a_load_whichever_batch_was_shared_again_without_it() {
        for (again, rest) in [(0, [1, 2]), (1, [0, 2])] {
            let (member, signed, missed) = (Member::new(), resharing(0, 0..3), resharing(1, again..again + 1));
            member.stage(&signed);
            assert_eq!(member.read(&[&signed, &missed]), rest);
        }
    }

    #[test]
    fn a_load_that_counts_only_in_part_replaces_nothing_else_and_leaves_nothing_behind() {
        let (member, earlier, later) = (Member::new(), resharing(0, 0..3), resharing(1, 0..3));
        member.stage(&earlier);
        member.read(&[&earlier]);
        member.stage(&later);
        member.index.send_modify(|index| index.reshare(Position(2), &later, Seats::from_iter(0..4), &(1..2).into()));
        assert_eq!(member.read(&[]), [0, 1, 2]);
        let name = |of: &Resharing, batch| of.loads[0].sharing(of.partition, of.tenure, batch);
        let held = Vec::from_iter(member.store.batches(..).unwrap().into_iter().map(|held| held.id.name));
        assert_eq!(held, [name(&earlier, 0), name(&later, 1), name(&earlier, 2)]);
    }

    #[test]
    fn a_load_that_arrives_late_does_not_cover_a_newer_sharing() {
        let (member, late, signed) = (Member::new(), resharing(0, 0..3), resharing(1, 1..2));
        member.stage(&signed);
        assert_eq!(member.read(&[&late, &signed]), [1]);
        member.stage(&late);
        assert!(member.read(&[]).contains(&1), "a sharing that the member signed for is gone");
    }

    #[test]
    fn a_late_load_does_not_cover_a_newer_sharing_after_a_restart_from_an_older_state() {
        let (mut member, late, signed) = (Member::new(), resharing(0, 0..3), resharing(1, 1..2));
        member.stage(&signed);
        assert_eq!(member.read(&[&late, &signed]), [1]);
        member.stage(&late);
        member.index = Member::new().index;
        member.read(&[&late]);
        assert!(member.read(&[&signed]).contains(&1), "a sharing that the member signed for is gone");
    }

    #[test]
    fn a_load_takes_the_place_of_the_sharings_that_it_replaced() {
        let (member, earlier, later) = (Member::new(), resharing(0, 0..3), resharing(1, 0..3));
        for resharing in [earlier, later] {
            member.stage(&resharing);
            assert_eq!(member.read(&[&resharing]), [0, 1, 2]);
            assert_eq!(member.store.batches(..).unwrap().len(), 3);
        }
    }

    #[test]
    fn a_spent_sharing_stays_until_the_one_that_replaced_it_reads_back() {
        let (member, earlier, later) = (Member::new(), resharing(0, 0..3), resharing(1, 0..3));
        member.stage(&earlier);
        member.read(&[&earlier]);
        member.stage(&later);
        let sharings = |of: &Resharing| Vec::from_iter(of.sharings(&of.loads[0]).map(|(_, name)| name));
        let held = || Vec::from_iter(member.store.batches(..).unwrap().into_iter().map(|held| held.id.name));
        let failing = faults::fail(&member.folder.path().join("0-to-2.2.merged"), Call::Read);
        member.read(&[&later]);
        member.store.tidy().unwrap();
        assert_eq!(held(), sharings(&earlier));
        drop(failing);
        member.read(&[]);
        assert_eq!(held(), sharings(&later));
    }

    #[test]
    fn loads_that_are_read_together_are_committed_in_the_order_of_the_log() {
        for again in 0..3 {
            let (member, earlier, later) = (Member::new(), resharing(0, 0..3), resharing(1, again..again + 1));
            [&later, &earlier].into_iter().for_each(|resharing| member.stage(resharing));
            assert_eq!(member.read(&[&earlier, &later]), [0, 1, 2]);
        }
    }
}
