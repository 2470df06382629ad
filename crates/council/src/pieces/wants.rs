//! The pieces that this member lacks, and whom to ask for which.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::sync::oneshot;

use crate::outline::Piece;

/// The most pieces in one request.
pub const MAX_ASKED: usize = 128;
/// A second member is asked for a piece once the first has had so long, a third after twice that, and so on.
const HEDGE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Wants {
    wants: HashMap<Piece, Want>,
    count: u64,
}

struct Want {
    /// The lowest is asked for first, and the oldest of those.
    rank: (u32, u64),
    /// The seats that may have it.
    sources: BTreeSet<usize>,
    asks: u32,
    due: Instant,
    /// Each with the seat that named the piece.
    waiters: Vec<(usize, oneshot::Sender<Bytes>)>,
}

impl Wants {
    /// The answer closes if none of the sources has the piece. The first of them is the one that named it.
    pub fn add(&mut self, piece: Piece, rank: u32, sources: &[usize], now: Instant) -> oneshot::Receiver<Bytes> {
        self.count += 1;
        let (rank, (waiter, answer)) = ((rank, self.count), oneshot::channel());
        let new = || Want { rank, sources: BTreeSet::new(), asks: 0, due: now, waiters: Vec::new() };
        let want = self.wants.entry(piece).or_insert_with(new);
        want.rank = want.rank.min(rank);
        want.sources.extend(sources);
        want.waiters.push((sources[0], waiter));
        answer
    }

    /// Forgets what nobody waits for any more.
    pub fn sweep(&mut self) {
        self.wants.retain(|_, want| {
            want.waiters.retain(|(_, waiter)| !waiter.is_closed());
            !want.waiters.is_empty()
        });
    }

    /// What to ask of `seat` now, up to so many bytes. If there is nothing, when there will be.
    pub fn ask(&mut self, seat: usize, mut bytes: usize, now: Instant) -> Result<Vec<Piece>, Option<Instant>> {
        self.sweep();
        let of_seat = self.wants.iter_mut().filter(|(_, want)| want.sources.contains(&seat));
        let (mut due, later): (Vec<_>, Vec<_>) = of_seat.partition(|(_, want)| want.due <= now);
        due.sort_unstable_by_key(|(_, want)| (want.rank.0, want.asks, want.rank.1));
        let mut asked = Vec::new();
        for (piece, want) in due.into_iter().take(MAX_ASKED) {
            if piece.length() > bytes && !asked.is_empty() {
                break;
            }
            bytes = bytes.saturating_sub(piece.length());
            want.due = now + HEDGE * (1 << want.asks.min(4));
            want.asks += 1;
            asked.push(*piece);
        }
        if asked.is_empty() { Err(later.iter().map(|(_, want)| want.due).min()) } else { Ok(asked) }
    }

    /// Hands a piece to those who wait for it, and returns the seats that had named it.
    pub fn meet(&mut self, piece: &Piece, bytes: &Bytes) -> BTreeSet<usize> {
        let waiters = self.wants.remove(piece).into_iter().flat_map(|want| want.waiters);
        waiters.filter_map(|(seat, waiter)| waiter.send(bytes.clone()).ok().map(|()| seat)).collect()
    }

    /// Takes note that `seat` has answered without a piece. Returns who may be asked in its place.
    pub fn strike(&mut self, seat: usize, piece: &Piece, now: Instant) -> BTreeSet<usize> {
        let Some(want) = self.wants.get_mut(piece) else { return BTreeSet::new() };
        want.sources.remove(&seat);
        want.due = now;
        let others = want.sources.clone();
        if others.is_empty() {
            self.wants.remove(piece);
        }
        others
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_is_asked_of_one_member_at_a_time_and_a_late_one_is_taken() {
        let (mut wants, piece, now) = (Wants::default(), Piece::of(b"piece"), Instant::now());
        let mut answer = wants.add(piece, 0, &[1, 2], now);
        assert_eq!(wants.ask(1, 100, now), Ok(vec![piece]));
        assert_eq!([2, 3].map(|seat| wants.ask(seat, 100, now)), [Err(Some(now + HEDGE)), Err(None)]);
        assert_eq!(wants.ask(2, 100, now + HEDGE), Ok(vec![piece]));
        wants.strike(2, &piece, now + HEDGE);
        wants.meet(&piece, &"piece".into());
        assert_eq!(answer.try_recv().unwrap(), "piece");
    }

    #[test]
    fn a_short_entry_overtakes_a_long_one_and_no_more_is_asked_than_the_window() {
        let (mut wants, now) = (Wants::default(), Instant::now());
        let pieces = [1, 2, 3].map(|byte| Piece::of(&[byte; 50]));
        let _answers = [(0, 20), (1, 20), (2, 6)].map(|(index, rank)| wants.add(pieces[index], rank, &[1], now));
        assert_eq!(wants.ask(1, 100, now), Ok(vec![pieces[2], pieces[0]]));
    }
}
