//! What a member's disk says of its earlier votes: the engine's journal. A [bar](crate::bar) covers those that it may lack.

use commonware_codec::Encode;
use commonware_consensus::Viewable;
use commonware_consensus::simplex::types::{self, Artifact};
use commonware_cryptography::blake3;

use crate::scheme::Scheme;

pub type Vote = types::Vote<Scheme, blake3::Digest>;

/// The end of the engine's journal. A vote is in the journal before it is sent.
#[derive(Default)]
pub struct Past {
    /// The highest view that it speaks of.
    pub view: u64,
    /// This member's votes in that view.
    votes: Vec<Vote>,
}

impl Past {
    pub fn read(&mut self, artifact: Artifact<Scheme, blake3::Digest>) {
        let view = artifact.view().get();
        if view > self.view {
            *self = Self { view, votes: Vec::new() };
        }
        match artifact {
            _ if view < self.view => {}
            Artifact::Notarize(vote) => self.votes.push(Vote::Notarize(vote)),
            Artifact::Nullify(vote) => self.votes.push(Vote::Nullify(vote)),
            Artifact::Finalize(vote) => self.votes.push(Vote::Finalize(vote)),
            _ => {}
        }
    }

    /// The view of this member's last vote, if that is the last view, or else of the one before.
    pub fn voted(&self) -> u64 {
        self.view.saturating_sub(self.votes.is_empty().into())
    }

    /// Whether a vote of this member's was cast after the journal ends.
    pub fn lacks(&self, vote: &Vote) -> bool {
        vote.view().get() >= self.view && self.votes.iter().all(|known| known.encode() != vote.encode())
    }
}
