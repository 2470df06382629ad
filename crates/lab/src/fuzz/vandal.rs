//! Live workers, with t members of each committee sending whatever a [`Forger`] makes.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Offence, Place};
use ledgerline_sharing::Digest;

use super::{Dice, Forger};
use crate::liar::Attack;
use crate::sim::{TIMEOUT, Tap};
use crate::trial::{Running, Trial, Workload};

/// How far a siege moves on at a time.
const SLICE: Duration = Duration::from_millis(1);

/// What the vandals did in one run.
#[derive(Debug, Default)]
pub struct Wreckage {
    /// How many messages they forged.
    pub forged: usize,
    /// The most bytes that they sent at once, all of which the simulated network then held.
    pub burst: usize,
    /// The kinds of step during which they did.
    pub stages: BTreeSet<Purpose>,
    /// What they were named for.
    pub offences: BTreeSet<Offence>,
}

/// Runs a task among `n`, with `choices` deciding the work, the vandals and all that they send.
///
/// Panics unless every honest member gets the right result, and only vandals are named.
pub fn vandalise(n: usize, choices: &[u8]) -> Wreckage {
    let mut siege = Siege::new(n, choices);
    while siege.advance() {}
    siege.judge()
}

/// The same in slices, between which the members' memory can be told from the network's.
pub struct Siege {
    running: Running,
    vandals: Vec<Place>,
    gang: Rc<RefCell<Gang>>,
    /// A little after the honest have finished.
    end: Option<Duration>,
}

impl Siege {
    /// Sets it up.
    pub fn new(n: usize, choices: &[u8]) -> Self {
        let mut dice = Dice::new(choices);
        let workload = match dice.below(16) {
            ..8 => Workload::Products { rows: dice.below(4) },
            8..12 => Workload::Transfer { len: dice.below(4) },
            12..15 => Workload::Rescue { rows: dice.below(3) },
            _ => Workload::Products { rows: 4500 },
        };
        Self::of(n, workload, dice)
    }

    /// The same, against products through kings.
    pub fn of_kings(n: usize, choices: &[u8]) -> Self {
        let mut dice = Dice::new(choices);
        Self::of(n, Workload::Kings { rows: dice.below(12) }, dice)
    }

    /// The same, against a transfer through kings.
    pub fn of_transfer_through_kings(n: usize, choices: &[u8]) -> Self {
        let mut dice = Dice::new(choices);
        Self::of(n, Workload::KingTransfer { len: dice.below(12) }, dice)
    }

    fn of(n: usize, workload: Workload, mut dice: Dice) -> Self {
        let committees = if matches!(workload, Workload::Products { .. } | Workload::Kings { .. }) { 1 } else { 2 };
        let firsts: Vec<_> = (0..committees).map(|_| dice.below(n)).collect();
        let vandals: Vec<_> = (0..committees)
            .flat_map(|c| (0..n / 3).map(move |k| (c, k)))
            .map(|(c, k)| c * n + (firsts[c] + k) % n)
            .collect();
        // The worker inside each vandal does nothing that anybody could notice.
        let liars = vandals.iter().map(|&place| (place, (Attack::LoadedDice, 2))).collect();
        let mut running = Trial { liars, ..Trial::calm(dice.below(4) as u64, n, workload) }.start();

        let (cast, calm) = (running.sim.cast.clone(), dice.below(16) * dice.below(16) * n / 4);
        let (adds_notes, swaps_notes) = (dice.one_in(3), dice.one_in(2));
        let (places, forger) = (cast.task.places(), Forger::new(cast, vandals.clone(), dice));
        let gang = Rc::new(RefCell::new(Gang {
            forger,
            places,
            calm,
            adds_notes,
            swaps_notes,
            wreckage: Wreckage::default(),
        }));
        vandals.iter().for_each(|&place| running.sim.set_tap(place, Vandal(gang.clone())));
        Self { running, vandals, gang, end: None }
    }

    /// Runs one slice. Returns whether there is more.
    pub fn advance(&mut self) -> bool {
        let Running { sim, honest, .. } = &mut self.running;
        match self.end {
            Some(end) => sim.run_for(SLICE.min(end - sim.now())),
            None => self.end = sim.finish(honest, SLICE).then(|| sim.now() + TIMEOUT * 2),
        }
        assert!(sim.now() < Duration::from_secs(3600), "the honest finish");
        self.end != Some(sim.now())
    }

    /// How many of the vandals' bytes the network holds.
    pub fn in_flight(&self) -> usize {
        self.running.sim.in_flight(&self.vandals)
    }

    /// Checks the promises.
    pub fn judge(self) -> Wreckage {
        let summary = self.running.judge().expect("the promises hold");
        let wreckage = std::mem::take(&mut self.gang.borrow_mut().wreckage);
        Wreckage { offences: summary.named.into_iter().map(|named| named.1).collect(), ..wreckage }
    }
}

struct Gang {
    forger: Forger,
    places: usize,
    /// How many more messages pass before it starts. It would else be named before the later steps.
    calm: usize,
    /// Whether it sends notes besides its real ones. That soon gets it named, so most gangs do not.
    adds_notes: bool,
    /// Whether it sends notes in place of its real ones.
    swaps_notes: bool,
    wreckage: Wreckage,
}

impl Gang {
    /// Whether the gang acts on a message that it sees.
    fn stirs(&mut self, envelope: &Envelope) -> bool {
        self.forger.observe(envelope);
        self.calm = self.calm.saturating_sub(1);
        self.calm == 0 && !self.forger.dice.is_spent()
    }

    /// A forgery, for one place or for all.
    fn forge(&mut self, task: Digest, from: Place) -> Vec<Envelope> {
        let signs_a_note = |message: &Message| match message {
            Message::Step { word, .. } => {
                matches!(**word, Word::Note { .. } | Word::Handover { .. } | Word::Differs(_))
            }
            other => matches!(other, Message::Verdict(_)),
        };
        let Some(message) = self.forger.message(from).filter(|message| self.adds_notes || !signs_a_note(message))
        else {
            return Vec::new();
        };
        self.wreckage.forged += 1;
        self.wreckage.stages.extend(self.forger.stage());
        let one = self.forger.dice.below(self.places);
        let to = if self.forger.dice.one_in(2) { one..one + 1 } else { 0..self.places };
        let from = self.forger.dice.near(from);
        let copies: Vec<_> = to.map(|to| Envelope { task, from, to, message: message.clone() }).collect();
        self.wreckage.burst = self.wreckage.burst.max(copies.iter().map(Envelope::size).sum());
        copies
    }
}

struct Vandal(Rc<RefCell<Gang>>);

impl Tap for Vandal {
    fn outgoing(&mut self, mut envelope: Envelope) -> Vec<Envelope> {
        let gang = &mut *self.0.borrow_mut();
        if !gang.stirs(&envelope) {
            return vec![envelope];
        }
        match (gang.forger.dice.below(12), &mut envelope.message) {
            (11, _) => return Vec::new(),
            // Only a speaker's first note is examined, so a forged one has to go in place of the real one.
            (7..11, Message::Step { word, .. }) if gang.swaps_notes => {
                if let Word::Note { note, parcel } = &mut **word {
                    (*note, *parcel) = gang.forger.note(note, envelope.from, envelope.to);
                }
            }
            _ => {}
        }
        vec![envelope]
    }

    fn incoming(&mut self, envelope: &Envelope) -> Vec<Envelope> {
        let gang = &mut *self.0.borrow_mut();
        if gang.stirs(envelope) { gang.forge(envelope.task, envelope.to) } else { Vec::new() }
    }
}
