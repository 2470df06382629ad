//! What passes between a program and the attempt that carries out its steps.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_sharing::dealing::Commitment;
use ledgerline_sharing::{Digest, Fp, Shares};

use crate::note::{Purpose, dealing_context};
use crate::{Conduct, Keys, Place, Plan, Task};

/// What stays fixed through an attempt.
pub(crate) struct Setting {
    pub id: Digest,
    pub task: Arc<Task>,
    pub plan: Plan,
    pub me: Place,
    pub keys: Arc<Keys>,
    pub conduct: Arc<dyn Conduct>,
}

/// The public shape of a step.
pub(crate) struct Round {
    pub purpose: Purpose,
    pub speakers: Vec<Place>,
    /// How many elements each speaker deals or says, or has in a slice of what it packs.
    pub len: usize,
    /// Whether the senders listen too, because they need the challenge that follows.
    pub overheard: bool,
}

impl Round {
    pub fn new(purpose: Purpose, speakers: &[Place], len: usize) -> Self {
        Self { purpose, speakers: speakers.to_vec(), len, overheard: false }
    }

    /// How many bytes the body of each note has, in a committee of `n`.
    pub fn body_size(&self, n: usize) -> usize {
        if self.purpose.deals() { Commitment::size(n) } else { self.len * size_of::<Fp>() }
    }
}

/// This member's own part in a step.
pub(crate) enum Speech {
    Silence,
    Elements(Vec<Fp>),
    Dealing(Shares),
    /// One for each of the crew.
    Pieces(Arc<[Shares]>),
}

pub(crate) struct Reply {
    pub view: Digest,
    /// What each speaker dealt to this member or said, in order; or the one vector that was opened.
    pub vectors: Vec<Shares>,
    /// What each speaker committed to, if the step has parcels.
    pub commitments: Vec<Commitment>,
}

/// What is left of a step in which pieces were scattered.
pub(crate) struct Scattered {
    pub attempt: Digest,
    pub step: usize,
    pub commitments: BTreeMap<Place, Commitment>,
}

impl Scattered {
    /// Whether a speaker sent this piece to one of the crew.
    pub fn has(&self, from: Place, to: Place, piece: &[Fp]) -> bool {
        self.commitments[&from].promises(&dealing_context(&self.attempt, self.step, from), to, piece)
    }
}

#[derive(Default)]
pub(crate) struct Slot {
    pub request: Option<(Round, Speech)>,
    pub reply: Option<Reply>,
}
