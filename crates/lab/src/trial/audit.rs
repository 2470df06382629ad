//! Works out, from what honest members did and not from what they concluded, which lies reached a check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ledgerline_committee::message::{Message, Word};
use ledgerline_committee::note::{Header, Purpose};
use ledgerline_committee::{Conduct, Moment, Place, Plan, Program};
use ledgerline_sharing::{Digest, Shares};

use super::Running;
use crate::liar::{Attack, Lie};
use crate::sim::{Sim, TIMEOUT};

#[derive(Default)]
struct Seen {
    /// Each attempt's plan, and when it was first sent.
    plans: BTreeMap<Digest, (Plan, Duration)>,
    /// By attempt, step and speaker: who examined the note, and the body that they were given.
    examined: BTreeMap<(Digest, usize, Place), BTreeMap<Place, Digest>>,
    finished: BTreeMap<Moment, BTreeSet<Place>>,
    /// When each place first sent a rejection in each attempt.
    rejected: BTreeMap<(Digest, Place), Duration>,
}

#[derive(Clone, Default)]
pub(super) struct Audit(Arc<Mutex<Seen>>);

struct Observer(Audit, Place);

impl Conduct for Observer {
    fn examining(&self, header: &Header) {
        self.0
            .seen()
            .examined
            .entry((header.attempt, header.step, header.speaker))
            .or_default()
            .insert(self.1, header.body);
    }

    fn heard(&self, at: Moment, _: &[Shares]) {
        self.0.seen().finished.entry(at).or_default().insert(self.1);
    }
}

impl Audit {
    /// Observes every place. Those that are then made liars drop out of its sight.
    pub fn attach<P: Program>(sim: &mut Sim<P>) -> Self {
        let (audit, task) = (Self::default(), sim.cast.task.clone());
        (0..task.places()).for_each(|place| sim.set_conduct(place, Arc::new(Observer(audit.clone(), place))));
        let watching = audit.clone();
        sim.watch(move |now, envelope| match &envelope.message {
            Message::Plan(plan) => {
                watching.seen().plans.entry(plan.attempt(&task)).or_insert((plan.clone(), now));
            }
            Message::Step { attempt, word, .. } if matches!(**word, Word::Rejected(_)) => {
                watching.seen().rejected.entry((*attempt, envelope.from)).or_insert(now);
            }
            _ => {}
        });
        audit
    }

    pub fn attempts(&self) -> usize {
        self.seen().plans.len()
    }

    pub fn reached_a_check(&self, running: &Running, liar: Place, lie: &Lie, all: &[(Place, Lie)]) -> bool {
        let (seen, task, Moment { attempt, step, .. }) = (self.seen(), &running.sim.cast.task, lie.at);
        let Some((plan, planned_at)) = seen.plans.get(&attempt) else { return false };
        let finished_later =
            |purpose| seen.finished.keys().any(|at| at.attempt == attempt && at.step > step && at.purpose == purpose);
        let examined = seen.examined.get(&(attempt, step, liar)).cloned().unwrap_or_default();
        // Those who examined this note and went on to finish its step, with the version that each had.
        let went_on: Vec<_> = examined
            .iter()
            .filter(|(by, _)| seen.finished.get(&lie.at).is_some_and(|done| done.contains(by)))
            .collect();
        // These two checks are exchanges of messages, which a storm, a lying conductor or a newer plan can cut short.
        let undisturbed = |until: Duration| {
            let mut plans = seen.plans.values();
            let replaced = plans.any(|(next, at)| next.conductor == plan.conductor && at > planned_at && *at <= until);
            let timely = *planned_at >= running.sim.weather.heals_at && until <= running.sim.now();
            timely && !replaced && !running.liars.contains_key(&plan.conductor)
        };
        match lie.attack {
            // An inquest names one liar, and a failed proof stops the attempt before any inquest.
            Attack::WrongProduct | Attack::WrongTransfer
                if matches!(lie.at.purpose, Purpose::Pieces | Purpose::Sums | Purpose::PublicSums) =>
            {
                finished_later(Purpose::Finding)
                    && all.iter().all(|(by, other)| *by == liar || other.at.attempt != attempt)
            }
            Attack::WrongProduct | Attack::WrongProof => finished_later(Purpose::ProofCheck),
            Attack::WrongTransfer => {
                // Whoever spoils a parcel first deals random values in place of its shares, so it is a wrong sender too.
                let dealt_wrongly = |sender: &Place| {
                    let mut its = all.iter().filter(|(by, other)| by == sender && other.at.attempt == attempt);
                    its.any(|(_, other)| matches!(other.attack, Attack::WrongTransfer | Attack::BadParcel))
                };
                let right = plan.senders(task).into_iter().filter(|sender| !dealt_wrongly(sender)).count();
                finished_later(Purpose::Differences) && right >= task.source().quorum()
            }
            Attack::WrongOpening => !went_on.is_empty(),
            Attack::BadParcel => examined.contains_key(&running.liars[&liar].victim(lie.at, liar, task.committee.n())),
            Attack::TwoFaced => {
                let (crew, mut members) = (plan.crew(task), went_on.iter().filter(|(by, _)| task.computes(**by)));
                let split = members.any(|(a, its)| {
                    crew.contains(a) && went_on.iter().any(|(b, other)| task.computes(**b) && its != other)
                });
                let spoilt = running.sim.record.verdicts.iter().any(|(_, v)| v.plan == *plan && v.culprit != liar);
                let crew_speaks_next = !lie.at.purpose.opens() && lie.at.purpose != Purpose::Shares;
                split && crew_speaks_next && !spoilt && undisturbed(*planned_at)
            }
            Attack::FalseAccuser => seen.rejected.get(&(attempt, liar)).is_some_and(|&at| undisturbed(at + TIMEOUT)),
            _ => false,
        }
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().expect("no observer panics")
    }
}
