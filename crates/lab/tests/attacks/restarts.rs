//! Rule 4. An honest member that ran one plan twice would sign two versions of its first step, and be named for it.

use ledgerline_committee::message::Message;
use ledgerline_committee::{Evidence, Place, Plan, Verdict};
use ledgerline_lab::sim::Cast;

use crate::stage::{MOMENT, SEED, Stage};

const LIAR: Place = 3;
const VICTIM: Place = 0;

fn first_run() -> (Stage, Plan) {
    let mut stage = Stage::multiplying(&Cast::new(4, &SEED));
    stage.sim.keep_away(LIAR);
    let plan = stage.convene(LIAR, 100);
    assert_eq!(stage.sim.record.results[VICTIM].len(), 1);
    (stage, plan)
}

/// Tries the victim's first signature against each of its others.
fn can_be_framed(stage: &Stage, plan: &Plan) -> bool {
    let first = stage.wire.speech(plan, 0, VICTIM).0.signed;
    stage.wire.notes().into_iter().any(|(_, note, _)| {
        let (task, evidence) = ((*stage.sim.cast.task).clone(), Evidence::TwoVersions([first, note.signed]));
        Verdict { task, plan: plan.clone(), culprit: VICTIM, evidence }.check().is_some()
    })
}

#[test]
fn a_plan_replayed_to_a_restarted_member_gets_no_second_signature() {
    let (mut stage, plan) = first_run();
    stage.sim.crash_at(stage.sim.now(), VICTIM);
    stage.sim.start_at(stage.sim.now(), VICTIM);
    stage.sim.run_for(MOMENT);
    stage.broadcast(LIAR, &Message::Call { serial: plan.serial });
    stage.broadcast(LIAR, &Message::Plan(plan.clone()));
    assert!(!can_be_framed(&stage, &plan), "the victim signed two versions");
}

#[test]
fn a_plan_replayed_to_a_running_member_gets_no_second_signature() {
    let (mut stage, plan) = first_run();
    stage.broadcast(LIAR, &Message::Plan(plan.clone()));
    assert!(!can_be_framed(&stage, &plan), "the victim signed two versions");
}
