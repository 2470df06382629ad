//! Works out, from what honest members did and not from what they concluded, which lies reached a check, and whether
//! they kept the rules that no lie may happen to test.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use ledgerline_committee::handover::Waybill;
use ledgerline_committee::message::{Envelope, Message, Word};
use ledgerline_committee::note::{Header, Purpose};
use ledgerline_committee::{Conduct, Moment, Place, Plan, Program, Task};
use ledgerline_sharing::{Digest, Fp, Shares};

use super::{Running, Violation};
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
    /// By attempt and dealer: who rejected a handover.
    rejecters: BTreeMap<(Digest, Place), BTreeSet<Place>>,
    /// By attempt, step and member: when it first told the coordinator that it lacked a third member's parcel.
    complaints: BTreeMap<(Digest, usize, Place), Duration>,
    /// Likewise, whose parcels a coordinator has demanded.
    demands: BTreeSet<(Digest, usize, Place)>,
    standing: BTreeMap<(Digest, Place), Standing>,
    hasty: Option<(Place, Moment)>,
}

/// What one member has yet to do in an attempt before it may open anything.
#[derive(Default)]
struct Standing {
    is_endorsed: bool,
    is_unproved: bool,
}

impl Seen {
    fn watch(&mut self, task: &Task, now: Duration, envelope: &Envelope) {
        match &envelope.message {
            Message::Plan(plan) => _ = self.plans.entry(plan.attempt(task)).or_insert((plan.clone(), now)),
            Message::Step { attempt, step, word } => {
                let coordinator = self.plans.get(attempt).map(|(plan, _)| plan.coordinator);
                match &**word {
                    Word::Rejected(protest) => {
                        let Waybill { dealing, member, .. } = protest.rejection.waybill;
                        self.rejected.entry((*attempt, envelope.from)).or_insert(now);
                        if member == envelope.from {
                            self.rejecters.entry((*attempt, dealing.speaker)).or_default().insert(member);
                        }
                    }
                    Word::Missing(dealers, mailboxes)
                        if coordinator == Some(envelope.to) && !mailboxes.is_empty() && dealers != &[envelope.to] =>
                    {
                        self.complaints.entry((*attempt, *step, envelope.from)).or_insert(now);
                    }
                    // It has finished the step, and word of that may overtake its complaint.
                    Word::Missing(dealers, _) if dealers.is_empty() => {
                        self.complaints.remove(&(*attempt, *step, envelope.from));
                    }
                    Word::Demand(member, _) if coordinator == Some(envelope.from) => {
                        self.demands.insert((*attempt, *step, *member));
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }

    /// Whether an attempt's exchanges could run their course until then. A storm, a lying coordinator or a newer plan cuts them short.
    fn is_undisturbed(&self, running: &Running, attempt: &Digest, until: Duration) -> bool {
        let (plan, planned_at) = &self.plans[attempt];
        let mut plans = self.plans.values();
        let replaced = plans.any(|(next, at)| next.coordinator == plan.coordinator && at > planned_at && *at <= until);
        let timely = *planned_at >= running.sim.weather.heals_at && until <= running.sim.now();
        timely && !replaced && !running.liars.contains_key(&plan.coordinator)
    }
}

#[derive(Clone, Default)]
pub(super) struct Audit(Arc<Mutex<Seen>>);

/// With its place, and whether the task has senders, whose pieces are no products.
struct Observer(Audit, Place, bool);

impl Conduct for Observer {
    fn uttering(&self, at: Moment, _: &mut [Fp]) {
        let seen = &mut *self.0.seen();
        if at.purpose.opens() && !seen.standing.entry((at.attempt, self.1)).or_default().is_endorsed {
            seen.hasty = Some((self.1, at));
        }
    }

    fn examining(&self, header: &Header) {
        self.0
            .seen()
            .examined
            .entry((header.attempt, header.step, header.speaker))
            .or_default()
            .insert(self.1, header.body);
    }

    fn heard(&self, at: Moment, _: &[Shares]) {
        let seen = &mut *self.0.seen();
        seen.finished.entry(at).or_default().insert(self.1);
        let standing = seen.standing.entry((at.attempt, self.1)).or_default();
        if !at.purpose.opens() {
            standing.is_endorsed = at.purpose == Purpose::Endorsement;
        }
        match at.purpose {
            Purpose::Products => standing.is_unproved = true,
            Purpose::Pieces if !self.2 => standing.is_unproved = true,
            Purpose::Proof => standing.is_unproved = false,
            Purpose::Endorsement if standing.is_unproved => seen.hasty = Some((self.1, at)),
            _ => {}
        }
    }
}

impl Audit {
    /// Observes every place. Those that are then made liars drop out of its sight.
    pub fn attach<P: Program>(sim: &mut Sim<P>) -> Self {
        let (audit, task) = (Self::default(), sim.cast.task.clone());
        for place in 0..task.places() {
            sim.set_conduct(place, Arc::new(Observer(audit.clone(), place, task.senders.is_some())));
        }
        let watching = audit.clone();
        sim.watch_links(move |now, from, envelope| {
            if envelope.from == from {
                watching.seen().watch(&task, now, envelope);
            }
        });
        audit
    }

    pub fn attempts(&self) -> usize {
        self.seen().plans.len()
    }

    pub fn check_conduct(&self, running: &Running) -> Result<(), Violation> {
        let seen = self.seen();
        if let Some((place, at)) = seen.hasty {
            return Err(Violation::Hasty(place, at));
        }
        let is_unheard = |(complaint, at): &(&(Digest, usize, Place), &Duration)| {
            let (attempt, step, member) = **complaint;
            let coordinator = seen.plans[&attempt].0.coordinator;
            let mut finished = seen.finished.iter().filter(|(it, _)| it.attempt == attempt && it.step + 1 == step);
            !running.liars.contains_key(&member)
                && seen.is_undisturbed(running, &attempt, **at + TIMEOUT)
                && (step == 0 || finished.any(|(_, by)| by.contains(&coordinator)))
                && !seen.demands.contains(complaint)
        };
        let unheard = seen.complaints.iter().find(is_unheard);
        unheard.map_or(Ok(()), |(&(attempt, step, member), _)| Err(Violation::Unheard(member, attempt, step)))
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
        let undisturbed = |until: Duration| seen.is_undisturbed(running, &attempt, until);
        let is_honest = |place: &Place| !running.liars.contains_key(place);
        match lie.attack {
            Attack::WrongProduct | Attack::WrongTransfer | Attack::Deserter
                if matches!(lie.at.purpose, Purpose::Pieces | Purpose::Sums | Purpose::PublicSums) =>
            {
                // The slice of any king but the first may end in padding, which nothing reads.
                let is_read = lie.at.purpose == Purpose::Pieces
                    || plan.rank(task, liar).is_some_and(|rank| !(1..=task.committee.t()).contains(&rank));
                is_read && (finished_later(Purpose::ProofCheck) || finished_later(Purpose::Differences))
            }
            // A receiver stops at the first false account.
            Attack::Deserter => {
                let is_alone = all.iter().all(|(by, other)| *by == liar || other.at != lie.at);
                is_alone && went_on.iter().any(|(by, _)| plan.rank(task, **by).is_some())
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
            Attack::Garbler => seen.rejecters.get(&(attempt, liar)).is_some_and(|by| by.iter().any(is_honest)),
            Attack::Scribbler => !examined.is_empty(),
            Attack::FalseAccuser => seen.rejected.get(&(attempt, liar)).is_some_and(|&at| undisturbed(at + TIMEOUT)),
            _ => false,
        }
    }

    fn seen(&self) -> MutexGuard<'_, Seen> {
        self.0.lock().expect("no observer panics")
    }
}
