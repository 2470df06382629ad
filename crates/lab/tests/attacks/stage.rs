//! A simulated task on a calm network, which a test steps through and meddles with as the liars would.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Header, Note, Purpose};
use ledgerline_committee::{Conduct, Keys, Moment, Offence, Place, Plan, Program, Ticket};
use ledgerline_lab::sim::{Cast, Script, Sim, Step, TIMEOUT, Tap};
use ledgerline_sharing::{Fp, Prg, Seed, Shares};

use crate::wire::Wire;

pub const SEED: Seed = Seed([9; 32]);
/// What the liars are after.
pub const SECRET: Fp = Fp::new(0x5ec2_e75e_c2e7);
/// Long enough for all that can happen without a timeout, and well short of one.
pub const MOMENT: Duration = Duration::from_millis(60);

pub struct Stage<P: Program = Script<Shares, Shares>> {
    pub sim: Sim<P>,
    pub wire: Wire,
}

impl Stage {
    /// Shares `input` among those who hold the task's inputs.
    pub fn new(cast: &Cast, input: &[Fp], run: Step<Shares, Shares>) -> Self {
        let shares = cast.share(input, &mut Prg::new(&SEED));
        Self::of(cast, move |place| Script::new(shares[place].clone(), run))
    }

    /// One product, whose right factor is the secret.
    pub fn multiplying(cast: &Cast) -> Self {
        Self::new(cast, &[Fp::new(3), SECRET], |input, cx| Box::pin(cx.times(&input[..1], &input[1..])))
    }
}

/// The order of the first plan when all are present: the coordinator, the other witnesses, the rest of the crew, the
/// followers, and the senders.
pub fn usual_roll(cast: &Cast) -> Vec<Place> {
    Stage::new(cast, &[], |_, _| Box::pin(async { Ok(Shares::default()) })).begin().everybody().collect()
}

impl<P: Program> Stage<P> {
    pub fn of(cast: &Cast, program: impl Fn(Place) -> P + 'static) -> Self {
        let mut sim = Sim::new(cast.clone(), &SEED, program);
        Self { wire: Wire::attach(&mut sim), sim }
    }

    pub fn key(&self, place: Place) -> Arc<Keys> {
        self.sim.cast.keys[place].clone()
    }

    /// Changes or drops what `place` says within attempts. It passes on no verdicts.
    pub fn rewrite(&mut self, place: Place, rewrite: impl FnMut(Place, Word) -> Option<Word> + 'static) {
        self.sim.set_tap(place, Rewrite(rewrite));
    }

    /// Has `liar` sign two versions of each note with this purpose, and do nothing that would give it away. `version`
    /// makes the body and the parcel for each recipient.
    pub fn two_faced(
        &mut self,
        liar: Place,
        purpose: Purpose,
        version: impl Fn(Place, &Note, Option<Bytes>) -> (Bytes, Option<Bytes>) + 'static,
    ) {
        let key = self.key(liar);
        self.rewrite(liar, move |to, word| match word {
            Word::Note { note, parcel } if note.header().purpose == purpose && note.header().speaker == liar => {
                let (body, parcel) = version(to, &note, parcel);
                Some(Word::Note { note: Note::new(*note.header(), body, &key), parcel })
            }
            Word::Differs(_) | Word::Dispute | Word::Handover { .. } => None,
            word => Some(word),
        });
    }

    /// Has `liar` say nothing more in an attempt once it has given its share of a check.
    pub fn fall_silent_after(&mut self, liar: Place, check: Purpose) {
        let mut has_spoken = false;
        self.rewrite(liar, move |_, word| {
            let Word::Note { note, .. } = &word else { return None };
            let (is_check, is_first) = (note.header().purpose == check, note.header().step == 0);
            has_spoken = is_check || (has_spoken && !is_first);
            (is_check || !has_spoken).then_some(word)
        });
    }

    pub fn send(&mut self, from: Place, to: Place, message: Message) {
        let envelope = Envelope { task: self.sim.cast.task.id(), from, to, message };
        self.sim.inject(self.sim.now(), from, to, envelope.encode());
    }

    /// Says a word about the step of `about`, and waits for what comes of it.
    pub fn say(&mut self, from: Place, to: Place, about: &Header, word: Word) {
        self.send(from, to, Message::Step { attempt: about.attempt, step: about.step, word: Box::new(word) });
        self.sim.run_for(MOMENT);
    }

    /// Runs until the first attempt has gone as far as it can without a timeout.
    pub fn begin(&mut self) -> Plan {
        self.plan(0, None)
    }

    /// Runs until the coordinator of `plan` has given it up, and returns its next.
    pub fn retry(&mut self, plan: &Plan) -> Plan {
        self.plan(1, Some(plan.coordinator))
    }

    fn plan(&mut self, index: usize, coordinator: Option<Place>) -> Plan {
        for _ in 0..1000 {
            let mut plans =
                self.wire.plans().into_iter().filter(|plan| coordinator.is_none_or(|c| plan.coordinator == c));
            let found = plans.nth(index);
            self.sim.run_for(MOMENT);
            if let Some(plan) = found {
                return plan;
            }
        }
        panic!("no such attempt was planned")
    }

    /// Has `liar` conduct an attempt with all the others ahead of it in the plan, so that the crew is always the same.
    pub fn convene(&mut self, liar: Place, serial: u32) -> Plan {
        self.convene_with(liar, serial, |_| ())
    }

    /// The same, with some changes to the plan.
    pub fn convene_with(&mut self, liar: Place, serial: u32, change: impl FnOnce(&mut Plan)) -> Plan {
        self.broadcast(liar, &Message::Call { serial });
        let (mut roll, mut inputs) = (Vec::new(), Vec::new());
        for envelope in self.wire.sent().into_iter().filter(|envelope| envelope.to == liar) {
            if let Message::Present { serial: answered, ticket, holdings } = envelope.message
                && answered == serial
            {
                roll.push((envelope.from, ticket));
                inputs = holdings;
            }
        }
        roll.sort_by_key(|entry| entry.0);
        roll.push((liar, Ticket([0; 16])));
        let mut plan = Plan { coordinator: liar, serial, roll, inputs };
        change(&mut plan);
        self.broadcast(liar, &Message::Plan(plan.clone()));
        plan
    }

    pub fn broadcast(&mut self, from: Place, message: &Message) {
        for to in (0..self.sim.cast.task.places()).filter(|&to| to != from) {
            self.send(from, to, message.clone());
        }
        self.sim.run_for(MOMENT);
    }

    /// Runs until every member but the liars has a result. Returns whether they all have.
    pub fn finishes_despite(&mut self, liars: &[Place]) -> bool {
        let honest: Vec<_> = self.sim.cast.members().into_iter().filter(|place| !liars.contains(place)).collect();
        self.sim.finish(&honest, TIMEOUT * 2000)
    }

    /// Everybody whom anybody has named.
    pub fn named(&self) -> Vec<(Place, Offence)> {
        let verdicts = self.sim.record.verdicts.iter().map(|(_, verdict)| verdict);
        let named = verdicts.map(|verdict| (verdict.culprit, verdict.check().expect("workers check verdicts").1));
        Vec::from_iter(BTreeSet::from_iter(named))
    }

    /// Records the challenges that some places derive. They are public.
    pub fn challenges(&mut self, places: &[Place]) -> Arc<Challenges> {
        let challenges = Arc::<Challenges>::default();
        places.iter().for_each(|&place| self.sim.set_conduct(place, challenges.clone()));
        challenges
    }

    /// Has `liar` add one to an element of all that it utters for these purposes.
    pub fn nudge(&mut self, liar: Place, purposes: &'static [Purpose], index: usize) {
        self.sim.set_conduct(liar, Arc::new(Nudge { purposes, index }));
    }
}

struct Rewrite<F>(F);

impl<F: FnMut(Place, Word) -> Option<Word>> Tap for Rewrite<F> {
    fn outgoing(&mut self, envelope: Envelope) -> Vec<Envelope> {
        let message = match envelope.message {
            Message::Step { attempt, step, word } => {
                self.0(envelope.to, *word).map(|word| Message::Step { attempt, step, word: Box::new(word) })
            }
            Message::Verdict(_) => None,
            other => Some(other),
        };
        Vec::from_iter(message.map(|message| Envelope { message, ..envelope }))
    }
}

#[derive(Default)]
pub struct Challenges(Mutex<BTreeSet<[u8; 32]>>);

impl Challenges {
    pub fn streams(&self) -> Vec<Prg> {
        self.0.lock().unwrap().iter().map(|&seed| Prg::new(&Seed(seed))).collect()
    }
}

impl Conduct for Challenges {
    fn challenged(&self, challenge: &mut Seed) {
        self.0.lock().unwrap().insert(challenge.0);
    }
}

struct Nudge {
    purposes: &'static [Purpose],
    index: usize,
}

impl Conduct for Nudge {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        if self.purposes.contains(&at.purpose) {
            values[self.index] += Fp::new(1);
        }
    }
}
