//! Questions that a member puts to the others when its own disk will not do. No answer is taken on trust.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use ledgerline_sharing::{Prg, Seed};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::{Instant, timeout_at};

use crate::config::{Peer, Seats};
use crate::mesh::{Receiver, Sender};

/// Answers are short: the longest is the outcomes, at some 400 bytes a member.
const MAX_ANSWER_BYTES: usize = 64 << 10;
/// The most that slow answers can stretch the wait for the next.
const LONGEST_PATIENCE: Duration = Duration::from_secs(8);
/// The answers to so many of the latest questions are timed.
const TIMED: usize = 64;

/// Ties an answer to its question, so that it is known to be newer than the question.
pub type Ticket = [u8; 16];

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// The public outcomes of the term's two sharings.
    Outcome,
    /// The helper's pieces of the asker's lost shares.
    Piece { helpers: Vec<u32> },
    /// The member's [report](crate::rejoin::Report).
    Position,
    /// The finalization of the block at this height, counted from the term's opening.
    Finalization { height: u64 },
}

#[derive(Clone)]
pub struct Inquirer {
    questions: Sender,
    answers: broadcast::Sender<(Peer, Ticket, Vec<u8>)>,
    timing: Arc<Mutex<Timing>>,
}

#[derive(Default)]
struct Timing {
    asked: VecDeque<(Ticket, Instant)>,
    /// Of the answers that have come since the last question, however late.
    slowest: Duration,
}

impl Inquirer {
    pub fn new(questions: Sender, seats: &Seats) -> Self {
        Self { questions, answers: broadcast::Sender::new(8 * seats.all().len()), timing: Arc::default() }
    }

    fn timing(&self) -> MutexGuard<'_, Timing> {
        self.timing.lock().expect("nothing panics while it holds the timing")
    }

    /// Hands each answer that arrives to whoever asked.
    pub async fn listen(self, mut answers: Receiver) {
        while let Ok((peer, bytes)) = answers.recv().await {
            if let (Ok((ticket, answer)), ..=MAX_ANSWER_BYTES) = (borsh::from_slice(bytes.as_ref()), bytes.len()) {
                let timing = &mut *self.timing();
                if let Some((_, asked)) = timing.asked.iter().find(|(known, _)| *known == ticket) {
                    timing.slowest = timing.slowest.max(asked.elapsed());
                }
                let _ = self.answers.send((peer, ticket, answer));
            }
        }
    }

    /// Asks every other member, and takes answers for as long as `patience` lasts. If answers have lately taken longer, it waits
    /// that long for those that are still out.
    pub fn ask(&mut self, question: &Question, patience: Duration) -> Answers {
        let ticket = Prg::new(&Seed::fresh()).bytes();
        let (all, now) = (self.answers.subscribe(), Instant::now());
        let slowest = {
            let mut timing = self.timing();
            timing.asked.truncate(TIMED - 1);
            timing.asked.push_front((ticket, now));
            std::mem::take(&mut timing.slowest)
        };
        let awaited = self.questions.send(Recipients::All, encode(&(ticket, question)), false);
        let longest = patience.max(LONGEST_PATIENCE.min(2 * slowest));
        Answers { ticket, all, awaited, earliest_end: now + patience, latest_end: now + longest }
    }
}

pub struct Answers {
    ticket: Ticket,
    all: broadcast::Receiver<(Peer, Ticket, Vec<u8>)>,
    /// The members that were asked, and have not answered.
    awaited: Vec<Peer>,
    earliest_end: Instant,
    latest_end: Instant,
}

impl Answers {
    fn deadline(&self) -> Instant {
        if self.awaited.is_empty() { self.earliest_end } else { self.latest_end }
    }

    /// The next answer, which may be a member's second.
    pub async fn next(&mut self) -> Option<(Peer, Vec<u8>)> {
        while Instant::now() < self.deadline() {
            match timeout_at(self.deadline(), self.all.recv()).await.ok()? {
                Ok((peer, ticket, answer)) if ticket == self.ticket => {
                    self.awaited.retain(|other| *other != peer);
                    return Some((peer, answer));
                }
                Ok(_) | Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => break,
            }
        }
        None
    }
}

pub fn encode(message: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(message).expect("a vector accepts every write")
}
