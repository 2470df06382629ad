//! Rule 7, against a dealer that keeps a parcel back. That may cost it its place, and costs its victim nothing.

use std::sync::mpsc;

use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use hpke::kem::X25519HkdfSha256;
use hpke::{Kem, Serializable};
use ledgerline_committee::Signature;
use ledgerline_committee::message::{Message, Word};
use ledgerline_committee::note::Signed;
use ledgerline_lab::sim::{Cast, TIMEOUT};
use ledgerline_sharing::{Digest, Shares};

use crate::dispute::{Dispute, confession, rubbish};
use crate::stage::{SEED, Stage, usual_roll};

#[test]
fn a_grudging_dealers_parcel_reaches_its_member_through_a_witness() {
    let mut dispute = Dispute::new();
    dispute.withhold(dispute.liar, 0, Some);
    dispute.costs_no_attempt();
}

#[test]
fn a_dealer_that_ignores_the_witnesses_is_dropped_and_its_victim_is_not() {
    let mut dispute = Dispute::new();
    dispute.withhold(dispute.liar, 0, |_| None);
    let plan = dispute.stage.begin();
    dispute.costs_the_liar_its_place(&plan);
}

#[test]
fn a_garbling_dealer_is_dropped_and_its_victim_is_not() {
    let mut dispute = Dispute::new();
    dispute.garble(100);
    let plan = dispute.stage.begin();
    dispute.costs_the_liar_its_place(&plan);
}

/// The victim rejects before any witness has a case, and must reject again when one has.
#[test]
fn a_garbling_dealer_gains_nothing_by_drawing_the_rejection_early() {
    let mut dispute = Dispute::new();
    dispute.garble(100);
    let Dispute { stage, liar, victim, .. } = &mut dispute;
    let plan = stage.begin();
    let note = stage.wire.speech(&plan, 0, *liar).0;
    stage.say(*liar, *victim, note.header(), rubbish(&stage.sim.cast, note.clone(), *victim, 100));
    dispute.costs_the_liar_its_place(&plan);
}

/// The victim gets the note under one signature and no parcel, and the witness gets both under another. A note has two: its epoch key's,
/// and the warrant for that key.
#[test]
fn a_second_signature_on_one_note_does_not_keep_its_parcel_from_a_member() {
    for is_warrant in [false, true] {
        let mut dispute = Dispute::new();
        let (task, victim) = (dispute.stage.sim.cast.task.clone(), dispute.victim);
        let epoch = X25519HkdfSha256::derive_keypair(&SEED.derive(&("epoch key", dispute.liar)).0).0.to_bytes();
        let mut key = match is_warrant {
            true => ExpandedSecretKey::from(&SEED.derive(&("signing key", dispute.liar)).0),
            false => ExpandedSecretKey::from_slice(&epoch.repeat(2)).unwrap(),
        };
        key.hash_prefix = [1; 32];
        dispute.stage.rewrite(dispute.liar, move |to, word| match word {
            Word::Note { mut note, parcel: Some(_) } if to == victim => {
                let (first, Signed { header, signature, warrant }) = (note.signed, &mut note.signed);
                let (digest, signature) = match is_warrant {
                    true => (Digest::of("key of notes", &header.key), warrant),
                    false => (Digest::of("note", header), signature),
                };
                *signature = Signature(raw_sign::<ed25519_dalek::Sha512>(&key, &digest.0, &(&key).into()).to_bytes());
                assert!(note.is_genuine(&task) && note.signed != first);
                Some(Word::Note { note, parcel: None })
            }
            word => Some(word),
        });
        dispute.costs_no_attempt();
    }
}

/// The liar withholds a late parcel, and brings the victim a complaint about each earlier step, one before each timeout.
#[test]
fn a_witness_cannot_be_kept_too_busy_to_make_its_own_complaint() {
    const STEPS: usize = 12;
    let mut dispute = Dispute::on(|cast| {
        Stage::new(cast, &[], |_, cx| {
            Box::pin(async move {
                for _ in 0..STEPS {
                    cx.random(1).await?;
                }
                Ok(Shares::default())
            })
        })
    });
    dispute.withhold(dispute.liar, STEPS - 1, |_| None);
    let Dispute { stage, liar, victim, .. } = &mut dispute;
    let plan = stage.begin();
    for step in 0..STEPS {
        let about = *stage.wire.speech(&plan, step, *liar).0.header();
        stage.say(*liar, *victim, &about, Word::Missing(Vec::new(), Vec::new()));
        stage.sim.run_for(TIMEOUT / 2);
    }
    dispute.costs_the_liar_its_place(&plan);
}

/// The liar shows its proof to the coordinator alone, when the others have made their last complaint.
#[test]
fn a_note_that_reaches_the_witness_late_is_still_passed_on() {
    let mut dispute = Dispute::new();
    let (Dispute { stage, coordinator, liar, .. }, (hold, held)) = (&mut dispute, mpsc::channel());
    stage.rewrite(*liar, move |_, word| match word {
        Word::Note { note, .. } if note.header().step == 1 => hold.send(note).ok().and(None),
        word => Some(word),
    });
    stage.begin();
    stage.sim.run_for(TIMEOUT * 4);
    let note = held.try_recv().unwrap();
    stage.say(*liar, *coordinator, note.header(), Word::Note { note: note.clone(), parcel: None });
    dispute.costs_no_attempt();
}

/// The liar proves itself two-faced to the victim alone, who then rightly stops.
#[test]
fn a_member_that_stops_because_of_a_verdict_is_not_taken_for_slow() {
    let mut dispute = Dispute::new();
    dispute.withhold(dispute.liar, 0, |_| None);
    let Dispute { stage, liar, victim, .. } = &mut dispute;
    let plan = stage.begin();
    let confession = confession(stage, &plan, *liar);
    stage.send(*liar, *victim, Message::Verdict(Box::new(confession)));
    dispute.costs_the_liar_its_place(&plan);
}

/// The liar feeds the follower each of its notes just in time, while the crew races ahead to an opening. There it gives
/// no share, so the follower's is needed.
#[test]
fn a_follower_that_is_kept_behind_is_waited_for() {
    let cast = Cast::new(4, &SEED);
    let [_, liar, _, follower] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::new(&cast, &[], |_, cx| {
        Box::pin(async move {
            for _ in 0..12 {
                cx.random(1).await?;
            }
            Ok(cx.open(&[]).await?.into())
        })
    });
    let (hold, held) = mpsc::channel();
    stage.rewrite(liar, move |to, word| match &word {
        Word::Note { note, .. } if note.header().purpose.opens() => None,
        Word::Note { note, .. } if to == follower => hold.send((*note.header(), word)).ok().and(None),
        _ => Some(word),
    });
    let plan = stage.begin();
    for (about, word) in Vec::from_iter(held.try_iter()) {
        stage.say(liar, follower, &about, word);
        stage.sim.run_for(TIMEOUT / 2);
    }
    let finished = !stage.sim.record.results[plan.coordinator].is_empty();
    assert!(finished && stage.wire.plans().len() == 1, "the coordinator gave up on the follower");
}
