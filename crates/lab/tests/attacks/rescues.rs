//! A rescue through kings has no inquest. The seal alone must stop a lie, and a rescue by dealing must then get past the liar.

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Place, rescue, rescue_through_kings};
use ledgerline_lab::sim::{Cast, Script, Step, TIMEOUT};
use ledgerline_sharing::{Field, Fp, Prg, Shares};

use crate::stage::{SECRET, SEED, Stage, usual_roll};

const N: usize = 7;
const CREW: usize = 5;
const SHAPES: &[(usize, usize)] = &[(1, 3)];
/// Each king has three elements of the table, and none of them is padding.
const SLICE: usize = 3;

const THROUGH_KINGS: Step<Shares, Shares> =
    |held, cx| Box::pin(async move { Ok(rescue_through_kings(cx, SHAPES, Some(held)).await?[0].flatten()) });
const BY_DEALING: Step<Shares, Shares> =
    |held, cx| Box::pin(async move { Ok(rescue(cx, SHAPES, Some(held)).await?[0].flatten()) });

fn cast() -> Cast {
    Cast::with_senders(N, N, &SEED)
}

/// The key, the random row, its seal, three cells and their seals.
fn table() -> Vec<Fp> {
    let (random_row, cells) = (Fp::new(0x7a4d_0a11), [0, 1, 7].map(Fp::new));
    [[SECRET, random_row, SECRET * random_row], cells, cells.map(|cell| SECRET * cell)].concat()
}

/// The last three senders on the usual roll are gone, which leaves fewer than a quorum.
fn rescuing(is_hopeful: bool) -> Stage {
    let (shares, run) =
        (cast().share(&table(), &mut Prg::new(&SEED)), if is_hopeful { THROUGH_KINGS } else { BY_DEALING });
    let mut stage = Stage::of(&cast(), move |place| Script {
        rescuing: true,
        thrifty: is_hopeful,
        ..Script::new(shares[place].clone(), run)
    });
    usual_roll(&cast())[2 * N - 3..].iter().for_each(|&gone| stage.sim.keep_away(gone));
    stage
}

fn assert_rescued(mut stage: Stage, liars: &[Place]) {
    assert!(stage.finishes_despite(liars));
    let honest = (0..N).filter(|place| !liars.contains(place));
    let shares = Vec::from_iter(honest.map(|place| (place, &stage.sim.record.results[place][0].1)));
    assert_eq!((stage.sim.cast.reconstruct(&shares), stage.named()), (Some(table()), vec![]));
}

/// Runs the first attempt with a liar, which must end with a gap that is not zero, and with nobody named.
fn assert_inconclusive(liar: Place, purposes: &'static [Purpose], index: usize) {
    let mut stage = rescuing(true);
    stage.nudge(liar, purposes, index);
    stage.begin();
    stage.sim.run_for(TIMEOUT / 2);
    let opened = stage.wire.opened(Purpose::Values);
    assert!(!opened.is_empty() && opened[0] != [Fp::ZERO], "the seal missed an error at {index}");
    assert!(stage.sim.record.results.iter().all(Vec::is_empty) && stage.named().is_empty());
}

/// They have no part in the seal's test, and no shares to test it on.
#[test]
fn the_senders_leave_once_they_have_sent_their_pieces() {
    assert_rescued(rescuing(true), &[]);
}

#[test]
fn the_seal_stops_a_wrong_sum_from_any_king_or_masker_at_any_element() {
    for liar in usual_roll(&cast()).into_iter().take(CREW) {
        (0..SLICE).for_each(|index| assert_inconclusive(liar, &[Purpose::Sums], index));
    }
}

#[test]
fn the_seal_stops_a_wrong_piece_at_any_element() {
    let liar = usual_roll(&cast())[N];
    (0..table().len()).for_each(|index| assert_inconclusive(liar, &[Purpose::Pieces], index));
}

/// Nobody is named, so the same liars have the same places.
#[test]
fn those_who_spoil_a_rescue_through_kings_cannot_spoil_one_by_dealing() {
    let (mut stage, roll) = (rescuing(false), usual_roll(&cast()));
    let liars = [roll[1], roll[4], roll[N]];
    liars.iter().for_each(|&liar| stage.nudge(liar, &[Purpose::Pieces, Purpose::Sums, Purpose::Shares], 0));
    assert_rescued(stage, &liars);
}
