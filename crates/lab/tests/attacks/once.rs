//! Rule 3. A pad, blind or mask serves one attempt.

use std::sync::Mutex;

use ledgerline_committee::gadget::{self, Masks};
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Place, Program};
use ledgerline_lab::sim::{Cast, Script};
use ledgerline_sharing::{Prg, Shares};

use crate::blinds::two_share_a_blind;
use crate::stage::{SECRET, SEED, Stage};
use crate::transcript::{open_under_a_pad, two_share_a_pad};

const LIAR: Place = 3;

/// A lying coordinator has one crew do the same work twice, under different challenges.
fn convene_twice<P: Program>(stage: &mut Stage<P>) {
    stage.sim.keep_away(LIAR);
    stage.convene(LIAR, 100);
    stage.convene(LIAR, 101);
}

#[test]
fn a_second_attempt_opens_nothing_under_the_pad_of_the_first() {
    let mut stage = Stage::new(&Cast::new(4, &SEED), &[SECRET], |input, cx| Box::pin(open_under_a_pad(input, cx)));
    convene_twice(&mut stage);
    let opened = stage.wire.opened(Purpose::Values);
    assert_eq!(opened.len(), 2);
    assert!(!two_share_a_pad(&opened), "the coordinator solved for the secret");
}

#[test]
fn a_second_attempt_opens_nothing_under_the_blinds_of_the_first() {
    let mut stage = Stage::multiplying(&Cast::new(4, &SEED));
    let challenges = stage.challenges(&[0]);
    convene_twice(&mut stage);
    assert_eq!(stage.wire.opened(Purpose::ProofCheck).len(), 2);
    assert!(!two_share_a_blind(&stage, &challenges), "the coordinator solved for the secret");
}

/// A member cannot know whether others spent them after it had given that attempt up.
#[test]
fn masks_kept_from_one_attempt_hide_nothing_in_the_next() {
    let cast = Cast::new(4, &SEED);
    let shares = cast.share(&[SECRET], &mut Prg::new(&SEED));
    let mut stage = Stage::of(&cast, move |place| {
        Script::new((shares[place].clone(), Mutex::new(None)), |(input, kept), cx| {
            Box::pin(async move {
                let earlier = kept.lock().unwrap().take();
                if let Some(mut masks) = earlier {
                    return gadget::is_zero(cx, input, &mut masks).await;
                }
                let masks = Masks::new(cx, 1).await?;
                *kept.lock().unwrap() = Some(masks);
                Ok(Shares::default())
            })
        })
    });
    stage.sim.keep_away(LIAR);
    stage.convene(LIAR, 100);
    assert_eq!(stage.sim.record.results[0].len(), 1);
    let before = stage.wire.opened(Purpose::Values).len();
    stage.convene(LIAR, 101);
    assert_eq!(stage.wire.opened(Purpose::Values).len(), before, "a value was opened under an old mask");
}
