//! Brings each submitted entry to every member, so that whoever leads next can propose it. The [pool](crate::pool::News) says what to tell.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use ledgerline_sharing::Digest;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::inquiry::encode;
use crate::mesh::{Receiver, Sender};
use crate::outline::{PIECE_BYTES, Piece};
use crate::pieces::{self, Need, Pieces};
use crate::pool::{News, Pool};
use crate::{MAX_BLOCK_BYTES, MAX_ENTRY_BYTES};

/// Lets a rush of entries share a message, and keeps within the channel's quota.
const GAP: Duration = Duration::from_millis(2);
/// No honest member's message is longer.
const MAX_BYTES: usize = 512 << 10;
/// So many pieces of one member's offers are fetched at once.
const MAX_FETCHED: usize = 2 * MAX_BLOCK_BYTES / PIECE_BYTES;

/// Tells of new entries at once, and of those that wait at every `tick`.
pub async fn send(pool: Arc<Pool>, mut sender: Sender, tick: Duration) {
    let mut next_tick = Instant::now();
    loop {
        let (grown, now) = (pool.grown.notified(), Instant::now());
        let mut news = pool.offers();
        if now >= next_tick {
            news.extend(pool.reminders(now));
            next_tick = now + tick;
        }
        if !news.is_empty() {
            sender.send(Recipients::All, encode(&pool.message(news)), false);
            sleep(GAP).await;
        } else if pool.is_empty() {
            grown.await;
        } else {
            _ = timeout(GAP.max(next_tick - now), grown).await;
        }
    }
}

pub async fn receive(pieces: Arc<Pieces>, mut receiver: Receiver) {
    let offered = vec![HashMap::new(); pieces.seats()];
    let mut gatherer = Gatherer { pieces, offered, fetches: JoinSet::new() };
    loop {
        tokio::select! {
            Some(Ok((seat, name, entry))) = gatherer.fetches.join_next() => gatherer.fetched(seat, name, entry),
            message = receiver.recv() => {
                let Ok((peer, bytes)) = message else { return };
                if let Some(seat) = gatherer.pieces.seat_of(&peer).filter(|_| bytes.len() <= MAX_BYTES) {
                    gatherer.hear(seat, borsh::from_slice(bytes.as_ref()).unwrap_or_default());
                }
            }
        }
    }
}

/// What is over a member's quota, or cannot be fetched, is for that member to offer again.
struct Gatherer {
    pieces: Arc<Pieces>,
    /// By seat, the entries that are being fetched, each with the number of its pieces.
    offered: Vec<HashMap<Digest, usize>>,
    fetches: JoinSet<(usize, Digest, Option<Vec<Bytes>>)>,
}

impl Gatherer {
    fn hear(&mut self, seat: usize, news: Vec<News>) {
        let mut is_welcome = true;
        for news in news {
            match news {
                News::Entry(entry) => is_welcome = is_welcome && self.pieces.pool.add(seat, &entry).is_ok(),
                News::Offer(name, pieces) => self.consider(seat, name, &pieces),
                News::Held(name) => self.pieces.pool.note_holder(seat, name),
            }
        }
    }

    fn consider(&mut self, seat: usize, name: Digest, pieces: &[Piece]) {
        let (pool, offered) = (&self.pieces.pool, &mut self.offered[seat]);
        let (length, count) = (pieces.iter().map(Piece::length).sum(), pieces.len().max(1));
        let has_room = length <= MAX_ENTRY_BYTES && offered.values().sum::<usize>() + count <= MAX_FETCHED;
        if pool.wants(seat, name, length) && has_room && !offered.contains_key(&name) {
            offered.insert(name, count);
            let fetch = timeout(pieces::PATIENCE, self.pieces.fetch(seat, pieces, Need::Stock));
            let (pool, began) = (pool.clone(), Instant::now());
            self.fetches.spawn(async move {
                (seat, name, fetch.await.ok().flatten().filter(|_| !pool.was_settled(&name, began)))
            });
        }
    }

    fn fetched(&mut self, seat: usize, name: Digest, entry: Option<Vec<Bytes>>) {
        self.offered[seat].remove(&name);
        if let Some(entry) = entry {
            _ = self.pieces.pool.add(seat, &entry.concat());
        }
    }
}
