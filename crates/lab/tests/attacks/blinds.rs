//! A proof ends by opening `b + r·v`, where r is public and v is, for one product, its secret right factor. That is
//! safe only if nobody knows the blind b and it is opened at one r.

use ledgerline_committee::Offence;
use ledgerline_committee::message::{Message, Word};
use ledgerline_committee::note::{Header, Note, Purpose};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::{Ext, Fp, Prg, Seed};

use crate::stage::{Challenges, SECRET, SEED, Stage, usual_roll};

/// What the blind of each opened value would be, under each public challenge, if the secret is what it is. The liars
/// have solved for the secret if they can tell that one of these is right.
fn implied_blinds(stage: &Stage, challenges: &Challenges) -> Vec<Vec<Ext>> {
    let points: Vec<_> = challenges.streams().iter_mut().map(Prg::ext).collect();
    let ends = Ext::from_pairs(&stage.wire.opened(Purpose::ProofCheck).concat());
    assert!(!ends.is_empty());
    ends.chunks(3).map(|end| points.iter().map(|&r| end[1] - r * SECRET).collect()).collect()
}

/// Whether two opened values have one blind, so that their difference gives the secret.
pub fn two_share_a_blind(stage: &Stage, challenges: &Challenges) -> bool {
    let blinds = implied_blinds(stage, challenges);
    blinds.iter().any(|a| blinds.iter().any(|b| a != b && a.iter().any(|blind| b.contains(blind))))
}

#[test]
fn no_two_dealers_share_a_pair_of_blinds() {
    let cast = Cast::new(4, &SEED);
    let mut stage = Stage::multiplying(&cast);
    let challenges = stage.challenges(&cast.members());
    assert!(stage.finishes_despite(&[]));
    assert!(!two_share_a_blind(&stage, &challenges), "an onlooker solved for the secret");
}

/// Each half of the committee would derive its own r for the liar's blinds.
#[test]
fn two_versions_of_a_solo_proof_cannot_open_one_blind_at_two_points() {
    let cast = Cast::new(7, &SEED);
    let roll = usual_roll(&cast);
    let (liar, half) = (roll[1], &roll[4..]);
    let mut stage = Stage::multiplying(&cast);
    let challenges = stage.challenges(&cast.members());
    stage.rewrite(liar, |_, word| matches!(word, Word::Note { parcel: Some(_), .. }).then_some(word));
    let plan = stage.begin();

    // Both versions arrive last and at once, so that nobody hears of the other before it acts on its own.
    let like = stage.wire.speech(&plan, 1, plan.coordinator).0;
    let header = Header { speaker: liar, ..*like.header() };
    for &to in roll.iter().filter(|&&to| to != liar) {
        let stated = Prg::new(&Seed([half.contains(&to).into(); 32])).elements(like.body.len() / 8);
        let note = Note::new(header, Fp::as_bytes(&stated).to_vec().into(), &stage.key(liar));
        let word = Box::new(Word::Note { note, parcel: None });
        stage.send(liar, to, Message::Step { attempt: header.attempt, step: header.step, word });
    }
    assert!(stage.finishes_despite(&[liar]));
    assert!(!two_share_a_blind(&stage, &challenges), "the liar solved for the secret");
    assert_eq!(stage.named(), [(liar, Offence::TwoFaced)]);
}

#[test]
fn no_dealer_knows_a_blind() {
    let cast = Cast::new(4, &SEED);
    let mut stage = Stage::multiplying(&cast);
    let challenges = stage.challenges(&cast.members());
    let plan = stage.begin();
    let blinds = implied_blinds(&stage, &challenges).concat();
    for dealer in plan.crew(&cast.task) {
        // The product comes first, then the pads and the parts of blinds.
        let known = Ext::from_pairs(&cast.reconstruct(&stage.wire.dealt(&plan, dealer)).unwrap()[1..]);
        assert!(known.iter().all(|part| !blinds.contains(part)), "dealer {dealer} solved for the secret");
    }
}
