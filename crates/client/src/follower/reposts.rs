//! When an entry that is not in the log yet is posted again: ever more seldom, and in a small part of the line.

use std::sync::Mutex;
use std::time::Duration;

use ledgerline_sharing::{Prg, Seed};
use tokio::time::Instant;

use crate::{Backoff, lock};

const PAUSE: Backoff = Backoff::from_millis(1000, 6000);
/// An entry's pauses are as long again for each so many of its bytes.
const BYTES_A_PAUSE: usize = 256 << 10;
/// A repeat goes to so many nodes, and repeats take one part in so many of the line.
const COPIES: usize = 4;
const PARTS: usize = 4;
/// One long entry's repeat holds back the others' for no longer than this.
const LONGEST_DEBT: Duration = PAUSE.longest();

/// When all of a poster's repeats so far are paid for.
#[derive(Default)]
pub struct Budget(Mutex<Option<Instant>>);

/// One entry's posts.
pub struct Reposts<'a> {
    budget: &'a Budget,
    length: usize,
    pause: Backoff,
    last: Option<Instant>,
    /// When the next is, if the line allows, unless it is the first.
    pub due: Option<Instant>,
}

impl<'a> Reposts<'a> {
    pub fn new(budget: &'a Budget, length: usize) -> Self {
        Self { budget, length, pause: PAUSE, last: None, due: None }
    }

    /// Whether to post now, on a line of so many bytes a second.
    pub fn take_turn(&mut self, line: Option<u64>, now: Instant) -> bool {
        let seconds = line.map_or(0.0, |line| (self.length * COPIES * PARTS) as f64 / line.max(1) as f64);
        let cost = Duration::from_secs_f64(seconds);
        let mut pause = self.pause.after(0) * (1 + self.length / BYTES_A_PAUSE) as u32;
        if let Some(last) = self.last {
            let mut paid = lock(&self.budget.0);
            if self.due.max(*paid) > Some(now) || last + cost > now {
                return false;
            }
            *paid = Some(now + cost.min(LONGEST_DEBT));
            // Else all who answer one registration would repeat together.
            pause -= pause * Prg::new(&Seed::fresh()).below(50) as u32 / 100;
        }
        self.pause.advance();
        self.last = Some(now);
        self.due = Some(now + pause);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many repeats so many entries of a length have in ten minutes, in all.
    fn repeats(entries: usize, length: usize, line: Option<u64>) -> usize {
        let (budget, began) = (Budget::default(), Instant::now());
        let mut all = Vec::from_iter((0..entries).map(|_| Reposts::new(&budget, length)));
        assert!(all.iter_mut().all(|it| it.take_turn(line, began)), "a first post is held back");
        let times = (1..6000).map(|tenths| began + Duration::from_millis(100) * tenths);
        times.map(|now| all.iter_mut().map(|it| usize::from(it.take_turn(line, now))).sum::<usize>()).sum()
    }

    #[test]
    fn repeats_become_rarer_but_never_stop() {
        assert!((99..=202).contains(&repeats(1, 500, None)));
    }

    #[test]
    fn a_line_that_was_slow_at_the_last_post_holds_no_repeat_back_once_it_has_recovered() {
        let (budget, began) = (Budget::default(), Instant::now());
        let (mut reposts, later) = (Reposts::new(&budget, 1 << 20), began + Duration::from_secs(60));
        assert!(reposts.take_turn(Some(4096), began));
        assert_eq!([4096, 1_000_000].map(|line| reposts.take_turn(Some(line), later)), [false, true]);
    }

    #[test]
    fn repeats_take_a_small_part_of_the_line_however_many_or_long_the_entries() {
        for (entries, length) in [(1, 1 << 20), (300, 2000)] {
            let sent = repeats(entries, length, Some(100_000)) * length * COPIES;
            assert!((1..=600 * 100_000 / PARTS + length * COPIES).contains(&sent), "{sent} bytes");
        }
    }
}
