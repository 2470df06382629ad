//! Rule 7, against a lying member or witness. An honest dealer reveals a liar's parcel, and never anybody else's.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_committee::handover::{Protest, Waybill};
use ledgerline_committee::message::{Message, Word};
use ledgerline_committee::note::Note;
use ledgerline_committee::{EpochSecret, Keys, Offence, Place};
use ledgerline_lab::sim::{Cast, TIMEOUT, Tap};
use ledgerline_sharing::Seed;

use crate::dispute::Dispute;
use crate::stage::{SEED, Stage};

/// The liar rejects the victim's good parcel, and falls silent.
#[test]
fn a_false_accuser_is_named_and_the_dealer_keeps_its_place() {
    let mut dispute = Dispute::new();
    let Dispute { stage, coordinator, liar, victim, .. } = &mut dispute;
    stage.rewrite(*liar, |_, _| None);
    let plan = stage.begin();
    let about = *stage.wire.speech(&plan, 0, *victim).0.header();
    stage.say(*liar, *coordinator, &about, Word::Missing(vec![*victim], vec![stage.sim.cast.mailbox(&about, *liar)]));
    let Some((_, Word::Handover { waybill, .. })) = stage.wire.words().pop() else { panic!("no handover") };
    stage.say(*liar, *coordinator, &about, Word::Rejected(Protest::new(waybill, &stage.sim.cast.keys[*liar])));
    assert_eq!(stage.named(), [(*liar, Offence::FalseComplaint)]);
    dispute.costs_the_liar_its_place(&plan);
}

/// The network loses the victim's parcel from the coordinator, and the liar, as a witness, demands it and has its way with
/// the handover. Checks that the parcel stays secret.
fn meddle(prepare: impl Fn(&mut Dispute), meddling: impl Fn(&Dispute, Note, Waybill, Bytes) -> (Place, Word)) {
    let mut dispute = Dispute::new();
    let cast = dispute.stage.sim.cast.clone();
    prepare(&mut dispute);
    dispute.withhold(dispute.coordinator, 0, Some);
    let (dealer, liar, victim) = (dispute.coordinator, dispute.liar, dispute.victim);
    let plan = dispute.stage.begin();
    let about = *dispute.stage.wire.speech(&plan, 0, dealer).0.header();
    dispute.stage.say(liar, dealer, &about, Word::Demand(victim, cast.mailbox(&about, victim)));
    let Some((_, Word::Handover { note, waybill, ciphertext })) = dispute.stage.wire.words().pop() else {
        panic!("no handover")
    };

    let (to, word) = meddling(&dispute, note, waybill, ciphertext);
    let stage = &mut dispute.stage;
    stage.sim.set_tap(dealer, Untapped);
    stage.say(liar, to, &about, word);
    // A rejection goes to the witness that drew it, which would take it to the dealer.
    for (_, word) in stage.wire.words().into_iter().filter(|(_, word)| matches!(word, Word::Rejected(_))) {
        stage.say(liar, dealer, &about, word);
    }
    let revealed = stage.wire.sent().iter().any(|envelope| matches!(envelope.message, Message::Verdict(_)));
    assert!(!revealed, "the dealer revealed an honest member's parcel");
}

struct Untapped;

impl Tap for Untapped {}

#[test]
fn a_witness_cannot_reject_a_parcel_in_its_members_name() {
    meddle(
        |_| {},
        |dispute, _, waybill, _| {
            // Even with the member's epoch key, so that it is the other signature that fails.
            let epoch = dispute.stage.sim.cast.keys[dispute.victim].epoch.clone();
            let keys = Keys { signing: dispute.stage.key(dispute.liar).signing.clone(), epoch };
            (dispute.coordinator, Word::Rejected(Protest::new(waybill, &keys)))
        },
    );
}

#[test]
fn a_witness_cannot_draw_a_rejection_by_damaging_the_ciphertext() {
    meddle(
        |_| {},
        |dispute, note, waybill, ciphertext| {
            (dispute.victim, Word::Handover { note, waybill, ciphertext: ciphertext.slice(1..) })
        },
    );
}

#[test]
fn a_member_that_has_lost_its_epoch_key_rejects_nothing() {
    let lose_key = |dispute: &mut Dispute| {
        let keys = Keys {
            signing: dispute.stage.key(dispute.victim).signing.clone(),
            epoch: EpochSecret::new(&Seed([1; 32])),
        };
        dispute.stage.sim.cast.keys[dispute.victim] = Arc::new(keys);
    };
    meddle(lose_key, |dispute, note, waybill, ciphertext| {
        (dispute.victim, Word::Handover { note, waybill, ciphertext })
    });
}

/// Liars can drag each attempt out, and then have a dealer struck that no longer answers for it.
#[test]
fn a_dealer_answers_for_a_later_attempt_long_after_its_own_part_is_over() {
    let (mut stage, dealer, witness) = (Stage::multiplying(&Cast::new(4, &SEED)), 0, 3);
    stage.sim.keep_away(witness);
    let plan = (100..106).map(|serial| stage.convene(witness, serial)).last().unwrap();
    let about = *stage.wire.speech(&plan, 0, dealer).0.header();
    stage.sim.run_for(TIMEOUT * 500);
    stage.say(witness, dealer, &about, Word::Demand(1, stage.sim.cast.mailbox(&about, 1)));
    assert!(matches!(stage.wire.words().pop(), Some((_, Word::Handover { .. }))), "the demand was not met");
}
