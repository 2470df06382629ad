//! A coordinator that starts attempts without end.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::{Input, Place, Plan, Task, Ticket};

use crate::sim::Tap;

/// Calls the roll at every prompt, and has the first 2t+1 who answer make yet another result.
pub struct Usurping {
    task: Arc<Task>,
    me: Place,
    serial: u32,
    present: BTreeMap<Place, (Ticket, Vec<Input>)>,
}

impl Usurping {
    /// What prompts it.
    pub const PROMPT: Message = Message::YourTurn;

    pub fn new(task: Arc<Task>, me: Place) -> Self {
        Self { task, me, serial: 1000, present: BTreeMap::new() }
    }

    fn plan(&mut self) -> Option<Plan> {
        let members = self.present.keys().filter(|&&place| self.task.computes(place)).count();
        let senders = self.task.senders.as_ref().map_or(0, |senders| senders.quorum());
        if members < self.task.committee.quorum() || self.present.len() - members < senders {
            return None;
        }
        let present = std::mem::take(&mut self.present);
        let offered = present.values().map(|answer| &answer.1).max_by_key(|offer| offer.len())?;
        let inputs = BTreeMap::from_iter(offered.iter().map(|input| (input.slot, *input))).into_values().collect();
        let roll = present.iter().map(|(&place, answer)| (place, answer.0)).chain([(self.me, Ticket([0; 16]))]);
        Some(Plan { coordinator: self.me, serial: 0, roll: roll.collect(), inputs })
    }
}

impl Tap for Usurping {
    fn incoming(&mut self, envelope: &Envelope) -> Vec<Envelope> {
        let message = match &envelope.message {
            Message::YourTurn if self.task.computes(self.me) => {
                (self.serial, self.present) = (self.serial + 1, BTreeMap::new());
                Some(Message::Call { serial: self.serial })
            }
            Message::Present { serial, ticket, holdings } if *serial == self.serial => {
                self.present.insert(envelope.from, (*ticket, holdings.clone()));
                self.plan().map(Message::Plan)
            }
            _ => None,
        };
        message.map(|message| crate::liar::to_all(&self.task, self.me, &message)).unwrap_or_default()
    }
}
