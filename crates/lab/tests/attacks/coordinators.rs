//! A lying coordinator can waste only so much of its fellows' work.

use std::collections::BTreeSet;

use ledgerline_committee::message::Message;
use ledgerline_committee::note::{Note, Purpose};
use ledgerline_committee::{Place, SuspectList};
use ledgerline_lab::sim::{Cast, TIMEOUT};

use crate::stage::{SEED, Stage, usual_roll};

/// The liar is in each crew and says nothing, so each attempt costs the others a step and never ends.
#[test]
fn attempts_that_fail_come_ever_more_slowly() {
    let cast = Cast::new(4, &SEED);
    let [_, member, _, liar] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::multiplying(&cast);
    stage.sim.keep_away(liar);
    assert!(stage.finishes_despite(&[liar]));
    let start = stage.sim.now();
    for serial in 100..400 {
        stage.convene_with(liar, serial, |plan| plan.roll.sort_by_key(|entry| (entry.0 != liar, entry.0 != member)));
    }
    let is_dealing = |note: &Note| (note.header().speaker, note.header().purpose) == (member, Purpose::Products);
    let dealings = stage.wire.notes().iter().filter(|(to, note, _)| *to == liar && is_dealing(note)).count();
    assert!(stage.sim.now() - start < TIMEOUT * 100);
    assert!((8..=30).contains(&dealings), "{dealings} attempts in under a hundred timeouts");
}

#[test]
fn calls_that_lead_to_no_plan_are_answered_only_now_and_then() {
    let cast = Cast::new(4, &SEED);
    let [_, member, _, liar] = usual_roll(&cast)[..] else { unreachable!() };
    let mut stage = Stage::multiplying(&cast);
    assert!(stage.finishes_despite(&[]));
    let answers = |stage: &Stage| {
        let sent = stage.wire.sent().into_iter().filter(|it| (it.from, it.to) == (member, liar));
        sent.filter(|it| matches!(it.message, Message::Present { .. })).count()
    };
    (100..1100).for_each(|serial| stage.send(liar, member, Message::Call { serial }));
    stage.sim.run_for(TIMEOUT);
    let at_once = answers(&stage);
    assert!((1..=10).contains(&at_once), "{at_once} answers");
    stage.broadcast(liar, &Message::Call { serial: 1100 });
    assert_eq!(answers(&stage), at_once + 1, "a call a timeout later is answered");
}

#[test]
fn of_two_who_call_the_roll_at_once_only_one_makes_a_plan() {
    let cast = Cast::new(7, &SEED);
    let (mut stage, roll, bench) = (Stage::multiplying(&cast), usual_roll(&cast), SuspectList::default());
    bench.miss(cast.keys[roll[0]].signing.public());
    stage.sim.set_suspect_list(roll[1], bench);
    (0..7).for_each(|place| stage.sim.set_delay(place, TIMEOUT / 50));
    assert!(stage.finishes_despite(&[]));
    let calls = stage.wire.sent().into_iter().filter(|it| matches!(it.message, Message::Call { .. }));
    assert_eq!((BTreeSet::from_iter(calls.map(|call| call.from)).len(), stage.wire.plans().len()), (2, 1));
}

#[test]
fn a_turn_that_is_passed_to_everybody_is_not_taken_by_all() {
    let cast = Cast::new(13, &SEED);
    let (mut stage, liar) = (Stage::multiplying(&cast), usual_roll(&cast)[12]);
    stage.broadcast(liar, &Message::YourTurn);
    assert!(stage.finishes_despite(&[]));
    let coordinators = BTreeSet::from_iter(stage.wire.plans().iter().map(|plan| plan.coordinator));
    assert!(coordinators.len() <= 2, "{coordinators:?} coordinated");
}

/// A task in which every member, those too, knows that some have been named.
fn with_named(cast: &Cast, named: &[Place]) -> Stage {
    let mut stage = Stage::multiplying(cast);
    for member in cast.members() {
        let bench = SuspectList::default();
        named.iter().for_each(|&place| bench.name(cast.task.committee.members[place].id));
        stage.sim.set_suspect_list(member, bench);
    }
    stage
}

/// It may have been mended, and the next task may need it. Nobody else knows that it has no result.
#[test]
fn a_named_member_that_was_left_out_gets_a_result_of_its_own() {
    let cast = Cast::new(4, &SEED);
    for named in cast.members() {
        let mut stage = with_named(&cast, &[named]);
        stage.sim.keep_away(named);
        assert!(stage.finishes_despite(&[named]));
        stage.sim.start_at(stage.sim.now(), named);
        assert!(stage.sim.finish(&[named], TIMEOUT * 10), "it never got a result");
    }
}

#[test]
fn a_named_member_has_no_turn_and_no_answer_from_those_who_still_want_a_result() {
    let cast = Cast::new(4, &SEED);
    for named in cast.members() {
        let mut stage = with_named(&cast, &[named]);
        cast.members().into_iter().for_each(|to| stage.send(named, to, Message::Call { serial: 100 }));
        assert!(stage.sim.finish(&cast.members(), TIMEOUT), "somebody waited for it");
        assert!(stage.wire.plans().iter().all(|plan| plan.coordinator != named), "it took a turn");
        let mut answers = stage.wire.sent().into_iter().filter(|it| it.to == named && it.from != named);
        assert!(!answers.any(|it| matches!(it.message, Message::Present { .. })), "its call was answered");
    }
}

#[test]
fn two_named_members_that_were_left_out_answer_each_other_when_both_are_needed() {
    let (named, gone) = ([0, 1], [2, 3]);
    let mut stage = with_named(&Cast::new(7, &SEED), &named);
    named.into_iter().for_each(|place| stage.sim.keep_away(place));
    assert!(stage.finishes_despite(&named));
    gone.into_iter().for_each(|place| stage.sim.crash_at(stage.sim.now(), place));
    named.into_iter().for_each(|place| stage.sim.start_at(stage.sim.now(), place));
    assert!(stage.finishes_despite(&gone), "they never got a result");
}
