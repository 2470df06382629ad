//! Answering the other members' [questions](Question).

use std::collections::BTreeMap;
use std::time::Duration;

use commonware_codec::Encode;
use commonware_consensus::marshal::Identifier;
use commonware_consensus::types::Height;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use commonware_utils::ordered::Quorum;
use tokio::time::Instant;

use crate::chain::{Finalization, Marshal};
use crate::config::Peer;
use crate::inquiry::{Question, Ticket, encode};
use crate::keys::Keyring;
use crate::mesh::{Receiver, Sender};
use crate::rejoin::Position;
use crate::{Config, repair};

/// A piece costs a curve multiplication for each helper. An honest asker wants one no more often than this.
const PIECE_GAP: Duration = Duration::from_millis(400);

/// What a member answers from.
pub struct Informant {
    pub config: Config,
    pub keys: Keyring,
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
            Question::Outcome => (self.keys.lasting.outcome.clone(), self.keys.term.outcome.clone()).encode(),
            Question::Piece { helpers } => {
                let [lasting, term] =
                    self.keys.both().map(|keys| repair::warranted(&self.config, keys, asker, &helpers));
                (lasting?, term?).encode()
            }
            Question::Position => {
                let seat = self.keys.term.outcome.players().index(asker)?;
                encode(&self.position.report(seat, self.last_finalization().await)).into()
            }
            Question::Finalization { height } => self.marshal.get_finalization(Height::new(height)).await?.encode(),
        };
        Some(answer.into())
    }

    async fn last_finalization(&self) -> Option<Finalization> {
        self.marshal.get_finalization(self.marshal.get_info(Identifier::Latest).await?.0).await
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
