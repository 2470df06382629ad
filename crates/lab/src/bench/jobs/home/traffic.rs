//! Uploads and jobs that go on while something else is measured.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use ledgerline_query::Schema;
use ledgerline_sharing::{Prg, Seed};
use ledgerline_trips::synthesize;
use serde::Serialize;
use serde_json::Value;

use super::UPLOAD;
use crate::bench::jobs::answer;
use crate::bench::jobs::crowd::gap;
use crate::bench::jobs::network::Network;
use crate::bench::jobs::pool::Pool;
use crate::bench::jobs::questions::{Asked, Kind};
use crate::bench::jobs::report::Spread;

/// A little faster than one of 32 partitions gets them, at 50,000 an hour. None waits for the last one's receipt.
const BETWEEN_UPLOADS: Duration = Duration::from_secs(2);
/// In a little day. A few then fall before each handoff, which has them to erase.
const BETWEEN_WITHDRAWALS: Duration = Duration::from_secs(60);

/// The clients of one stretch of the benchmark.
pub struct Traffic<'a> {
    pub network: &'a Network,
    pub schema: &'a Schema,
    /// Jobs are of each in turn.
    pub kinds: &'a [Kind],
    /// Each upload and each job adds its number to this.
    pub seed: u64,
}

/// How long they waited, in seconds.
#[derive(Serialize)]
pub struct Waits {
    pub receipts: Option<Spread>,
    pub jobs: Option<Spread>,
    pub by_kind: BTreeMap<Kind, Spread>,
}

/// A job, its answer, and the seconds that it took.
pub type Answered = (Asked, Value, f64);

impl Traffic<'_> {
    /// Does something beside uploads and jobs. A job begins a `period` after the last, or else when that ends.
    pub fn beside_jobs<T>(
        &self,
        pool: &mut Pool,
        period: Duration,
        work: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<(T, Waits)> {
        self.beside_analysts(pool, &[self.kinds], period, work)
    }

    /// The same with an analyst for each list of kinds.
    pub fn beside_analysts<T>(
        &self,
        pool: &mut Pool,
        lists: &[&[Kind]],
        period: Duration,
        work: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<(T, Waits)> {
        self.beside_uploads(pool, || {
            thread::scope(|scope| {
                let start = |&kinds| {
                    let ((working, ended), analyst) = (channel(), Traffic { kinds, ..*self });
                    (working, scope.spawn(move || ticks(ended, || period).map(|number| analyst.ask(number)).collect()))
                };
                let (working, analysts): (Vec<_>, Vec<_>) = lists.iter().filter(|it| !it.is_empty()).map(start).unzip();
                let done = work();
                drop(working);
                let answers: anyhow::Result<Vec<Vec<_>>> = analysts.into_iter().map(join).collect();
                Ok((done?, answers?.into_iter().flatten().collect()))
            })
        })
    }

    /// Does something while jobs, uploads and withdrawals all come at random. None waits for another.
    pub fn at_random(
        &self,
        pool: &mut Pool,
        between_jobs: Duration,
        work: impl FnOnce() -> anyhow::Result<()>,
    ) -> anyhow::Result<Waits> {
        let (leavers, drawn) =
            (Vec::from_iter(pool.remaining().map(String::from)), self.coins("leavers").below(1 << 32));
        let gaps = |of: &str, mean| {
            let mut coins = self.coins(of);
            move || gap(mean, &mut coins)
        };
        let withdraw = |number| Pool::withdraw(self.network, &leavers[(drawn + number) as usize % leavers.len()]);
        let jobs = || beside(gaps("jobs", between_jobs), |number| self.ask(number), work);
        let withdrawals = || beside(gaps("withdrawals", BETWEEN_WITHDRAWALS), withdraw, jobs);
        let ((((), answers), withdrawn), uploads) =
            beside(gaps("uploads", BETWEEN_UPLOADS), |number| self.upload(number), withdrawals)?;
        withdrawn.into_iter().for_each(|withdrawal| pool.absorb(withdrawal));
        checked(pool, uploads, &answers)
    }

    /// Asks so many jobs at once, beside uploads.
    pub fn burst(&self, pool: &mut Pool, jobs: u64) -> anyhow::Result<Waits> {
        let ask_all = || {
            thread::scope(|scope| {
                let analysts = Vec::from_iter((0..jobs).map(|number| scope.spawn(move || self.ask(number))));
                Ok(((), analysts.into_iter().map(join).collect::<anyhow::Result<_>>()?))
            })
        };
        Ok(self.beside_uploads(pool, ask_all)?.1)
    }

    /// Does something beside uploads, and checks the answers that it returns.
    pub fn beside_uploads<T>(
        &self,
        pool: &mut Pool,
        work: impl FnOnce() -> anyhow::Result<(T, Vec<Answered>)>,
    ) -> anyhow::Result<(T, Waits)> {
        let ((done, answers), uploads) = beside(|| BETWEEN_UPLOADS, |number| self.upload(number), work)?;
        Ok((done, checked(pool, uploads, &answers)?))
    }

    fn coins(&self, of: &str) -> Prg {
        Prg::new(&Seed([0; 32]).derive(&(of, self.seed)))
    }

    fn upload(&self, number: u64) -> anyhow::Result<(Pool, f64)> {
        let mut driver = Pool::default();
        let usage =
            driver.contribute(self.network, synthesize(self.schema, UPLOAD, self.seed + number).take(1).collect())?;
        Ok((driver, usage.seconds))
    }

    fn ask(&self, number: u64) -> anyhow::Result<Answered> {
        let kind = self.kinds[number as usize % self.kinds.len()];
        self.answer(kind.ask(self.schema, &mut Prg::new(&Seed([0; 32]).derive(&(self.seed + number)))))
    }

    pub fn answer(&self, mut asked: Asked) -> anyhow::Result<Answered> {
        asked.arguments.push("--timeout=24h".into());
        let (done, usage) = answer(self.network, &asked.arguments)?;
        Ok((asked, done, usage.seconds))
    }
}

/// The answers are checked last, since a version may hold an upload whose receipt has yet to come.
fn checked(pool: &mut Pool, uploads: Vec<(Pool, f64)>, answers: &[Answered]) -> anyhow::Result<Waits> {
    let (drivers, receipts): (Vec<_>, Vec<_>) = uploads.into_iter().unzip();
    drivers.into_iter().for_each(|driver| pool.absorb(driver));
    answers.iter().try_for_each(|(asked, answer, _)| asked.check_against(pool, answer))?;
    let of_kind = |kind| Some((kind, Spread::of(answers.iter().filter(|it| it.0.kind == kind).map(|it| it.2))?));
    Ok(Waits {
        receipts: Spread::of(receipts),
        jobs: Spread::of(answers.iter().map(|it| it.2)),
        by_kind: answers.iter().filter_map(|it| of_kind(it.0.kind)).collect(),
    })
}

/// Does some work while clients come with some gaps between them, each on a thread of its own.
fn beside<T, U: Send>(
    gaps: impl FnMut() -> Duration + Send,
    client: impl Fn(u64) -> anyhow::Result<U> + Sync,
    work: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<(T, Vec<U>)> {
    let client = &client;
    thread::scope(|scope| {
        let (working, ended) = channel();
        let clients = scope.spawn(move || {
            let clients = ticks(ended, gaps).map(|number| scope.spawn(move || client(number)));
            Vec::from_iter(clients).into_iter().map(join).collect()
        });
        let done = work();
        drop(working);
        Ok((done?, join(clients)?))
    })
}

/// Counts from zero, at least some gaps apart, until the sender has been dropped.
fn ticks(ended: Receiver<()>, mut gaps: impl FnMut() -> Duration) -> impl Iterator<Item = u64> {
    let mut due = Instant::now();
    (0..).take_while(move |_| {
        let outcome = ended.recv_timeout(due - Instant::now());
        due = Instant::now() + gaps();
        outcome == Err(RecvTimeoutError::Timeout)
    })
}

pub fn join<T>(thread: ScopedJoinHandle<'_, anyhow::Result<T>>) -> anyhow::Result<T> {
    thread.join().expect("running commands does not panic")
}
