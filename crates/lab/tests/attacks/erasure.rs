//! Rule 8, as far as it lies within a committee: what is stolen later adds nothing to what was stolen before.

use std::collections::BTreeSet;
use std::sync::Arc;

use ledgerline_committee::handover::{Mailbox, Protest, Waybill};
use ledgerline_committee::message::{Message, Word};
use ledgerline_committee::note::{Note, Purpose};
use ledgerline_committee::pouch::{Pouch, SessionKey};
use ledgerline_committee::{EpochSecret, Keys, SigningKey, Upload, transfer, transfer_through_kings};
use ledgerline_lab::sim::{Cast, Script, Step, TIMEOUT, calmly};
use ledgerline_sharing::polynomial::{Point, interpolate};
use ledgerline_sharing::{Digest, Prg, Seed, Shares, dealing};

use crate::stage::{SECRET, SEED, Stage, usual_roll};

/// The committee sends to itself, which is where keeping the old shares would go unnoticed.
#[test]
fn t_shares_from_before_a_transfer_and_t_from_after_it_give_nothing() {
    let (cast, t) = (Cast::repairing(7, &SEED), 2);
    let old = cast.share(&[SECRET], &mut Prg::new(&SEED)).split_off(7);
    let new = calmly(&cast, [old.clone(), old.clone()].concat(), |held, cx| Box::pin(transfer(cx, 1, Some(held))));
    assert_eq!(cast.reconstruct(&Vec::from_iter(new.iter().enumerate())), Some(vec![SECRET]));

    let stolen: Vec<_> = (0..2 * t).map(|seat| (seat, if seat < t { &old[seat] } else { &new[seat] })).collect();
    for chosen in 1..1 << stolen.len() {
        let some: Vec<_> = stolen.iter().copied().filter(|(seat, _)| chosen >> seat & 1 == 1).collect();
        assert!(interpolate(&some, Point::SECRET) != [SECRET], "the stolen shares gave the secret");
    }
}

#[test]
fn a_recorded_parcel_is_useless_without_its_own_epochs_key() {
    let (cast, driver, manifest) = (Cast::new(4, &SEED), SigningKey::new(&Seed([2; 32])), Digest::default());
    let (network, committee) = (&cast.task.network, &cast.task.committee);
    let (_, recorded) = Upload::deal(network, committee, &driver, manifest, &[SECRET], &mut Prg::new(&SEED));
    let label = dealing::label(&Upload::context(network, committee, &driver.public(), &manifest), 0);
    let parcel = cast.keys[0].epoch.decrypt(&label, &recorded[0]).unwrap();
    assert!(!recorded[0].windows(16).any(|window| parcel.ends_with(window)), "the parcel travels in the clear");
    for other in [&EpochSecret::new(&SEED.derive(&"the next epoch")), &cast.keys[1].epoch] {
        assert!(other.decrypt(&label, &recorded[0]).is_none(), "another key opened the parcel");
    }
}

#[test]
fn what_a_sender_deals_is_useless_to_whoever_takes_a_seat_once_its_epoch_key_is_erased() {
    let cast = Cast::repairing(4, &SEED);
    let mut stage = Stage::new(&cast, &[SECRET], |held, cx| Box::pin(transfer(cx, 1, Some(held))));
    assert!(stage.finishes_despite(&[]));
    let mut dealt = 0;
    for envelope in stage.wire.sent().into_iter().filter(|envelope| !cast.task.computes(envelope.from)) {
        let Message::Step { word, .. } = &envelope.message else { continue };
        let Word::Note { parcel: Some(parcel), .. } = &**word else { continue };
        assert!(Pouch::is_needed(&envelope));
        let (key, sender) = (&cast.keys[envelope.to].epoch, cast.keys[envelope.from].signing.public());
        let pouch = || SessionKey::new(&key.public(), &SEED).unwrap().seal(&envelope);
        assert!(!borsh::to_vec(&pouch()).unwrap().windows(16).any(|window| parcel.ends_with(window)));
        assert_eq!(pouch().open(&sender, key).unwrap().encode(), envelope.encode());
        assert!(pouch().open(&sender, &EpochSecret::new(&SEED.derive(&"the next epoch"))).is_none());
        dealt += 1;
    }
    assert_eq!(dealt, 4 * 4);
}

/// The crew's dealings spell the data as well as the senders' pieces do.
#[test]
fn every_parcel_of_a_transfer_through_kings_needs_a_pouch() {
    let cast = Cast::with_senders(4, 4, &SEED);
    let mut stage = Stage::new(&cast, &[SECRET], |held, cx| Box::pin(transfer_through_kings(cx, 1, Some(held))));
    assert!(stage.finishes_despite(&[]));
    let mut purposes = BTreeSet::new();
    for envelope in stage.wire.sent() {
        let Message::Step { word, .. } = &envelope.message else { continue };
        let Word::Note { note, parcel: Some(_) } = &**word else { continue };
        assert!(Pouch::is_needed(&envelope) && cast.task.computes(envelope.to));
        purposes.insert(note.header().purpose);
    }
    assert_eq!(purposes, [Purpose::Pieces, Purpose::Sums, Purpose::Fingerprints].into());
}

/// A member that has not heard of its Release would otherwise deal its shares' products to whoever has a fellow's seat by then.
#[test]
fn so_does_every_parcel_of_a_product() {
    let cast = Cast::new(4, &SEED);
    let mut stage = Stage::new(&cast, &[SECRET], |held, cx| Box::pin(cx.times(held, held)));
    assert!(stage.finishes_despite(&[]));
    let has_parcel = |message: &Message| matches!(message, Message::Step { word, .. } if matches!(**word, Word::Note { parcel: Some(_), .. }));
    let dealt = Vec::from_iter(stage.wire.sent().into_iter().filter(|envelope| has_parcel(&envelope.message)));
    assert!(!dealt.is_empty() && dealt.iter().all(Pouch::is_needed), "a parcel travels under the link's key alone");
}

/// A dealer refutes a rejection by publishing the parcel, and one parcel more than their own t is all that liars need.
#[test]
fn whoever_takes_a_seat_once_its_epoch_key_is_erased_cannot_have_its_parcel_published_by_rejecting_it() {
    let cast = Cast::repairing(4, &SEED);
    let mut stage = Stage::new(&cast, &[SECRET], |held, cx| Box::pin(transfer(cx, 1, Some(held))));
    let plan = stage.begin();
    let (liar, taken, sender) = (plan.coordinator, plan.members(&cast.task)[3], plan.senders(&cast.task)[0]);
    let (note, parcels) = stage.wire.speech(&plan, 0, sender);
    stage.say(liar, sender, note.header(), Word::Demand(taken, cast.mailbox(note.header(), taken)));
    let Some((_, Word::Handover { waybill, .. })) = stage.wire.words().pop() else { panic!("no handover") };

    let published = [liar, taken].map(|owner| {
        let keys = Keys { signing: stage.key(taken).signing.clone(), epoch: cast.keys[owner].epoch.clone() };
        stage.say(liar, sender, note.header(), Word::Rejected(Protest::new(waybill, &keys)));
        stage.wire.exposed(taken, &parcels[&taken])
    });
    assert_eq!(published, [false, true], "whether the parcel was published without its epoch key, and with it");
}

/// What somebody has who takes a seat after its Release.
fn taken(keys: &Keys) -> Arc<Keys> {
    Keys { signing: keys.signing.clone(), epoch: EpochSecret::new(&SEED.derive(&"erased")) }.into()
}

/// Two of four seats have been taken after their Release, and no quorum is left without them.
#[test]
fn whoever_takes_a_seat_once_its_epoch_key_is_erased_has_no_say_in_a_product() {
    let mut cast = Cast::new(4, &SEED);
    cast.keys[2..].iter_mut().for_each(|keys| *keys = taken(keys));
    let mut stage = Stage::new(&cast, &[SECRET], |held, cx| Box::pin(cx.times(held, held)));
    assert!(!stage.finishes_despite(&[]), "seats without their epoch keys still speak");
}

/// They could else give a job's home any total. A rescue may need a sender that has only lost its key.
#[test]
fn senders_without_their_epoch_keys_are_heard_only_in_a_rescue() {
    for rescuing in [false, true] {
        let mut cast = Cast::with_senders(4, 4, &SEED);
        cast.keys[4..].iter_mut().for_each(|keys| *keys = taken(keys));
        let shares = cast.share(&[SECRET], &mut Prg::new(&SEED));
        let run: Step<Shares, Shares> = |held, cx| Box::pin(transfer_through_kings(cx, 1, Some(held)));
        let mut stage = Stage::of(&cast, move |place| Script { rescuing, ..Script::new(shares[place].clone(), run) });
        assert_eq!(stage.sim.finish(&cast.members(), TIMEOUT * 100), rescuing);
    }
}

/// Its true pieces are on their way by then. A false account would have each receiver publish one.
#[test]
fn whoever_takes_a_senders_seat_amid_a_transfer_cannot_have_its_pieces_published() {
    let is_published = |is_taken: bool| {
        let cast = Cast::with_senders(4, 4, &SEED);
        let shares = cast.share(&[SECRET], &mut Prg::new(&SEED));
        let run: Step<Shares, Shares> = |held, cx| Box::pin(transfer_through_kings(cx, 1, Some(held)));
        let script = move |place: usize| Script { rescuing: true, ..Script::new(shares[place].clone(), run) };
        let (mut stage, [_, _, _, _, sender, ..]) = (Stage::of(&cast, script), &usual_roll(&cast)[..]) else {
            unreachable!()
        };
        let keys = if is_taken { taken(&cast.keys[*sender]) } else { stage.key(*sender) };
        stage.rewrite(*sender, move |_, word| match word {
            Word::Note { note, parcel } if note.header().purpose == Purpose::Accounts => {
                Some(Word::Note { note: Note::new(*note.header(), vec![0; note.body.len()].into(), &keys), parcel })
            }
            word => Some(word),
        });
        let plan = stage.begin();
        // The first king's verdict may end the attempt before another has read the account.
        let pieces = stage.wire.speech(&plan, 0, *sender).1;
        plan.crew(&cast.task).iter().any(|king| stage.wire.exposed(*king, &pieces[king]))
    };
    assert_eq!([true, false].map(is_published), [false, true], "without its epoch key, and with it");
}

/// A member answers a bad handover by publishing its mailbox's secret, which would open the good one that a lying witness has kept.
#[test]
fn whoever_takes_a_dealers_seat_cannot_have_a_mailbox_opened() {
    let is_opened = |is_taken: bool| {
        let cast = Cast::new(4, &SEED);
        let (mut stage, [_, witness, dealer, member]) = (Stage::multiplying(&cast), &usual_roll(&cast)[..]) else {
            unreachable!()
        };
        let victim = *member;
        stage.rewrite(*dealer, move |to, word| (to != victim).then_some(word));
        let plan = stage.begin();
        let note = stage.wire.speech(&plan, 0, *dealer).0;
        let keys = if is_taken { taken(&cast.keys[*dealer]) } else { stage.key(*dealer) };
        let (about, ciphertext) = (*note.header(), vec![7; 80]);
        let waybill = Waybill::new(about, victim, cast.mailbox(&about, victim), &ciphertext, &keys);
        stage.say(*witness, victim, &about, Word::Handover { note, waybill, ciphertext: ciphertext.into() });
        stage.wire.exposed(victim, &Mailbox::secret(&waybill.label(), &cast.keys[victim].epoch).0)
    };
    assert_eq!([true, false].map(is_opened), [false, true], "without its epoch key, and with it");
}

/// These read the process's own memory, as a thief would.
#[cfg(target_os = "linux")]
mod memory {
    use std::fs::File;
    use std::os::unix::fs::FileExt;

    use ledgerline_sharing::Fp;

    use super::*;

    /// Whether `secret` is among the `len` bytes at `address` before `forget` runs, and after.
    fn found(secret: &[u8], address: usize, len: usize, forget: impl FnOnce()) -> [bool; 2] {
        let (memory, mut bytes) = (File::open("/proc/self/mem").unwrap(), vec![0; len]);
        let mut look = || {
            memory.read_exact_at(&mut bytes, address as u64).is_ok()
                && bytes.windows(secret.len()).any(|window| window == secret)
        };
        let before = look();
        forget();
        [before, look()]
    }

    /// Drops a value where it lies. Checks that `secret` was there, and is gone.
    fn is_wiped<T>(what: &str, value: T, secret: &[u8]) {
        let mut holder = std::hint::black_box(vec![value]);
        let seen = found(secret, holder.as_ptr().addr(), size_of::<T>(), || holder.clear());
        assert_eq!(seen, [true, false], "{what} in memory, before and after its drop");
    }

    #[test]
    fn dropped_shares_are_wiped() {
        let shares = std::hint::black_box(Shares::constant(SECRET, 64));
        let seen = found(Fp::as_bytes(&[SECRET]), shares.as_ptr().addr(), 64 * size_of::<Fp>(), || drop(shares));
        assert_eq!(seen, [true, false], "shares in memory, before and after their drop");
    }

    #[test]
    fn dropped_keys_seeds_and_streams_are_wiped() {
        let seed = SEED.derive(&"to be forgotten");
        is_wiped("a seed", seed.clone(), &seed.0);
        is_wiped("a signing key", SigningKey::new(&seed), &seed.0);

        // An epoch key is nothing but its secret bytes, which have no other way out.
        let (key, mut bytes) = (std::hint::black_box(EpochSecret::new(&seed)), [0; size_of::<EpochSecret>()]);
        let address = std::ptr::from_ref(std::hint::black_box(&key)).addr();
        File::open("/proc/self/mem").unwrap().read_exact_at(&mut bytes, address as u64).unwrap();
        is_wiped("an epoch key", key, &bytes);

        // With the processor's AES instructions, the first round key is half of the seed.
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("aes") {
            is_wiped("a stream's key", Prg::new(&seed), &seed.0[..16]);
        }
    }
}
