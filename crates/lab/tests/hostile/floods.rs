//! One member sends another the same thing without end, or the largest thing that it can.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::handover::Waybill;
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Header, Note, Purpose};
use ledgerline_committee::{Event, Evidence, Honest, Input, Keys, Place, Plan, Task, Ticket, Verdict};
use ledgerline_lab::fuzz::{Dice, Forger};
use ledgerline_lab::liar::Attack;
use ledgerline_lab::sim::TIMEOUT;
use ledgerline_lab::trial::{Running, Trial, Workload};
use ledgerline_sharing::dealing::{self, Commitment, Dealing};
use ledgerline_sharing::{Digest, Field, Fp};

use crate::{coins, measured};

const N: usize = 4;
const FLOODER: Place = 0;
const VICTIM: Place = 1;
const MB: usize = 1 << 20;

/// A simulation that stands still while the flooder talks to its victim. What the victim says meanwhile is lost.
struct Flood(Running);

impl Flood {
    fn new(seed: u64, attack: Attack) -> Self {
        let liars = [(FLOODER, (attack, 1))].into();
        let mut running = Trial { liars, ..Trial::calm(seed, N, Workload::Products { rows: 3 }) }.start();
        // A trial's observer keeps a record, which would count as the victim's memory.
        running.sim.set_conduct(VICTIM, Arc::new(Honest));
        running.sim.run_for(Duration::ZERO);
        Self(running)
    }

    /// Delivers a message in its wire form. Returns what the victim sends because of it.
    fn send(&mut self, message: &Message) -> Vec<Envelope> {
        let (now, task, sender) = (self.0.sim.now(), self.0.sim.cast.task.id(), self.key().signing.public());
        let bytes = Envelope { task, from: FLOODER, to: VICTIM, message: message.clone() }.encode();
        let worker = self.0.sim.worker_mut(VICTIM).unwrap();
        worker.receive(now, &sender, Envelope::decode(&bytes).unwrap());
        while worker.tick(now) == now {}
        let sent = |event| if let Event::Send(_, envelope) = event { Some(envelope) } else { None };
        std::iter::from_fn(|| worker.next_event()).filter_map(sent).collect()
    }

    /// Calls the victim, and makes a plan with its ticket.
    fn plan(&mut self, serial: u32) -> Plan {
        let answer = |envelope: Envelope| match envelope.message {
            Message::Present { ticket, holdings, .. } => Some((ticket, holdings)),
            _ => None,
        };
        let (ticket, inputs) = self.send(&Message::Call { serial }).into_iter().find_map(answer).unwrap();
        let roll = (0..N).map(|place| (place, if place == VICTIM { ticket } else { Ticket([0; 16]) })).collect();
        Plan { coordinator: FLOODER, serial, roll, inputs }
    }

    /// Starts an attempt in which both deal. Returns the flooder's own version of the victim's note.
    fn attempt(&mut self) -> Note {
        let plan = self.plan(0);
        self.attempt_under(plan)
    }

    fn attempt_under(&mut self, plan: Plan) -> Note {
        let note = |envelope: Envelope| match envelope.message {
            Message::Step { word, .. } => {
                if let Word::Note { note, .. } = *word {
                    Some(note)
                } else {
                    None
                }
            }
            _ => None,
        };
        let note = self.send(&Message::Plan(plan)).into_iter().find_map(note).unwrap();
        Note::new(Header { speaker: FLOODER, ..*note.header() }, note.body, &self.key())
    }

    fn key(&self) -> Keys {
        Keys::clone(&self.0.sim.cast.keys[FLOODER])
    }

    fn backlog(&self) -> usize {
        self.0.sim.worker(VICTIM).unwrap().backlog()
    }

    fn ends_well(mut self) {
        assert!(self.0.sim.finish(&self.0.honest, TIMEOUT * 1000));
        self.0.judge().unwrap();
    }
}

fn about(header: Header, word: Word) -> Message {
    Message::Step { attempt: header.attempt, step: header.step, word: Box::new(word) }
}

#[test]
fn words_about_attempts_that_never_come_are_kept_only_up_to_a_limit() {
    for (places, count, limit) in [(0, 20_000, 64 << 10), (MB / 8, 120, 48 * MB)] {
        let mut flood = Flood::new(0, Attack::Mute);
        let word = Box::new(Word::Missing(vec![0; places], Vec::new()));
        let early = |step| Message::Step { attempt: Digest::of("never", &step), step, word: word.clone() };
        let memory = measured(|| (0..count).for_each(|step| assert!(flood.send(&early(step)).is_empty()))).1;
        assert!((limit / 2..=limit).contains(&flood.backlog()) && memory.kept as usize <= limit + MB);
        flood.ends_well();
    }
}

#[test]
fn a_coordinator_that_starts_attempts_without_end_takes_the_memory_of_one() {
    let mut flood = Flood::new(0, Attack::Mute);
    let mut attempts = |serials: std::ops::Range<u32>| {
        for serial in serials {
            flood.0.sim.stand_still(TIMEOUT * 32);
            let plan = flood.plan(serial);
            assert_eq!(flood.send(&Message::Plan(plan)).len(), N - 1, "the victim deals");
        }
    };
    attempts(0..10);
    let kept = measured(|| attempts(10..1000)).1.kept;
    assert!(kept <= 0, "{kept}");
    flood.ends_well();
}

/// The first copy of a message may move the work on. Later ones get a few short answers at most, and leave nothing behind.
#[test]
fn repeating_any_message_at_any_stage_gains_next_to_nothing() {
    for seed in 0..40 {
        let mut flood = Flood::new(seed as u64, Attack::LoadedDice);
        let dice = Dice::new(&coins("flood", seed).bytes::<2000>());
        let forger = Rc::new(RefCell::new(Forger::new(flood.0.sim.cast.clone(), vec![FLOODER], dice)));
        let observer = forger.clone();
        flood.0.sim.watch(move |_, envelope| observer.borrow_mut().observe(envelope));
        flood.0.sim.run_for(Duration::from_micros(500) * seed as u32);
        for message in (0..60).filter_map(|_| forger.borrow_mut().message(FLOODER)) {
            assert!(flood.send(&message).len() <= 4 * N);
            let backlog = flood.backlog();
            let copies = || (0..8).map(|_| flood.send(&message).iter().map(Envelope::size).sum::<usize>()).max();
            let (answered, memory) = measured(copies);
            assert!(answered <= Some(N * 512), "seed {seed}: {answered:?}");
            assert!(memory.kept <= 0 || backlog != flood.backlog(), "seed {seed}: {}", memory.kept);
        }
    }
}

#[test]
fn a_witness_gets_each_parcel_once_however_often_it_asks() {
    let mut flood = Flood::new(0, Attack::Mute);
    let (header, cast) = (Header { speaker: VICTIM, ..*flood.attempt().header() }, flood.0.sim.cast.clone());
    let demand = |member| about(header, Word::Demand(member % (2 * N), cast.mailbox(&header, member % N)));
    let handed = (0..100 * N).map(|member| flood.send(&demand(member)).len());
    assert_eq!(handed.sum::<usize>(), N);
}

#[test]
fn a_note_longer_than_its_step_calls_for_is_not_kept() {
    let mut flood = Flood::new(0, Attack::Mute);
    let note = Note::new(*flood.attempt().header(), vec![0; 4 * MB].into(), &flood.key());
    let message = about(*note.header(), Word::Note { note, parcel: None });
    assert!(measured(|| flood.send(&message).len()).1.kept < 1024);
    flood.ends_well();
}

#[test]
fn a_note_is_kept_only_if_it_is_its_senders_turn_to_speak() {
    for in_the_crew in [true, false] {
        let mut flood = Flood::new(0, Attack::Mute);
        let mut plan = flood.plan(0);
        plan.roll.rotate_left(usize::from(!in_the_crew));
        let note = flood.attempt_under(plan);
        let message = about(*note.header(), Word::Note { note, parcel: None });
        assert_eq!(measured(|| flood.send(&message).len()).1.kept > 0, in_the_crew);
    }
}

#[test]
fn a_seed_is_not_expanded_past_the_length_that_its_step_calls_for() {
    let mut flood = Flood::new(0, Attack::Mute);
    let header = *flood.attempt().header();
    let Dealing { commitment, parcels } = Dealing::new(&header.context(), N, FLOODER, &[], &mut coins("dealing", 0));
    let body = borsh::to_vec(&Commitment { len: 1 << 24, ..commitment }).unwrap();
    let word = Word::Note { note: Note::new(header, body.into(), &flood.key()), parcel: Some(parcels[VICTIM].clone()) };
    assert!(measured(|| flood.send(&about(header, word)).len()).1.total < MB);
    flood.ends_well();
}

/// A dealing like `note` whose commitment promises the victim a parcel with rubbish on the end.
fn bloated(note: &Note, key: &Keys) -> (Note, Bytes) {
    let parcel = [&dealing::label(&note.header().context(), VICTIM).0[..], &vec![1; 4 * MB]].concat();
    let mut commitment = note.commitment().unwrap();
    commitment.hashes[VICTIM] = dealing::hash(&parcel);
    (Note::new(*note.header(), borsh::to_vec(&commitment).unwrap().into(), key), parcel.into())
}

fn bytes_in(envelopes: Vec<Envelope>) -> usize {
    envelopes.iter().map(Envelope::size).sum()
}

#[test]
fn a_parcel_longer_than_its_step_calls_for_is_not_spread_as_evidence() {
    let mut flood = Flood::new(0, Attack::Mute);
    let (note, parcel) = bloated(&flood.attempt(), &flood.key());
    assert!(bytes_in(flood.send(&about(*note.header(), Word::Note { note, parcel: Some(parcel) }))) < MB);
    flood.ends_well();
}

#[test]
fn a_witness_does_not_pass_on_a_ciphertext_longer_than_a_parcel() {
    for (length, passed_on) in [(200, true), (4 * MB, false)] {
        let mut flood = Flood::new(0, Attack::Mute);
        let (note, ciphertext) = (flood.attempt(), Bytes::from(vec![0; length]));
        let (header, mailbox) = (*note.header(), flood.0.sim.cast.mailbox(note.header(), FLOODER));
        let waybill = Waybill::new(header, FLOODER, mailbox, &ciphertext, &flood.key());
        flood.send(&about(header, Word::Missing(vec![FLOODER], vec![mailbox])));
        assert_eq!(!flood.send(&about(header, Word::Handover { note, waybill, ciphertext })).is_empty(), passed_on);
    }
}

/// Every verdict quotes its plan, and goes from every member to every other.
#[test]
fn a_plan_with_more_inputs_than_anybody_may_offer_is_not_joined() {
    let mut flood = Flood::new(0, Attack::Mute);
    let plan = Plan { inputs: vec![Input { slot: 0, name: Digest::default() }; 100_000], ..flood.plan(0) };
    let message = Message::Plan(plan);
    assert!(measured(|| flood.send(&message).len()).1.kept < 1024);
    flood.ends_well();
}

/// A kilobyte that accuses its own sender of dealing a bad seed for `len` elements. The seed is good.
fn groundless_verdict(flood: &mut Flood, len: usize) -> Verdict {
    let (task, plan) = (Task::clone(&flood.0.sim.cast.task), flood.plan(0));
    let (attempt, transcript) = (plan.attempt(&task), Digest::default());
    let header = Header {
        attempt,
        step: 0,
        speaker: FLOODER,
        key: flood.key().signing.public(),
        purpose: Purpose::Products,
        transcript,
        body: transcript,
    };
    let dealing = Dealing::new(&header.context(), N, FLOODER, &vec![Fp::ZERO; len], &mut coins("dealing", 0));
    let note = Note::new(header, borsh::to_vec(&dealing.commitment).unwrap().into(), &flood.key());
    let evidence = Evidence::BadParcel { note, member: VICTIM, parcel: dealing.parcels[VICTIM].clone() };
    Verdict { task, plan, culprit: FLOODER, evidence }
}

#[test]
fn judging_a_seed_does_not_take_the_memory_of_its_shares() {
    let verdict = groundless_verdict(&mut Flood::new(0, Attack::Mute), MB + 5);
    let (named, memory) = measured(|| verdict.check());
    assert!(named.is_none() && borsh::object_length(&verdict).unwrap() < 2048);
    assert!(memory.peak < MB / 2, "{}", memory.peak);
}

#[test]
fn a_seed_for_four_billion_elements_is_not_expanded_at_all() {
    let mut flood = Flood::new(0, Attack::Mute);
    let mut verdict = groundless_verdict(&mut flood, 1);
    let Evidence::BadParcel { note, .. } = &mut verdict.evidence else { unreachable!() };
    let commitment = Commitment { len: u32::MAX, ..note.commitment().unwrap() };
    *note = Note::new(*note.header(), borsh::to_vec(&commitment).unwrap().into(), &flood.key());
    assert!(measured(|| verdict.check()).1.total < MB);
}

#[test]
fn whoever_sends_one_groundless_verdict_gets_no_more_checked() {
    let mut flood = Flood::new(0, Attack::Mute);
    let message = Message::Verdict(Box::new(groundless_verdict(&mut flood, MB / 4)));
    // Expanding the seed shows as allocations, which unlike time can be counted exactly.
    let work: Vec<_> = (0..3).map(|_| measured(|| flood.send(&message).len()).1.total).collect();
    assert!(work[0] > 2 * MB && work[1..].iter().all(|&work| work < MB / 16), "{work:?}");
    flood.ends_well();
}
