//! Rule 1. A parcel that fails its check is published as evidence, so nobody must be able to make another's fail.

use bytes::Bytes;
use ledgerline_committee::handover::Waybill;
use ledgerline_committee::message::Word;
use ledgerline_committee::note::{Header, Note};
use ledgerline_committee::{EpochSecret, Evidence, SigningKey, Upload, UploadError};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::dealing::{self, Commitment, Dealing, ParcelError};
use ledgerline_sharing::{Digest, Ext, Field, Prg, Seed};

use crate::stage::{SECRET, SEED, Stage, usual_roll};

const MANIFEST: Digest = Digest([1; 32]);

fn driver() -> SigningKey {
    SigningKey::new(&Seed([2; 32]))
}

fn upload(cast: &Cast) -> (Upload, Vec<Bytes>) {
    Upload::deal(&cast.task.network, &cast.task.committee, &driver(), MANIFEST, &[SECRET], &mut Prg::new(&SEED))
}

/// The same parcels under a polynomial that all of them fail.
fn with_bad_polynomial(mut commitment: Commitment) -> Commitment {
    commitment.check[0] += Ext::ONE;
    commitment
}

#[test]
fn a_gateway_cannot_turn_a_drivers_parcels_into_evidence() {
    let cast = Cast::new(4, &SEED);
    let (network, committee, (genuine, parcels)) = (&cast.task.network, &cast.task.committee, upload(&cast));
    let commitment = with_bad_polynomial(genuine.commitment.clone());
    let as_its_own = Upload::sign(network, committee, &SigningKey::new(&Seed([3; 32])), MANIFEST, commitment.clone());
    let as_the_drivers = Upload { commitment, ..genuine.clone() };
    for seat in cast.members() {
        let unpack = |upload: &Upload| {
            upload.unpack(network, committee, 1, seat, &cast.keys[seat].epoch, &parcels[seat]).map(drop)
        };
        assert_eq!(unpack(&genuine), Ok(()));
        assert_eq!(unpack(&as_its_own), Err(ParcelError::Foreign.into()), "re-signed by the gateway");
        assert_eq!(unpack(&as_the_drivers), Err(UploadError::Forged), "altered under the driver's signature");
    }
}

#[test]
fn an_upload_cannot_be_replayed_on_another_network_committee_or_manifest() {
    let cast = Cast::new(4, &SEED);
    let (network, committee, (genuine, parcels)) = (&cast.task.network, &cast.task.committee, upload(&cast));
    let mut reseated = committee.clone();
    reseated.members[3] = Cast::new(4, &Seed([4; 32])).task.committee.members[3];
    let relabelled = Upload { manifest: Digest([5; 32]), ..genuine.clone() };
    for (changed, network, committee, upload) in [
        ("network", &Digest([6; 32]), committee, &genuine),
        ("committee", network, &reseated, &genuine),
        ("manifest", network, committee, &relabelled),
    ] {
        let taken = upload.unpack(network, committee, 1, 0, &cast.keys[0].epoch, &parcels[0]).map(drop);
        assert_eq!(taken, Err(UploadError::Forged), "another {changed}");
    }
}

#[test]
fn a_parcel_is_never_evidence_in_another_context_or_seat() {
    let (context, other) = (Digest([7; 32]), Digest([8; 32]));
    let Dealing { commitment, parcels } = Dealing::new(&context, 4, 0, &[SECRET], &mut Prg::new(&SEED));
    let mut copied = with_bad_polynomial(commitment);
    assert_eq!(copied.unpack(&other, 0, &parcels[0]).err(), Some(ParcelError::Foreign), "another context");
    copied.hashes.swap(0, 1);
    assert_eq!(copied.unpack(&context, 1, &parcels[0]).err(), Some(ParcelError::Foreign), "another seat");
}

/// As a witness the liar gets the victim's parcel, encrypted. As a dealer it then passes that off as its own.
#[test]
fn a_dealer_cannot_turn_another_dealers_parcel_into_evidence() {
    let cast = Cast::new(4, &SEED);
    let [dealer, liar, victim, _] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::multiplying(&cast);
    stage.rewrite(liar, |_, _| None);
    let plan = stage.begin();
    let (honest, parcels) = stage.wire.speech(&plan, 0, dealer);
    stage.say(liar, dealer, honest.header(), Word::Demand(victim, cast.mailbox(honest.header(), victim)));
    let Some((_, Word::Handover { ciphertext, .. })) = stage.wire.words().pop() else { panic!("no handover") };

    let body = borsh::to_vec(&with_bad_polynomial(honest.commitment().unwrap())).unwrap();
    let note = Note::new(Header { speaker: liar, ..*honest.header() }, body.into(), &stage.key(liar));
    let waybill =
        Waybill::new(*note.header(), victim, cast.mailbox(note.header(), victim), &ciphertext, &stage.key(liar));
    stage.say(liar, victim, honest.header(), Word::Handover { note, waybill, ciphertext });
    assert!(!stage.wire.exposed(victim, &parcels[&victim]), "the victim published an honest dealer's parcel");
    let Evidence::BadHandover { waybill, ciphertext, secret, .. } = &stage.sim.record.verdicts[0].1.evidence else {
        panic!("the victim did not look at it")
    };
    let labels = [waybill.label(), dealing::label(&honest.header().context(), victim)];
    assert!(
        labels.iter().all(|label| EpochSecret::new(secret).decrypt(label, ciphertext).is_none()),
        "its key opens it"
    );
}
