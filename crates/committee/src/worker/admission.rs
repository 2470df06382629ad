//! Getting an attempt its [memory](Program::memory) from the node's [`Scheduler`](crate::Scheduler).
//!
//! Nobody waits for a member outside the crew, so a slow one would join attempts faster than it ends them. Without room,
//! it puts off its answer to a roll call. The coordinator waits a little, and then goes on without it if it can.
//!
//! An answer keeps its place in the line for a timeout. A plan that comes later, or is overtaken, waits for its memory.
//! So does one that puts in its crew a member that had expected to be idle, and so had answered without room.

use std::time::Duration;

use super::{STALL, SuspectList, Worker};
use crate::budget::SMALL;
use crate::scheduler::{Request, Urgency};
use crate::{Grant, Halt, Place, Plan, Program};

/// After so many timeouts in the line, an attempt is overdue.
const PATIENCE: u32 = 3;
/// How often in a timeout a member looks whether there is room by now.
const LOOKS: u32 = 32;

/// Where one coordinator's next attempt stands.
#[derive(Default)]
pub(super) struct Admission {
    queued: Option<Queued>,
    /// Whether a place has been kept for it in vain. None is again until it has made a plan.
    has_lapsed: bool,
    /// How many of its attempts have had to give their memory up.
    evictions: u32,
}

struct Queued {
    place: Grant,
    since: Duration,
    stage: Stage,
}

enum Stage {
    Called,
    Answered(Duration),
    Planned(Plan, Duration),
}

impl<P: Program> Worker<P> {
    fn is_small(&self) -> bool {
        !self.program.is_chunk() && self.program.memory() < SMALL
    }

    /// Whether a coordinator's call can be answered now. If not, it waits in line.
    pub(super) fn finds_room(&mut self, coordinator: Place) -> bool {
        let (following, now) = (&self.following[&coordinator], self.now);
        // An attempt that it is in would make way for the next.
        let has_one = following.run.as_ref().is_some_and(|run| run.grant.is_some());
        if has_one || self.is_small() || self.expects_to_idle() {
            return true;
        }
        let Some(mut queued) = self.place_in_line(coordinator) else { return false };
        if matches!(queued.stage, Stage::Called) && queued.place.is_next(self.urgency(coordinator, &queued)) {
            // A repair's plans leave spare senders out, and do not tell them. Their places would lapse, and count against the leader.
            let may_be_spare = self.program.sole_coordinator().is_some() && !self.task.computes(self.me);
            if self.admission(coordinator).has_lapsed || may_be_spare {
                return true;
            }
            queued.stage = Stage::Answered(now);
        }
        !matches!(self.admission(coordinator).queued.insert(queued).stage, Stage::Called)
    }

    /// Begins a plan that this member has consented to, as soon as there is room.
    pub(super) fn admit(&mut self, plan: Plan) {
        let coordinator = plan.coordinator;
        if self.is_small() || (plan.is_crew_only() && plan.rank(&self.task, self.me).is_none()) {
            self.admission(coordinator).queued = None;
            return self.begin(plan, None);
        }
        let Some(queued) = self.place_in_line(coordinator) else {
            return self.drop_out(coordinator, plan.attempt(&self.task), Halt::Abstained);
        };
        // Rival roll calls end here.
        for following in self.following.values_mut() {
            following.admission.queued.take_if(|queued| matches!(queued.stage, Stage::Answered(_)));
        }
        self.admission(coordinator).queued = Some(Queued { stage: Stage::Planned(plan, self.now), ..queued });
        self.admission(coordinator).has_lapsed = false;
        self.move_up(coordinator);
    }

    /// Answers a call that was put off, or begins a plan, if there is room by now. Returns when to look again.
    pub(super) fn reconsider(&mut self, coordinator: Place) -> Option<Duration> {
        if let Some((serial, since)) = self.following.get_mut(&coordinator)?.put_off.take() {
            self.answer(coordinator, serial, Some(since));
        }
        let soon = self.now + self.host.timeout / LOOKS;
        self.move_up(coordinator).into_iter().chain(self.following[&coordinator].put_off.map(|_| soon)).min()
    }

    fn move_up(&mut self, coordinator: Place) -> Option<Duration> {
        let mut queued = self.admission(coordinator).queued.take()?;
        let (urgency, now, timeout) = (self.urgency(coordinator, &queued), self.now, self.host.timeout);
        let is_granted = urgency.is_begun && queued.place.take(urgency);
        let next = match queued.stage {
            Stage::Called => self.following[&coordinator].put_off.map(|_| now + timeout / LOOKS)?,
            Stage::Answered(at) if now < at + timeout => at + timeout,
            Stage::Answered(_) => {
                self.admission(coordinator).has_lapsed = true;
                self.host.suspect_list.mark_coordinator(self.node(coordinator), 1.0);
                return None;
            }
            Stage::Planned(plan, _) if is_granted => {
                self.begin(plan, Some(queued.place));
                return Some(now);
            }
            Stage::Planned(plan, at) if now >= at + timeout * 2 * STALL => {
                self.drop_out(coordinator, plan.attempt(&self.task), Halt::Abstained);
                return None;
            }
            Stage::Planned(..) => now + timeout / LOOKS,
        };
        self.admission(coordinator).queued = Some(queued);
        Some(next)
    }

    /// Ends another's attempt that stands idle while memory is short. Returns when to look again.
    ///
    /// A coordinator's later attempts have long timeouts, so liars could park theirs for days. Each is borne twice as long as the
    /// last that was ended, so that on any network one has time enough.
    pub(super) fn evict(&mut self, coordinator: Place) -> Option<Duration> {
        let is_suspect =
            self.following[&coordinator].run.as_ref()?.grant.as_ref().map(|_| self.is_suspect(coordinator))?;
        let following = self.following.get_mut(&coordinator).filter(|_| coordinator != self.me)?;
        let run = following.run.as_mut()?;
        let due = run.since? + self.host.timeout * STALL * (1 << following.admission.evictions.min(16));
        if !run.grant.as_ref()?.is_in_the_way(is_suspect) || self.now < due {
            return Some(if self.now < due { due } else { self.now + self.host.timeout / 4 });
        }
        run.attempt.halt(Halt::Spoilt);
        following.admission.evictions += 1;
        self.host.suspect_list.mark_coordinator(self.node(coordinator), STALL as f32);
        self.follow_up(coordinator);
        None
    }

    /// Takes out the coordinator's place in the line, or a new one.
    fn place_in_line(&mut self, coordinator: Place) -> Option<Queued> {
        self.admission(coordinator).queued.take().or_else(|| {
            let attempt = Some((self.program.rank(), self.id, self.node(coordinator)));
            let request = Request { purpose: self.program.class().into(), bytes: self.program.memory(), attempt };
            Some(Queued { place: self.host.scheduler.line_up(request)?, since: self.now, stage: Stage::Called })
        })
    }

    fn urgency(&self, coordinator: Place, queued: &Queued) -> Urgency {
        Urgency {
            is_begun: matches!(queued.stage, Stage::Planned(..)),
            is_overdue: self.now >= queued.since + self.host.timeout * PATIENCE,
            is_suspect: self.is_suspect(coordinator),
        }
    }

    /// A sole coordinator on a narrow line keeps out of its crews, so its attempts are as quick as any.
    fn is_suspect(&self, coordinator: Place) -> bool {
        let is_only_slow = || self.is_slow(coordinator) && !self.consult(coordinator, SuspectList::wastes_turns);
        self.coordinates_badly(coordinator) && !(self.program.sole_coordinator().is_some() && is_only_slow())
    }

    fn admission(&mut self, coordinator: Place) -> &mut Admission {
        &mut self.following.get_mut(&coordinator).expect("it has been answered or put off").admission
    }
}
