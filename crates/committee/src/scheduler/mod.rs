//! Admission control: who may hold a node's memory, and who is next.
//!
//! An attempt needs memory at 2t+1 members at once. If each served its own line as it came, each could hold what another
//! waits for. So all members keep their lines in one order, and whatever is ahead in the line counts as taken.

pub mod budget;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Poll, Waker};

use ledgerline_sharing::Digest;

use self::budget::{TOTAL, share};
use crate::{Class, PublicKey};

/// How many places in the line one conductor may have.
const PLACES: usize = 32;
/// Suspects together hold one part in so many of a class's room.
const FOR_SUSPECTS: usize = 4;

/// A node has one. Clones share it.
#[derive(Clone, Default)]
pub struct Scheduler(Arc<Mutex<Books>>);

#[derive(Default)]
struct Books {
    held: Demand,
    /// The line, and the attempts that hold memory, by the order of their coming.
    entries: BTreeMap<u64, Entry>,
    arrivals: u64,
}

/// Bytes, by class.
#[derive(Clone, Copy, Default)]
struct Demand([usize; Class::ALL.len()]);

/// What an attempt asks for.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub class: Class,
    pub bytes: usize,
    /// Its task's [rank](crate::Program::rank) and name, and its conductor. Memory for the node's own use has none.
    pub attempt: Option<(u64, Digest, PublicKey)>,
}

/// What a worker knows of its request by now.
#[derive(Clone, Copy, Default)]
pub(crate) struct Urgency {
    /// Other members are running the attempt already.
    pub is_begun: bool,
    /// It has waited so long that liars may be keeping it out.
    pub is_overdue: bool,
    /// Its conductor's attempts often come to nothing.
    pub is_suspect: bool,
}

struct Entry {
    request: Request,
    urgency: Urgency,
    is_held: bool,
    waker: Option<Waker>,
}

/// Some memory or, inside this crate, a place in the line for it. Either is free again once this is dropped.
#[must_use]
pub struct Grant {
    scheduler: Scheduler,
    number: u64,
    class: Class,
    held: usize,
}

impl Scheduler {
    /// Waits for memory. More than the class has room for is granted alone.
    pub async fn admit(&self, class: Class, bytes: usize) -> Grant {
        let mut grant = self.enter(Request { class, bytes, attempt: None });
        std::future::poll_fn(|cx| {
            self.books().entry(grant.number).waker = Some(cx.waker().clone());
            if grant.take(Urgency::default()) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        grant
    }

    /// The same, if it need not wait.
    pub fn try_admit(&self, class: Class, bytes: usize) -> Option<Grant> {
        let mut grant = self.enter(Request { class, bytes, attempt: None });
        grant.take(Urgency::default()).then_some(grant)
    }

    /// A place in the line, unless the conductor has too many.
    pub(crate) fn line_up(&self, request: Request) -> Option<Grant> {
        let is_its = |entry: &&Entry| !entry.is_held && entry.request.conductor() == request.conductor();
        let places = self.books().entries.values().filter(is_its).count();
        (places < PLACES).then(|| self.enter(request))
    }

    fn enter(&self, request: Request) -> Grant {
        let request = Request { bytes: request.bytes.min(share(request.class).room), ..request };
        let books = &mut *self.books();
        books.arrivals += 1;
        let entry = Entry { request, urgency: Urgency::default(), is_held: false, waker: None };
        books.entries.insert(books.arrivals, entry);
        Grant { scheduler: self.clone(), number: books.arrivals, class: request.class, held: 0 }
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().expect("nothing panics while it holds the scheduler")
    }
}

impl Grant {
    /// Whether the memory could be taken now.
    pub(crate) fn is_next(&self, urgency: Urgency) -> bool {
        self.scheduler.books().admits(self.number, urgency)
    }

    /// Takes the memory, if it can be.
    pub(crate) fn take(&mut self, urgency: Urgency) -> bool {
        let mut books = self.scheduler.books();
        if !books.admits(self.number, urgency) {
            return false;
        }
        let entry = books.entry(self.number);
        entry.is_held = true;
        self.held = entry.request.bytes;
        if entry.request.attempt.is_none() {
            books.entries.remove(&self.number);
        }
        books.held.add(self.class, self.held);
        true
    }

    /// Whether this attempt's memory keeps, or would keep, another like it out.
    pub(crate) fn is_in_the_way(&self, is_suspect: bool) -> bool {
        let mut books = self.scheduler.books();
        books.entry(self.number).urgency.is_suspect = is_suspect;
        let is_kept_out = |other: &Entry| !other.is_held && other.urgency.is_overdue;
        !books.held.fits(self.class, self.held, share(self.class).room) || books.entries.values().any(is_kept_out)
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let mut books = self.scheduler.books();
        books.entries.remove(&self.number);
        books.held.0[self.class as usize] -= self.held;
        let wakers = Vec::from_iter(books.entries.values_mut().filter_map(|entry| entry.waker.take()));
        drop(books);
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Books {
    fn entry(&mut self, number: u64) -> &mut Entry {
        self.entries.get_mut(&number).expect("an entry lasts as long as its place or its attempt")
    }

    /// Beyond its room, a class has memory only for conductors that hold none, so that liars cannot keep it to themselves.
    fn admits(&mut self, number: u64, urgency: Urgency) -> bool {
        self.entry(number).urgency = urgency;
        let own = &self.entries[&number];
        let (Request { class, bytes, .. }, share) = (own.request, share(own.request.class));
        let holders = || self.entries.values().filter(|entry| entry.is_held && entry.request.class == class);
        if urgency.is_suspect {
            let theirs: usize = holders().filter(|it| it.urgency.is_suspect).map(|it| it.request.bytes).sum();
            if theirs > 0 && theirs + bytes > share.room / FOR_SUSPECTS {
                return false;
            }
        }
        let mut served = BTreeSet::from_iter(holders().map(|holder| holder.request.conductor()));
        let is_owed = !urgency.is_suspect && !served.contains(&own.request.conductor());
        if is_owed && urgency.is_begun {
            self.ahead_of(number, |other| served.insert(other.conductor())).fits(class, bytes, share.ceiling)
        } else {
            (is_owed && urgency.is_overdue) || self.ahead_of(number, |_| true).fits(class, bytes, share.room)
        }
    }

    /// What is held, and what is wanted by those ahead in the line that count. Of a task's rival conductors, one as a rule goes on.
    fn ahead_of(&self, number: u64, mut counts: impl FnMut(&Request) -> bool) -> Demand {
        let own = &self.entries[&number];
        let (mut demand, mut tasks) = (self.held, BTreeSet::from_iter(own.request.task()));
        for (&arrival, other) in &self.entries {
            let is_ahead = !other.is_held && other.order(arrival) < own.order(number);
            if is_ahead && counts(&other.request) && other.request.task().is_none_or(|task| tasks.insert(task)) {
                demand.add(other.request.class, other.request.bytes);
            }
        }
        demand
    }
}

impl Entry {
    /// The overdue go as they came, so that no rank starves.
    fn order(&self, arrival: u64) -> impl Ord + use<> {
        let Urgency { is_begun, is_overdue, is_suspect } = self.urgency;
        (self.request.class, is_suspect, !is_begun, self.request.attempt.filter(|_| !is_overdue), arrival)
    }
}

impl Request {
    fn task(&self) -> Option<Digest> {
        self.attempt.map(|(_, task, _)| task)
    }

    fn conductor(&self) -> Option<PublicKey> {
        self.attempt.map(|(.., conductor)| conductor)
    }
}

impl Demand {
    fn add(&mut self, class: Class, bytes: usize) {
        self.0[class as usize] += bytes;
    }

    /// Whether a class could have more, and stay within a `limit` and the budget. One that has nothing always can.
    fn fits(mut self, class: Class, bytes: usize, limit: usize) -> bool {
        self.add(class, bytes);
        let taken = |class: Class| self.0[class as usize].clamp(share(class).floor, share(class).ceiling);
        let own = self.0[class as usize];
        own <= share(class).floor.max(bytes) || (own <= limit && Class::ALL.map(taken).iter().sum::<usize>() <= TOTAL)
    }
}
