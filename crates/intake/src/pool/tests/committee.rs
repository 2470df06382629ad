//! The pools of a whole committee, whose members have seen the same uploads in different orders.

use ledgerline_sharing::Digest;

use super::*;

/// How long members must hold an upload together, for its trial and its batch.
const TO_SAVE: u32 = 15;

/// A driver, who acts as the client's delivery does. Times are in seconds.
struct Sender {
    manifest: Manifest,
    elements: usize,
    /// The time that its line takes over one member's piece.
    pace: f64,
    /// The next piece, and the members that have taken the last.
    piece: usize,
    seats: Vec<usize>,
    /// When that reaches them.
    due: f64,
    held_for: u32,
}

impl Sender {
    fn act(&mut self, pools: &mut [Pool], second: f64, now: Instant) {
        while self.due <= second {
            if self.seats.is_empty() || self.piece == self.elements.div_ceil(PIECE) {
                pools.iter_mut().for_each(|pool| _ = pool.revive(&self.manifest, now));
                self.seats = (0..pools.len()).filter(|&seat| !pools[seat].is_held(&self.manifest, now)).collect();
                (self.piece, self.due) = (0, second + 4.0);
                continue;
            }
            let offer = |seat: &usize| offer_piece(&mut pools[*seat], &self.manifest, self.piece, self.elements, now);
            let takers = Vec::from_iter(self.seats.iter().copied().filter(offer));
            if takers.len() < self.seats.len() && second < self.due + 10.0 {
                return;
            }
            self.due = self.due.max(second - 1.0) + self.pace * takers.len() as f64;
            (self.seats, self.piece) = (takers, self.piece + 1);
        }
    }
}

/// How long it takes to save uploads of so many pieces, each at its pace, if that is under a day. Each member has its own `first`.
fn time_to_save(uploads: &[(usize, f64)], first: &[usize], nonce: usize) -> Option<u32> {
    let (start, mut pools) = (Instant::now(), Vec::from_iter(first.iter().map(|_| Pool::default())));
    let sender = |(driver, &(pieces, pace)): (u8, &(usize, f64))| {
        let (manifest, elements, seats) = (upload_of(driver, nonce), pieces * PIECE, (0..first.len()).collect());
        Sender { manifest, elements, pace, piece: 0, seats, due: 0.0, held_for: 0 }
    };
    let mut senders = Vec::from_iter((0..).zip(uploads).map(sender));
    for (pool, &first) in pools.iter_mut().zip(first) {
        let line = senders.iter().cycle().skip(first).take(uploads.len());
        line.for_each(|it| _ = pool.claim(&it.manifest, 0, it.elements, start));
    }
    let quorum = 2 * (pools.len() / 3) + 1;
    (0..86_400).find(|&second| {
        let now = start + Duration::from_secs(second.into());
        for sender in &mut senders {
            sender.act(&mut pools, second.into(), now);
            let holders = pools.iter().filter(|pool| pool.is_held(&sender.manifest, now)).count();
            sender.held_for = if holders >= quorum { sender.held_for + 1 } else { 0 };
        }
        senders.retain(|sender| sender.held_for < TO_SAVE);
        let is_saved = |driver: &PublicKey, _| senders.iter().all(|it| it.manifest.driver != *driver);
        pools.iter_mut().for_each(|pool| _ = pool.prune(now, is_saved));
        senders.is_empty()
    })
}

/// The time that the slowest driver takes to send an upload to all, and the time for which one may be held in vain.
fn turn(uploads: &[(usize, f64)], members: usize) -> u32 {
    90 + uploads.iter().map(|&(pieces, pace)| ((pieces * members) as f64 * pace) as u32).max().unwrap()
}

#[test]
fn two_halves_that_each_hold_another_upload_come_to_hold_the_same() {
    for paces in [[0.1, 0.1], [0.1, 2.0], [2.0, 2.0]] {
        for first in [&[0, 0, 1, 1][..], &[0, 0, 0, 1, 1, 1, 1]] {
            for nonce in 0..4 {
                let uploads = paces.map(|pace| (100, pace));
                let (taken, most) = (time_to_save(&uploads, first, nonce), 3 * turn(&uploads, first.len()));
                assert!(taken.is_some_and(|it| it <= most), "{taken:?} of {most} s: {paces:?} {first:?} {nonce}");
            }
        }
    }
}

#[test]
fn so_do_members_that_differ_about_any_number_of_uploads() {
    for seed in 0..60 {
        let draw = |what: &str, index: usize, below: usize| {
            usize::from(Digest::of("a pool's test", &(seed, what, index)).0[0]) % below
        };
        let (count, members) = (2 + seed % 5, [4, 7][seed % 2]);
        let upload = |at| ([100, 128, 50, 70][draw("size", at, 4)], [0.05, 0.1, 0.1, 0.5][draw("pace", at, 4)]);
        let uploads = Vec::from_iter((0..count).map(upload));
        let first = Vec::from_iter((0..members).map(|seat| draw("first", seat, count)));
        let (taken, most) = (time_to_save(&uploads, &first, seed), 3 * count as u32 * turn(&uploads, members));
        assert!(taken.is_some_and(|it| it <= most), "{taken:?} of {most} s: {seed}");
    }
}
