//! Questions that a member puts to the others when its own disk will not do. No answer is taken on trust.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::Encode;
use commonware_consensus::types::Height;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use ledgerline_sharing::{Prg, Seed};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::{Instant, timeout_at};

use crate::chain::Marshal;
use crate::config::{Peer, Seats};
use crate::keys::Keys;
use crate::mesh::{Receiver, Sender};
use crate::rejoin::Position;
use crate::repair;

/// Answers are short: the longest is the outcome of founding, at some 200 bytes a member.
const MAX_ANSWER_BYTES: usize = 64 << 10;

/// A piece costs a curve multiplication for each helper. An honest asker wants one no more often than this.
const PIECE_GAP: Duration = Duration::from_millis(400);

/// Ties an answer to its question, so that it is known to be newer than the question.
type Ticket = [u8; 16];

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Question {
    /// The public outcome of founding.
    Outcome,
    /// The helper's piece of the asker's lost share.
    Piece { helpers: Vec<u32> },
    /// The latest certificates of a member that votes.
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

/// What a member answers from.
pub struct Informant {
    pub keys: Keys,
    pub position: Position,
    pub marshal: Marshal,
}

impl Informant {
    pub async fn serve(self, mut questions: Receiver, mut answers: Sender) {
        let mut pieces = Ration::default();
        while let Ok((peer, bytes)) = questions.recv().await {
            if let Ok((ticket, question)) = borsh::from_slice::<(Ticket, Question)>(bytes.as_ref())
                && pieces.allows(&peer, &question, Instant::now())
                && let Some(answer) = self.answer(&peer, question).await
            {
                answers.send(Recipients::One(peer), encode(&(ticket, answer)), false);
            }
        }
    }

    async fn answer(&self, asker: &Peer, question: Question) -> Option<Vec<u8>> {
        let answer = match question {
            Question::Outcome => self.keys.outcome.encode(),
            Question::Piece { helpers } => repair::piece(&self.keys, asker, &helpers)?.encode(),
            Question::Position => self.position.report().encode(),
            Question::Finalization { height } => self.marshal.get_finalization(Height::new(height)).await?.encode(),
        };
        Some(answer.into())
    }
}

/// When each member last asked for a piece. Without this, a few liars could keep the others too busy to vote.
#[derive(Default)]
struct Ration(BTreeMap<Peer, Instant>);

impl Ration {
    fn allows(&mut self, asker: &Peer, question: &Question, now: Instant) -> bool {
        if !matches!(question, Question::Piece { .. }) {
            return true;
        }
        let due = self.0.get(asker).is_none_or(|last| now >= *last + PIECE_GAP);
        if due {
            self.0.insert(asker.clone(), now);
        }
        due
    }
}

fn encode(message: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(message).expect("a vector accepts every write")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_are_rationed_by_asker_and_other_answers_are_not() {
        let members = crate::keys::dealt(4)[0].outcome.players().clone();
        let (mut ration, piece, now) = (Ration::default(), Question::Piece { helpers: vec![0, 1, 2] }, Instant::now());
        assert!(ration.allows(&members[3], &piece, now));
        assert!(!ration.allows(&members[3], &piece, now + PIECE_GAP / 2));
        assert!(ration.allows(&members[3], &Question::Position, now) && ration.allows(&members[2], &piece, now));
        assert!(ration.allows(&members[3], &piece, now + PIECE_GAP));
    }
}
