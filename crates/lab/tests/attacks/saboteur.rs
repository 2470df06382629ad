//! A liar outside the crew says nothing that an attempt needs, so nothing that it signs may end one.

use std::sync::Arc;

use ledgerline_committee::message::{Envelope, Message};
use ledgerline_committee::note::{Header, Purpose};
use ledgerline_committee::{Evidence, Input, Keys, Place, Task, Ticket, Verdict, transfer};
use ledgerline_lab::liar::to_all;
use ledgerline_lab::sim::{Cast, Tap};
use ledgerline_sharing::Digest;

use crate::stage::{SECRET, SEED, Stage, usual_roll};

/// Answers each roll call, and each plan with evidence against itself: two headers for a step that is never taken.
struct Saboteur {
    task: Arc<Task>,
    me: Place,
    key: Arc<Keys>,
}

impl Tap for Saboteur {
    fn outgoing(&mut self, _: Envelope) -> Vec<Envelope> {
        Vec::new()
    }

    fn incoming(&mut self, envelope: &Envelope) -> Vec<Envelope> {
        match &envelope.message {
            &Message::Call { serial } => {
                let holdings = vec![Input { slot: 0, name: Digest::default() }];
                let message = Message::Present { serial, ticket: Ticket([0; 16]), holdings };
                vec![Envelope { from: self.me, to: envelope.from, message, ..*envelope }]
            }
            Message::Plan(plan) => {
                let (attempt, speaker, transcript) = (plan.attempt(&self.task), self.me, Digest::default());
                let key = self.key.signing.public();
                let header =
                    |body| Header { attempt, step: 1 << 20, speaker, key, purpose: Purpose::Values, transcript, body };
                let evidence = Evidence::TwoVersions([0, 1].map(|byte| header(Digest([byte; 32])).sign(&self.key)));
                let verdict = Verdict { task: Task::clone(&self.task), plan: plan.clone(), culprit: self.me, evidence };
                to_all(&self.task, self.me, &Message::Verdict(verdict.into()))
            }
            _ => Vec::new(),
        }
    }
}

/// The liar is the committee's last follower, and everybody else is honest and prompt.
fn assert_outlasts(mut stage: Stage) {
    let task = stage.sim.cast.task.clone();
    let me = usual_roll(&stage.sim.cast)[task.committee.n() - 1];
    stage.sim.set_tap(me, Saboteur { task: task.clone(), me, key: stage.key(me) });
    let has_finished = stage.finishes_despite(&[me]);
    let (time, plans) = (stage.sim.now(), stage.wire.plans());
    let in_crew = plans.iter().filter(|plan| plan.crew(&task).contains(&me)).count();
    assert!(has_finished, "no result in {time:?}: {} attempts, {in_crew} with the liar in the crew", plans.len());
}

#[test]
fn a_follower_that_convicts_itself_in_every_attempt_does_not_stop_a_product() {
    assert_outlasts(Stage::multiplying(&Cast::new(13, &SEED)));
}

#[test]
fn a_follower_that_convicts_itself_in_every_attempt_does_not_stop_a_transfer() {
    let cast = Cast::with_senders(7, 7, &SEED);
    assert_outlasts(Stage::new(&cast, &[SECRET], |held, cx| Box::pin(transfer(cx, 1, Some(held)))));
}
