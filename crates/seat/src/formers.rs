//! Which replaced sharings are still needed, and whose room they take up.
//!
//! A re-sharing may pass over an honest holder that is only restarting, and have t liars among its signers. The sharing that
//! it replaces may then be the only one that t+1 honest members will still have in common after the next lost disk. So a
//! *former* sharing is *spent* only when one later sharing has been signed by all who may hold it, and it stays until then.
//!
//! Liars can put that off, and have a batch shared anew again and again. So members sign only for what there is room for. Each
//! batch has room for one former sharing. More are charged to the re-sharing's *sponsor*, a member that lacks them by its own word or
//! because it was passed over, and has room for as many rows as the partition has. So liars can use up only their own room, and
//! a little that needs no sponsor.

use std::collections::HashMap;

use ledgerline_ledger::Seats;
use ledgerline_sharing::Digest;
use ledgerline_store::BatchId;

/// The room that needs no sponsor, in rows, and the least that a sponsor has. It is about 30 MB.
const COMMON_ROOM: u64 = 20_000;

/// A sharing that another has replaced.
#[derive(Clone, Copy, Debug)]
pub(super) struct Former {
    pub(crate) id: BatchId,
    /// All who may hold it.
    pub(crate) holders: Seats,
    pub(crate) rows: u64,
    /// That of the re-sharing which replaced it.
    pub(crate) sponsor: Option<u8>,
}

/// The former sharings of one committee that are not spent.
#[derive(Debug, Default)]
pub(super) struct Formers {
    /// By batch. One that came when its batch had none is charged for no rows.
    kept: HashMap<u64, Vec<Former>>,
    /// The sum of their rows, by sponsor.
    charged: HashMap<Option<u8>, u64>,
}

impl Formers {
    /// Notes that a sharing has made way for one with these signers. Returns what is spent now.
    pub fn replace(&mut self, former: Former, signers: Seats) -> Vec<BatchId> {
        if former.id.name == Digest::default() {
            return Vec::new();
        }
        let is_covered = |it: &Former| it.holders.without(signers).is_empty();
        let (mut kept, mut spent) = (self.kept.remove(&former.id.sequence).unwrap_or_default(), Vec::new());
        for covered in kept.extract_if(.., |it| is_covered(it)) {
            *self.charged.entry(covered.sponsor).or_default() -= covered.rows;
            spent.push(covered.id);
        }
        if is_covered(&former) {
            spent.push(former.id);
        } else {
            let rows = if kept.is_empty() { 0 } else { former.rows };
            *self.charged.entry(former.sponsor).or_default() += rows;
            kept.push(Former { rows, ..former });
        }
        if !kept.is_empty() {
            self.kept.insert(former.id.sequence, kept);
        }
        spent
    }

    /// Whether a batch has any.
    pub fn has_any(&self, batch: u64) -> bool {
        self.kept.contains_key(&batch)
    }

    /// Whether a sponsor could keep the sharings of some batches, each with its rows, in a partition of `all` rows.
    ///
    /// Re-sharings that are signed at once may all count on a batch's own room. Whoever is overdrawn by that cannot do it again.
    pub fn has_room(&self, sponsor: Option<u8>, batches: impl Iterator<Item = (u64, u64)>, all: u64) -> bool {
        let rows: u64 = batches.filter(|&(batch, _)| self.has_any(batch)).map(|(_, rows)| rows).sum();
        let room = sponsor.map_or(COMMON_ROOM, |_| all.max(COMMON_ROOM));
        self.charged.get(&sponsor).unwrap_or(&0) + rows <= room
    }
}

#[cfg(test)]
mod tests {
    use std::iter::once;

    use super::*;

    fn id(sequence: u64, sharing: u64) -> BatchId {
        BatchId { sequence, name: Digest::of("sharing", &sharing) }
    }

    /// Replaces one sharing of batch 0 after another, and returns those that are spent each time.
    fn spent_by(signers: &[&[usize]], rows: u64) -> Vec<Vec<BatchId>> {
        let (mut formers, seats) = (Formers::default(), |it: &[usize]| Seats::from_iter(it.iter().copied()));
        let replace = |(sharing, pair): (u64, &[&[usize]])| {
            formers.replace(Former { id: id(0, sharing), holders: seats(pair[0]), rows, sponsor: None }, seats(pair[1]))
        };
        (0..).zip(signers.windows(2)).map(replace).collect()
    }

    #[test]
    fn a_sharing_is_spent_only_when_all_its_holders_have_the_same_later_one() {
        let spent = spent_by(&[&[0, 1, 2, 3], &[0, 1, 3], &[0, 2, 3], &[0, 1, 3], &[0, 1, 2, 3]], 10);
        assert_eq!(spent, [vec![], vec![], vec![id(0, 1)], vec![id(0, 0), id(0, 2), id(0, 3)]]);
    }

    /// Seats 3 and 4 lie, and hold on to the first sharing. Only the second has had all the honest, and seat 2 is then passed over.
    #[test]
    fn liars_cannot_push_a_sharing_out_while_a_holder_goes_without_a_top_up() {
        let signers: [&[usize]; 5] = [&[0, 1, 3, 4], &[0, 1, 2], &[0, 1, 3], &[0, 1, 4], &[0, 1, 3]];
        assert!(!spent_by(&signers, COMMON_ROOM).concat().contains(&id(0, 1)), "a holder's only sharing has made way");
    }

    #[test]
    fn liars_who_all_count_on_a_batchs_own_room_at_once_cannot_do_so_with_the_next() {
        let (mut formers, rows) = (Formers::default(), 2 * COMMON_ROOM);
        assert!(formers.has_room(None, once((0, rows)), 2 * rows));
        for sharing in 0..2 {
            let former = Former { id: id(0, sharing), holders: (0..7).collect(), rows, sponsor: None };
            formers.replace(former, (1..7).collect());
        }
        assert!(!formers.has_room(None, once((1, rows)), 2 * rows));
        assert!(formers.has_room(Some(1), once((1, rows)), 2 * rows));
    }

    #[test]
    fn liars_who_pass_somebody_over_for_ever_neither_fill_the_disk_nor_take_anothers_room() {
        const BATCHES: u64 = 10;
        let (mut formers, all, mut taken) = (Formers::default(), BATCHES * COMMON_ROOM, 0);
        for (turn, sponsor) in (0..1000).zip([None, Some(5), Some(6)].into_iter().cycle()) {
            let former = Former { id: id(turn % BATCHES, turn), holders: (0..7).collect(), rows: COMMON_ROOM, sponsor };
            if formers.has_room(sponsor, once((turn % BATCHES, COMMON_ROOM)), all) {
                assert_eq!(formers.replace(former, (1..7).collect()), []);
                taken += 1;
            }
        }
        assert_eq!(taken, BATCHES + 1 + 2 * BATCHES);
        let everything = || (0..BATCHES).map(|batch| (batch, COMMON_ROOM));
        assert!(formers.has_room(Some(0), everything(), all) && !formers.has_room(Some(5), everything().take(1), all));

        for batch in 0..BATCHES {
            let former = Former { id: id(batch, 1000), holders: (0..7).collect(), rows: COMMON_ROOM, sponsor: Some(0) };
            formers.replace(former, (0..7).collect());
        }
        assert!(formers.kept.is_empty() && formers.charged.values().all(|&rows| rows == 0));
    }
}
