//! Questions that a member puts to the others when its own disk will not do. No answer is taken on trust.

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
}

impl Inquirer {
    pub fn new(questions: Sender, seats: &Seats) -> Self {
        Self { questions, answers: broadcast::Sender::new(8 * seats.all().len()) }
    }

    /// Hands each answer that arrives to whoever asked.
    pub async fn listen(self, mut answers: Receiver) {
        while let Ok((peer, bytes)) = answers.recv().await {
            if let (Ok((ticket, answer)), ..=MAX_ANSWER_BYTES) = (borsh::from_slice(bytes.as_ref()), bytes.len()) {
                let _ = self.answers.send((peer, ticket, answer));
            }
        }
    }

    /// Asks every other member, and takes answers for as long as `patience` lasts.
    pub fn ask(&mut self, question: &Question, patience: Duration) -> Answers {
        let ticket = Prg::new(&Seed::fresh()).bytes();
        let answers = Answers { ticket, all: self.answers.subscribe(), deadline: Instant::now() + patience };
        self.questions.send(Recipients::All, encode(&(ticket, question)), false);
        answers
    }
}

pub struct Answers {
    ticket: Ticket,
    all: broadcast::Receiver<(Peer, Ticket, Vec<u8>)>,
    deadline: Instant,
}

impl Answers {
    /// The next answer, which may be a member's second.
    pub async fn next(&mut self) -> Option<(Peer, Vec<u8>)> {
        while Instant::now() < self.deadline {
            match timeout_at(self.deadline, self.all.recv()).await.ok()? {
                Ok((peer, ticket, answer)) if ticket == self.ticket => return Some((peer, answer)),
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
