//! Transfer and rescue through kings, with t corrupt among the first t+1 senders and t more in every part of the crew.
//!
//! That leaves one honest sender, whose shares are all that the corrupt lack.

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{rescue_through_kings, transfer_through_kings};
use ledgerline_sharing::{Field, Fp};

use crate::elements;
use crate::handoff::tables;
use crate::kings::ONE_STREAM;
use crate::likeness::{Leak, Lens};
use crate::scene::{ADD_ONE, Scene, Seated, Twist, ZERO};

/// Every king has a slice with an element in it.
fn secrets() -> [Vec<Fp>; 2] {
    [elements(&[0, 0, 0]), elements(&[5, 1 << 40, 77])]
}

fn transferring(n: usize, corrupt: &'static [usize]) -> Scene<'static> {
    let scene =
        Scene::new(n, |held, cx| Box::pin(async move { transfer_through_kings(cx, 3, Some(held)).await.map(drop) }));
    Scene { senders: Some(Seated::First), members: Seated::At(corrupt), ..scene }
}

#[test]
fn a_transfer_shows_nothing_to_a_king_a_masker_or_a_follower() {
    for corrupt in [&[0], &[2], &[3]] {
        assert_eq!(transferring(4, corrupt).compare(&secrets()), Ok(()), "{corrupt:?}");
    }
}

#[test]
fn a_transfer_shows_nothing_to_a_king_and_a_masker_of_seven() {
    assert_eq!(transferring(7, &[2, 4]).compare(&secrets()), Ok(()));
}

#[test]
#[ignore = "takes a minute"]
fn a_transfer_shows_nothing_to_any_other_mix_of_kings_maskers_and_followers() {
    for corrupt in [&[0, 2], &[3, 4], &[0, 3], &[1, 5], &[4, 6]] {
        assert_eq!(transferring(7, corrupt).compare(&secrets()), Ok(()), "{corrupt:?}");
    }
}

#[test]
fn a_transfer_shows_nothing_to_senders_who_only_check_it() {
    assert_eq!(Scene { senders: Some(Seated::Last), ..transferring(4, &[0]) }.compare(&secrets()), Ok(()));
}

#[test]
fn a_transfer_without_a_stream_for_each_masker_is_a_leak() {
    for (n, corrupt, flaw) in [(4, &[0][..], ZERO), (7, &[2, 4], ONE_STREAM)] {
        let scene = Scene { flaw: &[(Purpose::Seeds, flaw)], ..transferring(n, corrupt) };
        assert_eq!(scene.compare(&secrets()), Err(Leak::Equation(1)), "{corrupt:?} of {n}");
    }
}

/// Whether the corrupt learn anything from a lie by whoever is at some position, the verdict that shows so many pieces, and
/// the retry.
fn after_an_inquest(scene: Scene, liar: usize, lie: &[(Purpose, Twist)], shown: usize) -> Result<(), Leak> {
    let scene = Scene { lie, liar: Some(liar), ends_in_a_verdict: true, ..scene };
    assert_eq!(scene.once(&secrets()[1]).pieces_shown(), shown);
    scene.compare(&secrets())
}

/// The first of the corrupt receivers lies, or else the first sender.
fn assert_errors_teach_nothing(n: usize, corrupt: &'static [usize]) {
    let scene = transferring(n, corrupt);
    assert_eq!(after_an_inquest(scene, corrupt[0], &[(Purpose::Sums, ADD_ONE)], 0), Ok(()));
    assert_eq!(after_an_inquest(scene, n, &[(Purpose::Pieces, ADD_ONE)], 0), Ok(()));
    assert_eq!(after_an_inquest(scene, n, &[(Purpose::Accounts, ADD_ONE)], 1), Ok(()));
}

#[test]
fn a_wrong_piece_or_sum_in_a_transfer_teaches_a_king_or_a_masker_nothing() {
    assert_errors_teach_nothing(4, &[0]);
    assert_errors_teach_nothing(4, &[2]);
}

/// The first king shows its piece from the last of the first t+1 senders, who is the one that is not corrupt.
fn after_a_dispute(n: usize, corrupt: &'static [usize]) -> Result<(), Leak> {
    after_an_inquest(transferring(n, corrupt), n + n / 3, &[(Purpose::Accounts, ADD_ONE)], 1)
}

#[test]
fn showing_the_honest_senders_piece_shows_nothing() {
    assert_eq!(after_a_dispute(4, &[0]), Ok(()));
}

#[test]
fn showing_t_receivers_the_piece_of_another_is_a_leak() {
    assert_eq!(after_a_dispute(4, &[2]), Err(Leak::Equation(1)));
}

#[test]
#[ignore = "takes some minutes"]
fn inquests_among_seven_show_nothing_unless_the_liar_is_a_third() {
    assert_errors_teach_nothing(7, &[3, 1]);
    for corrupt in [&[0, 1], &[0, 4]] {
        assert_eq!(after_a_dispute(7, corrupt), Ok(()), "{corrupt:?}");
    }
    for corrupt in [&[3, 4], &[1, 3]] {
        assert_eq!(after_a_dispute(7, corrupt), Err(Leak::Equation(1)), "{corrupt:?}");
    }
}

fn rescuing(n: usize, corrupt: &'static [usize]) -> Scene<'static> {
    let scene = Scene::new(n, |held, cx| {
        Box::pin(async move {
            // An inconclusive one would be tried for ever.
            _ = rescue_through_kings(cx, &[(1, 1)], Some(held)).await;
            Ok(())
        })
    });
    Scene { senders: Some(Seated::First), members: Seated::At(corrupt), rescuing: true, thrifty: true, ..scene }
}

#[test]
fn a_rescue_shows_a_king_or_a_masker_nothing_of_the_rows_or_the_key() {
    for corrupt in [&[0], &[2]] {
        assert_eq!(rescuing(4, corrupt).compare(&tables()), Ok(()));
    }
}

#[test]
fn a_rescue_shows_nothing_to_a_king_and_a_masker_of_seven() {
    assert_eq!(rescuing(7, &[1, 3]).compare(&tables()), Ok(()));
}

#[test]
fn a_wrong_sum_in_a_rescue_teaches_its_king_nothing() {
    let scene = Scene { lie: &[(Purpose::Sums, ADD_ONE)], ends_in_a_verdict: true, ..rescuing(4, &[0]) };
    assert_eq!(scene.compare(&tables()), Ok(()));
}

/// Its error falls on the key. Bare, the gap would be an equation in the rows.
#[test]
fn a_wrong_share_in_a_rescue_teaches_its_sender_nothing() {
    let lens = Lens { degree: 2, on: &[Purpose::Values] };
    let scene = Scene { lie: &[(Purpose::Shares, ADD_ONE)], lens, ..rescuing(4, &[0]) };
    assert_ne!(scene.once(&tables()[0]).opened(Purpose::Values), [[Fp::ZERO]]);
    assert_eq!(scene.compare(&tables()), Ok(()));
}

#[test]
fn a_rescue_without_a_stream_for_each_masker_is_a_leak() {
    for (n, corrupt, flaw) in [(4, &[0][..], ZERO), (7, &[1, 3], ONE_STREAM)] {
        let scene = Scene { flaw: &[(Purpose::Seeds, flaw)], ..rescuing(n, corrupt) };
        assert_eq!(scene.compare(&tables()), Err(Leak::Equation(1)), "{corrupt:?} of {n}");
    }
}
