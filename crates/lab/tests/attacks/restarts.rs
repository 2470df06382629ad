//! Rule 4. An honest member that ran one plan twice would sign two versions of its first step, and be named for it.

use ledgerline_committee::message::Message;
use ledgerline_committee::{Evidence, Place, Plan, Ticket, Verdict};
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

/// A member cannot tell an overtaken call from that of a coordinator who has restarted, and counts afresh.
#[test]
fn a_member_joins_the_plan_for_either_of_two_calls_that_come_out_of_order_but_not_both() {
    for (planned, other) in [(5, 4), (4, 5)] {
        let mut stage = Stage::multiplying(&Cast::new(4, &SEED));
        stage.sim.keep_away(LIAR);
        [5, 4].into_iter().for_each(|serial| stage.broadcast(LIAR, &Message::Call { serial }));
        let answers = stage.wire.sent();
        let plan = |serial| {
            let mut plan = Plan { coordinator: LIAR, serial, roll: Vec::new(), inputs: Vec::new() };
            for envelope in answers.iter().filter(|envelope| envelope.to == LIAR) {
                if let Message::Present { serial: answered, ticket, holdings } = &envelope.message
                    && *answered == serial
                {
                    plan.roll.push((envelope.from, *ticket));
                    plan.inputs.clone_from(holdings);
                }
            }
            plan.roll.push((LIAR, Ticket([0; 16])));
            Message::Plan(plan)
        };
        for serial in [planned, other] {
            stage.broadcast(LIAR, &plan(serial));
            assert_eq!(stage.sim.record.results[VICTIM].len(), 1, "results after the plan for call {serial}");
        }
    }
}
