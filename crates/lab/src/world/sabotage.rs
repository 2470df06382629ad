//! Members who misbehave only in crew-only attempts, and only in ways that name nobody.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use ledgerline_client::lock;
use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::note::{Header, Purpose};
use ledgerline_committee::{Conduct, Moment, Place, Task};
use ledgerline_sharing::{Digest, Field, Fp, Seed, Shares};

use super::tap::Sightings;

/// What they do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// They give wrong shares of every check.
    SpoilChecks,
    /// They send followers nothing.
    SlightFollowers,
    /// They say nothing after the first few steps.
    Stall,
}

#[derive(Default)]
pub struct Saboteurs {
    /// By machine.
    pub all: BTreeMap<usize, Sabotage>,
    tasks: BTreeMap<Digest, Arc<Task>>,
    /// Those of the crew-only attempts.
    crews: BTreeMap<Digest, Vec<Place>>,
}

impl Saboteurs {
    const STEPS_BEFORE_A_STALL: usize = 3;

    pub fn note(&mut self, task: &Arc<Task>) {
        self.tasks.extend((!self.all.is_empty()).then(|| (task.id(), task.clone())));
    }

    /// It is shown all that anybody sends.
    pub fn holds_back(&mut self, machine: usize, Envelope { task, to, message, .. }: &Envelope) -> bool {
        match message {
            Message::Plan(plan) if plan.is_crew_only() => {
                self.crews.extend(self.tasks.get(task).map(|task| (plan.attempt(task), plan.crew(task))));
                false
            }
            Message::Step { attempt, step, .. } => match self.all.get(&machine).zip(self.crews.get(attempt)) {
                Some((Sabotage::SlightFollowers, crew)) => !crew.contains(to),
                Some((Sabotage::Stall, _)) => *step >= Self::STEPS_BEFORE_A_STALL,
                _ => false,
            },
            _ => false,
        }
    }
}

/// A machine's usual conduct, until it is told to spoil checks.
pub struct Spoiling {
    pub machine: usize,
    pub usual: Arc<dyn Conduct>,
    pub sightings: Arc<Mutex<Sightings>>,
}

impl Conduct for Spoiling {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        self.usual.uttering(at, values);
        let Saboteurs { all, crews, .. } = &lock(&self.sightings).saboteurs;
        let spoils = all.get(&self.machine) == Some(&Sabotage::SpoilChecks) && crews.contains_key(&at.attempt);
        if spoils && at.purpose == Purpose::ProofCheck {
            values[0] += Fp::ONE;
        }
    }

    fn challenged(&self, challenge: &mut Seed) {
        self.usual.challenged(challenge);
    }

    fn examining(&self, header: &Header) {
        self.usual.examining(header);
    }

    fn heard(&self, at: Moment, vectors: &[Shares]) {
        self.usual.heard(at, vectors);
    }

    fn connives(&self) -> bool {
        self.usual.connives()
    }
}
