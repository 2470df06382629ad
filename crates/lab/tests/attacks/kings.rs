//! Every way through an inquest ends at a liar, and every lie to a king or as one begins an inquest.

use std::sync::{Arc, Mutex};

use ledgerline_committee::message::Word;
use ledgerline_committee::note::Purpose;
use ledgerline_committee::{Conduct, Moment, Offence, Place};
use ledgerline_lab::sim::Cast;
use ledgerline_sharing::polynomial::{Point, lagrange};
use ledgerline_sharing::vector::ExtVec;
use ledgerline_sharing::{Digest, Ext, Field, Fp, Prg, Product, Seed, Shares};

use crate::stage::{SEED, Stage, usual_roll};

const N: usize = 7;
const CREW: usize = 5;
/// Three for each king but the last, so that its slice is padded.
const OUTPUTS: usize = 7;
/// A liar's first account is of the pieces that it sent, and its second of those that it got.
const SENT: usize = 0;
const GOT: usize = 1;

fn input() -> Vec<Fp> {
    Prg::new(&SEED).elements(OUTPUTS)
}

/// Opens fourth powers, after one dealt batch and two through kings, all under one proof.
fn fourth_powers() -> Stage {
    Stage::new(&Cast::new(N, &SEED), &input(), |input, cx| {
        Box::pin(async move {
            let mut powers = cx.multiply_by_dealing(&[Product::each(input, input)]).await?;
            for _ in 0..2 {
                powers = cx.multiply_through_kings(&[Product::each(&powers[0], input)]).await?;
            }
            Ok(cx.open(&powers[0]).await?.into())
        })
    })
}

/// The place of whoever has this rank in the first crew.
fn ranked(rank: usize) -> Place {
    usual_roll(&Cast::new(N, &SEED))[rank]
}

/// What a liar does to its utterance of a purpose and a number, given what it knows.
type Lie = (Purpose, usize, Box<dyn Fn(&Known, &mut [Fp]) + Send + Sync>);

fn lie(purpose: Purpose, number: usize, change: impl Fn(&Known, &mut [Fp]) + Send + Sync + 'static) -> Lie {
    (purpose, number, Box::new(change))
}

/// Adds one to the first element.
fn err(purpose: Purpose, number: usize) -> Lie {
    lie(purpose, number, |_, values| values[0] += Fp::ONE)
}

/// Changes what one of the liar's accounts says of `other` by so many times the weight of the first output through kings.
fn shift(account: usize, other: usize, times: Fp) -> Lie {
    lie(Purpose::Fingerprints, account, move |known, pieces| {
        add(&mut pieces[2 * other..], known.weight(Purpose::Sums) * times);
    })
}

/// The weight of a rank's products in the result.
fn lagrange_weight(rank: usize) -> Fp {
    lagrange(&Vec::from_iter((0..CREW).map(ranked).map(Point::seat)), Point::SECRET)[rank]
}

fn add(pair: &mut [Fp], amount: Ext) {
    (pair[0], pair[1]) = (pair[0] + amount.re, pair[1] + amount.im);
}

#[derive(Default)]
struct Known {
    first_attempt: Option<Digest>,
    uttered: Vec<(Purpose, Vec<Fp>)>,
    last_heard: Option<Purpose>,
    /// Each with the kind of step that it followed.
    challenges: Vec<(Option<Purpose>, Seed)>,
}

impl Known {
    /// The weight of the first output in the fold that followed the first step of this kind.
    fn weight(&self, after: Purpose) -> Ext {
        let (_, seed) = self.challenges.iter().find(|challenge| challenge.0 == Some(after)).unwrap();
        ExtVec::random(OUTPUTS, &mut Prg::new(seed)).at(0)
    }

    fn uttered(&self, purpose: Purpose) -> impl Iterator<Item = &[Fp]> {
        self.uttered.iter().filter(move |said| said.0 == purpose).map(|said| &said.1[..])
    }
}

/// Lies in the first attempt only.
struct Schemer {
    lies: Vec<Lie>,
    known: Mutex<Known>,
}

impl Conduct for Schemer {
    fn uttering(&self, at: Moment, values: &mut [Fp]) {
        let mut known = self.known.lock().unwrap();
        if *known.first_attempt.get_or_insert(at.attempt) == at.attempt {
            let now = (at.purpose, known.uttered(at.purpose).count());
            self.lies.iter().filter(|lie| (lie.0, lie.1) == now).for_each(|lie| lie.2(&known, values));
            known.uttered.push((at.purpose, values.to_vec()));
        }
    }

    fn challenged(&self, challenge: &mut Seed) {
        let Known { challenges, last_heard, .. } = &mut *self.known.lock().unwrap();
        challenges.push((*last_heard, challenge.clone()));
    }

    fn heard(&self, at: Moment, _: &[Shares]) {
        self.known.lock().unwrap().last_heard = Some(at.purpose);
    }
}

/// Runs to the end with liars of these ranks, and checks that the honest have the right powers.
fn survive(mut stage: Stage, liars: Vec<(usize, Vec<Lie>)>) -> Stage {
    let places = Vec::from_iter(liars.iter().map(|liar| ranked(liar.0)));
    for (&place, (_, lies)) in places.iter().zip(liars) {
        stage.sim.set_conduct(place, Arc::new(Schemer { lies, known: Mutex::default() }));
    }
    assert!(stage.finishes_despite(&places));
    let right = Vec::from_iter(input().iter().map(|x| x.pow(4)));
    assert!(stage.wire.opened(Purpose::Values).iter().all(|opened| *opened == right), "a wrong output was opened");
    stage
}

/// Where the first attempt ends.
#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Proof,
    Accounts,
    FalsePiece,
    Dispute,
}

fn end(stage: &Stage) -> End {
    let is_shown = stage.wire.notes().iter().any(|(_, note, _)| note.header().purpose == Purpose::Disclosure);
    match (stage.wire.opened(Purpose::Finding).len(), stage.wire.opened(Purpose::Discrepancies).len()) {
        (0, _) => End::Proof,
        (_, 1) if is_shown => End::FalsePiece,
        (_, 1) => End::Accounts,
        _ => End::Dispute,
    }
}

fn assert_named(liars: Vec<(usize, Vec<Lie>)>, rank: usize, at: End) {
    let stage = survive(fourth_powers(), liars);
    assert_eq!(stage.named(), [(ranked(rank), Offence::WrongProduct)], "the liar alone is to be named");
    assert_eq!(end(&stage), at);
}

#[test]
fn a_wrong_piece_in_either_batch_names_its_sender_even_if_it_is_the_king() {
    for (rank, batch) in [(0, 0), (2, 0), (4, 1)] {
        assert_named(vec![(rank, vec![err(Purpose::Pieces, batch)])], rank, End::Accounts);
    }
}

#[test]
fn a_wrong_sum_in_either_batch_names_its_king_or_masker() {
    for (rank, batch) in [(0, 0), (2, 1), (3, 1), (4, 0)] {
        assert_named(vec![(rank, vec![err(Purpose::Sums, batch)])], rank, End::Accounts);
    }
}

/// Its account then adds up, and differs from that of a king, of a masker, or of itself as a receiver.
#[test]
fn a_sender_that_hides_its_lie_in_any_piece_does_not_frame_the_receiver() {
    for receiver in 0..CREW {
        let lies = vec![err(Purpose::Pieces, 0), shift(SENT, receiver, -lagrange_weight(1))];
        assert_named(vec![(1, lies)], 1, End::Dispute);
    }
}

#[test]
fn a_king_that_hides_its_lie_in_any_piece_does_not_frame_the_sender() {
    for sender in 0..CREW {
        assert_named(vec![(0, vec![err(Purpose::Sums, 0), shift(GOT, sender, Fp::ONE)])], 0, End::Dispute);
    }
}

/// The piece that it shows bears out its account, and would make the sender's look wrong.
#[test]
fn showing_another_piece_than_was_sent_does_not_frame_its_sender() {
    let lies = vec![err(Purpose::Sums, 0), shift(GOT, 3, Fp::ONE), err(Purpose::Disclosure, 0)];
    assert_named(vec![(0, lies)], 0, End::FalsePiece);
}

/// An accomplice that agrees on the false piece has the error on its own hands, and can only pass it to an honest member.
#[test]
fn a_lie_hidden_in_a_piece_between_two_liars_names_one_of_them() {
    let king = || (0, vec![err(Purpose::Sums, 0), shift(GOT, 3, Fp::ONE)]);
    assert_named(vec![king(), (3, vec![shift(SENT, 0, Fp::ONE)])], 3, End::Accounts);
    for honest in [1, 4] {
        assert_named(vec![king(), (3, vec![shift(SENT, 0, Fp::ONE), shift(SENT, honest, -Fp::ONE)])], 3, End::Dispute);
    }
}

/// t liars' pieces are uniform, and one more would be an equation in the data.
#[test]
fn an_inquest_shows_no_piece_between_two_honest_members() {
    let lies = vec![err(Purpose::Pieces, 0), shift(SENT, 4, -lagrange_weight(1))];
    let stage = survive(fourth_powers(), vec![(1, lies)]);
    assert_eq!(end(&stage), End::Dispute);
    let (plan, crew) = (&stage.wire.plans()[0], Vec::from_iter((0..CREW).map(ranked)));
    let is_pieces = |step: &usize| stage.wire.speech(plan, *step, crew[0]).0.header().purpose == Purpose::Pieces;
    let step = (0..).find(is_pieces).unwrap();
    for (from, to) in (0..CREW).flat_map(|from| (0..CREW).map(move |to| (from, to))).filter(|(from, to)| from != to) {
        let parcel = &stage.wire.speech(plan, step, crew[from]).1[&crew[to]];
        let is_shown = stage.wire.exposed(crew[to], &parcel[size_of::<Digest>()..]);
        assert_eq!(is_shown, (from, to) == (1, 4), "whether the piece from {from} to {to} was shown");
    }
}

/// One claim holds both, so the proof passes. The gap does not.
#[test]
fn a_wrong_dealt_product_cannot_be_made_up_for_in_the_proved_fold() {
    let make_up = lie(Purpose::Products, 1, |known, fold| add(fold, Ext::ZERO - known.weight(Purpose::Products)));
    assert_named(vec![(2, vec![err(Purpose::Products, 0), make_up])], 2, End::Accounts);
}

/// The gap is zero. The proof does not pass.
#[test]
fn a_wrong_piece_cannot_be_made_up_for_in_the_proved_fold() {
    let make_up = lie(Purpose::Products, 1, |known, fold| add(fold, known.weight(Purpose::Sums)));
    let stage = survive(fourth_powers(), vec![(2, vec![err(Purpose::Pieces, 0), make_up])]);
    assert!(stage.wire.opened(Purpose::ProofCheck)[0].ends_with(&[Fp::ZERO; 2]), "the liar has closed the gap");
    assert_eq!((stage.named(), end(&stage)), (vec![(ranked(2), Offence::WrongProduct)], End::Proof));
}

#[test]
fn an_accomplice_cannot_turn_the_finding_on_an_honest_member() {
    let stage = survive(fourth_powers(), vec![(0, vec![err(Purpose::Sums, 0)]), (2, vec![err(Purpose::Finding, 0)])]);
    let mut liars = vec![(ranked(0), Offence::WrongProduct), (ranked(2), Offence::WrongOpening)];
    liars.sort();
    assert_eq!(stage.named(), liars);
}

/// Silence proves nothing, so this is how a liar escapes being named. It gains no more than by any other silence.
#[test]
fn a_liar_that_falls_silent_at_the_inquest_loses_its_place_in_the_crew() {
    let (mut stage, liar) = (fourth_powers(), ranked(2));
    stage.rewrite(liar, |_, word| match &word {
        Word::Note { note, .. } if note.header().purpose == Purpose::Fingerprints => None,
        _ => Some(word),
    });
    let stage = survive(stage, vec![(2, vec![err(Purpose::Pieces, 0)])]);
    let mut plans = stage.wire.plans().into_iter().filter(|plan| plan.conductor == ranked(0));
    assert!(!plans.nth(1).unwrap().crew(&stage.sim.cast.task).contains(&liar));
    assert_eq!(stage.named(), []);
}
