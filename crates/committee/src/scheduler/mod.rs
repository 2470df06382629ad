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

use self::budget::{SLACK, TOTAL, Use, WINDOW};
use crate::{Class, PublicKey};

/// How many places in the line one coordinator may have.
const PLACES: usize = 32;
/// Suspects together hold one part in so many of a class's room.
const FOR_SUSPECTS: usize = 4;

/// A node has one. Clones share it.
#[derive(Clone, Default)]
pub struct Scheduler(Arc<Mutex<Books>>);

#[derive(Default)]
struct Books {
    held: Demand,
    /// What was held when that was most in all.
    peak: Demand,
    /// The line, and the attempts that hold memory, by the order of their coming.
    entries: BTreeMap<u64, Entry>,
    arrivals: u64,
}

/// Bytes, by use.
#[derive(Clone, Copy, Default)]
struct Demand([usize; Use::ALL.len()]);

/// What an attempt asks for.
#[derive(Clone, Copy)]
pub(crate) struct Request {
    pub purpose: Use,
    pub bytes: usize,
    /// Its task's [rank](crate::Program::rank) and name, and its coordinator. Memory for the node's own use has none.
    pub attempt: Option<(u64, Digest, PublicKey)>,
}

/// What a worker knows of its request by now.
#[derive(Clone, Copy, Default)]
pub(crate) struct Urgency {
    /// Other members are running the attempt already.
    pub is_begun: bool,
    /// It has waited so long that liars may be keeping it out.
    pub is_overdue: bool,
    /// Its coordinator's attempts often come to nothing.
    pub is_suspect: bool,
}

struct Entry {
    request: Request,
    urgency: Urgency,
    is_held: bool,
    waker: Option<Waker>,
}

/// Some memory or, inside this crate, a place in the line for it. Either is free again once this is dropped.
pub struct Grant {
    scheduler: Scheduler,
    number: u64,
    purpose: Use,
    held: usize,
}

impl Scheduler {
    /// Waits for memory. More than there is room for is granted alone.
    pub async fn admit(&self, purpose: impl Into<Use>, bytes: usize) -> Grant {
        let mut grant = self.enter(Request { purpose: purpose.into(), bytes, attempt: None });
        std::future::poll_fn(|cx| {
            self.books().entry(grant.number).waker = Some(cx.waker().clone());
            if grant.take(Urgency::default()) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        grant
    }

    /// The same, if it need not wait.
    pub fn try_admit(&self, purpose: impl Into<Use>, bytes: usize) -> Option<Grant> {
        let mut grant = self.enter(Request { purpose: purpose.into(), bytes, attempt: None });
        grant.take(Urgency::default()).then_some(grant)
    }

    /// Counts memory that is held whether or not there is room, so that other uses make way.
    pub fn charge(&self, purpose: Use, bytes: usize) -> Grant {
        let mut grant = Grant { scheduler: self.clone(), number: 0, purpose, held: 0 };
        grant.grow(bytes);
        grant
    }

    /// How many bytes a use holds.
    pub fn held(&self, purpose: Use) -> usize {
        *self.books().held.of(purpose)
    }

    /// What each use held when they held most together.
    pub fn peak(&self) -> Vec<(Use, usize)> {
        Use::ALL.into_iter().zip(self.books().peak.0).filter(|&(_, bytes)| bytes > 0).collect()
    }

    /// How many more bytes a use has room for.
    pub fn spare(&self, purpose: Use) -> usize {
        self.books().held.spare(purpose, purpose.share().room)
    }

    /// What the chunks that jobs work towards may hold now. It narrows as other uses grow, before a roll call finds no room.
    pub fn window(&self) -> usize {
        let (mut others, jobs) = (self.books().held, Use::Work(Class::Job));
        *others.of(jobs) = 0;
        others.spare(jobs, WINDOW + SLACK).saturating_sub(SLACK)
    }

    /// A place in the line, unless the coordinator has too many.
    pub(crate) fn line_up(&self, request: Request) -> Option<Grant> {
        let is_its = |entry: &&Entry| !entry.is_held && entry.request.coordinator() == request.coordinator();
        let places = self.books().entries.values().filter(is_its).count();
        (places < PLACES).then(|| self.enter(request))
    }

    fn enter(&self, request: Request) -> Grant {
        let request = Request { bytes: request.bytes.min(request.purpose.share().room), ..request };
        let books = &mut *self.books();
        books.arrivals += 1;
        let entry = Entry { request, urgency: Urgency::default(), is_held: false, waker: None };
        books.entries.insert(books.arrivals, entry);
        Grant { scheduler: self.clone(), number: books.arrivals, purpose: request.purpose, held: 0 }
    }

    fn books(&self) -> MutexGuard<'_, Books> {
        self.0.lock().expect("nothing panics while it holds the scheduler")
    }
}

impl std::fmt::Debug for Scheduler {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_map().entries(Use::ALL.iter().zip(self.books().held.0)).finish()
    }
}

impl Grant {
    /// [Charges](Scheduler::charge) more.
    pub fn grow(&mut self, more: usize) {
        self.scheduler.books().hold(self.purpose, more);
        self.held += more;
    }

    /// How many attempts hold memory for the same use, with this one.
    pub(crate) fn attempts_of_its_class(&self) -> usize {
        let is_alike = |entry: &&Entry| entry.is_held && entry.request.purpose == self.purpose;
        self.scheduler.books().entries.values().filter(is_alike).count()
    }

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
        books.hold(self.purpose, self.held);
        true
    }

    /// Whether this attempt's memory may be what keeps another waiting.
    pub(crate) fn is_in_the_way(&self, is_suspect: bool) -> bool {
        let mut books = self.scheduler.books();
        books.entry(self.number).urgency.is_suspect = is_suspect;
        let is_kept_out = |Entry { request: Request { purpose, bytes, .. }, is_held, .. }: &Entry| {
            !is_held && !books.held.fits(*purpose, *bytes, purpose.share().room)
        };
        books.entries.values().any(is_kept_out)
    }
}

impl Drop for Grant {
    fn drop(&mut self) {
        let mut books = self.scheduler.books();
        books.entries.remove(&self.number);
        *books.held.of(self.purpose) -= self.held;
        let wakers = Vec::from_iter(books.entries.values_mut().filter_map(|entry| entry.waker.take()));
        drop(books);
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Books {
    fn hold(&mut self, purpose: Use, bytes: usize) {
        *self.held.of(purpose) += bytes;
        if self.held.0.iter().sum::<usize>() > self.peak.0.iter().sum() {
            self.peak = self.held;
        }
    }

    fn entry(&mut self, number: u64) -> &mut Entry {
        self.entries.get_mut(&number).expect("an entry lasts as long as its place or its attempt")
    }

    /// Beyond its room, a class has memory only for coordinators that hold none, so that liars cannot keep it to themselves.
    fn admits(&mut self, number: u64, urgency: Urgency) -> bool {
        self.entry(number).urgency = urgency;
        let own = &self.entries[&number];
        let (Request { purpose, bytes, .. }, share) = (own.request, own.request.purpose.share());
        let holders = || self.entries.values().filter(|entry| entry.is_held && entry.request.purpose == purpose);
        if urgency.is_suspect {
            // A coordinator's plans come to all members in one order. In any other, each could hold what another waits for.
            let earlier = self.entries.range(..number).map(|(_, entry)| entry);
            let waiting = earlier.filter(|it| !it.is_held && it.urgency.is_begun && it.request.purpose == purpose);
            let theirs: usize =
                holders().chain(waiting).filter(|it| it.urgency.is_suspect).map(|it| it.request.bytes).sum();
            if theirs > 0 && theirs + bytes > share.room / FOR_SUSPECTS {
                return false;
            }
        }
        let mut served = BTreeSet::from_iter(holders().map(|holder| holder.request.coordinator()));
        let is_owed = !urgency.is_suspect && !served.contains(&own.request.coordinator());
        if is_owed && urgency.is_begun {
            self.ahead_of(number, |other| served.insert(other.coordinator())).fits(purpose, bytes, share.ceiling)
        } else {
            (is_owed && urgency.is_overdue) || self.ahead_of(number, |_| true).fits(purpose, bytes, share.room)
        }
    }

    /// What is held, and what is wanted by those ahead in the line that count. Of a task's rival coordinators, one as a rule goes on.
    fn ahead_of(&self, number: u64, mut counts: impl FnMut(&Request) -> bool) -> Demand {
        let own = &self.entries[&number];
        let (mut demand, mut tasks) = (self.held, BTreeSet::from_iter(own.request.task()));
        for (&arrival, other) in &self.entries {
            let is_ahead = !other.is_held && other.order(arrival) < own.order(number);
            if is_ahead && counts(&other.request) && other.request.task().is_none_or(|task| tasks.insert(task)) {
                *demand.of(other.request.purpose) += other.request.bytes;
            }
        }
        demand
    }
}

impl Entry {
    /// The overdue go as they came, so that no class or rank starves.
    fn order(&self, arrival: u64) -> impl Ord + use<> {
        let Urgency { is_begun, is_overdue, is_suspect } = self.urgency;
        let Request { purpose, attempt, .. } = self.request;
        (is_suspect, !is_begun, (!is_overdue).then_some((purpose, attempt)), arrival)
    }
}

impl Request {
    fn task(&self) -> Option<Digest> {
        self.attempt.map(|(_, task, _)| task)
    }

    fn coordinator(&self) -> Option<PublicKey> {
        self.attempt.map(|(.., coordinator)| coordinator)
    }
}

impl Demand {
    fn of(&mut self, purpose: Use) -> &mut usize {
        &mut self.0[Use::ALL.iter().position(|&it| it == purpose).expect("every use is listed")]
    }

    /// How much more a use could have, within a `limit` of its own and what the others leave.
    fn spare(mut self, purpose: Use, limit: usize) -> usize {
        let others = Use::ALL.into_iter().zip(self.0).filter(|&(other, _)| other != purpose);
        let taken: usize = others.map(|(other, bytes)| bytes.max(other.share().floor)).sum();
        TOTAL.saturating_sub(taken).clamp(purpose.share().floor, limit).saturating_sub(*self.of(purpose))
    }

    /// So that none starves, a use that has nothing may take one thing if that is no larger than a chunk, or no attempt runs.
    fn fits(mut self, purpose: Use, bytes: usize, limit: usize) -> bool {
        let is_idle = Class::ALL.iter().all(|&class| *self.of(class.into()) == 0);
        let is_first = *self.of(purpose) == 0 && (is_idle || bytes <= Use::Work(Class::Job).share().floor);
        is_first || bytes <= self.spare(purpose, limit)
    }
}
