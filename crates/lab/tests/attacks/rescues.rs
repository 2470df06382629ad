//! A rescue through kings names whoever lies to a king or as one. Only the seal stops a sender's wrong shares, and a rescue by dealing
//! must then get past that sender.

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{EpochSecret, Keys, Offence, Place, rescue, rescue_through_kings};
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

fn assert_rescued(mut stage: Stage, liars: &[Place], named: &[Place]) {
    assert!(stage.finishes_despite(liars));
    let honest = (0..N).filter(|place| !liars.contains(place));
    let shares = Vec::from_iter(honest.map(|place| (place, &stage.sim.record.results[place][0].1)));
    let named = Vec::from_iter(named.iter().map(|&place| (place, Offence::WrongTransfer)));
    assert_eq!((stage.sim.cast.reconstruct(&shares), stage.named()), (Some(table()), named));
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

fn assert_named(liar: Place, purposes: &'static [Purpose], index: usize) {
    let mut stage = rescuing(true);
    stage.nudge(liar, purposes, index);
    assert_rescued(stage, &[liar], &[liar]);
}

/// They have no part in the seal's test, and no shares to test it on.
#[test]
fn the_senders_leave_once_they_have_sent_their_pieces() {
    assert_rescued(rescuing(true), &[], &[]);
}

#[test]
fn the_seal_stops_a_wrong_sum_from_any_king_or_masker_at_any_element() {
    for liar in usual_roll(&cast()).into_iter().take(CREW) {
        (0..SLICE).for_each(|index| assert_named(liar, &[Purpose::Sums], index));
    }
}

#[test]
fn the_seal_stops_a_wrong_piece_at_any_element() {
    let liar = usual_roll(&cast())[N];
    (0..table().len()).for_each(|index| assert_named(liar, &[Purpose::Pieces], index));
}

/// Its leader then lists all the senders. It would else go on naming the liar until the repair session ran out of time.
#[test]
fn a_rescue_from_the_fewest_senders_is_inconclusive_if_one_of_them_is_named() {
    let (mut stage, liar) = (rescuing(true), usual_roll(&cast())[N]);
    stage.nudge(liar, &[Purpose::Pieces], 0);
    let coordinator = stage.begin().coordinator;
    assert_eq!((stage.named().len(), &stage.sim.record.inconclusive[..]), (1, &[coordinator][..]));
}

/// Its accounts bear its shares out, and any t+1 shares lie on some polynomial.
#[test]
fn the_seal_stops_a_wrong_share_at_any_element() {
    let liar = usual_roll(&cast())[N];
    (0..table().len()).for_each(|index| assert_inconclusive(liar, &[Purpose::Shares], index));
}

#[test]
fn a_rescue_by_dealing_names_a_sender_that_2t_plus_1_others_contradict() {
    for liar in [0, N - 1].map(|index| usual_roll(&cast())[N + index]) {
        let shares = cast().share(&table(), &mut Prg::new(&SEED));
        let script = move |place: Place| Script { rescuing: true, ..Script::new(shares[place].clone(), BY_DEALING) };
        let mut stage = Stage::of(&cast(), script);
        stage.nudge(liar, &[Purpose::Shares], 0);
        assert_rescued(stage, &[liar], &[liar]);
    }
}

/// Too few senders are left to name any of them.
#[test]
fn those_who_spoil_a_rescue_through_kings_cannot_spoil_one_by_dealing() {
    let (mut stage, roll) = (rescuing(false), usual_roll(&cast()));
    let liars = [roll[1], roll[4], roll[N]];
    liars.iter().for_each(|&liar| stage.nudge(liar, &[Purpose::Pieces, Purpose::Sums, Purpose::Shares], 0));
    assert_rescued(stage, &liars, &[]);
}

/// It has taken a released seat, and makes its shares up. With the liars' own, the true ones' fingerprint would be an equation in the data.
#[test]
fn a_sender_without_its_epoch_key_is_not_shown_how_far_off_it_is() {
    let (mut cast, taken) = (cast(), usual_roll(&cast())[N]);
    let keys = Keys { signing: cast.keys[taken].signing.clone(), epoch: EpochSecret::new(&SEED) };
    cast.keys[taken] = keys.into();
    let shares = cast.share(&table(), &mut Prg::new(&SEED));
    let mut stage =
        Stage::of(&cast, move |place| Script { rescuing: true, ..Script::new(shares[place].clone(), BY_DEALING) });
    stage.nudge(taken, &[Purpose::Shares], 0);
    assert!(stage.begin().senders(&cast.task).contains(&taken));
    assert!(stage.wire.opened(Purpose::Differences).is_empty(), "the differences are opened");
    assert_rescued(stage, &[taken], &[]);
}
