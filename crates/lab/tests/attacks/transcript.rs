//! Rule 2. Nothing is opened and nobody is judged until the crew has signed one transcript and its products are proved.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_committee::message::Word;
use ledgerline_committee::note::{Header, Note, Purpose};
use ledgerline_committee::{Context, Halt, Offence, Place};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::dealing::Dealing;
use ledgerline_sharing::{Field, Fp, Prg, Seed, Shares};

use crate::stage::{SECRET, SEED, Stage, usual_roll};

/// Opens the input, times a challenge, under a fresh pad; and the challenge, for the onlookers' convenience.
pub async fn open_under_a_pad(input: &Shares, cx: &mut Context) -> Result<Shares, Halt> {
    let pad = cx.random(1).await?;
    let challenge = cx.challenge().element();
    Ok(cx.open(&[challenge * input[0] + pad[0], challenge]).await?.into())
}

/// Whether two of those openings give the secret away, as they do if they have one pad.
pub fn two_share_a_pad(opened: &[Vec<Fp>]) -> bool {
    let solve = |a: &[Fp], b: &[Fp]| Some((a[0] - b[0]) * (a[1] - b[1]).inverse()?);
    opened.iter().any(|a| opened.iter().any(|b| solve(a, b) == Some(SECRET)))
}

/// One of many different dealings of zeros, in place of the one in `note`.
fn zeros(version: u8, to: Place, note: &Note) -> (Bytes, Option<Bytes>) {
    let (like, coins) = (note.commitment().unwrap(), &mut Prg::new(&Seed([version; 32])));
    let dealing =
        Dealing::new(&note.header().context(), like.hashes.len(), 0, &Shares::zeros(like.len as usize), coins);
    (borsh::to_vec(&dealing.commitment).unwrap().into(), Some(dealing.parcels[to].clone()))
}

/// The victim gets a dealing that nobody else has, so its share of the opening would be off everybody else's.
#[test]
fn a_two_faced_dealer_cannot_frame_a_member() {
    let cast = Cast::new(4, &SEED);
    let roll = usual_roll(&cast);
    for (liar, victim) in [(roll[1], roll[2]), (roll[1], roll[3])] {
        let mut stage = Stage::new(&cast, &[SECRET], |input, cx| {
            Box::pin(async move {
                let pad = cx.random(1).await?;
                Ok(cx.open(&(pad + input)).await?.into())
            })
        });
        stage.two_faced(liar, Purpose::Randoms, move |to, note, parcel| {
            if to == victim { zeros(1, to, note) } else { (note.body.clone(), parcel) }
        });
        stage.begin();
        assert_eq!(stage.named(), [(liar, Offence::TwoFaced)]);
        assert!(stage.finishes_despite(&[liar]));
    }
}

/// Both versions deal zero, so the halves of the committee have one pad and two challenges.
#[test]
fn a_two_faced_dealer_cannot_have_two_values_opened_under_one_pad() {
    let cast = Cast::new(7, &SEED);
    let roll = usual_roll(&cast);
    let (liar, half) = (roll[1], roll[4..].to_vec());
    let mut stage = Stage::new(&cast, &[SECRET], |input, cx| Box::pin(open_under_a_pad(input, cx)));
    stage.two_faced(liar, Purpose::Randoms, move |to, note, _| zeros(half.contains(&to).into(), to, note));
    assert!(stage.finishes_despite(&[liar]));
    assert!(!two_share_a_pad(&stage.wire.opened(Purpose::Values)), "the liar solved for the secret");
    assert_eq!(stage.named(), [(liar, Offence::TwoFaced)]);
}

/// The output, 0 · 0 · secret, is zero. An error in the first product would make it a known multiple of the secret.
#[test]
fn an_error_in_a_product_never_reaches_an_opening() {
    let cast = Cast::new(4, &SEED);
    let liar = usual_roll(&cast)[1];
    let mut stage = Stage::new(&cast, &[Fp::ZERO, SECRET], |input, cx| {
        Box::pin(async move {
            let square = cx.times(&input[..1], &input[..1]).await?;
            let output = cx.times(&square, &input[1..]).await?;
            Ok(cx.open(&output).await?.into())
        })
    });
    stage.nudge(liar, &[Purpose::Products], 0);
    assert!(stage.finishes_despite(&[liar]));
    assert_eq!(stage.wire.opened(Purpose::Values), [[Fp::ZERO]], "something but the output was opened");
    assert_eq!(stage.named(), [(liar, Offence::WrongProduct)]);
}

/// Only a header that is checked can name its signer, so a true rival shows whether a list has been looked at.
#[test]
fn a_member_checks_one_list_of_headers_from_a_sender_about_a_step() {
    let cast = Cast::new(4, &SEED);
    let [_, signer, victim, liar] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::multiplying(&cast);
    let plan = stage.begin();
    let rival = Header { purpose: Purpose::Accounts, ..*stage.wire.speech(&plan, 0, signer).0.header() };
    let (forged, genuine) = (rival.sign(&stage.key(liar)), rival.sign(&stage.key(signer)));
    let mut show = |from, headers| {
        stage.say(from, victim, &rival, Word::Differs(headers));
        stage.sim.run_for(Duration::from_millis(100));
        stage.named()
    };
    assert_eq!(show(liar, vec![forged; 256]), []);
    assert_eq!(show(liar, vec![genuine]), [], "a second list was checked");
    assert_eq!(show(signer, vec![]), []);
    assert_eq!(show(signer, vec![genuine]), [(signer, Offence::TwoFaced)]);
}
