//! Making what a crew has kept look as if nearly all held it, when too few honest members do.

use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::{Input, Place};

use crate::sim::Tap;

/// The last of the liars answers no roll call until it has overheard what a round before has left. So it is excused, and then
/// claims that. The others help to make it, and fall silent when it is used.
pub struct Pretending {
    is_last: bool,
    overheard: Vec<Input>,
    is_silent: bool,
}

impl Pretending {
    const SERIAL: u32 = 1000;

    pub fn new(me: Place, accomplices: &[Place]) -> Self {
        Self { is_last: accomplices.iter().all(|&other| other <= me), overheard: Vec::new(), is_silent: false }
    }
}

/// Whether a chunk's inputs have what the round before left.
pub(crate) fn resumes(inputs: &[Input]) -> bool {
    inputs.iter().any(|input| input.slot == 1)
}

impl Tap for Pretending {
    fn outgoing(&mut self, mut envelope: Envelope) -> Vec<Envelope> {
        match &mut envelope.message {
            Message::Present { holdings, .. } if self.is_last && resumes(&self.overheard) => {
                holdings.clone_from(&self.overheard);
            }
            Message::Present { holdings, .. } if self.is_last && !holdings.is_empty() => {
                envelope.message = Message::Call { serial: Self::SERIAL };
            }
            Message::Call { .. } | Message::Plan(_) if self.is_last || self.is_silent => return Vec::new(),
            Message::Step { .. } if self.is_silent => return Vec::new(),
            _ => {}
        }
        vec![envelope]
    }

    fn incoming(&mut self, envelope: &Envelope) -> Vec<Envelope> {
        match &envelope.message {
            Message::Present { serial: Self::SERIAL, holdings, .. } if resumes(holdings) => {
                self.overheard.clone_from(holdings);
            }
            Message::Plan(plan) => self.is_silent |= plan.is_crew_only() && resumes(plan.sharings()),
            _ => {}
        }
        Vec::new()
    }
}
