//! Where one task's results wait for the next task.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_committee::{Input, Place};
use ledgerline_ledger::Hindrance;
use ledgerline_sharing::Digest;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::work::Work;
use ledgerline_tasks::spill::{Stow, Stowed};
use ledgerline_tasks::{Pace, Report, Running};

/// How many of each coordinator's results are kept, beside the task's first. A liar's push out only its own.
const KEPT: usize = 2;

/// The sharings that this member has of one value. There are several if the task was run again for somebody.
pub(super) struct Slot<O> {
    results: watch::Sender<VecDeque<(Digest, Arc<O>, Place)>>,
    wanted: Notify,
    hurried: Notify,
    refreshed: Notify,
    /// Whether the others have a result, and this member is [excused](super::excuses).
    excused: watch::Sender<bool>,
}

impl<O> Slot<O> {
    pub(crate) fn new() -> Arc<Self> {
        let (results, wanted, hurried, refreshed, excused) = Default::default();
        Arc::new(Self { results, wanted, hurried, refreshed, excused })
    }

    /// One for another run of the same task, which begins with these results.
    pub(crate) fn again(&self) -> Arc<Self> {
        let slot = Self::new();
        slot.results.send_replace(self.results.borrow().clone());
        slot
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.results.borrow().is_empty()
    }

    /// What this member can offer as input number `slot` of a later task.
    pub(crate) fn offers(&self, slot: usize) -> Vec<Input> {
        self.results.borrow().iter().map(|result| Input { slot, name: result.0 }).collect()
    }

    /// Who coordinated the first result.
    pub(crate) fn coordinator(&self) -> Option<Place> {
        self.results.borrow().front().map(|result| result.2)
    }

    /// Each result, with its name.
    pub(crate) fn results(&self) -> Vec<(Digest, Arc<O>)> {
        self.results.borrow().iter().map(|result| (result.0, result.1.clone())).collect()
    }

    /// The sharing that a coordinator chose as input number `slot`, if this member has it.
    pub(crate) fn chosen(&self, slot: usize, input: &Input) -> Option<Arc<O>> {
        let results = self.results.borrow();
        results.iter().find(|result| *input == Input { slot, name: result.0 }).map(|result| result.1.clone())
    }

    /// Waits for the first result.
    pub(crate) async fn first(&self) -> Arc<O> {
        self.find(|_| true).await
    }

    /// Waits for a result that `fits`.
    pub(crate) async fn find(&self, fits: impl Fn(&O) -> bool) -> Arc<O> {
        let (mut results, mut found) = (self.results.subscribe(), None);
        let search = results.wait_for(|results| {
            found = results.iter().find(|result| fits(&result.1)).map(|result| result.1.clone());
            found.is_some()
        });
        drop(search.await);
        found.expect("the slot holds the sender")
    }

    pub(crate) fn is_excused(&self) -> bool {
        *self.excused.borrow()
    }

    pub(crate) async fn excused(&self) {
        _ = self.excused.subscribe().wait_for(|&excused| excused).await;
    }

    /// Has the task's worker go for a result without waiting for its turn.
    pub(crate) fn hurry(&self) {
        self.hurried.notify_one();
    }

    /// Has it tell those who are calling the roll that what this member holds has changed.
    pub(crate) fn refresh(&self) {
        self.refreshed.notify_one();
    }

    /// Has the task's worker go for another result. The future, which need not be awaited, ends when there is one.
    pub(crate) fn refill(&self) -> impl Future<Output = ()> + use<O> {
        let mut results = self.results.subscribe();
        self.wanted.notify_one();
        async move { _ = results.changed().await }
    }

    pub(crate) fn keep(&self, name: Digest, coordinator: Place, output: O) {
        self.results.send_modify(|results| {
            results.push_back((name, Arc::new(output), coordinator));
            if let Some(oldest) = (1..results.len()).rev().filter(|&at| results[at].2 == coordinator).nth(KEPT) {
                results.remove(oldest);
            }
        });
    }

    /// Keeps what a worker makes, for ever. `pace` is that at which it goes for its first result.
    /// Calls `lacking` when its own inputs should be made again.
    pub(crate) async fn fill(&self, work: &Work, mut running: Running<O>, pace: Pace, mut lacking: impl FnMut()) {
        let mut backoff = Backoff::default();
        running.stake(work.began);
        loop {
            tokio::select! {
                () = self.wanted.notified() => running.coordinate_at(if self.is_empty() { pace } else { Pace::Behind }),
                () = self.hurried.notified() => running.coordinate_at(Pace::Behind),
                () = self.refreshed.notified() => running.refresh(),
                report = running.next() => match report {
                    Report::Done { name, coordinator, output } => self.keep(name, coordinator, output),
                    Report::Excused => _ = self.excused.send_replace(true),
                    Report::TooLong => work.give_up(Hindrance::Messages),
                    Report::Lacking | Report::Inconclusive if backoff.is_due() => lacking(),
                    Report::Lacking | Report::Inconclusive => {}
                },
            }
        }
    }
}

impl<T: Stow> Slot<Stowed<T>> {
    /// Fetches the [chosen](Self::chosen) sharing. It may block.
    pub(crate) fn fetch(&self, slot: usize, input: &Input) -> Option<Arc<T>> {
        self.chosen(slot, input)?.fetch()
    }
}

/// Lets something costly happen again only after a pause that doubles, whoever asks for it. The first request only starts
/// the clock, since most troubles pass by themselves.
#[derive(Default)]
pub(super) struct Backoff {
    next: Option<Instant>,
    times: u32,
}

impl Backoff {
    const FIRST: Duration = Duration::from_secs(1);
    const MOST_DOUBLINGS: u32 = 7;

    pub(crate) fn is_due(&mut self) -> bool {
        let (now, next) = (Instant::now(), self.next);
        if next.is_none_or(|next| now >= next) {
            self.next = Some(now + Self::FIRST * (1 << self.times.min(Self::MOST_DOUBLINGS)));
            self.times += 1;
        }
        next.is_some_and(|next| now >= next)
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_sharing::{Fp, Shares};

    use super::*;
    use ledgerline_tasks::spill::SpillStore;

    #[test]
    fn a_lying_coordinators_results_push_out_only_its_own() {
        let (slot, liar, honest) = (Slot::new(), 0, 1);
        (0..100).for_each(|name| slot.keep(Digest([name; 32]), if name == 5 { honest } else { liar }, ()));
        assert_eq!(Vec::from_iter(slot.offers(0).iter().map(|input| input.name.0[0])), [0, 5, 98, 99]);
    }

    #[test]
    fn chunks_that_are_summed_again_take_no_more_memory() {
        let (slot, spill_store, once) =
            (Slot::new(), SpillStore::of(8000), |name| Shares::constant(Fp::new(name), 1000));
        (0..100).for_each(|name| {
            slot.keep(Digest([name; 32]), usize::from(name % 13), spill_store.stow(once(name.into())))
        });
        assert!(spill_store.in_memory() <= 8000, "{} times what was counted", spill_store.in_memory() / 8000);
        assert_eq!(slot.offers(0).len(), 27);
        assert!(slot.offers(0).iter().all(|it| slot.fetch(0, it).unwrap()[..] == once(it.name.0[0].into())[..]));
    }

    #[test]
    fn inputs_are_made_again_within_three_minutes_however_long_they_have_lacked() {
        let mut backoff = Backoff { next: None, times: 1000 };
        backoff.is_due();
        assert!(backoff.next.unwrap() < Instant::now() + Duration::from_secs(180));
    }
}
