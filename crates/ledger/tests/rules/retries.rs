//! Two tries of one job can be subtracted, and so can two jobs' answers. So a postponed job must come back to the very same trips,
//! whatever was saved, withdrawn or lost meanwhile, and other trips must come with new drivers.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_ledger::*;
use ledgerline_query::SmallCities;
use ledgerline_sharing::{Digest, Prg};

use crate::exclusions::{driver, exclude, lose, lost, withdraw};
use crate::fixture::*;
use crate::holds::founded;
use crate::jobs::{outcome, weighing};
use crate::schedule::{abort_all, give_up, open, running};
use crate::small_cities::list;

const ALL: &[u8] = &[0, 1, 2, 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Sent {
    saved: Position,
    batch: u64,
    driver: u32,
}

/// What a committee would sum for a job now, and whose drivers it would count.
#[derive(Clone, Debug, PartialEq)]
struct Reading {
    uploads: BTreeSet<Sent>,
    since: Position,
    new_drivers: (Option<Position>, SmallCities),
}

struct Walk {
    log: Log,
    coins: Prg,
    sent: Vec<Sent>,
    readings: BTreeMap<(Position, JobId), Reading>,
    postponed: BTreeSet<JobId>,
    retried: BTreeSet<JobId>,
}

impl Walk {
    fn new(seed: u64) -> Self {
        let log = founded();
        let sent = (0..8).map(|driver| Sent { saved: log.state.position(), batch: 0, driver }).collect();
        let coins = Prg::new(&Digest::of("retries", &seed).into());
        Self { log, coins, sent, readings: BTreeMap::new(), postponed: BTreeSet::new(), retried: BTreeSet::new() }
    }

    fn step(&mut self) {
        let Self { log, coins, sent, .. } = self;
        let some = sent[coins.below(sent.len() as u64) as usize];
        match (coins.below(24), running(log).first()) {
            (0..5, _) => {
                let (first, batch) = (coins.below(30) as u32, log.first().extent.batches);
                let drivers = first..first + 1 + coins.below(3) as u32;
                let saved = log.save(drivers.clone(), ALL);
                sent.extend(drivers.map(|driver| Sent { saved, batch, driver }));
            }
            (kind @ 5..9, _) => {
                let declaration = if kind == 5 { Declaration::Review } else { Declaration::Rates };
                let named = log.state.jobs().last_version().filter(|_| kind == 6).map(|it| it.position);
                let request = JobRequest { declaration, without_lost: true, ..weighing(log, 0, named, 1).statement };
                let request = Signed::new(&log.network, &key("analyst", coins.below(2) as u32), request);
                _ = log.apply(&Entry::Job(request.clone()));
                (0..2).for_each(|group| _ = log.approve(group, request.id(&log.network)));
            }
            (9..12, Some(&job)) => {
                _ = open(log, job, 0);
                (0..2).for_each(|seat| _ = give_up(log, job, seat));
                log.let_pass(1);
            }
            (12, Some(&job)) => _ = log.apply(&Entry::Outcome(log.attest(FIRST, ALL, outcome(log, job)))),
            (13..15, _) if !log.state.exclusions().is_withdrawn(&driver(some.driver), some.saved) => {
                withdraw(log, some.driver, some.saved);
            }
            (15, _) if some.batch > 0 && !log.first().lost.contains(some.batch) => {
                lose(log, &ALL[1..], (some.batch..some.batch + 1).into());
                exclude(log, lost(log, 2, some.batch..some.batch + 1), 3).unwrap();
            }
            (16, _) => _ = log.epochs(Some(0..4)),
            (17, _) => _ = list(log, log.state.jobs().small_cities().serial + 1, &[0][..coins.below(2) as usize]),
            _ => log.let_pass(coins.below(90)),
        }
        abort_all(log);
    }

    /// Shares that are lost or erased are gone, whatever a version says.
    fn reading(&self, job: &Job, version: Version) -> Reading {
        let (exclusions, partition) = (self.log.state.exclusions(), self.log.first());
        let is_read = |it: &Sent| {
            it.saved <= version.position
                && !partition.lost.contains(it.batch)
                && !exclusions.is_erased(partition.tenure, &driver(it.driver), it.saved)
                && !exclusions.excludes(version.position, &driver(it.driver), it.saved)
        };
        let uploads = self.sent.iter().copied().filter(is_read).collect();
        Reading { uploads, since: version.since.unwrap(), new_drivers: self.log.state.jobs().new_drivers(job) }
    }

    fn compare_tries(&mut self) {
        let jobs = self.log.state.jobs();
        self.postponed.extend(jobs.open().iter().filter(|job| job.postponed_until_ms().is_some()).map(|job| job.id));
        for (job, version, _) in jobs.under_way() {
            let reading = self.reading(job, version);
            assert_eq!(*self.readings.entry((version.position, job.id)).or_insert(reading.clone()), reading);
            self.retried.extend(self.postponed.get(&job.id));
        }
    }

    fn compare_jobs(&self) {
        for (earlier, later) in self.readings.values().zip(self.readings.values().skip(1)) {
            if earlier.uploads != later.uploads {
                assert!(earlier.uploads.iter().all(|it| it.saved <= later.since), "an old upload counts as new");
            }
        }
    }

    fn postponed_and_never_retried(&self) -> usize {
        self.postponed.difference(&self.retried).filter(|job| self.log.state.jobs().get(job).is_none()).count()
    }
}

#[test]
fn every_try_of_a_job_reads_the_same_trips_and_no_loss_makes_an_old_upload_new() {
    let (mut retried, mut ended) = (0, 0);
    for seed in 0..20 {
        let mut walk = Walk::new(seed);
        for _ in 0..150 {
            walk.step();
            walk.compare_tries();
        }
        walk.compare_jobs();
        retried += walk.retried.len();
        ended += walk.postponed_and_never_retried();
    }
    assert!(retried >= 20 && ended >= 5, "{retried} postponed jobs ran again, and {ended} were refused first");
}
