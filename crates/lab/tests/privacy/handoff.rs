//! Transfer and rescue, with t corrupt among the senders and t more among the receivers.

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{rescue, transfer};
use ledgerline_sharing::vector::Fingerprint;
use ledgerline_sharing::{Field, Fp};

use crate::elements;
use crate::likeness::{Leak, Lens};
use crate::scene::{ADD_ONE, Scene, Seated, Twist, load_dice};

fn secrets() -> [Vec<Fp>; 2] {
    [elements(&[0, 0]), elements(&[5, 1 << 40])]
}

fn transferring(n: usize, senders: Seated) -> Scene<'static> {
    let scene = Scene::new(n, |held, cx| Box::pin(async move { transfer(cx, 2, Some(held)).await.map(drop) }));
    Scene { senders: Some(senders), ..scene }
}

#[test]
fn a_transfer_shows_nothing_to_t_senders_and_t_receivers() {
    for (n, senders, members) in [
        (4, Seated::First, Seated::First),
        (4, Seated::First, Seated::Last),
        (4, Seated::Last, Seated::First),
        (4, Seated::Last, Seated::Last),
        (7, Seated::First, Seated::Last),
        (7, Seated::Last, Seated::First),
    ] {
        assert_eq!(Scene { members, ..transferring(n, senders) }.compare(&secrets()), Ok(()));
    }
}

#[test]
fn lying_in_a_transfer_teaches_nothing() {
    let lie = &[(Purpose::Shares, ADD_ONE), (Purpose::Fingerprints, ADD_ONE), (Purpose::Differences, ADD_ONE)];
    for (n, senders) in [(4, Seated::First), (4, Seated::Last), (7, Seated::First)] {
        let scene = Scene { lie, ends_in_a_verdict: true, members: Seated::Last, ..transferring(n, senders) };
        assert_eq!(scene.compare(&secrets()), Ok(()));
    }
}

#[test]
fn an_opened_fingerprint_is_a_leak() {
    let scene = Scene::new(4, |held, cx| {
        Box::pin(async move {
            let shares = transfer(cx, 2, Some(held)).await?;
            let print = Fingerprint::new(2, &mut cx.challenge()).of(&shares);
            cx.open(&[print.re]).await.map(drop)
        })
    });
    assert_eq!(Scene { senders: Some(Seated::Last), ..scene }.compare(&secrets()), Err(Leak::Equation(1)));
}

/// Tables of one cell under different keys: the key, the random row, its seal, the cell and its seal.
pub fn tables() -> [Vec<Fp>; 2] {
    [[11, 13, 0], [17, 19, 23]].map(|[key, random, cell]| elements(&[key, random, key * random, cell, key * cell]))
}

fn rescuing(n: usize) -> Scene<'static> {
    let scene = Scene::new(n, |held, cx| Box::pin(async move { rescue(cx, &[(1, 1)], Some(held)).await.map(drop) }));
    Scene { senders: Some(Seated::First), rescuing: true, ..scene }
}

const WRONG_KEY: &[(Purpose, Twist)] = &[(Purpose::Shares, ADD_ONE)];
const WRONG_CELL: &[(Purpose, Twist)] = &[(Purpose::Shares, |table| table[3] += Fp::ONE)];

#[test]
fn a_rescue_shows_nothing_of_the_rows_or_the_key() {
    assert_eq!(Scene { members: Seated::Last, ..rescuing(4) }.compare(&tables()), Ok(()));
}

#[test]
#[ignore = "takes some minutes"]
fn a_rescue_shows_nothing_to_two_liars_of_seven_on_each_side() {
    assert_eq!(Scene { lie: WRONG_CELL, ..rescuing(7) }.compare(&tables()), Ok(()));
}

/// Bare, the gap that this opens would be an equation in the rows.
#[test]
fn a_wrong_key_in_a_rescue_teaches_nothing() {
    let scene = Scene { lie: WRONG_KEY, lens: Lens { degree: 2, on: &[Purpose::Values] }, ..rescuing(4) };
    assert_ne!(scene.once(&tables()[0]).opened(Purpose::Values)[0], [Fp::ZERO], "the liar is in the first subset");
    assert_eq!(scene.compare(&tables()), Ok(()));
}

#[test]
fn a_gap_opened_without_the_honest_members_blinds_is_a_leak() {
    let scene =
        Scene { lie: WRONG_CELL, flaw: &[(Purpose::Randoms, |blinds| load_dice(blinds, Fp::ZERO))], ..rescuing(4) };
    assert_eq!(scene.compare(&tables()), Err(Leak::Equation(1)));
}
