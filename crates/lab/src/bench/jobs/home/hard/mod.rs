//! The parts of the benchmark that stand for the full size: jobs beside slow members and a handoff, and storms under unbroken jobs.
//!
//! A job there waits for the slowest of 32 partitions, so this committee is made like that one. See journal/hard-bench.md.

mod findings;
mod rounds;
mod slowness;

use std::fs;
use std::mem::take;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Context, ensure};
use ledgerline_cli::Home;
use ledgerline_sharing::Seed;

pub use self::findings::Findings;
use self::findings::{Job, Stage, Storm};
use self::rounds::Rounds;
use super::committee::{Move, sent_in_a_transfer};
use super::links::Link;
use super::traffic::join;
use super::{Part, Run, bytes_a_second};
use crate::bench::jobs::pool::Pool;
use crate::bench::jobs::questions::Kind;

/// As in the dense jobs at full size. It is too short for spent masks to be made again.
const BETWEEN_JOBS: Duration = Duration::from_secs(3);
/// By then jobs and uploads are under way.
const BEFORE_A_STORM: Duration = Duration::from_secs(4);
/// The messages of a round that must follow one another.
const HOPS_A_ROUND: f64 = 40.0;

impl Run<'_> {
    /// Runs the jobs in the calm, and then the hard parts, if any are wanted.
    pub(super) fn hard_parts(&mut self) -> anyhow::Result<Option<Findings>> {
        let [slow, moving, storm] =
            [Part::Slow, Part::SlowHandoff, Part::Storm].map(|part| self.options.measure.contains(&part));
        if !(slow || moving || storm) {
            return Ok(None);
        }
        // Every median but a pool's first starts from the last answer.
        let (first, done, _) = self.traffic().answer(self.question(Kind::Median, 0))?;
        first.check_against(&self.pool, &done)?;

        let calm = self.stage("calm", 0, false)?;
        let mut findings = Findings { limits: self.limits(&calm)?, stages: vec![calm], storms: Vec::new() };
        for (name, is_wanted, is_moving) in [("slow", slow, false), ("slow-handoff", moving, true)] {
            if is_wanted {
                findings.stages.push(self.stage(name, self.options.slow_members, is_moving)?);
            }
        }
        for &dead in self.options.storm.iter().filter(|_| storm) {
            findings.storms.push(self.storm(dead)?);
        }
        Ok(Some(findings))
    }

    /// Runs the jobs beside uploads and so many slow members, and perhaps one handoff after another.
    fn stage(&mut self, name: &'static str, slow: usize, is_moving: bool) -> anyhow::Result<Stage> {
        let (questions, mut pool) = (self.questions(), take(&mut self.pool));
        let (traffic, mut costs) = (self.traffic(), Vec::new());
        let ask_all = || {
            let mut answers = Vec::new();
            for asked in questions {
                sleep(BETWEEN_JOBS);
                let meter = self.committee.meter()?;
                let before = meter.read();
                let answered = traffic.answer(asked)?;
                costs.push((answered.0.kind, answered.1.clone(), meter.read().since(&before)));
                eprintln!("{}, {name}: {:.2} s", answered.0.kind, answered.2);
                answers.push(answered);
            }
            Ok(((), answers))
        };
        let slow = (0..slow).map(|host| self.committee.process(host)).collect::<anyhow::Result<Vec<_>>>()?;
        let jobs = || traffic.beside_uploads(&mut pool, ask_all);
        let slowed = || slowness::beside(&slow, &Seed([0; 32]).derive(&self.seed), jobs);
        let handoff_limit = self.seconds_on_the_link()?;
        let (((), waits), handoffs) = if is_moving { self.beside_handoffs(slowed)? } else { (slowed()?, Vec::new()) };

        let (rounds, mut jobs) = (Rounds::read(&self.logs()?)?, Vec::new());
        for (kind, done, cost) in costs {
            eprintln!("{kind}, {name}:");
            self.show_phases(&done)?;
            jobs.push(Job { kind, cost, rounds: rounds.of(&done)? });
        }
        self.end_stage(name, pool)?;
        let handoffs = is_moving.then_some((handoff_limit, handoffs));
        Ok(Stage { name, jobs, receipts: waits.receipts, handoffs })
    }

    /// Does something while the last host's member leaves, again and again. Also returns the handoffs that ended meanwhile.
    fn beside_handoffs<T>(&self, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<(T, Vec<Move>)> {
        let (over, last) = (AtomicBool::new(false), self.hosts.members() - 1);
        let hand_over = || {
            let mut handoffs = Vec::new();
            loop {
                let handoff = self.committee.replace(last..last + 1, Duration::ZERO)?;
                if over.load(Relaxed) {
                    return Ok(handoffs);
                }
                handoffs.push(handoff);
            }
        };
        thread::scope(|scope| {
            let handoffs = scope.spawn(hand_over);
            let begun =
                self.committee.until(|partition| Ok(handoffs.is_finished() || !partition["incoming"].is_null()));
            let done = begun.and_then(|_| work());
            over.store(true, Relaxed);
            self.free_links();
            Ok((done?, join(handoffs)?))
        })
    }

    /// Kills so many members at once, while one analyst asks the standard questions without a break and another the rest.
    fn storm(&mut self, dead: usize) -> anyhow::Result<Storm> {
        ensure!(self.options.hard, "a storm needs --hard, or it would take the council too");
        let link = self.seconds_on_the_link()?;
        let victims = self.committee.add_spares(dead, Duration::ZERO)?;
        self.set_delay(0);
        let (earlier, mut pool) = (Rounds::read(&self.logs()?)?, take(&mut self.pool));
        let (short, long): (Vec<_>, Vec<_>) =
            self.options.only.iter().partition(|kind| matches!(kind, Kind::Median | Kind::Regression | Kind::Totals));
        let strike = || {
            sleep(BEFORE_A_STORM);
            self.with_patience(|| self.committee.repair(&victims, Duration::ZERO))
        };
        let ((repair, was_capped), waits) =
            self.traffic().beside_analysts(&mut pool, &[&short, &long], Duration::ZERO, strike)?;

        // This scan reads the shares that were moved, and counts every trip that has a receipt.
        let (asked, done, _) = self.traffic().answer(self.question(Kind::CityByMonth, 0))?;
        asked.check_against(&pool, &done)?;
        ensure!(pool.version(&done)?.len() == pool.remaining().count(), "a receipt is in no version");
        ensure!(self.committee.network.run(["verdicts"])?.is_empty(), "an honest node was named");

        let grace = Home::open(&self.committee.network.file("network"))?.network().parameters().grace_ms as f64 / 1e3;
        let rounds = Rounds::read(&self.logs()?)?.since(&earlier);
        let storm = Storm { dead, grace, link, was_capped, repair, waits, rounds };
        eprintln!("{storm}");
        self.end_stage(&format!("storm-{dead}"), pool).and(Ok(storm))
    }

    /// Does something, and frees the links if it takes too long, so that it ends. Also returns whether they stayed capped.
    fn with_patience<T>(&self, work: impl FnOnce() -> anyhow::Result<T>) -> anyhow::Result<(T, bool)> {
        thread::scope(|scope| {
            let (working, ended) = channel::<()>();
            let timer = scope.spawn(move || {
                let is_late =
                    ended.recv_timeout(Duration::from_secs(self.options.patience)) == Err(RecvTimeoutError::Timeout);
                Ok(is_late.then(|| self.free_links()).is_none())
            });
            let done = work();
            drop(working);
            Ok((done?, join(timer)?))
        })
    }

    fn free_links(&self) {
        self.hosts.set_links(Link::default(), Link::default());
    }

    /// The least that each of the `calm` jobs could take: the hops of its rounds, and the bytes that its plan has a member send.
    fn limits(&mut self, calm: &Stage) -> anyhow::Result<Vec<f64>> {
        let (questions, hop) = (self.questions(), f64::from(self.options.round_trip) / 2e3);
        let rate = self.hosts.members() as f64 * bytes_a_second(self.options.mbit);
        let limit = |(asked, job): (_, &Job)| {
            let bytes = self.explain(asked)?["bytes"].as_f64().context("--explain gives no bytes")?;
            Ok(f64::from(job.rounds.rounds) * HOPS_A_ROUND * hop + bytes / rate)
        };
        questions.iter().zip(&calm.jobs).map(limit).collect()
    }

    /// How long the bytes of one handoff keep the links full.
    fn seconds_on_the_link(&self) -> anyhow::Result<f64> {
        let sent = self.committee.seat_bytes()? as f64 * sent_in_a_transfer(self.hosts.members());
        Ok(sent / bytes_a_second(self.options.mbit))
    }

    fn end_stage(&mut self, name: &str, pool: Pool) -> anyhow::Result<()> {
        self.pool = pool;
        let Some(folder) = &self.options.logs else { return Ok(()) };
        fs::create_dir_all(folder)?;
        for log in self.logs()? {
            // As in hosts/3/nodes/1/data/node.log.
            let [node, host] = [2, 4].map(|up| log.iter().nth_back(up).unwrap_or_default().display());
            fs::copy(&log, folder.join(format!("{host}-{node}.log")))?;
        }
        eprintln!("The logs to the end of {name} are in {}", folder.display());
        Ok(())
    }
}
