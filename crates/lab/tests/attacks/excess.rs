//! A liar cannot make honest members keep, pass on or check much more than the work calls for.

use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Header, Note};
use ledgerline_committee::{Offence, Place, Verdict};
use ledgerline_lab::liar::{redeal, spoil_parcel};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::Prg;

use crate::dispute::{Dispute, confession};
use crate::stage::{MOMENT, SECRET, SEED, Stage, usual_roll};

const BLOAT: usize = 1 << 20;

fn nobody_repeats_the_bloat(stage: &Stage, liar: Place) {
    let longest = stage.wire.sent().iter().filter(|envelope| envelope.from != liar).map(Envelope::size).max().unwrap();
    assert!(longest < BLOAT, "an honest member sent {longest} bytes");
}

/// Openings go on without the liar, so it could leave a bloated note in each. Asking for one back shows if it was kept.
#[test]
fn a_bloated_note_is_not_kept() {
    let cast = Cast::new(4, &SEED);
    let [coordinator, .., liar] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::new(&cast, &[SECRET], |input, cx| Box::pin(async { Ok(cx.open(input).await?.into()) }));
    stage.rewrite(liar, |_, _| None);
    let plan = stage.begin();
    let header = Header { speaker: liar, ..*stage.wire.speech(&plan, 1, coordinator).0.header() };
    let note = Note::new(header, vec![0; BLOAT].into(), &stage.key(liar));
    stage.say(liar, coordinator, &header, Word::Note { note, parcel: None });
    stage.say(liar, coordinator, &header, Word::Missing(vec![liar], Vec::new()));
    nobody_repeats_the_bloat(&stage, liar);
}

/// A parcel as long as a link allows would make a verdict longer than that: the victim would stop, and nobody know why.
#[test]
fn a_bloated_parcel_counts_as_never_sent() {
    let mut dispute = Dispute::new();
    let (key, victim) = (dispute.stage.key(dispute.liar), dispute.victim);
    dispute.stage.rewrite(dispute.liar, move |to, word| {
        let Word::Note { note, parcel: Some(_) } = word else { return None };
        let (note, mut parcels) = redeal(&note, &key, &mut Prg::new(&SEED))?;
        parcels[victim] = [&parcels[victim][..], &vec![0; BLOAT]].concat().into();
        Some(Word::Note { note: spoil_parcel(&note, &mut parcels, victim, &key)?, parcel: Some(parcels[to].clone()) })
    });
    let plan = dispute.stage.begin();
    dispute.costs_the_liar_its_place(&plan);
    nobody_repeats_the_bloat(&dispute.stage, dispute.liar);
}

#[test]
fn a_bloated_handover_is_not_passed_on() {
    let mut dispute = Dispute::new();
    dispute.garble(BLOAT);
    let plan = dispute.stage.begin();
    dispute.costs_the_liar_its_place(&plan);
    nobody_repeats_the_bloat(&dispute.stage, dispute.liar);
}

/// A short verdict can make its judge expand a seed to millions of elements. That a true one goes unheeded shows that
/// the liar's are no longer checked.
#[test]
fn whoever_sends_a_false_verdict_has_no_more_checked() {
    let cast = Cast::new(4, &SEED);
    let [judge, liar, other, _] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::multiplying(&cast);
    let plan = stage.begin();
    let truth = confession(&stage, &plan, liar);
    let mut show = |from, verdict: &Verdict| {
        stage.send(from, judge, Message::Verdict(Box::new(verdict.clone())));
        stage.sim.run_for(MOMENT);
        stage.named()
    };
    assert_eq!(show(liar, &Verdict { culprit: other, ..truth.clone() }), []);
    assert_eq!(show(liar, &truth), [], "the liar's next verdict was checked");
    assert_eq!(show(other, &truth), [(liar, Offence::TwoFaced)]);
}
