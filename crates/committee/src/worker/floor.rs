//! How many [bulky](crate::Program::is_bulky) attempts a node is in at once, over all its tasks.
//!
//! Nobody waits for a member outside the crew, so a slow one would join attempts faster than it ends them. With its floor
//! full, it puts off its answer to a roll call. The conductor waits a little, and then goes on without it if it can.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use super::{DEFERRED, STALL, Worker};
use crate::{Place, Program, PublicKey};

/// So many fit.
const ROOM: usize = 4;
/// The most of one conductor's that a node is ever in, however many consents that has saved up.
const MOST_OF_ONE: usize = 6;
/// For how many timeouts a call waits, for each attempt beyond the room.
const PATIENCE: usize = 3;
/// How often in a timeout a member looks whether there is room by now.
const LOOKS: u32 = 32;

/// By conductor. Clones share it.
#[derive(Clone, Default)]
pub struct Floor(Arc<Mutex<BTreeMap<PublicKey, usize>>>);

/// One attempt's place on it, which is free again once dropped.
pub(super) struct Footing {
    floor: Floor,
    conductor: PublicKey,
    /// When its conductor was last charged for it.
    charged: Duration,
}

impl Floor {
    pub(super) fn enter(&self, conductor: PublicKey) -> Option<Footing> {
        let mut counts = self.counts();
        let own = Some(counts.entry(conductor).or_default()).filter(|own| **own < MOST_OF_ONE)?;
        *own += 1;
        Some(Footing { floor: self.clone(), conductor, charged: Duration::ZERO })
    }

    /// Whether to answer a call that has waited for so many timeouts. Liars must not keep the floor to themselves. So those
    /// who `waste` it crowd out only their own, and in time one more is let in, of a conductor that has none.
    fn admits(&self, conductor: &PublicKey, waited: usize, waste: impl Fn(&PublicKey) -> bool) -> bool {
        let counts = self.counts().clone();
        let crowd: usize = counts.iter().filter(|(other, _)| !waste(other)).map(|(_, count)| count).sum();
        if counts.contains_key(conductor) {
            crowd < ROOM && !waste(conductor)
        } else {
            crowd < ROOM + waited / PATIENCE
        }
    }

    fn counts(&self) -> MutexGuard<'_, BTreeMap<PublicKey, usize>> {
        self.0.lock().expect("nothing panics while it holds the floor")
    }
}

impl Drop for Footing {
    fn drop(&mut self) {
        let mut counts = self.floor.counts();
        if let Some(own) = counts.remove(&self.conductor).filter(|&own| own > 1) {
            counts.insert(self.conductor, own - 1);
        }
    }
}

impl<P: Program> Worker<P> {
    /// Whether there is room for an attempt of a conductor that has called `since` then.
    pub(super) fn has_room(&self, conductor: Place, since: Duration) -> bool {
        let waited = self.now.saturating_sub(since).div_duration_f32(self.host.timeout) as usize;
        let wastes = |node: &PublicKey| self.task.committee.seat_of(node).is_some_and(|seat| self.conducts_badly(seat));
        !self.program.is_bulky() || self.host.floor.admits(&self.node(conductor), waited, wastes)
    }

    /// Counts the time that a conductor's later attempts stand idle on the floor as wasted. Returns when to look again.
    ///
    /// Those have long timeouts and are kept long, so by planning again and again liars could hold the floor unmarked.
    pub(super) fn charge_rent(&mut self, conductor: Place) -> Option<Duration> {
        let run = self.following.get_mut(&conductor).filter(|following| following.joined > DEFERRED)?.run.as_mut()?;
        let (since, footing, period) = (run.since?, run.footing.as_mut()?, self.host.timeout * STALL);
        if self.now >= since.max(footing.charged) + period {
            self.host.bench.mark_conductor(footing.conductor, STALL as f32);
            footing.charged = self.now;
        }
        Some(since.max(footing.charged) + period)
    }

    /// Answers a call that was put off, if there is room by now. Returns when to look again.
    pub(super) fn reconsider(&mut self, conductor: Place) -> Option<Duration> {
        let (serial, since) = self.following.get_mut(&conductor)?.put_off.take()?;
        self.answer_call_since(conductor, serial, since);
        self.following[&conductor].put_off.map(|_| self.now + self.host.timeout / LOOKS)
    }
}
