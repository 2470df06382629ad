//! A transfer through kings: every lie ends at a liar, though the senders have left before anything is opened.

use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Offence, Place, transfer_through_kings};
use ledgerline_lab::liar::{redeal, repledge};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::packing::{self, Packing};
use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::vector::Fingerprint;
use ledgerline_sharing::{Digest, Ext, Field, Fp, Prg};

use crate::schemer::{End, Known, Lie, add, assert_frames_nobody, end, err, lie, scheme, spread_by_masker};
use crate::stage::{SEED, Stage, usual_roll};

const N: usize = 7;
const KINGS: usize = 3;
const CREW: usize = 5;
/// Three for each king but the last, so that its slice is padded.
const LEN: usize = 7;
const SLICE: usize = 3;

fn cast() -> Cast {
    Cast::with_senders(N, N, &SEED)
}

fn input() -> Vec<Fp> {
    Prg::new(&SEED).elements(LEN)
}

fn transferring() -> Stage {
    Stage::new(&cast(), &input(), |held, cx| Box::pin(transfer_through_kings(cx, LEN, Some(held))))
}

/// The place of whoever has this rank in the first crew.
fn ranked(rank: usize) -> Place {
    usual_roll(&cast())[rank]
}

/// The first three send pieces.
fn sender(index: usize) -> Place {
    usual_roll(&cast())[N + index]
}

/// The weight of a sender's shares in the result.
fn lagrange_weight(index: usize) -> Fp {
    lagrange(&Vec::from_iter((0..KINGS).map(|index| Point::seat(sender(index) - N))), Point::SECRET)[index]
}

/// The fingerprint of an error.
fn print(known: &Known, error: &[Fp]) -> Ext {
    let mut challenge = known.challenge(Purpose::Sums);
    error.chunks(SLICE).map(|slice| Fingerprint::new(SLICE, &mut challenge).of_start(slice)).sum()
}

/// Adds the fingerprint of an error to a sender's account of its piece for one rank.
fn shift(entry: usize, error: &[Fp]) -> Lie {
    let error = error.to_vec();
    lie(Purpose::Accounts, 0, move |known, account| add(&mut account[2 * entry..], print(known, &error)))
}

/// Adds it to the pads, which are all that a receiver says of its pieces.
fn pad(error: &[Fp]) -> Lie {
    let error = error.to_vec();
    lie(Purpose::Pads, 0, move |known, pads| add(pads, print(known, &error)))
}

/// Adds the fingerprint of an error in the first element to that of a sender's shares.
fn misprint(error: Fp) -> Lie {
    lie(Purpose::Fingerprints, 0, move |known, own| add(own, print(known, &[error])))
}

/// Runs to the end, and checks that the honest have shares of the input.
fn survive(mut stage: Stage, liars: Vec<(Place, Vec<Lie>)>) -> Stage {
    let places = Vec::from_iter(liars.iter().map(|liar| liar.0));
    liars.into_iter().for_each(|(place, lies)| scheme(&mut stage, place, lies));
    assert!(stage.finishes_despite(&places));
    let honest = (0..N).filter(|place| !places.contains(place));
    let shares = Vec::from_iter(honest.map(|place| (place, &stage.sim.record.results[place][0].1)));
    assert_eq!(stage.sim.cast.reconstruct(&shares), Some(input()), "a wrong vector was taken");
    stage
}

fn assert_named(liars: Vec<(Place, Vec<Lie>)>, culprit: Place, at: End) -> Stage {
    let stage = survive(transferring(), liars);
    assert_eq!(stage.named(), [(culprit, Offence::WrongTransfer)], "the liar alone is to be named");
    assert_eq!(end(&stage), at);
    stage
}

#[test]
fn a_wrong_piece_names_its_sender_in_any_slice() {
    for index in 0..KINGS {
        let wrong = lie(Purpose::Pieces, 0, move |_, shares| shares[SLICE * index] += Fp::ONE);
        assert_named(vec![(sender(index), vec![wrong])], sender(index), End::Accounts);
    }
}

#[test]
fn a_wrong_sum_names_its_king_or_masker() {
    for liar in (0..CREW).map(ranked) {
        assert_named(vec![(liar, vec![err(Purpose::Sums, 0)])], liar, End::Accounts);
    }
}

/// One fingerprint for all the slices would miss it.
#[test]
fn errors_in_two_slices_do_not_cancel() {
    let opposite = lie(Purpose::Sums, 0, |_, sum| sum[0] -= Fp::ONE);
    let stage = survive(transferring(), vec![(ranked(0), vec![err(Purpose::Sums, 0)]), (ranked(1), vec![opposite])]);
    let mut liars = [ranked(0), ranked(1)];
    liars.sort();
    assert_eq!(stage.named(), liars.map(|it| (it, Offence::WrongTransfer)));
}

/// Its balance is zero. The other senders' fingerprints are not on its polynomial.
#[test]
fn a_wrong_piece_cannot_be_made_up_for_in_the_senders_fingerprint() {
    let lies = vec![err(Purpose::Pieces, 0), misprint(Fp::ONE)];
    assert_named(vec![(sender(1), lies)], sender(1), End::Check);
}

#[test]
fn a_sender_cannot_make_up_for_a_kings_wrong_sum() {
    let make_up = misprint(lagrange_weight(2).inverse().unwrap());
    let liars = vec![(ranked(0), vec![err(Purpose::Sums, 0)]), (sender(2), vec![make_up])];
    assert_eq!(survive(transferring(), liars).named(), [ranked(0), sender(2)].map(|it| (it, Offence::WrongTransfer)));
}

#[test]
fn a_sender_that_hides_its_lie_in_any_piece_does_not_frame_the_receiver() {
    for rank in 0..CREW {
        let lies = vec![err(Purpose::Pieces, 0), shift(rank, &[-lagrange_weight(1)])];
        assert_named(vec![(sender(1), lies)], sender(1), End::Dispute);
    }
}

#[test]
fn a_king_or_masker_that_hides_its_lie_in_any_piece_does_not_frame_the_absent_sender() {
    for (rank, error) in [(0, vec![Fp::ONE]), (4, spread_by_masker(4, LEN).to_vec())] {
        assert_named(vec![(ranked(rank), vec![err(Purpose::Sums, 0), pad(&error)])], ranked(rank), End::Accounts);
    }
}

#[test]
fn showing_another_piece_or_seed_than_was_sent_does_not_frame_its_sender() {
    assert_frames_nobody(&assert_named(vec![(sender(1), vec![shift(3, &[Fp::ONE])])], sender(1), End::Dispute));
}

/// A sender that agrees on the false piece has the error on its own hands, and can only pass it to an honest member.
#[test]
fn a_lie_hidden_in_a_piece_between_a_sender_and_a_king_names_one_of_them() {
    let king = || (ranked(0), vec![err(Purpose::Sums, 0)]);
    assert_named(vec![king(), (sender(1), vec![shift(0, &[Fp::ONE])])], sender(1), End::Accounts);
    for honest in [1, 4] {
        let lies = vec![shift(0, &[Fp::ONE]), shift(honest, &[-Fp::ONE])];
        assert_named(vec![king(), (sender(1), lies)], sender(1), End::Dispute);
    }
}

/// Nothing reads it, so it must not count towards a balance, or be held against anybody when another's lie does.
#[test]
fn a_lie_in_the_padding_spoils_nothing_and_frames_nobody() {
    let padder = || (ranked(2), vec![lie(Purpose::Sums, 0, |_, sum| sum[SLICE - 1] += Fp::ONE)]);
    let stage = survive(transferring(), vec![padder()]);
    assert_eq!((stage.named(), stage.wire.plans().len()), (vec![], 1));
    assert_named(vec![padder(), (ranked(3), vec![err(Purpose::Sums, 0)])], ranked(3), End::Accounts);
}

#[test]
fn an_inquest_shows_the_disputed_piece_and_no_other() {
    let stage = assert_named(vec![(sender(1), vec![shift(0, &[Fp::ONE])])], sender(1), End::Dispute);
    let plan = &stage.wire.plans()[0];
    let (senders, crew) = (plan.senders(&stage.sim.cast.task), plan.crew(&stage.sim.cast.task));
    for (from, to) in (0..KINGS).flat_map(|from| (0..CREW).map(move |to| (from, to))) {
        let parcel = &stage.wire.speech(plan, 0, senders[from]).1[&crew[to]];
        let is_shown = stage.wire.exposed(crew[to], &parcel[size_of::<Digest>()..]);
        assert_eq!(is_shown, (from, to) == (1, 0), "whether the piece from {from} to {to} was shown");
    }
}

/// Under two challenges, the differences between honest senders' fingerprints would be equations in the data.
#[test]
fn a_king_that_shows_some_senders_another_sum_gets_nothing_opened_and_is_named() {
    let (mut stage, liar, deceived) = (transferring(), ranked(1), [sender(0), sender(4)]);
    let key = stage.key(liar);
    stage.two_faced(liar, Purpose::Sums, move |to, note, parcel| match deceived.contains(&to) {
        true => (redeal(note, &key, &mut Prg::new(&SEED)).unwrap().0.body, None),
        false => (note.body.clone(), parcel),
    });
    stage.begin();
    assert_eq!(stage.named(), [(liar, Offence::TwoFaced)]);
    let first = stage.wire.plans()[0].attempt(&stage.sim.cast.task);
    assert!(!stage.wire.notes().iter().any(|(_, it, _)| it.header().attempt == first && it.header().purpose.opens()));
    survive(stage, vec![(liar, vec![])]);
}

#[test]
fn a_piece_of_the_wrong_length_names_its_sender() {
    for (rank, elements) in [(0, SLICE), (0, packing::SEED), (3, SLICE + packing::SEED), (3, 0), (5, 1)] {
        let (mut stage, liar, victim) = (transferring(), sender(0), ranked(rank));
        let key = stage.key(liar);
        stage.two_faced(liar, Purpose::Pieces, move |to, note, parcel| {
            let (note, ragged) = repledge(note, victim, Fp::as_bytes(&vec![Fp::ONE; elements]), &key).unwrap();
            (note.body, if to == victim { Some(ragged) } else { parcel })
        });
        assert_eq!(survive(stage, vec![]).named(), [(liar, Offence::BadParcel)]);
    }
}

/// The maskers have every stream, and the commitment has the hash of each king's piece. Given its salt, as here, they could
/// test guesses at the sender's shares.
#[test]
fn the_maskers_cannot_test_a_guess_at_a_kings_piece_for_want_of_its_salt() {
    let mut stage = transferring();
    let (plan, task) = (stage.begin(), stage.sim.cast.task.clone());
    let (crew, shares) = (plan.crew(&task), stage.sim.cast.share(&input(), &mut Prg::new(&SEED)));
    let mut seen = Vec::new();
    for index in 0..KINGS {
        let (note, parcels) = stage.wire.speech(&plan, 0, sender(index));
        let tail = |rank: usize| {
            let piece = Fp::from_bytes(&parcels[&crew[rank]][size_of::<Digest>()..]).unwrap();
            piece[piece.len() - packing::SEED..].to_vec()
        };
        let is_confirmed = |salts: Vec<Fp>| {
            let seeds = [salts, tail(3), tail(4)].concat();
            let guess = Packing::new(2, LEN).pack(lagrange_weight(index), shares[sender(index)].clone(), &seeds);
            note.commitment().unwrap().promises(&note.header().context(), crew[0], &guess[0])
        };
        assert!(is_confirmed((0..KINGS).flat_map(tail).collect()), "the guess is right");
        assert!(!is_confirmed(vec![Fp::ZERO; KINGS * packing::SEED]), "the right guess was confirmed");
        seen.extend((0..CREW).flat_map(tail).map(Fp::value));
    }
    seen.sort();
    assert!(seen.windows(2).all(|pair| pair[0] != pair[1]), "a salt is known from another piece");
}

/// No piece is needed.
#[test]
fn a_king_that_will_not_show_the_disputed_piece_loses_its_place_in_the_crew() {
    let (mut stage, liar) = (transferring(), ranked(2));
    stage.fall_silent_after(liar, Purpose::Differences);
    let error = [vec![Fp::ZERO; 2 * SLICE], vec![Fp::ONE]].concat();
    let stage = survive(stage, vec![(liar, vec![err(Purpose::Sums, 0), pad(&error)])]);
    let mut plans = stage.wire.plans().into_iter().filter(|plan| plan.coordinator == ranked(0));
    assert!(!plans.nth(1).unwrap().crew(&stage.sim.cast.task).contains(&liar));
    assert_eq!(stage.named(), [(liar, Offence::WrongTransfer)]);
}

/// At most: one check names all who have not hidden their lies.
#[test]
fn t_senders_and_t_of_the_crew_who_always_lie_cost_an_attempt_each() {
    let mut stage = transferring();
    let mut liars = [ranked(1), ranked(4), sender(0), sender(2)];
    liars.iter().for_each(|&liar| stage.nudge(liar, &[Purpose::Pieces, Purpose::Sums], 0));
    let honest = Vec::from_iter((0..N).filter(|place| !liars.contains(place)));
    assert!(stage.finishes_despite(&liars));
    let shares = Vec::from_iter(honest.iter().map(|&place| (place, &stage.sim.record.results[place][0].1)));
    assert_eq!(stage.sim.cast.reconstruct(&shares), Some(input()));
    liars.sort();
    assert_eq!((stage.named(), stage.wire.plans().len()), (liars.map(|it| (it, Offence::WrongTransfer)).to_vec(), 2));
}
