//! What the fuzzers run. Each target takes any bytes at all, and panics if a promise breaks. The seeded tests and the
//! coverage-guided run in `fuzz/` share them.

mod dice;
mod forger;
mod questions;
mod vandal;

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::{Offence, Place, SigningKey, Upload, Verdict};
use ledgerline_sharing::dealing::{self, Commitment, Dealing};
use ledgerline_sharing::{Digest, Prg, Seed};

pub use self::dice::Dice;
pub use self::forger::Forger;
pub use self::questions::{deep_question, plan, plan_as_a_node, plan_with, question};
pub use self::vandal::{Siege, Wreckage, vandalise};
use crate::liar::Attack;
use crate::sim::Cast;
use crate::trial::{Trial, Workload};

/// All the traffic of one simulated task.
pub struct Recording {
    /// Who sent it.
    pub cast: Cast,
    /// Who lied.
    pub liar: Place,
    /// What they sent, in order.
    pub envelopes: Vec<Envelope>,
}

/// Runs with liars in them, which between them have every kind of word and of evidence.
pub static RECORDINGS: LazyLock<Vec<Recording>> = LazyLock::new(|| {
    let (products, transfer) = (Workload::Products { rows: 2 }, Workload::Transfer { len: 2 });
    let attacks = [
        Attack::WrongProduct,
        Attack::WrongOpening,
        Attack::BadParcel,
        Attack::TwoFaced,
        Attack::FalseAccuser,
        Attack::Garbler,
        Attack::Scribbler,
    ];
    let others = [(transfer, 5, Attack::WrongTransfer), (Workload::Kings { rows: 2 }, 1, Attack::Deserter)];
    let scenes = attacks.map(|attack| (products, 1, attack)).into_iter().chain(others);
    let record = |liar, trial: Trial| {
        let (mut running, envelopes) = (trial.start(), Rc::new(RefCell::new(Vec::new())));
        let recorder = envelopes.clone();
        running.sim.watch(move |_, envelope| recorder.borrow_mut().push(envelope.clone()));
        running.sim.finish(&running.honest, Duration::from_secs(600));
        Recording { cast: running.sim.cast.clone(), liar, envelopes: envelopes.take() }
    };
    let trial = |seed, (workload, place, attack)| Trial {
        liars: [(place, (attack, 1))].into(),
        ..Trial::calm(seed, 4, workload)
    };
    // A deserter's accounts are false in only half of its attempts.
    let seeds = |attack| 0..if attack == Attack::Deserter { 12 } else { 2 };
    scenes.flat_map(|scene| seeds(scene.2).map(move |seed| record(scene.1, trial(seed, scene)))).collect()
});

/// Decodes a message, and whatever a member would decode or check within it. Returns whether it is a message.
pub fn envelope(bytes: &[u8]) -> bool {
    let Some(envelope) = Envelope::decode(bytes) else { return false };
    assert!(envelope.size() == bytes.len() && envelope.encode() == bytes, "a message has one wire form");
    match envelope.message {
        Message::Verdict(verdict) => drop(verdict.check()),
        Message::Step { word, .. } => {
            if let Word::Note { note, .. } | Word::Handover { note, .. } = *word {
                note.commitment();
            }
        }
        _ => {}
    }
    true
}

/// Checks a verdict from somebody who made up a whole committee, and so can sign anything in it.
pub fn verdict(choices: &[u8]) -> Option<Offence> {
    let mut dice = Dice::new(choices);
    let Recording { cast, envelopes, .. } = &RECORDINGS[dice.below(RECORDINGS.len())];
    let mut forger = Forger::new(cast.clone(), (0..cast.task.places()).collect(), dice);
    envelopes.iter().for_each(|envelope| forger.observe(envelope));
    Some(forger.verdict()?.check()?.1)
}

/// Checks a verdict from a liar that has only its own keys, and has seen every message. It must name no other node.
pub fn framing(choices: &[u8]) -> Option<Offence> {
    let mut dice = Dice::new(choices);
    let Recording { cast, liar, envelopes } = &RECORDINGS[dice.below(RECORDINGS.len())];
    let seen = envelopes.len() * (1 + dice.below(32)) / 32;
    let mut forger = Forger::new(cast.clone(), vec![*liar], dice);
    envelopes[..seen].iter().for_each(|envelope| forger.observe(envelope));
    let mut upheld = None;
    for verdict in [forger.verdict(), forger.model_verdict()].into_iter().flatten() {
        for culprit in 0..cast.task.places() {
            let Some((node, offence)) = (Verdict { culprit, ..verdict.clone() }).check() else { continue };
            assert!(node == cast.keys[*liar].signing.public(), "an honest node is framed for {offence}");
            upheld = Some(offence);
        }
    }
    upheld
}

/// How many elements the dealings of [`upload`] are expected to have.
const UPLOADED: usize = 3;
const DRIVER: Seed = Seed([8; 32]);

/// Inputs of [`upload`] that are accepted, with a seed for a parcel and with shares.
pub fn uploads() -> Vec<Bytes> {
    let (task, mut coins) = (&RECORDINGS[0].cast.task, Prg::new(&DRIVER));
    let context =
        Upload::context(&task.network, &task.committee, &SigningKey::new(&DRIVER).public(), &Digest::default());
    let deal = |after| {
        let Dealing { commitment, parcels } = Dealing::new(&context, 4, after, &coins.elements(UPLOADED), &mut coins);
        [&borsh::to_vec(&commitment).expect("a vector accepts every write")[..], &parcels[0]].concat().into()
    };
    (0..4).map(deal).collect()
}

/// Reads a commitment and then a parcel, and has seat 0 unpack them: as they are, and as a hostile driver would send
/// them, hashed, encrypted and signed. Returns whether the seat took the upload.
pub fn upload(mut bytes: &[u8]) -> bool {
    let Ok(mut commitment): Result<Commitment, _> = borsh::BorshDeserialize::deserialize(&mut bytes) else {
        return false;
    };
    let (Cast { task, keys }, key) = (&RECORDINGS[0].cast, SigningKey::new(&DRIVER));
    let context = Upload::context(&task.network, &task.committee, &key.public(), &Digest::default());
    if commitment.fits(4, UPLOADED) {
        (0..=4).for_each(|seat| drop(commitment.unpack(&context, seat, bytes)));
    }
    commitment.hashes.iter_mut().take(1).for_each(|hash| *hash = dealing::hash(bytes));
    let upload = Upload::sign(&task.network, &task.committee, &key, Digest::default(), commitment);
    let unpack = |sent: &[u8]| upload.unpack(&task.network, &task.committee, UPLOADED, 0, &keys[0].epoch, sent).is_ok();
    assert!(!unpack(bytes), "a parcel in the clear is no ciphertext");
    keys[0].epoch.public().encrypt(&dealing::label(&context, 0), bytes, &DRIVER).is_some_and(|sent| unpack(&sent))
}
