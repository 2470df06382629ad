//! Testing an upload that is larger than a batch, before any batch takes it.
//!
//! In one attempt that would take a minute, in which nobody else was saved, and any member's pause would begin it anew. So it is
//! tested a *stretch* at a time, each in a task of its own, beside the batches. Its own batch then only has to seal it.
//!
//! Members tell each other how many stretches have passed, so one that has missed some need not have them tested again. It believes
//! what t+1 say, since one of those is honest, and an upload's name fixes its sharing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ledgerline_committee::{Class, Context, Halt, Place, Program};
use ledgerline_messages::wire::{Message, Passed};
use ledgerline_seat::Seat;
use ledgerline_sharing::Digest;
use ledgerline_tasks::{Report, Running, Tasks};
use tokio::time::{Instant, sleep_until};

use super::desk::Desk;
use super::pool::Pooled;
use super::slices;

/// How often a member repeats how far it has got.
const BEAT: Duration = Duration::from_secs(1);
/// How long one upload's stretch may keep the others waiting. It may have too few honest holders.
const PATIENCE: Duration = Duration::from_secs(10);

/// For each upload on trial, how many of its stretches each seat says have passed.
#[derive(Default)]
pub(super) struct Claims(HashMap<Digest, BTreeMap<Place, u32>>);

impl Claims {
    /// Says whether it is news.
    pub(crate) fn keep(&mut self, seat: Place, Passed { upload, stretches, .. }: Passed) -> bool {
        self.0.get_mut(&upload).is_some_and(|claims| claims.insert(seat, stretches) != Some(stretches))
    }

    /// The most that an honest member has claimed, if `t` may lie.
    fn vouched(&self, upload: &Digest, t: usize) -> u32 {
        let mut claims = Vec::from_iter(self.0.get(upload).into_iter().flat_map(BTreeMap::values).copied());
        claims.sort_by_key(|&claim| Reverse(claim));
        claims.get(t).copied().unwrap_or(0)
    }

    /// The stretches that t+1 members have come to. Those who believe the (t+1)th claim all stop at one, so it is among these.
    fn awaited(&self, upload: &Digest, t: usize) -> Vec<u32> {
        let claims = || self.0.get(upload).into_iter().flat_map(BTreeMap::values).copied();
        claims().filter(|&stretch| claims().filter(|&claim| claim == stretch).count() > t).collect()
    }
}

/// Tests the pool's large uploads, one after another. It never ends.
pub(super) async fn test_large_uploads(desk: Arc<Desk>, tasks: Arc<Tasks>) {
    let (mut pool, mut claims) = (desk.pool.subscribe(), desk.claims.subscribe());
    let (mut trials, mut beat) = (BTreeMap::new(), Instant::now());
    loop {
        follow_pool(&desk, &mut trials);
        for (name, trial) in &mut trials {
            let t = desk.seat.committee.t();
            let vouched = claims.borrow().vouched(name, t);
            let awaited = claims.borrow().awaited(name, t);
            trial.advance(&desk, vouched);
            trial.stand_by(&desk, &tasks, awaited);
        }
        // All members see the same progress, so they come to work on the same one.
        let waiting = trials.values_mut().filter(|trial| trial.may_go_on());
        if let Some(trial) = waiting.min_by_key(|trial| (Reverse(trial.passed), trial.upload.since)) {
            trial.coordinate();
        }
        let is_busy = trials.values().any(Trial::is_open);
        tokio::select! {
            biased;
            Some((name, stretch, is_valid)) = next_verdict(&mut trials) => {
                let trial = trials.get_mut(&name).expect("it has just reported");
                if is_valid { trial.advance(&desk, stretch + 1) } else { desk.refuse_invalid(&trial.upload) }
            }
            () = sleep_until(beat), if is_busy => {
                beat = Instant::now() + BEAT;
                trials.values().filter(|trial| trial.is_open()).for_each(|trial| trial.announce(&desk.seat));
            }
            _ = claims.changed() => {}
            _ = pool.changed() => {}
        }
    }
}

/// Has a trial for each large upload in the pool, and for no other.
fn follow_pool(desk: &Desk, trials: &mut BTreeMap<Digest, Trial>) {
    let large = Vec::from_iter(desk.pool.borrow().whole().filter(|upload| upload.is_large()).cloned());
    trials.retain(|_, trial| large.iter().any(|upload| Arc::ptr_eq(upload, &trial.upload)));
    for upload in large {
        trials.entry(upload.name).or_insert_with(|| Trial::new(&desk.seat, upload));
    }
    desk.claims.send_if_modified(|Claims(claims)| {
        claims.retain(|name, _| trials.contains_key(name));
        trials.keys().for_each(|&name| _ = claims.entry(name).or_default());
        false
    });
}

/// An upload, a stretch of it, and whether that is valid.
async fn next_verdict(trials: &mut BTreeMap<Digest, Trial>) -> Option<(Digest, u32, bool)> {
    let verdicts = trials.iter_mut().flat_map(|(&name, trial)| {
        let workers = trial.workers.iter_mut();
        workers.map(move |(&stretch, worker)| verdict(worker).map(move |is_valid| (name, stretch, is_valid)))
    });
    FuturesUnordered::from_iter(verdicts).next().await
}

async fn verdict(worker: &mut Running<bool>) -> bool {
    loop {
        if let Report::Done { output, .. } = worker.next().await {
            return output;
        }
    }
}

/// One member's part in testing one upload.
struct Trial {
    upload: Arc<Pooled>,
    stretches: u32,
    /// So many of the first are known to be valid.
    passed: u32,
    /// By stretch. There are none while the upload is idle.
    workers: BTreeMap<u32, Running<bool>>,
    /// Since when it has wanted the next stretch tested.
    coordinating: Option<Instant>,
}

impl Trial {
    fn new(seat: &Seat, upload: Arc<Pooled>) -> Self {
        let stretches = slices::stretches(&seat.format, &upload);
        Self { upload, stretches, passed: 0, workers: BTreeMap::new(), coordinating: None }
    }

    fn is_open(&self) -> bool {
        !self.workers.is_empty()
    }

    fn may_go_on(&self) -> bool {
        self.workers.contains_key(&self.passed) && self.coordinating.is_none_or(|since| since.elapsed() < PATIENCE)
    }

    fn advance(&mut self, desk: &Desk, passed: u32) {
        if passed.min(self.stretches) > self.passed {
            (self.passed, self.coordinating) = (passed.min(self.stretches), None);
            if self.passed == self.stretches {
                self.upload.pass(Instant::now());
            }
            desk.pool.send_modify(|pool| pool.prolong(&self.upload, Instant::now()));
            self.announce(&desk.seat);
        }
    }

    /// Joins tests of the next stretch, of the last for those who lack its verdict, and of earlier ones that are `awaited`.
    /// Restarts can leave too few who remember that those have passed, and too few others to test them alone.
    fn stand_by(&mut self, desk: &Desk, tasks: &Arc<Tasks>, awaited: Vec<u32>) {
        if !desk.pool.borrow().is_held(&self.upload.papers.manifest, Instant::now()) {
            (self.workers, self.coordinating) = Default::default();
            return;
        }
        let (seat, end) = (&desk.seat, self.stretches.min(self.passed + 1));
        let open = BTreeSet::from_iter((self.passed.saturating_sub(1)..end).chain(awaited).filter(|&it| it < end));
        self.workers.retain(|stretch, _| open.contains(stretch));
        for stretch in open {
            self.workers.entry(stretch).or_insert_with(|| {
                let work = Digest::of("testing a stretch", &(seat.tenure.partition, self.upload.name, stretch));
                let test = TestStretch { seat: seat.clone(), upload: self.upload.clone(), stretch };
                tasks.stand_by(desk.task(work), seat.place, test)
            });
        }
    }

    fn coordinate(&mut self) {
        if self.coordinating.is_none() {
            self.coordinating = Some(Instant::now());
            self.workers[&self.passed].coordinate();
        }
    }

    fn announce(&self, seat: &Seat) {
        let passed = Passed { partition: seat.tenure.partition, upload: self.upload.name, stretches: self.passed };
        seat.node.tell_fellows(&seat.committee, &Message::Passed(passed));
    }
}

/// Opens whether one stretch is valid. Its task names the upload, so the challenge comes after that.
struct TestStretch {
    seat: Arc<Seat>,
    upload: Arc<Pooled>,
    stretch: u32,
}

impl Program for TestStretch {
    type Output = bool;

    fn class(&self) -> Class {
        Class::Intake
    }

    fn memory(&self) -> usize {
        slices::SLICE_MEMORY
    }

    /// Batches go first.
    fn rank(&self) -> u64 {
        1
    }

    async fn run(&self, cx: &mut Context) -> Result<bool, Halt> {
        slices::test_stretch(cx, &self.seat.format, &self.upload, self.stretch).await
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_ledger::PartitionId;

    use super::*;

    #[test]
    fn t_liars_can_neither_pass_a_stretch_nor_hold_one_back_nor_fill_the_memory() {
        let (upload, unknown) = (Digest([1; 32]), Digest([2; 32]));
        let mut claims = Claims([(upload, BTreeMap::new())].into());
        let mut claim = |seat, upload, stretches| {
            claims.keep(seat, Passed { partition: PartitionId(0), upload, stretches });
            claims.vouched(&upload, 2)
        };
        let said = [(0, 99), (1, 99), (1, 98), (2, 3), (3, 4), (4, 4), (0, 0), (1, 0), (2, 4)];
        assert_eq!(said.map(|(seat, stretches)| claim(seat, upload, stretches)), [0, 0, 0, 3, 4, 4, 4, 3, 4]);
        assert_eq!([0, 1, 2].map(|seat| claim(seat, unknown, 1)), [0; 3]);
    }

    #[test]
    fn t_liars_can_neither_have_a_stretch_tested_again_nor_hide_the_one_that_others_wait_at() {
        let upload = Digest([1; 32]);
        let awaited = |said: [u32; 7]| {
            BTreeSet::from_iter(Claims([(upload, (0..).zip(said).collect())].into()).awaited(&upload, 2))
        };
        assert_eq!(awaited([0, 0, 9, 9, 9, 9, 9]), [9].into());
        assert_eq!(awaited([0, 99, 9, 9, 2, 2, 2]), [2].into());
    }
}
