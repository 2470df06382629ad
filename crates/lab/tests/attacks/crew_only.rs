//! Attempts in which only the crew holds what is made on the way: what they save, and what liars can make of them.

use std::time::Duration;

use ledgerline_committee::gadget::{Masks, less_than};
use ledgerline_committee::message::{Message, Word};
use ledgerline_committee::note::{Header, Note, Purpose};
use ledgerline_committee::{
    Context, Evidence, Fallback, FallbackCause, Halt, Offence, Place, Plan, SuspectList, USUAL_RATE, Verdict,
};
use ledgerline_lab::liar::{redeal, spoil_parcel};
use ledgerline_lab::sim::{Cast, Script, Step, TIMEOUT};
use ledgerline_sharing::{Digest, Fp, Prg, Product, Shares, dealing};

use crate::stage::{SEED, Stage, usual_roll};

const N: usize = 7;
const CREW: usize = 5;
/// The step in which `CUBES` deals its result, if that is short.
const RESULT: usize = 2;

const CUBES: Step<Shares, Shares> = |input, cx| {
    Box::pin(async move {
        if cx.is_idle() {
            return cx.await_result(input.len()).await;
        }
        let squares = cx.multiply_through_kings(&[Product::each(input, input)]).await?;
        let cubes = cx.multiply_into_result(&[Product::each(&squares[0], input)]).await?;
        cx.share_result(cubes).await
    })
};

/// Twelve layers through kings, and one sum.
const LONG: Step<Shares, Shares> = |input, cx| {
    Box::pin(async move {
        if cx.is_idle() {
            return cx.await_result(1).await;
        }
        let mut powers = input.clone();
        for _ in 0..12 {
            powers = cx.multiply_through_kings(&[Product::each(&powers, input)]).await?.remove(0);
        }
        cx.share_result(vec![powers.iter().copied().sum()].into()).await
    })
};

fn input() -> Vec<Fp> {
    Prg::new(&SEED).elements(9)
}

/// With each member's fallback, and the places in the order of the first plan.
fn staged(n: usize, input: &[Fp], run: Step<Shares, Shares>) -> (Stage, Vec<Fallback>, Vec<Place>) {
    let (cast, fallbacks) = (Cast::new(n, &SEED), Vec::from_iter((0..n).map(|_| Fallback::default())));
    let (shares, theirs) = (cast.share(input, &mut Prg::new(&SEED)), fallbacks.clone());
    let script = move |at: Place| Script { fallback: Some(theirs[at].clone()), ..Script::new(shares[at].clone(), run) };
    (Stage::of(&cast, script), fallbacks, usual_roll(&cast))
}

/// Runs to the end, and checks that all the honest have shares of the cubes under one name, and of nothing else under any.
fn assert_survives(stage: &mut Stage, liars: &[Place]) {
    assert!(stage.finishes_despite(liars));
    stage.sim.run_for(TIMEOUT);
    let (results, cubes) = (&stage.sim.record.results, Vec::from_iter(input().iter().map(|x| x.pow(3))));
    let all = || (0..N).filter(|it| !liars.contains(it)).flat_map(|at| results[at].iter().map(move |it| (at, it)));
    let holders = all().map(|(_, (name, _))| {
        let shares = Vec::from_iter(all().filter(|(_, it)| it.0 == *name).map(|(at, it)| (at, &it.1)));
        assert!(shares.len() <= N / 3 || stage.sim.cast.reconstruct(&shares).as_ref() == Some(&cubes));
        shares.len()
    });
    assert_eq!(holders.max(), Some(N - liars.len()));
}

fn modes(stage: &Stage) -> Vec<bool> {
    stage.wire.plans().iter().map(Plan::is_crew_only).collect()
}

#[test]
fn followers_get_the_result_and_hear_nothing_else() {
    let (mut stage, fallbacks, roll) = staged(N, &input(), CUBES);
    assert_survives(&mut stage, &[]);
    assert!(modes(&stage) == [true] && !fallbacks.iter().any(Fallback::is_taken));
    let heard = stage.wire.notes().into_iter().filter(|(to, ..)| *to == roll[CREW]).map(|it| it.1.header().purpose);
    assert_eq!(Vec::from_iter(heard), [[Purpose::Products; CREW], [Purpose::Endorsement; CREW]].concat());
}

/// The protocol's 217 and 322, and a little for a longer proof.
#[test]
fn a_product_among_22_takes_a_third_fewer_bytes() {
    let bytes = |rows, is_ordinary| {
        let (mut stage, fallbacks, _) = staged(22, &Prg::new(&SEED).elements(rows), LONG);
        fallbacks.iter().filter(|_| is_ordinary).for_each(|it| it.take(FallbackCause::Failures));
        assert!(stage.finishes_despite(&[]));
        stage.sim.run_for(TIMEOUT / 2);
        stage.sim.record.bytes as f64
    };
    assert_eq!([false, true].map(|mode| ((bytes(2400, mode) - bytes(800, mode)) / 12. / 1600.).round()), [219., 325.]);
}

#[test]
fn a_crew_that_alone_has_the_inputs_keeps_a_member_whose_rate_has_dipped() {
    let cast = Cast::new(N, &SEED);
    let (shares, roll) = (cast.share(&input(), &mut Prg::new(&SEED)), usual_roll(&cast));
    let (coordinator, slow, bench) = (roll[0], roll[1], SuspectList::default());
    let mut stage = Stage::of(&cast, move |place| {
        let script = Script { fallback: Some(Fallback::default()), ..Script::new(shares[place].clone(), CUBES) };
        Script { input: script.input.filter(|_| roll[..CREW].contains(&place)), ..script }
    });
    bench.note_rate(cast.keys[slow].signing.public(), Some(USUAL_RATE * 3 / 5));
    stage.sim.set_suspect_list(coordinator, bench);
    assert_survives(&mut stage, &[]);
    assert_eq!(modes(&stage), [true]);
}

#[test]
fn a_follower_needs_no_inputs() {
    let cast = Cast::new(N, &SEED);
    let (shares, lacking) = (cast.share(&input(), &mut Prg::new(&SEED)), usual_roll(&cast)[1]);
    let mut stage = Stage::of(&cast, move |place| {
        let script = Script { fallback: Some(Fallback::default()), ..Script::new(shares[place].clone(), CUBES) };
        if place == lacking { Script { input: None, state: Shares::zeros(input().len()), ..script } } else { script }
    });
    assert_survives(&mut stage, &[]);
    assert_eq!(modes(&stage), [true]);
}

#[test]
fn followers_wait_for_a_crew_that_is_getting_somewhere() {
    let (mut stage, _, _) = staged(N, &input(), LONG);
    (0..N).for_each(|place| stage.sim.set_delay(place, TIMEOUT / 2));
    assert!(stage.finishes_despite(&[]) && stage.sim.now() > TIMEOUT * 14);
    let plans = stage.wire.plans();
    let mut calls = stage.wire.sent().into_iter().filter(|it| matches!(it.message, Message::Call { .. }));
    assert!(plans.len() == 1 && calls.all(|call| call.from == plans[0].coordinator));
}

#[test]
fn a_wrong_share_in_the_check_has_everybody_fall_back_at_once_and_is_then_named() {
    let (mut stage, fallbacks, roll) = staged(N, &input(), CUBES);
    stage.nudge(roll[3], &[Purpose::ProofCheck], 0);
    assert_survives(&mut stage, &[roll[3]]);
    assert!(modes(&stage) == [true, false] && fallbacks.iter().all(Fallback::is_taken));
    assert_eq!(stage.named(), [(roll[3], Offence::WrongOpening)]);
    assert!(stage.sim.now() < TIMEOUT * 2, "{:?}", stage.sim.now());
}

/// The rest of the crew would wait for that member in the next step, and it would be struck in the liar's place.
#[test]
fn a_wrong_share_for_one_member_alone_has_everybody_fall_back_at_once() {
    let (mut stage, fallbacks, roll) = staged(N, &input(), MASKED);
    let (liar, victim) = (roll[3], roll[1]);
    stage.two_faced(liar, Purpose::Values, move |to, note, _| {
        (if to == victim { vec![0; note.body.len()].into() } else { note.body.clone() }, None)
    });
    stage.sim.run_for(TIMEOUT);
    assert!(fallbacks.iter().all(|it| it.cause() == Some(FallbackCause::FailedCheck(victim))));
    assert_survives(&mut stage, &[liar]);
    let plans = stage.wire.plans();
    assert!(modes(&stage) == [true, false] && plans[1].rank(&stage.sim.cast.task, victim).is_some());
}

/// Each stage is a task of one job, and the same liar is first in turn. It could else hold every one of them up.
#[test]
fn a_coordinator_that_never_falls_back_and_spoils_its_own_attempts_loses_its_turns() {
    for slights_followers in [false, true] {
        let benches = [(); N].map(|()| SuspectList::default());
        let chunk = |has_fallen_back: bool| {
            let (mut stage, fallbacks, roll) = staged(N, &input(), CUBES);
            let (liar, honest, followers) = (roll[0], &roll[1..], roll[CREW..].to_vec());
            honest.iter().for_each(|&place| stage.sim.set_suspect_list(place, benches[place].clone()));
            // Nor does it let the next in turn go first.
            let own = SuspectList::default();
            own.mark_coordinator(stage.sim.cast.keys[roll[1]].signing.public(), 100.0);
            stage.sim.set_suspect_list(liar, own);
            honest.iter().filter(|_| has_fallen_back).for_each(|&place| fallbacks[place].take(FallbackCause::Failures));
            // It takes no notice of disputes.
            let is_heard = move |to, word: &Word| to != liar || !matches!(word, Word::Dispute);
            honest.iter().for_each(|&at| stage.rewrite(at, move |to, word| is_heard(to, &word).then_some(word)));
            match slights_followers {
                true => stage.rewrite(liar, move |to, word| (!followers.contains(&to)).then_some(word)),
                false => {
                    stage.two_faced(liar, Purpose::ProofCheck, |_, note, _| (vec![0; note.body.len()].into(), None))
                }
            }
            stage.begin();
            stage.sim.crash_at(stage.sim.now(), liar);
            assert!(stage.finishes_despite(&[liar]) && stage.named().is_empty());
            let committee = &stage.sim.cast.task.committee;
            honest.iter().filter(|&&place| benches[place].wastes_turns(committee, &committee.members[liar].id)).count()
        };
        assert_eq!([false, false, true, true].map(chunk), [0, 0, 0, N - 1]);
    }
}

#[test]
fn no_follower_takes_a_wrong_product_for_a_result() {
    let (mut stage, _, roll) = staged(N, &input(), CUBES);
    stage.nudge(roll[3], &[Purpose::Products], 0);
    assert_survives(&mut stage, &[roll[3]]);
    assert_eq!(stage.named(), [(roll[3], Offence::WrongProduct)]);
    assert_eq!(stage.sim.record.results[roll[CREW]].len(), 1);
}

#[test]
fn a_broken_link_is_no_reason_to_fall_back() {
    let (mut stage, fallbacks, roll) = staged(N, &input(), LONG);
    (0..N).for_each(|place| stage.sim.set_delay(place, TIMEOUT / 20));
    stage.sim.kill_at(TIMEOUT / 2, Duration::ZERO, roll[2]);
    assert!(stage.finishes_despite(&[roll[2]]));
    assert!(modes(&stage) == [true, true] && !fallbacks.iter().any(Fallback::is_taken));
}

#[test]
fn nor_are_t_members_who_stall_one_attempt_each() {
    let (mut stage, fallbacks, roll) = staged(N, &input(), CUBES);
    let stallers = [roll[1], roll[CREW]];
    stallers.into_iter().for_each(|staller| stage.rewrite(staller, |_, _| None));
    assert_survives(&mut stage, &stallers);
    assert!(modes(&stage) == [true; 3] && !fallbacks.iter().any(Fallback::is_taken));
}

/// The next in turn would else make a plan beside its retry, and put the staller in that crew too.
#[test]
fn one_stalled_attempt_costs_an_honest_coordinator_no_turn() {
    let (mut stage, _, roll) = staged(N, &input(), CUBES);
    let bench = SuspectList::default();
    stage.sim.set_suspect_list(roll[2], bench.clone());
    stage.rewrite(roll[1], |_, word| {
        matches!(&word, Word::Note { note, .. } if note.header().step == 0).then_some(word)
    });
    let attempt = stage.begin().attempt(&stage.sim.cast.task);
    // It gives up only when it is told to here.
    stage.sim.crash_at(stage.sim.now(), roll[0]);
    stage.sim.run_for(TIMEOUT * 13 / 4);
    stage.send(roll[0], roll[2], Message::Abstention(attempt));
    stage.sim.run_for(TIMEOUT / 8);
    let committee = &stage.sim.cast.task.committee;
    let coordinator = committee.members[roll[0]].id;
    assert!(!bench.wastes_turns(committee, &coordinator));
    bench.mark_coordinator(coordinator, 1.0);
    assert!(bench.wastes_turns(committee, &coordinator), "the stall has earned no mark");
}

#[test]
fn nor_does_giving_one_up_for_a_member_whose_link_has_broken() {
    let wastes_turns = |is_broken: bool| {
        let (mut stage, _, roll) = staged(N, &input(), CUBES);
        let (bench, committee) = (SuspectList::default(), stage.sim.cast.task.committee.clone());
        bench.mark_coordinator(committee.members[roll[0]].id, 2.0);
        stage.sim.set_suspect_list(roll[2], bench.clone());
        stage.rewrite(roll[1], |_, _| None);
        let attempt = stage.begin().attempt(&stage.sim.cast.task);
        stage.sim.crash_at(stage.sim.now(), roll[0]);
        if is_broken {
            stage.sim.kill_at(stage.sim.now(), Duration::ZERO, roll[1]);
        }
        stage.sim.run_for(TIMEOUT / 4);
        stage.send(roll[0], roll[2], Message::Abstention(attempt));
        stage.sim.run_for(TIMEOUT / 4);
        bench.wastes_turns(&committee, &committee.members[roll[0]].id)
    };
    assert_eq!([false, true].map(wastes_turns), [true, false]);
}

#[test]
fn a_second_plan_is_no_reason_to_fall_back() {
    let (mut stage, fallbacks, roll) = staged(N, &input(), CUBES);
    stage.begin();
    let second = stage.convene_with(roll[1], 0, Plan::keep_to_crew).attempt(&stage.sim.cast.task);
    assert!(stage.wire.notes().iter().any(|(_, note, _)| note.header().attempt == second));
    assert!(!fallbacks.iter().any(Fallback::is_taken));
}

/// Whatever else crews may have against them, the task ends as it would with none.
#[test]
fn a_task_that_has_lost_more_attempts_than_there_are_liars_falls_back() {
    let (mut stage, fallbacks, roll) = staged(N, &input(), CUBES);
    roll[1..].iter().for_each(|&place| stage.rewrite(place, |_, _| None));
    stage.sim.run_for(TIMEOUT * 40);
    assert!(modes(&stage).starts_with(&[true, true, true, false]));
    assert!(fallbacks.iter().any(|it| it.cause() == Some(FallbackCause::Failures)));
}

#[test]
fn a_dealer_that_slights_a_follower_has_everybody_fall_back_within_five_timeouts() {
    let (mut stage, fallbacks, roll) = staged(N, &input(), CUBES);
    let follower = roll[CREW];
    stage.rewrite(roll[1], move |to, word| (to != follower).then_some(word));
    stage.sim.run_for(TIMEOUT * 5);
    assert!(fallbacks.iter().all(|it| it.cause() == Some(FallbackCause::Slighted(follower))));
    assert_survives(&mut stage, &[roll[1]]);
}

#[test]
fn a_followers_faulty_parcel_names_its_dealer() {
    let (mut stage, _, roll) = staged(N, &input(), CUBES);
    let (follower, key) = (roll[CREW], stage.key(roll[1]));
    stage.rewrite(roll[1], move |to, word| match word {
        Word::Note { note, .. } if to == follower && note.header().step == RESULT => {
            let (note, mut parcels) = redeal(&note, &key, &mut Prg::new(&SEED))?;
            Some(Word::Note { note: spoil_parcel(&note, &mut parcels, to, &key)?, parcel: Some(parcels[to].clone()) })
        }
        word => Some(word),
    });
    stage.begin();
    assert_eq!(stage.named(), [(roll[1], Offence::BadParcel)]);
    assert_survives(&mut stage, &[roll[1]]);
}

/// One of them shows the follower a dealing of other values. With an honest member's key as well, it would be taken in.
#[test]
fn t_liars_cannot_confirm_other_dealings_to_a_follower() {
    let is_taken_in = |confirmers: &[usize]| {
        let (mut stage, _, roll) = staged(N, &input(), CUBES);
        let follower = roll[CREW];
        for &rank in confirmers {
            let key = stage.key(roll[rank]);
            stage.rewrite(roll[rank], move |to, word| match word {
                Word::Note { note, .. } if to == follower && note.header().step != RESULT => None,
                Word::Note { note, .. } if to == follower && rank == 1 => {
                    let (note, parcels) = redeal(&note, &key, &mut Prg::new(&SEED))?;
                    Some(Word::Note { note, parcel: Some(parcels[to].clone()) })
                }
                word => Some(word),
            });
        }
        stage.begin();
        let notes = stage.wire.notes();
        let heard = |dealer| notes.iter().find(|it| it.0 == follower && it.1.header().speaker == dealer).unwrap();
        let headers = Vec::from_iter(roll[..CREW].iter().map(|&dealer| *heard(dealer).1.header()));
        let (transcript, purpose) = (Digest::of("dealings of a result", &headers), Purpose::Endorsement);
        for speaker in confirmers.iter().map(|&rank| roll[rank]) {
            let header = Header { speaker, step: 9, purpose, transcript, ..headers[0] };
            let note = Note::new(header, Default::default(), &stage.key(speaker));
            stage.say(speaker, follower, &header, Word::Note { note, parcel: None });
        }
        !stage.sim.record.results[follower].is_empty()
    };
    let tries: [&[usize]; 4] = [&[1, 2], &[1, 2, 2], &[1, 2, CREW + 1], &[1, 2, 3]];
    assert_eq!(tries.map(is_taken_in), [false, false, false, true]);
}

/// If a witness made its demand, every honest dealer would be in debt for a parcel that does not exist.
#[test]
fn a_follower_is_owed_nothing() {
    let (mut stage, _, roll) = staged(N, &input(), CUBES);
    let (plan, [coordinator, dealer, follower]) = (stage.begin(), [0, 3, CREW].map(|rank| roll[rank]));
    for step in 0..=RESULT {
        let header = *stage.wire.speech(&plan, step, dealer).0.header();
        let (mailbox, before) = (stage.sim.cast.mailbox(&header, follower), stage.wire.words().len());
        stage.say(follower, coordinator, &header, Word::Missing(vec![dealer], vec![mailbox]));
        stage.say(coordinator, dealer, &header, Word::Demand(follower, mailbox));
        assert_eq!(stage.wire.words().len(), before, "step {step}");
    }
}

#[test]
fn no_parcel_of_a_followers_can_be_held_against_a_dealer_that_dealt_it_no_shares() {
    let (mut stage, _, roll) = staged(N, &input(), CUBES);
    let (plan, culprit, member) = (stage.begin(), roll[3], roll[CREW]);
    for step in 0..RESULT {
        let (note, parcels) = stage.wire.speech(&plan, step, culprit);
        let label = dealing::label(&note.header().context(), member).0;
        let relabelled = Vec::from_iter(parcels.values().map(|parcel| [&label, &parcel[label.len()..]].concat()));
        for parcel in [Vec::new(), label.into()].into_iter().chain(relabelled) {
            let evidence = Evidence::BadParcel { note: note.clone(), member, parcel: parcel.into() };
            let task = (*stage.sim.cast.task).clone();
            assert!(Verdict { task, plan: plan.clone(), culprit, evidence }.check().is_none());
        }
    }
}

/// The honest crew cannot go on without the followers, who defer to an attempt for as long as it gets somewhere.
#[test]
fn t_liars_cannot_keep_followers_waiting_by_feigning_progress() {
    let (mut stage, _, roll) = staged(N, &input(), CUBES);
    roll[..2].iter().for_each(|&liar| stage.rewrite(liar, |_, _| None));
    let attempt = stage.begin().attempt(&stage.sim.cast.task);
    roll[..2].iter().for_each(|&liar| stage.sim.crash_at(stage.sim.now(), liar));
    for step in 0..30 {
        let report = Message::Step { attempt, step, word: Box::new(Word::Missing(Vec::new(), Vec::new())) };
        roll[..2].iter().for_each(|&liar| stage.broadcast(liar, &report));
        stage.sim.run_for(TIMEOUT);
    }
    assert!(roll[2..].iter().all(|&place| !stage.sim.record.results[place].is_empty()));
}

#[test]
fn a_coordinator_cannot_keep_to_the_crew_a_program_that_has_no_fallback() {
    let cast = Cast::new(N, &SEED);
    let (mut stage, liar) = (Stage::multiplying(&cast), usual_roll(&cast)[0]);
    stage.sim.keep_away(liar);
    stage.convene_with(liar, 0, Plan::keep_to_crew);
    assert!(stage.wire.notes().is_empty());
    stage.convene(liar, 1);
    assert!(!stage.wire.notes().is_empty());
}

#[test]
fn a_program_that_draws_or_opens_anything_or_alters_its_result_gets_none_among_the_crew() {
    async fn slip(kind: usize, input: &Shares, cx: &mut Context) -> Result<Shares, Halt> {
        if cx.is_idle() {
            return cx.await_result(input.len()).await;
        }
        let squares = cx.multiply_into_result(&[Product::each(input, input)]).await?;
        match kind {
            0 => drop(cx.random(1).await?),
            1 => drop(cx.open(&squares).await?),
            2 => return cx.share_result(squares + input).await,
            _ => return Ok(squares + input),
        }
        cx.share_result(squares).await
    }
    let slips: [Step<Shares, Shares>; 4] = [
        |input, cx| Box::pin(slip(0, input, cx)),
        |input, cx| Box::pin(slip(1, input, cx)),
        |input, cx| Box::pin(slip(2, input, cx)),
        |input, cx| Box::pin(slip(3, input, cx)),
    ];
    for run in slips {
        let (mut stage, ..) = staged(N, &input(), run);
        assert!(stage.finishes_despite(&[]));
        let (modes, results) = (modes(&stage), &stage.sim.record.results);
        assert!(modes.ends_with(&[true, false]) && results.iter().all(|results| results.len() == 1));
    }
}

/// The cubes, each times whether 3 is less than 4. So many masks have their fourth powers stated.
const MASKED: Step<Shares, Shares> = |input, cx| {
    Box::pin(async move {
        if cx.is_idle() {
            return cx.await_result(input.len()).await;
        }
        cx.allow_masks();
        let mut masks = Masks::new(cx, 16).await?;
        let [three, four] = [3, 4].map(|value| Shares::constant(Fp::new(value), input.len()));
        let ones = less_than(cx, &three, &four, 5, &mut masks).await?;
        CUBES(&cx.times(&ones, input).await?, cx).await
    })
};

#[test]
fn a_crew_makes_and_opens_masks_alone_if_its_program_allows_that() {
    let (mut stage, _, roll) = staged(N, &input(), MASKED);
    assert_survives(&mut stage, &[]);
    assert_eq!(modes(&stage), [true]);
    let heard = |by| stage.wire.notes().into_iter().filter(move |it| it.0 == by).map(|it| it.1.header().purpose);
    assert_eq!(Vec::from_iter(heard(roll[CREW])), [[Purpose::Products; CREW], [Purpose::Endorsement; CREW]].concat());
    for purpose in [Purpose::Randoms, Purpose::PublicSums, Purpose::Values] {
        assert!(heard(roll[1]).any(|it| it == purpose), "{purpose:?}");
    }
}

#[test]
fn a_lie_in_any_step_of_a_crews_masks_changes_no_result_and_names_only_the_liar() {
    use Purpose::{Pieces, Products, ProofCheck, PublicSums, Sums, Values};
    for purposes in [&[Pieces], &[Sums], &[PublicSums], &[Products], &[ProofCheck], &[Values]] {
        for rank in [1, CREW - 1] {
            let (mut stage, _, roll) = staged(N, &input(), MASKED);
            stage.nudge(roll[rank], purposes, 0);
            assert_survives(&mut stage, &[roll[rank]]);
            // The others name the liar at once, so the next crew only has to do without it.
            let spoils_opening = matches!(purposes, [ProofCheck | Values]);
            assert!(modes(&stage) == [true, !spoils_opening], "{purposes:?}");
            assert_eq!(Vec::from_iter(stage.named().iter().map(|it| it.0)), [roll[rank]], "{purposes:?}");
        }
    }
}
