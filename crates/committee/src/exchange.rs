//! What passes between a program and the attempt that carries out its steps.

use std::sync::Arc;

use ledgerline_sharing::{Digest, Fp, Shares};

use crate::note::Purpose;
use crate::{Conduct, Keys, Place, Plan, Task, Terms};

/// What stays fixed through an attempt.
pub(crate) struct Setting {
    pub id: Digest,
    pub task: Arc<Task>,
    pub plan: Plan,
    pub me: Place,
    pub keys: Arc<Keys>,
    pub takes_keyless_senders: bool,
    pub conduct: Arc<dyn Conduct>,
}

impl Setting {
    /// Whether a place gets shares of all that is dealt, and so may ask for what it lacks.
    pub fn is_owed_parcels(&self, place: Place) -> bool {
        self.task.computes(place) && (!self.plan.is_crew_only() || self.plan.rank(&self.task, place).is_some())
    }
}

/// The public shape of a step.
pub(crate) struct Round {
    pub purpose: Purpose,
    pub speakers: Vec<Place>,
    /// How many elements each speaker deals or says, or has in a slice of what it packs.
    pub len: usize,
    /// Whether all of the plan listen: senders because they need the challenge that follows, or the followers of a
    /// crew-only attempt because this deals its result.
    pub overheard: bool,
    /// The hash of any [`Terms`]. They include the transcript so far, and stand for it.
    pub terms: Option<Digest>,
}

impl Round {
    pub fn new(purpose: Purpose, speakers: &[Place], len: usize) -> Self {
        Self { purpose, speakers: speakers.to_vec(), len, overheard: false, terms: None }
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

/// What a program waits for.
pub(crate) enum Request {
    Step(Round, Speech),
    /// The result of a crew-only attempt, of so many elements.
    Result(usize),
}

pub(crate) struct Reply {
    pub transcript: Digest,
    /// What each speaker dealt to this member or said, in order; or the one vector that was opened.
    pub vectors: Vec<Shares>,
    /// Whether a sender has dealt its shares without its epoch key.
    pub is_keyless: bool,
}

/// A piece that belies what its sender has said of it in the last step.
pub(crate) struct Objection {
    pub terms: Terms,
    pub batch: usize,
    pub sender: Place,
    pub piece: Shares,
}

#[derive(Default)]
pub(crate) struct Slot {
    pub request: Option<Request>,
    pub reply: Option<Reply>,
    pub objection: Option<Objection>,
    pub allows_masks: bool,
}
