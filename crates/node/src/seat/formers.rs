//! Which replaced sharings are still worth their room.
//!
//! A re-sharing may pass over an honest holder that is only restarting, and have t liars among its signers. The sharing that
//! it replaces may then be the only one that t+1 honest members will still have in common after the next lost disk. So a
//! *former* sharing is *spent* only when one later sharing has been signed by all who may hold it.
//!
//! Liars can put that off, and have a batch shared anew again and again. So only each batch's oldest former sharing is kept
//! without limit. Later ones make way once as many rows as the partition has have been replaced after them, and a member that
//! was passed over has had the time to come back or lose its seat.

use std::collections::{HashMap, VecDeque};

use ledgerline_ledger::Seats;
use ledgerline_sharing::Digest;
use ledgerline_store::BatchId;

/// The room for later ones, in rows, however small the partition. It is about 30 MB.
const LEAST_ROOM: u64 = 20_000;
/// How long they stay in any case. In that time a link brings a member only so much.
const LEAST_STAY_MS: u64 = 120_000;

/// A sharing that another has replaced.
#[derive(Clone, Copy, Debug)]
pub(super) struct Former {
    pub id: BatchId,
    /// All who may hold it.
    pub holders: Seats,
    pub rows: u64,
    pub replaced_ms: u64,
}

/// The former sharings of one committee that are not spent.
#[derive(Debug, Default)]
pub(super) struct Formers {
    /// By batch, oldest first.
    kept: HashMap<u64, Vec<Former>>,
    /// Those that were not their batch's oldest when they came, spent since or not, and the sum of their rows.
    later: VecDeque<Former>,
    later_rows: u64,
}

impl Formers {
    /// Notes that a sharing has made way for one with these signers, in a partition of so many rows. Returns what is spent now.
    pub fn replace(&mut self, former: Former, signers: Seats, rows: u64) -> Vec<BatchId> {
        if former.id.name == Digest::default() {
            return Vec::new();
        }
        let mut kept = self.kept.remove(&former.id.sequence).unwrap_or_default();
        kept.push(former);
        let covered = kept.extract_if(.., |it| it.holders.without(signers).is_empty());
        let mut spent = Vec::from_iter(covered.map(|it| it.id));
        if kept.len() > 1 && !spent.contains(&former.id) {
            self.later.push_back(former);
            self.later_rows += former.rows;
        }
        if !kept.is_empty() {
            self.kept.insert(former.id.sequence, kept);
        }
        while self.later_rows > rows.max(LEAST_ROOM)
            && let Some(first) = self.later.pop_front_if(|it| it.replaced_ms + LEAST_STAY_MS < former.replaced_ms)
        {
            self.later_rows -= first.rows;
            let Some(kept) = self.kept.get_mut(&first.id.sequence) else { continue };
            spent.extend(kept.extract_if(1.., |it| it.id == first.id).map(|it| it.id));
        }
        spent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(sequence: u64, sharing: u64) -> BatchId {
        BatchId { sequence, name: Digest::of("sharing", &sharing) }
    }

    /// Replaces one sharing of batch 0 after another, and returns those that are spent each time.
    fn spent_by(signers: &[&[usize]], rows: u64, pause_ms: u64) -> Vec<Vec<BatchId>> {
        let (mut formers, seats) = (Formers::default(), |it: &[usize]| Seats::from_iter(it.iter().copied()));
        let replace = |(sharing, pair): (u64, &[&[usize]])| {
            formers.replace(
                Former { id: id(0, sharing), holders: seats(pair[0]), rows, replaced_ms: sharing * pause_ms },
                seats(pair[1]),
                rows,
            )
        };
        (0..).zip(signers.windows(2)).map(replace).collect()
    }

    #[test]
    fn a_sharing_is_spent_only_when_all_its_holders_have_the_same_later_one() {
        let spent = spent_by(&[&[0, 1, 2, 3], &[0, 1, 3], &[0, 2, 3], &[0, 1, 3], &[0, 1, 2, 3]], 10, 0);
        assert_eq!(spent, [vec![], vec![], vec![id(0, 1)], vec![id(0, 0), id(0, 2), id(0, 3)]]);
    }

    #[test]
    fn liars_who_pass_somebody_over_for_ever_neither_fill_the_disk_nor_push_out_the_oldest() {
        const BATCHES: u64 = 10;
        let (mut formers, mut spent, all) = (Formers::default(), Vec::new(), Seats::from_iter(0..4));
        for turn in 0..1000 {
            let former = Former {
                id: id(turn % BATCHES, turn),
                holders: all,
                rows: LEAST_ROOM,
                replaced_ms: turn * LEAST_STAY_MS,
            };
            spent.extend(formers.replace(former, Seats::from_iter(0..3), BATCHES * LEAST_ROOM));
        }
        assert_eq!(spent, Vec::from_iter((BATCHES..1000 - BATCHES).map(|turn| id(turn % BATCHES, turn))));
    }

    /// Seats 3 and 4 lie, and hold on to the first sharing. Only the second has had all the honest, and seat 2 is then passed over.
    fn loses_the_only_sharing_of_all_the_honest(pause_ms: u64) -> bool {
        let signers: [&[usize]; 5] = [&[0, 1, 3, 4], &[0, 1, 2], &[0, 1, 3], &[0, 1, 4], &[0, 1, 3]];
        spent_by(&signers, LEAST_ROOM, pause_ms).concat().contains(&id(0, 1))
    }

    #[test]
    fn liars_cannot_push_a_sharing_out_while_a_holder_restarts() {
        assert!(!loses_the_only_sharing_of_all_the_honest(LEAST_STAY_MS / 4));
    }

    mod open_bugs {
        use super::*;

        /// K4.
        #[test]
        #[should_panic(expected = "a holder's only sharing has made way")]
        fn nor_while_it_goes_without_a_top_up_for_long() {
            assert!(!loses_the_only_sharing_of_all_the_honest(LEAST_STAY_MS), "a holder's only sharing has made way");
        }
    }
}
