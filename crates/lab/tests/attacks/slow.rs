//! Rule 6. The liars have t shares already, so one slow member's would give them the secret.

use ledgerline_committee::handover::Mailbox;
use ledgerline_committee::message::Word;
use ledgerline_committee::{EpochSecret, Place, Plan};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::dealing;

use crate::stage::{SEED, Stage, usual_roll};

/// An attempt in which one of the crew is never heard. Returns the roll: the coordinator, a witness, that member, and
/// the follower who will take its place.
fn with_a_slow_member() -> (Stage, Plan, [Place; 4]) {
    let cast = Cast::new(4, &SEED);
    let (mut stage, roll) = (Stage::multiplying(&cast), <[Place; 4]>::try_from(usual_roll(&cast)).unwrap());
    stage.rewrite(roll[2], |_, _| None);
    let plan = stage.begin();
    (stage, plan, roll)
}

#[test]
fn a_witness_that_asks_for_a_slow_members_parcel_cannot_read_it() {
    let (mut stage, plan, [dealer, liar, slow, _]) = with_a_slow_member();
    let (note, parcels) = stage.wire.speech(&plan, 0, dealer);
    stage.say(liar, dealer, note.header(), Word::Demand(slow, stage.sim.cast.mailbox(note.header(), slow)));
    let Some((_, Word::Handover { waybill, ciphertext, .. })) = stage.wire.words().pop() else { panic!("no handover") };
    let epoch = stage.sim.cast.keys[liar].epoch.clone();
    for key in [EpochSecret::new(&Mailbox::secret(&waybill.label(), &epoch)), epoch] {
        assert!(key.decrypt(&waybill.label(), &ciphertext).is_none(), "the witness decrypted the parcel");
    }
    assert!(stage.finishes_despite(&[slow]));
    assert!(!stage.wire.exposed(slow, &parcels[&slow]), "the slow member's parcel was published");
}

#[test]
fn a_witness_cannot_have_a_slow_members_parcel_sent_to_a_key_of_its_choice() {
    for is_its_own in [true, false] {
        let (mut stage, plan, [dealer, liar, slow, _]) = with_a_slow_member();
        let (cast, about) = (stage.sim.cast.clone(), *stage.wire.speech(&plan, 0, dealer).0.header());
        let mailbox = match is_its_own {
            true => Mailbox::new(&dealing::label(&about.context(), slow), &cast.keys[liar].epoch),
            // The liar can have the secret of this one published, by sending it rubbish.
            false => cast.mailbox(stage.wire.speech(&plan, 0, liar).0.header(), slow),
        };
        stage.say(liar, dealer, &about, Word::Demand(slow, mailbox));
        assert!(
            matches!(stage.wire.words().pop(), Some((_, Word::Demand(..) | Word::Note { .. }))),
            "it was handed over"
        );
    }
}

/// The dealer deals the same product in both attempts.
#[test]
fn a_share_from_before_a_change_of_crew_fits_none_from_after_it() {
    let (mut stage, first, [dealer, _, slow, _]) = with_a_slow_member();
    let (second, cast) = (stage.retry(&first), stage.sim.cast.clone());
    assert!(!second.crew(&cast.task).contains(&slow));
    let (before, after) = (stage.wire.dealt(&first, dealer), stage.wire.dealt(&second, dealer));
    let product = cast.reconstruct(&before).unwrap()[0];
    assert_eq!(cast.reconstruct(&after).unwrap()[0], product);
    for old in &before {
        for new in after.iter().filter(|new| new.0 != old.0) {
            let mixed = cast.reconstruct(&[old.clone(), new.clone()]).unwrap();
            assert!(mixed[0] != product, "shares from two attempts gave the dealer's product");
        }
    }
}
