//! The pieces that a member has lately fetched, or named to others. Each is kept on some member's account, so none can flush another's.

use std::collections::{BTreeMap, HashMap};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::MAX_BLOCK_BYTES;
use crate::outline::Piece;

/// For all accounts together, unless that would leave each under two blocks.
const TOTAL_BYTES: usize = 32 * MAX_BLOCK_BYTES;
/// What a piece counts beyond its length.
const OVERHEAD: usize = 192;
/// A piece is kept for so long after it was last put here.
const LIFE: Duration = Duration::from_secs(90);

pub struct Shelf {
    accounts: Vec<Account>,
    quota: usize,
}

#[derive(Default)]
struct Account {
    /// Each with its place in `order`.
    pieces: HashMap<Piece, (Bytes, u64)>,
    order: BTreeMap<u64, (Piece, Instant)>,
    used: usize,
}

impl Shelf {
    pub fn new(seats: usize) -> Self {
        let quota = (TOTAL_BYTES / seats).max(2 * MAX_BLOCK_BYTES);
        Self { accounts: (0..seats).map(|_| Account::default()).collect(), quota }
    }

    pub fn get(&self, piece: &Piece) -> Option<Bytes> {
        self.accounts.iter().find_map(|account| Some(account.pieces.get(piece)?.0.clone()))
    }

    /// The bytes are copied, lest a piece keep a long message alive.
    pub fn put(&mut self, seat: usize, piece: Piece, bytes: &[u8], now: Instant) {
        let account = &mut self.accounts[seat];
        let place = account.order.last_key_value().map_or(0, |(last, _)| last + 1);
        if let Some((_, earlier)) = account.pieces.get_mut(&piece) {
            account.order.remove(&std::mem::replace(earlier, place));
        } else {
            account.pieces.insert(piece, (Bytes::copy_from_slice(bytes), place));
            account.used += piece.length() + OVERHEAD;
        }
        account.order.insert(place, (piece, now));
        account.trim(self.quota, now);
    }

    pub fn sweep(&mut self, now: Instant) {
        self.accounts.iter_mut().for_each(|account| account.trim(self.quota, now));
    }
}

impl Account {
    fn trim(&mut self, quota: usize, now: Instant) {
        while let Some(oldest) = self.order.first_entry().filter(|it| self.used > quota || it.get().1 + LIFE < now) {
            let (piece, _) = oldest.remove();
            self.pieces.remove(&piece);
            self.used -= piece.length() + OVERHEAD;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_pushes_out_only_its_own_pieces_and_none_is_kept_for_ever() {
        let (mut shelf, now) = (Shelf::new(31), Instant::now());
        let flood = Vec::from_iter((0..1000u64).map(|number| number.to_le_bytes().repeat(1000)));
        shelf.put(0, Piece::of(b"modest"), b"modest", now);
        flood.iter().for_each(|bytes| shelf.put(1, Piece::of(bytes), bytes, now));
        let kept =
            |shelf: &Shelf| [b"modest", &flood[0][..], &flood[999]].map(|it| shelf.get(&Piece::of(it)).is_some());
        assert_eq!(kept(&shelf), [true, false, true]);
        shelf.sweep(now + 2 * LIFE);
        assert_eq!(kept(&shelf), [false; 3]);
    }
}
