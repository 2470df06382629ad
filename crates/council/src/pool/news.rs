//! What a member tells the others of its pool.
//!
//! It sends its own entries whole while little waits, and else offers them to be fetched. When entries pile up, or one is too long to
//! be carried, every member says which it holds, so that a leader can name them. Links lose messages, so all that is said again, but
//! only by name, ever more seldom, and within a budget.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use ledgerline_sharing::Digest;

use super::queue::{Entry, Place};
use super::{Pool, State, Waiting};
use crate::outline::{NAME_BYTES, Piece};

/// Nothing more is said of an entry that is in a block by then, as most are. The pause doubles, up to the longest.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);

/// One item of a message to all.
#[derive(Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum News {
    /// An entry for the sender's queue.
    Entry(Vec<u8>),
    /// The same, by its name and its pieces.
    Offer(Digest, Vec<Piece>),
    /// The sender holds this entry.
    Held(Digest),
}

/// What has been said of an entry.
pub struct Told {
    as_own: Option<Way>,
    as_held: bool,
    again: Instant,
    pause: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    Whole,
    Offered,
}

impl Told {
    pub fn new(now: Instant) -> Self {
        Self { as_own: None, as_held: false, again: now + FIRST_PAUSE, pause: FIRST_PAUSE }
    }
}

fn offer(entry: &Entry) -> News {
    News::Offer(entry.name, entry.pieces.clone())
}

impl Pool {
    /// Makes a message of `news`. The [pinned](Self::pin) entry opens each, so that nobody has a later one without it.
    pub fn message(&self, news: Vec<News>) -> Vec<News> {
        let state = self.state();
        let pinned = state.pinned.and_then(|name| state.entry(&name));
        pinned.map(|entry| News::Entry(entry.bytes.to_vec())).into_iter().chain(news).collect()
    }

    /// The member's own entries that the others are now to hear of for the first time.
    pub fn offers(&self) -> Vec<News> {
        let State { queues, waiting, portion, .. } = &mut *self.state();
        let (own, mut news) = (&queues[self.mine], Vec::new());
        let sent_whole = own.places.iter().filter(|place| waiting[&place.entry.name].told.as_own == Some(Way::Whole));
        let mut room = portion.bytes().saturating_sub(sent_whole.map(|it| it.entry.bytes.len() + NAME_BYTES).sum());
        let front = own.front();
        for Place { entry, .. } in &own.places {
            let Some(held) = waiting.get_mut(&entry.name).filter(|held| held.told.as_own.is_none()) else { continue };
            // The others will have one that is in another queue too.
            if let Some(left) = room.checked_sub(entry.bytes.len() + NAME_BYTES).filter(|_| held.seats.len() == 1) {
                room = left;
                held.told.as_own = Some(Way::Whole);
                news.push(News::Entry(entry.bytes.to_vec()));
            } else if front.iter().any(|other| other.name == entry.name) {
                held.told.as_own = Some(Way::Offered);
                news.push(offer(entry));
            }
            held.told.as_held |= held.told.as_own.is_some();
        }
        news
    }

    /// What is due to be said of the entries that wait. What is new comes first, from each queue in turn, and then what is longest due.
    pub fn reminders(&self, now: Instant) -> Vec<News> {
        let State { queues, waiting, portion, repeats, .. } = &mut *self.state();
        let is_piling_up = waiting.values().map(|held| held.entry.bytes.len()).sum::<usize>() > portion.bytes() / 2;
        let mut turns = Vec::new();
        for (seat, queue) in queues.iter().enumerate() {
            turns.extend(queue.front().into_iter().enumerate().map(|(place, entry)| (place, seat, entry)));
        }
        turns.sort_by_cached_key(|(place, _, entry)| {
            let told = &waiting[&entry.name].told;
            (told.as_held.then_some(told.again), *place)
        });
        let (members, mut news) = (queues.len(), Vec::new());
        for (_, seat, entry) in turns {
            let Some(Waiting { told, seats, .. }) = waiting.get_mut(&entry.name) else { continue };
            let is_own = seats.contains(&self.mine);
            let is_told = if told.as_held {
                let length = NAME_BYTES * (1 + usize::from(is_own) * entry.pieces.len());
                if told.again <= now && !repeats.take(length, now) {
                    break;
                }
                told.again <= now
            } else {
                // Saying so costs every member a name for each other.
                let cost = entry.bytes.len() + NAME_BYTES * members;
                let is_worth_naming = entry.bytes.len() > NAME_BYTES;
                is_worth_naming && (is_piling_up || told.again <= now) && queues[seat].told.take(cost, now)
            };
            if is_told {
                told.as_held = true;
                told.pause = LONGEST_PAUSE.min(2 * told.pause);
                told.again = now + told.pause;
                news.push(if is_own { offer(&entry) } else { News::Held(entry.name) });
            }
            if news.len() * NAME_BYTES >= portion.bytes() / 3 {
                break;
            }
        }
        news
    }
}
