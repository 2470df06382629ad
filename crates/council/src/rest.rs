//! An idle council *rests* between its blocks.
//!
//! The engine gives a leader a fixed time, so a longer heartbeat would have an entry wait as much longer for a dead one. Instead
//! the engine's clock stands still for a while, and goes on as soon as this member sees an entry or a proposal. Only timeouts read
//! that clock, so members that disagree about a rest lose a round at worst. It also runs slow while [timeouts](crate::timeouts) are long.

use std::ops::Range;
use std::time::{Duration, SystemTime};

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::clocks::steady;

/// One member's rests, and the clock that they stop.
#[derive(Clone, Default)]
pub struct Rest(watch::Sender<State>);

#[derive(Default)]
struct State {
    /// How long the rests before the latest lasted.
    earlier: Duration,
    /// The latest, unless it was cut short. It may be still to come.
    latest: Option<Range<SystemTime>>,
    /// No rest follows a block that is lower than this.
    least_height: u64,
    pace: Pace,
}

/// How the engine's time follows the time outside rests.
struct Pace {
    /// A moment, by each of the two.
    awake: SystemTime,
    engine: SystemTime,
    slowness: u32,
}

impl Default for Pace {
    fn default() -> Self {
        Self { awake: SystemTime::UNIX_EPOCH, engine: SystemTime::UNIX_EPOCH, slowness: 1 }
    }
}

impl Pace {
    fn engine_time(&self, awake: SystemTime) -> SystemTime {
        self.engine + between(self.awake, awake) / self.slowness
    }

    fn awake_time(&self, engine: SystemTime) -> SystemTime {
        self.awake + between(self.engine, engine) * self.slowness
    }
}

impl State {
    fn rested(&self, now: SystemTime) -> Duration {
        self.earlier + self.latest.as_ref().map_or(Duration::ZERO, |rest| between(rest.start, rest.end.min(now)))
    }

    fn awake(&self) -> SystemTime {
        let now = steady();
        now - self.rested(now)
    }

    fn end(&mut self, now: SystemTime) -> bool {
        self.earlier = self.rested(now);
        self.latest.take().is_some()
    }

    fn plan(&mut self, now: SystemTime, height: u64, rest: Range<Duration>) {
        if height >= self.least_height {
            self.end(now);
            self.latest = Some(now + rest.start..now + rest.end);
            self.least_height = height + 1;
        }
    }
}

fn between(start: SystemTime, end: SystemTime) -> Duration {
    end.duration_since(start).unwrap_or_default()
}

impl Rest {
    /// Plans a rest, counted from now, after the block at `height`. There is none if that has had one, or the next has been proposed.
    pub fn plan(&self, height: u64, rest: Range<Duration>) {
        self.0.send_modify(|state| state.plan(steady(), height, rest));
    }

    pub fn end(&self) {
        self.0.send_if_modified(|state| state.end(steady()));
    }

    /// Takes note of a proposal, which ends any rest.
    pub fn proposed(&self, height: u64) {
        self.0.send_modify(|state| {
            state.end(steady());
            state.least_height = state.least_height.max(height);
        });
    }

    /// The engine's time.
    pub fn now(&self) -> SystemTime {
        let state = self.0.borrow();
        state.pace.engine_time(state.awake())
    }

    /// A time that stands still during rests, and is never slowed.
    pub fn awake(&self) -> SystemTime {
        self.0.borrow().awake()
    }

    /// From now on, each of the engine's seconds takes so many.
    pub fn slow_by(&self, slowness: u32) {
        self.0.send_modify(|state| {
            let awake = state.awake();
            state.pace = Pace { awake, engine: state.pace.engine_time(awake), slowness };
        });
    }

    pub fn slowness(&self) -> u32 {
        self.0.borrow().pace.slowness
    }

    /// Waits for a time of the engine's.
    pub async fn until(&self, deadline: SystemTime) {
        let mut states = self.0.subscribe();
        while self.now() < deadline {
            let due = {
                let state = states.borrow_and_update();
                let due = state.pace.awake_time(deadline) + state.earlier;
                state.latest.as_ref().filter(|rest| rest.start < due).map_or(due, |it| due + between(it.start, it.end))
            };
            tokio::select! {
                () = sleep(between(steady(), due)) => {}
                _ = states.changed() => {}
            }
        }
    }

    /// Waits until no rest is under way or to come.
    pub async fn over(&self) {
        let mut states = self.0.subscribe();
        loop {
            let end = states.borrow_and_update().latest.as_ref().map(|rest| rest.end);
            let Some(left) = end.and_then(|end| end.duration_since(steady()).ok()) else { return };
            _ = timeout(left, states.changed()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const DAY: Duration = Duration::from_secs(86_400);

    #[test]
    fn the_clock_loses_just_the_time_that_was_rested() {
        let (mut state, at) = (State::default(), |seconds| SystemTime::UNIX_EPOCH + SECOND * seconds);
        state.plan(at(0), 1, SECOND..SECOND * 9);
        assert_eq!([1, 4, 20].map(|now| state.rested(at(now)).as_secs()), [0, 3, 8]);
        state.plan(at(20), 2, SECOND..SECOND * 9);
        state.end(at(23));
        state.plan(at(24), 2, SECOND..SECOND * 9);
        assert_eq!(state.rested(at(60)), SECOND * 10);
    }

    #[tokio::test]
    async fn a_node_that_is_behind_cannot_stop_the_clock_of_a_later_round() {
        let rest = Rest::default();
        rest.proposed(8);
        rest.plan(7, Duration::ZERO..DAY);
        assert!(rest.over().now_or_never().is_some());
        rest.plan(8, Duration::ZERO..DAY);
        assert!(rest.over().now_or_never().is_none());
    }
}
