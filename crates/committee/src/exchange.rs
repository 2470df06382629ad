//! What passes between a program and the attempt that carries out its steps.

use std::sync::Arc;

use ledgerline_sharing::{Digest, Fp, Shares};

use crate::note::Purpose;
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
    /// The step whose piece is to be shown, if this is a hearing. The speakers are then its sender and its receiver.
    pub disputed: Option<usize>,
}

impl Round {
    pub fn new(purpose: Purpose, speakers: &[Place], len: usize) -> Self {
        Self { purpose, speakers: speakers.to_vec(), len, overheard: false, disputed: None }
    }
}

/// This member's own part in a step.
pub(crate) enum Speech {
    Silence,
    Elements(Vec<Fp>),
    Dealing(Shares),
    /// One for each of the crew.
    Pieces(Arc<[Shares]>),
    /// The disputed piece, as this member got it.
    Showing(Vec<Fp>),
}

pub(crate) struct Reply {
    pub view: Digest,
    /// What each speaker dealt to this member or said, in order; or the one vector that was opened.
    pub vectors: Vec<Shares>,
}

#[derive(Default)]
pub(crate) struct Slot {
    pub request: Option<(Round, Speech)>,
    pub reply: Option<Reply>,
}
