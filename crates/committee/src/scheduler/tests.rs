use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Wake};

use super::*;

const JOBS: Use = Use::Work(Class::Job);
const PIECE: usize = 1 << 20;

fn all_it_can(scheduler: &Scheduler, purpose: Use) -> Vec<Grant> {
    std::iter::from_fn(|| scheduler.try_admit(purpose, PIECE)).collect()
}

/// Two fit.
fn attempt(rank: u8) -> Request {
    let attempt = Some((rank.into(), Digest([rank; 32]), PublicKey([rank; 32])));
    Request { purpose: JOBS, bytes: JOBS.share().room / 2, attempt }
}

#[test]
fn greedy_uses_keep_within_the_budget_and_leave_each_other_their_floors() {
    for first in 0..Use::ALL.len() {
        let (scheduler, mut uses) = (Scheduler::default(), Use::ALL);
        uses.rotate_left(first);
        let grants = uses.map(|purpose| all_it_can(&scheduler, purpose));
        assert!(uses.iter().zip(&grants).all(|(&purpose, its)| its.len() * PIECE >= purpose.share().floor.max(PIECE)));
        assert!(grants.iter().flatten().count() * PIECE <= TOTAL + 3 * PIECE, "three have no floor");
        drop(grants);
        assert_eq!(all_it_can(&scheduler, JOBS).len() * PIECE, JOBS.share().room);
    }
}

#[test]
fn members_admit_the_same_attempts_in_whatever_order_they_hear_of_them() {
    for ranks in [[0, 1, 2, 3], [3, 2, 1, 0], [2, 0, 3, 1]] {
        let scheduler = Scheduler::default();
        let places = ranks.map(|rank| scheduler.line_up(attempt(rank)).unwrap());
        assert_eq!(places.each_ref().map(|place| place.is_next(Urgency::default())), ranks.map(|rank| rank < 2));
    }
}

#[test]
fn a_suspects_attempts_get_their_memory_as_they_came_whichever_looks_first() {
    let (scheduler, urgency) = (Scheduler::default(), Urgency { is_begun: true, is_overdue: false, is_suspect: true });
    let line_up = |rank| scheduler.line_up(Request { bytes: JOBS.share().room / FOR_SUSPECTS, ..attempt(rank) });
    let mut places = [2, 1, 0].map(|rank| line_up(rank).unwrap());
    assert_eq!(places.each_mut().map(|place| place.take(urgency)), [true, false, false]);
    let [first, mut second, mut third] = places;
    drop(first);
    assert_eq!([third.take(urgency), second.take(urgency)], [false, true]);
}

#[test]
fn a_large_request_is_not_overtaken_by_small_ones_and_is_woken_when_there_is_room() {
    struct Woken(AtomicBool);
    impl Wake for Woken {
        fn wake(self: Arc<Self>) {
            self.0.store(true, Relaxed);
        }
    }
    let (scheduler, woken) = (Scheduler::default(), Arc::new(Woken(false.into())));
    let (small, waker) = (scheduler.try_admit(Class::Repair, PIECE), Waker::from(woken.clone()));
    let mut large = pin!(scheduler.admit(Class::Repair, usize::MAX));
    assert!(large.as_mut().poll(&mut Context::from_waker(&waker)).is_pending());
    drop(small);
    assert!(woken.0.load(Relaxed) && scheduler.try_admit(Class::Repair, PIECE).is_none());
    assert!(large.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
}

#[test]
fn the_window_narrows_so_that_all_of_it_and_a_chunk_more_still_find_room() {
    let scheduler = Scheduler::default();
    assert_eq!(scheduler.window(), WINDOW);
    let _others = [Use::Work(Class::Repair), Use::Results].map(|purpose| all_it_can(&scheduler, purpose));
    let (window, chunks) = (scheduler.window(), all_it_can(&scheduler, JOBS));
    assert!(window < WINDOW && scheduler.window() == window && chunks.len() * PIECE == window + SLACK);
}

#[test]
fn one_coordinator_cannot_make_the_line_long() {
    let scheduler = Scheduler::default();
    let places = Vec::from_iter((0..1000).filter_map(|_| scheduler.line_up(attempt(1))));
    assert!(places.len() == PLACES && scheduler.line_up(attempt(2)).is_some());
}
